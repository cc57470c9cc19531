//! The tasks that lack a slot, and the idle slots that could run them. It is all hints, and no verdict rests on it.

use serde::{Deserialize, Serialize};

use crate::WorkerId;
use crate::task::Kind;

/// No list of backlogs or of openings is longer.
pub const MAX_LISTED: usize = 1024;

/// What a task asks of the worker that runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Requirement {
    /// Its type, [without results](Kind::without_results).
    pub kind: Kind,
    /// How many slots it takes besides the first.
    pub extra_slots: u16,
}

impl Requirement {
    /// How many slots it takes.
    pub fn slots(self) -> u32 {
        1 + u32::from(self.extra_slots)
    }
}

/// The tasks with one requirement that wait on a worker for a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// What they require.
    pub of: Requirement,
    /// How many they are.
    pub tasks: u32,
    /// How many of them would do as well on another worker.
    pub movable: u32,
}

/// Asks for waiting tasks to go to a worker that has idle slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Which tasks.
    pub of: Requirement,
    /// At most so many.
    pub tasks: u32,
    /// Who is to have them.
    pub to: WorkerId,
}
