//! Results that set out for their job's home while their run goes on count exactly if that run does.

use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use allback::{Context, Error, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;

#[derive(Serialize, Deserialize)]
pub enum Emitter {
    /// Tries keys until it is at this bank.
    At(u16, u64, Box<Emitter>),
    /// Its first run makes this file and errs.
    Erring(PathBuf),
    Pausing,
    TimingOut,
    Exceeding,
    Instead,
    /// Spawns 20 MB of children, and then does this.
    Spawning(Box<Emitter>),
    Child(String),
}

impl Task for Emitter {
    const NAME: &'static str = "emitter";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Emitter::At(bank, _, task) if cx.worker().bank.0 == bank => task.run(cx)?,
            Emitter::At(bank, key, task) => {
                cx.spawn_at(Place::Key(key), &Emitter::At(bank, key + 1, task))?
            }
            Emitter::Erring(file) => {
                emit(cx, 0..25)?;
                if File::create_new(file).is_ok() {
                    Err("a planned error")?
                }
            }
            Emitter::Pausing => {
                // All of these have gone ahead, so the pause finds nothing else to keep.
                emit(cx, 0..4)?;
                cx.after_delay(Duration::from_millis(1), |_| Ok(()))?
            }
            Emitter::TimingOut => {
                emit(cx, 100..125)?;
                cx.limit(Duration::from_millis(1), &Emitter::Instead)?;
                while !cx.is_cancelled() {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
            Emitter::Exceeding => {
                cx.limit(Duration::from_secs(3600), &Emitter::Instead)?;
                emit(cx, 100..125)?;
                cx.exceed_limit();
            }
            Emitter::Instead => emit(cx, 0..3)?,
            Emitter::Spawning(then) => {
                (0..200).try_for_each(|_| cx.spawn(&Emitter::Child("x".repeat(100_000))))?;
                then.run(cx)?
            }
            Emitter::Child(_) => cx.add("children", 1),
        }
        Ok(())
    }
}

/// Every second result makes its run send both ahead.
fn emit(cx: &mut Context, mut numbers: Range<u32>) -> Result<(), Error> {
    numbers.try_for_each(|n| cx.emit(&(n, "x".repeat(40_000))))
}

#[test]
fn results_that_went_ahead_count_once_and_in_order_or_not_at_all() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2");
    let client = up.client();
    for bank in 0..2 {
        let erring = Emitter::Erring(turn.path(&format!("erred-{bank}")));
        let cases =
            [(erring, 25), (Emitter::Pausing, 4), (Emitter::TimingOut, 3), (Emitter::Exceeding, 3)];
        for (case, (task, results)) in cases.into_iter().enumerate() {
            let name = format!("case-{case}-at-{bank}");
            let job = client.submit(&name, &Emitter::At(bank, 0, task.into())).unwrap();
            done(&job);
            let numbers = job.results::<(u32, String)>().map(|result| result.unwrap().0);
            assert_eq!(Vec::from_iter(numbers), Vec::from_iter(0..results), "{name}");
        }
    }
}

#[test]
fn children_that_went_ahead_count_once_or_not_at_all() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 2");
    let (client, erring) = (up.client(), Emitter::Erring(turn.path("erred")));
    let cases =
        [(erring, 200), (Emitter::Pausing, 200), (Emitter::TimingOut, 0), (Emitter::Exceeding, 0)];
    for (case, (then, children)) in cases.into_iter().enumerate() {
        let job = client.submit(&format!("case-{case}"), &Emitter::Spawning(then.into())).unwrap();
        assert_eq!(done(&job).counters.get("children").copied().unwrap_or(0), children, "{case}");
    }
}
