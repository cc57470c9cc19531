//! Jobs whose last task leaves much to be done: results or a table to carry over a narrow link, or a
//! million tables to let go.

use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Error, JobStatus, Place, TableRef, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::client::persist;
use crate::record::{self, Entry};

const RESULTS: u64 = 320;
const RESULT_BYTES: usize = 256 << 10;
const TABLE_BYTES: usize = 90 << 20;
/// With two clients, these make over a million tables.
const HOLDERS: u64 = 55;
const TABLES_EACH: usize = 10_000;

#[derive(Serialize, Deserialize)]
pub enum Tail {
    /// Tries keys until it is away from the first bank, and then emits much.
    Emit(u64),
    Put,
    /// Puts tables, and passes them all to a child.
    Gather,
    Start,
    /// Keeps its tables until it is cancelled.
    Hold(Vec<TableRef>),
}

impl Task for Tail {
    const NAME: &'static str = "tail";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Tail::Emit(key) if cx.worker().bank.0 == 0 => {
                cx.spawn_at(Place::Key(key), &Tail::Emit(key + 1))?
            }
            Tail::Emit(_) => {
                (0..RESULTS).try_for_each(|n| cx.emit(&(n, "x".repeat(RESULT_BYTES))))?
            }
            Tail::Put => {
                let table = cx.put(vec![7; TABLE_BYTES])?;
                cx.emit(&table)?
            }
            Tail::Start => (0..HOLDERS)
                .try_for_each(|_| cx.spawn_at(Place::Away(fastrand::u64(..)), &Tail::Gather))?,
            Tail::Gather => {
                let tables: Vec<_> =
                    (0..TABLES_EACH).map(|_| cx.put("")).collect::<Result<_, _>>()?;
                cx.emit(&Vec::from_iter(tables.iter().map(|table| table.id().to_string())))?;
                cx.spawn_at(Place::Key(0), &Tail::Hold(tables))?;
                cx.add("holders", 1);
            }
            Tail::Hold(_tables) => {
                while !cx.is_cancelled() {
                    sleep(Duration::from_millis(50));
                }
                // The worker must keep the tables for itself until then.
                sleep(Duration::from_secs(1));
            }
        }
        cx.max("end", record::now());
        Ok(())
    }
}

/// One run emits 80 MiB for the first bank, which must come in order.
pub fn results(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let status = run(client, name, &Tail::Emit(0))?;
    let job = client.job(name)?;
    let numbers = job.results::<(u64, String)>().map(|result| Ok(result?.0));
    let numbers: Vec<_> = numbers.collect::<Result<_, Error>>()?;
    job.delete()?;
    let is_right = status.verdict == Some(Verdict::Done) && numbers.iter().copied().eq(0..RESULTS);
    Ok((!is_right).then(|| format!("{:?} and the results {numbers:?}", status.verdict)))
}

/// The only task puts a large table, and emits it.
pub fn table(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let status = run(client, name, &Tail::Put)?;
    let job = client.job(name)?;
    job.results().try_for_each(|table| table.map(|it: TableRef| release(it.id().to_string())))?;
    job.delete()?;
    let is_right = status.verdict == Some(Verdict::Done) && status.results == 1;
    Ok((!is_right).then(|| format!("{:?} and {} results", status.verdict, status.results)))
}

/// Both clients' jobs have their holders on one worker, and are cancelled once all of those run.
pub fn cancel(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    // By then the workers know those of the other bank, and share the puts with them.
    sleep(Duration::from_secs(3));
    let job = client.submit(name, &Tail::Start)?;
    let holders = || -> Result<u64, Error> {
        Ok(client.jobs()?.iter().filter_map(|job| job.counters.get("holders")).sum())
    };
    while holders()? < 2 * HOLDERS && job.status()?.verdict.is_none() {
        sleep(Duration::from_millis(200));
    }
    sleep(Duration::from_secs(10));
    let since = record::now();
    job.cancel()?;
    let verdict = job.wait()?.verdict;
    record::write(Entry::Idle { what: name.into(), since, until: record::now() });
    for tables in job.results::<Vec<String>>() {
        tables?.into_iter().for_each(release);
    }
    sleep(Duration::from_secs(3));
    job.delete()?;
    let fenced: u64 = client.status()?.banks.iter().map(|bank| bank.totals.fenced).sum();
    let is_right = verdict == Some(Verdict::Cancelled) && fenced == 0;
    Ok((!is_right).then(|| format!("{verdict:?}, and {fenced} workers were fenced")))
}

/// Runs a job once the rig has narrowed the links, and writes down how long its verdict took.
pub fn run(client: &Client, name: &str, task: &impl Task) -> Result<JobStatus, Error> {
    record::await_strike();
    let job = client.submit(name, task)?;
    let status = persist(|| job.wait())?;
    if let Some(&since) = status.counters.get("end") {
        record::write(Entry::Idle { what: name.into(), since, until: record::now() });
    }
    Ok(status)
}

/// Tells the judge when the 30 s begin in which the table must go.
pub fn release(table: String) {
    record::write(Entry::Released { table });
}
