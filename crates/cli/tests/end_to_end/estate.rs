//! Jobs, verdicts and pins that put something into every part of a bank's state, and their right outcomes.
//!
//! Stopped clusters of earlier releases have these tasks in them, so their type must never change. It uses
//! only the public API, since it is compiled against those releases too.

use std::thread::sleep;
use std::time::Duration;

use allback::status::{JobStatus, Verdict};
use allback::{Client, Context, Job, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

/// While the workers have this variable, the jobs keep running and do not end.
pub const HOLD: &str = "ALLBACK_TEST_HOLD";

const SCOPES: u64 = 40;
const LEAVES: u64 = 500;
const RELAYS: u64 = 16;
const SIDE: u64 = 30;
/// So many lemmas of this size fill a page, which then goes to disk.
const LEMMAS: u64 = 120;
const LEMMA_BYTES: usize = 50_000;

#[derive(Serialize, Deserialize)]
pub enum Estate {
    /// Emits three tables.
    Shelf,
    Fail,
    /// Spawns itself until the hold ends, and then emits 1.
    Held,
    /// Keeps items on their way between the banks until then, and afterwards tries every square again.
    Relay {
        line: u64,
        step: u64,
    },
    /// Visits each square of a torus once, and starts the relays.
    Torus,
    Square(u64, u64),
    /// Waits for goals of which one is held, and afterwards for the same again.
    Proof {
        again: bool,
    },
    Lemma(u64),
    Measure,
    Conclude {
        again: bool,
    },
    /// More leaves than fit in memory, in many scopes.
    Forest(TableRef),
    Leaf(u64, TableRef),
    Sum,
}

impl Task for Estate {
    const NAME: &'static str = "estate";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let is_held = std::env::var_os(HOLD).is_some();
        let visit =
            |cx: &mut Context, x, y| cx.spawn_once(format!("{x} {y}"), &Estate::Square(x, y));
        match self {
            Estate::Shelf => {
                (1..=3).try_for_each(|n| cx.put(bytes(n)).and_then(|it| cx.emit(&it)))?
            }
            Estate::Fail => Err("the lemma is false")?,
            Estate::Held if is_held => {
                sleep(Duration::from_millis(20));
                cx.spawn(&Estate::Held)?;
            }
            Estate::Held => cx.emit(&1_u64)?,
            Estate::Relay { line, step } if is_held => cx.spawn_once(
                format!("relay {line} {step}"),
                &Estate::Relay { line, step: step + 1 },
            )?,
            Estate::Relay { .. } => {
                cx.add("relays", 1);
                (0..SIDE * SIDE).try_for_each(|n| visit(cx, n / SIDE, n % SIDE))?;
            }
            Estate::Torus => {
                visit(cx, 0, 0)?;
                (0..RELAYS).try_for_each(|line| cx.spawn(&Estate::Relay { line, step: 0 }))?;
            }
            Estate::Square(x, y) => {
                cx.add("squares", 1);
                cx.offer_max("far", (x + y) as i64, &(x, y))?;
                visit(cx, (x + 1) % SIDE, y)?;
                visit(cx, x, (y + 1) % SIDE)?;
            }
            Estate::Proof { again } => cx.scope(&Estate::Conclude { again }, |cx| {
                for n in 0..LEMMAS {
                    cx.scope(&Estate::Measure, |cx| {
                        cx.wait_for(format!("lemma {n}"), &Estate::Lemma(n))
                    })?;
                }
                cx.wait_for("held", &Estate::Held)
            })?,
            Estate::Lemma(n) => {
                cx.add("lemmas", 1);
                cx.emit(&"x".repeat(LEMMA_BYTES + n as usize))?;
            }
            Estate::Measure => cx.emit(&(cx.results::<String>()?.concat().len() as u64))?,
            Estate::Conclude { again } => {
                cx.emit(&cx.results::<u64>()?.iter().sum::<u64>())?;
                if !again {
                    cx.spawn(&Estate::Proof { again: true })?;
                }
            }
            Estate::Forest(table) => (0..SCOPES).try_for_each(|scope| {
                let mut numbers = scope * LEAVES..(scope + 1) * LEAVES;
                cx.scope(&Estate::Sum, |cx| {
                    numbers.try_for_each(|n| cx.spawn(&Estate::Leaf(n, table.clone())))
                })
            })?,
            Estate::Leaf(n, table) => {
                sleep(Duration::from_millis(if is_held { 100 } else { 0 }));
                assert!(*cx.map(&table)? == bytes(4));
                cx.emit(&n)?;
            }
            Estate::Sum => {
                let sum = cx.results::<u64>()?.iter().sum();
                cx.add("sum", sum);
            }
        }
        Ok(())
    }
}

fn bytes(n: u8) -> Vec<u8> {
    vec![n; 1000 * usize::from(n)]
}

/// Fills a cluster that is [held](HOLD), and whose banks have `--frontier-mb 8`.
pub fn fill(client: &Client) {
    let submit = |name, task| client.submit(name, &task).unwrap();
    let until = |condition: &dyn Fn() -> bool| {
        while !condition() {
            sleep(Duration::from_millis(20));
        }
    };
    let has =
        |job: &Job, name: &str, count| job.status().unwrap().counters.get(name) == Some(&count);
    done(&submit("shelf", Estate::Shelf));
    submit("failed", Estate::Fail).wait().unwrap();
    submit("cancelled", Estate::Held).cancel().unwrap();
    client.pin("pinned", &client.put(bytes(5)).unwrap()).unwrap();
    let (torus, proof) =
        (submit("torus", Estate::Torus), submit("proof", Estate::Proof { again: false }));
    until(&|| has(&torus, "squares", SIDE * SIDE) && has(&proof, "lemmas", LEMMAS));
    submit("forest", Estate::Forest(client.put(bytes(4)).unwrap()));
    until(&|| client.status().unwrap().banks.iter().any(|bank| bank.tasks_on_disk > 1000));
}

/// Waits until those jobs have ended, checks every outcome, and deletes it all.
pub fn check(client: &Client) {
    let job = |name| client.job(name).unwrap();
    let shelf =
        job("shelf").results::<TableRef>().map(|it| client.map(&it.unwrap()).unwrap().to_vec());
    assert!(shelf.eq((1..=3).map(bytes)));
    done(&job("shelf"));
    let failed = job("failed").status().unwrap().verdict;
    assert!(
        matches!(failed, Some(Verdict::Failed { reason, .. }) if reason.contains("the lemma is false"))
    );
    assert_eq!(job("cancelled").wait().unwrap().verdict, Some(Verdict::Cancelled));
    assert!(*client.map(&client.pinned("pinned").unwrap()).unwrap() == bytes(5));

    let counters = done(&job("torus")).counters;
    assert_eq!((counters["squares"], counters["relays"]), (SIDE * SIDE, RELAYS));
    assert_eq!(
        job("torus").best::<(u64, u64)>("far").unwrap().unwrap().result,
        (SIDE - 1, SIDE - 1)
    );

    assert_eq!(done(&job("proof")).counters["lemmas"], LEMMAS);
    let length = LEMMAS * LEMMA_BYTES as u64 + LEMMAS * (LEMMAS - 1) / 2 + 1;
    assert!(job("proof").results::<u64>().map(Result::unwrap).eq([length; 2]));

    let (forest, leaves) = (done(&job("forest")), SCOPES * LEAVES);
    assert_eq!(forest.counters["sum"], leaves * (leaves - 1) / 2);
    assert_eq!(forest.tally.finished, 1 + SCOPES + leaves);

    client.jobs().unwrap().iter().for_each(|it| client.job(&it.name).unwrap().delete().unwrap());
    client.unpin("pinned").unwrap();
}

#[track_caller]
fn done(job: &Job) -> JobStatus {
    let status = job.wait_timeout(Duration::from_secs(120)).unwrap();
    assert_eq!(status.verdict, Some(Verdict::Done), "{status:?}");
    status
}
