//! Runs many seeds, on every core.

use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::thread;

use crate::Report;

/// A seed whose run broke a promise or crashed a core.
#[derive(Debug)]
pub struct Failure {
    /// Replays it.
    pub seed: u64,
    /// What went wrong.
    pub message: String,
}

/// Runs `seeds` on so many threads, and stops early once `max_failures` have failed.
pub fn run_seeds(
    seeds: Range<u64>,
    threads: usize,
    max_failures: usize,
    run: impl Fn(u64, bool) -> Report + Sync + RefUnwindSafe,
) -> (Report, Vec<Failure>) {
    let progress = Mutex::new((seeds, Report::default(), Vec::new()));
    let lock = || progress.lock().expect("no run holds the lock");
    let next = || {
        let (seeds, _, failures) = &mut *lock();
        seeds.next().filter(|_| failures.len() < max_failures)
    };
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    match catch_unwind(|| run(seed, false)) {
                        Ok(report) => lock().1.merge(&report),
                        Err(panic) => {
                            let fixed = panic.downcast_ref::<&str>().map(ToString::to_string);
                            let message =
                                panic.downcast().map_or(fixed.unwrap_or_default(), |m| *m);
                            lock().2.push(Failure { seed, message });
                        }
                    }
                }
            });
        }
    });
    let (_, report, mut failures) = progress.into_inner().expect("no run holds the lock");
    failures.sort_by_key(|failure| failure.seed);
    (report, failures)
}
