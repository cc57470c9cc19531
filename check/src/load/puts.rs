//! Jobs in which many tasks put a large table at the same time.

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::client::persist;
use super::table::Table;
use super::tails::{release, run};
use crate::record;

/// Of each client's job.
const PUTTERS: u64 = 16;
const KEPT_BYTES: usize = 32 << 20;
const PASSED_BYTES: usize = 12 << 20;
/// With this `--disk-budget`, eight disks have room for a quarter of the tables that are passed on.
pub const DISK_MB: u64 = 48;

#[derive(Serialize, Deserialize)]
pub enum Puts {
    Start {
        keeps: bool,
    },
    /// Emits its table if it keeps it, and else passes it to a reader.
    Put {
        keeps: bool,
    },
    Read(Table),
}

impl Task for Puts {
    const NAME: &'static str = "puts";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let away = || Place::Away(fastrand::u64(..));
        match self {
            Puts::Start { keeps } => {
                (0..PUTTERS).try_for_each(|_| cx.spawn_at(away(), &Puts::Put { keeps }))?
            }
            Puts::Put { keeps: true } => {
                let table = Table::put(KEPT_BYTES, |bytes, _| cx.put(bytes))?;
                cx.emit(&table)?
            }
            Puts::Put { keeps: false } => {
                let table = Table::put(PASSED_BYTES, |bytes, _| cx.put(bytes))?;
                cx.spawn_at(away(), &Puts::Read(table))?
            }
            Puts::Read(table) => {
                table.verify(|reference| cx.map(reference))?;
                cx.add("read", 1);
                release(table.id());
            }
        }
        cx.max("end", record::now());
        Ok(())
    }
}

/// All of the tables are results, and so must be saved by the verdict.
pub fn at_once(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let status = run(client, name, &Puts::Start { keeps: true })?;
    let job = client.job(name)?;
    let tables: Vec<Table> = job.results().collect::<Result<_, _>>()?;
    for table in tables.iter().take(2) {
        persist(|| table.verify(|reference| client.map(reference)))?;
    }
    job.delete()?;
    tables.into_iter().for_each(|table| release(table.id()));
    let is_right = status.verdict == Some(Verdict::Done) && status.results == PUTTERS;
    Ok((!is_right).then(|| format!("{:?} and {} results", status.verdict, status.results)))
}

/// Each table is dropped once it has been read, which makes room for the next.
pub fn in_turn(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let status = run(client, name, &Puts::Start { keeps: false })?;
    persist(|| client.job(name)?.delete()).ok();
    let read = status.counters.get("read").copied().unwrap_or(0);
    let is_right = status.verdict == Some(Verdict::Done) && read == PUTTERS;
    Ok((!is_right).then(|| format!("{:?} after {read} reads", status.verdict)))
}
