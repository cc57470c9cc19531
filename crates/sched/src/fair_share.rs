//! Shares a worker's slots among the owners that have tasks waiting on it, and each owner's among its jobs.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::fleet::mix;
use allback_protocol::settings::{OwnerKey, Stake, Weight};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A choice looks at every rival. If tasks are short, it serves for one start for each so many rivals.
const RIVALS_PER_START: usize = 32;
/// A run that takes longer is worth a choice of its own, however many rivals there are.
const SHORT_RUN: Duration = Duration::from_millis(10);
/// A newcomer waits no longer than this for any one rival to have the time that it is owed.
const LONGEST_DEBT: Duration = Duration::from_secs(5);
/// So many of the jobs that have left are remembered while others wait.
const MAX_ABSENT: usize = 32;

/// Whoever is the most whole slots short of its part goes next, and among equals the one that has had least time for
/// its weight. That rule picks an owner, and then one of that owner's jobs.
///
/// Taking turns task by task would give a job as much more as its tasks are longer.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FairShare {
    /// Those that are not the default.
    stakes: FxHashMap<JobId, Stake>,
    jobs: FxHashMap<JobId, Use>,
    owners: FxHashMap<OwnerKey, Owner>,
    /// Among the owners.
    level: Level,
    /// How many turns have been given.
    given: u64,
    /// Orders those that are equal in all else. With 0 the oldest job goes first.
    shuffle: u64,
    /// The jobs whose turns the last choice has settled too, the next one last.
    lined_up: Vec<JobId>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Use {
    slots: u32,
    /// How many of those it has got [out of turn](FairShare::start_out_of_turn).
    out_of_turn: u32,
    /// Divided by the weight.
    time: Duration,
    /// The turn since which it has waited. Without this, a few jobs that come and go and take no measurable time
    /// could keep a newer one waiting for as long as they last.
    since: u64,
}

impl Use {
    fn new(time: Duration, since: u64) -> Use {
        Use { slots: 0, out_of_turn: 0, time, since }
    }
}

/// Where some rivals stand. Nobody is owed time from before it competed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Level {
    /// The least time that any of them has had.
    least: Duration,
    /// What each would have had if they had all run at once, and what a newcomer begins with. With the least, new
    /// jobs that follow each other would keep that from rising, and be ahead of all that stay.
    even: Duration,
    /// What they weigh together.
    thousandths: u32,
}

impl Level {
    /// Has `even` lie close enough to the rivals that it `knows`.
    fn bound(&mut self, knows: impl Iterator<Item = (Duration, Weight)>) {
        let most = knows.map(|(time, it)| time.max(self.least) + weighed(LONGEST_DEBT, it));
        self.even = most.fold(self.even, Duration::min).max(self.least);
    }

    fn settle(&mut self, least: Duration, field: &Field) {
        (self.least, self.thousandths) = (least, field.thousandths.try_into().unwrap_or(u32::MAX));
    }

    /// One of this `weight` has had a slot for so long.
    fn rise(&mut self, took: Duration, weight: Weight) {
        self.even += took * 1000 / self.thousandths.max(weight.thousandths());
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Owner {
    /// Its slots are counted anew for each choice, so that a job which is alone pays nothing for having an owner.
    used: Use,
    weight: Weight,
    /// Whether it had a job among the rivals at the last choice.
    is_rival: bool,
    /// Among its jobs.
    level: Level,
    has_short_runs: bool,
    /// Where the owners' level was when it last paid for a run out of turn.
    paid_at: Duration,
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
        let slots = if used.slots > used.out_of_turn { used.slots } else { 0 };
        (i64::from(slots) - part as i64, used.time, used.since)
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
        let known = |(job, stake): &(_, Stake)| Some((self.jobs.get(job)?.time, stake.weight));
        owner.level.bound(rivals.iter().filter_map(known));
        let newcomer = Use::new(owner.level.even, self.given);
        for &(job, stake) in &rivals {
            let used = self.jobs.entry(job).or_insert(newcomer);
            used.time = used.time.max(owner.level.least);
            least = least.min(used.time);
            field.add(*used, stake.weight);
        }
        owner.level.settle(least, &field);
        owner.used.since = self.given + 1;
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
        self.owners
            .values_mut()
            .for_each(|it| (it.used, it.is_rival) = (Use::new(it.used.time, it.used.since), false));
        let known = rivals.iter().filter_map(|(_, stake)| self.owners.get(&stake.owner));
        self.level.bound(known.map(|it| (it.used.time, it.weight)));
        for (_, stake) in rivals {
            let used = Use::new(self.level.even, self.given);
            let owner =
                self.owners.entry(stake.owner).or_insert(Owner { used, ..Owner::default() });
            if !std::mem::replace(&mut owner.is_rival, true) || stake.weight > owner.weight {
                owner.weight = stake.weight;
            }
        }
        for (job, used) in self.jobs.iter().filter(|(_, used)| used.slots > 0) {
            let key = self.stakes.get(job).map_or_else(OwnerKey::default, |stake| stake.owner);
            self.owners.entry(key).and_modify(|owner| {
                owner.used.slots += used.slots;
                owner.used.out_of_turn += used.out_of_turn;
            });
        }
        let (mut field, mut least) = (Field::default(), Duration::MAX);
        for owner in self.owners.values_mut().filter(|it| it.is_rival) {
            owner.used.time = owner.used.time.max(self.level.least);
            least = least.min(owner.used.time);
            field.add(owner.used, owner.weight);
        }
        let ranked = self.owners.iter().filter(|(_, it)| it.is_rival).map(|(&key, it)| {
            (field.rank(it.used, it.weight), shuffled(key.into(), self.shuffle), key)
        });
        let (.., key) = ranked.min()?;
        self.level.settle(least, &field);
        Some(key)
    }

    /// How many runs of `job` have a slot.
    pub fn runs(&self, job: JobId) -> u32 {
        self.jobs.get(&job).map_or(0, |used| used.slots)
    }

    /// A task of `job` has got a slot.
    pub fn start(&mut self, job: JobId) {
        self.given += 1;
        let (since, used) = (self.given, self.used(job));
        (used.slots, used.since) = (used.slots + 1, since);
    }

    /// The same for a task that others have let in: a large one, or one in a kept slot.
    ///
    /// Those may take more than their owner's share for good. So that its other tasks do not starve, they never count
    /// against its first slot, or for more than half of its time.
    pub fn start_out_of_turn(&mut self, job: JobId) {
        self.start(job);
        self.used(job).out_of_turn += 1;
    }

    /// A task of `job` has left its slot.
    pub fn stop(&mut self, job: JobId) {
        let used = self.jobs.get_mut(&job).expect("a job with a slot is remembered");
        (used.slots, used.out_of_turn) = (used.slots - 1, used.out_of_turn.saturating_sub(1));
    }

    /// Says anew who has how many slots, for a caller that does not see runs stop.
    pub fn set_slots(&mut self, taken: &[(JobId, u32)]) {
        self.jobs.values_mut().for_each(|used| used.slots = 0);
        taken.iter().for_each(|&(job, slots)| self.used(job).slots += slots);
    }

    /// `job` has had slots for so long in all, while another job waited.
    pub fn charge(&mut self, job: JobId, took: Duration) {
        let (stake, is_in_turn) = (self.stake(job), self.used(job).out_of_turn == 0);
        let Some(owner) = self.owners.get_mut(&stake.owner) else {
            self.level.rise(if is_in_turn { took } else { Duration::ZERO }, stake.weight);
            return self.used(job).time += weighed(took, stake.weight);
        };
        owner.has_short_runs = took < SHORT_RUN;
        let mut took = took;
        if is_in_turn {
            self.level.rise(took, owner.weight);
            owner.level.rise(took, stake.weight);
        } else {
            // No level rises. The rivals could not have had that time, and every newcomer would wait for them to make it up.
            let paid_at = std::mem::replace(&mut owner.paid_at, self.level.even);
            let share = self.level.even.saturating_sub(paid_at) * owner.weight.thousandths() / 1000;
            took = took.min(share / 2);
        }
        owner.used.time += weighed(took, owner.weight);
        self.used(job).time += weighed(took, stake.weight);
    }

    fn used(&mut self, job: JobId) -> &mut Use {
        self.jobs.entry(job).or_insert_with(|| {
            let key = self.stakes.get(&job).map_or_else(OwnerKey::default, |stake| stake.owner);
            let time = self.owners.get(&key).map_or(Duration::ZERO, |owner| owner.level.even);
            Use::new(time, self.given)
        })
    }

    /// Forgets what the jobs and owners that have left the worker have had, but for the latest. A line of short tasks
    /// leaves between its steps, and as a newcomer it would wait for a whole round at each.
    pub fn retain(&mut self, waiting: impl Iterator<Item = JobId>) {
        let waiting: Vec<_> = waiting.collect();
        let is_here =
            |job: &JobId, used: &Use| used.slots > 0 || waiting.binary_search(job).is_ok();
        let absent = self.jobs.iter().filter(|(job, used)| !is_here(job, used));
        let mut turns = Vec::from_iter(absent.map(|(_, used)| used.since));
        turns.sort_unstable();
        let last_forgotten = turns.iter().nth_back(if waiting.is_empty() { 0 } else { MAX_ABSENT });
        self.jobs.retain(|job, used| is_here(job, used) || Some(&used.since) > last_forgotten);
        let present = waiting.iter().chain(self.jobs.keys()).map(|&job| self.stake(job).owner);
        let mut present = Vec::from_iter(present);
        present.sort_unstable();
        self.owners.retain(|key, _| present.binary_search(key).is_ok());
    }
}

fn weighed(time: Duration, weight: Weight) -> Duration {
    time * 1000 / weight.thousandths()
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
        turns.set_stake(job, Stake { owner: OwnerKey::of(owner), weight });
    }
    let mut running = std::collections::VecDeque::new();
    for _ in 0..6000 {
        if running.len() == slots {
            let job = running.pop_front().unwrap();
            turns.charge(job, Duration::from_millis(3));
            turns.stop(job);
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
            turns.charge(job, Duration::from_millis(took));
            turns.stop(job);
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
        turns.charge(job, Duration::from_millis(100));
        turns.stop(job);
        turns.retain([newer].into_iter());
        job
    });
    assert!(chosen.any(|job| job == newer));
}

#[test]
fn a_newcomer_does_not_wait_for_all_that_another_job_is_owed() {
    let [long, short, late] = [0, 1, 2].map(|n| JobId::new(allback_protocol::BankId::FIRST, n));
    let (mut turns, second) = (FairShare::default(), Duration::from_secs(1));
    turns.choose([long, short].into_iter());
    turns.charge(long, 3600 * second);
    let before = (0..3600).take_while(|_| {
        let job = turns.choose([long, short, late].into_iter()).unwrap();
        turns.charge(job, second);
        job != late
    });
    assert!(before.count() <= 6);
}

#[test]
fn a_line_of_short_tasks_does_not_wait_for_a_round_at_each_step() {
    let jobs = Vec::from_iter((0..11).map(|n| JobId::new(allback_protocol::BankId::FIRST, n)));
    let (mut turns, (&line, others)) = (FairShare::default(), jobs.split_last().unwrap());
    let mut run = |rivals: &[JobId]| {
        turns.retain(rivals.iter().copied());
        let job = turns.choose(rivals.iter().copied()).unwrap();
        turns.start(job);
        turns.charge(job, Duration::from_millis(if job == line { 1 } else { 90 + job.serial() }));
        turns.stop(job);
        job
    };
    let waits = [(); 20].map(|()| {
        run(others);
        (0..).take_while(|_| run(&jobs) != line).count()
    });
    assert!(waits.iter().sum::<usize>() <= 20, "{waits:?}");
}

#[test]
fn runs_out_of_turn_do_not_keep_a_newcomer_waiting() {
    let [wide, small, late] = [0, 1, 2].map(|n| JobId::new(allback_protocol::BankId::FIRST, n));
    let (mut turns, second) = (FairShare::default(), Duration::from_secs(1));
    for _ in 0..100 {
        turns.choose([small].into_iter());
        turns.charge(small, second);
        turns.start_out_of_turn(wide);
        turns.charge(wide, second);
        turns.stop(wide);
    }
    let before = (0..100).take_while(|_| {
        let job = turns.choose([small, late].into_iter()).unwrap();
        turns.charge(job, second);
        job != late
    });
    assert!(before.count() <= 1);
}
