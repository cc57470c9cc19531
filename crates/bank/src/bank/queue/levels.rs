//! The tasks of one job that wait in memory, in the order in which they should run.
//!
//! That is highest priority first, and then deepest first, which keeps the frontier small.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::limits::FRONTIER_LEVEL_BYTES;
use allback_protocol::pack::{MAX_LOOSE, Pack, Pile};
use allback_protocol::{BankId, JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::ready_queue::ReadyQueue;
use crate::bank::tasks::task::Waiting;

/// A job with so many bytes keeps only a few tasks of each level unpacked. With thousands of priorities it
/// would otherwise take three times the memory, and all its levels would grow in the same moment.
const HUGE_BYTES: usize = 16 << 20;
const MAX_LOOSE_IF_HUGE: usize = 32;

/// A priority and a depth. Of one job's tasks, that with the highest runs first.
pub(crate) type Rank = (i32, u32);

/// What the tasks that wait together have in common.
pub(crate) type Level = (Rank, Option<ScopeId>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Levels {
    /// None is empty.
    stacks: BTreeMap<Level, Stack>,
    task_bytes: usize,
}

/// The tasks of one level.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stack {
    tasks: Pile<Waiting>,
    bytes: usize,
}

/// Which task to take.
#[derive(Clone, Copy)]
pub(crate) enum End {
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
pub(crate) struct Members(BTreeSet<(ScopeId, JobId, ReadyQueue, Rank)>);

/// Where the levels of one job in one queue are entered.
pub(crate) struct MembersOf<'a>(&'a mut Members, JobId, ReadyQueue);

impl Members {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn of(&mut self, job: JobId, queue: ReadyQueue) -> MembersOf<'_> {
        MembersOf(self, job, queue)
    }

    /// Names one of the levels of `scope`, and each only once.
    pub fn pop(&mut self, scope: ScopeId) -> Option<(JobId, ReadyQueue, Rank)> {
        let least = (scope, JobId::new(BankId::FIRST, 0), ReadyQueue::default(), (i32::MIN, 0));
        let &(_, job, queue, rank) = self.0.range(least..).next().filter(|it| it.0 == scope)?;
        self.0.remove(&(scope, job, queue, rank));
        Some((job, queue, rank))
    }
}

impl MembersOf<'_> {
    fn insert(&mut self, (rank, scope): Level) {
        let MembersOf(Members(all), job, queue) = self;
        all.extend(scope.map(|scope| (scope, *job, *queue, rank)));
    }

    fn remove(&mut self, (rank, scope): Level) {
        let MembersOf(Members(all), job, queue) = self;
        scope.inspect(|&scope| _ = all.remove(&(scope, *job, *queue, rank)));
    }
}

impl Stack {
    /// Of tasks that count for so many `bytes` together.
    pub fn of(pack: Pack<Waiting>, bytes: usize) -> Stack {
        let mut tasks = Pile::default();
        if !pack.is_empty() {
            tasks.push_pack(pack);
        }
        Stack { tasks, bytes }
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
        self.grow((task.rank(), task.job.scope), task.bytes(), members).push(task, most_loose);
    }

    /// Adds some tasks that count for so many `bytes`, without unpacking them.
    pub fn push_pack(
        &mut self,
        level: Level,
        pack: Pack<Waiting>,
        bytes: usize,
        members: &mut MembersOf,
    ) {
        self.grow(level, bytes, members).push_pack(pack);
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
        if stack.get().len() == 0 {
            stack.remove();
            members.remove(level);
        }
        self.task_bytes -= task.bytes();
        Some(task)
    }

    /// Takes out a whole level.
    pub fn take(&mut self, level: Level, members: &mut MembersOf) -> Option<Stack> {
        members.remove(level);
        self.stacks.remove(&level).inspect(|stack| self.task_bytes -= stack.bytes)
    }

    pub fn take_any(&mut self, members: &mut MembersOf) -> Option<Stack> {
        self.take(*self.stacks.last_key_value()?.0, members)
    }

    fn grow(&mut self, level: Level, bytes: usize, members: &mut MembersOf) -> &mut Pile<Waiting> {
        let stack = self.stacks.entry(level).or_insert_with(|| {
            members.insert(level);
            Stack::default()
        });
        (stack.bytes, self.task_bytes) = (stack.bytes + bytes, self.task_bytes + bytes);
        &mut stack.tasks
    }
}
