//! Workers that were built from different versions of a program, in one cluster.

use std::process::Command;
use std::thread;
use std::time::Duration;

use allback::status::{Need, Unmatched, Wait};
use allback::{Client, Context, Job, Place, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks;

/// A module with the same code for each order of the two fields.
macro_rules! release {
    ($module:ident, version $version:literal, $first:ident, $second:ident) => {
        mod $module {
            use super::*;

            /// Counts the numbers from `low` up to `high`, by halving.
            #[derive(Serialize, Deserialize)]
            pub struct Range {
                pub $first: u32,
                pub $second: u32,
            }

            impl Task for Range {
                const NAME: &'static str = "range";
                const VERSION: u32 = $version;

                fn run(self, cx: &mut Context) -> Result<(), TaskError> {
                    let Range { low, high } = self;
                    cx.add(stringify!($module), 1);
                    thread::sleep(Duration::from_micros(200));
                    if high <= low + 1 {
                        cx.add("leaves", 1);
                        return Ok(());
                    }
                    let middle = low.midpoint(high);
                    cx.spawn(&Range { low, high: middle })?;
                    let place = if low % 3 == 0 { Place::Key(low.into()) } else { Place::Anywhere };
                    Ok(cx.spawn_at(place, &Range { low: middle, high })?)
                }
            }
        }
    };
}

release!(old, version 0, low, high);
release!(swapped, version 0, high, low);
release!(revised, version 1, low, high);

/// Every release has this, and each uses the `swapped` range in every way that a task can be used.
#[derive(Serialize, Deserialize)]
enum Common {
    Spawn,
    Continue,
    CleanUp,
    EmitRenamed,
    Gather,
}

impl Task for Common {
    const NAME: &'static str = "common";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        #[derive(Serialize, Deserialize)]
        struct Answer {
            proof: Option<u32>,
        }
        let range = swapped::Range { low: 0, high: 4 };
        match self {
            Common::Spawn => cx.spawn(&range)?,
            Common::Continue => cx.scope(&range, |cx| cx.spawn(&Common::Spawn))?,
            Common::CleanUp => drop(cx.put_object("somewhere", &range)?),
            Common::EmitRenamed => {
                cx.scope(&Common::Gather, |cx| cx.spawn(&EmitWitness))?;
            }
            Common::Gather => cx.add("proofs", cx.results::<Answer>()?[0].proof.is_some().into()),
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
struct EmitWitness;

impl Task for EmitWitness {
    const NAME: &'static str = "emit-witness";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        Ok(cx.emit(&serde_json::json!({ "witness": 7 }))?)
    }
}

#[test]
#[ignore = "not a test: these tests run it as a worker"]
fn worker_program() {
    let worker = Worker::new().task::<Common>().task::<EmitWitness>();
    tasks::work(match std::env::var("RELEASE").as_deref() {
        Ok("swapped") => worker.task::<swapped::Range>(),
        Ok("revised") => worker.task::<revised::Range>(),
        _ => worker.task::<old::Range>(),
    });
}

const PROGRAM: [&str; 3] = ["--exact", "shapes::worker_program", "--ignored"];

/// A cluster whose workers are of the `old` release.
fn old_cluster(turn: &Turn, flags: &str) -> (Up, Client) {
    let this = std::env::current_exe().unwrap();
    let up = Up::with_program(turn, flags, &[&[this.to_str().unwrap()], &PROGRAM[..]].concat());
    let client = up.client();
    (up, client)
}

fn add_worker(up: &Up, client: &Client, release: &str, bank: u16) -> Process {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(PROGRAM).env("RELEASE", release).env("ALLBACK_SLOTS", "2");
    command.env("ALLBACK_JOIN", &up.join).env("ALLBACK_BANK", bank.to_string());
    let worker =
        Process::start(command.env("ALLBACK_DIR", up.dir.join(format!("{release}-{bank}"))));
    let joined = |bank: &allback::status::BankStatus| {
        bank.workers.iter().any(|it| it.pid == worker.pid()).into()
    };
    eventually("the worker has joined", || total(client, joined) == 1);
    worker
}

fn unmatched_in(waits: Vec<Wait>) -> impl Iterator<Item = Unmatched> {
    waits.into_iter().filter_map(|wait| match wait.need {
        Need::Worker(tasks) => Some(tasks),
        _ => None,
    })
}

/// Why the job waits, once it does.
pub fn unmatched(client: &Client, job: &Job) -> Unmatched {
    let look = || unmatched_in(client.explain(job.id()).unwrap().waits).next();
    eventually("a task finds no worker", || look().is_some_and(|tasks| tasks.name.is_some()));
    look().unwrap()
}

#[test]
fn each_job_runs_only_on_workers_of_its_own_shape_and_version() {
    let turn = Turn::take();
    let (up, client) = old_cluster(&turn, "--banks 2 --workers 2");
    let _others = [("swapped", 0), ("swapped", 1), ("revised", 1)]
        .map(|(release, bank)| add_worker(&up, &client, release, bank));
    let (low, high) = (0, 8192);
    let jobs = [
        client.submit("old", &old::Range { low, high }),
        client.submit("swapped", &swapped::Range { low, high }),
        client.submit("revised", &revised::Range { low, high }),
    ];
    for job in jobs.map(Result::unwrap) {
        let status = done(&job);
        assert_eq!((status.counters["leaves"], status.counters[job.name()]), (8192, 16_383));
        assert_eq!(status.tally.requeued, 0);
    }
    let json = client.submit_json("json", "range", r#"{"high": 64, "low": 0}"#).unwrap();
    assert_eq!(done(&json).counters["leaves"], 64);
}

#[test]
fn a_task_waits_quietly_for_a_worker_that_matches_and_says_why() {
    let turn = Turn::take();
    let (up, client) = old_cluster(&turn, "--banks 2 --workers 2");
    let first = client.submit("first", &swapped::Range { low: 0, high: 4 }).unwrap();
    let child = client.submit("child", &Common::Spawn).unwrap();
    let scope = client.submit("scope", &Common::Continue).unwrap();
    let doomed = client.submit("doomed", &Common::Spawn).unwrap();
    for job in [&first, &child, &scope, &doomed] {
        let tasks = unmatched(&client, job);
        assert_eq!((tasks.name.as_deref(), tasks.tasks, tasks.others.len()), (Some("range"), 1, 1));
    }
    for command in ["status", "status child", "explain child", "wait child --timeout 3s"] {
        let Ran { stdout, stderr, .. } = up.run(command);
        let text = stdout + &stderr;
        assert!(text.contains("`range`") && text.contains("another shape or version"), "{text}");
    }
    let commits = total(&client, |bank| bank.totals.commits);
    thread::sleep(Duration::from_secs(1));
    assert!(total(&client, |bank| bank.totals.commits) < commits + 5);
    doomed.cancel().unwrap();
    assert_eq!(doomed.wait().unwrap().verdict, Some(allback::Verdict::Cancelled));

    let waiting = || unmatched_in(client.status().unwrap().waits).map(|it| it.tasks).sum::<u64>();
    done(&client.submit("clean-up", &Common::CleanUp).unwrap());
    eventually("the clean-up task waits too", || waiting() == 4);
    let _new = add_worker(&up, &client, "swapped", 1);
    for (job, leaves) in [(&first, 4), (&child, 4), (&scope, 8)] {
        let counters = done(job).counters;
        assert_eq!((counters["leaves"], counters.get("old")), (leaves, None));
    }
    eventually("no task waits", || waiting() == 0);
}

#[test]
fn a_field_that_the_reader_does_not_know_is_an_error_and_not_a_silent_none() {
    let turn = Turn::take();
    let (_up, client) = old_cluster(&turn, "--banks 1 --workers 1");
    let reason = failure(&client.submit("renamed", &Common::EmitRenamed).unwrap());
    assert!(reason.contains("no field `witness`"), "{reason}");
    let json = client.submit_json("json", "range", r#"{"low": 0, "high": 4, "step": 2}"#);
    assert!(failure(&json.unwrap()).contains("no field `step`"));
}
