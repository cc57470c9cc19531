//! What a worker records while somebody traces a job.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::activity::Report;
use allback_protocol::link::Time;
use allback_protocol::slot_time::Cause;
use allback_protocol::trace::{Doing, RunEnd};

use super::Worker;
use crate::recorder::{Namer, span};
use crate::{Run, RunKey};

/// A run's wait, as its thread has noted it.
pub struct NotedWait {
    /// The run.
    pub run: RunKey,
    /// Its job.
    pub job: JobId,
    /// What it waited for.
    pub cause: Cause,
    /// When it began.
    pub since: Time,
    /// When it ended, if it has.
    pub until: Option<Time>,
}

impl Worker {
    /// Says how a trace learns the names of tasks.
    pub fn name_tasks_by(&mut self, namer: Namer) {
        self.recorder.namer = Some(namer);
    }

    /// Sends what has been recorded, with these `waits`. After [`Event::Traced`](super::Event::Traced), call it
    /// at each [interval](allback_protocol::trace::INTERVAL) for as long as it says that a job is still traced.
    pub fn send_recordings(&mut self, waits: Vec<NotedWait>, now: Time) -> bool {
        for NotedWait { run, job, cause, since, until } in waits {
            let wait = span(run.0, (since, until.unwrap_or(now)), Doing::Wait(cause));
            self.recorder.add_wait(job, wait, until.is_some());
        }
        let begun = self.tasks.meter.runs().filter(|(_, run)| !run.is_ahead);
        let open = begun.map(|(at, run)| (at, &self.tasks[at].call, run.began));
        let recordings = self.recorder.take(open, now);
        if !recordings.is_empty() {
            self.bank_link().send_report(Report { recordings, ..Report::default() }, now);
        }
        !self.recorder.is_off()
    }

    /// Call it as `run` ends, before its meter is stopped. Its thread may know how long it `took`.
    #[inline]
    pub(super) fn record(&mut self, run: &Run, end: RunEnd, took: Option<Duration>, now: Time) {
        if self.recorder.is_off() {
            return;
        }
        std::hint::cold_path();
        let Some(metered) = self.tasks.meter.get(run.0) else { return };
        // The state learns late that a thread has taken a run that was ahead.
        let took = took.filter(|_| metered.was_ahead).unwrap_or_default();
        let since = metered.began.min(now.saturating_sub(took));
        let end = if self.is_abandoned(run) { RunEnd::Stopped } else { end };
        self.recorder.add_run(run.0, &self.tasks[run.0].call, (since, now), end);
    }
}
