//! What the tasks of a laden job do with tables. A job of any shape can be laden.
//!
//! They put large tables, which are not saved when their runs end, and pass them on. So most of such a job runs in escrows.

use allback::{Context, Error};
use fastrand::Rng;

use super::loans;
use super::shelf::{SHELF_LIFE, Shelf};
use super::table::Table;
use crate::record::{self, Entry, RunNumber};

/// From this size on, `docs/tables.md` lets a task's descendants run before its table is saved.
const LARGE: usize = 64 << 10;

/// A size that is mostly over the 2 MiB that a worker may hold unsaved without an escrow.
pub fn len(rng: &mut Rng) -> usize {
    if rng.u8(..8) == 0 { rng.usize(LARGE..2 << 20) } else { rng.usize(2_100_000..2_200_000) }
}

/// Notes that a run has come by the table with this seed, if that is large.
pub fn note(run: RunNumber, seed: u64) {
    if seed as u32 as usize >= LARGE {
        record::write(Entry::Laden { run });
    }
}

/// Gives the table that a run is to pass on beside its `last`, if any. Each way for a reference to leave a run is taken
/// now and then: the caller spawns and emits it.
pub fn next(cx: &mut Context, last: Option<&Table>, rng: &mut Rng) -> Result<Option<Table>, Error> {
    if let Some(table) = last.filter(|_| rng.u8(..12) == 0) {
        loans::open(cx, table)?;
    }
    let shelf = cx.kept::<Shelf>();
    let new = match rng.u8(..32) {
        0 => return Ok(shelf.newest()),
        1 if last.is_some() => Some(loans::put_small(cx, last, loans::small_len, rng)?),
        draw if draw < 8 || last.is_none() => Some(Table::put(len(rng), |bytes, _| cx.put(bytes))?),
        _ => None,
    };
    if let Some(table) = new.as_ref().or(last).filter(|_| rng.u8(..16) == 0) {
        shelf.keep(table, cx.worker().to_string(), SHELF_LIFE);
    }
    Ok(new)
}
