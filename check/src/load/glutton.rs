//! Tasks whose memory varies 40-fold without a word, and one that grows without end.

use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Error, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use crate::record::{self, Entry};

/// The workers' `--task-memory`.
pub const TASK_MEMORY_MB: u64 = 512;
/// A task that gets this far was never stopped. It ends there, to spare the machine.
const ENDLESS_MB: u64 = 2 * TASK_MEMORY_MB;
const MEALS_MB: [u64; 8] = [8, 8, 320, 8, 16, 160, 8, 40];
const ROUNDS: u64 = 4;

/// What all runs in this process have.
static EATEN_MB: AtomicU64 = AtomicU64::new(0);

#[derive(Serialize, Deserialize)]
pub enum Glutton {
    Feast,
    /// One that is deaf never asks whether it is cancelled.
    Eat {
        mb: u64,
        is_deaf: bool,
    },
}

impl Task for Glutton {
    const NAME: &'static str = "glutton";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Glutton::Eat { mb, is_deaf } = self else {
            let mut meals = (0..ROUNDS).flat_map(|_| MEALS_MB);
            return Ok(meals.try_for_each(|mb| cx.spawn(&Glutton::Eat { mb, is_deaf: false }))?);
        };
        let mut eaten = Vec::new();
        while (eaten.len() as u64) < mb && (is_deaf || !cx.is_cancelled()) {
            eaten.push(black_box(vec![1_u8; 1 << 20]));
            let mb = EATEN_MB.fetch_add(1, Relaxed) + 1;
            if mb > TASK_MEMORY_MB {
                record::write(Entry::Gorged { mb });
            }
            sleep(Duration::from_millis(3));
        }
        EATEN_MB.fetch_sub(eaten.len() as u64, Relaxed);
        // A run that was stopped returns as if all were well, and the sum shows if it counts.
        cx.add("mb", eaten.len() as u64);
        Ok(())
    }
}

/// Runs the next such job and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let (fits, is_deaf) = (number.is_multiple_of(2), number % 4 == 3);
    let task = if fits { Glutton::Feast } else { Glutton::Eat { mb: ENDLESS_MB, is_deaf } };
    let job = client.submit(name, &task)?;
    let status = job.wait_timeout(PATIENCE)?;
    let eaten = status.counters.get("mb").copied().unwrap_or(0);
    let is_right = match &status.verdict {
        Some(Verdict::Done) => fits && eaten == ROUNDS * MEALS_MB.iter().sum::<u64>(),
        Some(Verdict::Failed { reason }) => {
            !fits && reason.contains("`glutton`") && reason.contains("memory")
        }
        _ => false,
    };
    job.cancel()?;
    job.wait()?;
    job.delete()?;
    Ok((!is_right).then(|| format!("{:?} after {eaten} MiB", status.verdict)))
}
