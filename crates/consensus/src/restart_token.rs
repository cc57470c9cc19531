//! What lets a process take over the id of the one before it.

use serde::{Deserialize, Serialize};

use crate::configuration::Id;
use crate::{Position, Saved, Term};

/// All that a process has vouched for.
///
/// It must be kept where nothing can roll it back, such as in the machine's memory, and be brought up
/// to date before any output or message leaves. A process that finds it, and a disk that still has
/// the entry that it names, has forgotten nothing: to the other replicas it was merely paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartToken {
    pub(crate) id: Id,
    pub(crate) lineage: u64,
    pub(crate) term: Term,
    pub(crate) vote: Id,
    /// The term of the last roll call that it answered.
    pub(crate) promised: Term,
    /// The end of the log on disk.
    pub(crate) last: Position,
    /// The snapshot that is being written in the place of that log.
    pub(crate) installing: Option<Position>,
}

impl RestartToken {
    /// Whether the disk has lost nothing. It may have more, from a write that was under way.
    pub(crate) fn fits(&self, saved: &Saved) -> bool {
        let snapshot = saved.snapshot.as_ref();
        // A snapshot is committed. So whatever it lacks of an older term can never be.
        let is_covered = |at: Position| {
            at >= self.last
                || at.index > self.last.index
                || self.installing.is_some_and(|installing| at >= installing)
        };
        saved.lineage() == Some(self.lineage)
            && (snapshot.is_some_and(|snapshot| is_covered(snapshot.position))
                || saved.entries.iter().any(|entry| entry.position == self.last))
    }
}
