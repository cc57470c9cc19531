//! The runs and waits that a few workers record while somebody traces a job. `journal/traces.md` has the reasons.
//!
//! A reader asks each bank again and again. The leader keeps ordering some of its workers to record, and passes on
//! what they send. Each of these lapses by itself, so nothing has to be switched off, whoever dies.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::WorkerId;
use crate::activity::Cursor;
use crate::slot_time::Cause;

/// A question or an order holds for this long, which outlasts an election.
pub const LEASE: Duration = Duration::from_secs(5);
/// How often a worker sends what it has recorded.
pub const INTERVAL: Duration = Duration::from_millis(400);
/// The most workers that one bank has record a job.
pub const MAX_WORKERS: u32 = 16;
/// The most jobs that are traced at once.
pub const MAX_JOBS: usize = 4;
/// The most spans that have ended in one [`Stretch`], and the most that have not.
pub const MAX_SPANS: usize = 1000;
/// The most of a task type's name that is recorded.
pub const MAX_NAME_BYTES: usize = 100;

/// What one worker has recorded of one job in some time. All times are microseconds by that worker's own clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stretch {
    /// When it began. Unless one was lost, the one before it ended then.
    pub since_us: u64,
    /// When it ended.
    pub until_us: u64,
    /// The longest runs and waits that have ended.
    pub ended: Vec<Span>,
    /// Those that have gone on for longest, up to its end. The next stretch has them again.
    pub open: Vec<Span>,
    /// The runs that were too short to be kept.
    pub left_out: LeftOut,
}

/// One run, or one of its waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// No other run on the worker has this number at the same time.
    pub run: u32,
    /// When it began.
    pub since_us: u64,
    /// When it ended, or was last seen.
    pub until_us: u64,
    /// Which of the two it is.
    pub doing: Doing,
}

/// What a [`Span`] stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doing {
    /// A task ran.
    Run {
        /// The name of its type.
        task: String,
        /// How many ancestors it has.
        depth: u32,
        /// What came of it.
        end: RunEnd,
    },
    /// It waited.
    Wait(Cause),
}

/// How a run has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunEnd {
    /// So many tasks have finished: its own, and tiny descendants that followed it on its thread.
    Finished(u64),
    /// It has erred.
    Failed,
    /// It was cancelled, over its limit, or handed back.
    Stopped,
    /// It had not when it was last seen.
    NotYet,
}

/// The sums of some runs that have no span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftOut {
    /// How many they are.
    pub runs: u64,
    /// How many tasks have finished in them.
    pub tasks: u64,
    /// How long they took.
    pub us: u64,
}

/// A leader's answer to one who traces a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recorded {
    /// What has come since the reader's cursor.
    pub stretches: Vec<Relayed>,
    /// The cursor after those.
    pub cursor: Cursor,
    /// Whether any of the bank's workers has tasks of the job.
    pub has_job: bool,
}

/// A [`Stretch`] as a leader passes it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relayed {
    /// Who has recorded it.
    pub worker: WorkerId,
    /// That worker's machine.
    pub host: String,
    /// For how long the leader has had it. By this a reader lines up clocks that differ.
    pub age_us: u64,
    /// What was recorded.
    pub stretch: Stretch,
}

impl Stretch {
    /// Roughly the most that it takes up in a message.
    pub fn bytes(&self) -> usize {
        let name = |span: &Span| match &span.doing {
            Doing::Run { task, .. } => task.len(),
            Doing::Wait(_) => 0,
        };
        64 + self.ended.iter().chain(&self.open).map(|span| 32 + name(span)).sum::<usize>()
    }
}

impl Span {
    /// How long it lasted.
    pub fn us(&self) -> u64 {
        self.until_us.saturating_sub(self.since_us)
    }
}

impl LeftOut {
    /// Counts a run that took so long.
    pub fn add_run(&mut self, us: u64, end: RunEnd) {
        let tasks = if let RunEnd::Finished(tasks) = end { tasks } else { 0 };
        self.runs = self.runs.saturating_add(1);
        (self.tasks, self.us) = (self.tasks.saturating_add(tasks), self.us.saturating_add(us));
    }

    /// Counts `span`, if it is a run.
    pub fn add(&mut self, span: &Span) {
        if let Doing::Run { end, .. } = span.doing {
            self.add_run(span.us(), end);
        }
    }
}

/// Takes out all but the `most` that have the greatest `length`. No wait is longer than its run, so few lose theirs.
pub fn take_shortest<T>(all: &mut Vec<T>, most: usize, length: impl Fn(&T) -> u64) -> Vec<T> {
    if all.len() <= most {
        return Vec::new();
    }
    all.select_nth_unstable_by_key(most, |it| Reverse(length(it)));
    all.split_off(most)
}
