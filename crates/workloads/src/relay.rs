//! `relay`: each step reads the last one's table, takes a reference out of it, and puts it in a new one.

use allback::{Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, CHECKSUM, count_task, mix};
use crate::content::{ByteRange, Content};
use crate::{Bench, BenchError};

/// The size of a `relay`.
#[derive(Clone, Debug, clap::Args)]
pub struct Relay {
    /// How many hops it has
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..1 << 31))]
    pub depth: u32,
    /// The size of each table, or MIN..MAX
    #[arg(long, value_name = "BYTES", default_value = "4KB")]
    pub table_bytes: ByteRange,
}

impl Relay {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (seed, depth) = (bench.seed(), u64::from(self.depth));
        let expected = Answer {
            tables_created: depth + 2,
            tables_read: depth + 1,
            ..Answer::numbered(seed, depth + 1, depth)
        };
        bench.run_chain(&Start { seed, depth: self.depth, sizes: self.table_bytes }, expected)
    }
}

/// Puts the baton, which is the table that every other contains, and the first of those.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    seed: u64,
    depth: u32,
    sizes: ByteRange,
}

/// One hop. The last one reads the baton too, which shows that it is still the same.
#[derive(Serialize, Deserialize)]
pub struct Step {
    relay: Start,
    table: TableRef,
}

impl Task for Start {
    const NAME: &'static str = "relay";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        let baton = self.baton().put(cx)?;
        self.pass(cx, baton)
    }
}

impl Task for Step {
    const NAME: &'static str = "relay.step";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        self.relay.content(cx.depth() - 1).read(cx, &self.table)?;
        // A wrong list ends the relay here, which spoils the answer for good.
        match <[TableRef; 1]>::try_from(cx.references(&self.table)?) {
            Ok([baton]) => self.relay.pass(cx, baton),
            Err(_) => Ok(()),
        }
    }
}

impl Start {
    fn pass(self, cx: &mut Context, baton: TableRef) -> Result<(), TaskError> {
        let draw = mix(self.seed, cx.depth().into());
        cx.add_wrapping(CHECKSUM, draw);
        let table = self.content(cx.depth()).put_with(cx, std::slice::from_ref(&baton))?;
        if cx.depth() == self.depth {
            return self.baton().read(cx, &baton);
        }
        Ok(cx.spawn_at(Place::Away(draw), &Step { relay: self, table })?)
    }

    fn baton(self) -> Content {
        self.sizes.content(self.seed)
    }

    /// What the step of this depth puts.
    fn content(self, depth: u32) -> Content {
        self.sizes.content(mix(self.seed, depth.into()))
    }
}
