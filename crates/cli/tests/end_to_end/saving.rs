//! Puts on disks that are too few or too small, and what an operator sees of them.

use std::thread;
use std::time::Duration;

use allback::{Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

/// Every task of these tests.
#[derive(Serialize, Deserialize)]
pub enum Putter {
    /// A line of so many steps. Each drops the last one's table, and puts 1.2 MB for the next, elsewhere.
    Line(u64, Option<TableRef>),
    /// The same with 2 MB, inside a table that is small but travels as a stub.
    Wrapped(u64, Option<TableRef>),
    /// Puts 1.1 MB inside a table of this size, for another worker to emit.
    Wrap(usize),
    /// Puts 1.1 MB inside 3 MB, and returns if it is told to stop. It may flush a child first.
    Obeys { flushes: bool },
    /// Emits a table of this size.
    Emit(usize),
    /// Spawns so many tasks that each save a table of 900 KB and drop it.
    Crowd(u32),
    /// The same with outside objects.
    Objects(u32),
    /// Saves a table of 900 KB, and behind the gate another beside it.
    Pair(Gate),
    /// Spawns so many tasks that each put 2 MB inside 2.4 MB, and drop both.
    Hoards(u32),
    /// Spawns so many tasks that each save a table of 900 KB, and pass it to a `Consume`.
    Produce(u32),
    /// It runs only when no other task waits.
    Consume(TableRef),
    /// Starts to put this file, and changes its last byte. It emits the table, or none if the put fails.
    Scribbles(std::path::PathBuf),
}

impl Task for Putter {
    const NAME: &'static str = "putter";

    fn priority(&self) -> i32 {
        -i32::from(matches!(self, Putter::Consume(_)))
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Putter::Line(0, _) | Putter::Wrapped(0, None) => {}
            Putter::Wrapped(0, Some(table)) => cx.emit(&table)?,
            Putter::Wrapped(steps, _) => {
                let inner = cx.put(vec![1; 2_000_000])?;
                let table = cx.put_with(vec![1; 100_000], &[inner])?;
                cx.spawn_at(Place::Key(steps), &Putter::Wrapped(steps - 1, Some(table)))?;
            }
            Putter::Wrap(len) => {
                // Until a worker has heard from the others, it lends nothing and leaves little unsaved.
                thread::sleep(Duration::from_secs(1));
                let inner = cx.put(vec![1; 1_100_000])?;
                let table = cx.put_with(vec![1; len], &[inner])?;
                cx.spawn_at(Place::Away(0), &Putter::Wrapped(0, Some(table)))?;
            }
            Putter::Obeys { flushes } => {
                thread::sleep(Duration::from_secs(1));
                let inner = cx.put(vec![1; 1_100_000])?;
                match cx.put_with(vec![1; 3_000_000], &[inner]) {
                    Err(allback::Error::Cancelled) if !flushes => {}
                    Err(allback::Error::Cancelled) => _ = cx.spawn(&Do::Count).and(cx.flush(0)),
                    table => cx.emit(&table?)?,
                }
            }
            Putter::Objects(0) => drop(cx.put_object(vec![1; 900_000], &Putter::Line(0, None))?),
            Putter::Objects(tasks) => {
                for key in 0..tasks {
                    cx.spawn_at(Place::Key(key.into()), &Putter::Objects(0))?;
                }
            }
            Putter::Pair(gate) => {
                let put = cx.start_put(vec![1; 900_000])?;
                let _first = cx.finish_put(put)?;
                gate.pass();
                let put = cx.start_put(vec![1; 900_000])?;
                cx.finish_put(put)?;
            }
            Putter::Line(steps, _) => {
                let table = cx.put(vec![1; 1_200_000])?;
                cx.spawn_at(Place::Key(steps), &Putter::Line(steps - 1, Some(table)))?;
            }
            Putter::Emit(len) => {
                let table = cx.put(vec![1; len])?;
                cx.emit(&table)?;
            }
            Putter::Produce(0) => {
                let put = cx.start_put(vec![1; 900_000])?;
                let table = cx.finish_put(put)?;
                cx.spawn(&Putter::Consume(table))?;
            }
            Putter::Produce(tasks) => (0..tasks).try_for_each(|_| cx.spawn(&Putter::Produce(0)))?,
            Putter::Consume(_) => {}
            Putter::Scribbles(path) => {
                std::fs::write(&path, vec![1; 30_000_000])?;
                let file = std::fs::File::options().write(true).open(&path)?;
                let put = cx.start_put(allback::TableBytes::file(&path)?)?;
                std::os::unix::fs::FileExt::write_all_at(&file, &[2], 29_999_999)?;
                match cx.finish_put(put) {
                    Ok(table) => cx.emit(&table)?,
                    Err(error) => assert!(error.to_string().contains("the file has changed")),
                }
            }
            Putter::Hoards(0) => {
                let inner = cx.put(vec![1; 2_000_000])?;
                cx.put_with(vec![1; 2_400_000], &[inner])?;
            }
            Putter::Hoards(tasks) => {
                for key in 0..tasks {
                    cx.spawn_at(Place::Key(key.into()), &Putter::Hoards(0))?;
                }
            }
            Putter::Crowd(0) => {
                let put = cx.start_put(vec![1; 900_000])?;
                cx.finish_put(put)?;
            }
            Putter::Crowd(tasks) => {
                for key in 0..tasks {
                    cx.spawn_at(Place::Key(key.into()), &Putter::Crowd(0))?;
                }
            }
        }
        Ok(())
    }
}

#[test]
fn a_line_that_runs_ahead_of_its_saves_leaves_the_first_of_them_room() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 3 --slots 2 ALLBACK_DISK_BUDGET=6000000";
    let up = Up::with_test_tasks(&turn, flags);
    let client = up.client();
    done(&client.submit("job", &Putter::Line(100, None)).unwrap());
    up.expect_no_tables(&client);
}

#[test]
fn a_table_has_no_byte_that_its_file_got_after_start_put() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let client = up.client();
    let job = client.submit("job", &Putter::Scribbles(turn.path("scratch"))).unwrap();
    done(&job);
    for table in job.results::<TableRef>() {
        assert_eq!(client.map(&table.unwrap()).unwrap().last(), Some(&1));
    }
}

#[test]
fn a_cancel_frees_a_table_that_waits_for_room() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3 ALLBACK_DISK_BUDGET=1000000");
    let client = up.client();
    let job = client.submit("job", &Putter::Emit(2_000_000)).unwrap();
    eventually("the put waits", || up.run("status").stdout.contains("operator"));
    job.cancel().unwrap();
    let log = |n| std::fs::read_to_string(up.dir.join(format!("logs/worker-{n}.log"))).unwrap();
    within(60, "no put waits", || !up.run("status").stdout.contains("operator"));
    assert!((0..3).all(|n| !log(n).contains("fenced")));
}

#[test]
fn a_cancel_frees_a_table_that_waits_for_room_inside_a_promised_one() {
    cancel_without_room(&Putter::Wrap(100_000));
}

#[test]
fn a_cancel_frees_a_line_of_nested_tables_that_waits_for_room() {
    cancel_without_room(&Putter::Wrapped(3, None));
}

#[test]
fn a_cancel_frees_a_table_that_waits_for_room_while_a_larger_put_waits_for_it() {
    cancel_without_room(&Putter::Wrap(3_000_000));
}

#[test]
fn a_run_that_stops_because_its_put_said_so_does_not_count() {
    expect_no_run_to_count(&Putter::Obeys { flushes: false });
}

#[test]
fn nor_does_a_child_that_it_flushes_then() {
    expect_no_run_to_count(&Putter::Obeys { flushes: true });
}

fn expect_no_run_to_count(task: &Putter) {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 3 --slots 2 ALLBACK_DISK_BUDGET=1000000";
    let up = Up::with_test_tasks(&turn, flags);
    let job = up.client().submit("job", task).unwrap();
    // The put gives up after 5 s without room.
    let status = job.wait_timeout(Duration::from_secs(15)).unwrap();
    assert_eq!((status.verdict, status.tally.finished), (None, 0));
}

fn cancel_without_room(task: &Putter) {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 3 --slots 2 ALLBACK_DISK_BUDGET=1000000";
    let up = Up::with_test_tasks(&turn, flags);
    let client = up.client();
    let job = client.submit("job", task).unwrap();
    eventually("the put waits", || up.run("status").stdout.contains("operator"));
    job.cancel().unwrap();
    within(60, "no put waits", || !up.run("status").stdout.contains("operator"));
}

#[test]
fn objects_that_each_have_some_of_their_copies_do_not_wait_for_each_other_for_ever() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 3 --slots 1 ALLBACK_DISK_BUDGET=1000000";
    let up = Up::with_test_tasks(&turn, flags);
    done(&up.client().submit("job", &Putter::Objects(6)).unwrap());
}

#[test]
fn puts_that_each_have_some_of_their_copies_do_not_wait_for_each_other_for_ever() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 3 --slots 1 ALLBACK_DISK_BUDGET=1000000";
    let up = Up::with_test_tasks(&turn, flags);
    done(&up.client().submit("job", &Putter::Crowd(6)).unwrap());
}

#[test]
fn puts_that_wait_for_room_let_the_tasks_run_that_would_make_it() {
    let turn = Turn::take();
    let flags =
        "--banks 1 --workers 1 --slots 1 ALLBACK_WAITING_TASKS=1 ALLBACK_DISK_BUDGET=1000000";
    let up = Up::with_test_tasks(&turn, flags);
    let status = done(&up.client().submit("job", &Putter::Produce(6)).unwrap());
    assert_eq!(status.tally.finished, 13);
}

#[test]
fn runs_that_each_have_one_of_their_two_tables_do_not_wait_for_each_other_for_ever() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 3 --slots 2 ALLBACK_DISK_BUDGET=2000000";
    let up = Up::with_test_tasks(&turn, flags);
    let (client, gates) = (up.client(), ["a", "b"].map(|name| (name, Gate::new(&turn, name))));
    let jobs = gates.clone().map(|(name, gate)| client.submit(name, &Putter::Pair(gate)).unwrap());
    eventually("the disks are full", || gates.iter().all(|(_, gate)| !gate.arrived().is_empty()));
    gates.iter().for_each(|(_, gate)| gate.open());
    jobs.iter().for_each(|job| drop(done(job)));
}

#[test]
fn runs_take_turns_at_disks_that_have_room_for_the_tables_of_only_one() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 3 --slots 2 ALLBACK_DISK_BUDGET=4500000";
    let up = Up::with_test_tasks(&turn, flags);
    done(&up.client().submit("job", &Putter::Hoards(12)).unwrap());
}

#[test]
fn status_says_what_puts_wait_for_and_which_tables_lack_a_copy() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--workers 3 --banks 1 --slots 1");
    let (client, paused) = (up.client(), up.pids("worker")[0]);
    let _before = client.put("before").unwrap();
    let shows = |words| up.run("status").stdout.contains(words);

    signal(paused, libc::SIGSTOP);
    let putter = client.clone();
    let put = thread::spawn(move || putter.put("after"));
    eventually("the wait is shown", || shows("are in only 2") && shows("`allback worker --dir"));
    eventually("the table is counted", || shows("short of copies: 1."));

    signal(paused, libc::SIGCONT);
    assert_eq!(&*client.map(&put.join().unwrap().unwrap()).unwrap(), b"after");
    eventually("all is well", || !shows("operator") && !shows("short of copies"));
}

#[test]
fn no_status_that_lacks_a_worker_misses_that_its_tables_are_short() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --replicas 1 --workers 3");
    let client = up.client();
    let _table = client.put(vec![1; 1000]).unwrap();
    for _ in 0..3 {
        eventually("none is short", || total(&client, |bank| bank.tables_short) == 0);
        let (old, began) = (up.pids("worker")[0], std::time::Instant::now());
        signal(old, libc::SIGTERM);
        // Without a pause, since the count once lagged by only a tick.
        while began.elapsed().as_secs() < 120 {
            let Some(bank) = client.status().unwrap().banks.pop() else { continue };
            assert!(bank.workers.len() >= 3 || bank.tables_short > 0, "{bank:?}");
            if bank.workers.len() == 3 && bank.workers.iter().all(|worker| worker.pid != old) {
                break;
            }
        }
        eventually("the new one is listed", || {
            let pids = up.pids("worker");
            pids.len() == 3 && !pids.contains(&old)
        });
    }
}

#[test]
fn a_bank_counts_a_table_as_short_until_the_others_can_know_of_a_lost_disk() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --replicas 1 --workers 4 --slots 1");
    let client = up.client();
    let first = || client.status().ok()?.banks.into_iter().find(|bank| bank.id.0 == 0);
    let counts_one = || {
        eventually("the first bank answers", || {
            first().inspect(|bank| assert_eq!(bank.tables_short, 1, "{bank:?}")).is_some()
        })
    };
    let mut workers = Vec::new();
    eventually("it has a worker", || {
        workers = first().map_or(Vec::new(), |bank| bank.workers);
        !workers.is_empty()
    });
    // A disk is listed from the bank's next tick on, and nobody misses one that never was. A free takes a tick.
    drop(client.put("a byte").unwrap());
    up.expect_no_tables(&client);
    let [replica, other] = up.pids("bank")[..] else { panic!("{:?}", up.processes()) };

    signal(other, libc::SIGSTOP);
    signal(workers[0].pid, libc::SIGTERM);
    eventually("the worker has left", || {
        first().is_some_and(|bank| bank.workers.iter().all(|it| it.id != workers[0].id))
    });
    thread::sleep(Duration::from_secs(3));
    counts_one();

    // Nor can a new leader know that the last has told them.
    signal(replica, libc::SIGKILL);
    eventually("the leader is gone", || is_gone(replica));
    counts_one();

    signal(other, libc::SIGCONT);
    eventually("none is short", || total(&client, |bank| bank.tables_short) == 0);
}
