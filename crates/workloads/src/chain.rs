//! `chain`: each task spawns the next and a leaf, and passes one table along.

use allback::{Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, CHECKSUM, count_task, mix};
use crate::content::Content;
use crate::{Bench, BenchError};

/// The size of a `chain`.
#[derive(Clone, Debug, clap::Args)]
pub struct Chain {
    /// How many hops it has
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..1 << 31))]
    pub depth: u32,
    // Gains: 50,000 hops in 0.1 to 0.3 s, where a hop to another node took 1.4 ms. Off, since those
    // hops are what `chain` measures. Turn it on to time one worker. See journal/baseline.md.
    /// Do not send each hop to another node
    #[arg(long)]
    pub local: bool,
}

impl Chain {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (seed, depth) = (bench.seed(), u64::from(self.depth));
        let expected = Answer {
            tables_created: 1,
            tables_read: 1,
            ..Answer::numbered(seed, 2 * depth + 1, depth)
        };
        bench.run_chain(&Start { seed, depth: self.depth, local: self.local }, expected)
    }
}

/// Puts the table, and is the first hop.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    seed: u64,
    depth: u32,
    local: bool,
}

/// One task of the chain itself. The last one reads the table.
#[derive(Serialize, Deserialize)]
pub struct Hop {
    chain: Start,
    table: TableRef,
}

/// Holds the table too, so that each hop splits both shares.
#[derive(Serialize, Deserialize)]
pub struct Leaf {
    seed: u64,
    table: TableRef,
}

impl Task for Start {
    const NAME: &'static str = "chain";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        Hop { chain: self, table: self.content().put(cx)? }.run(cx)
    }
}

impl Task for Hop {
    const NAME: &'static str = "chain.hop";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        let draw = mix(self.chain.seed, 2 * u64::from(cx.depth()));
        cx.add_wrapping(CHECKSUM, draw);
        if cx.depth() == self.chain.depth {
            return self.chain.content().read(cx, &self.table);
        }
        if self.chain.local {
            cx.spawn(&self)?;
        } else {
            cx.spawn_at(Place::Away(draw), &self)?;
        }
        Ok(cx.spawn(&Leaf { seed: self.chain.seed, table: self.table })?)
    }
}

impl Task for Leaf {
    const NAME: &'static str = "chain.leaf";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        cx.add_wrapping(CHECKSUM, mix(self.seed, 2 * u64::from(cx.depth()) - 1));
        Ok(())
    }
}

impl Start {
    fn content(self) -> Content {
        Content { seed: self.seed, len: 10_000_000 }
    }
}
