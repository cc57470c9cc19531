//! Keeps the unfinished tasks at a bank within their limits: by moving the worst to disk, and in
//! the end by failing the job that has the most.
//!
//! Refusing commits instead would also stop the tasks whose finishing makes room.

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::blob::Blob;
use allback_protocol::limits::MIN_BLOB_BYTES;
use allback_protocol::status::Verdict;

use super::Bank;
use super::blobs::{Blobs, MissingBlob};
use super::cancelled::Cancelled;
use super::child_batch::ChildBatch;
use super::escrows::Escrows;
use super::identities::Identities;
use super::job_part::JobParts;
use super::sizes::{CLEANUPS, MemorySize, SizesByJob};
use super::spill::Spill;
use super::task_report::{Ending, Failure, TaskReport};
use crate::command::Shortage;

/// Runs that are told to keep their children still send the rest of a scope that they have sent in part. Beyond
/// this much their job fails after all, or the replicas would run out of memory.
const UNDER_WAY_BYTES: usize = 1 << 30;

/// Every place at a bank where unfinished tasks are, for adding up what each job has there.
#[derive(Clone, Copy)]
pub(crate) struct Frontier<'a> {
    identities: &'a Identities,
    parts: &'a JobParts,
    cancelled: &'a Cancelled,
    escrows: &'a Escrows,
}

impl<'a> Frontier<'a> {
    /// What the tasks count against the limit on memory, those of jobs that are ending included until they are scrap.
    pub fn bytes(&self) -> usize {
        let held = self.held().map(SizesByJob::total).chain([self.parts.frontier_bytes()]);
        held.chain(self.other_sizes().map(|(_, bytes)| bytes)).sum()
    }

    /// The job with the most in memory, if those that are not ending anyway exceed `limit` together.
    pub fn job_over_memory_limit(&self, limit: usize) -> Option<JobId> {
        if self.bytes() <= limit {
            return None;
        }
        let (mut sizes, early) = (SizesByJob::default(), self.early_children());
        self.sizes().for_each(|size| sizes.add(size));
        if early.total() <= limit / 2 + UNDER_WAY_BYTES {
            early.iter().for_each(|size| sizes.remove(size));
        }
        Some(self.largest_job(sizes.iter(), limit)?.0)
    }

    /// The jobs whose runs are to keep their children. Runs that may never count must not fail a job, so theirs
    /// have room of their own, which is half of the `limit`. They cannot wait for it, since those that fill it may wait for them.
    pub fn crowded_jobs(&self, limit: usize) -> Vec<JobId> {
        let (early, room) = (self.early_children(), limit / 2);
        let part = if early.total() > room { room / early.iter().count() } else { room };
        early.iter().filter(|&(_, bytes)| bytes > part).map(|(job, _)| job).collect()
    }

    fn early_children(&self) -> SizesByJob {
        let mut sizes = SizesByJob::default();
        let early = self.identities.staged().flat_map(|(_, staged)| staged.early_children());
        early.filter_map(ChildBatch::memory_size).for_each(|size| sizes.add(size));
        sizes
    }

    /// The same for the tasks on disk.
    pub fn job_over_disk_limit(&self, limit: usize) -> Option<JobId> {
        Some(self.largest_job(self.disk_sizes(), limit)?.0)
    }

    /// What each job's tasks count against the limit on disk.
    pub fn disk_sizes(&self) -> impl Iterator<Item = MemorySize> {
        let bytes = |it: &Spill| (it.blobs.bytes() as usize).max(it.blobs.count() * MIN_BLOB_BYTES);
        self.parts.spills().map(move |(job, spill)| (job, bytes(spill)))
    }

    /// The jobs that have tasks here, and are not ending.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        let jobs = std::collections::BTreeSet::from_iter(self.sizes().map(|(job, _)| job));
        jobs.into_iter().filter(|job| *job != CLEANUPS && !self.cancelled.contains(job))
    }

    /// The size of the clean-up tasks that wait for a worker.
    pub fn cleanup_bytes(&self) -> usize {
        self.parts.queues().map(|(.., tasks)| tasks.cleanup_bytes()).sum()
    }

    /// Of the jobs that are not ending, if they exceed `limit` together.
    fn largest_job(
        &self,
        all: impl Iterator<Item = MemorySize>,
        limit: usize,
    ) -> Option<MemorySize> {
        let mut jobs = SizesByJob::default();
        all.filter(|(job, _)| *job != CLEANUPS && !self.cancelled.contains(job))
            .for_each(|it| jobs.add(it));
        jobs.iter().max_by_key(|&(_, bytes)| bytes).filter(|_| jobs.total() > limit)
    }

    pub(super) fn sizes(self) -> impl Iterator<Item = MemorySize> {
        let parts = self.parts.iter().map(|(job, part)| (job, part.frontier_bytes()));
        let held = self.held().flat_map(SizesByJob::iter);
        parts.filter(|&(_, bytes)| bytes > 0).chain(held).chain(self.other_sizes())
    }

    fn held(self) -> impl Iterator<Item = &'a SizesByJob> {
        self.identities.live.values().map(|identity| identity.tasks.sizes())
    }

    fn other_sizes(self) -> impl Iterator<Item = MemorySize> {
        let child_batches = self.identities.staged().flat_map(|(_, staged)| &staged.children);
        let stranded = self.identities.stranded.all().map(|(_, it)| it.task.memory_size());
        let spills = self.parts.spills().map(|(job, spill)| (job, spill.memory_bytes()));
        let others = stranded.chain(spills).chain(self.escrows.sizes().iter());
        child_batches.filter_map(ChildBatch::memory_size).chain(others)
    }
}

impl Bank {
    /// The size of the parts of the state that are kept on disk.
    pub fn blob_bytes(&self) -> u64 {
        self.blob_stores().map(Blobs::bytes).sum()
    }

    /// How often some of those have gone because they had the seen keys of a job that has ended.
    pub fn seen_keys_forgotten(&self) -> u64 {
        self.goals.forgotten()
    }

    /// How many tasks wait on disk.
    pub fn spilled_tasks(&self) -> usize {
        self.parts.spills().map(|(_, spill)| spill.len()).sum()
    }

    /// Reads all of those, for a checker.
    pub fn spilled_runs(&self) -> Vec<Vec<u8>> {
        self.parts.spills().flat_map(|(_, spill)| spill.unread()).collect()
    }

    pub(crate) fn frontier(&self) -> Frontier<'_> {
        let Bank { identities, parts, cancelled, escrows, .. } = self;
        Frontier { identities, parts, cancelled, escrows }
    }

    /// What must go with a snapshot that is taken now, in order of id.
    pub(crate) fn all_blobs(&self) -> Vec<Blob> {
        let mut all: Vec<_> = self.blob_stores().flat_map(Blobs::all).collect();
        all.sort_unstable_by_key(Blob::id);
        all.dedup();
        all
    }

    /// Takes what came with the snapshot that this was decoded from.
    pub(crate) fn attach(&mut self, blobs: &[Blob]) -> Result<(), MissingBlob> {
        let mut outcomes = Vec::new();
        self.visit_blob_stores(|store| outcomes.push(store.attach(blobs.to_vec())));
        outcomes.into_iter().collect()
    }

    /// The size of all the blobs that were ever made, whether or not they have gone.
    pub fn blob_bytes_made(&self) -> u64 {
        self.blob_bytes_made
    }

    pub(super) fn count_new_blobs(&mut self) {
        let mut new = 0;
        self.visit_blob_stores(|store| new += std::mem::take(&mut store.new_bytes));
        self.blob_bytes_made += new;
    }

    /// Fails a job, and drops its tasks here without waiting for its home, which may be down.
    pub(super) fn overflow(&mut self, job: JobId, shortage: Shortage) {
        if self.cancelled.contains(&job) || self.removals.is_transferring() {
            return;
        }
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
            Shortage::Home => {
                format!("its home was lost with bank {}, which was written off", job.home())
            }
            Shortage::Room { replica } => format!(
                "bank {} is over the limit of its disk, which is nearly full at {replica}, and \
                 this job has the most on it: {advice} make room there",
                self.id
            ),
        };
        if let Shortage::Room { .. } = shortage {
            self.jobs.refuse_results(job);
        }
        // The failure holds a share, so the dropped tasks cannot make the job look done.
        let Some(share) = self.share_of_job(job) else {
            // A job's home may have its results and none of its tasks.
            return self.end_early(job, Verdict::Failed { reason: error });
        };
        let (failure, ending) = (Some(Failure { errors: 0, error }), Some(Ending::Abandoned));
        self.send_home(TaskReport { failure, ending, ..TaskReport::empty(share) });
        self.handle_cancel(job);
    }

    fn blob_stores(&self) -> impl Iterator<Item = &Blobs> {
        self.parts.spills().map(|(_, spill)| &spill.blobs).chain([
            self.goals.blobs(),
            self.lemmas.blobs(),
            self.jobs.files.blobs(),
            self.suspensions.blobs(),
        ])
    }

    fn visit_blob_stores(&mut self, mut visit: impl FnMut(&mut Blobs)) {
        self.parts.visit_spills(|spill| visit(&mut spill.blobs));
        [
            self.goals.blobs_mut(),
            self.lemmas.blobs_mut(),
            self.jobs.files.blobs_mut(),
            self.suspensions.blobs_mut(),
        ]
        .into_iter()
        .for_each(visit);
    }

    /// Splits a share off one of the job's tasks. Any that are not placed yet soon come out.
    fn share_of_job(&mut self, job: JobId) -> Option<Share> {
        if let Some(mut task) = self.queues.pop_next_of(&mut self.parts, job) {
            let share = self.ledger.split(&mut task.job);
            self.drop_task(task);
            return Some(share);
        }
        let ledger = &mut self.ledger;
        let waiting =
            self.parts.change(job, |it| it.goals.share(ledger).or_else(|| it.scopes.share(ledger)));
        let waiting = waiting.or_else(|| self.escrows.share_of(job, ledger));
        waiting.or_else(|| self.share_of_held(job))
    }

    /// A share of the job, if any worker holds a task of it.
    pub(super) fn share_of_held(&mut self, job: JobId) -> Option<Share> {
        let holders = self.identities.live.values_mut();
        let mut holders =
            holders.filter(|it| it.tasks.sizes().of(job) + it.tasks.sizes().of(CLEANUPS) > 0);
        let held = holders.find_map(|identity| {
            let tasks = identity.tasks.iter_mut().filter(|(_, task)| task.job() == job);
            tasks.min_by_key(|&(id, _)| id).map(|(_, task)| task)
        });
        held.map(|task| self.ledger.split(&mut task.job))
    }
}
