//! How much of a worker a task needs, and how much workers have.
//!
//! Most tasks need one slot, and nothing is known of their memory. Any other is **large**: it takes several
//! slots, has been stopped for its memory, or may have crashed a worker. A large task is never lent, and never
//! stays with its parent. It waits at a bank until a worker has room for it.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::TaskId;
use crate::count::Count;
use crate::host::Shunned;
use crate::kind::Kind;

/// What a worker has, or the least that one must have to run a task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Size {
    /// Slots, besides the first.
    pub extra_slots: u16,
    /// Memory for tasks.
    pub memory_mib: u32,
}

impl Size {
    /// All of its slots.
    pub fn slots(self) -> u32 {
        1 + u32::from(self.extra_slots)
    }

    /// Whether it is no smaller than `other` in any way.
    pub fn covers(self, other: Size) -> bool {
        self.extra_slots >= other.extra_slots && self.memory_mib >= other.memory_mib
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", Count(self.slots().into(), "slot"))?;
        match self.memory_mib {
            0 => Ok(()),
            mib => write!(f, " and {mib} MiB of memory"),
        }
    }
}

/// What a task needs of its worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// The slots that its user gave it, and more memory than any worker has that it has outgrown alone.
    pub least: Size,
    /// How much memory to keep free for it. This is a guess, so a worker that has less runs it alone.
    pub reserved_mib: u32,
    /// How many of its runs were stopped for their memory.
    pub stops: u8,
    /// Whether it may have [crashed](crate::crash) a worker, and so needs the whole of one.
    pub is_suspect: bool,
}

impl Needs {
    /// Whether it needs more than any one slot.
    pub fn is_large(self) -> bool {
        self != Needs::default()
    }

    /// Whether it needs several slots, and is not known to need more of its worker.
    pub fn is_only_wide(self) -> bool {
        self.least.extra_slots > 0
            && self.least.memory_mib == 0
            && self.stops == 0
            && !self.is_suspect
    }

    /// Whether no other run may exist beside it on a worker of this size, even one that waits without a slot.
    pub fn is_alone_on(self, worker: Size) -> bool {
        self.is_suspect || self.reserved_mib >= worker.memory_mib
    }

    /// How many slots, and how many MiB, it takes of a worker of this size.
    pub fn part_of(self, worker: Size) -> (u32, u64) {
        match self.is_alone_on(worker) {
            true => (worker.slots(), worker.memory_mib.into()),
            false => (self.least.slots(), self.reserved_mib.into()),
        }
    }
}

/// The tasks that the same workers can run, and that so may wait in one queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Class {
    /// Their type.
    pub kind: Kind,
    /// If they are large, the least that their worker must have.
    pub size: Option<Size>,
    /// The hosts that their worker must not be on.
    #[serde(default)]
    pub shunned: Shunned,
}

impl From<Kind> for Class {
    fn from(kind: Kind) -> Class {
        Class { kind: kind.without_results(), size: None, shunned: Shunned::default() }
    }
}

/// For each type, the sizes of the largest workers that know it. One may have the most slots, and another the most memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes(BTreeSet<(Kind, Size)>);

impl Sizes {
    /// Whether one of those workers knows this kind, and has at least this size.
    pub fn fit(&self, kind: Kind, size: Size) -> bool {
        self.of(kind).any(|it| it.covers(size))
    }

    /// Those of one type.
    pub fn of(&self, kind: Kind) -> impl Iterator<Item = Size> {
        self.0.range((kind, Size::default())..).map_while(move |it| (it.0 == kind).then_some(it.1))
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = (Kind, Size)> {
        self.0.iter().copied()
    }
}

impl FromIterator<(Kind, Size)> for Sizes {
    fn from_iter<I: IntoIterator<Item = (Kind, Size)>>(workers: I) -> Sizes {
        let mut largest = Sizes::default();
        // From the top, so that a size comes after all that cover it.
        for (kind, size) in BTreeSet::from_iter(workers).into_iter().rev() {
            if !largest.fit(kind, size) {
                largest.0.insert((kind, size));
            }
        }
        largest
    }
}

/// What a worker says of its memory when it joins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Memory {
    /// How much its tasks may use together, if it can tell.
    pub limit_mib: Option<u32>,
    /// What the process before it was running, if the kernel has killed that for lack of memory.
    pub killed: Option<Box<Killed>>,
}

/// The largest run of a worker that the kernel has killed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Killed {
    /// That of the identity that had the task.
    pub nonce: u64,
    /// What the worker would have said, had it stopped the run in time.
    pub outgrowth: Outgrowth,
}

/// A run was stopped for its memory. As a rule that is no error of its task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outgrowth {
    /// The task.
    pub task: TaskId,
    /// How much to keep free for its next run.
    pub reserved_mib: u32,
    /// The worker's limit, if the task does not fit in that even alone in a new process.
    pub outgrown_mib: Option<u32>,
    /// Whether it is an error after all: the run was alone, and yet it is not known whether it or its machine is to blame.
    #[serde(default)]
    pub is_error: bool,
    /// Whether the run had named a task to take its place, should it be given up.
    pub is_replaceable: bool,
    /// One line that names the task, and says how much it had.
    pub reason: String,
}

#[test]
fn a_task_fits_only_if_one_worker_has_both_its_slots_and_its_memory() {
    let size = |extra_slots, memory_mib| Size { extra_slots, memory_mib };
    let (kind, other) = (Kind(2), Kind(4));
    let workers =
        [(kind, size(7, 10)), (kind, size(0, 90)), (kind, size(3, 10)), (other, size(9, 99))];
    let sizes = Sizes::from_iter(workers);
    assert_eq!(sizes.of(kind).count(), 2);
    assert!(sizes.fit(kind, size(7, 0)) && sizes.fit(kind, size(0, 90)));
    assert!(!sizes.fit(kind, size(1, 11)) && sizes.fit(other, size(1, 11)));
}
