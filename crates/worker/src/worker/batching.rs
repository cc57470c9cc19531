//! Runs gather in a batch, which takes one slot.
//!
//! Only a task's code knows whether it belongs to a batch. So it starts in a slot like any other, and gives that up to
//! wait. The batch then runs in the slot of the run that fills it, or in the next one that is free when its time is up.

use allback_protocol::link::Time;

use super::Worker;
use crate::batches::Member;
use crate::{Run, RunKey};

/// Each run that is in a batch keeps a thread.
const MAX_WITHOUT_SLOTS: u32 = 4096;

/// The batches of a worker's runs.
pub struct Batching<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The batches of a worker's runs.
    #[inline]
    pub fn batching(&mut self) -> Batching<'_> {
        Batching { worker: self }
    }
}

impl Batching<'_> {
    /// Whether `run` may be in a batch. One whose task was hindered may not: if a batch has failed as a whole, only
    /// runs that are alone show who was to blame. Nor may one that has been given up, or needs more than a slot.
    pub fn admits(&self, run: &Run) -> bool {
        let tasks = &self.worker.tasks;
        tasks[run.0].hindered == 0
            && !tasks[run.0].failure.is_given_up
            && !tasks.room().needs(run.0).is_large()
            && !tasks.batches.has_company(run.0)
    }

    /// Whether one more run may [wait](Batching::wait). If not, its batch must run as it is.
    pub fn has_room(&self) -> bool {
        self.worker.tasks.batches.without_slots() < MAX_WITHOUT_SLOTS
    }

    /// Frees the slot of a run that waits for a batch of this `size`, or withdraws its [claim](Batching::claim).
    pub fn wait(&mut self, run: &Run, size: u32, now: Time) {
        self.worker.tasks.batches.expect(size, now);
        self.set(run.0, Some(Member::Waiting), now);
    }

    /// Whether tasks wait here that may be about to join.
    pub fn has_candidates(&self) -> bool {
        self.worker.tasks.startable(1) > 0
    }

    /// Whether one of those has a slot, and only lacks a thread. Never once `run` has claimed the next slot.
    pub fn is_about_to_start(&self, run: &Run, now: Time) -> bool {
        !self.worker.tasks.batches.is_claiming(run.0) && self.worker.startable(now) > 0
    }

    /// Says whether a slot is free for the batch that `run` waits for. If so, [begin](Batching::begin) that now. If not,
    /// the next is kept for it: ask again when [`Batching::can_claim`].
    pub fn claim(&mut self, run: &Run, now: Time) -> bool {
        self.set(run.0, Some(Member::Claiming), now);
        self.can_claim()
    }

    /// Whether a batch waits for a slot, and one is free.
    #[inline]
    pub fn can_claim(&self) -> bool {
        let Worker { tasks, timing, slots, .. } = &*self.worker;
        tasks.batches.count(Member::Claiming) > 0
            && self.worker.slots_taken() < timing.slots() + slots.waiting()
    }

    /// A batch begins, in the slot of its `leader`. The `others` have waited for it.
    pub fn begin(&mut self, leader: &Run, others: &[RunKey], now: Time) {
        self.set(leader.0, (!others.is_empty()).then_some(Member::Leading), now);
        others.iter().for_each(|it| self.set(it.0, Some(Member::Riding), now));
        self.worker.timing.record_start(now);
    }

    /// A run without a slot costs its job nothing, and is no part of that job's fair share.
    fn set(&mut self, at: usize, new: Option<Member>, now: Time) {
        let tasks = &mut self.worker.tasks;
        let (old, job) = (tasks.batches.set(at, new), tasks[at].call.label.job);
        match (old.is_none_or(Member::has_slot), new.is_none_or(Member::has_slot)) {
            (true, false) => {
                tasks.meter.set_riding(at, true, now);
                tasks.stopping().end_turn(job, Time::ZERO, None);
            }
            (false, true) => {
                tasks.meter.set_riding(at, false, now);
                tasks.starting().begin_turn(job);
                // The wait says nothing of how long a batch takes.
                tasks.starting().move_start(&Run(at), |_| now);
            }
            _ => {}
        }
        // Otherwise a run that nobody joins would be replaced for the time that it has waited.
        match new {
            Some(Member::Waiting | Member::Claiming) => tasks.stopwatch.hold(at, now),
            _ => tasks.stopwatch.resume(at, now),
        }
    }
}
