//! Legal but unusual Rust gives the right answer, or a clear error.

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use allback::{Client, Context, Place, Task, TaskError};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::harness::*;

#[derive(Serialize, Deserialize)]
pub enum Odd {
    /// Catches a panic in a scope, and goes on.
    PanicInScope,
    /// Catches a panic in the encoding of one of its children, and goes on.
    PanicInSerialize,
    Emit(u64, Touchy),
    /// Adds this to a counter in each of so many children, which are tiny or not.
    Count {
        children: u64,
        amount: u64,
        is_spread: bool,
    },
    Add(u64),
    BadMessage,
    /// Runs until its job is cancelled.
    Linger(ThreadName),
}

/// Encoding 13 panics.
#[derive(Deserialize)]
pub struct Touchy(u64);

impl Serialize for Touchy {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        assert!(self.0 != 13, "a bug in Serialize");
        serializer.serialize_newtype_struct("Touchy", &self.0)
    }
}

/// On a worker, it is decoded as the name of the thread that does that.
#[derive(Serialize)]
pub struct ThreadName(String);

impl<'de> Deserialize<'de> for ThreadName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let given = String::deserialize(deserializer)?;
        let is_worker = std::env::args().any(|word| word == "tasks::worker_program");
        let own = std::thread::current().name().filter(|_| is_worker).map(String::from);
        Ok(ThreadName(own.unwrap_or(given)))
    }
}

#[derive(Debug)]
struct Unprintable;

impl fmt::Display for Unprintable {
    fn fmt(&self, _: &mut fmt::Formatter) -> fmt::Result {
        panic!("a bug in Display")
    }
}

impl std::error::Error for Unprintable {}

impl Task for Odd {
    const NAME: &'static str = "odd";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let emit = |n| Odd::Emit(100 + n, Touchy(n));
        match self {
            Odd::PanicInScope => {
                let members = |cx: &mut Context| -> Result<(), TaskError> {
                    cx.spawn(&emit(8))?;
                    panic!("a tactic's bug")
                };
                _ = catch_unwind(AssertUnwindSafe(|| cx.scope(&emit(9), members)));
                (1..=3).try_for_each(|n| cx.spawn(&emit(n)))?;
            }
            Odd::PanicInSerialize => {
                for n in [1, 13, 2, 3] {
                    _ = catch_unwind(AssertUnwindSafe(|| cx.spawn(&emit(n))));
                }
            }
            Odd::Emit(first, second) => cx.emit(&(first, second.0))?,
            Odd::Count { children, amount, is_spread } => {
                let place = |n| if is_spread { Place::Key(n) } else { Place::Anywhere };
                (0..children).try_for_each(|n| cx.spawn_at(place(n), &Odd::Add(amount)))?
            }
            Odd::Add(amount) => {
                cx.add("models", amount);
                cx.add_wrapping("checksum", u64::MAX);
            }
            Odd::BadMessage => Err(Unprintable)?,
            Odd::Linger(_) => {
                while !cx.is_cancelled() {
                    std::thread::sleep(Duration::from_millis(20));
                }
            }
        }
        Ok(())
    }
}

fn cluster(turn: &Turn, flags: &str) -> (Up, Client) {
    let up = Up::with_test_tasks(turn, flags);
    let client = up.client();
    (up, client)
}

#[test]
fn a_caught_panic_undoes_its_call_and_nothing_else() {
    let turn = Turn::take();
    let (_up, client) = cluster(&turn, "--banks 1 --workers 1");
    let jobs = [("scope", Odd::PanicInScope), ("serialize", Odd::PanicInSerialize)];
    let results = jobs.map(|(name, task)| {
        let job = client.submit(name, &task).unwrap();
        let mut results: Vec<(u64, u64)> = job.results().map(Result::unwrap).collect();
        results.sort();
        results
    });
    assert_eq!(results, [[(101, 1), (102, 2), (103, 3)]; 2]);
}

#[test]
fn a_counter_that_overflows_fails_its_job_by_name() {
    let turn = Turn::take();
    let (_up, client) = cluster(&turn, "--banks 2 --workers 2");
    for is_spread in [false, true] {
        let count = |children| {
            let task = Odd::Count { children, amount: u64::MAX / 15, is_spread };
            client.submit(&format!("{children}-{is_spread}"), &task).unwrap()
        };
        let counters = done(&count(15)).counters;
        assert_eq!((counters["models"], counters["checksum"]), (u64::MAX, u64::MAX - 14));
        for children in [16, 100] {
            let reason = failure(&count(children));
            assert!(reason.contains("the counter `models` overflowed"), "{reason}");
        }
    }
}

#[test]
fn an_error_that_panics_when_it_is_shown_fails_its_job() {
    let turn = Turn::take();
    let (_up, client) = cluster(&turn, "--banks 1 --workers 1");
    let job = client.submit("bad", &Odd::BadMessage).unwrap();
    eventually("it has a verdict", || job.status().unwrap().verdict.is_some());
    assert!(failure(&job).contains("showing the error panicked: a bug in Display"));
}

#[test]
fn the_arguments_of_a_long_run_are_decoded_on_a_thread_of_their_own() {
    let turn = Turn::take();
    let (up, client) = cluster(&turn, "--banks 1 --workers 1");
    client.submit("long", &Odd::Linger(ThreadName(String::new()))).unwrap();
    let mut shown = String::new();
    eventually("the run is named", || {
        shown = up.run("explain long").stdout;
        shown.contains("Linger")
    });
    assert!(shown.contains(r#"{"Linger":"arguments"}"#), "{shown}");
}
