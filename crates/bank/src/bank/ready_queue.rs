//! The tasks at a bank that no worker holds.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_protocol::limits::FRONTIER_LEVEL_BYTES;
use allback_protocol::queue::Queue;
use allback_protocol::task::Label;
use allback_protocol::{JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::blobs::Blobs;
use super::cancelled::Cancelled;
use super::child_batch::ChildBatch;
use super::deferred::{Budget, Deferred, DeferredWork};
use super::sizes::{CLEANUPS, MemorySize, SizesByJob};
use super::spill::Spill;
use super::task::Task;
use super::throttle::Throttle;

/// About what one of a spill's sums takes in memory.
const SUM_BYTES: usize = 64;
/// Beside a throttled job, the tasks of each other one are counted only so far.
const PLENTY: usize = 1 << 14;

/// A spill is sifted if one in so many of its tasks is cancelled. That moves all the others.
const SIFTED_PART: usize = 4;
/// So many times what is read back at a time is about as much as one entry may drop.
const REFILLS_PER_ENTRY: usize = 32;

/// A [`Queue`] that knows how much memory each job takes in it, and can keep the worst tasks on disk.
///
/// The task that a job should run next is always in memory, until [all are to move](ReadyQueue::pop_to_move).
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReadyQueue {
    queue: Queue<Task>,
    sizes: SizesByJob,
    /// None is empty.
    spills: BTreeMap<JobId, Spill>,
    /// How much is read back at a time.
    refill: usize,
}

impl ReadyQueue {
    pub fn len(&self) -> usize {
        self.queue.len() + self.spills.values().map(Spill::len).sum::<usize>()
    }

    /// About how many tasks may be handed out.
    pub fn ready(&self, throttle: &Throttle) -> usize {
        if throttle.jobs().all(|job| self.queue.best_of(job).is_none()) {
            return self.len();
        }
        let jobs = self.queue.jobs().filter(|&job| !throttle.holds(job));
        jobs.map(|job| self.count(job, None, PLENTY)).sum()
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

    pub(super) fn spills_mut(&mut self) -> impl Iterator<Item = &mut Spill> {
        self.spills.values_mut()
    }

    pub(super) fn blobs_mut(&mut self) -> impl Iterator<Item = &mut Blobs> {
        self.spills.values_mut().map(|spill| &mut spill.blobs)
    }

    /// The memory that each job's tasks and their levels take. That is what a spill can free.
    pub(super) fn sizes(&self) -> impl Iterator<Item = MemorySize> {
        let levels = |job| self.queue.levels(job) * FRONTIER_LEVEL_BYTES;
        self.sizes.iter().map(move |(job, bytes)| (job, bytes + levels(job)))
    }

    /// Whether `job` has tasks of so many `bytes` in memory, or any on disk.
    pub(super) fn is_stocked(&self, job: JobId, bytes: usize) -> bool {
        self.sizes.of(job) >= bytes || self.spills.contains_key(&job)
    }

    pub(super) fn cleanup_bytes(&self) -> usize {
        self.sizes.of(CLEANUPS)
    }

    /// No less than the sum of those, and quicker to work out.
    pub(super) fn most_bytes(&self) -> usize {
        self.sizes.total() + self.queue.len() * FRONTIER_LEVEL_BYTES
    }

    /// The memory that it takes to keep track of the tasks on disk.
    pub(super) fn spill_sizes(&self) -> impl Iterator<Item = MemorySize> {
        self.spills().map(|(job, spill)| {
            let sums: usize = spill.bundles().map(|bundle| bundle.len()).sum();
            (job, spill.runs() * FRONTIER_LEVEL_BYTES + sums * SUM_BYTES)
        })
    }

    pub(super) fn push(&mut self, label: &Label, task: Task) {
        self.sizes.add(task.memory_size());
        self.queue.push(label, task);
    }

    /// Adds children that all have this label, without unpacking them.
    pub(super) fn push_children(&mut self, label: &Label, child_batch: ChildBatch) {
        child_batch.memory_size().inspect(|&memory_size| self.sizes.add(memory_size));
        self.queue.push_pack(label, child_batch.tasks);
    }

    pub(super) fn pop_next(&mut self) -> Option<Task> {
        self.take(Queue::pop_next)
    }

    pub(super) fn pop_next_of(&mut self, job: JobId) -> Option<Task> {
        self.take(|queue| queue.pop_next_of(job))
    }

    /// Takes a task of a queue that is being emptied into others. If there is none and some of `budget` is
    /// left, the queue has nothing more.
    ///
    /// It reads one blob at a time. In order of rank, each would stay on disk until the end, beside its copy.
    pub(super) fn pop_to_move(
        &mut self,
        cancelled: &Cancelled,
        budget: &mut Budget,
        deferred: &mut DeferredWork,
    ) -> Option<Task> {
        while self.queue.is_empty() && !budget.is_spent() {
            let spill = self.spills.first_entry()?;
            let job = *spill.key();
            if spill.get().len() == 0 {
                deferred.add(spill.remove().into_deferred());
            } else {
                self.read(job, |spill, take| spill.sift_best_blob(cancelled, budget, take));
            }
        }
        let task = self.queue.pop_next()?;
        self.sizes.remove(task.memory_size());
        Some(task)
    }

    /// Takes the task that a worker should have next.
    pub(super) fn pop_ready(&mut self, throttle: &Throttle) -> Option<Task> {
        let job = self.take_turn(throttle)?;
        self.pop_next_of(job)
    }

    /// Undoes [`ReadyQueue::pop_ready`].
    pub(super) fn put_back(&mut self, task: Task) {
        self.queue.return_turn(task.job());
        self.push(&task.label(), task);
    }

    /// Takes the task that another bank should have next.
    pub(super) fn pop_spare(&mut self, throttle: &Throttle) -> Option<Task> {
        let job = self.take_turn(throttle)?;
        self.take(|queue| queue.pop_last_of(job))
    }

    fn take_turn(&mut self, throttle: &Throttle) -> Option<JobId> {
        let turns = 0..self.queue.jobs().len();
        turns.filter_map(|_| self.queue.take_turn()).find(|&job| !throttle.holds(job))
    }

    /// Takes a task with this label, unless an earlier run of it may have left something behind.
    pub(super) fn take_untried(&mut self, label: &Label) -> Option<Task> {
        let task = self.take(|queue| queue.pop_labelled(label))?;
        if task.history.is_some() {
            self.push(label, task);
            return None;
        }
        Some(task)
    }

    /// Takes at most `most` of the tasks in memory whose scope is one of `scopes`.
    pub(super) fn take_of_scopes(
        &mut self,
        scopes: impl Fn(ScopeId) -> bool,
        most: usize,
    ) -> Vec<Task> {
        let tasks = self.queue.take_of_scopes(scopes, most);
        tasks.iter().for_each(|task| self.sizes.remove(task.memory_size()));
        // Those that come in their place may well be cancelled too, and no other task runs until they are gone.
        for job in self.spills.keys().copied().collect::<Vec<_>>() {
            self.keep_best_in_memory(job, REFILLS_PER_ENTRY * self.refill);
        }
        tasks
    }

    /// Moves the worst tasks of `job` to disk: as many as `budget` lets it, and half at most.
    ///
    /// Clean-ups stay, since what is on disk is dropped unread if its job is cancelled.
    pub(super) fn spill(&mut self, job: JobId, mut budget: Budget) {
        // Little enough that what was read and is not needed yet does not call for the next spill.
        self.refill = budget.left().div_ceil(64);
        let half = self.queue.count(job, None, 2 * budget.left()) / 2;
        let (mut worst, mut cleanups) = (Vec::new(), Vec::new());
        while !budget.is_spent()
            && worst.len() < half
            && let Some(task) = self.queue.pop_worst_of(job)
        {
            if task.is_cleanup() {
                cleanups.push(task);
                continue;
            }
            budget.spend(task.shares().count(), task.payload.len());
            self.sizes.remove(task.memory_size());
            worst.push(task);
        }
        cleanups.into_iter().for_each(|task| self.queue.push(&task.label(), task));
        if !worst.is_empty() {
            self.spills.entry(job).or_default().write(worst);
        }
    }

    /// Takes the tasks of `job` that are on disk, all at once.
    pub(super) fn take_spill(&mut self, job: JobId) -> Option<Spill> {
        self.spills.remove(&job)
    }

    /// Ends those members of `scopes` that can be dropped on disk, without being read.
    pub(super) fn drop_runs_of(&mut self, scopes: impl Fn(ScopeId) -> bool) -> Vec<Deferred> {
        let left = self.spills.values_mut().flat_map(|spill| spill.drop_runs_of(&scopes)).collect();
        self.spills.retain(|_, spill| spill.has_credit());
        left
    }

    /// Gives up the spills in which many members of small scopes, and at least `fewest`, are cancelled.
    /// Their other tasks are [to move](ReadyQueue::pop_to_move) back.
    pub(super) fn take_spills_to_sift(
        &mut self,
        cancelled: &Cancelled,
        fewest: usize,
    ) -> Option<ReadyQueue> {
        let is_due = |_: &_, spill: &mut Spill| {
            spill.len() >= fewest
                && spill.cancelled_members(cancelled) >= fewest.max(spill.len() / SIFTED_PART)
        };
        let spills: BTreeMap<_, _> = self.spills.extract_if(.., is_due).collect();
        (!spills.is_empty()).then(|| ReadyQueue {
            spills,
            refill: self.refill,
            ..ReadyQueue::default()
        })
    }

    /// If other members of `scopes` are on disk, reads a run that may have some, and says so.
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
        self.sizes.remove(task.memory_size());
        if !self.spills.is_empty() {
            self.keep_best_in_memory(task.job(), self.refill);
        }
        Some(task)
    }

    fn keep_best_in_memory(&mut self, job: JobId, units: usize) {
        if self.spills.get(&job).is_some_and(|spill| spill.best() > self.queue.best_of(job)) {
            let mut budget = Budget::new(units);
            self.read(job, |spill, take| spill.read_best(&mut budget, take));
        }
    }

    /// Queues the tasks that `read` takes from the job's spill.
    fn read(&mut self, job: JobId, read: impl FnOnce(&mut Spill, &mut dyn FnMut(Task))) {
        let Entry::Occupied(mut spill) = self.spills.entry(job) else { return };
        read(spill.get_mut(), &mut |task| {
            self.sizes.add(task.memory_size());
            self.queue.push(&task.label(), task);
        });
        if !spill.get().has_credit() {
            spill.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use allback_credit::{Ledger, Share};
    use allback_protocol::task::Kind;
    use allback_protocol::{BankId, WorkerId, codec};

    use super::*;

    fn push(ready_queue: &mut ReadyQueue, job: Share, priority: i32, depth: u32) {
        let born = WorkerId { bank: BankId::FIRST, serial: 0 };
        let task =
            Task { priority, depth, ..Task::first(job, Kind(8), Vec::new(), &[7; 20], born) };
        ready_queue.push(&task.label(), task);
    }

    fn pop_to_move(ready_queue: &mut ReadyQueue) -> Option<Task> {
        let (cancelled, mut deferred) = Default::default();
        ready_queue.pop_to_move(&cancelled, &mut Budget::new(usize::MAX), &mut deferred)
    }

    fn through_a_snapshot(ready_queue: &ReadyQueue) -> ReadyQueue {
        let blobs: Vec<_> = ready_queue.spills().flat_map(|(_, it)| it.blobs.all()).collect();
        let mut copy: ReadyQueue = codec::decode(&codec::encode(ready_queue)).unwrap();
        copy.blobs_mut().for_each(|store| store.attach(blobs.clone()).unwrap());
        copy
    }

    #[test]
    fn tasks_come_out_in_the_same_order_as_if_none_had_been_on_disk() {
        for seed in 0..40 {
            let (mut rng, mut ledger) = (fastrand::Rng::with_seed(seed), Ledger::new(BankId(0), 9));
            let (mut share, priorities) = (ledger.open(), [1, 5, 100_000][seed as usize % 3]);
            let (job, mut ready_queue, mut ranks) =
                (share.account(), ReadyQueue::default(), Vec::new());
            for round in 0..300 {
                for _ in 0..if round < 200 { rng.usize(..100) } else { 0 } {
                    ranks.push((rng.i32(0..priorities), rng.u32(..3)));
                    let &(priority, depth) = ranks.last().unwrap();
                    push(&mut ready_queue, ledger.split(&mut share), priority, depth);
                }
                match rng.u8(..10) {
                    0 => ready_queue = through_a_snapshot(&ready_queue),
                    1 => ready_queue.recall_worn(0),
                    _ => ready_queue.spill(job, Budget::new(rng.usize(1..500))),
                }
                ranks.sort_unstable();
                let above = Some(rng.i32(0..priorities));
                let better = ranks.iter().filter(|(priority, _)| Some(*priority) > above).count();
                assert!(ready_queue.count(job, above, usize::MAX) <= better);
                assert_eq!(
                    (ready_queue.len(), ready_queue.count(job, None, usize::MAX)),
                    (ranks.len(), ranks.len())
                );
                for _ in 0..if round < 299 { rng.usize(..60) } else { ranks.len() } {
                    let task = ready_queue.pop_next();
                    assert_eq!(task.as_ref().map(Task::rank), ranks.pop());
                    task.into_iter().for_each(|task| task.discard(&mut ledger));
                }
            }
            ledger.give_back(share);
            assert_eq!((ledger.settle(), ready_queue.spills().count()), (vec![job], 0));
        }
    }

    #[test]
    fn a_large_scope_is_dropped_unread_and_the_tasks_between_its_members_keep_their_order() {
        for seed in 0..8 {
            let (mut rng, mut ledger) =
                (fastrand::Rng::with_seed(seed), Ledger::new(BankId(0), u32::MAX));
            let (mut job, mut scopes) = (ledger.open(), [ledger.open(), ledger.open()]);
            let (cancelled, born) =
                (scopes[0].account(), WorkerId { bank: BankId::FIRST, serial: 0 });
            let (mut ready_queue, mut others) = (ReadyQueue::default(), Vec::new());
            for _ in 0..20 {
                for _ in 0..1000 {
                    let mut task =
                        Task::first(ledger.split(&mut job), Kind(8), Vec::new(), &[], born);
                    task.priority = rng.i32(0..1000);
                    let scope = scopes.get_mut(rng.usize(..=seed as usize % 4) % 3);
                    _ = scope.map(|scope| task.enter_scope(ledger.split(scope)));
                    others.extend((task.scope() != Some(cancelled)).then(|| task.rank()));
                    ready_queue.push(&task.label(), task);
                }
                ready_queue.spill(job.account(), Budget::new(2000));
            }
            ready_queue = through_a_snapshot(&ready_queue);
            for left in ready_queue.drop_runs_of(|scope| scope == cancelled) {
                if let Deferred::Abandon(mut sums) | Deferred::Spend(mut sums) = left {
                    while let Some(share) = sums.spend(&mut ledger) {
                        ledger.give_back(share);
                    }
                }
            }
            assert!(!ready_queue.recall_members(|scope| scope == cancelled));
            let members = ready_queue.take_of_scopes(|scope| scope == cancelled, usize::MAX);
            assert!(members.len() < 2000, "{} were read", members.len());
            members.into_iter().for_each(|task| task.discard(&mut ledger));
            others.sort_unstable();
            assert_eq!(ready_queue.len(), others.len());
            while let Some(task) = ready_queue.pop_next() {
                assert_eq!(Some(task.rank()), others.pop());
                task.discard(&mut ledger);
                ready_queue.recall_worn(0);
            }
            scopes.into_iter().chain([job]).for_each(|share| ledger.give_back(share));
            assert_eq!((ledger.settle().len(), ready_queue.spills().count()), (3, 0));
        }
    }

    #[test]
    fn the_members_of_a_small_scope_are_found_in_the_runs_that_they_share() {
        let (mut rng, mut ledger) = (fastrand::Rng::with_seed(0), Ledger::new(BankId(0), u32::MAX));
        let (mut job, mut scopes) = (ledger.open(), Vec::from_iter((0..40).map(|_| ledger.open())));
        let (cancelled, born) = (scopes[1].account(), WorkerId { bank: BankId::FIRST, serial: 0 });
        let (mut ready_queue, mut others) = (ReadyQueue::default(), 0);
        for _ in 0..20 {
            for _ in 0..1000 {
                let mut task = Task::first(ledger.split(&mut job), Kind(8), Vec::new(), &[], born);
                task.priority = rng.i32(0..1000);
                // The first scope has half of the tasks, and so a run of its own in the same blobs.
                let scope = &mut scopes[if rng.bool() { 0 } else { rng.usize(1..40) }];
                _ = task.enter_scope(ledger.split(scope));
                others += usize::from(scope.account() != cancelled);
                ready_queue.push(&task.label(), task);
            }
            ready_queue.spill(job.account(), Budget::new(2000));
        }
        let is_cancelled = |scope| scope == cancelled;
        assert!(ready_queue.drop_runs_of(is_cancelled).is_empty());
        while ready_queue.recall_members(is_cancelled) {}
        let members = ready_queue.take_of_scopes(is_cancelled, usize::MAX);
        assert_eq!(ready_queue.len(), others);
        let rest = std::iter::from_fn(|| ready_queue.pop_next());
        members.into_iter().chain(rest).for_each(|task| task.discard(&mut ledger));
        scopes.into_iter().chain([job]).for_each(|share| ledger.give_back(share));
        assert_eq!(ledger.settle().len(), 41);
    }

    #[test]
    fn cancelled_members_that_are_next_on_disk_come_back_as_fast_as_they_can_be_dropped() {
        let (mut ledger, mut ready_queue) =
            (Ledger::new(BankId(0), u32::MAX), ReadyQueue::default());
        let (mut job, born) = (ledger.open(), WorkerId { bank: BankId::FIRST, serial: 0 });
        for _ in 0..20_000 {
            let mut task = Task::first(ledger.split(&mut job), Kind(8), Vec::new(), &[], born);
            _ = task.enter_scope(ledger.open());
            ready_queue.push(&task.label(), task);
        }
        (0..30).for_each(|_| ready_queue.spill(job.account(), Budget::new(2000)));
        for _ in 0..50 {
            let members = ready_queue.take_of_scopes(|_| true, 1000);
            members.into_iter().for_each(|task| task.discard(&mut ledger));
        }
        assert_eq!(ready_queue.len(), 0);
    }

    #[test]
    fn what_comes_back_in_their_place_takes_little_memory_however_many_tables_it_has() {
        let (mut ledger, mut ready_queue) =
            (Ledger::new(BankId(0), u32::MAX), ReadyQueue::default());
        let (mut job, mut table) = (ledger.open(), ledger.open());
        let born = WorkerId { bank: BankId::FIRST, serial: 0 };
        for _ in 0..2000 {
            let tables = (0..200).map(|_| ledger.split(&mut table)).collect();
            let mut task = Task::first(ledger.split(&mut job), Kind(8), tables, &[], born);
            _ = task.enter_scope(ledger.open());
            ready_queue.push(&task.label(), task);
        }
        (0..200).for_each(|_| ready_queue.spill(job.account(), Budget::new(2000)));
        let members = ready_queue.take_of_scopes(|_| true, usize::MAX);
        members.into_iter().for_each(|task| task.discard(&mut ledger));
        let bytes = ready_queue.sizes.total();
        assert!((1..200_000).contains(&bytes), "{bytes} bytes");
    }

    #[test]
    fn a_queue_that_moves_gives_up_its_disk_as_it_goes() {
        let (mut ledger, mut ready_queue) =
            (Ledger::new(BankId(0), u32::MAX), ReadyQueue::default());
        let mut share = ledger.open();
        // Equal runs would share a blob, so each round has a depth of its own.
        for depth in 0..50 {
            (0..1000).for_each(|priority| {
                push(&mut ready_queue, ledger.split(&mut share), priority, depth)
            });
            (0..8).for_each(|_| ready_queue.spill(share.account(), Budget::new(1000)));
        }
        let on_disk = |it: &ReadyQueue| it.spills().map(|(_, it)| it.blobs.bytes()).sum::<u64>();
        let before = on_disk(&ready_queue);
        for left in (0..50_000).rev() {
            pop_to_move(&mut ready_queue).unwrap().discard(&mut ledger);
            assert!(on_disk(&ready_queue) <= before * (left + 5000) / 50_000, "{left} are left");
        }
        assert!(pop_to_move(&mut ready_queue).is_none());
    }

    #[test]
    fn runs_that_are_mostly_read_do_not_keep_their_disk() {
        let (mut ledger, mut ready_queue) =
            (Ledger::new(BankId(0), u32::MAX), ReadyQueue::default());
        let mut share = ledger.open();
        for _ in 0..50 {
            (0..1000)
                .for_each(|priority| push(&mut ready_queue, ledger.split(&mut share), priority, 0));
            ready_queue.spill(share.account(), Budget::new(1000));
        }
        let on_disk = |it: &ReadyQueue| it.spills().map(|(_, it)| it.blobs.bytes()).sum::<u64>();
        let before = on_disk(&ready_queue);
        while ready_queue.len() > 500 {
            ready_queue.pop_next().unwrap().discard(&mut ledger);
            ready_queue.recall_worn(0);
        }
        assert!(on_disk(&ready_queue) < before / 20, "{} of {before}", on_disk(&ready_queue));
    }
}
