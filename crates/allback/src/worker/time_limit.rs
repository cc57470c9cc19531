//! A task that limits its own time.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::task::Place;
use allback_worker::{Call, Run, Worker};

use crate::run_state::Context;
use crate::{Error, Task};

impl Context {
    /// Gives this run `time` from now on. If it has not returned by then, `instead` runs in its place.
    ///
    /// That is an outcome, and no error. The task counts as finished, and `instead` is its only child:
    /// all else that the run has spawned, emitted or counted is dropped, unless it was flushed. Either
    /// the run's own effects count or `instead` does, and never both. A later call replaces the limit.
    ///
    /// Waiting for tables or for a flush does not count toward `time`, and a pause of the whole
    /// process counts for at most 0.1 s.
    ///
    /// A run that is over its limit [is cancelled](Context::is_cancelled), and should return. If it does
    /// not, its worker [restarts](crate::WorkerOptions::stop_timeout).
    ///
    /// ```no_run
    /// # use allback::{Context, Task, TaskError};
    /// # fn prove(goal: &str, stop: impl Fn() -> bool) -> Option<String> { None }
    /// # fn run(goal: &str, split: &impl Task, cx: &mut Context) -> Result<(), TaskError> {
    /// cx.limit(std::time::Duration::from_secs(10), split)?;
    /// let proof = prove(goal, || cx.is_cancelled());
    /// cx.emit(&proof)?;
    /// # Ok(()) }
    /// ```
    pub fn limit(&mut self, time: Duration, instead: &impl Task) -> Result<(), Error> {
        self.limit_at(time, Place::Anywhere, instead)
    }

    /// Like [`Context::limit`], if `instead` should run in a certain place.
    pub fn limit_at(
        &mut self,
        time: Duration,
        place: Place,
        instead: &impl Task,
    ) -> Result<(), Error> {
        let instead = self.replacement(place, instead)?;
        self.spending.has_limit = true;
        self.with_own_run(|worker, run, now| worker.time_limits().limit(run, time, instead, now));
        self.follow_witness_over_limit();
        Ok(())
    }

    /// Encodes a task that may take this one's place, as a child that is not spawned.
    pub(super) fn replacement(&mut self, place: Place, task: &impl Task) -> Result<Call, Error> {
        self.children();
        let bytes = self.spending.children_bytes;
        self.add_child(place, task)?;
        let mut call = self.children().pop().expect("it was just spawned");
        self.spending.children_bytes = bytes;
        self.await_own_saves(&call.tables)?;
        self.note_named(&call);
        self.gathered.iter().for_each(|gathered| gathered.hand_on(&mut call));
        Ok(call)
    }

    /// Has the [limit](Context::limit) count as exceeded already, for a task that has run out of something
    /// else than time. Nothing that the run does after this counts, and it should return. Without a limit this gives
    /// `false`, and does nothing.
    pub fn exceed_limit(&mut self) -> bool {
        if self.with_own_run(|worker, run, _| worker.time_limits().instead(run).is_none()) {
            return false;
        }
        while !self.with_own_run(|worker, run, now| worker.time_limits().exceed(run, now))
            && !self.identity.has_ended()
        {
            // The next commit is full, and has no room for the task to run instead.
            std::thread::sleep(Duration::from_millis(1));
        }
        true
    }

    /// Whether this abandoned run may go on for a moment, to spare the process that it [runs in](Context::runs_in).
    /// It is not taken to be stuck for as long as it keeps asking, so the caller must set an end to that.
    #[doc(hidden)]
    pub fn linger(&self, serves_one_job: bool) -> bool {
        !self.identity.has_ended()
            && self.with_own_run(|worker, run, _| worker.time_limits().linger(run, serves_one_job))
    }

    /// Waits for the runtime, which does not count toward the run's limit.
    pub(super) fn off_the_clock<T>(&mut self, wait: impl FnOnce(&mut Context) -> T) -> T {
        if !self.spending.has_limit {
            return wait(self);
        }
        self.with_own_run(|worker, run, now| worker.time_limits().hold_limit(run, now));
        let result = wait(self);
        self.with_own_run(|worker, run, now| worker.time_limits().resume_limit(run, now));
        result
    }

    /// Uses the state once this task is a run of its own there, and no part of a burst.
    pub(super) fn with_own_run<T>(&self, work: impl FnOnce(&mut Worker, &Run, Time) -> T) -> T {
        self.identity.with(|state, now| {
            let mut burst = self.burst.lock();
            let run = burst.single_out(&mut state.worker, now);
            work(&mut state.worker, run, now)
        })
    }
}
