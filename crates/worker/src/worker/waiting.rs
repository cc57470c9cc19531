//! Runs that wait for table bytes. They leave their slots meanwhile, so that no core idles for them.
//!
//! Each keeps a thread, so only so many can. The others are **seated**: they wait in their slots. What they wait for
//! may be down for any time, or need a task that has no slot. So a seated run that gets nowhere is handed back.

use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::link::Time;

use super::Worker;

use crate::tasks::State;
use crate::{IN_SLOT_PATIENCE, Leave, Run};

/// For how long a seated run may get nowhere, unless others of its job rest already. An election takes less.
const SEATED_PATIENCE: Duration = Duration::from_secs(3);

/// What a run waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WaitsFor {
    /// An answer that may need a table's home.
    Home,
    /// A read or a save, which may take any time while its bytes move.
    Table(TableId),
}

impl Worker {
    /// Frees the slot of a run that begins to wait for bytes, unless `limit` runs are out already.
    pub fn leave_slot(&mut self, limit: u32, now: Time) -> Leave {
        self.slots.leave(limit, now)
    }

    /// Says what `run` waits for, so that it can be [unseated](Worker::unseat_runs) if it has kept its slot.
    pub fn note_wait(&mut self, run: &Run, leave: &Leave, what: WaitsFor, now: Time) {
        if leave.keeps_slot() {
            self.seats.insert(run.0, (what, now));
        }
    }

    /// A put has given up the table `old`, and goes on with `new`.
    pub fn note_put_anew(&mut self, old: TableId, new: TableId) {
        let of_old = self.seats.values_mut().filter(|(what, _)| *what == WaitsFor::Table(old));
        of_old.for_each(|(what, _)| *what = WaitsFor::Table(new));
    }

    /// Abandons the seated runs that have long got nowhere, and hands their tasks back without blame.
    /// Call it with every timeout. A table `is_obstructed` while none of its bytes can move.
    pub fn unseat_runs(&mut self, is_obstructed: impl Fn(TableId) -> bool, now: Time) {
        if self.seats.is_empty() {
            return;
        }
        // Without a lease no other task could start. And a run may only wait for this worker's own bank.
        let (has_lease, mut overdue) = (self.has_lease(now), Vec::new());
        for (&at, (what, since)) in &mut self.seats {
            if !has_lease || matches!(*what, WaitsFor::Table(table) if !is_obstructed(table)) {
                *since = now;
                continue;
            }
            let (job, waited) = (self.tasks[at].call.label.job, now.saturating_sub(*since));
            let is_jammed = waited >= IN_SLOT_PATIENCE && self.backoff.prolong_rest(job, now);
            // Thousands of the job's tasks may be next. A home's answer may only be slow, though.
            if waited >= SEATED_PATIENCE || is_jammed && *what != WaitsFor::Home {
                overdue.push((Run(at), *what));
            }
        }
        for (run, what) in overdue {
            let Some(task) = self.take_from_run(&run) else { continue };
            let what = match what {
                WaitsFor::Home => "a table's home".into(),
                WaitsFor::Table(table) => format!("the home of table {table}, a copy or a disk"),
            };
            let reason = format!("it waited in its slot for {what}");
            self.backoff.rest(&mut self.tasks, task, reason, now);
            self.settle_loans(now);
        }
    }

    /// Puts `run` back in a slot. If none is free, the next is kept for it: ask again when
    /// [`Worker::has_slot_to_return_to`], and now and then anyway.
    pub fn return_to_slot(&mut self, leave: Leave, run: &Run, now: Time) -> Result<(), Leave> {
        self.seats.remove(&run.0);
        let (counts, is_abandoned) =
            ((self.tasks.running(), self.timing.slots()), self.is_abandoned(run));
        let (left_at, has_bytes_since) = self.slots.come_back(leave, counts, is_abandoned, now)?;
        self.tasks.time_wait(run, has_bytes_since.saturating_sub(left_at));
        // The wait says nothing of how long such tasks take, and so of how much work waits here.
        self.tasks.move_start(run, |since| now.min(since + now.saturating_sub(left_at)));
        Ok(())
    }

    /// For how long `run` has worked, without its earlier waits for bytes.
    pub fn time_worked(&self, run: &Run, now: Time) -> Duration {
        match self.tasks[run.0].state {
            State::Running { since } => now.saturating_sub(since),
            _ => Duration::ZERO,
        }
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
