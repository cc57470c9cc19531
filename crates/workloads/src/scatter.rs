//! `scatter`: empty tasks that each go to another node.

use allback::{Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use crate::answer::{Answer, CHECKSUM, count_task, mix, numbered_checksum};
use crate::content::Content;
use crate::{Bench, BenchError};

/// The size of a `scatter`.
#[derive(Clone, Debug, clap::Args)]
pub struct Scatter {
    /// How many tasks to run
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub tasks: u64,
}

impl Scatter {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (seed, tasks) = (bench.seed(), self.tasks);
        let expected = Answer {
            tasks,
            checksum: numbered_checksum(seed, tasks),
            max_depth: depth(tasks),
            tables_created: 2,
            ..Answer::default()
        };
        let tally = bench.run_job(&Start { seed, tasks }, expected)?.status()?.tally;
        if tally.moved < (tasks - 1) * 95 / 100 {
            bench.problem(format!("under 95% moved: {} of {tasks}", tally.moved));
        }
        Ok(())
    }
}

/// Puts the two tables, and is the first task of the whole range.
#[derive(Serialize, Deserialize)]
pub struct Start {
    seed: u64,
    tasks: u64,
}

/// The first of `tasks` consecutive tasks, which deals out the others.
#[derive(Serialize, Deserialize)]
pub struct Range {
    seed: u64,
    first: u64,
    tasks: u64,
    /// Brings the payload to about 64 bytes.
    padding: ByteArray<52>,
    tables: [TableRef; 2],
}

impl Task for Start {
    const NAME: &'static str = "scatter";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Start { seed, tasks } = self;
        let mut put = |n| Content { seed: mix(seed, n), len: 4096 }.put(cx);
        let tables = [put(0)?, put(1)?];
        Range { seed, first: 0, tasks, padding: [seed as u8; _].into(), tables }.run(cx)
    }
}

impl Task for Range {
    const NAME: &'static str = "scatter.range";

    fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        cx.add_wrapping(CHECKSUM, mix(self.seed, self.first));
        let (end, each) = (self.first + self.tasks, (self.tasks - 1).div_ceil(FAN_OUT));
        self.first += 1;
        while self.first < end {
            self.tasks = each.min(end - self.first);
            cx.spawn_at(Place::Away(mix(self.seed, self.first)), &self)?;
            self.first += self.tasks;
        }
        Ok(())
    }
}

const FAN_OUT: u64 = 8;

fn depth(tasks: u64) -> u64 {
    if tasks == 1 { 0 } else { 1 + depth((tasks - 1).div_ceil(FAN_OUT)) }
}
