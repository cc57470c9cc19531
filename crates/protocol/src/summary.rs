//! What waits on a worker, job by job, and the order to pass some of that to another.
//!
//! A worker's [`WorkerDemand`](crate::commit::WorkerDemand) only keeps it busy. This keeps it busy with
//! the right tasks: some of every job, and the best of each. It is all hints, and no promise rests on it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{JobId, WorkerId};

/// A summary lists no more jobs than this.
pub const MAX_JOBS: usize = 32;

/// The tasks that wait in one place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueueSummary {
    /// How many of each job should wait here, so that it lasts until the next look.
    pub depth: u32,
    /// One for each job.
    pub stocks: SmallVec<[JobSummary; 1]>,
}

/// The tasks of one job that wait in one place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSummary {
    /// Their job.
    pub job: JobId,
    /// How many they are, or at least are.
    pub tasks: u32,
    /// The lowest priority among the best [`QueueSummary::depth`] of them.
    pub floor: i32,
}

/// Asks for the best waiting tasks of a job to go to another worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Whose tasks.
    pub job: JobId,
    /// Only those of a higher priority than this, if it is given.
    pub above: Option<i32>,
    /// At most so many.
    pub tasks: u32,
    /// Who is to have them.
    pub to: WorkerId,
}
