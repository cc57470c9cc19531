//! Counts the memory that tasks take, job by job.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

/// A job, and so many bytes of it.
pub(crate) type MemorySize = (JobId, usize);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SizesByJob {
    by_job: BTreeMap<JobId, usize>,
    total: usize,
}

impl SizesByJob {
    pub fn add(&mut self, (job, bytes): MemorySize) {
        *self.by_job.entry(job).or_default() += bytes;
        self.total += bytes;
    }

    pub fn remove(&mut self, (job, bytes): MemorySize) {
        let Entry::Occupied(mut entry) = self.by_job.entry(job) else {
            unreachable!("job {job} has no memory size");
        };
        *entry.get_mut() -= bytes;
        self.total -= bytes;
        if *entry.get() == 0 {
            entry.remove();
        }
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn iter(&self) -> impl Iterator<Item = MemorySize> {
        self.by_job.iter().map(|(&job, &bytes)| (job, bytes))
    }
}
