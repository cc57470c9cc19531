//! One ring of over a million shared goals. No task has anything to do while it is found and told.
//!
//! They are too many tasks for the record, so counters say when the last of them ran.

use allback::{Client, Context, Error, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::client::persist;
use crate::record::{self, Entry};

/// Every client submits the same job, since the limit on shared goals has no room for two.
pub const NAME: &str = "ring";
const GOALS: u32 = 1_500_000;

#[derive(Serialize, Deserialize)]
pub enum Ring {
    Ask,
    /// Waits for its two children in a binary tree, and for its parent.
    Goal(u32),
    Answer,
}

impl Task for Ring {
    const NAME: &'static str = "ring";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let wait = |cx: &mut Context, n: u32| cx.wait_for(n.to_le_bytes(), &Ring::Goal(n));
        match self {
            Ring::Ask => cx.scope(&Ring::Answer, |cx| wait(cx, 0))?,
            Ring::Goal(n) => {
                let others = [2 * n + 1, 2 * n + 2, n.saturating_sub(1) / 2];
                others.into_iter().filter(|&it| it < GOALS).try_for_each(|it| wait(cx, it))?;
                cx.add("goals", 1);
                cx.max("last goal", record::now());
            }
            Ring::Answer => {
                cx.add("provisional", cx.is_provisional().into());
                cx.max("answer", record::now());
            }
        }
        Ok(())
    }
}

/// Runs the job, and writes down how it ended and when it had nothing running.
pub fn trial(client: &Client) -> Result<(), Error> {
    let job = persist(|| client.submit(NAME, &Ring::Ask))?;
    let (status, heard) = (persist(|| job.wait())?, record::now());
    let count = |name: &str| status.counters.get(name).copied().unwrap_or(0);
    let end = (&status.verdict, count("goals"), count("provisional"));
    let wrong = (end != (&Some(Verdict::Done), GOALS.into(), 1)).then(|| format!("{end:?}"));
    if wrong.is_none() {
        for (since, until) in [(count("last goal"), count("answer")), (count("answer"), heard)] {
            record::write(Entry::Idle { what: NAME.into(), since, until });
        }
    }
    record::write(Entry::Tried { what: NAME.into(), wrong });
    Ok(())
}
