//! Jobs so large that a bank keeps their frontier or their seen keys on disk.
//!
//! They are too many tasks for the record, so each adds its own large number to a counter.

use std::collections::BTreeMap;
use std::time::Duration;

use allback::{Client, Context, Error, Task, TaskError, Verdict};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;
use super::table::Table;
use crate::record::{self, Entry};

/// The banks' `--frontier-mb` under [`frontier`]. Tasks go to disk from a quarter of it.
pub const FRONTIER_MB: u32 = 96;
/// How many leaves one task spawns.
const BROOD: u32 = 1_000;

/// Spawns the leaves `from..to`, or is the one.
#[derive(Serialize, Deserialize, Clone)]
pub struct Swarm {
    from: u32,
    to: u32,
    /// Whether the leaves are goals. Then every brood spawns them twice, early and late.
    once: bool,
    /// Each is for a share of the leaves. Those that run last have its only references.
    tables: Vec<Table>,
    ballast: String,
}

impl Task for Swarm {
    const NAME: &'static str = "swarm";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Swarm { from, to, once, ref tables, .. } = self;
        let part = |from, to, tables: &[Table]| {
            let ballast = "x".repeat(if once { 0 } else { 200 });
            Swarm { from, to, once, tables: tables.into(), ballast }
        };
        if to - from > BROOD {
            for first in (from..to).step_by(BROOD as usize) {
                let share = first as usize * tables.len() / to as usize;
                let brood = part(first, first + BROOD, &tables[share..=share]);
                cx.spawn(&brood)?;
                if once {
                    cx.spawn(&Swarm { ballast: "late".into(), ..brood })?;
                }
            }
        } else if to - from > 1 {
            for leaf in from..to {
                let task = part(leaf, leaf + 1, if leaf % 200 == 0 { tables } else { &[] });
                if once { cx.spawn_once(leaf.to_le_bytes(), &task)? } else { cx.spawn(&task)? }
            }
        } else {
            tables.iter().try_for_each(|table| table.verify(|reference| cx.map(reference)))?;
            if !once {
                // Or the workers would keep up with the broods, and little would wait.
                std::thread::sleep(Duration::from_millis(10));
            }
            // Most of a task's bytes are these, so they show whether a bank has changed any.
            if self.ballast.bytes().any(|byte| byte != b'x') {
                cx.add("changed", 1);
            }
            cx.add("leaves", 1);
            cx.add("sum", weight(from));
        }
        Ok(())
    }

    /// Breadth first, so that the frontier is as large as can be.
    fn priority(&self) -> i32 {
        match self.to - self.from {
            1 => -((self.from / BROOD) as i32) - 1,
            _ if self.ballast == "late" => i32::MIN / 2,
            _ => 1,
        }
    }
}

fn weight(leaf: u32) -> u64 {
    Rng::with_seed(leaf.into()).u64(..1 << 40)
}

/// Tasks of about 100 MB in all, which wait at once.
pub fn frontier(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    trial(client, name, 400_000, false)
}

/// More keys than two banks keep in memory.
pub fn seen_keys(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    trial(client, name, 600_000, true)
}

/// Runs a job and deletes it. Says what was wrong with its end.
fn trial(client: &Client, name: &str, to: u32, once: bool) -> Result<Option<String>, Error> {
    let put = |_| Table::put(1_000, |bytes, _| client.put(bytes));
    let tables: Vec<Table> = (0..8).map(put).collect::<Result<_, _>>()?;
    let ids = Vec::from_iter(tables.iter().map(Table::id));
    let job = client.submit(name, &Swarm { from: 0, to, once, tables, ballast: String::new() })?;
    let status = persist(|| job.wait_timeout(PATIENCE))?;
    persist(|| job.cancel())?;
    persist(|| job.wait())?;
    ids.into_iter().for_each(|table| record::write(Entry::Released { table }));
    persist(|| job.delete()).ok();
    let counters = [("leaves", to.into()), ("sum", (0..to).map(weight).sum())];
    let counters = BTreeMap::from(counters.map(|(name, count)| (name.to_owned(), count)));
    let right = status.verdict == Some(Verdict::Done) && status.counters == counters;
    Ok((!right).then(|| format!("{:?} and {:?} for {counters:?}", status.verdict, status.counters)))
}
