//! Searches whose goals share their results, on graphs with and without rings.

use allback::{Context, Error, Role};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::search::{self, Run, Seek};
use super::table::Table;
use super::task::Outcome;
use crate::record::{self, Entry, Found, JobNumber, Shape, Told, Ways};

/// What a task is to such a search. The numbers are those of queries, goals and ways.
#[derive(Serialize, Deserialize, Clone, Copy)]
pub enum Part {
    /// Opens a query's scope, early or late.
    Ask(u32),
    /// The continuation of that scope.
    Answer,
    /// Cancels the scope of another waiter for the same goal.
    Quit,
    /// The continuation of that one.
    Shrug,
    /// The continuation of the scope around all queries.
    Report,
    Goal(u32),
    Conclude(u32, usize),
}

#[derive(Serialize, Deserialize)]
struct Proof {
    found: Found,
    table: Option<Table>,
}

/// Each goal's ways, and each way's premises. In one graph of three, those all lead onward.
pub fn graph(job: JobNumber, shape: Shape) -> Ways {
    let rng = &mut Rng::with_seed(job);
    let (goals, acyclic) = (rng.u32(8..40), rng.u8(..3) == 0);
    let way = |goal: u32, premises, rng: &mut Rng| {
        let premise = |_| match acyclic || rng.u8(..4) > 0 {
            true => goal + rng.u32(1..6),
            false => goal.saturating_sub(rng.u32(..6)),
        };
        Vec::from_iter((0..premises).map(premise).filter(|&premise| premise < goals))
    };
    let ways = |goal| match (shape, rng.u8(..12)) {
        (Shape::Rings, _) => vec![way(goal, rng.u8(1..4), rng)],
        (_, 0) => vec![],
        (_, 1) => vec![vec![]],
        _ => Vec::from_iter((0..rng.u8(1..4)).map(|_| way(goal, rng.u8(1..4), rng))),
    };
    (0..goals).map(ways).collect()
}

pub fn run(run: &mut Run, cx: &mut Context) -> Result<(), Error> {
    let Seek { job, shape, size, index, part, .. } = run.task;
    let graph = graph(job, shape);
    let query = |query: u32| {
        let goal = Rng::with_seed(job ^ u64::from(query) << 40).u32(..graph.len() as u32);
        vec![goal; if query.is_multiple_of(4) { 2 } else { 1 }]
    };
    let search::Part::Shared(part) = part else {
        let asks = |cx: &mut Context| {
            (1..size - 1).try_for_each(|query| cx.spawn(&task(run, Part::Ask(query))))
        };
        cx.scope(&run.child(size - 1, search::Part::Shared(Part::Report)), asks)?;
        return run.count(cx);
    };
    match part {
        Part::Ask(number) => {
            run.work(if number % 2 == 0 { 400 } else { 5 });
            let goals = query(number);
            cx.scope(&task(run, Part::Shrug), |cx| {
                wait(run, cx, None, &goals)?;
                cx.spawn(&task(run, Part::Quit))
            })?;
            let answer = run.child(number, search::Part::Shared(Part::Answer)).orphaned();
            cx.scope(&answer, |cx| wait(run, cx, None, &goals))
        }
        Part::Answer => hear(run, cx, None, query(index)).and_then(|()| run.count(cx)),
        Part::Quit => {
            run.work(30);
            cx.cancel_scope()
        }
        Part::Shrug => Ok(()),
        Part::Report => {
            cx.results::<Outcome>()?.iter().try_for_each(|outcome| cx.emit(outcome))?;
            run.count(cx)
        }
        Part::Goal(goal) => {
            run.work(10);
            cx.add(&format!("goal {goal}"), 1);
            if shape == Shape::Rings {
                prove(run, cx, goal)?;
            }
            let role = (shape == Shape::Proofs).then_some(Role::Premise);
            for (way, premises) in graph[goal as usize].iter().enumerate() {
                if role.is_some() && premises.len() == 1 && way == 1 {
                    wait(run, cx, Some(Role::Alternative), premises)?;
                } else {
                    let conclude = task(run, Part::Conclude(goal, way));
                    cx.scope(&conclude, |cx| wait(run, cx, role, premises))?;
                }
            }
            Ok(())
        }
        Part::Conclude(goal, way) => {
            hear(run, cx, Some(goal), graph[goal as usize][way].clone())?;
            run.work(5);
            if !cx.scope_was_cancelled() {
                prove(run, cx, goal)?;
                if shape == Shape::Proofs {
                    cx.cancel_scope()?;
                }
            }
            Ok(())
        }
    }
}

/// A task that has no result for the job.
fn task(run: &Run, part: Part) -> Seek {
    let number = match part {
        Part::Goal(goal) => goal + 1,
        _ => 0,
    };
    run.child(run.task.size + number, search::Part::Shared(part))
}

fn wait(run: &Run, cx: &mut Context, role: Option<Role>, goals: &[u32]) -> Result<(), Error> {
    goals.iter().try_for_each(|&goal| {
        let (key, task) = (goal.to_le_bytes(), task(run, Part::Goal(goal)));
        match role {
            Some(role) => cx.wait_as(role, key, &task),
            None => cx.wait_for(key, &task),
        }
    })
}

fn prove(run: &mut Run, cx: &mut Context, goal: u32) -> Result<(), Error> {
    let proof = Proof { found: Found { goal, run: run.number }, table: run.put(cx, 12)? };
    cx.emit(&proof)
}

/// Writes down what a continuation was given, and reads the tables in it.
fn hear(run: &mut Run, cx: &mut Context, goal: Option<u32>, waits: Vec<u32>) -> Result<(), Error> {
    let proofs = cx.results::<Proof>()?;
    record::write(Entry::Told(Told {
        run: run.number,
        goal,
        waits,
        results: proofs.iter().map(|proof| proof.found).collect(),
        cancelled: cx.scope_was_cancelled(),
        unresolved: cx.unresolved() as usize,
        provisional: cx.is_provisional(),
    }));
    proofs.iter().filter_map(|proof| proof.table.as_ref()).try_for_each(|table| {
        run.hold(table);
        table.verify(|reference| cx.map(reference))
    })
}
