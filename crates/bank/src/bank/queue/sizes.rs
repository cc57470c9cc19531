//! Counts the memory that tasks take, job by job.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

/// A job, and so many bytes of it.
pub(crate) type MemorySize = (JobId, usize);

/// What clean-up tasks are counted under, in place of their jobs. No account has this id.
///
/// To drop them would leave their objects for ever, so they have a limit of their own, which refuses new objects.
pub(crate) const CLEANUPS: JobId = JobId::new(BankId(u16::MAX), (1 << 48) - 2);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SizesByJob {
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

    pub fn of(&self, job: JobId) -> usize {
        self.by_job.get(&job).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = MemorySize> {
        self.by_job.iter().map(|(&job, &bytes)| (job, bytes))
    }
}
