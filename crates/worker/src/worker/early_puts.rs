//! Early puts: those of large tables, which return before their saves.
//!
//! Commits and loans name such a table like a saved one, and its save holds no share of it. What makes that safe is the
//! [escrow](super::escrows) that its run opens. Until the save is known to have ended, its handles are
//! [doubtful](crate::Handle::is_doubtful).

use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::tables::Likeness;

use super::{Put, Worker};
use crate::Run;

/// A smaller table is saved in about the time that it takes to open an escrow.
pub const LEAST_EARLY_BYTES: u64 = 64 << 10;
/// Each save has a connection to every disk that gets a copy.
const MAX_EARLY_SAVES: u32 = 32;
/// Slots that no other task can be offered stand idle for at least this long before what waits for an early save is given up.
pub(super) const IDLE_PATIENCE: Duration = Duration::from_millis(500);

/// A worker's early puts, until their saves have ended.
pub struct EarlyPuts<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// A worker's early puts, until their saves have ended.
    pub fn early_puts(&mut self) -> EarlyPuts<'_> {
        EarlyPuts { worker: self }
    }
}

impl EarlyPuts<'_> {
    /// Makes a table for `run`, whose results have so many bytes. The caller must save it, and [say](EarlyPuts::handle_end)
    /// when that has ended.
    ///
    /// A task that has been hindered before may have been so by a save that failed. Its put waits, and so learns why.
    pub fn begin(&mut self, run: &Run, results: usize, now: Time) -> Put {
        let worker = &mut *self.worker;
        let Some(me) = worker.session.id() else { return Put::Refused };
        if !worker.escrows().may_open(run, results)
            || worker.hindered_runs(run) > 0
            || !worker.lifecycle.is_working()
            || worker.lifecycle.is_hurried()
            || worker.saves.early == MAX_EARLY_SAVES
            || now < worker.short_of_room_until
            || !worker.escrows().have_room(run)
        {
            return Put::Refused;
        }
        let reserved_id = worker.reserved_ids.take();
        worker.puts().order_reserved_ids(me.bank, now);
        let Some(reserved_id) = reserved_id else { return Put::NeedsReservedId };
        let handle = worker.tasks.tables.keep(reserved_id);
        handle.doubt();
        let others = if worker.saves.early > 0 { worker.saves.early_work } else { Duration::ZERO };
        worker.saves.early_work = others.max(worker.time_worked(run, now));
        worker.saves.early += 1;
        // The allocator may keep what a save frees. So a task is judged only by a later run, whose puts wait.
        worker.tasks.memory.note_used_process();
        Put::Made(handle)
    }

    /// Whether a drain must go on for their saves.
    pub(super) fn keep_draining(&self, now: Time) -> bool {
        let Worker { saves, lifecycle, .. } = &*self.worker;
        let patience = saves.early_work.max(IDLE_PATIENCE);
        saves.early > 0 && lifecycle.restarting_for(now).is_none_or(|it| it < patience)
    }

    /// The save of `table` has ended. It has a `likeness` if its copies are on record.
    pub fn handle_end(&mut self, table: TableId, likeness: Option<Likeness>) {
        self.worker.saves.early -= 1;
        if let Some((handle, likeness)) = self.worker.tasks.tables.get(table).zip(likeness) {
            _ = handle.likeness().set(likeness);
            handle.end_doubt();
        }
    }
}
