//! Has a worker's early saves take turns, in the order of their puts. Each job has its own, so that none waits behind another.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use allback_protocol::JobId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// More would end no sooner, and would leave little of the link to the saves that tasks stand idle for.
const SAVES_AT_ONCE: usize = 2;

#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<JobId, Weak<Semaphore>>>);

impl Turns {
    /// Those of `job`, which last while any save has them.
    pub fn of(&self, job: JobId) -> Arc<Semaphore> {
        let mut by_job = self.0.lock();
        by_job.retain(|_, turns| turns.strong_count() > 0);
        let turns = by_job.get(&job).and_then(Weak::upgrade);
        let turns = turns.unwrap_or_else(|| Semaphore::new(SAVES_AT_ONCE).into());
        by_job.insert(job, Arc::downgrade(&turns));
        turns
    }
}

#[test]
fn a_save_waits_only_for_those_of_its_job() {
    let turns = Turns::default();
    let saves = [0, 0, 0, 1].map(|job| turns.of(JobId::new(allback_protocol::BankId::FIRST, job)));
    let taken = saves.each_ref().map(|turns| turns.try_acquire());
    assert_eq!(taken.each_ref().map(Result::is_ok), [true, true, false, true]);
}
