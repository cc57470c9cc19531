//! Tasks that share batches, among which some err, fail their whole batch, or keep it beyond everybody's limit.

use std::thread::sleep;
use std::time::Duration;

use allback::{Batch, BatchResult, Client, Context, Error, TableRef, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;

const ROWS: u64 = 200;
/// The rows that are guilty, each in its own way.
const ERRS: u64 = 50;
const PANICS: u64 = 100;
const HANGS: u64 = 150;
const BATCH: Batch = Batch { size: 16, wait: Duration::from_millis(5) };

#[derive(Serialize, Deserialize)]
pub enum Batched {
    Root,
    Row(u64),
    /// Emits the number in a table.
    Child(TableRef),
    Instead(u64),
}

impl Task for Batched {
    const NAME: &'static str = "batched";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Batched::Root => (0..ROWS).try_for_each(|row| cx.spawn(&Batched::Row(row)))?,
            Batched::Row(row) => cx.batch(BATCH, row, pass)?,
            Batched::Child(table) => {
                let row: u64 = str::from_utf8(&cx.map(&table)?)?.parse()?;
                cx.emit(&(row, true))?
            }
            Batched::Instead(row) => cx.emit(&(row, false))?,
        }
        Ok(())
    }
}

fn pass(mut rows: Vec<(&mut Context, u64)>) -> BatchResult {
    let size = rows.len() as u64;
    for (cx, row) in &mut rows {
        cx.limit(Duration::from_secs(2), &Batched::Instead(*row))?;
        cx.on_failure(&Batched::Instead(*row))?;
        cx.max("largest", size);
    }
    sleep(Duration::from_millis(20));
    let finish = |(cx, row): (&mut Context, u64)| {
        cx.add("rows", 1);
        let table = cx.put(row.to_string())?;
        cx.spawn(&Batched::Child(table))?;
        if row == PANICS {
            // No backtrace is printed, whose symbols would stay in memory.
            std::panic::resume_unwind(Box::new("a planned panic"));
        }
        while row == HANGS && !cx.is_cancelled() {
            sleep(Duration::from_millis(10));
        }
        if row == ERRS { Err("it errs".into()) } else { Ok(()) }
    };
    Ok(rows.into_iter().map(finish).collect())
}

/// Runs the next such job and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let job = client.submit(name, &Batched::Root)?;
    let status = job.wait_timeout(PATIENCE)?;
    let mut results = Vec::new();
    if status.verdict == Some(Verdict::Done) {
        results = job.results::<(u64, bool)>().collect::<Result<_, _>>()?;
        results.sort_unstable();
    }
    let wanted = (0..ROWS).map(|row| (row, ![ERRS, PANICS, HANGS].contains(&row)));
    let counter = |name| status.counters.get(name).copied().unwrap_or(0);
    let is_right = results.iter().copied().eq(wanted)
        && counter("rows") == ROWS - 3
        && (2..=BATCH.size.into()).contains(&counter("largest"));
    job.cancel()?;
    job.wait()?;
    job.delete()?;
    let what = || format!("{:?}, with {:?} and {results:?}", status.verdict, status.counters);
    Ok((!is_right).then(what))
}
