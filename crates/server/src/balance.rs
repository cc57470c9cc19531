//! Moves work to where [the scheduler](Survey) says that it is needed: asks busy workers to shed tasks,
//! and owes some to other banks.

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::message::{FromBank, Load, ToBank};
use allback_sched::balance::{self, Excess, Survey};
use allback_sched::tuning::{
    BANKS_PER_REFRESH, LOAD_REFRESH, LOOK_COST, SHED_PATIENCE, SURVEY_SAVINGS, TELL_COST,
};

use super::ServerState;
use super::leader::Leader;
use allback_bank::{Command, Vacancy};

impl Leader {
    pub fn handle_load(&mut self, state: &mut ServerState, from: BankId, load: Load, now: Time) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        (peer.load, peer.met_until) = (load, Time::ZERO);
        if load.lack() == 0 && owed(state, from) > 0 {
            self.proposals.push(&Command::Owe { to: from, tasks: 0 });
        }
        self.balance.is_stale |= load.lack() > 0;
        self.rebalance(state, now);
    }

    pub fn rebalance(&mut self, state: &mut ServerState, now: Time) {
        if self.balance.poll_timeout() > now {
            return;
        }
        let workers = state
            .bank
            .identities()
            .live()
            .iter()
            .map(|(&worker, it)| (worker, it.usable_load(state.bank.clock().now_ms())));
        // The tasks that wait for kept slots can fill no queue, here or at another bank.
        let (heavy, queues) = (state.bank.heavy(), state.bank.queues());
        let (parts, windows) = (state.bank.parts(), state.bank.windows());
        let light = |queue| heavy.light_tasks(queue, parts, windows) as u64;
        let (waiting, common) =
            (queues.small().map(|it| light(it.1)).sum(), light(queues.common()));
        let ready = queues.ready(parts, windows) as u64;
        let is_passed_over =
            |id| self.workers.get(&id).is_some_and(|it| it.slots.is_passed_over(now));
        let mut survey =
            Survey::new(workers, ready.saturating_sub(waiting), self.loads(now), is_passed_over);
        self.peers.keep_wanted(&state.bank, &mut survey.excess, now);
        self.balance.idle = survey.idle;
        survey.load.widest = state.bank.identities().most_free_slots();
        survey.load.is_seeking = self.pairing.is_seeking;
        let owed = self.owe_other_banks(state, &survey, now);
        if self.loads(now).any(|load| load.has_light_jobs) {
            self.reserves.expect_light_jobs();
        }
        let has_light_jobs = self.reserves.have_had_light_jobs(now);
        // Abandoned runs may have every slot for a moment. If the bank then passed for one without workers, it would
        // lose its sticky keys.
        let width = survey.load.width.max(state.bank.identities().has_working().into());
        let told = self.tell_load(Load { has_light_jobs, width, ..survey.load }, now);
        let queued =
            state.bank.queues().common().ready(state.bank.parts(), state.bank.windows()) as u64;
        let short = (survey.lack + owed).saturating_sub(queued.saturating_sub(common));
        self.ask_to_shed(state, survey.excess, short, now);

        let looked = (self.workers.len() + self.peers.len()) as u32;
        self.balance.pace.spend(LOOK_COST * looked + TELL_COST * told, SURVEY_SAVINGS, now);
        self.balance.is_stale = false;
    }

    /// Once a tick: finds another bank that could start one of this bank's wide tasks at once.
    pub fn find_vacancy(&mut self, state: &mut ServerState, now: Time) {
        if state.bank.queues().vacancy(state.bank.clock()).is_some() {
            return;
        }
        let roomy = self.peers.iter().filter(|(_, peer)| peer.is_open(now) && peer.load.widest > 1);
        let Some((&bank, peer)) = state.random.choice(Vec::from_iter(roomy)) else { return };
        let vacancy = Vacancy { bank, slots: peer.load.widest };
        if state.bank.queues().could_fill(
            vacancy,
            state.bank.id(),
            state.bank.identities(),
            state.bank.directory(),
        ) {
            self.proposals.push(&Command::Vacancy(vacancy));
        }
    }

    /// Those of the other banks that trade.
    fn loads(&self, now: Time) -> impl Iterator<Item = Load> {
        self.peers
            .values()
            .filter(move |peer| peer.trades(now))
            .map(move |peer| peer.expected_load(now))
    }

    /// Takes this bank's part in what other banks lack, and says how much it now owes in all.
    fn owe_other_banks(&mut self, state: &ServerState, survey: &Survey, now: Time) -> u64 {
        let part = survey.part_to_give(self.loads(now));
        let (mut total, mut left) = (0, survey.load.spare.clamp(0, u32::MAX.into()) as u32);
        for (&to, peer) in self.peers.iter_mut() {
            let lack = if peer.is_open(now) { peer.expected_load(now).lack() } else { 0 };
            let tasks = ((lack as f64 * part).ceil() as u32).min(left);
            if tasks > 0 {
                self.proposals.push(&Command::Owe { to, tasks });
                (peer.met_until, left) = (now + LOAD_REFRESH, left - tasks);
            } else if !peer.is_open(now) && owed(state, to) > 0 {
                self.proposals.push(&Command::Owe { to, tasks: 0 });
            }
            total += u64::from(tasks.max(owed(state, to)));
        }
        total
    }

    /// Says how many banks were told.
    fn tell_load(&mut self, load: Load, now: Time) -> u32 {
        // Others need a small change only to average it with the rest, unless they are to send tasks for it.
        let rounds = if load.lack() > 0 { 1 } else { self.peers.len().div_ceil(BANKS_PER_REFRESH) };
        let mut told = 0;
        for peer in self.peers.values_mut() {
            let is_due = peer.told_load.is_none_or(|(last, told_at)| {
                let is_stale = now >= told_at + LOAD_REFRESH * rounds as u32 && last != load;
                is_stale || balance::is_news(load, last)
            });
            if is_due {
                peer.dialer.send(&ToBank::Load(load), now);
                peer.told_load = Some((load, now));
                told += 1;
            }
        }
        told
    }

    /// Asks those with the most `excess`, until as many tasks are expected as the bank is `short` of.
    fn ask_to_shed(
        &mut self,
        state: &mut ServerState,
        excess: Vec<Excess>,
        mut short: u64,
        now: Time,
    ) {
        let expected = |(tasks, until): (u32, Time)| if now < until { tasks.into() } else { 0 };
        short = short.saturating_sub(self.workers.values().map(|it| expected(it.shedding)).sum());
        for Excess { worker, tasks, keep } in excess {
            let Some(attendance) = self.workers.get_mut(&worker) else { continue };
            if let Some(link) = attendance.link()
                && short > 0
                && expected(attendance.shedding) == 0
            {
                state.links.send(link, &FromBank::Shed { keep, idle: self.balance.idle });
                attendance.shedding = (tasks, now + SHED_PATIENCE);
                short = short.saturating_sub(tasks.into());
            }
        }
    }
}

fn owed(state: &ServerState, to: BankId) -> u32 {
    state.bank.channels().owed(to)
}
