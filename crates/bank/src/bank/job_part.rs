//! What a bank keeps for each job that has work there, wherever the job's home is.
//!
//! A part is made when something is first put in it, and goes at the end of the entry that leaves it empty.
//! So no bank has to be told that a job is over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use allback_credit::Ledger;
use allback_protocol::settings::Stake;
use allback_protocol::task::Label;
use allback_protocol::{AccountId, BankId, EscrowId, JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::child_batch::ChildBatch;
use super::deferred::{Budget, DeferredWork};
use super::early_results::EarlyResults;
use super::goals::JobGoals;
use super::holdings::Waiting;
use super::levels::{EscrowMembers, Members, MembersOf};
use super::ready_queue::{ReadyQueue, Rosters};
use super::scopes::JobScopes;
use super::scrap::Scrap;
use super::shared::Graph;
use super::spill::Spill;
use super::task::Task;
use super::task_queue::TaskQueue;
use super::unplaced::Unplaced;

/// There may be tens of thousands, so no entry goes through them all. Whoever gives jobs turns keeps a list
/// of those that want one.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct JobParts {
    /// In boxes, since the tree moves its values about at every change.
    by_job: BTreeMap<JobId, Box<JobPart>>,
    /// The jobs whose parts this entry may have emptied. Empty between entries.
    changed: Vec<JobId>,
    pub(super) scrap: Scrap,
    /// The jobs that are being [cut](super::suspend), and have not been stirred since they were last watched.
    still: BTreeSet<JobId>,
    fixed: BTreeSet<JobId>,

    // These only sum up the parts' queues. `change_queue` and `cancel_job` keep them right.
    pub(super) rosters: Rosters,
    members: Members,
    escrow_members: EscrowMembers,
    /// The queues that have tasks on disk.
    spilled: BTreeSet<(JobId, ReadyQueue)>,
    /// The memory that the tasks in queues take.
    queued_bytes: usize,

    // These sum up the rest, and `change` keeps them right.
    lists: BTreeSet<(Has, JobId)>,
    unqueued_bytes: usize,
    /// The job whose children were placed last.
    placed: Option<JobId>,
}

/// What the bank keeps a list of jobs for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Has {
    Unplaced,
    DeadScopes,
    Owners,
    GoalsToLookUp,
    /// Bytes that count toward its [window](super::windows).
    Pile,
    EarlyResults,
}

/// One job's part of a bank.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct JobPart {
    /// Its tasks that wait for a worker. When all workers are alike and no task fails, it has one queue.
    pub(super) queues: BTreeMap<ReadyQueue, Box<TaskQueue>>,
    pub(super) unplaced: Unplaced,
    pub(super) scopes: JobScopes,
    pub(super) goals: JobGoals,
    pub(super) early_results: EarlyResults,
    /// Its [waits for shared goals](super::shared), at its home.
    pub(super) graph: Option<Box<Graph>>,
}

impl JobPart {
    pub(super) fn queue(&self, queue: ReadyQueue) -> Option<&TaskQueue> {
        self.queues.get(&queue).map(Box::as_ref)
    }

    /// What it counts toward the limit on the frontier in memory.
    pub(super) fn frontier_bytes(&self) -> usize {
        self.queues.values().map(|tasks| tasks.bytes()).sum::<usize>() + self.unqueued_bytes()
    }

    /// The size of the goals and waits that have arrived, and are not dealt with. They shut its window.
    pub(super) fn pile(&self) -> usize {
        self.goals.bytes() + self.graph.as_ref().map_or(0, |graph| graph.untaken_bytes())
    }

    fn unqueued_bytes(&self) -> usize {
        self.unplaced.bytes() + self.scopes.bytes() + self.goals.bytes()
    }

    fn lists(&self) -> [(Has, bool); 6] {
        [
            (Has::Unplaced, !self.unplaced.is_empty()),
            (Has::DeadScopes, self.scopes.are_dead()),
            (Has::Owners, !self.goals.owners.is_empty()),
            (Has::GoalsToLookUp, self.goals.bytes() > 0),
            (Has::Pile, self.pile() > 0),
            (Has::EarlyResults, !self.early_results.is_empty()),
        ]
    }

    /// Forgets what is empty, and says whether that was all.
    fn tidy(&mut self) -> bool {
        self.queues.retain(|_, tasks| tasks.len() > 0 || tasks.spill().is_some());
        self.queues.is_empty()
            && self.graph.is_none()
            && self.unqueued_bytes() == 0
            && self.lists().iter().all(|(_, is_listed)| !is_listed)
    }
}

impl JobParts {
    pub(super) fn get(&self, job: JobId) -> Option<&JobPart> {
        self.by_job.get(&job).map(Box::as_ref)
    }

    /// Changes anything but the queues in the part of `job`, which is made if there is none.
    pub(super) fn change<R>(&mut self, job: JobId, change: impl FnOnce(&mut JobPart) -> R) -> R {
        self.note_change(job);
        let part = self.by_job.entry(job).or_default();
        let (bytes, lists) = (part.unqueued_bytes(), part.lists());
        let result = change(part);
        self.unqueued_bytes = self.unqueued_bytes + part.unqueued_bytes() - bytes;
        for ((list, was_listed), (_, is_listed)) in lists.into_iter().zip(part.lists()) {
            match (was_listed, is_listed) {
                (false, true) => _ = self.lists.insert((list, job)),
                (true, false) => _ = self.lists.remove(&(list, job)),
                _ => {}
            }
        }
        result
    }

    /// A job's claim on slots. A bank knows it before it has any of the job's tasks.
    pub fn stake(&self, job: JobId) -> Stake {
        self.rosters.stake(job)
    }

    /// This does not stir the job.
    pub(super) fn set_stake(&mut self, job: JobId, stake: Stake) {
        let queues = self.by_job.get(&job).into_iter().flat_map(|part| &part.queues);
        let queues = queues.filter(|(_, tasks)| tasks.len() > 0).map(|(&queue, _)| queue);
        self.rosters.set_stake(job, stake, queues);
    }

    /// The parts that have something, in the order of their jobs.
    pub fn with(&self, list: Has) -> impl Iterator<Item = (JobId, &JobPart)> + Clone {
        let listed = self.lists.range((list, JobId::new(BankId::FIRST, 0))..);
        listed.take_while(move |it| it.0 == list).map(|&(_, job)| (job, &*self.by_job[&job]))
    }

    pub(super) fn any(&self, list: Has) -> bool {
        self.with(list).next().is_some()
    }

    pub(super) fn jobs_with(&self, list: Has) -> Vec<JobId> {
        self.with(list).map(|(job, _)| job).collect()
    }

    /// A job with children to place. They take turns, so that a short one does not wait behind millions.
    pub(super) fn next_to_place(&mut self) -> Option<JobId> {
        let after = self.placed.map_or(Unbounded, |job| Excluded((Has::Unplaced, job)));
        let next = self.lists.range((after, Unbounded)).next().filter(|it| it.0 == Has::Unplaced);
        self.placed = next.map(|it| it.1).or_else(|| Some(self.with(Has::Unplaced).next()?.0));
        self.placed
    }

    /// The children of all jobs that wait to be placed.
    pub fn unplaced(&self) -> impl Iterator<Item = &ChildBatch> {
        self.with(Has::Unplaced).flat_map(|(_, part)| part.unplaced.child_batches())
    }

    /// A job without a verdict that keeps seen keys at `bank`.
    pub(super) fn with_keys_at(&self, bank: BankId) -> Option<JobId> {
        Some(self.with(Has::Owners).find(|(_, part)| part.goals.owners.contains(&bank))?.0)
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = (JobId, &JobPart)> + Clone {
        self.by_job.iter().map(|(&job, part)| (job, &**part))
    }

    /// What each job has in each queue.
    pub(super) fn queues(&self) -> impl Iterator<Item = (JobId, ReadyQueue, &TaskQueue)> {
        self.iter()
            .flat_map(|(job, part)| part.queues.iter().map(move |(&id, it)| (job, id, &**it)))
    }

    pub(super) fn spills(&self) -> impl Iterator<Item = (JobId, &Spill)> {
        self.spilled
            .iter()
            .filter_map(|&(job, queue)| Some((job, self.get(job)?.queue(queue)?.spill()?)))
    }

    /// One of the queues that have tasks on disk, and each in its `turn`.
    pub(super) fn spilled_in_turn(&self, turn: u64) -> Option<(JobId, ReadyQueue)> {
        self.spilled.iter().nth(turn as usize % self.spilled.len().max(1)).copied()
    }

    /// `visit` must leave the tasks as they are.
    pub(super) fn visit_spills(&mut self, mut visit: impl FnMut(&mut Spill)) {
        for (job, queue) in &self.spilled {
            let tasks = self.by_job.get_mut(job).and_then(|part| part.queues.get_mut(queue));
            tasks.and_then(|tasks| tasks.spill_mut()).map(&mut visit);
        }
    }

    pub(super) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// The sum of [`JobPart::frontier_bytes`].
    pub(super) fn frontier_bytes(&self) -> usize {
        self.queued_bytes + self.unqueued_bytes
    }

    pub(super) fn remembered(&self) -> usize {
        self.by_job.len()
            + self.lists.len()
            + self.members.len()
            + self.escrow_members.len()
            + self.spilled.len()
            + self.still.len()
            + self.fixed.len()
            + self.rosters.remembered()
            + self.scrap.bytes()
    }

    pub(super) fn change_queue<R>(
        &mut self,
        job: JobId,
        queue: ReadyQueue,
        change: impl FnOnce(&mut TaskQueue, &mut MembersOf) -> R,
    ) -> R {
        self.note_change(job);
        let tasks = self.by_job.entry(job).or_default().queues.entry(queue).or_default();
        let (len, bytes, was_spilled) =
            (tasks.len(), tasks.levels().bytes(), tasks.spill().is_some());
        let (scopes, escrows) = (&mut self.members, &mut self.escrow_members);
        let result = change(tasks, &mut MembersOf { scopes, escrows, job, queue });
        self.rosters.note(queue, job, len, tasks.len());
        self.queued_bytes = self.queued_bytes + tasks.levels().bytes() - bytes;
        match (was_spilled, tasks.spill().is_some()) {
            (false, true) => _ = self.spilled.insert((job, queue)),
            (true, false) => _ = self.spilled.remove(&(job, queue)),
            _ => {}
        }
        result
    }

    /// Takes a task with this label from any queue, unless an earlier run of it may have left something behind.
    pub(super) fn take_untried(&mut self, label: &Label) -> Option<Task> {
        let queues = Vec::from_iter(self.get(label.job)?.queues.keys().copied());
        queues.into_iter().find_map(|queue| queue.take_untried(self, label))
    }

    /// Gives back the credit of what waits for a job or scope, and leaves its queued tasks as scrap. If some of
    /// `budget` is left, those were all. A job takes one step, and a scope one for each level that it has in memory.
    pub(super) fn cancel(
        &mut self,
        account: AccountId,
        budget: &mut Budget,
        ledger: &mut Ledger,
        deferred: &mut DeferredWork,
    ) {
        self.cancel_job(account, ledger, deferred);
        self.cancel_scope(account, budget, ledger);
    }

    /// Takes some members of a void `escrow` out of the queues, with those of other void ones beside them. Gives nothing
    /// once no queue has any.
    pub(super) fn take_void(
        &mut self,
        escrow: EscrowId,
        is_void: impl Fn(EscrowId) -> bool,
        budget: &mut Budget,
    ) -> Option<Vec<Task>> {
        if let Some((job, queue, level)) = self.escrow_members.first(escrow) {
            return Some(self.change_queue(job, queue, |tasks, members| {
                // The queue of a cancelled job has become scrap.
                if !tasks.levels().has(level) {
                    members.remove_escrow(escrow, level);
                }
                tasks.sift_level(level, is_void, budget, members)
            }));
        }
        let (job, queue) = self.spill_with_members(escrow)?;
        Some(
            self.change_queue(job, queue, |it, members| {
                it.sift_disk(escrow, is_void, budget, members)
            }),
        )
    }

    /// Whether [`JobParts::take_void`] would have anything to look at.
    pub(super) fn may_have_members(&self, escrow: EscrowId) -> bool {
        self.escrow_members.first(escrow).is_some() || self.spill_with_members(escrow).is_some()
    }

    fn spill_with_members(&self, escrow: EscrowId) -> Option<(JobId, ReadyQueue)> {
        self.spilled.iter().copied().find(|&(job, queue)| {
            let spill = self.get(job).and_then(|part| part.queue(queue)?.spill());
            spill.is_some_and(|it| it.may_have_members(escrow))
        })
    }

    /// See [`Levels::recount`](super::levels::Levels::recount).
    pub(super) fn recount(&mut self) {
        let (scopes, escrows) = (&mut self.members, &mut self.escrow_members);
        for (&job, part) in &mut self.by_job {
            for (&queue, tasks) in &mut part.queues {
                tasks.recount(&mut MembersOf { scopes, escrows, job, queue });
            }
        }
    }

    /// Whether cancellations have left work for [`JobParts::tidy_disk`].
    pub(super) fn has_untidy_disk(&self, is_moving: impl Fn(ReadyQueue) -> bool) -> bool {
        self.untidy(is_moving).next().is_some()
    }

    /// Clears some dead tasks off the disk. The queues go first in `turn`, or one could starve the rest.
    pub(super) fn tidy_disk(
        &mut self,
        is_moving: impl Fn(ReadyQueue) -> bool,
        turn: u64,
        budget: &mut Budget,
        deferred: &mut DeferredWork,
    ) {
        let mut untidy = Vec::from_iter(self.untidy(is_moving));
        let first = turn as usize % untidy.len().max(1);
        untidy.rotate_left(first);
        for (job, queue) in untidy {
            self.change_queue(job, queue, |tasks, members| tasks.tidy(budget, deferred, members));
        }
    }

    pub(super) fn pop_scrap(&mut self) -> Option<Waiting> {
        self.scrap.pop(&mut self.members, &mut self.escrow_members)
    }

    /// Forgets the parts that this entry has emptied.
    pub(super) fn tidy(&mut self) {
        self.changed.sort_unstable();
        self.changed.dedup();
        for job in self.changed.drain(..) {
            if self.by_job.get_mut(&job).is_some_and(|part| part.tidy()) {
                self.by_job.remove(&job);
            }
        }
    }

    /// A queue that is moving into others is read blob by blob anyway, until it has no live task.
    fn untidy(
        &self,
        is_moving: impl Fn(ReadyQueue) -> bool,
    ) -> impl Iterator<Item = (JobId, ReadyQueue)> {
        self.spilled.iter().copied().filter(move |&(job, queue)| {
            let tasks = self.get(job).and_then(|part| part.queue(queue));
            tasks.is_some_and(|tasks| tasks.is_untidy() && (tasks.len() == 0 || !is_moving(queue)))
        })
    }

    fn cancel_job(&mut self, job: JobId, ledger: &mut Ledger, deferred: &mut DeferredWork) {
        let Some(part) = self.by_job.get_mut(&job) else { return };
        for (queue, tasks) in std::mem::take(&mut part.queues) {
            self.rosters.note(queue, job, tasks.len(), 0);
            self.queued_bytes -= tasks.levels().bytes();
            self.spilled.remove(&(job, queue));
            self.scrap.add_queue(job, queue, tasks.cancel(ledger, deferred));
        }
        self.change(job, |part| part.scopes.cancel(job, ledger));
    }

    fn cancel_scope(&mut self, scope: ScopeId, budget: &mut Budget, ledger: &mut Ledger) {
        let has_members = |&(job, queue): &(JobId, ReadyQueue)| {
            queue.of(self, job).and_then(TaskQueue::spill).is_some_and(|it| it.has_members(scope))
        };
        for (job, queue) in Vec::from_iter(self.spilled.iter().copied().filter(has_members)) {
            self.change_queue(job, queue, |tasks, _| {
                tasks.spill_mut().map(|it| it.cancel(job, scope, ledger))
            });
        }
        while !budget.is_spent()
            && let Some((job, queue, rank)) = self.members.pop(scope)
        {
            budget.spend(1, 0);
            let cancel = |tasks: &mut TaskQueue, members: &mut MembersOf| {
                tasks.cancel_level((job, scope, rank), ledger, members)
            };
            self.change_queue(job, queue, cancel).into_iter().for_each(|dead| self.scrap.add(dead));
        }
    }

    pub(super) fn watch(&mut self, job: JobId) {
        self.still.insert(job);
    }

    pub(super) fn is_still(&self, job: JobId) -> bool {
        self.still.contains(&job)
    }

    /// Whether the job has come to rest for a cut, so that the bank moves none of its tasks, whoever comes or goes.
    pub(super) fn is_fixed(&self, job: JobId) -> bool {
        self.fixed.contains(&job)
    }

    pub(super) fn is_any_fixed(&self) -> bool {
        !self.fixed.is_empty()
    }

    pub(super) fn fix(&mut self, job: JobId) {
        self.fixed.insert(job);
    }

    pub(super) fn unfix(&mut self, job: JobId) {
        self.fixed.remove(&job);
    }

    /// Notes that a cut of the job which has begun would not be consistent. Every change to its part does so.
    pub(super) fn stir(&mut self, job: JobId) {
        self.still.remove(&job);
    }

    fn note_change(&mut self, job: JobId) {
        self.stir(job);
        if self.changed.last() != Some(&job) {
            self.changed.push(job);
        }
    }
}
