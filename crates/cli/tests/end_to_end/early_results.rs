//! Results that set out for their job's home while their run goes on count exactly if that run does.

use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use allback::{Context, Error, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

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
    /// Opens scopes of 20 MB inside each other, and fails to fill some.
    Scoping,
    /// Emits its number.
    Member(u64, String),
    /// Notes the sum of its scope's results under this name.
    Sum(String),
    /// Opens a scope, and never stops filling it.
    Filling,
    /// Fills a scope with 60 MB, and waits at the first gate inside it and at the second after it.
    Overfilling(Gate, Gate),
    /// Emits 220 MB and spawns its successor, up to five. Their runs go over their limits only once the sixth,
    /// which counts, has emitted 60 MB and made this file.
    Bulky(u64, PathBuf),
    /// Spawns one child of 1 MB, and never ends.
    Lingering,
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
            Emitter::Bulky(5, file) => {
                (0..120).try_for_each(|_| cx.emit(&"x".repeat(500_000)))?;
                File::create(file)?;
            }
            Emitter::Bulky(before, file) => {
                (0..440).try_for_each(|_| cx.emit(&"x".repeat(500_000)))?;
                cx.spawn(&Emitter::Bulky(before + 1, file.clone()))?;
                cx.flush(0)?;
                while !file.exists() && !cx.is_cancelled() {
                    std::thread::sleep(Duration::from_millis(10));
                }
                cx.limit(Duration::from_secs(3600), &Emitter::Child(String::new()))?;
                cx.exceed_limit();
            }
            Emitter::Child(_) => cx.add("children", 1),
            Emitter::Scoping => {
                let undone = |cx: &mut Context| {
                    let filled = cx.scope(&Emitter::Sum("undone".into()), |cx| {
                        cx.spawn_once("undone", &Emitter::Child(String::new()))?;
                        cx.scope(&Emitter::Sum("undone".into()), |cx| members(cx, 1 << 40))?;
                        members(cx, 1 << 40).and(Err(Error::NoScope))
                    });
                    assert!(matches!(filled, Err(Error::NoScope)));
                };
                cx.spawn(&Emitter::Member(7, String::new()))?;
                cx.scope(&Emitter::Sum("outer".into()), |cx| {
                    cx.spawn(&Emitter::Member(1_000_000, String::new()))?;
                    undone(cx);
                    cx.scope(&Emitter::Sum("inner".into()), |cx| members(cx, 1))?;
                    members(cx, 1000)
                })?;
                undone(cx);
                cx.spawn(&Emitter::Member(7, String::new()))?
            }
            Emitter::Member(number, _) => cx.emit(&number)?,
            Emitter::Sum(name) => cx.add(&name, cx.results::<u64>()?.iter().sum()),
            Emitter::Filling => cx.scope(&Emitter::Instead, |cx| {
                members(cx, 1)?;
                while !cx.is_cancelled() {
                    std::thread::sleep(Duration::from_millis(1));
                }
                Ok::<_, Error>(())
            })?,
            Emitter::Overfilling(inside, after) => {
                cx.scope(&Emitter::Sum("outer".into()), |cx| {
                    (0..2).try_for_each(|_| members(cx, 1))?;
                    cx.scope(&Emitter::Sum("inner".into()), |cx| members(cx, 1))?;
                    let undone = |cx: &mut Context| members(cx, 1 << 40).and(Err(Error::NoScope));
                    assert!(cx.scope(&Emitter::Sum("undone".into()), undone).is_err());
                    Do::Wait(inside).run(cx)
                })?;
                Do::Wait(after).run(cx)?
            }
            Emitter::Lingering => {
                cx.spawn(&Emitter::Child("x".repeat(1_000_000)))?;
                while !cx.is_cancelled() {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        }
        Ok(())
    }
}

/// Spawns 200 members, of 20 MB in all.
fn members(cx: &mut Context, number: u64) -> Result<(), Error> {
    (0..200).try_for_each(|_| cx.spawn(&Emitter::Member(number, "x".repeat(100_000))))
}

/// Every second result makes its run send both ahead.
fn emit(cx: &mut Context, mut numbers: Range<u32>) -> Result<(), Error> {
    numbers.try_for_each(|n| cx.emit(&(n, "x".repeat(300_000))))
}

#[test]
fn results_that_went_ahead_count_once_and_in_order_or_not_at_all() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, &format!("--banks 2 --workers 2 {ONE_HOME}"));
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
fn runs_that_never_count_leave_room_for_one_that_emits_much() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --replicas 1 --workers 1 --slots 8");
    let job = up.client().submit("bulky", &Emitter::Bulky(0, turn.path("emitted"))).unwrap();
    let status = done(&job);
    assert_eq!((status.results, status.counters["children"]), (120, 5));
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

#[test]
fn a_large_child_is_at_the_bank_before_its_parent_ends() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let client = up.client();
    let job = client.submit("lingering", &Emitter::Lingering).unwrap();
    eventually("it is at the bank", || total(&client, |bank| bank.tasks_staged) == 1);
    job.cancel().unwrap();
}

#[test]
fn members_go_ahead_while_their_scope_is_filled_and_are_undone_if_it_is_not() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 2");
    let client = up.client();
    let job = client.submit("scoping", &Emitter::Scoping).unwrap();
    let sums = Vec::from_iter(done(&job).counters);
    assert_eq!(sums, [("inner".into(), 200), ("outer".into(), 1_200_000)]);
    assert_eq!(Vec::from_iter(job.results::<u64>().map(Result::unwrap)), [7, 7]);

    let job = client.submit("filling", &Emitter::Filling).unwrap();
    eventually("most members are at the bank", || total(&client, |bank| bank.tasks_staged) > 100);
    job.cancel().unwrap();
}

#[test]
fn the_bulk_of_a_huge_scope_goes_to_the_bank_only_once_it_is_filled_but_before_its_run_ends() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 2");
    let (client, [inside, after]) = (up.client(), ["in", "after"].map(|it| Gate::new(&turn, it)));
    let job = client.submit("huge", &Emitter::Overfilling(inside.clone(), after.clone())).unwrap();
    let staged = || total(&client, |bank| bank.tasks_staged);
    inside.first_arrival();
    eventually("just 32 MiB are at the bank", || (330..345).contains(&staged()));
    inside.open();
    after.first_arrival();
    eventually("all are at the bank", || staged() == 602);
    after.open();
    let sums = done(&job).counters;
    assert_eq!((sums["outer"], sums["inner"], sums.get("undone")), (400, 200, None));
}
