//! The tasks of one job that wait on disk: an external priority queue, made of sorted runs.
//!
//! The runs that are written together are a [blob](Blobs), so the replica decides when its bytes leave
//! memory, and the state is the same either way. `journal/spill.md` has the reasons.
//!
//! A cancellation reads nothing. It leaves [dead](super::holdings) tasks, which are passed over when their turn comes.
//! If they are many, or keep tables from being freed, the live ones are **sifted** out from among them before that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use allback_credit::{Bundle, Ledger};
use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::limits::FRONTIER_LEVEL_BYTES;
use allback_protocol::{EscrowId, JobId, ScopeId, codec};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::blobs::Blobs;
use super::deferred::{Budget, Deferred};
use super::holdings::{TaskHoldings, Waiting};
use super::levels::Rank;
use super::task::Task;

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

/// A spill is sifted if one in so many of its tasks is dead. That moves all the others.
const SIFTED_PART: usize = 4;
/// About what one sum of credit takes in memory.
const SUM_BYTES: usize = 64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Spill {
    /// By the rank of their next task, and then by age.
    runs: BTreeMap<(Rank, u64), TaskRun>,
    /// How many blobs there have been.
    written: u64,
    pub(super) blobs: Blobs,
    /// How many tasks the runs have, dead or alive.
    tasks: usize,
    /// The size of those tasks. The rest of the blobs has been read.
    unread_bytes: u64,
    holdings: TaskHoldings,
    tables: BTreeMap<Group, Tables>,
    /// How many siftings have begun.
    siftings: u64,
    /// Whether tasks in mixed runs have died since the last began.
    has_dead_members: bool,
    /// The cancelled scopes whose own runs are still here.
    dead_scopes: BTreeSet<ScopeId>,
}

/// Runs whose shares of tables are added up together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Group {
    /// Those with members of small scopes, and other tasks, that were written after so many siftings had begun.
    Mixed(u64),
    /// Those with no member of any scope.
    Unscoped,
    /// Those with nothing but members of this one.
    Scope(ScopeId),
}

/// Nobody knows which of a group's shares are those of its dead tasks, until all the others have been read.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Tables {
    shares: Bundle,
    /// How many tasks the group has, dead or alive.
    tasks: usize,
}

/// Tasks in the order in which they should run. The list of their stretches follows them in their blob.
#[derive(Debug, Serialize, Deserialize)]
struct TaskRun {
    blob: BlobId,
    /// Where the first that has not been read begins, and how many are left from there on.
    offset: usize,
    tasks: usize,
    unread_bytes: u64,
    is_begun: bool,
    lowest_priority: i32,
    group: Group,
    /// Those that it was written with members of. An older release did not note them, so its runs may have any.
    #[serde(default)]
    escrows: Option<Box<[EscrowId]>>,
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
    pub tasks: Vec<Waiting>,
}

/// For each old blob and offset, the blob and the part of it that have the same run now.
pub(super) type MovedRuns = BTreeMap<(BlobId, usize), (Blob, Range<usize>)>;

impl PortableRun {
    /// The blobs of `spills`, each with where its runs are.
    pub fn places<'a>(
        spills: impl Iterator<Item = &'a Spill>,
    ) -> impl Iterator<Item = (Blob, Vec<Range<usize>>)> {
        let mut by_blob = BTreeMap::new();
        for spill in spills {
            for run in spill.runs.values() {
                let new = || (spill.blobs.consult(run.blob).clone(), BTreeMap::new());
                let (_, runs) = by_blob.entry(run.blob).or_insert_with(new);
                runs.insert(run.offset, run.offset..run.offset + run.unread_bytes as usize);
            }
        }
        by_blob.into_values().map(|(blob, runs)| (blob, runs.into_values().collect()))
    }

    pub fn read(blob: &Blob, place: Range<usize>) -> PortableRun {
        blob.read_ahead(place.clone());
        let tasks: Result<_, _> = codec::decode_each(&blob.read(place.clone())).collect();
        PortableRun { offset: place.start, tasks: tasks.expect("it was encoded here") }
    }

    /// Adds it to the bytes of a new blob, and says where its tasks are.
    pub fn append_to(&self, bytes: &mut Vec<u8>) -> Range<usize> {
        append_run(bytes, &self.tasks)
    }
}

impl Spill {
    /// How many tasks are alive.
    pub fn len(&self) -> usize {
        self.holdings.len()
    }

    /// Whether it has neither tasks, dead or alive, nor credit.
    pub fn is_used_up(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn has_members(&self, scope: ScopeId) -> bool {
        self.holdings.has_members(scope)
    }

    /// The memory that it takes to keep track of the tasks.
    pub fn memory_bytes(&self) -> usize {
        self.runs.len() * FRONTIER_LEVEL_BYTES
            + self.bundles().map(Bundle::len).sum::<usize>() * SUM_BYTES
    }

    /// No task that is alive has a higher rank.
    pub fn best(&self) -> Option<Rank> {
        self.runs.last_key_value().map(|(&(rank, _), _)| rank).filter(|_| self.len() > 0)
    }

    /// At least so many tasks have a priority over `above`, unless some are dead. It stops counting at `enough`.
    pub fn count(&self, above: i32, enough: usize) -> usize {
        let mut tasks = 0;
        for (&((priority, _), _), run) in self.runs.iter().rev() {
            if tasks >= enough || priority <= above {
                break;
            }
            tasks += if run.lowest_priority > above { run.tasks } else { 1 };
        }
        tasks.min(self.len())
    }

    pub fn bundles(&self) -> impl Iterator<Item = &Bundle> {
        self.tables.values().map(|tables| &tables.shares).chain(self.holdings.sums())
    }

    pub fn holdings(&self) -> &TaskHoldings {
        &self.holdings
    }

    /// The tasks that are left of each run, as they are on disk.
    pub fn unread(&self) -> impl Iterator<Item = Vec<u8>> {
        self.runs.values().map(|run| {
            let place = run.offset..run.offset + run.unread_bytes as usize;
            self.blobs.consult(run.blob).read(place).to_vec()
        })
    }

    /// What `look` sees in each task after so many bytes of some run, unless it is dead. Each comes with its run, and
    /// with how much of that has then been read.
    pub fn read_from<R>(
        &self,
        from: Option<((Rank, u64), usize)>,
        look: fn(&Waiting) -> R,
    ) -> impl Iterator<Item = ((Rank, u64), usize, Option<R>)> {
        let (first, read) = from.unwrap_or((((i32::MIN, 0), 0), 0));
        self.runs.range(first..).flat_map(move |(&key, run)| {
            let (blob, len) = (self.blobs.consult(run.blob), run.unread_bytes as usize);
            let mut read = if key == first { read } else { 0 };
            blob.read_ahead(run.offset + read..run.offset + len);
            std::iter::from_fn(move || {
                let (task, bytes): (Waiting, _) =
                    (read < len).then(|| blob.decode_at(run.offset + read))?;
                read += bytes;
                let is_alive = task.job.scope.is_none_or(|scope| self.has_members(scope));
                Some((key, read, is_alive.then(|| look(&task))))
            })
        })
    }

    /// Adds a blob. There must be some tasks, in order, the worst first.
    pub fn write(&mut self, tasks: Vec<Task>) {
        let (mut bytes, mut runs) = (Vec::new(), Vec::new());
        for (scope, tasks) in divide(tasks) {
            let (best, lowest_priority) = (tasks[tasks.len() - 1].rank(), tasks[0].priority);
            let group = match scope {
                Some(scope) => Group::Scope(scope),
                None if tasks.iter().any(|task| task.is_scoped) => Group::Mixed(self.siftings),
                None => Group::Unscoped,
            };
            let escrows = BTreeSet::from_iter(tasks.iter().filter_map(Task::escrow));
            let escrows = Some(escrows.into_iter().collect());
            let waiting = Vec::from_iter(tasks.into_iter().map(|task| self.holdings.admit(task)));
            let (part, tasks) = (append_run(&mut bytes, waiting.iter().rev()), waiting.len());
            let (offset, unread_bytes) = (part.start, part.len() as u64);
            let tables = self.tables.entry(group).or_default();
            waiting.into_iter().flat_map(|task| task.tables).for_each(|it| tables.shares.add(it));
            tables.tasks += tasks;
            (self.tasks, self.unread_bytes) =
                (self.tasks + tasks, self.unread_bytes + unread_bytes);
            let is_begun = false;
            runs.push(move |blob| {
                (
                    best,
                    TaskRun {
                        blob,
                        offset,
                        tasks,
                        unread_bytes,
                        is_begun,
                        lowest_priority,
                        group,
                        escrows,
                    },
                )
            });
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
                budget.spend(is_due.into(), if is_due { task.bytes() } else { 0 });
                is_due
            });
        }
    }

    /// Gives `take` the tasks of the blob that has the best.
    pub fn sift_best_blob(&mut self, budget: &mut Budget, take: impl FnMut(Task)) {
        self.sift_blob(self.runs.last_key_value().map(|(&(_, serial), _)| serial), budget, take);
    }

    /// Whether [`Spill::sift_members`] has a blob to read.
    pub fn may_have_members(&self, escrow: EscrowId) -> bool {
        self.run_with_members(escrow).is_some()
    }

    /// Gives `take` the tasks of a blob that may have members of `escrow`.
    pub fn sift_members(&mut self, escrow: EscrowId, budget: &mut Budget, take: impl FnMut(Task)) {
        self.sift_blob(self.run_with_members(escrow), budget, take);
    }

    /// The newest such run.
    fn run_with_members(&self, escrow: EscrowId) -> Option<u64> {
        // Every cancelled scope is asked about too, so most calls must not go through the runs.
        self.tables.values().find(|it| it.shares.shares_of(escrow) > 0)?;
        let may_have =
            |run: &TaskRun| run.escrows.as_ref().is_none_or(|it| it.binary_search(&escrow).is_ok());
        self.runs.iter().filter(|(_, run)| may_have(run)).map(|(&(_, serial), _)| serial).max()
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
            let serial = most_worn.map(|(blob, _)| blob * RUNS_PER_BLOB);
            self.sift_blob(serial, &mut Budget::new(usize::MAX), take);
        }
    }

    /// Gives back the credit that the members of a cancelled scope have of that, and of their job.
    pub fn cancel(&mut self, job: JobId, scope: ScopeId, ledger: &mut Ledger) {
        let members = self.holdings.cancel(job, scope, usize::MAX, ledger);
        let in_own_runs = self.tables.get(&Group::Scope(scope)).map_or(0, |group| group.tasks);
        self.has_dead_members |= members > in_own_runs;
        self.dead_scopes.extend((in_own_runs > 0).then_some(scope));
    }

    /// Ends all tasks, and says what is left to do for them.
    pub fn end(self, ledger: &mut Ledger) -> Vec<Deferred> {
        let left = end(self.tables.into_values(), &self.blobs.all());
        self.holdings.abandon(ledger).into_iter().chain(left).collect()
    }

    /// Whether [`Spill::tidy`] has anything to do.
    pub fn is_untidy(&self) -> bool {
        self.len() == 0
            || !self.dead_scopes.is_empty()
            || self.sifted().is_some()
            || self.must_sift()
    }

    /// Takes one step to be rid of dead tasks. Gives `take` any live ones that it reads, and says what is left to do.
    pub fn tidy(&mut self, budget: &mut Budget, take: impl FnMut(Task)) -> Vec<Deferred> {
        if self.len() == 0 {
            let Spill { tables, blobs, .. } = std::mem::take(self);
            return end(tables.into_values(), &blobs.all());
        }
        if !self.dead_scopes.is_empty() {
            let dead = std::mem::take(&mut self.dead_scopes).into_iter();
            let dead = dead.filter(|&scope| !self.has_members(scope)).map(Group::Scope).collect();
            return self.drop_groups(&dead);
        }
        if self.sifted().is_none() && self.must_sift() {
            (self.siftings, self.has_dead_members) = (self.siftings + 1, false);
        }
        let Some(group) = self.sifted() else { return Vec::new() };
        match self.runs.iter().rfind(|(_, run)| run.group == group) {
            Some((&(_, serial), _)) => self.sift_blob(Some(serial), budget, take),
            None => return self.drop_groups(&[group].into()),
        }
        Vec::new()
    }

    /// The group that is being sifted. Nothing is added to it any more.
    fn sifted(&self) -> Option<Group> {
        self.tables.keys().next().copied().filter(|&group| group < Group::Mixed(self.siftings))
    }

    fn must_sift(&self) -> bool {
        let mixed = self.tables.get(&Group::Mixed(self.siftings)).filter(|_| self.has_dead_members);
        let are_many = self.tasks.saturating_sub(self.len()) * SIFTED_PART >= self.tasks;
        mixed.is_some_and(|tables| are_many || !tables.shares.is_empty())
    }

    /// Drops groups that have no live task, unread.
    fn drop_groups(&mut self, groups: &BTreeSet<Group>) -> Vec<Deferred> {
        let mut blobs = Vec::new();
        for (_, run) in self.runs.extract_if(.., |_, run| groups.contains(&run.group)) {
            self.tasks -= run.tasks;
            self.unread_bytes -= run.unread_bytes;
            blobs.extend(self.blobs.remove(run.blob));
        }
        end(groups.iter().filter_map(|group| self.tables.remove(group)), &blobs)
    }

    /// Reads the run with this number, and the others in its blob.
    fn sift_blob(&mut self, serial: Option<u64>, budget: &mut Budget, mut take: impl FnMut(Task)) {
        budget.spend(SIFTING_UNITS, 0);
        let Some(blob) = serial.map(|serial| serial / RUNS_PER_BLOB) else { return };
        let runs = self.runs.extract_if(.., |&(_, serial), _| serial / RUNS_PER_BLOB == blob);
        for (_, run) in Vec::from_iter(runs) {
            self.sift(run, budget, &mut take);
        }
    }

    /// Reads those stretches of a run that are alive.
    fn sift(&mut self, run: TaskRun, budget: &mut Budget, mut take: impl FnMut(Task)) {
        let (blob, mut end) =
            (self.blobs.consult(run.blob), run.offset + run.unread_bytes as usize);
        blob.read_ahead(end..end + 2 * STRIDE_BYTES);
        let (stretches, _): (Vec<Stretch>, _) = blob.decode_at(end);
        budget.spend(stretches.len() / STRETCHES_PER_UNIT, 0);
        let mut wanted = Vec::<Range<usize>>::new();
        // From the end, since the beginning may have been read already.
        for Stretch { scope, bytes } in stretches.into_iter().rev() {
            let start = run.offset.max(end.saturating_sub(bytes));
            if start < end && scope.is_none_or(|scope| self.holdings.has_members(scope)) {
                let next = wanted.pop_if(|next| next.start == end);
                wanted.push(start..next.map_or(end, |next| next.end));
            }
            end = start;
        }
        if let Some((last, first)) = wanted.first().zip(wanted.last()) {
            blob.read_ahead(first.start..last.end);
        }
        let tables = self.tables.get_mut(&run.group).expect("every run has been added up");
        for part in wanted {
            for task in codec::decode_each(&blob.read(part)) {
                let task = self.holdings.release(task.expect("it was encoded here"));
                task.inspect(|task| tables.remove(task)).map(&mut take);
            }
        }
        tables.tasks -= run.tasks;
        self.tasks -= run.tasks;
        self.unread_bytes -= run.unread_bytes;
        self.end_run(&run);
    }

    fn end_run(&mut self, run: &TaskRun) {
        if self.tables.get(&run.group).is_some_and(|it| it.tasks == 0 && it.shares.is_empty()) {
            self.tables.remove(&run.group);
        }
        self.blobs.remove(run.blob);
    }

    /// Reads a run up to the first task that is not due, and files what is left of it.
    fn read(
        &mut self,
        serial: u64,
        mut run: TaskRun,
        mut take: impl FnMut(Task),
        mut is_due: impl FnMut(&Waiting) -> bool,
    ) {
        let blob = self.blobs.consult(run.blob);
        if !std::mem::replace(&mut run.is_begun, true) {
            blob.read_ahead(run.offset..run.offset + 2 * STRIDE_BYTES);
        }
        let tables = self.tables.get_mut(&run.group).expect("every run has been added up");
        while run.tasks > 0 {
            let (task, len): (Waiting, _) = blob.decode_at(run.offset);
            if !is_due(&task) {
                // This one was only a copy.
                self.runs.insert((task.rank(), serial), run);
                return;
            }
            tables.tasks -= 1;
            run.unread_bytes -= len as u64;
            if run.offset % STRIDE_BYTES + len >= STRIDE_BYTES {
                let start = (run.offset + len) / STRIDE_BYTES * STRIDE_BYTES;
                blob.read_ahead(start..start + 2 * STRIDE_BYTES.max(len));
            }
            (run.offset, run.tasks) = (run.offset + len, run.tasks - 1);
            (self.unread_bytes, self.tasks) = (self.unread_bytes - len as u64, self.tasks - 1);
            self.holdings.release(task).inspect(|task| tables.remove(task)).map(&mut take);
        }
        self.end_run(&run);
    }
}

impl Tables {
    /// Takes out the shares of a task that has just been decoded.
    fn remove(&mut self, task: &Task) {
        task.tables[task.is_scoped.into()..].iter().for_each(|share| self.shares.remove(share));
    }
}

/// Encodes a run and then its stretches, and says where its tasks are.
fn append_run<'a>(
    bytes: &mut Vec<u8>,
    tasks: impl IntoIterator<Item = &'a Waiting>,
) -> Range<usize> {
    let (offset, mut stretches) = (bytes.len(), Vec::<Stretch>::new());
    for task in tasks {
        let start = bytes.len();
        codec::append(bytes, task);
        let (scope, len) = (task.job.scope, bytes.len() - start);
        match stretches.last_mut().filter(|last| last.scope == scope) {
            Some(last) => last.bytes += len,
            None => stretches.push(Stretch { scope, bytes: len }),
        }
    }
    let part = offset..bytes.len();
    codec::append(bytes, &stretches);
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
fn end(tables: impl Iterator<Item = Tables>, blobs: &[Blob]) -> Vec<Deferred> {
    let unmap = blobs.chunks(BLOBS_PER_ITEM).map(|some| Deferred::Unmap(some.to_vec()));
    tables.map(|it| Deferred::Spend(it.shares)).chain(unmap).collect()
}
