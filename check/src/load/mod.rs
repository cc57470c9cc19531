//! The load: a worker program and a client that write down all that they do.
//!
//! A job of size `n` is a tree of tasks numbered `0..n`. Each emits which of its runs counted, so
//! the judge knows the right answer from `n` alone.

mod bounds;
pub mod castaway;
pub mod client;
pub mod crash;
pub mod editions;
pub mod errand;
mod flood;
pub mod glutton;
mod graphs;
mod hindered;
mod hoard;
pub mod homes;
pub mod hostile;
mod journey;
mod keepsake;
mod laden;
mod lemmas;
mod library;
mod lines;
mod loans;
mod mover;
mod object;
mod open_calls;
pub mod pace;
mod programs;
pub mod prover;
pub mod puts;
mod questions;
mod reads;
mod ring;
mod search;
pub mod service;
mod shelf;
mod stranded;
mod survivor;
pub mod swarm;
pub mod table;
mod tails;
mod task;
mod tower;
mod tree;
mod wander;
pub mod worker;

use crate::record::{self, Entry, JobNumber, SECOND};

/// The size of a [`Large`](record::Shape::Large) job's table.
pub const LARGE_TABLE_BYTES: usize = 96 << 20;

/// The most slots that a task of a [`Wide`](record::Shape::Wide) job takes, and all that its workers have.
pub const WIDEST: u32 = 8;

/// How long a client waits for a job of which nothing says how soon it ends. It must not hang.
pub const PATIENCE: std::time::Duration = std::time::Duration::from_secs(120);

/// How the name of such a wait begins, among a client's open calls.
pub const TRIAL: &str = "the trial";

/// The name under which a job is submitted.
pub fn job_name(job: JobNumber) -> String {
    format!("check-{job}")
}

/// The inverse of [`job_name`].
pub fn job_number(name: &str) -> Option<JobNumber> {
    name.strip_prefix("check-")?.parse().ok()
}

/// Makes a call, and notes it if it blocks for long.
fn timed<T>(call: &str, body: impl FnOnce() -> T) -> T {
    let since = record::now();
    let answer = body();
    if record::now() - since > SECOND / 2 {
        record::write(Entry::Waited { call: call.into(), since });
    }
    answer
}

/// Whether the documents allow for this error under faults.
fn is_expected(error: &allback::Error) -> bool {
    use allback::{Error, Refusal, StoreError};
    matches!(
        error,
        Error::Fenced
            | Error::Cancelled
            | Error::CacheDamaged
            | Error::Table(
                StoreError::TablesFull { .. }
                    | StoreError::NoCache { .. }
                    | StoreError::Stalled { .. }
            )
            | Error::Refused(Refusal::OverLimit(allback::Limit::AllJobs))
    )
}
