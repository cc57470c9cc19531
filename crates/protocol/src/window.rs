//! What a bank tells its workers about their windows, which hold back a job that makes more than its banks can take.

use serde::{Deserialize, Serialize};

use crate::JobId;

/// The windows of a bank's workers come to this much until they have shown that more gets through. The slowest link
/// that is no fault needs a quarter of a second for it.
const FIRST_BYTES: usize = 512 << 10;

/// The jobs whose windows are not as usual. All lists are in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowNews {
    /// Too much of what these have made is still on its way, so no bytes return to their windows, and none of
    /// their tasks start.
    pub shut: Vec<JobId>,
    /// The homes of these have no room for more results of runs that have not ended. Such runs keep theirs.
    pub full: Vec<JobId>,
    /// The worker's own bank has no room for more children of such runs of these. The runs keep theirs.
    #[serde(default)]
    pub crowded: Vec<JobId>,
    /// None of the tasks of these start, whatever they have made.
    #[serde(default)]
    pub paused: Vec<(JobId, Pause)>,
    /// The tasks that wait on a worker may count for so much toward its bank's frontier, unless they are very few.
    /// The rest wait at the bank, where they can go to disk.
    #[serde(default)]
    pub waiting_bytes: Option<usize>,
    /// Whether the bank's open escrows take too much of its memory, so that no put may return early.
    #[serde(default)]
    pub puts_wait: bool,
    /// How often the bank has heard that a job has gone back to a backup. Some table was lost each time, which a task may have kept.
    #[serde(default)]
    pub rewinds: u64,
}

/// What a pause means for the runs that have begun. None of them is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pause {
    /// They are asked to save their progress and end.
    Draining,
    /// Their workers keep what they make until the pause is over.
    Frozen,
}

impl WindowNews {
    /// Whether the window of `job` is shut.
    #[inline]
    pub fn is_shut(&self, job: JobId) -> bool {
        self.shut.binary_search(&job).is_ok()
    }

    /// How `job` is paused, if it is.
    #[inline]
    pub fn pause(&self, job: JobId) -> Option<Pause> {
        Some(self.paused[self.paused.binary_search_by_key(&job, |it| it.0).ok()?].1)
    }

    /// Whether the tasks of `job` are to wait at their bank.
    #[inline]
    pub fn holds_back(&self, job: JobId) -> bool {
        self.is_shut(job) || self.pause(job).is_some()
    }

    /// Each job for which that is so, once.
    pub fn held_back(&self) -> impl Iterator<Item = JobId> {
        let paused = self.paused.iter().map(|&(job, _)| job).filter(|&job| !self.is_shut(job));
        self.shut.iter().copied().chain(paused)
    }

    /// Whether the home of `job` is full.
    pub fn is_full(&self, job: JobId) -> bool {
        self.full.binary_search(&job).is_ok()
    }
}

/// The size at which a window begins, at a bank with so many `workers`.
pub fn first_bytes(workers: usize) -> u32 {
    (FIRST_BYTES / workers.max(1)) as u32
}
