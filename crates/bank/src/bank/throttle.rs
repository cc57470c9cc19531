//! Keeps the outboxes within a limit, by starting no tasks of the jobs that fill them.
//!
//! While another bank is down or slow, what is addressed to it piles up here. Refusing commits would
//! stop every job on a worker. Instead a **throttled** job's tasks wait in the ready queue, where they
//! make nothing new. Runs that have begun go on and are committed as usual, but wait if they emit much.
//!
//! The limit of a channel is what it has lately carried in half a second. A fixed one would let a slow link
//! fall many seconds behind, and a job's verdict waits for all that the job has on its way.
//!
//! This cannot deadlock: a channel empties without any task running.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use super::channel::Channels;

/// A channel's limit is at least one window, and at most so many.
const MAX_WINDOWS: usize = 8;
const PERIOD_MS: u64 = 500;

/// The jobs that start no tasks at this bank for now.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Throttle {
    jobs: BTreeSet<JobId>,
    /// How many bytes each other bank has taken in this period, and in the one before.
    carried: BTreeMap<BankId, [usize; 2]>,
    period: u64,
}

impl Throttle {
    pub fn holds(&self, job: JobId) -> bool {
        self.jobs.contains(&job)
    }

    /// In order.
    pub fn jobs(&self) -> impl ExactSizeIterator<Item = JobId> {
        self.jobs.iter().copied()
    }

    /// `bank` has taken so many more bytes.
    pub(super) fn record_trim(&mut self, bank: BankId, bytes: usize) {
        self.carried.entry(bank).or_default()[0] += bytes;
    }

    /// In a channel that is over its limit, throttles each job that has more than an equal part of that.
    /// A job goes on at half of its part, since each stop has the workers hand back its tasks.
    /// Those that fill their [graphs of waits](super::shared) are throttled too.
    pub(super) fn review(&mut self, channels: &Channels, by_graphs: &[JobId], unix_ms: u64) {
        self.age(unix_ms / PERIOD_MS);
        let (window, mut jobs) =
            (channels.window_bytes(), BTreeSet::from_iter(by_graphs.iter().copied()));
        for (bank, queued) in channels.queued().filter(|(_, queued)| queued.bytes() > window / 2) {
            let carried = self.carried.get(&bank).map_or(0, |&[now, before]| now.max(before));
            let limit = carried.clamp(window, window.saturating_mul(MAX_WINDOWS));
            let part = limit / queued.bytes_by_job().count().max(1);
            let has_too_much = |&(job, bytes): &(JobId, usize)| match self.holds(job) {
                true => bytes > part / 2 && queued.bytes() > limit / 2,
                false => bytes > part && queued.bytes() > limit,
            };
            jobs.extend(queued.bytes_by_job().filter(has_too_much).map(|(job, _)| job));
        }
        self.jobs = jobs;
    }

    /// A clock that jumps only makes a link look slow for a moment.
    fn age(&mut self, period: u64) {
        let last = std::mem::replace(&mut self.period, period);
        if last != period {
            self.carried.retain(|_, carried| {
                *carried = [0, carried[0]];
                period == last + 1 && carried[1] > 0
            });
        }
    }
}
