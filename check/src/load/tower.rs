//! Towers: an outside object in a table, in a table, and so on. Only the top is passed along.

use allback::{Context, Error, Mapped, TableRef};

use super::object::Unruly;
use super::table::{Table, contents};
use super::timed;
use crate::record::{self, Entry};

/// Each level's seed follows from that of the one below, and leaves the length as it is.
const NEXT_SEED: u64 = 1 << 32;

/// Puts a level on top of `below`, or else lays the ground.
pub fn raise(cx: &mut Context, below: Option<&Table>) -> Result<Table, Error> {
    let Some(below) = below else {
        let cleanup = |seed| Unruly { seed, fails: false };
        let ground = Table::put(32, |location, seed| cx.put_object(location, &cleanup(seed)))?;
        record::write(Entry::Object { table: ground.id(), seed: ground.seed });
        return Ok(ground);
    };
    let (seed, references) =
        (below.seed.wrapping_add(NEXT_SEED), std::slice::from_ref(&below.reference));
    let reference = timed("put", || cx.put_with(contents(seed), references))?;
    let top = Table { reference, seed, inner: Some(below.seed) };
    record::write(Entry::Contains { outer: top.id(), inner: below.id() });
    Ok(top)
}

/// Verifies `top` and the `levels` below it. `open` gives a table's bytes and references.
pub fn descend(
    top: &Table,
    levels: u32,
    mut open: impl FnMut(&TableRef) -> Result<(Mapped, Vec<TableRef>), Error>,
) -> Result<(), Error> {
    let mut table = top.clone();
    for left in (0..=levels).rev() {
        let mut references = Vec::new();
        table.verify(|reference| {
            let (bytes, inner) = open(reference)?;
            references = inner;
            Ok(bytes)
        })?;
        if references.len() != usize::from(left > 0) {
            let why = "other references than it was put with".into();
            record::write(Entry::Unreadable { table: table.id(), why });
        }
        let Some(reference) = references.pop() else { break };
        table = Table { reference, seed: table.seed.wrapping_sub(NEXT_SEED), inner: None };
    }
    Ok(())
}
