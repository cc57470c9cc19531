//! Runs that wait for table bytes. They leave their slots meanwhile, so that no core idles for them.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::task::Place;

use super::Worker;

use crate::{Leave, Run};

/// For how long a run may keep its slot while it waits for a table's home. An election takes less.
const SEATED_PATIENCE: Duration = Duration::from_secs(3);

impl Worker {
    /// Frees the slot of a run that begins to wait for bytes, unless `limit` runs are out already.
    pub fn leave_slot(&mut self, limit: u32, now: Time) -> Leave {
        self.slots.leave(limit, now)
    }

    /// The wait of `run` is for a table's home, which may be down for any time. If it could not leave
    /// its slot, it is soon abandoned instead, and its task runs again without blame.
    pub fn await_home(&mut self, run: &Run, leave: &Leave, now: Time) {
        if leave.keeps_slot() {
            self.seated_for_homes.insert(run.0, now + SEATED_PATIENCE);
        }
    }

    pub(super) fn unseat_overdue_runs(&mut self, now: Time) {
        // Without a lease no other task could start. And the run may only wait for this worker's own bank.
        if !self.has_lease(now) {
            return self.seated_for_homes.values_mut().for_each(|it| *it = now + SEATED_PATIENCE);
        }
        let overdue = self.seated_for_homes.iter().filter(|(_, until)| now >= **until);
        for at in Vec::from_iter(overdue.map(|(&at, _)| at)) {
            self.away_key = self.away_key.wrapping_add(1);
            self.restart_at(&Run(at), Place::Away(self.away_key), now);
        }
    }

    /// Puts `run` back in a slot. If none is free, the next is kept for it: ask again when
    /// [`Worker::has_slot_to_return_to`], and now and then anyway.
    pub fn return_to_slot(&mut self, leave: Leave, run: &Run, now: Time) -> Result<(), Leave> {
        self.seated_for_homes.remove(&run.0);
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
