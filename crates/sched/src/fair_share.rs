//! Shares a worker's slots among the jobs that have tasks waiting on it.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::fleet::mix;
use rustc_hash::FxHashMap;

/// The job that has the fewest slots goes next, and among equals the one that has had least time.
///
/// Taking turns task by task would give a job as much more as its tasks are longer.
#[derive(Default)]
pub struct FairShare {
    jobs: FxHashMap<JobId, Use>,
    /// The least time that any rival has had. No job is owed time from before it competed.
    level: Duration,
    /// How many turns have been given.
    given: u64,
    /// Orders the jobs that are equal in all else. With 0 the oldest goes first.
    shuffle: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Use {
    slots: u32,
    time: Duration,
    /// The turn since which it has waited. A job that comes and goes has had no time whenever it is back,
    /// so without this a few of those could keep a newer job waiting for as long as they last.
    since: u64,
}

impl FairShare {
    /// Has equals go in an order that depends on `by`. On a new worker all jobs are equal, so if each began
    /// with the oldest, the newest would have no turn until some worker lasted for a whole round.
    pub fn shuffle(&mut self, by: u64) {
        self.shuffle = by;
    }

    /// Whose turn it is.
    pub fn choose(&mut self, rivals: impl Iterator<Item = JobId>) -> Option<JobId> {
        let mut least = Duration::MAX;
        let uses = rivals.map(|job| {
            let used = self.jobs.entry(job).or_insert(Use { since: self.given, ..Use::default() });
            used.time = used.time.max(self.level);
            least = least.min(used.time);
            let id = job.serial() << 16 | u64::from(job.home().0);
            (*used, mix(mix(id).wrapping_mul(self.shuffle)), job)
        });
        let (_, _, job) = uses.min()?;
        self.level = least;
        Some(job)
    }

    /// A task of `job` has got a slot.
    pub fn start(&mut self, job: JobId) {
        let used = self.jobs.entry(job).or_default();
        self.given += 1;
        (used.slots, used.since) = (used.slots + 1, self.given);
    }

    /// It has left its slot. `took` counts only if another job had to wait for it.
    pub fn stop(&mut self, job: JobId, took: Duration) {
        let used = self.jobs.get_mut(&job).expect("a job with a slot is remembered");
        used.slots -= 1;
        used.time += took;
    }

    /// Forgets the jobs that have left the worker.
    pub fn retain(&mut self, waiting: impl Iterator<Item = JobId>) {
        let waiting: Vec<_> = waiting.collect();
        self.jobs.retain(|job, used| used.slots > 0 || waiting.binary_search(job).is_ok());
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
