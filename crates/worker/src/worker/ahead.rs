//! Runs that start ahead of their slots, so that a thread can go from one short task to the next
//! without waiting for the worker's state.
//!
//! Such a run takes over the slot of the next run that finishes. To everything but the count of slots
//! it is running already, so nothing moves it meanwhile. If no run finishes soon, it is put back.

use allback_protocol::link::Time;

use super::{KeptSlots, Worker};

use crate::{Effects, Run};

/// The runs that have started ahead of their slots.
pub struct RunsAhead<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The runs that have started ahead of their slots.
    #[inline]
    pub fn runs_ahead(&mut self) -> RunsAhead<'_> {
        RunsAhead { worker: self }
    }
}

impl RunsAhead<'_> {
    /// Whether another run should start ahead. None does while a slot is to be kept or a run will want one back, nor while
    /// a slot is free, unless waking a thread for it costs more than to wait for the next that finishes.
    pub fn wants_run_ahead(&self) -> bool {
        self.worker.slots.ahead() < self.worker.timing.runs_ahead(self.worker.on_threads())
            && (self.worker.free_slots() == 0 || self.worker.timing.is_crowded())
            && self.worker.out_of_slots() == 0
            && KeptSlots::of(self.worker).promised == 0
    }

    /// Whether any run has started ahead, and is not yet known to have a slot.
    pub fn has_runs_ahead(&self) -> bool {
        self.worker.slots.ahead() > 0
    }

    /// Starts the next task without a slot.
    pub fn start_ahead(&mut self, now: Time) -> Option<Run> {
        let is_working = self.worker.lifecycle.is_working() && self.worker.session.has_lease(now);
        if !is_working
            || !self.worker.tasks.room().is_empty()
            || self.worker.tasks.startable(1) == 0
        {
            return None;
        }
        let run = self.worker.start_next(now)?;
        self.worker.slots.start_ahead(now);
        self.worker.tasks.meter.put_ahead(run.0, now);
        Some(run)
    }

    /// Gives a free slot to a run that has started ahead, if `take` still finds one.
    pub fn seat_run_ahead(&mut self, take: impl FnOnce() -> Option<Run>, now: Time) -> Option<Run> {
        let run = (self.worker.slots.ahead() > 0 && self.worker.free_slots() > 0).then(take)??;
        self.worker.slots.end_ahead();
        self.worker.tasks.meter.set_seated(run.0, true, now);
        self.worker.tasks.meter.seat_all_but(self.worker.slots.ahead(), now);
        Some(run)
    }

    /// Like [`Worker::finish`], for a run that ended a moment ago, and whose slot a run ahead has taken.
    pub fn finish_late(&mut self, run: Run, effects: &mut Effects, now: Time) {
        self.worker.slots.end_ahead();
        self.worker.tasks.meter.seat_all_but(self.worker.slots.ahead(), now);
        // Its waits before and after say nothing of how long such tasks take.
        if let Some(took) = effects.took {
            self.worker
                .tasks
                .starting()
                .move_start(&run, |since| now.saturating_sub(took).max(since));
        }
        self.worker.finish(run, effects, now);
    }

    /// Whether it is time to [put back](RunsAhead::put_back) the runs ahead. It is then not due again for a while.
    pub fn has_stale_runs_ahead(&mut self, now: Time) -> bool {
        self.worker.slots.take_stale(now)
    }

    /// Has a task wait again that started ahead, and whose code has not run.
    pub fn put_back(&mut self, run: Run, now: Time) {
        self.worker.tasks.stopping().stop_meter(&run, now);
        self.worker.slots.end_ahead();
        if let Some((at, _)) = self.worker.tasks.stopping().stop(run, None) {
            self.worker.tasks.enqueue(at, self.worker.tasks[at].keyed);
        }
        self.worker.loans().settle_loans(now);
    }
}
