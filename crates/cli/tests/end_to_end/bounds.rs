//! Shared bounds.

use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use allback::{Best, Context, Place, Score, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

#[derive(Clone, Serialize, Deserialize)]
pub enum Bid {
    All(Vec<Bid>),
    Spawn(Box<Bid>),
    Away(Box<Bid>),
    /// A scope of these, with nothing to do after it.
    Scope(Vec<Bid>),
    Cancel,
    Do(Do),
    Min(Score),
    Max(Score),
    /// Offers this value, with a table that says so.
    MinWithTable(i64),
    /// Offers to so many bounds, each with a result of so many bytes.
    Many(usize, usize),
    /// Waits until this worker has heard of this value.
    Await(Score),
    /// A tree of tiny tasks, whose leaves offer their numbers.
    Tree(u32, i64),
    /// Offers the time so often, once the gate is open.
    Tick(Gate, u32),
    /// Comes to the gate, and counts how late it sees each time that is offered, until a last one.
    Listen(Gate),
}

impl Task for Bid {
    const NAME: &'static str = "bid";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Bid::All(steps) => steps.into_iter().try_for_each(|step| step.run(cx))?,
            Bid::Spawn(task) => cx.spawn(&*task)?,
            Bid::Away(task) => cx.spawn_at(Place::Away(0), &*task)?,
            Bid::Scope(members) => cx.scope(&Bid::All(Vec::new()), |cx| {
                members.iter().try_for_each(|it| cx.spawn(it))
            })?,
            Bid::Cancel => cx.cancel_scope()?,
            Bid::Do(step) => step.run(cx)?,
            Bid::Min(value) => cx.offer_min("best", value, &value.to_string())?,
            Bid::Max(value) => cx.offer_max("best", value, &value.to_string())?,
            Bid::MinWithTable(value) => {
                let table = cx.put(value.to_string())?;
                cx.offer_min("best", value, &table)?;
            }
            Bid::Many(bounds, bytes) => {
                (0..bounds).try_for_each(|n| cx.offer_min(&n.to_string(), 0, &"x".repeat(bytes)))?
            }
            Bid::Await(value) => {
                while cx.best("best") != Some(value) && !cx.is_cancelled() {
                    thread::sleep(Duration::from_millis(1));
                }
            }
            Bid::Tree(0, number) => Bid::Max(number.into()).run(cx)?,
            Bid::Tree(depth, number) => [1, 0]
                .iter()
                .try_for_each(|bit| cx.spawn(&Bid::Tree(depth - 1, 2 * number + bit)))?,
            Bid::Tick(gate, times) => {
                gate.pass();
                for _ in 0..times {
                    cx.offer_max("time", micros(), &())?;
                    thread::sleep(Duration::from_millis(300));
                }
                cx.offer_max("last", 0, &())?;
            }
            Bid::Listen(gate) => {
                gate.pass();
                let mut seen = None;
                while cx.best("last").is_none() {
                    let time = cx.best("time").and_then(Score::as_i64);
                    if let Some(time) = time.filter(|&time| seen.replace(time) != Some(time)) {
                        cx.max(&format!("late {time}"), (micros() - time) as u64);
                    }
                    thread::sleep(Duration::from_millis(2));
                }
            }
        }
        Ok(())
    }
}

fn micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64
}

#[test]
fn the_best_offer_reaches_the_job_from_wherever_it_was_made() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 3 --banks 2 --slots 2");
    let client = up.client();
    let best = |name, steps: &[Bid]| {
        let job = client.submit(name, &Bid::All(steps.into())).unwrap();
        let (status, best) = (done(&job), job.best::<String>("best").unwrap());
        assert_eq!(
            (status.bounds.get("best"), status.results),
            (best.as_ref().map(|it| &it.value), 0)
        );
        best.map(|Best { value, result }| {
            assert_eq!(value.to_string(), result);
            result
        })
    };
    let (min, away) = (|value: i64| Bid::Min(value.into()), |task| Bid::Away(Box::new(task)));
    assert_eq!(best("none", &[]), None);
    let mixed = [min(3), away(Bid::Min((-2.5).into())), away(away(min(-2))), min(7)];
    assert_eq!(best("mixed", &mixed).unwrap(), "-2.5");
    assert_eq!(best("bursts", &[Bid::Tree(16, 0)]).unwrap(), "65535");
    assert_eq!(best("infinite", &[Bid::Max(f64::NEG_INFINITY.into())]).unwrap(), "-inf");

    // The offerer never finishes: its scope is cancelled by a task that has pruned by the offer.
    let offerer = Bid::All(vec![min(5), Bid::Await(0.into())]);
    let scope = Bid::Scope(vec![offerer, Bid::All(vec![Bid::Await(5.into()), Bid::Cancel])]);
    assert_eq!(best("cancelled", &[scope]).unwrap(), "5");
    let erring = [min(4), Bid::Await(4.into()), Bid::Do(Do::Fail)];
    let job = client.submit("erring", &Bid::All(erring.into())).unwrap();
    failure(&job);
    assert_eq!(job.best::<String>("best").unwrap().unwrap().result, "4");

    let said = up.run("wait mixed --json").json_lines(0);
    assert_eq!(said[0], serde_json::json!({ "bound": "best", "value": -2.5, "best": "-2.5" }));
    assert_eq!(said[1]["bounds"]["best"], -2.5);
}

#[test]
fn only_the_best_offer_keeps_its_tables() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 2 --banks 2");
    let client = up.client();
    let offers = [9, 5, 7, 2, 3].map(|value| Bid::Away(Bid::MinWithTable(value).into()));
    let job = client.submit("tables", &Bid::All(offers.into())).unwrap();
    done(&job);
    within(30, "one table is left", || total(&client, |bank| bank.table_bytes) == 1);
    let table = job.best::<TableRef>("best").unwrap().unwrap().result;
    assert_eq!(&*client.map(&table).unwrap(), b"2");
    drop(table);
    job.delete().unwrap();
    up.expect_no_tables(&client);
}

#[test]
fn run_gives_the_tables_of_the_best_offer() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1");
    let client = up.client();
    let outcome = client.run::<()>(&Bid::MinWithTable(42)).unwrap();
    assert!(client.jobs().unwrap().is_empty());
    assert_eq!(&*client.map(&outcome.best_tables["best"][0]).unwrap(), b"42");
    drop(outcome);
    up.expect_no_tables(&client);
}

#[test]
fn bounds_work_up_to_their_limits_and_fail_the_job_by_name_beyond() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 2 --banks 2");
    let client = up.client();
    let submit = |name, task| client.submit(name, &Bid::Away(Box::new(task))).unwrap();
    let largest = submit("largest", Bid::Many(64, 1_000_000));
    assert_eq!(done(&largest).bounds.len(), 64);
    assert_eq!(largest.best::<String>("63").unwrap().unwrap().result.len(), 1_000_000);
    assert!(failure(&submit("many", Bid::Many(65, 0))).contains("over the limit of 64 bounds"));
    assert!(failure(&submit("NaN", Bid::Min(f64::NAN.into()))).contains("cannot be NaN"));
    let both = Bid::All(vec![Bid::Min(1.into()), Bid::Max(1.into())]);
    assert!(failure(&submit("both", both)).contains("both as a minimum and as a maximum"));
}

/// With `--nocapture` it prints how long that takes. `SPREAD="WORKERS BANKS OFFERS"` sets its size.
#[test]
fn a_bound_reaches_every_worker_while_its_task_still_runs() {
    let size = std::env::var("SPREAD").unwrap_or("4 2 2".into());
    let size: Vec<u32> = size.split(' ').map(|word| word.parse().unwrap()).collect();
    let turn = Turn::take();
    let up =
        Up::with_test_tasks(&turn, &format!("--workers {} --banks {} --slots 1", size[0], size[1]));
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let listeners = (1..size[0]).map(|_| Bid::Listen(gate.clone()));
    let tasks = listeners.chain([Bid::Tick(gate.clone(), size[2])]);
    let job = client
        .submit("spread", &Bid::All(tasks.map(|it| Bid::Spawn(it.into())).collect()))
        .unwrap();
    eventually("every worker has a task", || gate.arrived().len() == size[0] as usize);
    gate.open();
    let mut late: Vec<_> = done(&job).counters.into_values().map(Duration::from_micros).collect();
    late.sort();
    println!("each offer reached the last worker after {late:.0?}");
}

/// Each worker that finds a shorter trip than any before is killed at once, and now and then the leader.
#[test]
fn the_salesman_finds_the_optimum_of_burma14_while_kills_are_aimed_at_each_improvement() {
    // Every round must find it. On a busy machine, one may be over before its kills have hit.
    assert!((0..5).any(|_| salesman_under_fire()), "the kills came too late");
}

/// Says whether the worker that found the optimum was killed while the job ran.
fn salesman_under_fire() -> bool {
    let example = Path::new(ALLBACK).with_file_name("examples").join("salesman");
    assert!(example.exists(), "first run `cargo build --example salesman`, or all the tests");
    let turn = Turn::take();
    let up =
        Up::with_program(&turn, "--workers 3 --banks 2 --slots 1", &[example.to_str().unwrap()]);
    let client = up.client();
    let job =
        client.submit_json("burma", "cities", include_str!("../../../../examples/burma14.json"));
    let (job, mut kills) = (job.unwrap(), Vec::new());
    let shortest = |worker: usize| {
        let log = fs::read_to_string(up.dir.join(format!("logs/worker-{worker}.log"))).unwrap();
        let found = |line: &str| {
            line.strip_prefix("found a round trip of ")?.strip_suffix(" km")?.parse().ok()
        };
        log.lines().filter_map(found).min().map(|length: i64| (length, worker))
    };
    let kill = |field: &str, value: String| {
        // One that was killed a moment ago has no process.
        for process in up.processes().iter().filter(|process| process[field] == value) {
            signal(process["pid"].as_u64().unwrap() as u32, libc::SIGKILL);
        }
    };
    let status = thread::scope(|threads| {
        let verdict = threads.spawn(|| job.wait().unwrap());
        threads.spawn(|| {
            for most in [i64::MAX, 3323] {
                eventually("the bound is committed", || {
                    let status = job.status().unwrap();
                    status.verdict.is_some()
                        || status.bounds.get("length").is_some_and(|&it| it <= most.into())
                });
                let leader = client.status().unwrap().banks.swap_remove(0).leader;
                leader.into_iter().for_each(|leader| kill("address", leader));
            }
        });
        while !verdict.is_finished() {
            let found = (0..3).filter_map(shortest).min();
            if let Some((length, worker)) =
                found.filter(|it| kills.last().is_none_or(|&last| it.0 < last))
            {
                kill("name", format!("worker-{worker}"));
                kills.push(length);
            }
            thread::sleep(Duration::from_millis(1));
        }
        verdict.join().unwrap()
    });
    println!("killed the finders of {kills:?}; {status:?}");
    assert_eq!(status.verdict, Some(allback::Verdict::Done));
    let Best { value, result: mut trip } = job.best::<Vec<usize>>("length").unwrap().unwrap();
    if trip[1] > trip[13] {
        trip[1..].reverse();
    }
    assert_eq!((value, trip), (3323.into(), vec![0, 1, 13, 2, 3, 4, 5, 11, 6, 12, 7, 10, 8, 9]));
    kills.last() == Some(&3323) && status.tally.requeued > 0
}
