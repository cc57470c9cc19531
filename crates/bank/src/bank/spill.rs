//! The tasks of one job that wait on disk: an external priority queue, made of sorted runs.
//!
//! The runs that are written together are a [blob](Blobs), so the replica decides when its bytes leave
//! memory, and the state is the same either way. `journal/spill.md` has the reasons.

use std::collections::BTreeMap;
use std::ops::Range;

use allback_credit::Bundle;
use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::{ScopeId, codec};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::blobs::Blobs;
use super::cancelled::Cancelled;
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

/// Sifting a blob takes about as long as dropping so many tasks, and one more for so many of its stretches.
const SIFTING_UNITS: usize = 1024;
const STRETCHES_PER_UNIT: usize = 4;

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
    /// The credit in the runs of each scope that has its own, and in all other runs. That of the tasks
    /// which were [sifted out](Spill::sift_best_blob) stays here.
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

/// Tasks that follow each other in a run, and are in the same scope.
#[derive(Serialize, Deserialize)]
struct Stretch {
    scope: Option<ScopeId>,
    bytes: usize,
}

/// What is left of a run, as the portable state has it.
#[derive(Serialize, Deserialize)]
pub(super) struct PortableRun {
    /// Where it began in its blob, which is how the state refers to it.
    pub offset: usize,
    is_mixed: bool,
    pub tasks: Vec<Task>,
}

/// For each old blob and offset, the blob and the part of it that have the same run now.
pub(super) type MovedRuns = BTreeMap<(BlobId, usize), (Blob, Range<usize>)>;

impl PortableRun {
    /// Reads the runs of `spills`, one blob at a time.
    pub fn of<'a>(
        spills: impl Iterator<Item = &'a Spill>,
    ) -> impl Iterator<Item = (BlobId, Vec<PortableRun>)> {
        let mut by_blob = BTreeMap::<_, BTreeMap<_, _>>::new();
        for spill in spills {
            for run in spill.runs.values() {
                let blob = spill.blobs.consult(run.blob);
                by_blob.entry(run.blob).or_default().insert(run.offset, (blob, run));
            }
        }
        let read = |(blob, run): (&Blob, &TaskRun)| {
            let part = run.offset..run.offset + run.unread_bytes as usize;
            blob.read_ahead(part.clone());
            let tasks: Result<_, _> = codec::decode_each(&blob.read(part)).collect();
            let tasks = tasks.expect("it was encoded here");
            PortableRun { offset: run.offset, is_mixed: run.is_mixed(), tasks }
        };
        by_blob.into_iter().map(move |(id, runs)| (id, runs.into_values().map(read).collect()))
    }

    /// Adds it to the bytes of a new blob, and says where its tasks are.
    pub fn append_to(&self, bytes: &mut Vec<u8>) -> Range<usize> {
        append_run(bytes, &self.tasks, self.is_mixed)
    }
}

impl TaskRun {
    /// If so, the list of its stretches follows it in its blob.
    fn is_mixed(&self) -> bool {
        self.has_members && self.scope.is_none()
    }
}

impl Spill {
    pub fn len(&self) -> usize {
        self.tasks
    }

    /// It may have some though it has no tasks, after it has been sifted.
    pub fn has_credit(&self) -> bool {
        !self.sums.is_empty()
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
            let is_mixed = members > 0 && scope.is_none();
            let unread_bytes = append_run(&mut bytes, tasks.iter().rev(), is_mixed).len() as u64;
            tasks.into_iter().rev().for_each(|task| sums.add(task));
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

    /// Makes its runs refer to new blobs. Fails with the old blob of one that was not moved.
    pub fn follow(&mut self, moved: &MovedRuns) -> Result<(), BlobId> {
        (self.blobs, self.unread_bytes) = (Blobs::default(), 0);
        for run in self.runs.values_mut() {
            let (blob, part) = moved.get(&(run.blob, run.offset)).ok_or(run.blob)?;
            (run.blob, run.offset, run.unread_bytes) = (blob.id(), part.start, part.len() as u64);
            self.unread_bytes += run.unread_bytes;
            self.blobs.adopt(blob);
        }
        Ok(())
    }

    /// Gives `take` the best tasks, for as long as `budget` lasts.
    pub fn read_best(&mut self, budget: &mut Budget, mut take: impl FnMut(Task)) {
        while !budget.is_spent()
            && let Some(((_, serial), run)) = self.runs.pop_last()
        {
            let rival = self.best();
            self.read(serial, run, &mut take, |task| {
                let is_due = Some(task.rank()) >= rival && !budget.is_spent();
                budget.spend(is_due.into(), if is_due { task.memory_size().1 } else { 0 });
                is_due
            });
        }
    }

    /// Gives `take` the blob that has the best task, but passes over the members of small scopes that are cancelled.
    ///
    /// Their shares of jobs and tables are known only once all other tasks have been taken out of the sums.
    /// So this is for a spill that is being emptied, and is [ended](Spill::into_deferred) after its last blob.
    pub fn sift_best_blob(
        &mut self,
        cancelled: &Cancelled,
        budget: &mut Budget,
        mut take: impl FnMut(Task),
    ) {
        let best = self.runs.last_key_value().map(|(&(_, serial), _)| serial);
        for (serial, run) in self.take_runs_beside(best) {
            if run.is_mixed() {
                self.sift(run, cancelled, budget, &mut take);
            } else {
                self.read(serial, run, &mut take, |_| true);
            }
        }
    }

    /// How many of the tasks that share their runs with those of other scopes are in cancelled ones.
    pub fn cancelled_members(&self, cancelled: &Cancelled) -> usize {
        self.sums.get(&None).map_or(0, |it| it.members_of(cancelled.accounts()))
    }

    /// Whether any task that shares its run with those of other scopes is in one of `scopes`.
    pub fn has_members_of(&self, scopes: impl Fn(ScopeId) -> bool) -> bool {
        self.sums.get(&None).is_some_and(|it| it.has_members_of(scopes))
    }

    /// Gives `take` all of the oldest blob that has such members of any scope.
    pub fn read_members(&mut self, take: impl FnMut(Task)) {
        let mixed = self.runs.iter().filter(|(_, run)| run.is_mixed());
        self.read_whole(mixed.map(|(&(_, serial), _)| serial).min(), take);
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
        for (serial, run) in self.take_runs_beside(serial) {
            self.read(serial, run, &mut take, |_| true);
        }
    }

    /// Takes out the run with this number, and the others in its blob.
    fn take_runs_beside(&mut self, serial: Option<u64>) -> Vec<(u64, TaskRun)> {
        let Some(blob) = serial.map(|serial| serial / RUNS_PER_BLOB) else { return Vec::new() };
        let runs = self.runs.extract_if(.., |&(_, serial), _| serial / RUNS_PER_BLOB == blob);
        runs.map(|((_, serial), run)| (serial, run)).collect()
    }

    /// Reads those stretches of a mixed run that are not in cancelled scopes.
    fn sift(
        &mut self,
        run: TaskRun,
        cancelled: &Cancelled,
        budget: &mut Budget,
        mut take: impl FnMut(Task),
    ) {
        let (blob, mut end) =
            (self.blobs.consult(run.blob), run.offset + run.unread_bytes as usize);
        blob.read_ahead(end..end + 2 * STRIDE_BYTES);
        let (stretches, _): (Vec<Stretch>, _) = blob.decode_at(end);
        budget.spend(SIFTING_UNITS + stretches.len() / STRETCHES_PER_UNIT, 0);
        let mut wanted = Vec::new();
        // From the end, since the beginning may have been read already.
        for Stretch { scope, bytes } in stretches.into_iter().rev() {
            let start = run.offset.max(end.saturating_sub(bytes));
            if start < end && !scope.is_some_and(|scope| cancelled.contains(&scope)) {
                wanted.push(start..end);
            }
            end = start;
        }
        if let Some((last, first)) = wanted.first().zip(wanted.last()) {
            blob.read_ahead(first.start..last.end);
        }
        let sums = self.sums.get_mut(&run.scope).expect("every run has been added up");
        for part in wanted {
            for task in codec::decode_each(&blob.read(part)) {
                let task = task.expect("it was encoded here");
                sums.remove(&task);
                take(task);
            }
        }
        if sums.is_empty() {
            self.sums.remove(&run.scope);
        }
        self.tasks -= run.tasks;
        self.unread_bytes -= run.unread_bytes;
        self.blobs.remove(run.blob);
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

/// Encodes a run, and says where its tasks are. Its stretches follow them if it `is_mixed`.
fn append_run<'a>(
    bytes: &mut Vec<u8>,
    tasks: impl IntoIterator<Item = &'a Task>,
    is_mixed: bool,
) -> Range<usize> {
    let (offset, mut stretches) = (bytes.len(), Vec::<Stretch>::new());
    for task in tasks {
        let start = bytes.len();
        codec::append(bytes, task);
        let (scope, len) = (task.scope(), bytes.len() - start);
        match stretches.last_mut().filter(|last| last.scope == scope) {
            Some(last) => last.bytes += len,
            None => stretches.push(Stretch { scope, bytes: len }),
        }
    }
    let part = offset..bytes.len();
    if is_mixed {
        codec::append(bytes, &stretches);
    }
    part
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
