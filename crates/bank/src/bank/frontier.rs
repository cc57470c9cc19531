//! Keeps the unfinished tasks at a bank within their limit, by failing the job that has the most.
//!
//! Refusing commits instead would also stop the tasks whose finishing makes room.

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::limits::FRONTIER_LEVEL_BYTES;

use super::Bank;
use super::brood::Brood;
use super::footprints::{Footprint, Footprints};
use super::parcel::{Ending, Failure, Parcel};
use super::surplus::Surplus;

/// About what a table takes in the catalog and the ledger.
const TABLE_BYTES: usize = 256;

impl Bank {
    /// Roughly the memory that the books take.
    pub fn bytes(&self) -> usize {
        self.frontier_bytes()
            + self.shared.bytes()
            + self.jobs.bytes
            + self.catalog.len() * TABLE_BYTES
    }

    /// The size of the parts of the books that are kept on disk.
    pub fn volume_bytes(&self) -> u64 {
        self.volumes.bytes()
    }

    /// What the tasks here count against the limit, those of jobs that are ending included.
    pub(crate) fn frontier_bytes(&self) -> usize {
        let counted = self.counted_footprints().map(Footprints::total);
        counted.chain(self.other_footprints().map(|(_, bytes)| bytes)).sum()
    }

    /// The job with the largest frontier, if those that are not ending anyway exceed `limit` together.
    pub(crate) fn overflowing_job(&self, limit: usize) -> Option<JobId> {
        if self.frontier_bytes() <= limit {
            return None;
        }
        let mut jobs = Footprints::default();
        let all =
            self.counted_footprints().flat_map(Footprints::iter).chain(self.other_footprints());
        all.filter(|(job, _)| !self.cancelled.contains(job)).for_each(|it| jobs.add(it));
        let (largest, _) = jobs.iter().max_by_key(|&(_, bytes)| bytes)?;
        (jobs.total() > limit).then_some(largest)
    }

    /// Fails a job, and drops its tasks here without waiting for its home, which may be down.
    pub(super) fn overflow(&mut self, job: JobId, limit_mb: u32) {
        if self.cancelled.contains(&job) || self.removals.is_bequeathing() {
            return;
        }
        // The failure holds a share, so the dropped tasks cannot make the job look done.
        let Some(share) = self.share_of_job(job) else { return };
        let error = format!(
            "the unfinished tasks at bank {} are over the limit of {limit_mb} MiB, and this job has \
             the most: search deepest first, put large arguments in tables, add banks, or raise \
             `allback bank --frontier-mb`",
            self.id
        );
        let (failure, ending) = (Some(Failure { errors: 0, error }), Some(Ending::Abandoned));
        self.send_home(Parcel { failure, ending, ..Parcel::empty(share) });
        self.handle_cancel(job);
    }

    fn counted_footprints(&self) -> impl Iterator<Item = &Footprints> {
        let held = self.identities.live.values().map(|identity| &identity.footprints);
        held.chain(self.queues().map(Surplus::footprints))
            .chain([self.scopes.footprints(), self.goals.footprints()])
    }

    fn queues(&self) -> impl Iterator<Item = &Surplus> {
        self.matching.queues().chain([&self.surplus])
    }

    fn other_footprints(&self) -> impl Iterator<Item = Footprint> {
        let staged = self.identities.live.values().flat_map(|identity| identity.staged.values());
        let broods = staged.flat_map(|staged| &staged.children).chain(&self.backlog);
        let levels = self.queues().flat_map(|tasks| {
            tasks.jobs().map(|job| (job, tasks.levels(job) * FRONTIER_LEVEL_BYTES))
        });
        broods.filter_map(Brood::footprint).chain(levels)
    }

    /// Splits a share off one of the job's tasks. Any that are only in the backlog soon come out.
    fn share_of_job(&mut self, job: JobId) -> Option<Share> {
        let waiting = self.queues_mut().find_map(|tasks| tasks.pop_next_of(job));
        if let Some(task) = waiting {
            return Some(self.abandon(task));
        }
        if let Some(share) = self.goals.share_of(job) {
            return Some(self.ledger.split(share));
        }
        let mut holders = self.identities.live.values_mut();
        let holder = holders.find(|it| it.footprints.iter().any(|(held, _)| held == job));
        let held = holder.and_then(|identity| {
            let tasks = identity.tasks.iter_mut().filter(|(_, task)| task.job() == job);
            tasks.min_by_key(|&(id, _)| id).map(|(_, task)| task)
        });
        let task = held.or_else(|| self.scopes.first_continuation(job))?;
        Some(self.ledger.split(&mut task.job))
    }
}
