//! The tasks of one job that wait in memory, in the order in which they should run.
//!
//! That is highest priority first, and then deepest first, which keeps the frontier small.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::limits::FRONTIER_LEVEL_BYTES;
use allback_protocol::pack::{MAX_LOOSE, Pack, Pile};
use allback_protocol::{BankId, EscrowId, JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::deferred::Budget;
use super::holdings::Waiting;
use super::ready_queue::ReadyQueue;

/// A job with so many bytes keeps only a few tasks of each level unpacked. With thousands of priorities it
/// would otherwise take three times the memory, and all its levels would grow in the same moment.
const HUGE_BYTES: usize = 16 << 20;
const MAX_LOOSE_IF_HUGE: usize = 32;
/// Looking at so many tasks takes about as long as dropping one.
const SIFTED_PER_UNIT: usize = 2;

/// A priority and a depth. Of one job's tasks, that with the highest runs first.
pub(super) type Rank = (i32, u32);

/// What the tasks that wait together have in common.
pub(super) type Level = (Rank, Option<ScopeId>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Levels {
    /// None is empty.
    stacks: BTreeMap<Level, Stack>,
    task_bytes: usize,
}

/// The tasks of one level.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Stack {
    tasks: Pile<Waiting>,
    bytes: usize,
    /// How many are in each escrow, until it becomes scrap.
    #[serde(default)]
    escrows: BTreeMap<EscrowId, usize>,
}

/// Which task to take.
#[derive(Clone, Copy)]
pub(super) enum End {
    /// The newest of the deepest of the highest priority.
    Next,
    /// The oldest of the shallowest of the highest priority. It tends to have the most work below it.
    Spare,
    /// The oldest of the shallowest of the lowest priority.
    Worst,
    /// The newest of this level.
    Of(Level),
}

/// Every level at a bank that has members of a scope, so that a cancellation need not search for them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Members(BTreeSet<(ScopeId, JobId, ReadyQueue, Rank)>);

/// The same for escrows, whose members share their levels with other tasks.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct EscrowMembers(BTreeSet<(EscrowId, JobId, ReadyQueue, Level)>);

/// Where the levels of one job in one queue are entered.
pub(super) struct MembersOf<'a> {
    pub scopes: &'a mut Members,
    pub escrows: &'a mut EscrowMembers,
    pub job: JobId,
    pub queue: ReadyQueue,
}

impl Members {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Names one of the levels of `scope`, and each only once.
    pub fn pop(&mut self, scope: ScopeId) -> Option<(JobId, ReadyQueue, Rank)> {
        let least = (scope, JobId::new(BankId::FIRST, 0), ReadyQueue::default(), (i32::MIN, 0));
        let &(_, job, queue, rank) = self.0.range(least..).next().filter(|it| it.0 == scope)?;
        self.0.remove(&(scope, job, queue, rank));
        Some((job, queue, rank))
    }
}

impl EscrowMembers {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Names one of the levels that have members of `escrow`.
    pub fn first(&self, escrow: EscrowId) -> Option<(JobId, ReadyQueue, Level)> {
        let (job, queue) = (JobId::new(BankId::FIRST, 0), ReadyQueue::default());
        let first = self.0.range((escrow, job, queue, ((i32::MIN, 0), None))..).next();
        first.filter(|it| it.0 == escrow).map(|&(_, job, queue, level)| (job, queue, level))
    }
}

impl MembersOf<'_> {
    fn insert(&mut self, (rank, scope): Level) {
        self.scopes.0.extend(scope.map(|scope| (scope, self.job, self.queue, rank)));
    }

    fn remove(&mut self, (rank, scope): Level) {
        scope.inspect(|&scope| _ = self.scopes.0.remove(&(scope, self.job, self.queue, rank)));
    }

    fn insert_escrow(&mut self, escrow: EscrowId, level: Level) {
        self.escrows.0.insert((escrow, self.job, self.queue, level));
    }

    pub fn remove_escrow(&mut self, escrow: EscrowId, level: Level) {
        self.escrows.0.remove(&(escrow, self.job, self.queue, level));
    }
}

impl Stack {
    /// Of tasks that count for so many `bytes` together.
    pub fn of(pack: Pack<Waiting>, bytes: usize) -> Stack {
        let mut tasks = Pile::default();
        if !pack.is_empty() {
            tasks.push_pack(pack);
        }
        Stack { tasks, bytes, escrows: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn tasks(&self) -> &Pile<Waiting> {
        &self.tasks
    }

    pub fn pop_newest(&mut self) -> Option<Waiting> {
        self.tasks.pop_newest().inspect(|task| self.bytes -= task.bytes())
    }

    fn pop_old(&mut self) -> Option<Waiting> {
        self.tasks.pop_old().inspect(|task| self.bytes -= task.bytes())
    }

    fn count_in(&mut self, escrow: EscrowId, tasks: usize, level: Level, members: &mut MembersOf) {
        *self.escrows.entry(escrow).or_insert_with(|| {
            members.insert_escrow(escrow, level);
            0
        }) += tasks;
    }

    #[inline]
    fn count_out(&mut self, task: &Waiting, level: Level, members: &mut MembersOf) {
        let Some(escrow) = task.escrow() else { return };
        let tasks = self.escrows.get_mut(&escrow).expect("every member has been counted");
        *tasks -= 1;
        if *tasks == 0 {
            self.escrows.remove(&escrow);
            members.remove_escrow(escrow, level);
        }
    }
}

impl Levels {
    /// The rank of the task that should run next.
    pub fn best(&self) -> Option<Rank> {
        self.stacks.last_key_value().map(|(&(rank, _), _)| rank)
    }

    pub fn has(&self, level: Level) -> bool {
        self.stacks.contains_key(&level)
    }

    /// The best first.
    pub fn stacks(&self) -> impl ExactSizeIterator<Item = &Stack> {
        self.stacks.values().rev()
    }

    /// What `look` sees in each task after so many of some level. Each comes with its level, and its count in that.
    pub fn read_from<R>(
        &self,
        from: Option<(Level, usize)>,
        look: fn(&Waiting) -> R,
    ) -> impl Iterator<Item = (Level, usize, R)> {
        let (first, read) = from.unwrap_or((((i32::MIN, 0), None), 0));
        self.stacks.range(first..).flat_map(move |(&level, stack)| {
            let read = if level == first { read } else { 0 };
            stack.tasks.read_from(read, look).zip(read + 1..).map(move |(it, n)| (level, n, it))
        })
    }

    pub fn task_bytes(&self) -> usize {
        self.task_bytes
    }

    /// The memory that the tasks and their levels take.
    pub fn bytes(&self) -> usize {
        self.task_bytes + self.stacks.len() * FRONTIER_LEVEL_BYTES
    }

    /// How many tasks have a priority over `above`. It stops counting at `enough`.
    pub fn count(&self, above: i32, enough: usize) -> usize {
        let mut tasks = 0;
        for (&((priority, _), _), stack) in self.stacks.iter().rev() {
            if tasks >= enough || priority <= above {
                break;
            }
            tasks += stack.len();
        }
        tasks
    }

    pub fn push(&mut self, task: Waiting, members: &mut MembersOf) {
        let most_loose = if self.task_bytes < HUGE_BYTES { MAX_LOOSE } else { MAX_LOOSE_IF_HUGE };
        let level = (task.rank(), task.job.scope);
        let stack = self.grow(level, task.bytes(), members);
        task.escrow().inspect(|&escrow| stack.count_in(escrow, 1, level, members));
        stack.tasks.push(task, most_loose);
    }

    /// Adds some tasks that count for so many `bytes`, without unpacking them.
    pub fn push_pack(
        &mut self,
        (level, escrow): (Level, Option<EscrowId>),
        pack: Pack<Waiting>,
        bytes: usize,
        members: &mut MembersOf,
    ) {
        let stack = self.grow(level, bytes, members);
        escrow.inspect(|&escrow| stack.count_in(escrow, pack.len(), level, members));
        stack.tasks.push_pack(pack);
    }

    pub fn pop(&mut self, end: End, members: &mut MembersOf) -> Option<Waiting> {
        let level = match end {
            End::Next => *self.stacks.last_key_value()?.0,
            End::Spare => *self.stacks.range(((self.best()?.0, 0), None)..).next()?.0,
            End::Worst => *self.stacks.first_key_value()?.0,
            End::Of(level) => level,
        };
        let Entry::Occupied(mut stack) = self.stacks.entry(level) else { return None };
        let task = match end {
            End::Next | End::Of(_) => stack.get_mut().pop_newest()?,
            End::Spare | End::Worst => stack.get_mut().pop_old()?,
        };
        stack.get_mut().count_out(&task, level, members);
        if stack.get().len() == 0 {
            stack.remove();
            members.remove(level);
        }
        self.task_bytes -= task.bytes();
        Some(task)
    }

    /// Takes some of the members of void escrows out of a level. Further calls find them all.
    pub fn sift(
        &mut self,
        level: Level,
        is_void: impl Fn(EscrowId) -> bool,
        budget: &mut Budget,
        members: &mut MembersOf,
    ) -> Vec<Waiting> {
        let Some(stack) = self.stacks.get_mut(&level) else { return Vec::new() };
        let (void, seen) = stack.tasks.sift(|task| task.escrow().is_some_and(&is_void));
        budget.spend(seen.div_ceil(SIFTED_PER_UNIT), 0);
        void.iter().for_each(|task| stack.count_out(task, level, members));
        let bytes: usize = void.iter().map(Waiting::bytes).sum();
        (stack.bytes, self.task_bytes) = (stack.bytes - bytes, self.task_bytes - bytes);
        if stack.len() == 0 {
            self.take(level, members);
        }
        void
    }

    /// An older release did not count the members of escrows.
    pub fn recount(&mut self, members: &mut MembersOf) {
        for (&level, stack) in &mut self.stacks {
            let mut escrows = BTreeMap::new();
            let count = |task: &Waiting| {
                task.escrow().inspect(|&escrow| *escrows.entry(escrow).or_default() += 1);
            };
            stack.tasks.visit(count);
            escrows.keys().for_each(|&escrow| members.insert_escrow(escrow, level));
            stack.escrows = escrows;
        }
    }

    /// Takes out a whole level.
    pub fn take(&mut self, level: Level, members: &mut MembersOf) -> Option<Stack> {
        members.remove(level);
        let mut stack = self.stacks.remove(&level)?;
        std::mem::take(&mut stack.escrows)
            .into_keys()
            .for_each(|it| members.remove_escrow(it, level));
        self.task_bytes -= stack.bytes;
        Some(stack)
    }

    pub fn take_any(&mut self, members: &mut MembersOf) -> Option<Stack> {
        self.take(*self.stacks.last_key_value()?.0, members)
    }

    fn grow(&mut self, level: Level, bytes: usize, members: &mut MembersOf) -> &mut Stack {
        let stack = self.stacks.entry(level).or_insert_with(|| {
            members.insert(level);
            Stack::default()
        });
        (stack.bytes, self.task_bytes) = (stack.bytes + bytes, self.task_bytes + bytes);
        stack
    }
}

#[test]
fn members_that_an_older_release_has_queued_are_found_after_a_recount() {
    use allback_protocol::WorkerId;
    use allback_protocol::task::Kind;

    let (bank, mut levels) = (BankId::FIRST, Levels::default());
    let (mut ledger, born) = (allback_credit::Ledger::new(bank, 64), WorkerId { bank, serial: 0 });
    let mut task = super::task::Task::first(ledger.open(), Kind(0), Vec::new(), &[], born);
    _ = task.enter_escrow(ledger.open());
    let (job, queue, escrow) = (task.job(), ReadyQueue::default(), task.escrow().unwrap());
    let task = super::holdings::TaskHoldings::default().admit(task);
    let level = (task.rank(), None);
    let members = &mut MembersOf {
        scopes: &mut Members::default(),
        escrows: &mut EscrowMembers::default(),
        job,
        queue,
    };
    levels.grow(level, task.bytes(), members).tasks.push(task, MAX_LOOSE);

    levels.recount(members);
    assert_eq!(members.escrows.first(escrow), Some((job, queue, level)));
    assert_eq!(levels.sift(level, |_| true, &mut Budget::new(1), members).len(), 1);
    assert_eq!((members.escrows.len(), levels.bytes()), (0, 0));
}
