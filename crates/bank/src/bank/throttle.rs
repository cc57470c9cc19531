//! Keeps the outboxes within a limit, by starting no tasks of the jobs that fill them.
//!
//! While another bank is down or slow, what is addressed to it piles up here. Refusing commits would
//! stop every job on a worker. Instead a **throttled** job's tasks wait in the ready queue, where they
//! make nothing new. Runs that have begun go on, and are committed as usual.
//!
//! This cannot deadlock: a channel empties without any task running.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

use super::channel::Channels;

/// The limit on what is queued for all other banks together, in windows.
const LIMIT_WINDOWS: usize = 8;

/// The jobs that start no tasks at this bank for now.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Throttle {
    jobs: BTreeSet<JobId>,
}

impl Throttle {
    pub fn holds(&self, job: JobId) -> bool {
        self.jobs.contains(&job)
    }

    /// In order.
    pub fn jobs(&self) -> impl ExactSizeIterator<Item = JobId> {
        self.jobs.iter().copied()
    }

    /// Over the limit, throttles each job that has more than an equal part of it. A job goes on at half
    /// of that, since each stop has the workers hand back its tasks.
    pub(super) fn review(&mut self, channels: &Channels) {
        let limit = channels.window_bytes().saturating_mul(LIMIT_WINDOWS);
        let total = channels.queued_bytes();
        if total <= limit / 2 {
            return self.jobs.clear();
        }
        let mut queued = BTreeMap::<JobId, usize>::new();
        channels.queued_by_job().for_each(|(job, bytes)| *queued.entry(job).or_default() += bytes);
        let part = limit / queued.len().max(1);
        queued.retain(|&job, bytes| match self.holds(job) {
            true => *bytes > part / 2,
            false => *bytes > part && total > limit,
        });
        self.jobs = queued.into_keys().collect();
    }
}
