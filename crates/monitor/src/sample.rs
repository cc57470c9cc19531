//! What the monitor learns in one look.

use allback::status::{ClusterStatus, Explanation, JobStatus};

/// How many running jobs are followed, and how many finished ones.
pub(crate) const JOBS_SHOWN: usize = 25;

/// A cluster at one moment.
#[derive(Clone, Debug)]
pub struct Sample {
    /// When, by the monitor's clock.
    pub unix_ms: u64,
    /// Its banks and workers.
    pub cluster: ClusterStatus,
    /// Its jobs, oldest first.
    pub jobs: Vec<JobStatus>,
    /// Where the credit is, for those of the running jobs whose turn it was.
    pub credit: Vec<Explanation>,
}

impl Sample {
    pub(crate) fn running(&self) -> impl Iterator<Item = &JobStatus> {
        self.jobs.iter().filter(|job| job.verdict.is_none())
    }

    /// The oldest running jobs, then the newest finished ones.
    pub(crate) fn shown(&self) -> impl Iterator<Item = &JobStatus> {
        let finished = self.jobs.iter().rev().filter(|job| job.verdict.is_some());
        self.running().take(JOBS_SHOWN).chain(finished.take(JOBS_SHOWN))
    }
}
