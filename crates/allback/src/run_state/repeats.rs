//! The waits that a run makes again in one scope. They go to the bank as one, with their number.
//!
//! Otherwise each would take its task to its job's home after the run, while nothing else ran.

use allback_protocol::goal::GoalKey;
use allback_protocol::limits::{Limit, MAX_CHILDREN_BYTES};
use allback_protocol::scope::Role;
use allback_protocol::task::Place;
use allback_worker::Call;
use rustc_hash::FxHashMap;

use crate::Error;

/// They take some tens of megabytes.
const MOST_GOALS: usize = 1 << 20;
/// What is held cannot be sent ahead, and may have to travel after the run. So beyond this no more waits are.
const MOST_HELD_BYTES: usize = 8 << 20;
/// A loop that waits without end is stopped, though no sooner than one that spawns.
const MOST_TIMES: u32 = (MAX_CHILDREN_BYTES / 32) as u32;

/// The first wait for a goal is a child like any other, and may be sent ahead. The second is held back here until
/// its scope has been filled, and stands for all later ones too.
#[derive(Default)]
pub(crate) struct Repeats {
    /// Each with the place of its second in `held`.
    waits: FxHashMap<(GoalKey, Role), Option<u32>>,
    held: Vec<Call>,
    /// The size of their tasks.
    held_bytes: usize,
}

/// How often a scope had made a wait before.
pub(crate) enum Made {
    Never,
    Once,
    /// It has been added to the one that is held.
    Oftener,
}

impl Repeats {
    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waits.len() >= MOST_GOALS
    }

    pub fn has_room(&self) -> bool {
        self.held_bytes < MOST_HELD_BYTES
    }

    /// Counts a wait whose task has this `priority`, if one is held that can stand for it.
    pub fn count(&mut self, key: GoalKey, role: Role, priority: i32) -> Result<Made, Error> {
        let Some(&held) = self.waits.get(&(key, role)) else { return Ok(Made::Never) };
        let Some(call) = held.map(|at| &mut self.held[at as usize]) else { return Ok(Made::Once) };
        let Place::Wait(.., times @ ..MOST_TIMES) = &mut call.place else {
            return Err(Error::OverLimit(Limit::Children));
        };
        *times += 1;
        call.label.priority = call.label.priority.max(priority);
        Ok(Made::Oftener)
    }

    /// Call this only once the wait is a child. That ends a burst, which must not go on while any is held.
    pub fn note_first(&mut self, key: GoalKey, role: Role) {
        self.waits.insert((key, role), None);
    }

    /// Takes the second wait for a goal.
    pub fn hold(&mut self, key: GoalKey, role: Role, wait: Call) {
        self.waits.insert((key, role), Some(self.held.len() as u32));
        self.held_bytes += wait.payload.len();
        self.held.push(wait);
    }

    pub fn into_held(self) -> Vec<Call> {
        self.held
    }
}
