//! Small tables, which a task puts and follows without waiting for a bank or a disk.

use std::time::{Duration, Instant};

use allback::{Context, Place, TableRef, Task, TaskError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

/// Between two gates, puts a table inside another, takes it out again and reads it. Emits the outer.
#[derive(Serialize, Deserialize)]
pub struct Small(Gate, Gate);

impl Task for Small {
    const NAME: &'static str = "small";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.0.pass();
        let inner = cx.put(pattern(256 << 10))?;
        let outer = cx.put_with("outer", &[inner])?;
        let inner = cx.references(&outer)?.remove(0);
        assert!(*cx.map(&inner)? == pattern(256 << 10) && cx.read(&outer, 1..3)? == "ut");
        self.1.pass();
        Ok(cx.emit(&outer)?)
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

/// Puts a table that could be left unsaved on quick disks, and goes to the gate.
#[derive(Serialize, Deserialize)]
pub struct FirstPut(Gate);

impl Task for FirstPut {
    const NAME: &'static str = "first-put";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let _table = cx.put(pattern(2_000_000))?;
        self.0.pass();
        Ok(())
    }
}

#[test]
fn a_put_of_more_than_the_disks_have_been_seen_to_take_waits_for_its_save() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    // The bank places copies on a new disk only from its next tick on, and a put that lacks a disk does not wait.
    let _on_every_disk = client.put(pattern(1)).unwrap();
    assert_eq!(up.table_files(), 3);
    let job = client.submit("job", &FirstPut(gate.clone())).unwrap();
    gate.first_arrival();
    assert_eq!(up.table_files(), 6);
    gate.open();
    done(&job);
}

fn expect_saved(up: &Up, job: &allback::Job) {
    done(job);
    assert_eq!(up.table_files(), 6);
    let (client, outer) = (up.client(), job.results::<TableRef>().count());
    assert_eq!((outer, total(&client, |bank| bank.tables_live)), (1, 2));
}

#[test]
fn a_task_puts_follows_and_reads_while_its_bank_and_the_other_disks_stand_still() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let (client, before, after) = (up.client(), Gate::new(&turn, "a"), Gate::new(&turn, "b"));
    let job = client.submit("job", &Small(before.clone(), after.clone())).unwrap();
    let runner = before.first_arrival();
    // Each worker asks for ids in one commit and confirms them in another, and the client has made one.
    eventually("the worker has its ids", || total(&client, |bank| bank.totals.commits) > 6);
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

    let outer = job.results::<TableRef>().next().unwrap().unwrap();
    assert_eq!(*client.map(&client.references(&outer).unwrap()[0]).unwrap(), pattern(256 << 10));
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
    // A putter waits only 5 s for a save, and a machine that is busy enough may take that long.
    assert!((0..5).any(|_| hand_over()), "the child never ran before its tables were saved");
}

/// Says whether the child ran in time.
fn hand_over() -> bool {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3 --slots 2");
    let (client, gate, workers) = (up.client(), Gate::new(&turn, "gate"), up.pids("worker"));
    signal(workers[0], libc::SIGSTOP);
    eventually("two disks are left", || total(&client, |bank| bank.workers.len() as u64) <= 2);
    let job = client.submit("job", &Handover(gate.clone(), None)).unwrap();
    let began = Instant::now();
    let is_late = || began.elapsed() > Duration::from_secs(10);
    eventually("the child has read", || !gate.arrived().is_empty() || is_late());

    let has_run = !gate.arrived().is_empty();
    if has_run {
        let others = workers.iter().filter(|&&pid| pid != gate.first_arrival());
        others.for_each(|&pid| signal(pid, libc::SIGSTOP));
        gate.open();
        done(&job);
    }
    workers.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    gate.open();
    done(&job);
    has_run
}
