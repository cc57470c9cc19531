//! Protected jobs whose results have tables that no task reads, and that no backup has. Only a client can miss those.

use std::fs;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::Duration;

use allback::{Backups, Client, Context, Error, Job, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;
use super::table::Table;
use super::tails::release;
use crate::record::{self, Entry};

const TABLES: usize = 20;
/// A job that was going to be `done` has been by then, and a table that has a copy has been read.
const LONG_ENOUGH: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Each has the name of the file that lets its job end.
#[derive(Serialize, Deserialize)]
pub enum Keepsake {
    /// Emits the tables, and an object with a clean-up.
    Make(String),
    Stay(String),
    CleanUp,
}

impl Task for Keepsake {
    const NAME: &'static str = "keepsake";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Keepsake::Make(end) => {
                let object = Table::put(32, |at, _| cx.put_object(at, &Keepsake::CleanUp))?;
                cx.emit(&object)?;
                for _ in 0..TABLES {
                    let table = Table::put(2000, |bytes, _| cx.put(bytes))?;
                    cx.emit(&table)?;
                }
                cx.spawn(&Keepsake::Stay(end))?;
            }
            Keepsake::Stay(end) => {
                while !fs::exists(&end)? && !cx.is_cancelled() {
                    sleep(LOOK_EVERY);
                }
            }
            Keepsake::CleanUp => {}
        }
        Ok(())
    }
}

/// The job's only backup is of its start, so it must go back there.
pub fn backed_up(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let (since, task) = (record::now(), Keepsake::Make(end_of(name)));
    let protecting = client.with_backups(backups(name));
    let job = persist(|| protecting.submit(name, &task))?;
    await_end_of_faults()?;
    fs::write(end_of(name), "")?;
    let status = persist(|| job.wait_timeout(PATIENCE))?;
    if status.rewinds > 0 {
        record::write(Entry::Rewound { journey: number, since });
    }
    let wrong = match status.verdict {
        Some(Verdict::Done) => audit(client, &job)?,
        verdict => Some(format!("{verdict:?}")),
    };
    tidy(&job, since);
    Ok(wrong)
}

/// The job is protected only after the faults. It has no way back, so it may have no verdict.
pub fn protected_late(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let (since, task) = (record::now(), Keepsake::Make(end_of(name)));
    let job = persist(|| client.submit(name, &task))?;
    await_end_of_faults()?;
    persist(|| job.protect(backups(name)))?;
    fs::write(end_of(name), "")?;
    let wrong = match persist(|| job.wait_timeout(LONG_ENOUGH))?.verdict {
        Some(Verdict::Done) => audit(client, &job)?,
        verdict => verdict.map(|it| it.to_string()),
    };
    tidy(&job, since);
    Ok(wrong)
}

/// Reads a job that is done. The reader of a lost table waits for good, so it has a thread of its own.
fn audit(client: &Client, job: &Job) -> Result<Option<String>, Error> {
    let (client, job, (sender, outcome)) = (client.clone(), job.clone(), mpsc::channel());
    let read = move || {
        let tables: Vec<Table> = job.results().collect::<Result<_, _>>()?;
        for table in &tables {
            table.verify(|reference| client.map(reference))?;
            release(table.id());
        }
        Ok((tables.len() != 1 + TABLES).then(|| format!("{} results", tables.len())))
    };
    thread::spawn(move || sender.send(persist(read)).is_ok());
    let lost = |_| Ok(Some("`done`, and a table that cannot be read".into()));
    outcome.recv_timeout(LONG_ENOUGH).unwrap_or_else(lost)
}

fn tidy(job: &Job, since: record::Time) {
    persist(|| job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())).ok();
    record::write(Entry::Protected { since });
    fs::remove_dir_all(place_of(job.name())).ok();
}

fn await_end_of_faults() -> std::io::Result<()> {
    while !fs::exists("finish")? {
        sleep(LOOK_EVERY);
    }
    Ok(())
}

fn backups(name: &str) -> Backups {
    Backups::new(place_of(name), Duration::from_secs(3600)).rewind_after(Duration::from_secs(1))
}

fn place_of(name: &str) -> String {
    format!("/run/places/{name}")
}

fn end_of(name: &str) -> String {
    format!("{name}.ends")
}
