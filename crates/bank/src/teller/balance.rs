//! Moves work to where it is needed: asks busy workers to shed tasks, and owes some to other banks.
//!
//! Each worker has a target: a task for each slot and, when the fleet has tasks to spare, part of
//! the average queue. Whatever is short of a target is asked of those furthest above theirs.

use std::cmp::Reverse;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::message::{FromBank, Load, ToBank};
use allback_protocol::{BankId, WorkerId};

use super::Desk;
use super::lead::Lead;
use crate::command::Command;

/// What looking at one worker or bank uses up of the pace.
const LOOK_INTERVAL: Duration = Duration::from_micros(20);
/// What telling one bank of our load uses up.
const TELL_INTERVAL: Duration = Duration::from_micros(400);
const SAVINGS: Duration = Duration::from_millis(2);
/// Other banks are told of a small change in load only this often.
const REFRESH: Duration = Duration::from_millis(100);
/// A worker that has shed nothing by now is not going to.
const SHED_PATIENCE: Duration = Duration::from_millis(40);

/// How this bank's workers stand against their targets.
struct Survey {
    load: Load,
    /// How many tasks those below their target lack.
    lack: u64,
    idle_percent: u8,
    /// By how many tasks each of the others is above.
    excess: Vec<(WorkerId, u64)>,
}

impl Lead {
    pub fn handle_load(&mut self, desk: &mut Desk, from: BankId, load: Load, now: Time) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        peer.load = load;
        if load.spare >= 0 && owed(desk, from) > 0 {
            self.proposals.push(&Command::Owe { to: from, tasks: 0 });
        }
        self.balance.is_stale |= load.spare < 0;
        self.rebalance(desk, now);
    }

    pub fn rebalance(&mut self, desk: &mut Desk, now: Time) {
        if self.balance.poll_timeout() > now {
            return;
        }
        let mut survey = self.survey(desk, now);
        self.keep_wanted(&desk.bank, &mut survey.excess, now);
        self.balance.idle_percent = survey.idle_percent;
        let owed = self.owe_other_banks(desk, survey.load, now);
        let told = self.tell_load(survey.load, now);
        let short = (survey.lack + owed)
            .saturating_sub(desk.bank.queues.common().ready(&desk.bank.throttle) as u64);
        self.ask_to_shed(desk, survey.excess, short, now);

        let looked = (self.workers.len() + self.peers.len()) as u32;
        self.balance.pace.spend(LOOK_INTERVAL * looked + TELL_INTERVAL * told, SAVINGS, now);
        self.balance.is_stale = false;
    }

    fn survey(&self, desk: &Desk, now: Time) -> Survey {
        let identities = &desk.bank.identities.live;
        let surplus = desk.bank.ready_tasks() as u64;
        let width: u64 =
            identities.values().map(|identity| u64::from(identity.appetite.width)).sum();
        let tasks =
            surplus + identities.values().map(|identity| u64::from(identity.held())).sum::<u64>();
        // A bank without workers counts too, or its tasks would be asked for only as slots fall idle.
        let others = || self.peers.values().filter(|peer| peer.is_heard(now)).map(|peer| peer.load);
        let fleet_width = width + others().map(|load| u64::from(load.width)).sum::<u64>();
        let fleet_tasks = tasks + others().map(|load| u64::from(load.tasks)).sum::<u64>();
        let queue_per_slot =
            fleet_tasks.saturating_sub(fleet_width) as f64 / fleet_width.max(1) as f64;

        let (mut lack, mut excess) = (0, Vec::new());
        for (&worker, identity) in identities {
            let (width, held) = (f64::from(identity.appetite.width), u64::from(identity.held()));
            let target =
                ((width * (1.0 + queue_per_slot / 2.0)) as u64).min(identity.appetite.want.into());
            lack += target.saturating_sub(held);
            excess.extend((held > target).then(|| (worker, held - target)));
        }
        let spare =
            (surplus + excess.iter().map(|(_, tasks)| tasks).sum::<u64>()) as f64 - lack as f64;
        let clamp = |count: u64| count.try_into().unwrap_or(u32::MAX);
        Survey {
            load: Load { width: clamp(width), tasks: clamp(tasks), spare: spare as i32 },
            lack,
            idle_percent: (100 * fleet_width.saturating_sub(fleet_tasks) / fleet_width.max(1))
                as u8,
            excess,
        }
    }

    /// Takes this bank's part in what other banks lack, and says how much it now owes in all.
    fn owe_other_banks(&mut self, desk: &Desk, own: Load, now: Time) -> u64 {
        let heard = || self.peers.values().filter(|peer| peer.is_heard(now));
        let spare = f64::from(own.spare.max(0));
        let fleet_spare =
            spare + heard().map(|peer| f64::from(peer.load.spare.max(0))).sum::<f64>();
        let fleet_lack = heard().map(|peer| -f64::from(peer.load.spare.min(0))).sum::<f64>();
        // Each gives in proportion to what it can spare, and keeps half unless it has no workers.
        let kept = if own.width > 0 { 0.5 } else { 0.0 };
        let fraction =
            (spare / fleet_spare.max(1.0)).min(spare * (1.0 - kept) / fleet_lack.max(1.0));

        let (mut total, mut left) = (0, spare as u32);
        for (&to, peer) in &mut self.peers {
            let lack = if peer.is_open(now) { peer.load.spare.min(0).unsigned_abs() } else { 0 };
            let tasks = ((f64::from(lack) * fraction).ceil() as u32).min(left);
            if tasks > 0 {
                self.proposals.push(&Command::Owe { to, tasks });
                // Its lack is met until it says otherwise.
                (peer.load.spare, left) = (0, left - tasks);
            } else if !peer.is_open(now) && owed(desk, to) > 0 {
                self.proposals.push(&Command::Owe { to, tasks: 0 });
            }
            total += u64::from(tasks.max(owed(desk, to)));
        }
        total
    }

    /// Says how many banks were told.
    fn tell_load(&mut self, load: Load, now: Time) -> u32 {
        let mut told = 0;
        for peer in self.peers.values_mut() {
            let is_news = peer.told_load.is_none_or(|(last, told_at)| {
                let doubled = last.spare.abs_diff(load.spare) > last.spare.unsigned_abs() / 2;
                let short = last.spare < 0 || load.spare < 0;
                short && doubled || now >= told_at + REFRESH && (short || last != load)
            });
            if is_news {
                peer.dialer.send(&ToBank::Load(load), now);
                peer.told_load = Some((load, now));
                told += 1;
            }
        }
        told
    }

    fn ask_to_shed(
        &mut self,
        desk: &mut Desk,
        mut excess: Vec<(WorkerId, u64)>,
        mut short: u64,
        now: Time,
    ) {
        if short == 0 {
            return;
        }
        let expected =
            |shedding: (u32, Time)| if now < shedding.1 { u64::from(shedding.0) } else { 0 };
        short = short
            .saturating_sub(self.workers.values().map(|worker| expected(worker.shedding)).sum());
        excess.sort_unstable_by_key(|&(worker, tasks)| (Reverse(tasks), worker));
        for (worker, tasks) in excess {
            let Some(attendance) = self.workers.get_mut(&worker) else { continue };
            if let Some(link) = attendance.link()
                && short > 0
                && expected(attendance.shedding) == 0
            {
                let tasks = tasks.div_ceil(2).min(short);
                desk.links.send(link, &FromBank::Shed(tasks as u32));
                attendance.shedding = (tasks as u32, now + SHED_PATIENCE);
                short -= tasks;
            }
        }
    }
}

fn owed(desk: &Desk, to: BankId) -> u32 {
    desk.bank.channels.owed(to)
}
