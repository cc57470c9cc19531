//! What a leader and a worker tell each other of the slots that are kept for light jobs.
//!
//! It is all hints, and no promise rests on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{JobId, codec};

/// One report sums up the runs of at most so many jobs.
pub const MAX_RUNS: usize = 64;

/// What a leader asks of a worker, in place of what it asked before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    /// So many slots are for light jobs alone, as soon as they are free.
    pub slots: u32,
    /// The light jobs of which it has tasks, or is about to get some, in order.
    pub light: Vec<JobId>,
}

/// A worker's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    /// How many of the slots that it is to keep are free, or run light jobs.
    pub slots: u32,
    /// The runs that have ended since its last report.
    #[serde(deserialize_with = "codec::at_most::<MAX_RUNS, _, _>")]
    pub runs: Vec<Runs>,
}

/// Some runs of one job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Runs {
    /// Their job.
    pub job: JobId,
    /// How many they are.
    pub count: u32,
    /// How long the longest took.
    pub longest: Duration,
}
