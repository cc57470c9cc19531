//! Runs that wait for table bytes. They leave their slots meanwhile, so that no core idles for them.

use allback_protocol::link::Time;

use super::Worker;

use crate::{Leave, Run};

impl Worker {
    /// Frees the slot of a run that begins to wait for bytes, unless `limit` runs are out already.
    pub fn leave_slot(&mut self, limit: u32, now: Time) -> Leave {
        self.slots.leave(limit, now)
    }

    /// Puts `run` back in a slot. If none is free, the next is kept for it: ask again when
    /// [`Worker::has_slot_to_return_to`], and now and then anyway.
    pub fn return_to_slot(&mut self, leave: Leave, run: &Run, now: Time) -> Result<(), Leave> {
        let (counts, is_abandoned) =
            ((self.tasks.running(), self.timing.slots()), self.is_abandoned(run));
        let (left_at, has_bytes_since) = self.slots.come_back(leave, counts, is_abandoned, now)?;
        self.tasks.time_wait(run, has_bytes_since.saturating_sub(left_at));
        // The wait says nothing of how long such tasks take, and so of how much work waits here.
        self.tasks.move_start(run, |since| now.min(since + now.saturating_sub(left_at)));
        Ok(())
    }

    /// How many runs have left their slots. Each keeps its thread meanwhile.
    pub fn out_of_slots(&self) -> u32 {
        self.slots.out()
    }

    /// Whether a run that has its bytes can go on now.
    pub fn has_slot_to_return_to(&self) -> bool {
        self.slots.has_room_to_return(self.tasks.running(), self.timing.slots())
    }
}
