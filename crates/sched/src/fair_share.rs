//! Shares a worker's slots among the owners that have tasks waiting on it, and each owner's among its jobs.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::fleet::mix;
use allback_protocol::settings::{OwnerKey, Stake, Weight};
use rustc_hash::FxHashMap;

/// A choice looks at every rival. If tasks are short, it serves for one start for each so many rivals.
const RIVALS_PER_START: usize = 32;
/// A run that takes longer is worth a choice of its own, however many rivals there are.
const SHORT_RUN: Duration = Duration::from_millis(10);
/// For so many turns a job keeps its place that has left without the slot which it waited for.
const TURNS_AWAY: u64 = 256;

/// Whoever is the most whole slots short of its part goes next, and among equals the one that has had least time for
/// its weight. That rule picks an owner, and then one of that owner's jobs.
///
/// Taking turns task by task would give a job as much more as its tasks are longer.
#[derive(Default)]
pub struct FairShare {
    /// Those that are not the default.
    stakes: FxHashMap<JobId, Stake>,
    jobs: FxHashMap<JobId, Use>,
    owners: FxHashMap<OwnerKey, Owner>,
    /// The least time that any owner among the rivals has had. Nobody is owed time from before it competed.
    level: Duration,
    /// How many turns have been given.
    given: u64,
    /// Orders those that are equal in all else. With 0 the oldest job goes first.
    shuffle: u64,
    /// The jobs whose turns the last choice has settled too, the next one last.
    lined_up: Vec<JobId>,
}

#[derive(Clone, Copy, Default)]
struct Use {
    slots: u32,
    /// Divided by the weight.
    time: Duration,
    /// The turn since which it has waited. A job that comes and goes has had no time whenever it is back,
    /// so without this a few of those could keep a newer job waiting for as long as they last.
    since: u64,
    /// The turn at which a job last lost a choice, unless it has had a slot since.
    lost_at: Option<u64>,
}

#[derive(Default)]
struct Owner {
    /// Its slots are counted anew for each choice, so that a job which is alone pays nothing for having an owner.
    used: Use,
    weight: Weight,
    /// Whether it had a job among the rivals at the last choice.
    is_rival: bool,
    /// As [`FairShare::level`], among its jobs.
    level: Duration,
    has_short_runs: bool,
}

/// What some rivals have together.
#[derive(Default)]
struct Field {
    slots: u64,
    thousandths: u64,
}

impl Field {
    fn add(&mut self, used: Use, weight: Weight) {
        self.slots += u64::from(used.slots);
        self.thousandths += u64::from(weight.thousandths());
    }

    /// The least goes first. If it went by slots alone, weights of 3 and 1 would get one each of two slots.
    fn rank(&self, used: Use, weight: Weight) -> (i64, Duration, u64) {
        let part = (self.slots + 1) * u64::from(weight.thousandths()) / self.thousandths;
        (i64::from(used.slots) - part as i64, used.time, used.since)
    }
}

impl FairShare {
    /// Has equals go in an order that depends on `by`. On a new worker all jobs are equal, so if each began
    /// with the oldest, the newest would have no turn until some worker lasted for a whole round.
    pub fn shuffle(&mut self, by: u64) {
        self.shuffle = by;
    }

    /// What has been heard of a job's owner and weight.
    pub fn stake(&self, job: JobId) -> Stake {
        self.stakes.get(&job).copied().unwrap_or_default()
    }

    /// Takes news of those. The default forgets the job.
    pub fn set_stake(&mut self, job: JobId, stake: Stake) {
        self.stakes.remove(&job);
        self.stakes.extend((stake != Stake::default()).then_some((job, stake)));
    }

    /// Gives every job the default.
    pub fn forget_stakes(&mut self) {
        self.stakes.clear();
    }

    /// How many jobs have another stake than the default.
    pub fn staked(&self) -> usize {
        self.stakes.len()
    }

    /// Whose turn it is, if the last choice has settled that. The job may have run out of tasks since.
    #[inline]
    pub fn next_lined_up(&mut self) -> Option<JobId> {
        self.lined_up.pop()
    }

    /// Whose turn it is.
    pub fn choose(&mut self, rivals: impl Iterator<Item = JobId>) -> Option<JobId> {
        let mut rivals = Vec::from_iter(rivals.map(|job| (job, self.stake(job))));
        let (key, starts) = (self.choose_owner(&rivals)?, rivals.len().div_ceil(RIVALS_PER_START));
        rivals.retain(|(_, stake)| stake.owner == key);
        let owner = self.owners.get_mut(&key)?;
        let (mut field, mut least) = (Field::default(), Duration::MAX);
        for &(job, stake) in &rivals {
            let used = self.jobs.entry(job).or_insert(Use { since: self.given, ..Use::default() });
            (used.time, used.lost_at) = (used.time.max(owner.level), Some(self.given));
            least = least.min(used.time);
            field.add(*used, stake.weight);
        }
        (owner.level, owner.used.since) = (least, self.given + 1);
        let ranked = rivals.into_iter().map(|(job, stake)| {
            let id = job.serial() << 16 | u64::from(job.home().0);
            (field.rank(self.jobs[&job], stake.weight), shuffled(id, self.shuffle), job)
        });
        if starts == 1 || !owner.has_short_runs {
            return ranked.min().map(|(.., job)| job);
        }
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_unstable();
        self.lined_up = ranked.iter().map(|&(.., job)| job).cycle().take(starts).collect();
        self.lined_up.reverse();
        self.lined_up.pop()
    }

    fn choose_owner(&mut self, rivals: &[(JobId, Stake)]) -> Option<OwnerKey> {
        self.owners.values_mut().for_each(|it| (it.used.slots, it.is_rival) = (0, false));
        for (_, stake) in rivals {
            let used = Use { since: self.given, ..Use::default() };
            let owner =
                self.owners.entry(stake.owner).or_insert(Owner { used, ..Owner::default() });
            if !std::mem::replace(&mut owner.is_rival, true) || stake.weight > owner.weight {
                owner.weight = stake.weight;
            }
        }
        for (job, used) in self.jobs.iter().filter(|(_, used)| used.slots > 0) {
            let key = self.stakes.get(job).map_or_else(OwnerKey::default, |stake| stake.owner);
            self.owners.entry(key).and_modify(|owner| owner.used.slots += used.slots);
        }
        let (mut field, mut least) = (Field::default(), Duration::MAX);
        for owner in self.owners.values_mut().filter(|it| it.is_rival) {
            owner.used.time = owner.used.time.max(self.level);
            least = least.min(owner.used.time);
            field.add(owner.used, owner.weight);
        }
        let ranked = self.owners.iter().filter(|(_, it)| it.is_rival).map(|(&key, it)| {
            (field.rank(it.used, it.weight), shuffled(key.into(), self.shuffle), key)
        });
        let (.., key) = ranked.min()?;
        self.level = least;
        Some(key)
    }

    /// How many runs of `job` have a slot.
    pub fn runs(&self, job: JobId) -> u32 {
        self.jobs.get(&job).map_or(0, |used| used.slots)
    }

    /// A task of `job` has got a slot.
    pub fn start(&mut self, job: JobId) {
        let used = self.jobs.entry(job).or_default();
        self.given += 1;
        (used.slots, used.since, used.lost_at) = (used.slots + 1, self.given, None);
    }

    /// It has left its slot. `took` counts only if another job had to wait for it.
    pub fn stop(&mut self, job: JobId, took: Duration) {
        let used = self.jobs.get_mut(&job).expect("a job with a slot is remembered");
        used.slots -= 1;
        if took.is_zero() {
            return;
        }
        let stake = self.stakes.get(&job).copied().unwrap_or_default();
        used.time += took * 1000 / stake.weight.thousandths();
        if let Some(owner) = self.owners.get_mut(&stake.owner) {
            owner.used.time += took * 1000 / owner.weight.thousandths();
            owner.has_short_runs = took < SHORT_RUN;
        }
    }

    /// Forgets what the jobs and owners that have left the worker have had.
    ///
    /// A small job's task that finds no slot goes back to its bank, and may soon come again with the same rivals. If it
    /// were new each time, the same ones would go first for as long as they lasted.
    pub fn retain(&mut self, waiting: impl Iterator<Item = JobId>) {
        let waiting: Vec<_> = waiting.collect();
        self.jobs.retain(|job, used| {
            let is_owed = used.lost_at.is_some_and(|it| self.given < it + TURNS_AWAY);
            used.slots > 0 || is_owed || waiting.binary_search(job).is_ok()
        });
        let present = waiting.iter().chain(self.jobs.keys()).map(|&job| self.stake(job).owner);
        let mut present = Vec::from_iter(present);
        present.sort_unstable();
        self.owners.retain(|key, _| present.binary_search(key).is_ok());
    }
}

fn shuffled(id: u64, by: u64) -> u64 {
    mix(mix(id).wrapping_mul(by))
}

/// How many of 6,000 equal tasks each job gets on so many slots, if it has this owner and weight.
#[cfg(test)]
fn parts(slots: usize, jobs: &[(&str, f64)]) -> Vec<u32> {
    let ids = (0..jobs.len() as u64).map(|n| JobId::new(allback_protocol::BankId::FIRST, n));
    let (mut turns, mut had) = (FairShare::default(), vec![0; jobs.len()]);
    for (job, &(owner, weight)) in ids.clone().zip(jobs) {
        let weight = Weight::new(weight).unwrap();
        turns.set_stake(job, Stake { owner: OwnerKey::of(owner), weight, ..Stake::default() });
    }
    let mut running = std::collections::VecDeque::new();
    for _ in 0..6000 {
        if running.len() == slots {
            turns.stop(running.pop_front().unwrap(), Duration::from_millis(3));
        }
        let job = turns.next_lined_up().or_else(|| turns.choose(ids.clone())).unwrap();
        turns.start(job);
        running.push_back(job);
        had[job.serial() as usize] += 1;
    }
    had
}

#[test]
fn an_owner_gets_one_part_however_many_jobs_it_has() {
    for (slots, flood) in [(1, 9), (3, 9), (8, 9), (1, 300), (8, 300)] {
        let jobs = [vec![("alice", 1.0)], vec![("bob", 1.0); flood]].concat();
        let had = parts(slots, &jobs);
        assert!(had[0].abs_diff(3000) <= 30, "{} on {slots} slots beside {flood} jobs", had[0]);
        assert!(had[1..].iter().all(|it| it.abs_diff(3000 / flood as u32) <= 5), "{had:?}");
    }
}

#[test]
fn weights_count_between_owners_and_within_one_on_any_number_of_slots() {
    for (slots, other) in (1..=9).flat_map(|slots| [(slots, "alice"), (slots, "bob")]) {
        let had = parts(slots, &[("alice", 3.0), (other, 1.0)]);
        assert!(had[0].abs_diff(4500) <= 30, "{had:?} on {slots} slots beside {other}");
    }
}

#[test]
fn one_slot_is_shared_by_time_and_a_newcomer_is_owed_nothing() {
    let [short, long, late] = [0, 1, 2].map(|n| JobId::new(allback_protocol::BankId::FIRST, n));
    let mut turns = FairShare::default();
    let mut run = |rivals: &[JobId], tasks| {
        let mut ms = [0_u64; 3];
        for _ in 0..tasks {
            let job = turns.choose(rivals.iter().copied()).unwrap();
            let took = if job == long { 10 } else { 1 };
            turns.start(job);
            turns.stop(job, Duration::from_millis(took));
            ms[job.serial() as usize] += took;
        }
        ms
    };
    assert_eq!(run(&[short, long], 1100), [1000, 1000, 0]);
    assert!(run(&[short, long, late], 2100).iter().all(|ms| ms.abs_diff(1000) <= 10));
}

#[test]
fn jobs_that_come_and_go_do_not_keep_a_newer_one_waiting() {
    let [a, b, newer] = [0, 1, 2].map(|n| JobId::new(allback_protocol::BankId::FIRST, n));
    let mut turns = FairShare::default();
    let mut chosen = [a, b].into_iter().cycle().take(10).map(|visitor| {
        let job = turns.choose([visitor, newer].into_iter()).unwrap();
        turns.start(job);
        turns.stop(job, Duration::from_millis(100));
        turns.retain([newer].into_iter());
        job
    });
    assert!(chosen.any(|job| job == newer));
}

#[test]
fn a_job_that_goes_back_to_its_bank_without_a_turn_keeps_its_place() {
    let jobs = [0, 1, 2, 3].map(|n| JobId::new(allback_protocol::BankId::FIRST, n));
    let mut turns = FairShare::default();
    let mut chosen = jobs.map(|_| {
        let job = turns.choose(jobs.into_iter()).unwrap();
        turns.start(job);
        turns.stop(job, Duration::from_millis(100));
        turns.retain(std::iter::empty());
        job
    });
    chosen.sort_unstable();
    assert_eq!(chosen, jobs);
}
