//! Jobs that have hundreds of megabytes for the first bank, beside which others must be on time.

use std::time::Duration;

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;
use crate::record::{self, Entry};

const LINES: u32 = 4;
const STEPS: u32 = 160;
const STEP_BYTES: usize = 256 << 10;

/// Each step of a line emits a large result, or else waits for a large goal.
#[derive(Serialize, Deserialize)]
pub enum Flood {
    Start {
        waits: bool,
        lurks: bool,
    },
    /// Tries keys until it is away from the first bank, and begins its line there once a fault has struck.
    Lurk {
        waits: bool,
        line: u32,
    },
    Step {
        waits: bool,
        line: u32,
        left: u32,
    },
    Goal(String),
    Continuation,
}

impl Task for Flood {
    const NAME: &'static str = "flood";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Flood::Start { waits, lurks: true } => {
                (0..LINES).try_for_each(|line| cx.spawn(&Flood::Lurk { waits, line }))?
            }
            Flood::Lurk { .. } if cx.worker().bank.0 == 0 => {
                std::thread::sleep(Duration::from_millis(10));
                cx.spawn_at(Place::Key(fastrand::u64(..)), &self)?
            }
            Flood::Lurk { waits, line } => {
                // Once that has returned, this task is its own bank's, and no longer on loan.
                cx.flush(0)?;
                record::write(Entry::Tried { what: "lurking".into(), wrong: None });
                record::await_strike();
                cx.spawn(&Flood::Step { waits, line, left: STEPS })?
            }
            Flood::Start { waits, .. } => {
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
    run(client, name, &Flood::Start { waits: number % 2 == 1, lurks: false })
}

/// The same, and the whole flood comes from another bank once a fault has struck.
pub fn late_trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    run(client, name, &Flood::Start { waits: number % 2 == 1, lurks: true })
}

fn run(client: &Client, name: &str, start: &Flood) -> Result<Option<String>, Error> {
    let job = client.submit(name, start)?;
    let status = persist(|| job.wait_timeout(PATIENCE))?;
    persist(|| job.cancel())?;
    persist(|| job.wait())?;
    persist(|| job.delete()).ok();
    let steps = status.results + status.counters.values().sum::<u64>();
    let right = status.verdict == Some(Verdict::Done) && steps == u64::from(LINES * STEPS);
    Ok((!right).then(|| format!("{:?} after {steps} steps", status.verdict)))
}
