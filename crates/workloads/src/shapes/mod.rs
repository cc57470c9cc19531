//! `shapes`: programs that nobody chose, each timed against a bound that no scheduler can beat.
//!
//! A seed draws a [`shape`], which [`scale`] sizes for the cluster. [`program`] says what its tasks
//! do, [`tasks`] does that on the cluster, and [`walk`] on one thread, for the answer and the bound.

mod hardware;
mod program;
mod scale;
mod shape;
mod tasks;
mod walk;

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use serde_json::json;

use self::hardware::{Hardware, Known};
use self::program::Node;
pub use self::shape::SHAPES_MEMORY_BUDGET;
use self::shape::Shape;
use self::tasks::SPARED;
pub use self::tasks::{Close, Work};
use self::walk::Bound;
use crate::answer::counter;
use crate::{Bench, BenchError};

/// A shape that takes this many times its bound is cancelled.
const GIVE_UP_RATIO: f64 = 20.0;

/// How many `shapes` to run.
#[derive(Clone, Debug, clap::Args)]
pub struct Shapes {
    /// How many programs to run, with seeds from --seed upwards
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    pub count: u64,
    /// The time that each is scaled to take at best
    #[arg(long, default_value_t = 2.0)]
    pub seconds: f64,
    /// Describe the programs and their bounds, and do not run them
    #[arg(long)]
    pub list: bool,
    #[command(flatten)]
    known: Known,
}

impl Shapes {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        if !(0.01..=3600.0).contains(&self.seconds) {
            return Err(BenchError::Size("--seconds must be between 0.01 and 3600"));
        }
        let workers = bench.workers_with_usage()?;
        let hardware = Hardware::measure(&workers, &self.known)?;
        if workers.iter().any(|worker| worker.usage.budget_bytes > 2 * SHAPES_MEMORY_BUDGET) {
            bench
                .say("The workers' memory budget is far over the 200MB that shapes are drawn for.");
        }
        bench.say(&hardware.to_string());
        let mut outcomes = Vec::new();
        for seed in (0..self.count).map(|n| bench.seed().wrapping_add(n)).collect::<Vec<_>>() {
            let shape = scale::scale(Shape::draw(seed), &hardware, self.seconds);
            if self.list {
                let (seconds, limit) = walk::walk(&shape, &hardware).bound.greatest();
                bench.say(&format!("seed {seed}: {seconds:.2} s by {limit}; {shape}"));
            } else {
                let outcome = Outcome::of(shape, &hardware, bench)?;
                bench.say(&outcome.to_string());
                outcomes.push(outcome);
            }
        }
        bench.figure("hardware", json!(hardware));
        bench.figure("shapes", json!(outcomes));
        outcomes.sort_by(|a, b| a.ratio.total_cmp(&b.ratio));
        if let Some(worst) = outcomes.last() {
            bench.figure(
                "median_ratio",
                median(&Vec::from_iter(outcomes.iter().map(|it| it.ratio))),
            );
            bench.figure("worst_ratio", worst.ratio);
            let mut with_saves = Vec::from_iter(outcomes.iter().map(|it| it.ratio_with_saves));
            with_saves.sort_by(f64::total_cmp);
            bench.figure("median_ratio_with_saves", median(&with_saves));
            bench.figure("worst_ratio_with_saves", with_saves[with_saves.len() - 1]);
            bench.figure("worst_seed", worst.seed.to_string());
            bench.figure("shapes_stopped", outcomes.iter().filter(|it| it.stopped).count());
        }
        Ok(())
    }
}

fn median(sorted: &[f64]) -> f64 {
    (sorted[(sorted.len() - 1) / 2] + sorted[sorted.len() / 2]) / 2.0
}

/// How one shape ran.
#[derive(Serialize)]
struct Outcome {
    seed: u64,
    /// Its time over its bound.
    ratio: f64,
    /// Its time over the bound in which large puts wait for their saves.
    ratio_with_saves: f64,
    /// Whether it was cancelled for taking too long, so that the ratio is really higher.
    stopped: bool,
    seconds: f64,
    bound_seconds: f64,
    /// The part of the bound that is greatest.
    limit: &'static str,
    bound: Bound,
    bound_with_saves: Bound,
    tasks: u64,
    tables: u64,
    shape: Shape,
}

impl Outcome {
    fn of(shape: Shape, hardware: &Hardware, bench: &mut Bench) -> Result<Outcome, BenchError> {
        let walked = walk::walk(&shape, hardware);
        let (bound_seconds, limit) = walked.bound.greatest();
        let bound_with_saves = walk::bound_with_saves(&shape, hardware);
        let patience = Duration::from_secs_f64(GIVE_UP_RATIO * bound_seconds);
        let (root, before) = (Work { shape, node: Node::root(&shape) }, bench.seconds());
        let job = bench.run_job_within(&root, walked.answer, patience)?;
        let seconds = bench.seconds() - before;
        if let Some(job) = &job {
            let (spared, most) =
                (counter(&job.status()?, SPARED), walked.all_tasks - walked.answer.tasks);
            if spared > most {
                bench.problem(format!("{spared} tasks outran a cancel, of only {most}"));
            }
        }
        bench.wait_for_large_frees()?;
        Ok(Outcome {
            seed: shape.seed,
            ratio: if job.is_some() { seconds / bound_seconds } else { GIVE_UP_RATIO },
            ratio_with_saves: seconds / bound_with_saves.greatest().0,
            stopped: job.is_none(),
            seconds,
            bound_seconds,
            limit,
            bound: walked.bound,
            bound_with_saves,
            tasks: walked.all_tasks,
            tables: walked.all_tables,
            shape,
        })
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { seed, ratio, seconds, bound_seconds, limit, tasks, tables, shape, .. } = self;
        let over = if self.stopped { '>' } else { ' ' };
        write!(
            f,
            "seed {seed}: {over}{ratio:5.2} = {seconds:5.2} s / {bound_seconds:.2} s by {limit}; "
        )?;
        write!(f, "{over}{:.2} with saves; ", self.ratio_with_saves)?;
        write!(f, "{tasks} tasks, {tables} tables; {shape}")
    }
}
