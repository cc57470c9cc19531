//! Tables of many chunks, which are put in every way that there is, and read in parts.

use std::io::Write;

use allback::{Context, Error, TableBytes};
use fastrand::Rng;

use super::table::{Table, contents};
use crate::record::{self, Entry};

pub fn put(cx: &mut Context, rng: &mut Rng) -> Result<Table, Error> {
    Table::put(rng.usize(300 << 10..6 << 20), |bytes, seed| match rng.u8(..4) {
        0 => cx.put(bytes),
        1 => {
            let pending = cx.start_put(bytes)?;
            cx.finish_put(pending)
        }
        2 => {
            let mut writer = cx.writer();
            // If its file fails, so does the put.
            bytes
                .chunks(rng.usize(1_000..1 << 20))
                .try_for_each(|part| writer.write_all(part))
                .ok();
            cx.put(writer)
        }
        _ => {
            let path = format!("/run/table-{seed}");
            std::fs::write(&path, bytes).expect("the rig's /run has room");
            let put = cx.put(TableBytes::file(&path).expect("it was just written"));
            std::fs::remove_file(path).ok();
            put
        }
    })
}

/// Verifies all of a table, or some ranges.
pub fn read(cx: &mut Context, table: &Table, rng: &mut Rng) -> Result<(), Error> {
    if rng.u8(..4) == 0 {
        return table.verify(|reference| cx.map(reference));
    }
    let bytes = contents(table.seed);
    for most in [100, 600 << 10] {
        let start = rng.usize(..=bytes.len());
        let end = bytes.len().min(start + rng.usize(..most));
        if cx.read(&table.reference, start as u64..end as u64)?[..] != bytes[start..end] {
            record::write(Entry::Unreadable { table: table.id(), why: "wrong bytes".into() });
        }
    }
    Ok(())
}
