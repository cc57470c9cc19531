//! Lines of tasks, each of which wraps the table of the one before in a new one and passes it on unsaved.
//!
//! Half of them are drawn at random. The others are detours, which go once round three workers, so that
//! the first hears of the second's table from the third before the second's return has come:
//!
//! | task | at worker | |
//! |---|---|---|
//! | 1 | first | saves a table, and wraps it |
//! | 2, 3 | second | wraps that; a short leaf keeps the return back |
//! | 4, 5 | third | wraps that twice; a leaf reads the saved table when all else is over |
//! | 6 | first | holds the outermost for a moment |

use std::thread::sleep;
use std::time::Duration;

use allback::{Context, Error, Place};
use fastrand::Rng;

use super::table::{Table, contents};
use super::timed;
use super::tree::Branch;
use crate::record::{self, Entry, JobNumber};

pub const DETOUR_TASKS: u32 = 7;
/// A leaf that rests for this long then reads what is deep inside its table.
pub const READER_MS: u64 = 800;

pub fn is_detour(job: JobNumber) -> bool {
    job.is_multiple_of(2)
}

/// Whether a task has a leaf beside the rest of its line.
pub fn has_leaf(branch: &Branch, rng: &mut Rng) -> bool {
    if is_detour(branch.job) { matches!(branch.index, 2 | 4) } else { rng.bool() }
}

pub fn wraps_twice(branch: &Branch, rng: &mut Rng) -> bool {
    if is_detour(branch.job) { branch.index == 4 } else { rng.u8(..3) == 0 }
}

pub fn leaf_ms(branch: &Branch, rng: &mut Rng) -> u64 {
    match branch.index {
        _ if !is_detour(branch.job) => [3, 3, 200, READER_MS][rng.usize(..4)],
        3 => 3,
        5 => READER_MS,
        _ => 200,
    }
}

/// Where the task of a line runs that is `depth` deep.
pub fn place(job: JobNumber, depth: u64, rng: &mut Rng) -> Place {
    match rng.u8(..4) {
        _ if is_detour(job) => Place::Key(Rng::with_seed(job * 3 + depth % 3).u64(..)),
        0 => Place::Anywhere,
        _ => Place::Away(rng.u64(..)),
    }
}

/// Saves a table that contains none, and rests so that a fault can come before it is wrapped.
pub fn begin(cx: &mut Context, job: JobNumber, rng: &mut Rng) -> Result<Table, Error> {
    let seed = seed_of(job, rng.u32(..));
    let pending = cx.start_put(contents(seed))?;
    let reference = timed("put", || cx.finish_put(pending))?;
    sleep(Duration::from_millis(rng.u64(..500)));
    Ok(Table { reference, seed, inner: None })
}

pub fn wrap(cx: &mut Context, job: JobNumber, inner: &Table) -> Result<Table, Error> {
    let seed = seed_of(job, level(inner).wrapping_add(1));
    let references = std::slice::from_ref(&inner.reference);
    let reference = timed("put", || cx.put_with(contents(seed), references))?;
    let outer = Table { reference, seed, inner: Some(inner.seed) };
    record::write(Entry::Contains { outer: outer.id(), inner: inner.id() });
    Ok(outer)
}

/// The table that is a few levels below `top`, or else the lowest.
pub fn unwrap(cx: &mut Context, job: JobNumber, top: &Table) -> Result<Table, Error> {
    let mut table = top.clone();
    for _ in 0..4 {
        let Some(reference) = cx.references(&table.reference)?.pop() else { break };
        table = Table { reference, seed: seed_of(job, level(&table).wrapping_sub(1)), inner: None };
    }
    Ok(table)
}

fn level(table: &Table) -> u32 {
    (table.seed >> 32) as u32
}

/// In most detours every table fits in a datagram, and in the others only some do.
fn seed_of(job: JobNumber, level: u32) -> u64 {
    let lens = [64, 64, 3_000, 20_000, 20_000, 150_000];
    let choices = if job % 8 < 6 && is_detour(job) { 2 } else { lens.len() };
    u64::from(level) << 32 | lens[Rng::with_seed(level.into()).usize(..choices)]
}
