//! What tasks print, until the [reporter](super::reporter) takes it to the bank.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use allback_protocol::activity::{Line, MAX_LINE_BYTES, cut};
use allback_protocol::{JobId, WorkerId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Context;

/// How much of one job's output a worker passes on, and as much again of its errors.
const BYTES_PER_SECOND: f64 = (16 << 10) as f64;
/// After a quiet spell, so many seconds' worth may come at once.
const BURST: Duration = Duration::from_secs(16);
/// While the bank is away, more than this does not wait for it.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// Dropped lines are summed up this often.
const SUMMARY_INTERVAL: Duration = Duration::from_millis(500);

impl Context {
    /// Adds to the job's output, which `allback logs` and the status page show.
    ///
    /// It never waits, and is shown even if this run fails. Beyond some hundred lines a second from
    /// one job on one worker, lines are only counted.
    pub fn log(&self, text: impl Display) {
        self.logger(self.name).log(text);
    }

    /// Does the same as [`Context::log`] from any thread, for a task of the type called `task`.
    pub fn logger(&self, task: &str) -> Logger {
        let (job, worker) = (self.job(), self.worker());
        Logger {
            log: self.kept(),
            job,
            worker,
            host: self.identity.host().clone(),
            task: task.into(),
        }
    }
}

/// Adds to a job's output, in the name of one task type. See [`Context::log`].
#[derive(Clone)]
pub struct Logger {
    log: Arc<Log>,
    job: JobId,
    worker: WorkerId,
    host: Arc<str>,
    task: String,
}

impl Logger {
    /// Adds each line of `text`.
    pub fn log(&self, text: impl Display) {
        for line in text.to_string().lines() {
            let mut line = line.to_owned();
            cut(&mut line, MAX_LINE_BYTES);
            self.add(line, false);
        }
    }

    pub(super) fn add(&self, text: String, is_error: bool) {
        let Logger { log, job, worker, host, task } = self;
        let unix_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let (task, host) = (task.clone(), host.to_string());
        let line = Line { unix_ms, job: *job, task, worker: *worker, host, is_error, text };
        if log.unsent.lock().add(line, Instant::now()) {
            log.news.notify_one();
        }
    }
}

/// One worker's lines.
#[derive(Default)]
pub(super) struct Log {
    unsent: Mutex<Unsent>,
    /// Told when there is a line to take.
    pub news: Notify,
}

#[derive(Default)]
struct Unsent {
    lines: Vec<Line>,
    bytes: usize,
    /// For each job's output, and for its errors.
    rations: BTreeMap<(JobId, bool), Ration>,
}

struct Ration {
    /// When what has been let through so far is paid for.
    paid_at: Instant,
    /// The first line that was dropped since the last summary, when, and how many were.
    dropped: Option<(Line, Instant, u64)>,
}

impl Log {
    pub fn take(&self, now: Instant) -> Vec<Line> {
        let Unsent { lines, bytes, rations } = &mut *self.unsent.lock();
        rations.retain(|_, ration| {
            let due = ration.dropped.take_if(|(_, since, _)| now >= *since + SUMMARY_INTERVAL);
            lines.extend(due.map(|(line, _, count)| {
                let what = if line.is_error { "errors" } else { "lines" };
                let text = format!("[too much output: {count} {what} are left out]");
                Line { text, is_error: false, ..line }
            }));
            ration.paid_at > now || ration.dropped.is_some()
        });
        *bytes = 0;
        std::mem::take(lines)
    }
}

impl Unsent {
    /// Says whether the line is kept.
    fn add(&mut self, line: Line, now: Instant) -> bool {
        let fresh = Ration { paid_at: now, dropped: None };
        let ration = self.rations.entry((line.job, line.is_error)).or_insert(fresh);
        if ration.paid_at > now + BURST || self.bytes > MAX_UNSENT_BYTES {
            ration.dropped.get_or_insert((line, now, 0)).2 += 1;
            return false;
        }
        let cost = Duration::from_secs_f64(line.bytes() as f64 / BYTES_PER_SECOND);
        ration.paid_at = ration.paid_at.max(now) + cost;
        self.bytes += line.bytes();
        self.lines.push(line);
        true
    }
}
