//! Tasks and their effects as a worker holds them: with handles, where the wire has table ids.

use std::time::Duration;

use allback_protocol::bound::Bound;
use allback_protocol::limits::{FRONTIER_SHARE_BYTES, FRONTIER_TASK_BYTES};
use allback_protocol::mark::{Mark, RunMarks};
use allback_protocol::task::{Counters, Label, Output, Place, Spawn, TableIds, Tally};
use smallvec::SmallVec;

use crate::Handle;

/// The tables that a payload refers to.
pub type Handles = SmallVec<[Handle; 2]>;

/// A user's value, encoded. A small one needs no allocation.
///
/// No larger, because a [`Call`] is moved several times a task and `memcpy` starts at 128 bytes.
pub type Payload = SmallVec<[u8; 24]>;

/// Everything needed to run a task.
#[derive(Clone, Debug)]
pub struct Call {
    /// What it is.
    pub label: Label,
    /// Drawn as it was spawned.
    pub mark: Mark,
    /// Where it should run.
    pub place: Place,
    /// The tables that it refers to.
    pub tables: Handles,
    /// The user's value.
    pub payload: Payload,
}

/// A result.
#[derive(Debug)]
pub struct Emitted {
    /// The tables that it refers to.
    pub tables: Handles,
    /// The user's value, encoded.
    pub payload: Vec<u8>,
    /// If it is an [offer](crate::Sending::offer), the bound that it justifies.
    pub bound: Option<Box<Bound>>,
}

/// What a run has made. It counts if the run finishes, and is dropped otherwise.
#[derive(Debug, Default)]
pub struct Effects {
    /// Its children.
    pub children: Vec<Call>,
    /// Its results.
    pub emitted: Vec<Emitted>,
    /// What it counted.
    pub counters: Counters,
    /// How many tasks it finished, and how deep. A thread may run several as one.
    pub tally: Tally,
    /// What it changes the sums by. The worker adds the marks of `children` when it is given them.
    pub marks: RunMarks,
    /// How long a thread was busy with it, if that is known: waiting for the state must not count.
    pub took: Option<Duration>,
    /// Whether it cancelled its scope.
    pub cancels: bool,
    /// Whether it has [sent others ahead](crate::Sending::send_ahead), which count only with these.
    pub has_sent_ahead: bool,
}

impl Call {
    /// Roughly its size in a commit.
    #[inline]
    pub fn bytes(&self) -> usize {
        encoded_bytes(&self.payload, self.tables.len())
    }

    /// About what it counts toward its bank's frontier.
    #[inline]
    pub(crate) fn frontier_bytes(&self) -> usize {
        FRONTIER_TASK_BYTES + self.payload.len() + FRONTIER_SHARE_BYTES * self.tables.len()
    }

    pub(crate) fn spawn(&self) -> Spawn<'_> {
        Spawn {
            label: self.label,
            mark: self.mark,
            place: self.place,
            tables: ids(&self.tables),
            payload: &self.payload,
        }
    }
}

impl Emitted {
    /// Roughly its size in a commit.
    pub fn bytes(&self) -> usize {
        encoded_bytes(&self.payload, self.tables.len())
    }

    pub(crate) fn into_output(self) -> Output {
        Output { tables: ids(&self.tables), payload: self.payload, bound: self.bound }
    }
}

impl Effects {
    /// Roughly their size in a commit.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.children.iter().map(Call::bytes).chain(self.emitted.iter().map(Emitted::bytes)).sum()
    }

    /// The tables that they name, some more than once.
    #[inline]
    pub(crate) fn tables(&self) -> impl Iterator<Item = &Handle> + Clone {
        let of_results = self.emitted.iter().flat_map(|result| &result.tables);
        self.children.iter().flat_map(|child| &child.tables).chain(of_results)
    }

    /// Whether they would change nothing.
    pub fn is_empty(&self) -> bool {
        let has_counted = self.counters.iter().next().is_some();
        let has_emitted = !self.emitted.is_empty() || self.has_sent_ahead;
        self.children.is_empty() && !has_emitted && !has_counted && !self.cancels
    }

    /// Counts one more task, of this depth, as finished. `mark` must have come with the payload that ran.
    #[inline]
    pub fn count_task(&mut self, depth: u32, mark: Mark) {
        self.marks.own -= mark;
        self.tally.finished += 1;
        self.tally.max_depth = self.tally.max_depth.max(depth);
    }

    /// Takes out the last child, for the same thread to run. It must be in its parent's scope.
    pub fn take_child(&mut self) -> Option<Call> {
        self.children.pop().inspect(|child| self.marks.own += child.mark)
    }

    /// Moves all of `later` into these.
    #[inline(always)] // Part of every tiny task.
    pub fn absorb(&mut self, later: &mut Effects) {
        if !later.children.is_empty() || !later.emitted.is_empty() {
            self.children.append(&mut later.children);
            self.emitted.append(&mut later.emitted);
        }
        self.counters.merge(&later.counters);
        self.tally.merge(later.tally);
        self.marks += later.marks;
        self.took = later.took;
        self.cancels |= later.cancels;
        debug_assert!(!later.has_sent_ahead, "such a run is no part of a burst");
        later.clear_counts();
    }

    /// Empties them, and keeps their memory.
    #[inline]
    pub fn clear(&mut self) {
        self.children.clear();
        self.emitted.clear();
        self.clear_counts();
    }

    #[inline]
    fn clear_counts(&mut self) {
        self.counters.clear();
        self.marks = RunMarks::default();
        (self.tally, self.took, self.cancels, self.has_sent_ahead) = Default::default();
    }
}

/// A run that flushes or sends something ahead keeps its slot for this long. On a busy worker it takes up to a
/// second to get one back, which a run that sends hundreds of times cannot afford each time.
pub const IN_SLOT_PATIENCE: Duration = Duration::from_millis(250);

pub(crate) fn ids(handles: &[Handle]) -> TableIds {
    handles.iter().map(Handle::table).collect()
}

#[inline]
pub(crate) fn encoded_bytes(payload: &[u8], tables: usize) -> usize {
    32 + payload.len() + 10 * tables
}

#[test]
fn a_call_is_moved_without_memcpy() {
    assert!(size_of::<Call>() <= 128, "{} bytes", size_of::<Call>());
}
