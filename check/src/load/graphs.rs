//! Scopes that wait for thousands of shared goals of many priorities: more than a bank does in one entry.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;

#[derive(Serialize, Deserialize)]
pub enum Graph {
    /// Tries keys until it is away from the first bank, and then waits for the goals.
    Ask {
        key: u64,
        goals: u32,
    },
    Goal(u32),
    Answer,
}

impl Task for Graph {
    const NAME: &'static str = "graph";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Graph::Ask { key, goals } if cx.worker().bank.0 == 0 => {
                sleep(Duration::from_millis(10));
                cx.spawn_at(Place::Key(key), &Graph::Ask { key: key + 1, goals })?
            }
            Graph::Ask { goals, .. } => cx.scope(&Graph::Answer, |cx| {
                (0..goals).try_for_each(|n| cx.wait_for(n.to_le_bytes(), &Graph::Goal(n)))
            })?,
            Graph::Goal(n) => {
                cx.add("goals", 1);
                cx.emit(&u64::from(n))?
            }
            Graph::Answer => cx.add("sum", cx.results::<u64>()?.iter().sum()),
        }
        Ok(())
    }

    fn priority(&self) -> i32 {
        match self {
            Graph::Goal(n) => (n % 100) as i32,
            _ => 0,
        }
    }
}

/// Runs such a job beside one that it cancels. Reads both verdicts again later, and deletes them.
pub fn trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let goals = fastrand::Rng::with_seed(number).u32(3_000..10_000);
    let submit = |name: &str| persist(|| client.submit(name, &Graph::Ask { key: number, goals }));
    let jobs = [submit(&format!("{name}-cancelled"))?, submit(name)?];
    sleep(Duration::from_millis(fastrand::u64(..100)));
    persist(|| jobs[0].cancel())?;
    let status = persist(|| jobs[1].wait_timeout(PATIENCE))?;
    persist(|| jobs[1].cancel())?;
    let cancelled = persist(|| jobs[0].wait())?.verdict;

    let goals = u64::from(goals);
    let right = BTreeMap::from([("goals".into(), goals), ("sum".into(), (0..goals).sum())]);
    if status.verdict != Some(Verdict::Done) || status.counters != right {
        return Ok(Some(format!("{:?} and {:?} for {right:?}", status.verdict, status.counters)));
    }
    sleep(Duration::from_secs(1));
    let again = [persist(|| jobs[0].status())?.verdict, persist(|| jobs[1].status())?.verdict];
    jobs.iter().for_each(|job| _ = persist(|| job.delete()));
    let first = [cancelled, status.verdict];
    Ok((again != first).then(|| format!("{first:?}, and later {again:?}")))
}
