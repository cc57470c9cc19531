//! Finds the job that has the most of something, without a look at each: those that are kept may be millions.

use std::collections::BTreeSet;

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

/// The jobs that have any, in order of how much.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Largest {
    jobs: BTreeSet<(usize, JobId)>,
    total: usize,
}

impl Largest {
    /// Notes that `job` had so much `before`, and has so much `now`.
    pub fn change(&mut self, job: JobId, before: usize, now: usize) {
        self.jobs.remove(&(before, job));
        self.jobs.extend((now > 0).then_some((now, job)));
        self.total = self.total - before + now;
    }

    pub fn total(&self) -> usize {
        self.total
    }

    /// The job that has the most, if that is `much`, or if all together have so many `times` that.
    pub fn over(&self, much: usize, times: usize) -> Option<JobId> {
        let &(most, job) = self.jobs.last()?;
        (most >= much || self.total >= times * much).then_some(job)
    }
}
