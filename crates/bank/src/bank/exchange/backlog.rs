//! Whose work is in a channel's window.
//!
//! A channel's [pile](crate::bank::workers::windows) is not only what waits for room there, but also what a verdict would wait
//! for inside it.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Backlog {
    by_job: BTreeMap<JobId, usize>,
    /// The same bytes, each with the number of its batch, in order.
    parts: VecDeque<(u64, JobId, usize)>,
}

impl Backlog {
    /// So many `bytes` of a job have gone into batch `seq`.
    pub fn add(&mut self, seq: u64, job: JobId, bytes: usize) {
        match self.parts.back_mut().filter(|last| (last.0, last.1) == (seq, job)) {
            Some(last) => last.2 += bytes,
            None => self.parts.push_back((seq, job, bytes)),
        }
        *self.by_job.entry(job).or_default() += bytes;
    }

    /// Forgets what is in the first so many `batches`.
    pub fn trim(&mut self, batches: u64) {
        while let Some((_, job, bytes)) = self.parts.pop_front_if(|part| part.0 <= batches) {
            let left = self.by_job.remove(&job).expect("it has this part") - bytes;
            self.by_job.extend((left > 0).then_some((job, left)));
        }
    }

    pub fn by_job(&self) -> &BTreeMap<JobId, usize> {
        &self.by_job
    }
}
