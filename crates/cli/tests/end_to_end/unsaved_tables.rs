//! Small tables, which a task puts and reads without waiting for a bank or a disk.

use std::time::Duration;

use allback::{Context, Place, TableRef, Task, TaskError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

/// Between two gates, puts two tables and reads them. Emits both.
#[derive(Serialize, Deserialize)]
pub struct Small(Gate, Gate);

impl Task for Small {
    const NAME: &'static str = "small";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.0.pass();
        let (large, small) = (cx.put(pattern(256 << 10))?, cx.put("small")?);
        assert!(cx.references(&small)?.is_empty());
        assert!(*cx.map(&large)? == pattern(256 << 10) && cx.read(&small, 1..3)? == "ma");
        self.1.pass();
        Ok(cx.emit(&[large, small])?)
    }
}

/// Puts two tables that fit in no datagram. Its child, on another worker, reads one, leaves the other
/// there, and goes to the gate. A run that comes after that only reads what was left.
#[derive(Serialize, Deserialize)]
pub struct Handover(Gate, Option<[TableRef; 2]>);

#[derive(Default)]
struct Left(Mutex<Option<TableRef>>);

impl Task for Handover {
    const NAME: &'static str = "handover";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let (Handover(gate, tables), bytes) = (self, pattern(1 << 20));
        let left = cx.kept::<Left>().0.lock().clone();
        if let Some([read, left]) = tables {
            assert!(cx.read(&read, 500_000..500_003)? == bytes[500_000..500_003]);
            assert!(*cx.map(&read)? == bytes);
            *cx.kept::<Left>().0.lock() = Some(left);
            gate.pass();
        } else if let Some(left) = left {
            assert!(*cx.map(&left)? == bytes);
        } else if gate.arrived().is_empty() {
            let tables = [cx.put(bytes.clone())?, cx.put(bytes)?];
            cx.spawn_at(Place::Away(0), &Handover(gate, Some(tables)))?;
        }
        Ok(())
    }
}

/// A line in which a borrowed task wraps a saved table in a small one, and drops both. The number says how often.
#[derive(Serialize, Deserialize)]
pub struct Wrapper(u64, Option<TableRef>);

impl Task for Wrapper {
    const NAME: &'static str = "wrapper";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let next = match self {
            Wrapper(0, _) => return Ok(()),
            Wrapper(left, None) => {
                let pending = cx.start_put("inner")?;
                let inner = cx.finish_put(pending)?;
                // It can be lent once its copies are on record.
                std::thread::sleep(Duration::from_millis(50));
                Wrapper(left, Some(inner))
            }
            Wrapper(left, Some(inner)) => {
                let outer = cx.put_with("outer", std::slice::from_ref(&inner))?;
                cx.emit(&[outer, inner].map(|table| table.id().to_string()))?;
                Wrapper(left - 1, None)
            }
        };
        Ok(cx.spawn_at(Place::Away(cx.depth().into()), &next)?)
    }
}

#[test]
fn a_table_is_listed_as_freed_before_those_inside_it() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3 --slots 4");
    let client = up.client();
    let job = client.submit("job", &Wrapper(120, None)).unwrap();
    done(&job);
    up.expect_no_tables(&client);
    let events = up.run("events --json").json_lines(0);
    let freed_at = |table: String| {
        events.iter().position(|it| it["event"] == "table_freed" && it["table"] == *table).unwrap()
    };
    let pairs =
        Vec::from_iter(job.results::<[String; 2]>().map(|pair| pair.unwrap().map(freed_at)));
    assert!(pairs.len() == 120 && pairs.iter().all(|[outer, inner]| outer < inner), "{pairs:?}");
}

/// A line of so many steps. Each reads the last one's table, and puts 4 KB for the next, on another worker.
#[derive(Serialize, Deserialize)]
pub struct Courier(u64, Option<TableRef>);

impl Task for Courier {
    const NAME: &'static str = "courier";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Courier(steps, last) = self;
        if let Some(last) = last {
            assert!(*cx.map(&last)? == pattern(4000));
        }
        if steps > 0 {
            let next = Courier(steps - 1, Some(cx.put(pattern(4000))?));
            cx.spawn_at(Place::Away(steps), &next)?;
        }
        Ok(())
    }
}

fn expect_saved(up: &Up, job: &allback::Job) {
    done(job);
    assert_eq!(up.table_files(), 6);
    let (client, results) = (up.client(), job.results::<[TableRef; 2]>().count());
    assert_eq!((results, total(&client, |bank| bank.tables_live)), (1, 2));
}

#[test]
fn a_task_puts_and_reads_while_its_bank_and_the_other_disks_stand_still() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let (client, before, after) = (up.client(), Gate::new(&turn, "a"), Gate::new(&turn, "b"));
    let job = client.submit("job", &Small(before.clone(), after.clone())).unwrap();
    let runner = before.first_arrival();
    // Each worker asks for ids in one commit and confirms them in another.
    eventually("the worker has its ids", || total(&client, |bank| bank.totals.commits) >= 6);
    // The answers may still be on their way, as may the first news of the fleet. A free comes after those.
    drop(client.put(pattern(1)).unwrap());
    up.expect_no_tables(&client);
    let mut others = [up.pids("bank"), up.pids("worker")].concat();
    others.retain(|&pid| pid != runner);

    others.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    before.open();
    assert_eq!(after.first_arrival(), runner);
    others.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    after.open();
    expect_saved(&up, &job);

    let [large, _] = job.results::<[TableRef; 2]>().next().unwrap().unwrap();
    assert_eq!(*client.map(&large).unwrap(), pattern(256 << 10));
}

#[test]
fn a_table_that_cannot_be_saved_counts_for_nothing_and_stops_no_other_job() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3 --slots 2");
    let (client, before, after) = (up.client(), Gate::new(&turn, "a"), Gate::new(&turn, "b"));
    let job = client.submit("job", &Small(before.clone(), after.clone())).unwrap();
    let (runner, mut others) = (before.first_arrival(), up.pids("worker"));
    others.retain(|&pid| pid != runner);
    others.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    before.open();
    after.open();
    after.first_arrival();

    done(&client.submit("other", &Do::Count).unwrap());
    let status = job.status().unwrap();
    assert_eq!((status.verdict, status.results), (None, 0));
    others.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    done(&job);
    eventually("the first run's tables are freed", || up.table_files() == 6);
    expect_saved(&up, &job);
}

#[test]
fn a_child_reads_a_table_that_cannot_be_saved_and_its_worker_gets_over_the_putters_death() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3 --slots 2");
    let (client, gate, workers) = (up.client(), Gate::new(&turn, "gate"), up.pids("worker"));
    signal(workers[0], libc::SIGSTOP);
    eventually("two disks are left", || total(&client, |bank| bank.workers.len() as u64) <= 2);
    let job = client.submit("job", &Handover(gate.clone(), None)).unwrap();
    within(10, "the child has read", || !gate.arrived().is_empty());

    let others = workers.iter().filter(|&&pid| pid != gate.first_arrival());
    others.for_each(|&pid| signal(pid, libc::SIGSTOP));
    gate.open();
    done(&job);
    workers.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
}

#[test]
fn a_small_table_travels_with_its_task() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 4");
    let client = up.client();
    let status = done(&client.submit("job", &Courier(500, None)).unwrap());
    assert!(status.tally.moved >= 500);
    up.expect_no_tables(&client);
    // A table counts as created only once it is saved, which any that stays behind must be.
    let saved = total(&client, |bank| bank.totals.tables_created);
    assert!(saved < 250, "{saved} of 500 were saved");
    let fetched = total(&client, |bank| bank.workers.iter().map(|it| it.usage.fetched_bytes).sum());
    assert!(fetched < 100 * 4000, "{fetched} bytes were fetched");
}
