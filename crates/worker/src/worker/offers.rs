//! Offers to a job's bounds.
//!
//! An offer does not wait for its run to end. It goes into the changes that the run belongs to, ahead
//! of whatever else the run will make. So if the run counts, its offers have reached the bank.
//! One that names an unsettled table is postponed, and the end of its run with it.

use allback_protocol::link::Time;

use super::Worker;
use crate::holds::Step;
use crate::tasks::State;
use crate::{BoundsView, Effects, Emitted, Handle, Run};

impl Worker {
    /// A way for one thread to read bounds.
    pub fn bounds(&self) -> BoundsView {
        self.bounds.view()
    }

    /// Sends a result that names a bound to the job of `run`, whichever scope that is in.
    ///
    /// While the next commit is full, it gives the offer back: try again soon.
    pub fn offer(&mut self, run: &Run, offer: Emitted, now: Time) -> Result<(), Emitted> {
        let (tasks, at) = (&mut self.tasks, run.0);
        if tasks.held[at].state == State::Abandoned {
            return Ok(());
        } else if !tasks.has_room_at(at) {
            return Err(offer);
        }
        if offer.tables.iter().all(Handle::is_settled) {
            let mut effects = Effects { emitted: vec![offer], ..Effects::default() };
            tasks.make_room_for(at, &effects, None, now);
            effects.emitted.drain(..).for_each(|offer| tasks.add_offer(at, offer));
            tasks.touched.extend(tasks.held[at].speculation);
        } else {
            tasks.take_step(at, Step::Offer(offer), now);
        }
        // A loan would keep it here until its term is over.
        tasks.claim(at, now);
        self.settle_loans(now);
        Ok(())
    }
}
