//! Checkpoints: a running task finishes, and its run goes on as that of the task which it has named.
//!
//! Both happen inside the cut that tells the bank. So no loan, hold or cancellation ever meets half a checkpoint:
//! until then it waits like a flush, and afterwards the run is that of an ordinary logged task.

use allback_protocol::TaskId;
use allback_sched::Outlets;

use super::{Held, Staging, State, Tasks, Then, ending_bytes};
use crate::{Call, Effects, Ticket};

/// One commit takes no more checkpoints after this much.
const COMMIT_BYTES: usize = 1 << 20;

pub(crate) struct Checkpoint {
    /// The task that takes the place of the running one.
    pub heir: Call,
    /// What the run has done so far, but for what is staged in parts.
    pub effects: Effects,
    pub ticket: Ticket,
}

/// A checkpoint that is in the commit which is being made.
pub(super) struct Saved {
    /// Where its heir is held.
    pub at: usize,
    /// The task that has finished, if its bank knew it.
    pub was: Option<TaskId>,
    pub ticket: Ticket,
}

impl Staging {
    /// Whether it is a checkpoint of which nothing is left to stage.
    pub(super) fn is_ripe_checkpoint(&self) -> bool {
        matches!(self.then, Then::Checkpoint(_))
            && self.children.is_empty()
            && self.emitted.is_empty()
    }
}

/// Puts the checkpoints that are ripe into the changes. A cut must follow at once.
pub(super) fn save_ripe(tasks: &mut Tasks) -> Vec<Saved> {
    let (mut saved, mut room) = (Vec::new(), COMMIT_BYTES);
    while room > 0
        && let Some(next) = tasks
            .staging
            .iter()
            .position(|it| it.is_ripe_checkpoint() && !tasks.is_frozen(it.parent))
        && let Some(Staging { parent: at, then: Then::Checkpoint(checkpoint), .. }) =
            tasks.staging.remove(next)
    {
        let Checkpoint { heir, mut effects, ticket } = *checkpoint;
        let made = heir.bytes() + effects.bytes() + effects.counters.bytes();
        room = room.saturating_sub(made + ending_bytes(&tasks.held[at].call));
        tasks.changes.bear(at, heir.bytes());

        // The run's slots, memory and limit are all filed under `at`. So it is the old task that moves.
        let task = &mut tasks.held[at];
        let (call, was) = (std::mem::replace(&mut task.call, heir), task.id.take());
        let old =
            Held { call, id: was, state: State::Ending, recheck: task.recheck.clone(), ..*task };
        let old = tasks.held.insert(old);
        tasks.finishing().finish(old, &mut effects, Outlets::NONE);
        saved.push(Saved { at, was, ticket });
    }
    saved
}
