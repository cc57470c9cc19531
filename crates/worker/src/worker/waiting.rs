//! Runs that wait for table bytes. They leave their slots meanwhile, so that no core idles for them.

use allback_protocol::link::Time;

use super::Worker;
use crate::Run;
use crate::tasks::State;

/// How many runs are out of their slots.
#[derive(Default)]
pub(super) struct Absent {
    /// All of them.
    runs: u32,
    /// Those that have their bytes. Each takes the next free slot, before any task that has not begun.
    returning: u32,
    /// Besides those: the runs that wait in their slots, because too many are out.
    seated: u32,
}

/// A run's right to return to a slot.
#[must_use = "the worker runs one task too many until this is given back"]
pub struct Leave {
    since: Time,
    is_seated: bool,
    has_bytes_since: Option<Time>,
}

/// After this long a run goes on without a slot. It may hold a lock that those in the slots wait for.
const MAX_WAIT_FOR_SLOT: Time = Time::from_secs(1);

impl Absent {
    /// Those that have no use for a slot yet.
    pub fn waiting(&self) -> u32 {
        self.runs - self.returning
    }

    /// Whether any run waits for bytes, in its slot or out of it.
    pub fn is_fetching(&self) -> bool {
        self.waiting() + self.seated > 0
    }
}

impl Worker {
    /// Frees the slot of a run that begins to wait for bytes, unless `limit` runs are out already.
    pub fn leave_slot(&mut self, limit: u32, now: Time) -> Leave {
        let is_seated = self.absent.runs >= limit;
        *if is_seated { &mut self.absent.seated } else { &mut self.absent.runs } += 1;
        Leave { since: now, is_seated, has_bytes_since: None }
    }

    /// Puts `run` back in a slot. If none is free, the next is kept for it: ask again when
    /// [`Worker::has_slot_to_return_to`], and now and then anyway.
    pub fn return_to_slot(&mut self, leave: Leave, run: &Run, now: Time) -> Result<(), Leave> {
        let has_bytes_since = leave.has_bytes_since.unwrap_or(now);
        if leave.is_seated {
            self.absent.seated -= 1;
        } else {
            self.absent.returning += u32::from(leave.has_bytes_since.is_none());
            let may_wait = now < has_bytes_since + MAX_WAIT_FOR_SLOT && !self.is_abandoned(run);
            if may_wait && !self.has_slot_to_return_to() {
                return Err(Leave { has_bytes_since: Some(has_bytes_since), ..leave });
            }
            self.absent.runs -= 1;
            self.absent.returning -= 1;
        }
        let tables = &self.tasks.held[run.0].call.tables;
        self.tasks.habits.time_wait(tables, has_bytes_since.saturating_sub(leave.since));
        // The wait says nothing of how long such tasks take, and so of how much work waits here.
        if let State::Running { since } = &mut self.tasks.held[run.0].state {
            *since = now.min(*since + now.saturating_sub(leave.since));
        }
        Ok(())
    }

    /// How many runs have left their slots. Each keeps its thread meanwhile.
    pub fn out_of_slots(&self) -> u32 {
        self.absent.runs
    }

    /// Whether a run that has its bytes can go on now.
    pub fn has_slot_to_return_to(&self) -> bool {
        self.absent.returning > 0 && self.tasks.running < self.timing.slots() + self.absent.runs
    }
}
