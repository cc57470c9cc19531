//! A **keepsake** is a table that a process still has after the task that got it, as in `cx.kept`.
//!
//! Its reference is counted, so it never dangles. But a process that serves job after job would keep the table from
//! being freed for ever. So each keepsake belongs to the latest job that has given it to the process, and a process
//! is ended once such a job has stayed away from it.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use allback::{JobId, TableId, TableRef};

use crate::python::wire::Number;

/// Tables must be freed within 30 s of their job's end, of which nobody tells a worker.
const JOB_AWAY_FOR: Duration = Duration::from_secs(15);
/// A look takes as long as the process has keepsakes, so not every task pays for one.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Keepsake {
    /// A reference to it, or a view of it.
    Table(TableId),
    /// A writer, or a put that has not been finished.
    Draft(Number),
}

/// The jobs to which the keepsakes of one process belong.
#[derive(Default)]
pub(crate) struct Givers {
    of: HashMap<Keepsake, JobId>,
    /// When each last had a run in the process.
    last_runs: HashMap<JobId, Instant>,
    looked_at: Option<Instant>,
}

impl Givers {
    /// After a run of `job` that was `given` some tables, and has `left` at least the new keepsakes.
    pub fn note_run(&mut self, job: JobId, given: &[TableRef], left: Vec<Keepsake>) {
        left.into_iter().for_each(|it| _ = self.of.entry(it).or_insert(job));
        if self.of.is_empty() {
            return;
        }
        for table in given {
            self.of.entry(Keepsake::Table(table.account())).and_modify(|it| *it = job);
        }
        self.last_runs.insert(job, Instant::now());
    }

    pub fn is_time_to_look(&self) -> bool {
        !self.of.is_empty() && self.looked_at.is_none_or(|it| it.elapsed() > LOOK_EVERY)
    }

    /// Whether one of `all` that the process has now belongs to a job that has stayed away.
    pub fn has_lost_one(&mut self, all: Vec<Keepsake>) -> bool {
        let all = HashSet::<_>::from_iter(all);
        self.of.retain(|it, _| all.contains(it));
        self.last_runs.retain(|_, at| at.elapsed() <= JOB_AWAY_FOR);
        self.looked_at = Some(Instant::now());
        self.of.values().any(|job| !self.last_runs.contains_key(job))
    }
}
