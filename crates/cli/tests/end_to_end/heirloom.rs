//! A job that has a record of every sort when it is suspended, and its right outcome.
//!
//! The copies that earlier releases have made have these tasks in them, so their type must never change.

use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Job, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::estate::HOLD;
use crate::harness::{done, eventually};

const KEYS: u64 = 300;
const LEAVES: u64 = 500;
/// Enough for the result to be stored once, however many goals have it.
const LEMMA_BYTES: usize = 2000;

#[derive(Serialize, Deserialize)]
pub enum Heirloom {
    Root,
    /// Waits until the hold ends, and then emits the length of the table inside its own.
    Held(TableRef),
    /// Emits that at once.
    Measure(TableRef),
    /// Flushes a child, and once the hold ends asks for every key and the lemma again.
    Repeat,
    /// Is parked during the hold.
    Broken(TableRef),
    Count(String, u64),
    /// A goal that waits for the lemma, and for a goal that is held.
    Theorem(TableRef),
    Lemma,
    Length,
    /// Emits the sum of its results.
    Sum,
    /// Counts that under this name.
    Total(String),
}

impl Task for Heirloom {
    const NAME: &'static str = "heirloom";

    fn sticky_key(&self) -> Option<u64> {
        matches!(self, Heirloom::Repeat).then_some(7)
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        use Heirloom::*;
        let is_held = std::env::var_os(HOLD).is_some();
        let await_release = |cx: &Context| {
            while is_held && !cx.is_cancelled() {
                sleep(Duration::from_millis(20));
            }
            if is_held { Err(allback::Error::Cancelled) } else { Ok(()) }
        };
        let spawn_keys = |cx: &mut Context, keys| {
            (0..keys).try_for_each(|n: u64| cx.spawn_once(n.to_string(), &Count("keys".into(), n)))
        };
        let measure_lemma = |cx: &mut Context| cx.scope(&Length, |cx| cx.wait_for("lemma", &Lemma));
        match self {
            Root => {
                let inner = cx.put(inner_bytes())?;
                let table = cx.put_with(b"outer".to_vec(), &[inner])?;
                cx.emit(&table)?;
                spawn_keys(cx, KEYS)?;
                cx.spawn(&Repeat)?;
                cx.scope(&Total("scopes".into()), |cx| {
                    cx.spawn(&Broken(table.clone()))?;
                    cx.scope(&Sum, |cx| {
                        (0..LEAVES).try_for_each(|_| cx.spawn(&Measure(table.clone())))?;
                        cx.spawn(&Held(table.clone()))
                    })
                })?;
                cx.scope(&Total("proof".into()), |cx| cx.wait_for("theorem", &Theorem(table)))?;
            }
            Held(table) => {
                await_release(cx)?;
                Measure(table).run(cx)?;
            }
            Broken(_) if is_held => Err("the solver is broken")?,
            Measure(table) | Broken(table) => {
                let inner = cx.references(&table)?.remove(0);
                let length = cx.map(&inner)?.len() as u64;
                cx.add("measures", 1);
                cx.emit(&length)?;
            }
            Repeat => {
                cx.spawn(&Count("flushed".into(), 0))?;
                cx.flush(0)?;
                await_release(cx)?;
                spawn_keys(cx, KEYS + 1)?;
                cx.scope(&Total("again".into()), measure_lemma)?;
            }
            Count(name, n) => {
                cx.add(&name, 1);
                cx.offer_max("best", (n % KEYS) as i64, &n)?;
            }
            Theorem(table) => cx.scope(&Sum, |cx| {
                measure_lemma(cx)?;
                cx.wait_for("held", &Held(table))
            })?,
            Lemma => {
                cx.add("lemmas", 1);
                cx.emit(&"x".repeat(LEMMA_BYTES))?;
            }
            Length => cx.emit(&(cx.results::<String>()?.concat().len() as u64))?,
            Sum => cx.emit(&cx.results::<u64>()?.iter().sum::<u64>())?,
            Total(name) => {
                let sum = cx.results::<u64>()?.iter().sum();
                cx.add(&name, sum);
            }
        }
        Ok(())
    }
}

fn inner_bytes() -> Vec<u8> {
    (0..=255).cycle().take(3000).collect()
}

fn submit(client: &Client) -> Job {
    client.parking_failures().submit_keeping_lemmas("heirloom", &Heirloom::Root).unwrap()
}

/// Takes the job as far as it goes in a cluster that is [held](HOLD).
pub fn begin(client: &Client) {
    let job = submit(client);
    eventually("all that is not held has run", || {
        let status = job.status().unwrap();
        let counts =
            ["keys", "flushed", "lemmas", "measures"].map(|it| status.counters.get(it).copied());
        status.parked.tasks == 1 && counts == [KEYS, 1, 1, LEAVES].map(Some)
    });
}

/// Has the resumed job finish, checks its outcome, and deletes it.
pub fn check(client: &Client, job: &Job) {
    assert_eq!(submit(client).id(), job.id());
    let parked = job.status().unwrap().parked;
    assert!(parked.tasks == 1 && parked.reasons[0].contains("the solver is broken"), "{parked:?}");
    job.retry().unwrap();

    let (table, lemma) = (inner_bytes().len() as u64, LEMMA_BYTES as u64);
    let counters = [
        ("again", lemma),
        ("flushed", 1),
        ("keys", KEYS + 1),
        ("lemmas", 1),
        ("measures", LEAVES + 3),
        ("proof", lemma + table),
        ("scopes", (LEAVES + 2) * table),
    ];
    let status = done(job);
    assert_eq!(status.counters, counters.map(|(name, count)| (name.into(), count)).into());
    assert_eq!(status.tally.finished, KEYS + LEAVES + 16);
    assert_eq!(job.best::<u64>("best").unwrap().unwrap().result, KEYS - 1);
    assert_eq!(job.lemma::<String>("lemma").unwrap().unwrap().results, ["x".repeat(LEMMA_BYTES)]);
    let results = Vec::from_iter(job.results::<TableRef>().map(Result::unwrap));
    let inner = client.references(&results[0]).unwrap();
    assert!(results.len() == 1 && *client.map(&results[0]).unwrap() == *b"outer");
    assert!(*client.map(&inner[0]).unwrap() == inner_bytes());
    job.delete().unwrap();
}
