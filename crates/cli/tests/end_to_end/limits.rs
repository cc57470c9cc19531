//! A job that makes too much of something fails and says so, and others carry on.

use allback::limits::{MAX_COUNTERS, MAX_ERROR_BYTES, MAX_OPEN_SCOPES};
use allback::{Context, Error, Limit, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::api::expect_tree;
use crate::harness::*;
use crate::tasks::Do;

#[derive(Serialize, Deserialize)]
pub enum Greed {
    /// Adds to so many counters with long names.
    Counters(usize),
    /// Spawns so many children that err at length.
    Rants(usize),
    Rant,
    /// Fills so many scopes at once.
    Nest(usize),
    /// Emits until it is refused, and then errs with that.
    Emit,
    /// Spawns until it is refused, in a scope so that none of that is kept, and counts `refused`.
    Spawn,
    Ballast(String),
}

impl Task for Greed {
    const NAME: &'static str = "greed";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let ballast = |bytes| Greed::Ballast("x".repeat(bytes));
        match self {
            Greed::Counters(names) => {
                (0..names).for_each(|name| cx.add(&format!("{name:0220}"), 1))
            }
            Greed::Rants(children) => (0..children).try_for_each(|_| cx.spawn(&Greed::Rant))?,
            Greed::Rant => Err(format!("{}the cause", "!".repeat(5000)))?,
            Greed::Nest(0) | Greed::Ballast(_) => {}
            Greed::Nest(scopes) => cx.scope(&ballast(0), |cx| Greed::Nest(scopes - 1).run(cx))?,
            Greed::Emit => (0..1000).try_for_each(|_| cx.emit(&ballast(1_000_000)))?,
            Greed::Spawn => {
                let child = ballast(1_000_000);
                let outcome = cx.scope(&child, |cx| (0..2000).try_for_each(|_| cx.spawn(&child)));
                cx.add("refused", matches!(outcome, Err(Error::OverLimit(Limit::Children))).into());
            }
        }
        Ok(())
    }
}

#[test]
fn a_job_over_a_limit_fails_by_its_name_and_stops_no_other() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2 --slots 8");
    let client = up.client();
    let bystander = client.submit("bystander", &Do::tree(9, 10)).unwrap();
    let submit = |name, task| client.submit(name, &task).unwrap();

    for (name, task, limit) in [
        ("counters", Greed::Counters(45_000), Limit::Counters),
        ("scopes", Greed::Nest(MAX_OPEN_SCOPES + 1), Limit::OpenScopes),
        ("results", Greed::Emit, Limit::JobResults),
    ] {
        let reason = failure(&submit(name, task));
        assert!(reason.contains(&limit.to_string()), "{reason}");
        // The job's home finds the first, so that has no tries.
        assert!(name == "counters" || reason.contains("(2 attempts)"), "{reason}");
    }
    let reason = failure(&submit("errors", Greed::Rants(12_000)));
    assert!(reason.contains("bytes are left out") && reason.contains("the cause"), "{reason}");
    assert!(reason.len() < MAX_ERROR_BYTES + 100);

    assert_eq!(done(&submit("children", Greed::Spawn)).counters["refused"], 1);
    done(&submit("most scopes", Greed::Nest(MAX_OPEN_SCOPES)));
    expect_tree(&bystander, 9);
    assert_eq!(total(&client, |bank| bank.totals.fenced), 0);
}

#[test]
fn jobs_with_the_most_counters_can_be_listed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 8");
    let client = up.client();
    // Together they are larger than a frame.
    for name in 0..160 {
        done(&client.submit(&name.to_string(), &Greed::Counters(MAX_COUNTERS)).unwrap());
    }
    let jobs = client.jobs().unwrap();
    assert!(jobs.iter().map(|job| job.counters.len()).eq([MAX_COUNTERS; 160]));
}
