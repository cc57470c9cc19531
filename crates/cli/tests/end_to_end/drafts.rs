//! Small tables, which a task puts and follows without waiting for a bank or a disk.

use allback::{Context, TableRef, Task, TaskError};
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
