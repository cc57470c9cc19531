//! The tasks of one job that wait on disk: an external priority queue, made of sorted runs.
//!
//! The runs that are written together are a [blob](Blobs), so the replica decides when its bytes leave
//! memory, and the state is the same either way. `journal/spill.md` has the reasons.

use std::collections::BTreeMap;

use allback_credit::Bundle;
use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::{ScopeId, codec};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::blobs::Blobs;
use super::deferred::{Budget, Deferred};
use super::task::Task;
use super::task_sums::TaskSums;

/// Letting go of a blob may take as long as dropping some hundreds of tasks.
const BLOBS_PER_ITEM: usize = 16;

/// Each time that so much of a run has been read, the disk is asked for twice as much.
const STRIDE_BYTES: usize = 64 << 10;

/// A scope has a run to itself if it has one in so many of a blob's tasks. A search may have millions of
/// small scopes, so not every one can.
const OWN_RUN_PART: usize = 8;
/// The runs of one blob are numbered from a multiple of this.
const RUNS_PER_BLOB: u64 = OWN_RUN_PART as u64 + 1;

/// A priority and a depth. Of one job's tasks, that with the highest runs first.
pub(super) type Rank = (i32, u32);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Spill {
    /// By the rank of their next task, and then by age.
    runs: BTreeMap<(Rank, u64), TaskRun>,
    /// How many blobs there have been.
    written: u64,
    pub(super) blobs: Blobs,
    tasks: usize,
    /// The size of those tasks. The rest of the blobs has been read.
    unread_bytes: u64,
    /// The credit in the runs of each scope that has its own, and in all other runs.
    sums: BTreeMap<Option<ScopeId>, TaskSums>,
}

/// Tasks in the order in which they should run.
#[derive(Debug, Serialize, Deserialize)]
struct TaskRun {
    blob: BlobId,
    /// Where the first that has not been read begins, and how many are left from there on.
    offset: usize,
    tasks: usize,
    unread_bytes: u64,
    is_begun: bool,
    lowest_priority: i32,
    /// The scope whose own run it is.
    scope: Option<ScopeId>,
    /// Whether any is in a scope.
    has_members: bool,
}

impl Spill {
    pub fn len(&self) -> usize {
        self.tasks
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    /// The rank of the task that should run next.
    pub fn best(&self) -> Option<Rank> {
        self.runs.last_key_value().map(|(&(rank, _), _)| rank)
    }

    /// At least so many tasks have a priority over `above`. It stops counting at `enough`.
    pub fn count(&self, above: Option<i32>, enough: usize) -> usize {
        let mut tasks = 0;
        for (&((priority, _), _), run) in self.runs.iter().rev() {
            if tasks >= enough || Some(priority) <= above {
                break;
            }
            tasks += if Some(run.lowest_priority) > above { run.tasks } else { 1 };
        }
        tasks
    }

    pub fn bundles(&self) -> impl Iterator<Item = &Bundle> {
        self.sums.values().flat_map(TaskSums::bundles)
    }

    /// Adds a blob. The tasks must be in order, the worst first.
    pub fn write(&mut self, tasks: Vec<Task>) {
        let (mut bytes, mut runs) = (Vec::new(), Vec::new());
        for (scope, tasks) in divide(tasks) {
            let (best, lowest_priority) = (tasks[tasks.len() - 1].rank(), tasks[0].priority);
            let members = tasks.iter().filter(|task| task.is_scoped).count();
            let (offset, count) = (bytes.len(), tasks.len());
            let sums = self.sums.entry(scope).or_default();
            for task in tasks.into_iter().rev() {
                codec::append(&mut bytes, &task);
                sums.add(task);
            }
            let unread_bytes = (bytes.len() - offset) as u64;
            (self.tasks, self.unread_bytes) =
                (self.tasks + count, self.unread_bytes + unread_bytes);
            runs.push(move |blob| {
                let (tasks, has_members, is_begun) = (count, members > 0, false);
                let run = TaskRun {
                    blob,
                    offset,
                    tasks,
                    unread_bytes,
                    is_begun,
                    lowest_priority,
                    scope,
                    has_members,
                };
                (best, run)
            });
        }
        if runs.is_empty() {
            return;
        }
        bytes.shrink_to_fit();
        let blob = self.blobs.add(bytes);
        (1..runs.len()).for_each(|_| self.blobs.add_again(blob));
        for (run, serial) in runs.into_iter().zip(self.written * RUNS_PER_BLOB..) {
            let (best, run) = run(blob);
            self.runs.insert((best, serial), run);
        }
        self.written += 1;
    }

    /// Gives `take` the best tasks, for as long as `budget` lasts.
    pub fn read_best(&mut self, budget: &mut Budget, mut take: impl FnMut(Task)) {
        while !budget.is_spent()
            && let Some(((_, serial), run)) = self.runs.pop_last()
        {
            let rival = self.best();
            self.read(serial, run, &mut take, |task| {
                let is_due = Some(task.rank()) >= rival && !budget.is_spent();
                budget.spend(is_due.into(), if is_due { task.payload.len() } else { 0 });
                is_due
            });
        }
    }

    /// Gives `take` all of the blob that has the best task.
    pub fn read_best_run(&mut self, take: impl FnMut(Task)) {
        self.read_whole(self.runs.last_key_value().map(|(&(_, serial), _)| serial), take);
    }

    /// Whether any task that shares its run with those of other scopes is in one of `scopes`.
    pub fn has_members_of(&self, scopes: impl Fn(ScopeId) -> bool) -> bool {
        self.sums.get(&None).is_some_and(|it| it.has_members_of(scopes))
    }

    /// Gives `take` all of the oldest blob that has such members of any scope.
    pub fn read_members(&mut self, take: impl FnMut(Task)) {
        let with_members =
            self.runs.iter().filter(|(_, run)| run.has_members && run.scope.is_none());
        self.read_whole(with_members.map(|(&(_, serial), _)| serial).min(), take);
    }

    /// If most of the blobs has been read, gives `take` what is left of the one that wastes most.
    ///
    /// A best-first search reads the beginnings of all runs, and would keep their files to its end.
    pub fn read_worn(&mut self, take: impl FnMut(Task)) {
        if self.blobs.bytes() > 2 * self.unread_bytes {
            let mut waste = FxHashMap::default();
            for (&(_, serial), run) in &self.runs {
                let size = || self.blobs.consult(run.blob).size() as u64;
                *waste.entry(serial / RUNS_PER_BLOB).or_insert_with(size) -= run.unread_bytes;
            }
            let most_worn = waste.into_iter().max_by_key(|&(blob, waste)| (waste, blob));
            self.read_whole(most_worn.map(|(blob, _)| blob * RUNS_PER_BLOB), take);
        }
    }

    /// Ends tasks that will not run.
    pub fn into_deferred(self) -> Vec<Deferred> {
        end(self.sums.into_values(), &self.blobs.all())
    }

    /// The same for the runs that have nothing but members of `scopes`.
    pub fn drop_runs_of(&mut self, scopes: impl Fn(ScopeId) -> bool) -> Vec<Deferred> {
        let is_over = |_: &_, it: &mut TaskSums| it.are_all_members_of(&scopes);
        let over: BTreeMap<_, _> = self.sums.extract_if(.., is_over).collect();
        if over.is_empty() {
            return Vec::new();
        }
        let mut blobs = Vec::new();
        for (_, run) in self.runs.extract_if(.., |_, run| over.contains_key(&run.scope)) {
            self.tasks -= run.tasks;
            self.unread_bytes -= run.unread_bytes;
            blobs.extend(self.blobs.remove(run.blob));
        }
        end(over.into_values(), &blobs)
    }

    /// Reads the run with this number, and the others in its blob.
    fn read_whole(&mut self, serial: Option<u64>, mut take: impl FnMut(Task)) {
        let Some(blob) = serial.map(|serial| serial / RUNS_PER_BLOB) else { return };
        let runs = self.runs.extract_if(.., |&(_, serial), _| serial / RUNS_PER_BLOB == blob);
        for ((_, serial), run) in runs.collect::<Vec<_>>() {
            self.read(serial, run, &mut take, |_| true);
        }
    }

    /// Reads a run up to the first task that is not due, and files what is left of it.
    fn read(
        &mut self,
        serial: u64,
        mut run: TaskRun,
        mut take: impl FnMut(Task),
        mut is_due: impl FnMut(&Task) -> bool,
    ) {
        let blob = self.blobs.consult(run.blob);
        if !std::mem::replace(&mut run.is_begun, true) {
            blob.read_ahead(run.offset..run.offset + 2 * STRIDE_BYTES);
        }
        let sums = self.sums.get_mut(&run.scope).expect("every run has been added up");
        while run.tasks > 0 {
            let (task, len): (Task, _) = blob.decode_at(run.offset);
            if !is_due(&task) {
                // This one was only a copy.
                self.runs.insert((task.rank(), serial), run);
                return;
            }
            sums.remove(&task);
            run.unread_bytes -= len as u64;
            if run.offset % STRIDE_BYTES + len >= STRIDE_BYTES {
                let start = (run.offset + len) / STRIDE_BYTES * STRIDE_BYTES;
                blob.read_ahead(start..start + 2 * STRIDE_BYTES.max(len));
            }
            (run.offset, run.tasks) = (run.offset + len, run.tasks - 1);
            (self.unread_bytes, self.tasks) = (self.unread_bytes - len as u64, self.tasks - 1);
            take(task);
        }
        if sums.is_empty() {
            self.sums.remove(&run.scope);
        }
        self.blobs.remove(run.blob);
    }
}

/// The tasks of each scope that has many of them, and all others, each in their order.
fn divide(tasks: Vec<Task>) -> BTreeMap<Option<ScopeId>, Vec<Task>> {
    let (mut members, all) = (FxHashMap::<_, usize>::default(), tasks.len());
    tasks.iter().filter_map(Task::scope).for_each(|scope| *members.entry(scope).or_default() += 1);
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for task in tasks {
        let scope = task.scope().filter(|scope| members[scope] * OWN_RUN_PART >= all);
        runs.entry(scope).or_default().push(task);
    }
    runs
}

/// What is left to do for tasks that are dropped unread, and for the blobs that had nothing else.
fn end(sums: impl Iterator<Item = TaskSums>, blobs: &[Blob]) -> Vec<Deferred> {
    let unmap = blobs.chunks(BLOBS_PER_ITEM).map(|some| Deferred::Unmap(some.to_vec()));
    sums.flat_map(TaskSums::abandon).chain(unmap).collect()
}
