//! Tasks and what they produce, as a worker and its bank tell each other of them.

use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;

use crate::bound::Bound;
pub use crate::counters::{Counter, Counters};
use crate::escrow::Enclosure;
use crate::goal::GoalKey;
pub use crate::kind::Kind;
use crate::mark::Mark;
use crate::scope::Role;
use crate::size::Needs;
use crate::{AccountId, EscrowId, JobId, ScopeId, TableId, WorkerId};

/// The tables that a task or result refers to. Its payload names them by their index here.
pub type TableIds = SmallVec<[TableId; 2]>;

/// All that the runtime knows of a task besides its payload and its tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The job that it belongs to.
    pub job: JobId,
    /// The innermost scope that it is in, if any.
    pub scope: Option<ScopeId>,
    /// The innermost [escrow](crate::escrow) that it is in, if any. Only a bank changes that.
    #[serde(default)]
    pub escrow: Option<EscrowId>,
    /// How it is in that escrow.
    #[serde(default, alias = "has_own_scope")]
    pub enclosure: Enclosure,
    /// Its type.
    pub kind: Kind,
    /// How many ancestors it has.
    pub depth: u32,
    /// Within a job, higher runs first. It is the [`rank`] of what the user gave.
    pub priority: i32,
    /// Which part of its job it is in.
    pub family: Family,
    /// How many slots it takes besides the first. Its children do not inherit that.
    #[serde(default)]
    pub extra_slots: u16,
}

/// One of up to 16 parts into which a job's first forks divide it. Tasks inherit it.
///
/// Nothing else tells a long line from a wide subtree beside it, until it has become the deeper of the two.
/// The number is the path from the job's first task, in binary, behind a leading 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Family(u8);

impl Family {
    /// The whole job.
    pub const FIRST: Family = Family(1);
    /// Every [index](Family::index) is less.
    pub const INDEXES: usize = 32;

    /// The family of the `nth` of so many `children`, whose parent has this one.
    pub fn of_child(self, nth: usize, children: usize) -> Family {
        let room = self.0.leading_zeros().saturating_sub(3);
        let bits = children.next_power_of_two().ilog2().min(room);
        Family(self.0 << bits | ((nth << bits) / children) as u8)
    }

    /// Its place in an array.
    pub fn index(self) -> usize {
        usize::from(self.0) % Family::INDEXES
    }
}

impl Default for Family {
    fn default() -> Self {
        Family::FIRST
    }
}

/// Turns a user's priority into a label's. It keeps their order, to 24 significant bits, and 0 stays 0.
#[inline(always)] // Part of every tiny task.
pub fn rank(priority: f64) -> i32 {
    let size = if priority.is_nan() { 0 } else { (priority as f32).abs().to_bits() as i32 };
    if priority < 0.0 { -size } else { size }
}

/// The user's priority that has this [`rank`].
pub fn unrank(rank: i32) -> f64 {
    f64::from(f32::from_bits(rank.unsigned_abs())).copysign(rank.into())
}

impl Label {
    /// That of a job's first task.
    pub const fn first(job: JobId, kind: Kind) -> Label {
        Label {
            job,
            scope: None,
            escrow: None,
            enclosure: Enclosure::NONE,
            kind,
            depth: 0,
            priority: 0,
            family: Family::FIRST,
            extra_slots: 0,
        }
    }

    /// Its job, scope and escrow. It has a share of each, and is dropped if any is cancelled.
    #[inline]
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        [Some(self.job), self.scope, self.escrow].into_iter().flatten()
    }

    /// Where its counts go.
    #[inline]
    pub fn route_of_counts(&self) -> Route {
        (self.job, self.escrow)
    }

    /// Where its results and marks go. A scope inside its escrow need not wait for that.
    #[inline]
    pub fn route_of_results(&self) -> Route {
        (self.recipient(), self.escrow.filter(|_| !self.enclosure.has_own_scope()))
    }

    /// The account that gets the task's results: its scope, or else its job.
    pub fn recipient(&self) -> AccountId {
        self.scope.unwrap_or(self.job)
    }
}

/// The job or scope that a report is for, and the escrow in which it waits first.
pub type Route = (AccountId, Option<EscrowId>);

/// Where a task should run. It is a wish: if that worker is gone or swamped, another runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// On its parent's worker, unless others are short of work.
    Anywhere,
    /// On the worker that the key maps to. Equal keys meet while the same workers are up.
    Key(u64),
    /// On another worker than its parent's: that of the key, if it is another. Deep in a job it may be one of the
    /// parent's bank instead, which is far quicker to reach. Use `Key` for tasks that should meet.
    Away(u64),
    /// The task is the continuation of a new scope, made of the children that follow it.
    #[doc(hidden)]
    After(Members),
    /// On the worker that it was [passed](crate::summary::Pass) to.
    #[doc(hidden)]
    With(WorkerId),
    /// What `Key` becomes for a task that may read a large table. Only the key's worker can tell what
    /// moving it would cost, so it goes there however much waits.
    #[doc(hidden)]
    Reader(u64),
    /// A reader, on the worker that it was dealt to.
    #[doc(hidden)]
    Beside(WorkerId),
    /// The task's scope waits for the shared goal of this key, so many times. The task runs only if that is new.
    #[doc(hidden)]
    Wait(GoalKey, Role, u32),
    /// The task is a goal. It goes to the bank that owns its key, and runs only if it is the first.
    #[doc(hidden)]
    Once(GoalKey),
    /// The task was [recalled](crate::message::FromBank::Recall), and goes back to be parked.
    #[doc(hidden)]
    Parked,
    /// On the worker that has this key, however much waits there.
    #[doc(hidden)]
    Sticky(StickyKey),
}

/// A hash of a sticky task's key. Keys that have the same one merely share a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StickyKey(pub u32);

impl StickyKey {
    /// That of a user's key. It is stored, so it must be the same in every build.
    pub fn of(key: u64) -> StickyKey {
        StickyKey(crate::fleet::mix(key) as u32)
    }
}

impl Place {
    /// The place of a task that is sticky as well. A goal cannot be.
    #[doc(hidden)]
    pub fn stuck_to(self, key: StickyKey) -> Option<Place> {
        match self {
            Place::After(members) => Some(Place::After(Members { sticky: Some(key), ..members })),
            _ => (!self.is_goal()).then_some(Place::Sticky(key)),
        }
    }

    /// Its key, if the task is sticky.
    #[doc(hidden)]
    #[inline]
    pub fn sticky(self) -> Option<StickyKey> {
        match self {
            Place::Sticky(key) => Some(key),
            Place::After(members) => members.sticky,
            _ => None,
        }
    }

    /// Whether the task must go to a certain bank, and may be dropped there as a duplicate.
    #[doc(hidden)]
    #[inline]
    pub fn is_goal(self) -> bool {
        matches!(self, Place::Once(_) | Place::Wait(..))
    }
}

/// Fetching a table of this size takes longer than a keyed task is otherwise made to wait.
pub const LARGE_TABLE_BYTES: u64 = 3_000_000;

/// The children after a continuation that are in its scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Members {
    /// How many they are, with those in nested scopes.
    pub count: u32,
    /// The sum with which the scope begins. The worker fills it in.
    pub marks: Mark,
    /// The key of their continuation, if that is sticky.
    pub sticky: Option<StickyKey>,
    /// If so, they are in a new [escrow](crate::escrow) instead, and the task before them is its understudy.
    pub is_escrow: bool,
    /// What that escrow counts for, toward the bound on those that are nested.
    pub weight: u8,
}

impl Members {
    /// So many, whose marks have yet to be added up.
    pub const fn new(count: u32) -> Members {
        Members { count, marks: Mark::ZERO, sticky: None, is_escrow: false, weight: 0 }
    }
}

impl<'de> Deserialize<'de> for Members {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Members, D::Error> {
        /// A bank that was stopped before tasks had marks has stored only the count.
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Stored {
            Count(u32),
            Fields {
                count: u32,
                marks: Mark,
                sticky: Option<StickyKey>,
                #[serde(default)]
                is_escrow: bool,
                #[serde(default)]
                weight: u8,
            },
        }

        let (count, marks, sticky, is_escrow, weight) = match from.is_human_readable() {
            false => Deserialize::deserialize(from)?,
            true => match Stored::deserialize(from)? {
                Stored::Count(count) => (count, Mark::ZERO, None, false, 0),
                Stored::Fields { count, marks, sticky, is_escrow, weight } => {
                    (count, marks, sticky, is_escrow, weight)
                }
            },
        };
        Ok(Members { count, marks, sticky, is_escrow, weight })
    }
}

/// A task on its way to the bank.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spawn<'a> {
    /// What it is.
    pub label: Label,
    /// Drawn as it was spawned.
    pub mark: Mark,
    /// Where it should run.
    pub place: Place,
    /// The tables of which it needs a share.
    pub tables: TableIds,
    /// The user's value, encoded.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

/// A task on its way from the bank to a worker. Its shares stay at the bank.
#[derive(Debug, Serialize, Deserialize)]
pub struct Delivery<'a> {
    /// What it is.
    pub label: Label,
    /// Drawn as it was spawned.
    pub mark: Mark,
    /// Why it is at this worker.
    pub tie: Tie,
    /// Whether its parent ran on another worker.
    pub moved: bool,
    /// What it needs of its worker, if it is [large](crate::size).
    pub needs: Option<Needs>,
    /// How many of its runs were [hindered](crate::commit::Hindrance), up to 255.
    pub hindered: u8,
    /// Whether it has been given up, and runs only to name the task that takes its place.
    pub is_given_up: bool,
    /// The [version](crate::commit::Commit::flushed) under which an earlier run has flushed, if any has.
    pub flushed_as: Option<u32>,
    /// Whether it has failed so often that it should run where its bank has aimed it.
    pub keeps_failing: bool,
    /// Whether its run must open no [escrow](crate::escrow), and so wait for its tables to be saved.
    pub puts_wait: bool,
    /// The serial number under which the worker has [claimed](crate::loan::Claim) it, if it has.
    pub claim: Option<u64>,
    /// The tables of which it holds a share.
    pub tables: TableIds,
    /// The user's value, encoded.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

/// What ties a task to the worker that has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tie {
    /// Any other would do as well.
    #[default]
    None,
    /// It came for its key.
    Key,
    /// It came as a [reader](Place::Reader).
    Reader,
    /// It is [sticky](Place::Sticky). If the worker gave it up, the bank would only send it back.
    Sticky,
}

impl From<Label> for Delivery<'_> {
    /// A task without payload or tables, to which nothing has happened yet.
    fn from(label: Label) -> Self {
        let (mark, tie, moved, needs, hindered) = Default::default();
        let (is_given_up, flushed_as, claim, tables, payload) = Default::default();
        Delivery {
            label,
            mark,
            tie,
            moved,
            needs,
            hindered,
            is_given_up,
            flushed_as,
            keeps_failing: false,
            puts_wait: false,
            claim,
            tables,
            payload,
        }
    }
}

/// One result of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Output {
    /// The tables that it refers to.
    pub tables: TableIds,
    /// The user's value, encoded.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
    /// If it is no ordinary result but an offer, the bound that it justifies.
    pub bound: Option<Box<Bound>>,
}

/// What the runtime counts for every job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Tasks finished, each once however often it ran.
    pub finished: u64,
    /// Those of them that a bank logged. The rest began and ended between two commits.
    pub logged: u64,
    /// Those of them that ran on another worker than their parent.
    pub moved: u64,
    /// How often a task was taken back from a fenced worker, or retried after an error.
    pub requeued: u64,
    /// Tasks that went over their time limit or were given up, and were replaced.
    pub replaced: u32,
    /// The depth of the deepest finished task. The first task has depth 0.
    pub max_depth: u32,
}

impl Tally {
    /// Adds `other` to this.
    #[inline]
    pub fn merge(&mut self, other: Tally) {
        self.finished = self.finished.saturating_add(other.finished);
        self.logged = self.logged.saturating_add(other.logged);
        self.moved = self.moved.saturating_add(other.moved);
        self.requeued = self.requeued.saturating_add(other.requeued);
        self.replaced = self.replaced.saturating_add(other.replaced);
        self.max_depth = self.max_depth.max(other.max_depth);
    }
}

/// What the tasks of one job or scope counted and emitted. Counts always go to the job.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// The job or scope.
    pub account: AccountId,
    /// The escrow in which it must wait first.
    pub escrow: Option<EscrowId>,
    /// The marks of the tasks that began in it, less those of the tasks that finished.
    pub marks: Mark,
    /// The runtime's counts.
    pub tally: Tally,
    /// The user's counts.
    pub counters: Counters,
    /// The results.
    pub outputs: Vec<Output>,
    /// If one of them cancelled the scope: how many results there were when the first to do so had finished.
    pub cancels: Option<usize>,
    /// Where the results of all that cancelled it are, in order.
    pub of_cancellers: Vec<std::ops::Range<usize>>,
}

impl Report {
    /// A report with nothing in it yet.
    pub fn empty(account: AccountId) -> Report {
        Report::along((account, None))
    }

    /// The same, for any route.
    pub fn along((account, escrow): Route) -> Report {
        let (marks, tally, counters, outputs, of_cancellers) = Default::default();
        Report { account, escrow, marks, tally, counters, outputs, cancels: None, of_cancellers }
    }
}

#[test]
fn ranks_are_in_the_order_of_their_priorities() {
    let priorities = [f64::NEG_INFINITY, -3.0, -0.25, 0.0, 1e-30, 0.5, 1.0, 16777215.0, 16777216.0];
    assert!(priorities.map(rank).is_sorted_by(|a, b| a < b));
    assert_eq!([0.0, -0.0, f64::NAN].map(rank), [0; 3]);
}
