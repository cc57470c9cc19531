//! The tasks at a bank that no worker holds.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_protocol::limits::FRONTIER_LEVEL_BYTES;
use allback_protocol::queue::Queue;
use allback_protocol::task::Label;
use allback_protocol::{JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::arrears::Allowance;
use super::brood::Brood;
use super::footprints::{Footprint, Footprints};
use super::spill::Spill;
use super::task::Task;
use super::volumes::Volumes;

/// About what one of a spill's sums takes in memory.
const SUM_BYTES: usize = 64;

/// A [`Queue`] that knows how much memory each job takes in it, and can keep the worst tasks on disk.
///
/// The task that a job should run next is always in memory.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Surplus {
    queue: Queue<Task>,
    footprints: Footprints,
    /// None is empty.
    spills: BTreeMap<JobId, Spill>,
    /// How much is read back at a time.
    refill: usize,
}

impl Surplus {
    pub fn len(&self) -> usize {
        self.queue.len() + self.spills.values().map(Spill::len).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// The tasks that are not on disk. They include some of every job, and its best.
    pub fn in_memory(&self) -> &Queue<Task> {
        &self.queue
    }

    /// At least so many tasks of `job` have a priority over `above`. It stops counting at `enough`.
    pub fn count(&self, job: JobId, above: Option<i32>, enough: usize) -> usize {
        let spilled = self.spills.get(&job).map_or(0, |spill| spill.count(above, enough));
        self.queue.count(job, above, enough) + spilled
    }

    pub(super) fn spills(&self) -> impl Iterator<Item = (JobId, &Spill)> {
        self.spills.iter().map(|(&job, spill)| (job, spill))
    }

    pub(super) fn volumes_mut(&mut self) -> impl Iterator<Item = &mut Volumes> {
        self.spills.values_mut().map(|spill| &mut spill.volumes)
    }

    /// The memory that each job's tasks and their levels take. That is what a spill can free.
    pub(super) fn footprints(&self) -> impl Iterator<Item = Footprint> {
        let levels = |job| self.queue.levels(job) * FRONTIER_LEVEL_BYTES;
        self.footprints.iter().map(move |(job, bytes)| (job, bytes + levels(job)))
    }

    /// No less than the sum of those, and quicker to work out.
    pub(super) fn most_bytes(&self) -> usize {
        self.footprints.total() + self.queue.len() * FRONTIER_LEVEL_BYTES
    }

    /// The memory that it takes to keep track of the tasks on disk.
    pub(super) fn spill_footprints(&self) -> impl Iterator<Item = Footprint> {
        self.spills().map(|(job, spill)| {
            let sums: usize = spill.bundles().map(|bundle| bundle.len()).iter().sum();
            (job, spill.runs() * FRONTIER_LEVEL_BYTES + sums * SUM_BYTES)
        })
    }

    pub(super) fn push(&mut self, label: &Label, task: Task) {
        self.footprints.add(task.footprint());
        self.queue.push(label, task);
    }

    /// Adds children that all have this label, without unpacking them.
    pub(super) fn push_brood(&mut self, label: &Label, brood: Brood) {
        brood.footprint().inspect(|&footprint| self.footprints.add(footprint));
        self.queue.push_pack(label, brood.tasks);
    }

    pub(super) fn pop_next(&mut self) -> Option<Task> {
        self.take(Queue::pop_next)
    }

    pub(super) fn pop_next_of(&mut self, job: JobId) -> Option<Task> {
        self.take(|queue| queue.pop_next_of(job))
    }

    pub(super) fn pop_last(&mut self) -> Option<Task> {
        self.take(Queue::pop_last)
    }

    /// Takes at most `most` of the tasks in memory whose scope is one of `scopes`.
    pub(super) fn take_of_scopes(
        &mut self,
        scopes: impl Fn(ScopeId) -> bool,
        most: usize,
    ) -> Vec<Task> {
        let tasks = self.queue.take_of_scopes(scopes, most);
        tasks.iter().for_each(|task| self.footprints.remove(task.footprint()));
        for job in self.spills.keys().copied().collect::<Vec<_>>() {
            self.keep_best_in_memory(job);
        }
        tasks
    }

    /// Moves the worst tasks of `job` to disk: as many as `allowance` lets it, and half at most.
    pub(super) fn spill(&mut self, job: JobId, mut allowance: Allowance) {
        // Little enough that what was read and is not needed yet does not call for the next spill.
        self.refill = allowance.left().div_ceil(64);
        let half = self.queue.count(job, None, 2 * allowance.left()) / 2;
        let mut worst = Vec::new();
        while !allowance.is_spent()
            && worst.len() < half
            && let Some(task) = self.queue.pop_worst_of(job)
        {
            allowance.spend(task.shares().count(), task.payload.len());
            self.footprints.remove(task.footprint());
            worst.push(task);
        }
        if !worst.is_empty() {
            self.spills.entry(job).or_default().write(worst);
        }
    }

    /// Takes the tasks of `job` that are on disk, all at once.
    pub(super) fn take_spill(&mut self, job: JobId) -> Option<Spill> {
        self.spills.remove(&job)
    }

    /// If members of `scopes` are on disk, reads a run that may have some, and says so.
    ///
    /// What is written again comes last, so doing this often enough finds them all.
    pub(super) fn recall_members(&mut self, scopes: impl Fn(ScopeId) -> bool) -> bool {
        let job = self.spills().find(|(_, spill)| spill.has_members_of(&scopes)).map(|it| it.0);
        job.inspect(|&job| self.read(job, |spill, take| spill.read_members(take))).is_some()
    }

    /// Frees some of the disk that is taken by tasks which have been read.
    pub(super) fn recall_worn(&mut self, turn: u64) {
        if let Some(&job) = self.spills.keys().nth(turn as usize % self.spills.len().max(1)) {
            self.read(job, |spill, take| spill.read_worn(take));
        }
    }

    fn take(&mut self, pop: impl FnOnce(&mut Queue<Task>) -> Option<Task>) -> Option<Task> {
        let task = pop(&mut self.queue)?;
        self.footprints.remove(task.footprint());
        if !self.spills.is_empty() {
            self.keep_best_in_memory(task.job());
        }
        Some(task)
    }

    fn keep_best_in_memory(&mut self, job: JobId) {
        if self.spills.get(&job).is_some_and(|spill| spill.best() > self.queue.best_of(job)) {
            let mut allowance = Allowance::new(self.refill);
            self.read(job, |spill, take| spill.read_best(&mut allowance, take));
        }
    }

    /// Queues the tasks that `read` takes from the job's spill.
    fn read(&mut self, job: JobId, read: impl FnOnce(&mut Spill, &mut dyn FnMut(Task))) {
        let Entry::Occupied(mut spill) = self.spills.entry(job) else { return };
        read(spill.get_mut(), &mut |task| {
            self.footprints.add(task.footprint());
            self.queue.push(&task.label(), task);
        });
        if spill.get().len() == 0 {
            spill.remove();
        }
    }
}
