//! `summed`: the tree of `search`, whose answer also climbs to the root as results, through scopes.

use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use super::{Goal, Search, chains};
use crate::answer::Answer;
use crate::{Bench, BenchError};

/// The root opens a scope, and so does a task with at least so many in its subtree.
const SCOPE_TASKS: u64 = 64;

/// A node of the tree.
#[derive(Serialize, Deserialize)]
pub struct Term(Goal);

/// Adds up a scope.
#[derive(Serialize, Deserialize)]
pub struct Total;

/// What some of the tasks come to.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sum {
    tasks: u64,
    checksum: u64,
}

pub(crate) fn run(search: &Search, bench: &mut Bench) -> Result<(), BenchError> {
    if search.needle {
        return Err(BenchError::Size("`summed` has no --needle"));
    }
    let (start, walked) = search.start(bench)?;
    // The root's own, and that of its scope.
    let job = bench.run_job(&Term(start.root()), Answer { results: 2, ..walked })?;
    bench.figure("chains", chains::report(&job.status()?));
    let sum = Sum::of(job.results().collect::<Result<_, _>>()?);
    if sum != (Sum { tasks: walked.tasks, checksum: walked.checksum }) {
        bench.problem(format!("the results add up to {sum:?}"));
    }
    Ok(())
}

impl Task for Term {
    const NAME: &'static str = "summed";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.0.perform(cx, |goal: Goal, step: &_, cx: &mut Context| {
            let super::Step { checksum, .. } = *step;
            cx.emit(&Sum { tasks: 1, checksum })?;
            if cx.depth() == 0 || goal.node.tasks() >= SCOPE_TASKS {
                cx.scope(&Total, |cx| goal.spawn_children::<Term>(step, cx))
            } else {
                goal.spawn_children::<Term>(step, cx)
            }
        })
    }
}

impl Task for Total {
    const NAME: &'static str = "summed.total";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let sum = Sum::of(cx.results()?);
        Ok(cx.emit(&sum)?)
    }
}

impl Sum {
    fn of(parts: Vec<Sum>) -> Sum {
        parts.into_iter().fold(Sum::default(), |sum, part| Sum {
            tasks: sum.tasks + part.tasks,
            checksum: sum.checksum.wrapping_add(part.checksum),
        })
    }
}

impl From<Goal> for Term {
    fn from(goal: Goal) -> Term {
        Term(goal)
    }
}

impl AsMut<Goal> for Term {
    fn as_mut(&mut self) -> &mut Goal {
        &mut self.0
    }
}
