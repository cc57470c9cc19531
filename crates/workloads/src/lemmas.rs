//! `lemmas`: as many shared goals as can be, of which few are unfinished at a time.
//!
//! A range of numbers waits for its halves. Each range of one block also needs the values of two blocks:
//! its own, and one drawn from all before it, which has mostly finished long ago.

use allback::{Context, Error, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, CHECKSUM, count_task, mix};
use crate::{Bench, BenchError};

/// A block has 15 ranges, a value, and on average one range above it.
const BLOCK: u64 = 8;
const GOALS_PER_BLOCK: u64 = 2 * BLOCK + 1;

/// The size of a `lemmas`.
#[derive(Clone, Debug, clap::Args)]
pub struct Lemmas {
    /// About how many shared goals there are
    #[arg(long, default_value_t = 1_000_000)]
    goals: u64,
}

impl Lemmas {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (seed, blocks) = (bench.seed(), self.goals.div_ceil(GOALS_PER_BLOCK).max(1));
        let values = (0..blocks).flat_map(|block| needed(seed, block)).map(|it| mix(seed, it));
        let (tasks, checksum) = (blocks * GOALS_PER_BLOCK - 1, values.fold(0, u64::wrapping_add));
        let expected = Answer { tasks, checksum, ..Answer::default() };
        bench.run_job_of_any_depth(&Step::Start { seed, blocks }, expected).map(drop)
    }
}

/// Only ranges and values are goals, and only they count as tasks.
#[derive(Serialize, Deserialize)]
pub enum Step {
    Start { seed: u64, blocks: u64 },
    Range { seed: u64, start: u64, len: u64 },
    Value { seed: u64, block: u64 },
    AddUp,
}

impl Task for Step {
    const NAME: &'static str = "lemmas";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Step::Start { seed, blocks } => {
                cx.scope(&Step::AddUp, |cx| wait_for_range(cx, seed, 0, blocks * BLOCK))?
            }
            Step::Range { seed, start, len } => {
                count_task(cx);
                if len == BLOCK {
                    cx.scope(&Step::AddUp, |cx| {
                        needed(seed, start / BLOCK).into_iter().try_for_each(|block| {
                            cx.wait_for(block.to_le_bytes(), &Step::Value { seed, block })
                        })
                    })?;
                }
                if len > 1 {
                    let half = if len > BLOCK { len / BLOCK / 2 * BLOCK } else { len / 2 };
                    wait_for_range(cx, seed, start, half)?;
                    wait_for_range(cx, seed, start + half, len - half)?;
                }
            }
            Step::Value { seed, block } => {
                count_task(cx);
                cx.emit(&mix(seed, block))?;
            }
            Step::AddUp => {
                cx.results()?.into_iter().for_each(|value| cx.add_wrapping(CHECKSUM, value))
            }
        }
        Ok(())
    }
}

fn needed(seed: u64, block: u64) -> [u64; 2] {
    [block, mix(!seed, block) % (block + 1)]
}

fn wait_for_range(cx: &mut Context, seed: u64, start: u64, len: u64) -> Result<(), Error> {
    let key = u128::from(start) << 64 | u128::from(len);
    cx.wait_for(key.to_le_bytes(), &Step::Range { seed, start, len })
}
