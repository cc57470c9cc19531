//! Has a worker's early saves take turns, in the order of their puts.
//!
//! Nobody must wait for saves that are not theirs. So each job has its own turns, and a save that its run waits for needs none.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use allback_protocol::JobId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// More would end no sooner, and would leave little of the link to the saves that tasks stand idle for.
const SAVES_AT_ONCE: usize = 2;

#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<JobId, Weak<Semaphore>>>);

/// One save's claim to turns. Its clones share it.
#[derive(Clone)]
pub(super) struct Claim {
    turns: Arc<Semaphore>,
    is_awaited: watch::Sender<bool>,
}

impl Turns {
    pub fn claim(&self, job: JobId) -> Claim {
        let mut by_job = self.0.lock();
        by_job.retain(|_, turns| turns.strong_count() > 0);
        let turns = by_job.get(&job).and_then(Weak::upgrade);
        let turns = turns.unwrap_or_else(|| Semaphore::new(SAVES_AT_ONCE).into());
        by_job.insert(job, Arc::downgrade(&turns));
        Claim { turns, is_awaited: watch::Sender::new(false) }
    }
}

impl Claim {
    /// Returns when the save may go on. Its turn lasts until the result is dropped.
    pub async fn take_turn(&self) -> Option<SemaphorePermit<'_>> {
        let mut is_awaited = self.is_awaited.subscribe();
        tokio::select! {
            biased;
            _ = is_awaited.wait_for(|&it| it) => None,
            turn = self.turns.acquire() => turn.ok(),
        }
    }

    pub fn note_awaited(&self) {
        self.is_awaited.send_replace(true);
    }
}

#[test]
fn a_save_waits_only_for_those_of_its_job_and_only_until_its_run_waits_for_it() {
    use std::task::{Context, Poll, Waker};

    let (turns, cx) = (Turns::default(), &mut Context::from_waker(Waker::noop()));
    let claims =
        [0, 0, 0, 1].map(|job| turns.claim(JobId::new(allback_protocol::BankId::FIRST, job)));
    let mut waits = claims.each_ref().map(|claim| Box::pin(claim.take_turn()));
    let taken = waits.each_mut().map(|wait| wait.as_mut().poll(cx));
    assert_eq!(taken.each_ref().map(Poll::is_ready), [true, true, false, true]);
    claims[2].note_awaited();
    assert!(waits[2].as_mut().poll(cx).is_ready());
}
