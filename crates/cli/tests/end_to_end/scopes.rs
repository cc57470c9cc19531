//! Scopes: continuations, nesting and cancelling.

use std::thread;
use std::time::Duration;

use allback::status::Verdict;
use allback::{Context, Job, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

const TWO_BANKS: &str = "--banks 2 --workers 4 --slots 8";

#[derive(Clone, Serialize, Deserialize)]
pub enum Goal {
    /// Emits the Fibonacci number, by a scope for each addition.
    Fibonacci(u64),
    /// Emits the sum of its results, plus this.
    Sum(u64),
    /// Opens scopes within scopes, this many deep, around the goal. Each adds one to the sum.
    Nest(u32, Box<Goal>),
    /// One scope of so many tasks, which emit their numbers.
    Wide(u64),
    Scope {
        then: Box<Goal>,
        members: Vec<Goal>,
    },
    /// Does these one after the other, as one task.
    All(Vec<Goal>),
    Emit(u64),
    EmitBytes(usize),
    Cancel,
    /// Counts `cancelled` or `completed`, by how its scope ended.
    CountEnding,
    /// Reads its own table and those of its results.
    ReadAll(TableRef),
    /// Spawns itself until it is cancelled.
    Forever,
    FlushInside,
    Do(Do),
}

impl Task for Goal {
    const NAME: &'static str = "goal";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Goal::Fibonacci(n @ (0 | 1)) | Goal::Emit(n) => cx.emit(&n)?,
            Goal::Fibonacci(n) => cx.scope(&Goal::Sum(0), |cx| {
                cx.spawn(&Goal::Fibonacci(n - 1))?;
                cx.spawn_at(Place::Away(n), &Goal::Fibonacci(n - 2))
            })?,
            Goal::Sum(more) => cx.emit(&(more + cx.results::<u64>()?.iter().sum::<u64>()))?,
            Goal::Nest(0, goal) => goal.run(cx)?,
            Goal::Nest(depth, goal) => {
                cx.scope(&Goal::Sum(1), |cx| cx.spawn(&Goal::Nest(depth - 1, goal)))?;
            }
            Goal::Wide(tasks) => cx.scope(&Goal::Sum(0), |cx| {
                (0..tasks).try_for_each(|number| cx.spawn(&Goal::Emit(number)))
            })?,
            Goal::Scope { then, members } => cx.scope(&*then, |cx| {
                (0..).zip(members).try_for_each(|(key, member)| match member {
                    Goal::Scope { .. } => member.run(cx),
                    _ => Ok(cx.spawn_at(Place::Key(key), &member)?),
                })
            })?,
            Goal::All(steps) => steps.into_iter().try_for_each(|step| step.run(cx))?,
            Goal::EmitBytes(len) => cx.emit(&"x".repeat(len))?,
            Goal::Cancel => cx.cancel_scope()?,
            Goal::CountEnding if cx.scope_was_cancelled() => cx.add("cancelled", 1),
            Goal::CountEnding => cx.add("completed", 1),
            Goal::ReadAll(own) => {
                let tables = cx.results::<TableRef>()?.into_iter().chain([own]);
                tables.map(Do::Read).try_for_each(|read| read.run(cx))?;
            }
            Goal::Forever => {
                thread::sleep(Duration::from_millis(1));
                cx.spawn_at(Place::Away(cx.depth().into()), &self)?;
            }
            Goal::FlushInside => cx.scope(&Goal::Sum(0), |cx| cx.flush(0))?,
            Goal::Do(task) => task.run(cx)?,
        }
        Ok(())
    }
}

pub fn scope(then: Goal, members: impl IntoIterator<Item = Goal>) -> Goal {
    Goal::Scope { then: then.into(), members: members.into_iter().collect() }
}

fn wait(gate: &Gate) -> Goal {
    Goal::Do(Do::Wait(gate.clone()))
}

/// The one result of a job that is done.
#[track_caller]
fn answer(job: &Job) -> u64 {
    assert_eq!(done(job).results, 1);
    job.results().next().unwrap().unwrap()
}

#[test]
fn a_hundred_thousand_scopes_add_up_exactly_while_workers_and_leaders_are_killed() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    let job = client.submit("sum", &Goal::Fibonacci(25)).unwrap();
    for (bank, finished) in [(0, 10_000), (1, 100_000)] {
        eventually("the job is under way", || job.status().unwrap().tally.finished > finished);
        assert_eq!(job.status().unwrap().verdict, None);
        up.kill_worker_and_leader(&client, bank, bank);
    }
    assert_eq!(answer(&job), 75_025);
    // 121,392 scopes, each with an opener and a continuation, and 121,393 leaves.
    assert_eq!(done(&job).tally.finished, 364_177);
}

#[test]
fn scopes_nest_ten_thousand_deep() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let job = up.client().submit("nest", &Goal::Nest(10_000, Goal::Emit(7).into())).unwrap();
    job.wait().unwrap();
    assert_eq!(answer(&job), 10_007);
}

#[test]
fn a_scope_may_be_empty_or_wider_than_a_commit() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let client = up.client();
    assert_eq!(answer(&client.submit("empty", &Goal::Wide(0)).unwrap()), 0);
    assert_eq!(answer(&client.submit("wide", &Goal::Wide(200_000)).unwrap()), 19_999_900_000);

    let inner = |members| scope(Goal::Sum(100), members);
    let members =
        [inner(vec![Goal::Emit(1), inner(vec![])]), Goal::Emit(2), inner(vec![Goal::Emit(4)])];
    let job = client.submit("one task", &scope(Goal::Sum(0), members)).unwrap();
    assert_eq!(answer(&job), 307);
}

#[test]
fn a_continuation_waits_for_descendants_and_gets_their_tables() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, TWO_BANKS), Gate::new(&turn, "gate"));
    let client = up.client();
    let late = Do::All(vec![Do::Wait(gate.clone()), Do::Put { len: 20 }]);
    let members =
        [Do::All(vec![Do::Count, Do::Put { len: 300 }]), Do::Away(Do::Spawn(late.into()).into())];
    let own = client.put(pattern(1)).unwrap();
    let job = client.submit("job", &scope(Goal::ReadAll(own), members.map(Goal::Do))).unwrap();

    gate.first_arrival();
    eventually("counts show while the scope is open", || {
        job.status().unwrap().counters.contains_key("tasks")
    });
    signal(gate.first_arrival(), libc::SIGKILL);
    eventually("the task runs again", || gate.arrived().len() > 1);
    assert!(!job.status().unwrap().counters.contains_key("bytes"));
    gate.open();
    let status = done(&job);
    assert_eq!((status.counters["bytes"], status.results), (321, 0));
    up.expect_no_tables(&client);
}

#[test]
fn a_flushed_scope_runs_at_once_and_is_not_doubled_by_a_rerun() {
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, TWO_BANKS), Gate::new(&turn, "gate"));
    let opener = Goal::All(vec![Goal::Wide(10), Goal::Do(Do::Flush(0)), wait(&gate)]);
    let job = up.client().submit("job", &opener).unwrap();
    assert_eq!(job.results::<u64>().next().unwrap().unwrap(), 45);
    signal(gate.first_arrival(), libc::SIGKILL);
    eventually("the opener runs again", || gate.arrived().len() > 1);
    gate.open();
    assert_eq!(answer(&job), 45);
}

#[test]
fn a_proof_cancels_its_scope_and_those_within_but_no_other() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let (proof, sibling) = (Gate::new(&turn, "proof"), Gate::new(&turn, "sibling"));
    let (bottom, client) = (Gate::new(&turn, "bottom"), up.client());
    let counting = |more| Goal::All(vec![Goal::CountEnding, Goal::Sum(more)]);
    let or = scope(
        counting(0),
        [
            Goal::Forever,
            Goal::Nest(200, wait(&bottom).into()),
            scope(counting(1000), [Goal::Emit(1000), Goal::Forever]),
            Goal::All(vec![wait(&proof), Goal::Emit(5), Goal::Cancel]),
        ],
    );
    let other = scope(counting(0), [Goal::All(vec![wait(&sibling), Goal::Emit(30)])]);
    let job = client.submit("and", &scope(counting(0), [or, other])).unwrap();

    bottom.first_arrival();
    proof.open();
    up.kill_worker_and_leader(&client, 0, 1);
    eventually("the continuation runs", || {
        job.status().unwrap().counters.contains_key("cancelled")
    });
    sibling.open();
    assert_eq!(answer(&job), 35);
    let counters = done(&job).counters;
    assert_eq!((counters["cancelled"], counters["completed"]), (1, 2));
}

#[test]
fn thousands_of_scopes_are_cancelled_at_once() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let proof = Goal::All(vec![Goal::Emit(1), Goal::Cancel]);
    let or = scope(Goal::Sum(0), [Goal::Forever, proof]);
    let job = up.client().submit("and", &scope(Goal::Sum(0), vec![or; 5000])).unwrap();
    assert_eq!(answer(&job), 5000);
}

#[test]
fn a_job_that_ends_early_runs_no_continuation() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, TWO_BANKS);
    let (client, bottom) = (up.client(), Gate::new(&turn, "bottom"));
    let ran = Gate::new(&turn, "continuation");
    ran.open();

    let endless = vec![scope(wait(&ran), [Goal::Emit(1), Goal::Forever]); 8];
    let members = endless.into_iter().chain([Goal::Nest(500, wait(&bottom).into())]);
    let job = client.submit("cancelled", &scope(wait(&ran), members)).unwrap();
    bottom.first_arrival();
    job.cancel().unwrap();
    let status = job.wait_timeout(Duration::from_secs(5)).unwrap();
    assert_eq!((status.verdict, status.results), (Some(Verdict::Cancelled), 0));

    for n in 0..8 {
        let failing = Goal::Nest(n, scope(wait(&ran), [Goal::Emit(1), Goal::Do(Do::Fail)]).into());
        let job = client.submit(&format!("failed-{n}"), &failing).unwrap();
        assert!(failure(&job).contains("the lemma is false"));
    }
    let large = scope(wait(&ran), vec![Goal::EmitBytes(900_000); 5]);
    assert!(failure(&client.submit("large", &large).unwrap()).contains("results of a scope"));
    assert!(ran.arrived().is_empty());
}

#[test]
fn misuse_of_scopes_is_named() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let client = up.client();
    let misuses = [
        (Goal::Cancel, "in no scope"),
        (Goal::Sum(0), "not the continuation"),
        (Goal::FlushInside, "flush after it"),
    ];
    for (task, words) in misuses {
        assert!(failure(&client.submit(words, &task).unwrap()).contains(words));
    }
}
