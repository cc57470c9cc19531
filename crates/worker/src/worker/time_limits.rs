//! Runs that have a time limit, and runs that will not return.
//!
//! The state cannot stop a thread. So a run that is over its limit is split in two: its task finishes,
//! with the task to run instead as its only effect, and the run itself goes on as an abandoned one.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::task::Label;

use super::{Stage, Worker};

use crate::{Call, Run};

impl Worker {
    /// If `run` has not ended after `time`, it is abandoned, and `instead` is its task's only child.
    pub fn limit(&mut self, run: &Run, time: Duration, mut instead: Call, now: Time) {
        if !self.is_abandoned(run) {
            self.tasks.marks.limit(run.0, &mut instead);
            self.tasks.stopwatch.limit(run.0, time, instead, now);
        }
    }

    /// `run` names the task that is to run `instead`, should its own be given up. If that has been, the run is
    /// over its limit from now on, and this says so.
    pub fn on_failure(&mut self, run: &Run, instead: Call, now: Time) -> bool {
        self.tasks.note_replaceable(run.0);
        if !self.tasks[run.0].failure.is_given_up {
            return false;
        }
        self.limit(run, Duration::ZERO, instead, now);
        // The run may crash at any moment, so this cannot wait for the stopwatch.
        if !self.is_abandoned(run) && self.tasks.can_part(run.0) {
            self.tasks.time_out(run.0, now);
            self.settle_loans(now);
        }
        true
    }

    /// The time until [`Worker::resume_limit`] does not count toward the limit of `run`.
    pub fn hold_limit(&mut self, run: &Run, now: Time) {
        self.tasks.stopwatch.hold(run.0, now);
    }

    /// Undoes [`Worker::hold_limit`].
    pub fn resume_limit(&mut self, run: &Run, now: Time) {
        self.tasks.stopwatch.resume(run.0, now);
    }

    /// What was given to [`Worker::limit`], while that stands.
    pub fn instead(&self, run: &Run) -> Option<&Call> {
        self.tasks.stopwatch.instead(run.0)
    }

    /// A run that was abandoned at least `patience` ago, once only a new process would be worth having.
    pub fn stuck_run(&self, patience: Duration) -> Option<Label> {
        let at = self.tasks.stopwatch.stuck(patience, self.tasks.running())?;
        Some(self.tasks[at].call.label)
    }

    /// Whether any thread is in a task's code.
    pub fn has_busy_thread(&self) -> bool {
        self.on_threads() > 0
    }

    pub(super) fn enforce_limits(&mut self, now: Time) {
        for at in self.tasks.stopwatch.overdue(now) {
            // A crash halts the threads, so no run gets its time from then on.
            if self.lifecycle.stage() < Stage::Leaving && self.tasks.can_part(at) {
                // On a machine whose solver hangs, no other run would ever show that it is slow.
                self.tasks.note_success(at, 1, self.time_worked(&Run(at), now));
                self.tasks.time_out(at, now);
            }
        }
        self.session.tell_stuck(self.tasks.stopwatch.stuck_runs(), now);
    }
}
