//! Adds up [what slots do](allback_protocol::slot_time): those of this bank for every home, and those of every
//! bank for the jobs whose home this is.
//!
//! A glance is a rate, and stands until the next one comes. So one that is late or lost leaves no hole, and the parts
//! always add up to the slots that there are.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::message::ToBank;
use allback_protocol::slot_time::{Glance, JobGlance, SlotTime, SlotUse, round};
use allback_protocol::status::JobStatus;
use allback_protocol::{BankId, JobId, WorkerId};

use super::peer::Peers;
use allback_bank::Bank;

const ROUND: Duration = Duration::from_secs(1);
/// So many rounds make up what a job's slots do now.
const RECENT_ROUNDS: usize = 10;
/// A worker or bank that has said nothing for this long is taken to be idle.
const GLANCE_MEMORY: Duration = Duration::from_secs(6);
/// By this age, a job that has had a slot has been seen there.
const LAG: Duration = Duration::from_secs(5);
/// Beyond this, the totals of jobs that have not been seen for longest are forgotten.
const MAX_JOBS: usize = 10_000;

#[derive(Default)]
pub(crate) struct SlotTimes {
    workers: BTreeMap<WorkerId, (Time, Glance)>,
    banks: BTreeMap<BankId, (Time, Glance)>,
    /// The banks that know this one to be idle, with so many slots. They are told no more until that changes.
    told_idle: BTreeMap<BankId, f64>,
    /// The latest is last.
    recent: VecDeque<Round>,
    totals: Totals,
    jobs: BTreeMap<JobId, JobTotals>,
}

/// The whole cluster, with the jobs of this home and the largest others.
struct Round {
    at: Time,
    glance: Glance,
    largest_jobs: Vec<JobId>,
}

/// The sums of all rounds so far.
#[derive(Clone, Copy, Default)]
struct Totals {
    rounds: usize,
    seconds: f64,
    slot_seconds: f64,
    taken_seconds: f64,
}

struct JobTotals {
    own: SlotUse,
    /// The cluster's, before the first round that had the job, and after the last.
    before: Totals,
    after: Totals,
}

impl SlotTimes {
    pub fn hear_worker(&mut self, worker: WorkerId, glance: Glance, now: Time) {
        self.workers.insert(worker, (now, glance));
    }

    pub fn hear_bank(&mut self, bank: BankId, glance: Glance, now: Time) {
        self.banks.insert(bank, (now, glance));
    }

    /// Whether `worker` has lately had tasks of `job`, even borrowed ones.
    pub fn has_seen(&self, worker: WorkerId, job: JobId) -> bool {
        self.workers.get(&worker).is_some_and(|(_, glance)| glance.jobs.contains_key(&job))
    }

    /// Another bank may have a new leader, which knows nothing.
    pub fn handle_new_link(&mut self, bank: BankId) {
        self.told_idle.remove(&bank);
    }

    /// Call it with every tick.
    pub fn tend(&mut self, bank: &Bank, peers: &mut Peers, now: Time) {
        if self.recent.back().is_some_and(|round| now < round.at + ROUND) {
            return;
        }
        let here = self.glance_here(bank, now);
        let mut by_home = divide(&here, |job| bank.directory().successor(job.home()));
        let mut whole = by_home(bank.id());
        self.banks.retain(|id, _| peers.contains_key(id));
        self.told_idle.retain(|id, _| peers.contains_key(id) && here.jobs.is_empty());
        for (id, peer) in peers.iter_mut() {
            if !here.jobs.is_empty() || self.told_idle.insert(*id, here.slots) != Some(here.slots) {
                peer.dialer.send(&ToBank::Glance(by_home(*id)), now);
            }
            match self.banks.get(id) {
                Some((at, glance)) if now < *at + GLANCE_MEMORY => whole.add(glance, 1.0),
                Some((_, glance)) if peer.is_heard(now) => whole.slots += glance.slots,
                _ => {}
            }
        }
        self.add_round(whole, |job| bank.jobs().contains(job), now);
    }

    fn glance_here(&mut self, bank: &Bank, now: Time) -> Glance {
        let live = bank.identities().live();
        self.workers.retain(|id, (at, _)| now < *at + GLANCE_MEMORY && live.contains_key(id));
        let mut here = Glance::default();
        self.workers.values().for_each(|(_, glance)| here.add(glance, 1.0));
        let runners = live.values().filter(|it| it.profile.runs_tasks());
        here.slots = runners.map(|it| f64::from(it.profile.slots)).sum();
        for (job, tasks) in bank.queues().ready_tasks(bank.parts()) {
            here.jobs.entry(job).or_default().ready_tasks += tasks as f64;
        }
        here.trim();
        here
    }

    fn add_round(&mut self, glance: Glance, is_own: impl Fn(JobId) -> bool, now: Time) {
        let time = self.recent.back().map_or(ROUND, |last| now.saturating_sub(last.at));
        let (before, seconds) = (self.totals, time.as_secs_f64());
        self.totals = Totals {
            rounds: before.rounds + 1,
            seconds: before.seconds + seconds,
            slot_seconds: before.slot_seconds + glance.slots * seconds,
            taken_seconds: before.taken_seconds + glance.taken * seconds,
        };
        for (&job, part) in glance.jobs.iter().filter(|(_, part)| part.slots.own() > 0.0) {
            let new = JobTotals { own: SlotUse::default(), before, after: before };
            let totals = self.jobs.entry(job).or_insert(new);
            totals.own.add(&part.slots, seconds);
            totals.after = self.totals;
        }
        self.jobs.retain(|&job, _| is_own(job));
        if self.jobs.len() > MAX_JOBS {
            let mut seen =
                Vec::from_iter(self.jobs.iter().map(|(job, it)| (it.after.rounds, *job)));
            seen.sort_unstable();
            seen[..seen.len() - MAX_JOBS].iter().for_each(|(_, job)| _ = self.jobs.remove(job));
        }
        self.recent.push_back(Round { at: now, largest_jobs: glance.largest_jobs(), glance });
        self.recent.drain(..self.recent.len().saturating_sub(RECENT_ROUNDS));
    }

    /// Nothing until the job has been seen in a slot, or would have been.
    pub fn of(&self, job: &JobStatus) -> Option<Box<SlotTime>> {
        let (totals, is_running) = (self.jobs.get(&job.id), job.verdict.is_none());
        let mut time = SlotTime::default();
        if let Some(&JobTotals { own, before, after }) = totals {
            let after = if is_running { self.totals } else { after };
            let slots = after.slot_seconds - before.slot_seconds;
            time.seconds = among(own, after.taken_seconds - before.taken_seconds, slots);
            time.measured_seconds = round(after.seconds - before.seconds);
        }
        if !is_running {
            return totals.map(|_| time.into());
        }
        let rounds = match totals {
            Some(totals) => self.totals.rounds - totals.before.rounds,
            None => {
                let age = Duration::from_millis(job.elapsed_ms);
                let age = age.min(Duration::from_secs_f64(self.totals.seconds));
                (age.saturating_sub(LAG).as_millis() / ROUND.as_millis()) as usize
            }
        };
        let (latest, rounds) = (self.recent.back()?, self.recent.iter().rev().take(rounds));
        let weight = (rounds.len() > 0).then(|| 1.0 / rounds.len() as f64)?;
        let (mut own, mut taken, mut slots) = (JobGlance::default(), 0.0, 0.0);
        for Round { glance, .. } in rounds {
            glance.jobs.get(&job.id).into_iter().for_each(|part| own.add(part, weight));
            (taken, slots) = (taken + glance.taken * weight, slots + glance.slots * weight);
        }
        time.now = among(own.slots, taken, slots);
        time.ready_tasks = own.ready_tasks.round() as u64;
        if let Some(&(table, slots)) = own.most_awaited().first() {
            (time.table, time.table_slots) = (Some(table), round(slots));
        }
        time.other_job = latest.largest_jobs.iter().copied().find(|&other| other != job.id);
        Some(time.into())
    }
}

/// Gives what each home must hear of `glance`: its own jobs, and the largest others.
fn divide(glance: &Glance, home: impl Fn(JobId) -> BankId) -> impl FnMut(BankId) -> Glance {
    let (mut by_home, largest) = (BTreeMap::<_, BTreeMap<_, _>>::new(), glance.largest_jobs());
    for (&job, part) in &glance.jobs {
        by_home.entry(home(job)).or_default().insert(job, part.clone());
    }
    move |home| {
        let mut jobs = by_home.remove(&home).unwrap_or_default();
        jobs.extend(largest.iter().map(|job| (*job, glance.jobs[job].clone())));
        Glance { jobs, ..*glance }
    }
}

/// Completes a job's `own` part of so many `slots`, of which all jobs have `taken` so many.
fn among(own: SlotUse, taken: f64, slots: f64) -> SlotUse {
    let (other_jobs, idle) = ((taken - own.own()).max(0.0), (slots - taken).max(0.0));
    SlotUse { other_jobs, idle, ..own }.rounded()
}
