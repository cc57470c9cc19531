//! `line`: a keyed chain whose every step works for a while and puts a table, which may contain the last.

use std::time::Duration;

use allback::{Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, CHECKSUM, count_task, mix};
use crate::content::ByteRange;
use crate::{Bench, BenchError};

/// The size of a `line`.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
pub struct Line {
    /// How many hops it has
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..1 << 31))]
    pub depth: u32,
    /// How long each step sleeps, in microseconds
    #[arg(long, default_value_t = 200)]
    pub task_us: u64,
    /// The size of each table, or MIN..MAX
    #[arg(long, value_name = "BYTES", default_value = "1KB")]
    pub table_bytes: ByteRange,
    // It gains nothing, and is off since a line of plain tables is the usual case. Turn it on to
    // measure saves: about 6.3 ms a hop. See journal/cost-of-fixes.md.
    /// Have each table contain the one before, so that all must be saved
    #[arg(long)]
    pub nested: bool,
}

impl Line {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (seed, depth) = (bench.seed(), u64::from(self.depth));
        let expected =
            Answer { tables_created: depth + 1, ..Answer::numbered(seed, depth + 1, depth) };
        bench.run_chain(&Step { line: *self, seed, last: None }, expected)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Step {
    line: Line,
    seed: u64,
    last: Option<TableRef>,
}

impl Task for Step {
    const NAME: &'static str = "line";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let (Step { line, seed, last }, draw) = (&self, mix(self.seed, cx.depth().into()));
        count_task(cx);
        cx.add_wrapping(CHECKSUM, draw);
        std::thread::sleep(Duration::from_micros(line.task_us));
        let inner = if line.nested { last.as_slice() } else { &[] };
        let last = Some(line.table_bytes.content(draw).put_with(cx, inner)?);
        if cx.depth() < line.depth {
            cx.spawn_at(Place::Away(draw), &Step { line: *line, seed: *seed, last })?;
        }
        Ok(())
    }
}
