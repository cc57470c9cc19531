//! Jobs that have hundreds of megabytes for the first bank, beside which others must be on time.

use std::time::Duration;

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;

const LINES: u32 = 4;
const STEPS: u32 = 160;
const STEP_BYTES: usize = 256 << 10;

/// Each step of a line emits a large result, or else waits for a large goal.
#[derive(Serialize, Deserialize)]
pub enum Flood {
    Start { waits: bool },
    Step { waits: bool, line: u32, left: u32 },
    Goal(String),
    Continuation,
}

impl Task for Flood {
    const NAME: &'static str = "flood";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Flood::Start { waits } => {
                for line in 0..LINES {
                    let first = Flood::Step { waits, line, left: STEPS };
                    cx.spawn_at(Place::Away(fastrand::u64(..)), &first)?;
                }
            }
            Flood::Step { left: 0, .. } => {}
            Flood::Step { waits, line, left } => {
                std::thread::sleep(Duration::from_millis(50));
                let ballast = "x".repeat(STEP_BYTES);
                if waits {
                    let (key, goal) = (format!("{line} {left}"), Flood::Goal(ballast));
                    cx.scope(&Flood::Continuation, |cx| cx.wait_for(key, &goal))?;
                } else {
                    cx.emit(&ballast)?;
                }
                cx.spawn(&Flood::Step { waits, line, left: left - 1 })?;
            }
            Flood::Goal(_) => cx.emit(&1_u64)?,
            Flood::Continuation => cx.add("answers", cx.results::<u64>()?.iter().sum()),
        }
        Ok(())
    }
}

/// Runs a job and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let job = client.submit(name, &Flood::Start { waits: number % 2 == 1 })?;
    let status = persist(|| job.wait_timeout(PATIENCE))?;
    persist(|| job.cancel())?;
    persist(|| job.wait())?;
    persist(|| job.delete()).ok();
    let steps = status.results + status.counters.values().sum::<u64>();
    let right = status.verdict == Some(Verdict::Done) && steps == u64::from(LINES * STEPS);
    Ok((!right).then(|| format!("{:?} after {steps} steps", status.verdict)))
}
