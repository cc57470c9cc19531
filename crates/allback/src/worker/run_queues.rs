//! A queue each way between the worker's state and its busy threads.
//!
//! When runs end every few microseconds, threads would mostly be waiting for the state's lock. So some
//! runs [start ahead](allback_worker::RunsAhead::start_ahead) of their slots. A thread that has finished one run swaps it
//! for one of those and goes straight on. Now and then one that finds the lock free reports all that
//! have finished, and starts more.

use allback_protocol::link::Time;
use allback_protocol::tables::Access;
use allback_protocol::task::Label;
use allback_worker::{Call, Effects, Run, Worker};
use crossbeam_queue::SegQueue;

#[derive(Default)]
pub(super) struct RunQueues {
    ready: SegQueue<Ready>,
    /// One for each ready run that a thread has taken: the run whose slot it has.
    finished: SegQueue<Finished>,
}

/// A run that has started ahead.
pub(super) struct Ready {
    pub run: Run,
    pub call: Call,
    /// Empty. It replaces the one that its thread hands in, so that no buffer is allocated anew.
    pub effects: Effects,
}

pub(super) struct Finished {
    pub run: Run,
    pub label: Label,
    pub effects: Effects,
    /// The largest table that it read.
    pub mapped: Option<Access>,
}

impl RunQueues {
    /// The caller must have a free slot for it, or else [hand in](RunQueues::hand_in) a run.
    pub fn take(&self) -> Option<Ready> {
        self.ready.pop()
    }

    /// Says whether half of the ready runs are used up. There is then a batch to report, and time to do it.
    pub fn hand_in(&self, finished: Finished) -> bool {
        self.finished.push(finished);
        self.finished.len() >= self.ready.len()
    }

    /// Reports the runs that were handed in, and gives their emptied effects.
    pub fn report(&self, worker: &mut Worker, now: Time) -> Vec<Effects> {
        if !worker.runs_ahead().has_runs_ahead() {
            return Vec::new();
        }
        let report = |Finished { run, label, mut effects, mapped }| {
            worker.readers().note_mapped(&label, mapped);
            worker.runs_ahead().finish_late(run, &mut effects, now);
            effects
        };
        // This ends, since the threads run out of ready runs.
        std::iter::from_fn(|| self.finished.pop()).map(report).collect()
    }

    /// Starts as many runs ahead as the worker wants.
    pub fn refill(&self, mut spare: Vec<Effects>, worker: &mut Worker, now: Time) {
        while worker.runs_ahead().wants_run_ahead()
            && let Some(run) = worker.runs_ahead().start_ahead(now)
        {
            let (call, effects) = (worker.call(&run).clone(), spare.pop().unwrap_or_default());
            self.ready.push(Ready { run, call, effects });
        }
    }

    /// Reports what was handed in, and puts back the ready runs if no thread has wanted one for a while.
    pub fn harvest(&self, worker: &mut Worker, now: Time) {
        self.report(worker, now);
        if worker.runs_ahead().has_stale_runs_ahead(now) {
            std::iter::from_fn(|| self.take())
                .for_each(|ready| worker.runs_ahead().put_back(ready.run, now));
        }
    }
}
