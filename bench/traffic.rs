//! Table traffic of other shapes than the workloads have. `journal/other-traffic.md` has what it showed.
//!
//! ```text
//! allback up -- target/release/examples/traffic
//! allback submit --wait NAME traffic '{"tables": 4, "bytes": 200000000, "readers": 20000, "access": "Map"}'
//! ```
//!
//! Every byte that is read is checked. The counter `wrong` must stay at 0.

use std::io::Write;
use std::ops::Range;
use std::time::Instant;

use allback::{Context, Place, TableRef, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

/// Puts `tables` tables of so many `bytes`, and has `readers` unkeyed tasks read one each.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Traffic {
    tables: u64,
    bytes: u64,
    readers: u64,
    access: Access,
    /// So many tasks do all of that at once, each with tables of its own.
    #[serde(default)]
    makers: u64,
    /// Readers carry one table that contains all the others.
    #[serde(default)]
    nested: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Access {
    /// Maps a table, and looks at one page.
    Map,
    /// Maps a table, and looks at all of it.
    MapAll,
    /// Maps every table, one after the other.
    Gather,
    /// Reads a table from end to end, so many bytes at a time.
    Scan(u64),
    /// Reads 64 bytes at so many random places.
    Probe(u64),
}

#[derive(Serialize, Deserialize)]
struct Reader {
    of: Traffic,
    seed: u64,
    tables: Vec<TableRef>,
}

impl Task for Traffic {
    const NAME: &str = "traffic";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if self.makers > 0 {
            let maker = Traffic { makers: 0, ..self };
            return (0..self.makers).try_for_each(|key| Ok(cx.spawn_at(Place::Key(key), &maker)?));
        }
        let (began, mut tables) = (Instant::now(), Vec::new());
        for _ in 0..self.tables {
            let mut writer = cx.writer();
            for start in (0..self.bytes).step_by(BLOCK as usize) {
                writer.write_all(&content(start..self.bytes.min(start + BLOCK)))?;
            }
            tables.push(cx.put(writer)?);
        }
        if self.nested {
            tables = vec![cx.put_with(Vec::new(), &tables)?];
        }
        cx.max("slowest_maker_ms", began.elapsed().as_millis() as u64);
        for seed in std::iter::repeat_with(|| fastrand::u64(..)).take(self.readers as usize) {
            let reader = Reader { of: self, seed, tables: self.pick(seed, &tables) };
            // A few readers would otherwise all stay with the worker that has just saved the table.
            let place = if self.readers < 10 { Place::Away(seed) } else { Place::Anywhere };
            cx.spawn_at(place, &reader)?;
        }
        Ok(())
    }
}

impl Traffic {
    fn pick(self, seed: u64, tables: &[TableRef]) -> Vec<TableRef> {
        match self.access {
            Access::Gather => tables.to_vec(),
            _ => vec![tables[seed as usize % tables.len()].clone()],
        }
    }
}

impl Task for Reader {
    const NAME: &str = "traffic.reader";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Reader { of, seed, mut tables } = self;
        let (began, len, mut rng) = (Instant::now(), of.bytes, fastrand::Rng::with_seed(seed));
        if of.nested {
            tables = of.pick(seed, &cx.references(&tables[0])?);
        }
        let mut anywhere = |bytes: u64| Some(rng.u64(..len)).map(|at| at..len.min(at + bytes));
        let steps =
            |step: u64| (0..len).step_by(step as usize).map(move |at| at..len.min(at + step));
        for table in &tables {
            let ranges: Vec<_> = match of.access {
                Access::Map | Access::Gather => anywhere(4096).into_iter().collect(),
                Access::MapAll => steps(BLOCK).collect(),
                Access::Scan(step) => steps(step).collect(),
                Access::Probe(count) => (0..count).flat_map(|_| anywhere(64)).collect(),
            };
            let is_partial = matches!(of.access, Access::Scan(_) | Access::Probe(_));
            let mapped = (!is_partial).then(|| cx.map(table)).transpose()?;
            for range in ranges {
                let is_right = match &mapped {
                    Some(all) => all[range.start as usize..range.end as usize] == content(range),
                    None => cx.read(table, range.clone())? == content(range),
                };
                cx.add("wrong", (!is_right).into());
            }
        }
        cx.max("slowest_reader_ms", began.elapsed().as_millis() as u64);
        Ok(())
    }
}

const BLOCK: u64 = 1 << 20;

/// Each word of a table tells where it is.
fn content(range: Range<u64>) -> Vec<u8> {
    let words = (range.start / 8..range.end.div_ceil(8)).map(u64::to_le_bytes);
    let mut bytes = words.collect::<Vec<_>>().into_flattened();
    bytes.drain(..range.start as usize % 8);
    bytes.truncate((range.end - range.start) as usize);
    bytes
}

fn main() -> std::process::ExitCode {
    Worker::new().task::<Traffic>().task::<Reader>().main()
}
