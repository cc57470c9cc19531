//! Keeps the outboxes within a limit, by starting no tasks of the jobs that fill them.
//!
//! While another bank is down or slow, what is addressed to it piles up here. Refusing commits would
//! stop every job on a worker. Instead a **throttled** job's tasks wait in the ready queue, where they
//! make nothing new. Runs that have begun go on and are committed as usual, but wait if they emit much.
//!
//! The limit of a channel is what it has [lately carried](super::pace). A fixed one would let a slow link
//! fall many seconds behind, and a job's verdict waits for all that the job has on its way.
//!
//! This cannot deadlock: a channel empties without any task running.

use std::collections::BTreeSet;

use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::channel::Channels;
use super::directory::Directory;

/// The limit of a channel to a bank which is out of reach. Jobs that send little go on through an outage, but nobody
/// knows what the link will carry afterwards. This takes 2 s at 0.5 MB/s.
const OUTAGE_BYTES: usize = 1 << 20;
/// No limit is more than so many windows.
const MAX_WINDOWS: usize = 8;
/// The workers together may have this part of the limit on their way to this bank, unseen by the throttle.
const WORKERS_PART: usize = 4;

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

    /// In a channel that is over its limit, throttles each job that has more than an equal part of that.
    /// A job goes on at half of its part, since each stop has the workers hand back its tasks.
    /// So are `also` those that fill their [graphs of waits](super::shared), or are [paused](super::pauses).
    pub(super) fn review(
        &mut self,
        channels: &Channels,
        directory: &Directory,
        also: impl Iterator<Item = JobId>,
    ) {
        let mut jobs = BTreeSet::from_iter(also);
        for (bank, outbox) in channels.work().filter(|(_, it)| it.backlog_bytes() > 0) {
            let (total, limit) = (outbox.backlog_bytes(), limit(bank, channels, directory));
            if total <= limit / 2 {
                continue;
            }
            let by_job = outbox.backlog_by_job();
            let part = limit / by_job.len().max(1);
            let has_too_much = |&(job, bytes): &(JobId, usize)| match self.holds(job) {
                true => bytes > part / 2,
                false => bytes > part && total > limit,
            };
            jobs.extend(by_job.into_iter().filter(has_too_much).map(|(job, _)| job));
        }
        self.jobs = jobs;
    }
}

fn limit(bank: BankId, channels: &Channels, directory: &Directory) -> usize {
    let is_away = !directory.get(bank).is_some_and(|route| route.reachable);
    let least = if is_away { OUTAGE_BYTES } else { 0 };
    channels.carried(bank).max(least).min(channels.window_bytes().saturating_mul(MAX_WINDOWS))
}

impl Bank {
    /// How many bytes of its jobs' results each worker may keep for its next commit, and again in its runs.
    /// The throttle acts only once they are here, and by then their tasks have ended.
    pub(crate) fn room_for_results(&self) -> u32 {
        if self.id == BankId::FIRST {
            return u32::MAX;
        }
        let limit = limit(BankId::FIRST, &self.channels, &self.directory);
        (limit / WORKERS_PART / self.identities.live.len().max(1)).try_into().unwrap_or(u32::MAX)
    }
}
