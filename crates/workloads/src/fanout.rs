//! `fanout`: one task spawns all the others, so they are all queued at once.

use allback::{Context, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, CHECKSUM, count_task, mix, numbered_checksum};
use crate::{Bench, BenchError};

/// The size of a `fanout`.
#[derive(Clone, Debug, clap::Args)]
pub struct Fanout {
    /// How many tasks the first one spawns
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub tasks: u64,
    // It gains nothing, and is off since plain spawns are the usual case. Turn it on to load the
    // banks with every child. See journal/baseline.md for the plain case.
    /// Give each a placement key, so that all of them pass through a bank
    #[arg(long)]
    pub keyed: bool,
}

impl Fanout {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (seed, tasks, keyed) = (bench.seed(), self.tasks, self.keyed);
        let checksum = numbered_checksum(seed, tasks);
        let expected = Answer { tasks: tasks + 1, checksum, max_depth: 1, ..Answer::default() };
        bench.run_job(&Start { seed, tasks, keyed }, expected).map(drop)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Start {
    seed: u64,
    tasks: u64,
    keyed: bool,
}

/// Carries its part of the checksum.
#[derive(Serialize, Deserialize)]
pub struct Leaf(u64);

impl Task for Start {
    const NAME: &'static str = "fanout";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        for draw in (0..self.tasks).map(|n| mix(self.seed, n)) {
            if self.keyed {
                cx.spawn_at(Place::Away(draw), &Leaf(draw))?;
            } else {
                cx.spawn(&Leaf(draw))?;
            }
        }
        Ok(())
    }
}

impl Task for Leaf {
    const NAME: &'static str = "fanout.leaf";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        cx.add_wrapping(CHECKSUM, self.0);
        Ok(())
    }
}
