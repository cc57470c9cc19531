//! What the tasks of the shapes that try loans do with tables.

use allback::{Context, Error};
use fastrand::Rng;

use super::object::CleanUp;
use super::table::Table;
use crate::record::{self, Entry};

/// A size for a small table. One in four fits in no datagram, and so travels as a stub.
pub fn small_len(rng: &mut Rng) -> usize {
    if rng.u8(..4) == 0 { rng.usize(20_000..200_000) } else { rng.usize(..6_000) }
}

/// A size for a stub, now and then the largest.
pub fn stub_len(rng: &mut Rng) -> usize {
    rng.usize(18_000..1_100_000).min(1 << 20)
}

/// A size on either side of where a return stops carrying a table, and where a save is split between disks.
pub fn large_len(rng: &mut Rng) -> usize {
    let most = 3 << (20 + rng.u8(..4));
    rng.usize(1 << 20..most)
}

/// Puts a small table or an outside object. The table may contain `inner`.
pub fn put_small(
    cx: &mut Context,
    inner: Option<&Table>,
    len: fn(&mut Rng) -> usize,
    rng: &mut Rng,
) -> Result<Table, Error> {
    let len = len(rng);
    let Some(inner) = inner else {
        if rng.bool() {
            return Table::put(len, |bytes, _| cx.put(bytes));
        }
        let object = Table::put(32, |location, seed| cx.put_object(location, &CleanUp(seed)))?;
        record::write(Entry::Object { table: object.id(), seed: object.seed });
        return Ok(object);
    };
    let references = std::slice::from_ref(&inner.reference);
    let outer = Table::put(len, |bytes, _| cx.put_with(bytes, references))?;
    record::write(Entry::Contains { outer: outer.id(), inner: inner.id() });
    Ok(Table { inner: Some(inner.seed), ..outer })
}

/// Verifies a table and the one in it, and gives the latter.
pub fn open(cx: &mut Context, table: &Table) -> Result<Option<Table>, Error> {
    table.verify(|reference| cx.map(reference))?;
    let Some(seed) = table.inner else { return Ok(None) };
    let Ok([reference]) = <[_; 1]>::try_from(cx.references(&table.reference)?) else {
        let why = "other references than it was put with".into();
        record::write(Entry::Unreadable { table: table.id(), why });
        return Ok(None);
    };
    let inner = Table { reference, seed, inner: None };
    inner.verify(|reference| cx.map(reference))?;
    Ok(Some(inner))
}
