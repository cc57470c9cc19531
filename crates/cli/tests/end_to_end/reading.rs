//! Reading tables that are large beside the memory budget, on several workers of one machine.

use std::time::Duration;

use allback::{Client, Context, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::{Turn, Up, done, failure, total};
use crate::tasks::pattern;

const MB: usize = 1_000_000;

/// Every task of these tests.
#[derive(Clone, Serialize, Deserialize)]
pub enum Reader {
    /// Spawns these.
    Many(Vec<Reader>),
    /// Maps these tables one by one, and checks them once it has them all. Counts `sets`.
    Hold(Vec<TableRef>),
}

impl Task for Reader {
    const NAME: &'static str = "reader";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Reader::Many(readers) => readers.iter().try_for_each(|reader| cx.spawn(reader))?,
            Reader::Hold(tables) => {
                let mut held = Vec::new();
                for table in &tables {
                    held.push(cx.map(table)?);
                    std::thread::sleep(Duration::from_millis(5));
                }
                cx.add("wrong", held.iter().any(|bytes| **bytes != pattern(bytes.len())).into());
                cx.add("sets", 1);
            }
        }
        Ok(())
    }
}

fn put(client: &Client, tables: usize, len: usize) -> Vec<TableRef> {
    (0..tables).map(|_| client.put(pattern(len)).unwrap()).collect()
}

/// Runs `tasks` tasks that each hold three of twelve tables.
fn hold_three_each(flags: &str, tasks: u64) {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, &format!("--banks 1 {flags}"));
    let client = up.client();
    let (tables, mut rng) = (put(&client, 12, 2 * MB), fastrand::Rng::new());
    let sets = (0..tasks).map(|_| {
        let mut set = rng.choose_multiple(tables.iter().cloned(), 3);
        rng.shuffle(&mut set);
        Reader::Hold(set)
    });
    let status = done(&client.submit("job", &Reader::Many(sets.collect())).unwrap());
    assert_eq!((status.counters["sets"], status.counters["wrong"]), (tasks, 0));
}

#[test]
fn tasks_that_each_fit_in_memory_all_finish() {
    hold_three_each("--workers 1 --slots 16 --memory-budget 8MB", 192);
}

#[test]
fn tasks_that_each_only_just_fit_on_the_machine_all_finish() {
    hold_three_each("--workers 4 --slots 4 --memory-budget 1MB --cache-disk-budget 6MB", 48);
}

#[test]
fn a_task_whose_tables_could_never_fit_fails_its_job() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 1 --memory-budget 4MB --cache-disk-budget 5MB";
    let up = Up::with_test_tasks(&turn, flags);
    let client = up.client();
    let reason = failure(&client.submit("job", &Reader::Hold(put(&client, 5, 2 * MB))).unwrap());
    assert!(reason.contains("at once") && reason.contains("disk"), "{reason}");
}

#[test]
fn a_task_can_map_more_than_the_memory_budget() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --memory-budget 8MB");
    let client = up.client();
    let tables = [put(&client, 5, 2 * MB), put(&client, 1, 20 * MB)].concat();
    let status = done(&client.submit("job", &Reader::Hold(tables)).unwrap());
    assert_eq!(status.counters["wrong"], 0);
    let peak = total(&client, |bank| bank.workers[0].usage.peak_memory_bytes);
    assert!(peak <= 8 * MB as u64, "{peak}");
}

#[test]
fn keyed_readers_fetch_each_table_once_for_the_machine() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 12 --slots 2");
    let report = up.run("bench library --tables 4 --table-bytes 8MB --tasks 20000 --json").json();
    assert!(report["bytes_fetched"].as_u64() <= report["bytes_needed"].as_u64(), "{report}");
}
