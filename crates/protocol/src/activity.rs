//! What tasks print, and where their time goes. Workers report it, and their bank's leader keeps it for
//! people to read. None of it is replicated, and nothing depends on it.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::slot_time::Glance;
use crate::{JobId, WorkerId};

/// The most of one line of output that is kept. An error may have
/// [`MAX_ERROR_BYTES`](crate::limits::MAX_ERROR_BYTES).
pub const MAX_LINE_BYTES: usize = 1 << 10;
/// The most of a task's arguments that is shown.
pub const MAX_ARGUMENTS_BYTES: usize = 300;
/// How many of the runs that have lasted longest are named.
pub const LONG_RUNS: usize = 5;
/// The most jobs that one query may ask about.
pub const MAX_JOBS_ASKED: usize = 64;

/// What a worker has seen since its last report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// What its tasks have printed, and their errors.
    pub lines: Vec<Line>,
    /// For how many milliseconds of a slot each job's task types have run.
    pub slot_ms: Vec<(JobId, String, u64)>,
    /// What its slots have done on average.
    pub slots: Option<Glance>,
    /// Its longest runs, in place of those that it named before.
    pub long_runs: Option<Vec<LongRun>>,
    /// What it has recorded of the jobs that are traced.
    pub recordings: Vec<(JobId, crate::trace::Stretch)>,
    /// How its machine is.
    pub machine: Option<Machine>,
}

/// A line that a task printed, or the error with which a run ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    /// When, by its worker's clock.
    pub unix_ms: u64,
    /// The task's job.
    pub job: JobId,
    /// The name of the task's type.
    pub task: String,
    /// Where it ran.
    pub worker: WorkerId,
    /// That worker's machine.
    pub host: String,
    /// Whether it is an error, which may have several lines.
    pub is_error: bool,
    /// What it says, without a last newline.
    pub text: String,
}

impl Line {
    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Line>() + self.task.len() + self.host.len() + self.text.len()
    }
}

/// How far a reader has come in one bank's lines. Those of a later leader come after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    /// How many log entries the bank had applied when the line came.
    pub position: u64,
    /// How many lines that leader had been told.
    pub lines: u64,
}

/// A task that has been running for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LongRun {
    /// For how long.
    pub seconds: u32,
    /// Its job.
    pub job: JobId,
    /// The name of its type.
    pub task: String,
    /// How many ancestors it has.
    pub depth: u32,
    /// The start of its arguments, if they can be read.
    pub arguments: Option<String>,
    /// Where it runs.
    pub worker: WorkerId,
    /// That worker's machine.
    pub host: String,
}

impl LongRun {
    /// The length of its texts.
    pub fn bytes(&self) -> usize {
        self.task.len() + self.host.len() + self.arguments.as_ref().map_or(0, String::len)
    }
}

/// How busy a machine is, with allback and with all else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// How many cores it has.
    pub cores: u32,
    /// How much of their time was in use, a moment ago.
    pub cpu_percent: u8,
    /// How much memory it has.
    pub memory_bytes: u64,
    /// How much of that is in use, and cannot be taken back from caches.
    pub used_bytes: u64,
}

/// A glance at what one job's tasks have been doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// For how many milliseconds of a slot each task type has run. It is sampled, and so an estimate.
    pub slot_ms: BTreeMap<String, u64>,
    /// The latest errors, oldest first.
    pub errors: Vec<Line>,
    /// The latest output, oldest first.
    pub output: Vec<Line>,
}

impl Activity {
    /// How many errors it has at most.
    pub const ERRORS: usize = 3;
    /// How many lines of output it has at most.
    pub const OUTPUT: usize = 20;

    /// Adds another bank's part.
    pub fn merge(&mut self, other: Activity) {
        for (task, ms) in other.slot_ms {
            let sum = self.slot_ms.entry(task).or_default();
            *sum = sum.saturating_add(ms);
        }
        let keep_latest = |lines: &mut Vec<Line>, more, most| {
            lines.extend::<Vec<_>>(more);
            lines.sort_by_key(|line| line.unix_ms);
            lines.drain(..lines.len().saturating_sub(most));
        };
        keep_latest(&mut self.errors, other.errors, Self::ERRORS);
        keep_latest(&mut self.output, other.output, Self::OUTPUT);
    }
}

/// Cuts a text's end off, if it has more than `most` bytes.
pub fn cut(text: &mut String, most: usize) {
    if text.len() > most {
        text.truncate(text.floor_char_boundary(most - 3));
        text.push_str("...");
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Line { task, worker, host, is_error, text, .. } = self;
        write!(f, "[{task} {worker} {host}] {}{text}", if *is_error { "error: " } else { "" })
    }
}
