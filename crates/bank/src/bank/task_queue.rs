//! The tasks that one job has in one [ready queue](super::ready_queue): the best in memory, and the worst on disk.

use allback_credit::{Bundle, Ledger};
use allback_protocol::suspension::records;
use allback_protocol::{EscrowId, JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::child_batch::ChildBatch;
use super::deferred::{Budget, DeferredWork};
use super::holdings::{TaskHoldings, Waiting};
use super::levels::{End, Level, Levels, MembersOf, Rank, Stack};
use super::spill::Spill;
use super::task::Task;

/// Reading a task and writing it again takes about so many times as long as copying it.
const REWRITING: usize = 8;

/// The task that should run next is in memory, unless dead ones lie before it on disk. No dead task is in memory.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct TaskQueue {
    levels: Levels,
    /// Of the tasks in memory.
    holdings: TaskHoldings,
    cleanup_bytes: usize,
    spill: Option<Box<Spill>>,
    /// How much is read back at a time.
    refill: usize,
}

/// A place among a queue's tasks. It means nothing once the queue has changed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Spot {
    /// After so many tasks of this level.
    Memory(Level, usize),
    /// After so many bytes of this run.
    Disk((Rank, u64), usize),
}

impl TaskQueue {
    pub fn len(&self) -> usize {
        self.holdings.len() + self.spill().map_or(0, Spill::len)
    }

    /// The rank of the task that should run next.
    pub fn best(&self) -> Option<(i32, u32)> {
        self.levels.best()
    }

    /// At least so many tasks have a priority over `above`. It may stop counting at `enough`.
    pub fn count(&self, above: Option<i32>, enough: usize) -> usize {
        let Some(above) = above else { return self.len() };
        self.levels.count(above, enough) + self.spill().map_or(0, |it| it.count(above, enough))
    }

    /// What `look` sees in one of the best tasks.
    pub fn example<R>(&self, look: impl FnOnce(&Waiting) -> R) -> Option<R> {
        self.levels.stacks().next()?.tasks().example(look)
    }

    /// The tasks `from` there on, as a suspended job keeps them, each with the spot after it and its escrow. Dead ones are `None`.
    pub(super) fn records(
        &self,
        from: Option<Spot>,
    ) -> impl Iterator<Item = (Spot, Option<(Option<EscrowId>, records::Task)>)> {
        let (levels, level, run) = match from {
            None => (Some(&self.levels), None, None),
            Some(Spot::Memory(level, read)) => (Some(&self.levels), Some((level, read)), None),
            Some(Spot::Disk(run, read)) => (None, None, Some((run, read))),
        };
        let record = |task: &Waiting| (task.escrow(), task.record(task.job.scope));
        let in_memory = levels.into_iter().flat_map(move |levels| levels.read_from(level, record));
        let in_memory =
            in_memory.map(|(level, read, task)| (Spot::Memory(level, read), Some(task)));
        let on_disk = self.spill().into_iter().flat_map(move |spill| spill.read_from(run, record));
        in_memory.chain(on_disk.map(|(run, read, task)| (Spot::Disk(run, read), task)))
    }

    /// The credit that its tasks have of their job, in memory and on disk.
    pub(super) fn sums_of_job(&self) -> impl Iterator<Item = &Bundle> {
        self.spill().map(Spill::holdings).into_iter().chain([&self.holdings]).map(|it| it.sums()[0])
    }

    pub(super) fn levels(&self) -> &Levels {
        &self.levels
    }

    pub(super) fn holdings(&self) -> &TaskHoldings {
        &self.holdings
    }

    pub(super) fn spill(&self) -> Option<&Spill> {
        self.spill.as_deref()
    }

    pub(super) fn spill_mut(&mut self) -> Option<&mut Spill> {
        self.spill.as_deref_mut()
    }

    /// The memory that going to disk could free.
    pub(super) fn bytes(&self) -> usize {
        self.levels.bytes() - self.cleanup_bytes
    }

    pub(super) fn cleanup_bytes(&self) -> usize {
        self.cleanup_bytes
    }

    pub(super) fn push(&mut self, task: Task, members: &mut MembersOf) {
        let task = self.holdings.admit(task);
        self.cleanup_bytes += if task.is_cleanup() { task.bytes() } else { 0 };
        self.levels.push(task, members);
    }

    /// Adds children that are all of this level and escrow, without unpacking them.
    pub(super) fn push_children(
        &mut self,
        level: (Level, Option<EscrowId>),
        children: ChildBatch,
        members: &mut MembersOf,
    ) {
        let (tasks, bytes, holdings) = children.into_unread();
        self.holdings.merge(holdings);
        self.levels.push_pack(level, tasks, bytes, members);
    }

    pub(super) fn pop(&mut self, end: End, members: &mut MembersOf) -> Option<Task> {
        let task = self.pop_from_memory(end, members);
        self.keep_best_in_memory(members);
        task
    }

    /// Takes a task of a queue that is being emptied into others. If there is none and some of `budget` is
    /// left, the queue has nothing more.
    ///
    /// It reads one blob at a time. In order of rank, each would stay on disk until the end, beside its copy.
    pub(super) fn pop_to_move(
        &mut self,
        budget: &mut Budget,
        members: &mut MembersOf,
    ) -> Option<Task> {
        while self.holdings.len() == 0 && self.len() > 0 && !budget.is_spent() {
            self.read(members, |spill, take| spill.sift_best_blob(budget, take));
        }
        self.pop_from_memory(End::Next, members)
    }

    /// Moves the worst tasks to disk: as many as `budget` lets it, but one in `keep_one_in` stays.
    ///
    /// Clean-ups stay, since what is on disk is dropped unread if its job is cancelled.
    pub(super) fn move_to_disk(
        &mut self,
        mut budget: Budget,
        keep_one_in: usize,
        members: &mut MembersOf,
    ) {
        // Little enough that what was read and is not needed yet does not call for the next spill.
        self.refill = budget.left().div_ceil(64);
        let most = self.holdings.len() - self.holdings.len().div_ceil(keep_one_in);
        let (mut worst, mut cleanups) = (Vec::new(), Vec::new());
        while !budget.is_spent()
            && worst.len() < most
            && let Some(task) = self.pop_from_memory(End::Worst, members)
        {
            if task.is_cleanup() {
                cleanups.push(task);
                continue;
            }
            budget.spend(task.shares().count(), task.payload.len());
            worst.push(task);
        }
        cleanups.into_iter().for_each(|task| self.push(task, members));
        if !worst.is_empty() {
            self.spill.get_or_insert_default().write(worst);
        }
    }

    /// Frees some of the disk that is taken by tasks which have been read.
    pub(super) fn recall_worn(&mut self, members: &mut MembersOf) {
        self.read(members, |spill, take| spill.read_worn(take));
    }

    /// Gives back the credit of one level of a scope that is cancelled, and gives its tasks, which are dead.
    pub(super) fn cancel_level(
        &mut self,
        (job, scope, rank): (JobId, ScopeId, Rank),
        ledger: &mut Ledger,
        members: &mut MembersOf,
    ) -> Option<Stack> {
        let stack = self.levels.take((rank, Some(scope)), members)?;
        self.holdings.cancel(job, scope, stack.len(), ledger);
        Some(stack)
    }

    /// The same for all tasks, since their job is cancelled. Those on disk are never read.
    pub(super) fn cancel(self, ledger: &mut Ledger, deferred: &mut DeferredWork) -> Levels {
        deferred.add(self.holdings.abandon(ledger));
        self.spill.into_iter().for_each(|spill| deferred.add(spill.end(ledger)));
        self.levels
    }

    /// Takes some of the members of void escrows out of a level in memory.
    pub(super) fn sift_level(
        &mut self,
        level: Level,
        is_void: impl Fn(EscrowId) -> bool,
        budget: &mut Budget,
        members: &mut MembersOf,
    ) -> Vec<Task> {
        let void = self.levels.sift(level, is_void, budget, members);
        let void = Vec::from_iter(void.into_iter().map(|task| self.release(task)));
        self.keep_best_in_memory(members);
        void
    }

    /// The same for one blob that has members of `escrow`.
    pub(super) fn sift_disk(
        &mut self,
        escrow: EscrowId,
        is_void: impl Fn(EscrowId) -> bool,
        budget: &mut Budget,
        members: &mut MembersOf,
    ) -> Vec<Task> {
        let (mut void, before) = (Vec::new(), self.levels.task_bytes());
        self.read(members, |spill, keep| {
            spill.sift_members(escrow, budget, |task| match task.escrow().is_some_and(&is_void) {
                true => void.push(task),
                false => keep(task),
            })
        });
        budget.spend(0, REWRITING * (self.levels.task_bytes() - before));
        self.keep_best_in_memory(members);
        void
    }

    /// See [`Levels::recount`].
    pub(super) fn recount(&mut self, members: &mut MembersOf) {
        self.levels.recount(members);
    }

    /// Whether a cancellation has left work for [`TaskQueue::tidy`].
    pub(super) fn is_untidy(&self) -> bool {
        self.spill().is_some_and(|spill| spill.is_untidy() || spill.best() > self.best())
    }

    /// Clears dead tasks off the disk, and reads what is to run next, for as long as `budget` lasts.
    pub(super) fn tidy(
        &mut self,
        budget: &mut Budget,
        deferred: &mut DeferredWork,
        members: &mut MembersOf,
    ) {
        while !budget.is_spent() && self.is_untidy() {
            let before = self.levels.task_bytes();
            self.read(members, |spill, take| deferred.add(spill.tidy(budget, take)));
            // Each task that is read must go to disk again, and memory would fill if this were the quicker.
            budget.spend(self.refill.max(1), REWRITING * (self.levels.task_bytes() - before));
            self.keep_best_in_memory(members);
        }
    }

    fn pop_from_memory(&mut self, end: End, members: &mut MembersOf) -> Option<Task> {
        self.levels.pop(end, members).map(|task| self.release(task))
    }

    /// Gives a task that has left its level its shares again.
    #[inline]
    fn release(&mut self, task: Waiting) -> Task {
        self.cleanup_bytes -= if task.is_cleanup() { task.bytes() } else { 0 };
        self.holdings.release(task).expect("no dead task is in memory")
    }

    fn keep_best_in_memory(&mut self, members: &mut MembersOf) {
        if self.spill().is_some_and(|spill| spill.best() > self.best()) {
            let mut budget = Budget::new(self.refill.max(1));
            self.read(members, |spill, take| spill.read_best(&mut budget, take));
        }
    }

    /// Queues the tasks that `read` takes from the disk.
    fn read(
        &mut self,
        members: &mut MembersOf,
        read: impl FnOnce(&mut Spill, &mut dyn FnMut(Task)),
    ) {
        let Some(mut spill) = self.spill.take() else { return };
        read(&mut spill, &mut |task| self.push(task, members));
        self.spill = Some(spill).filter(|spill| !spill.is_used_up());
    }
}
