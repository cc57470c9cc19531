//! `prove`: a best-first AND/OR search, with shared lemmas or with scopes alone.

mod graph;
mod ideal;

use std::time::Duration;

use allback::{Context, Error, Role, Task, TaskError};
use serde::{Deserialize, Serialize};

use self::graph::{Goal, Graph, Proof};
use self::ideal::Ideal;
use crate::answer::{Answer, count_task};
use crate::{Bench, BenchError};

/// The size of a `prove`.
#[derive(Clone, Debug, clap::Args)]
pub struct Prove {
    /// How many levels of goals there are below the first
    #[arg(long, default_value_t = 10)]
    depth: u32,
    /// How many goals each level has
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(4..))]
    width: u32,
    /// How long a goal sleeps. With 0 there is no ideal to compare with
    #[arg(long, default_value_t = 5.0)]
    task_ms: f64,
    // Gains: 2.1 to 4.8 s against 14 to 28 s on 32 workers. Off, since scopes alone are what it is
    // compared with. Turn it on to measure shared goals. See journal/lemmas.md.
    /// Expand each goal once, and share its proof
    #[arg(long)]
    shared: bool,
    // It gains nothing, and is off since a search then never ends early. Turn it on to measure
    // goals a second. See journal/lemmas.md.
    /// Plant no proof of the first goal
    #[arg(long)]
    no_proof: bool,
}

impl Prove {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let &Prove { depth, width, task_ms, shared: is_shared, no_proof } = self;
        let work = Duration::try_from_secs_f64(task_ms / 1e3)
            .map_err(|_| BenchError::Size("a goal cannot take that long"))?;
        let graph = Graph { seed: bench.seed(), depth, width, has_proof: !no_proof };
        let ideal = (!work.is_zero()).then(|| Ideal::search(graph, bench.slots().max(1) as usize));
        let tasks = ideal.as_ref().map_or(1, |ideal| ideal.runs);
        let expected = Answer { tasks, results: graph.has_proof.into(), ..Answer::default() };
        let start = Step::Start(Search { graph, work, is_shared });
        let job = bench.run_job_of_any_size(&start, expected)?;
        for proof in job.results::<Proof>() {
            let proof = proof?;
            bench.figure("proof_steps", proof.len());
            if !graph.accepts(&proof) {
                bench.problem("the proof is wrong".into());
            }
        }
        if let Some(Ideal { runs, rounds, .. }) = ideal {
            bench.figure("ideal_runs", runs);
            bench.figure("ideal_seconds", rounds as f64 * work.as_secs_f64());
        }
        Ok(())
    }
}

/// What all goals of one search have in common.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Search {
    graph: Graph,
    work: Duration,
    is_shared: bool,
}

/// A task of the search. Only `Expand` takes time, and only it counts as a run.
#[derive(Serialize, Deserialize)]
pub enum Step {
    Start(Search),
    /// Tries all the ways of a goal, which a path of this cost has led to.
    Expand(Search, Goal, f32),
    /// Follows the premises of a goal's way.
    All(Goal, usize),
    /// Without sharing, follows the ways of a goal.
    Any,
    /// Follows the first goal.
    Report,
}

impl Task for Step {
    const NAME: &'static str = "prove";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Step::Start(search) => {
                cx.scope(&Step::Report, |cx| search.need(cx, search.graph.root(), 0.0))?
            }
            Step::Expand(search, goal, cost) => {
                count_task(cx);
                std::thread::sleep(search.work);
                match search.is_shared {
                    // A shared goal is a scope itself.
                    true => search.try_ways(cx, goal, cost)?,
                    false => cx.scope(&Step::Any, |cx| search.try_ways(cx, goal, cost))?,
                }
            }
            Step::All(..) if cx.scope_was_cancelled() => {}
            Step::All(goal, way) => {
                let premises = cx.results::<Proof>()?.into_iter().flatten();
                cx.emit(&Proof::from_iter(premises.chain([(goal, way)])))?;
                cx.cancel_scope()?;
            }
            Step::Any => match cx.results::<Proof>()?.first() {
                Some(proof) => cx.emit(proof)?,
                // The way that needs this goal has failed.
                None => cx.cancel_scope()?,
            },
            Step::Report => {
                cx.results::<Proof>()?.iter().take(1).try_for_each(|proof| cx.emit(proof))?
            }
        }
        Ok(())
    }

    fn float_priority(&self) -> f64 {
        if let Step::Expand(.., cost) = *self { (-cost).into() } else { 0.0 }
    }
}

impl Search {
    fn try_ways(self, cx: &mut Context, goal: Goal, cost: f32) -> Result<(), Error> {
        self.graph.ways(goal).iter().enumerate().try_for_each(|(number, way)| {
            cx.scope(&Step::All(goal, number), |cx| {
                way.premises.iter().try_for_each(|&it| self.need(cx, it, cost + way.cost))
            })
        })
    }

    fn need(self, cx: &mut Context, goal: Goal, cost: f32) -> Result<(), Error> {
        let task = Step::Expand(self, goal, cost);
        match self.is_shared {
            true => cx.wait_as(Role::Premise, goal.key().to_le_bytes(), &task),
            false => cx.spawn(&task),
        }
    }
}
