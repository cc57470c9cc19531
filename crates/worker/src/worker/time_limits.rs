//! Runs that have a time limit, and runs that will not return.
//!
//! The state cannot stop a thread. So a run that is over its limit is split in two: its task finishes,
//! with the task to run instead as its only effect, and the run itself goes on as an abandoned one.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::task::Label;

use super::{Stage, Worker};

use crate::stopwatch::Hold;
use crate::{Call, Run};

/// The time limits of a worker's runs.
pub struct TimeLimits<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The time limits of a worker's runs.
    #[inline]
    pub fn time_limits(&mut self) -> TimeLimits<'_> {
        TimeLimits { worker: self }
    }

    /// Whether any thread is in a task's code.
    pub fn has_busy_thread(&self) -> bool {
        self.on_threads() > 0
    }
}

impl TimeLimits<'_> {
    /// If `run` has not ended after `time`, it is abandoned, and `instead` is its task's only child.
    pub fn limit(&mut self, run: &Run, time: Duration, mut instead: Call, now: Time) {
        if !self.worker.is_abandoned(run) {
            self.worker.tasks.marks.limit(run.0, &mut instead);
            self.worker.tasks.stopwatch.limit(run.0, time, instead, now);
        }
    }

    /// `run` names the task that is to run `instead`, should its own be given up. If that has been, the run is
    /// over its limit from now on, and this says so.
    pub fn on_failure(&mut self, run: &Run, instead: Call, now: Time) -> bool {
        self.worker.tasks.reporting().note_replaceable(run.0);
        if !self.worker.tasks[run.0].failure.is_given_up {
            return false;
        }
        self.limit(run, Duration::ZERO, instead, now);
        // The run may crash at any moment, so this cannot wait for the stopwatch.
        self.exceed(run, now);
        true
    }

    /// Has `run` be over its limit at once, if its task can be parted from it just now. Says whether it is abandoned.
    pub fn exceed(&mut self, run: &Run, now: Time) -> bool {
        if !self.worker.is_abandoned(run) && self.worker.tasks.can_part(run.0) {
            self.worker.tasks.finishing().time_out(run.0, now);
            self.worker.loans().settle_loans(now);
        }
        self.worker.is_abandoned(run)
    }

    /// The time until [`TimeLimits::resume_limit`] does not count toward the limit of `run`.
    pub fn hold_limit(&mut self, run: &Run, now: Time) {
        self.worker.tasks.stopwatch.hold(run.0, Hold::Wait, now);
    }

    /// Undoes [`TimeLimits::hold_limit`].
    pub fn resume_limit(&mut self, run: &Run, now: Time) {
        self.worker.tasks.stopwatch.resume(run.0, Hold::Wait, now);
    }

    /// What was given to [`TimeLimits::limit`], while that stands.
    pub fn instead(&self, run: &Run) -> Option<&Call> {
        self.worker.tasks.stopwatch.instead(run.0)
    }

    /// Whether an abandoned `run` may go on to spare its process, which may serve only its own job. If so, it has
    /// not been stuck so far.
    pub fn linger(&mut self, run: &Run, serves_one_job: bool) -> bool {
        let is_useless = serves_one_job && self.worker.tasks[run.0].failure.has_job_ended;
        let may = !is_useless && self.worker.lifecycle.stage() < Stage::Draining;
        if may {
            self.worker.tasks.stopwatch.linger(run.0);
        }
        may
    }

    /// A run that was abandoned at least `patience` ago, once only a new process would be worth having.
    pub fn stuck_run(&self, patience: Duration) -> Option<Label> {
        let at = self.worker.tasks.stopwatch.stuck(patience, self.worker.tasks.running())?;
        Some(self.worker.tasks[at].call.label)
    }

    pub(super) fn enforce_limits(&mut self, now: Time) {
        for at in self.worker.tasks.stopwatch.overdue(now) {
            // A crash halts the threads, so no run gets its time from then on.
            if self.worker.lifecycle.stage() < Stage::Leaving && self.worker.tasks.can_part(at) {
                // On a machine whose solver hangs, no other run would ever show that it is slow.
                let worked = self.worker.time_worked(&Run(at), now);
                self.worker.tasks.reporting().note_success(at, 1, worked);
                self.worker.tasks.finishing().time_out(at, now);
            }
        }
        self.worker.session.tell_stuck(self.worker.tasks.stopwatch.stuck_runs(), now);
    }
}
