//! The keys of the goals that a bank has accepted.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Marks {
    by_job: BTreeMap<JobId, FxHashMap<GoalKey, ()>>,
    len: u64,
}

impl Marks {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn len_of(&self, job: JobId) -> u64 {
        self.by_job.get(&job).map_or(0, |marks| marks.len() as u64)
    }

    /// Marks a key, and says whether it had no mark.
    pub fn insert(&mut self, job: JobId, key: GoalKey) -> bool {
        let is_new = self.by_job.entry(job).or_default().insert(key, ()).is_none();
        self.len += u64::from(is_new);
        is_new
    }

    pub fn forget(&mut self, job: JobId) {
        self.len -= self.by_job.remove(&job).map_or(0, |marks| marks.len() as u64);
    }
}
