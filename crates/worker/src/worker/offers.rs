//! Offers to a job's bounds.
//!
//! An offer does not wait for its run to end. It goes into the changes that the run belongs to, ahead
//! of whatever else the run will make. So if the run counts, its offers have reached the bank.
//! One that names an unsettled table is postponed, and the end of its run with it.

use allback_protocol::link::Time;

use super::Worker;

use crate::{BoundsView, Emitted, Run};

impl Worker {
    /// A way for one thread to read bounds.
    pub fn bounds(&self) -> BoundsView {
        self.bounds.view()
    }

    /// Sends a result that names a bound to the job of `run`, whichever scope that is in.
    ///
    /// While the next commit is full, it gives the offer back: try again soon.
    pub fn offer(&mut self, run: &Run, offer: Emitted, now: Time) -> Result<(), Emitted> {
        if !self.is_abandoned(run) {
            self.tasks.offer(run.0, offer, now)?;
            self.settle_loans(now);
        }
        Ok(())
    }
}
