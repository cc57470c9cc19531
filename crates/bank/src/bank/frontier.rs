//! Keeps the unfinished tasks at a bank within their limits: by moving the worst to disk, and in
//! the end by failing the job that has the most.
//!
//! Refusing commits instead would also stop the tasks whose finishing makes room.

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::limits::MIN_VOLUME_BYTES;
use allback_protocol::volume::Volume;

use super::Bank;
use super::brood::Brood;
use super::footprints::{Footprint, Footprints};
use super::parcel::{Ending, Failure, Parcel};
use super::spill::Spill;
use super::surplus::Surplus;
use super::volumes::{MissingVolume, Volumes};
use crate::command::Shortage;

/// About what a table takes in the catalog and the ledger.
const TABLE_BYTES: usize = 256;

impl Bank {
    /// Roughly the memory that the books take.
    pub fn bytes(&self) -> usize {
        self.frontier_bytes()
            + self.shared.bytes()
            + self.jobs.bytes()
            + self.channels.bytes()
            + self.catalog.len() * TABLE_BYTES
    }

    /// The size of the parts of the books that are kept on disk.
    pub fn volume_bytes(&self) -> u64 {
        self.volume_stores().map(Volumes::bytes).sum()
    }

    /// How many tasks wait on disk.
    pub fn spilled_tasks(&self) -> usize {
        self.spills().map(|(_, spill)| spill.len()).sum()
    }

    /// What the tasks here count against the limit on memory, those of jobs that are ending included.
    pub(crate) fn frontier_bytes(&self) -> usize {
        let counted = self.counted_footprints().map(Footprints::total);
        counted.chain(self.other_footprints().map(|(_, bytes)| bytes)).sum()
    }

    /// What each job's tasks count against the limit on disk.
    pub(crate) fn disk_footprints(&self) -> impl Iterator<Item = Footprint> {
        let bytes = |it: &Spill| (it.volumes.bytes() as usize).max(it.runs() * MIN_VOLUME_BYTES);
        self.spills().map(move |(job, spill)| (job, bytes(spill)))
    }

    /// The job with the most in memory, if those that are not ending anyway exceed `limit` together.
    pub(crate) fn overflowing_job(&self, limit: usize) -> Option<JobId> {
        if self.frontier_bytes() <= limit {
            return None;
        }
        let counted = self.counted_footprints().flat_map(Footprints::iter);
        Some(self.largest_job(counted.chain(self.other_footprints()), limit)?.0)
    }

    /// The same for the tasks on disk.
    pub(crate) fn job_over_disk_limit(&self, limit: usize) -> Option<JobId> {
        Some(self.largest_job(self.disk_footprints(), limit)?.0)
    }

    /// The job that has the most on disk, as tasks, marks and lemmas, unless that is next to nothing.
    pub(crate) fn job_that_fills_the_disk(&self) -> Option<JobId> {
        let lemmas = self.lemmas.disk_footprints().filter(|&(job, _)| self.jobs.is_open(job));
        let all = self.disk_footprints().chain(self.goals.disk_footprints()).chain(lemmas);
        Some(self.largest_job(all, 0).filter(|&(_, bytes)| bytes >= MIN_VOLUME_BYTES)?.0)
    }

    /// What must go with a snapshot that is taken now, in order of id.
    pub(crate) fn all_volumes(&self) -> Vec<Volume> {
        let mut all: Vec<_> = self.volume_stores().flat_map(Volumes::all).collect();
        all.sort_unstable_by_key(Volume::id);
        all.dedup();
        all
    }

    /// Takes what came with the snapshot that this was decoded from.
    pub(crate) fn attach(&mut self, volumes: &[Volume]) -> Result<(), MissingVolume> {
        let queues = self.queues.all_mut();
        let mut stores = queues
            .flat_map(Surplus::volumes_mut)
            .chain([self.goals.volumes_mut(), self.lemmas.volumes_mut()]);
        stores.try_for_each(|store| store.attach(volumes.to_vec()))
    }

    /// Fails a job, and drops its tasks here without waiting for its home, which may be down.
    pub(super) fn overflow(&mut self, job: JobId, shortage: Shortage) {
        if self.cancelled.contains(&job) || self.removals.is_bequeathing() {
            return;
        }
        // The failure holds a share, so the dropped tasks cannot make the job look done.
        let Some(share) = self.share_of_job(job) else { return };
        let advice = "search deepest first, put large arguments in tables, add banks, or";
        let error = match shortage {
            Shortage::Memory { limit_mb } => format!(
                "the unfinished tasks at bank {} are over the limit of {limit_mb} MiB, and this job \
                 has the most: {advice} raise `allback bank --frontier-mb`",
                self.id
            ),
            Shortage::Disk { limit_mb } => format!(
                "the tasks on disk at bank {} are over the limit of {limit_mb} MiB, and this job \
                 has the most: {advice} raise `allback bank --frontier-disk-mb`",
                self.id
            ),
            Shortage::Room { replica } => format!(
                "bank {} is over the limit of its disk, which is nearly full at {replica}, and \
                 this job has the most on it: {advice} make room there",
                self.id
            ),
        };
        let (failure, ending) = (Some(Failure { errors: 0, error }), Some(Ending::Abandoned));
        self.send_home(Parcel { failure, ending, ..Parcel::empty(share) });
        self.handle_cancel(job);
    }

    pub(super) fn spills(&self) -> impl Iterator<Item = (JobId, &Spill)> {
        self.queues.all().flat_map(Surplus::spills)
    }

    fn volume_stores(&self) -> impl Iterator<Item = &Volumes> {
        self.spills()
            .map(|(_, spill)| &spill.volumes)
            .chain([self.goals.volumes(), self.lemmas.volumes()])
    }

    /// Of the jobs that are not ending, if they exceed `limit` together.
    fn largest_job(&self, all: impl Iterator<Item = Footprint>, limit: usize) -> Option<Footprint> {
        let mut jobs = Footprints::default();
        all.filter(|(job, _)| !self.cancelled.contains(job)).for_each(|it| jobs.add(it));
        jobs.iter().max_by_key(|&(_, bytes)| bytes).filter(|_| jobs.total() > limit)
    }

    fn counted_footprints(&self) -> impl Iterator<Item = &Footprints> {
        let held = self.identities.live.values().map(|identity| &identity.footprints);
        held.chain([self.scopes.footprints(), self.goals.footprints()])
    }

    fn other_footprints(&self) -> impl Iterator<Item = Footprint> {
        let staged = self.identities.live.values().flat_map(|identity| identity.staged.values());
        let broods = staged.flat_map(|staged| &staged.children).chain(self.backlog.broods());
        let queued = self.queues.all().flat_map(|it| it.footprints().chain(it.spill_footprints()));
        broods.filter_map(Brood::footprint).chain(queued)
    }

    /// Splits a share off one of the job's tasks. Any that are only in the backlog soon come out.
    fn share_of_job(&mut self, job: JobId) -> Option<Share> {
        let waiting = self.queues.iter_mut().find_map(|tasks| tasks.pop_next_of(job));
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
