//! Proves that a set of clauses is contradictory. `docs/proof-search.md` goes through it.
//!
//!     refute                   a worker
//!     refute prove FILE.cnf    prints a proof, which the cluster at ALLBACK_JOIN finds
//!     refute plain FILE.cnf    the same on one core

mod clauses;

use std::fs::read_to_string;
use std::process::ExitCode;
use std::time::Duration;

use allback::{Client, ClientOptions, Context, Role, TableRef, Task, TaskError, Worker};
use clap::Parser;
use clauses::{Plain, assume, parse, rank, statement};
use serde::{Deserialize, Serialize};

/// How many variables a goal looks at, and how many of the best it splits on.
const TRIES: usize = 256;
const WAYS: usize = 2;
const PATIENCE: Duration = Duration::from_secs(1);

/// A goal's result: what it proves, and the first step of its proof.
type Proof = ([u8; 32], TableRef);

/// The goal of refuting what is left of `problem` once the literals of `path` are true.
#[derive(Clone, Serialize, Deserialize)]
struct Refute {
    problem: TableRef,
    path: Vec<i32>,
    /// How often that path has not taken the best way.
    detours: usize,
    tries: usize,
}

/// Follows the premises of a split on `variable`.
#[derive(Serialize, Deserialize)]
struct Conclude {
    proves: [u8; 32],
    variable: i32,
    premises: Vec<[u8; 32]>,
}

#[derive(Serialize, Deserialize)]
enum Whole {
    Start(TableRef),
    Report,
}

impl Task for Refute {
    const NAME: &str = "refute";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if self.tries > 1 {
            cx.limit(PATIENCE, &Refute { tries: self.tries / 2, ..self.clone() })?;
        }
        let problem = parse(str::from_utf8(&cx.map(&self.problem)?)?);
        let left = if self.path.is_empty() { Some(problem) } else { assume(&problem, &self.path) };
        let left = left.ok_or("a goal's path has no contradiction")?;
        for (detour, variable) in rank(&left, self.tries).into_iter().take(WAYS).enumerate() {
            let open = |literal| Some((literal, statement(&assume(&left, &[literal])?)));
            let (literals, premises): (Vec<_>, Vec<_>) =
                [variable, -variable].into_iter().filter_map(open).unzip();
            let conclude = Conclude { proves: statement(&left), variable, premises };
            cx.scope(&conclude, |cx| {
                literals.iter().zip(&conclude.premises).try_for_each(|(&literal, statement)| {
                    let (path, detours) =
                        ([&self.path[..], &[literal]].concat(), self.detours + detour);
                    let goal =
                        Refute { problem: self.problem.clone(), path, detours, tries: TRIES };
                    cx.wait_as(Role::Premise, statement, &goal)
                })
            })?;
        }
        Ok(())
    }

    fn float_priority(&self) -> f64 {
        -(self.detours as f64)
    }
}

impl Task for Conclude {
    const NAME: &str = "conclude";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        // A premise without a proof has cancelled the scope.
        if !cx.scope_was_cancelled() {
            let proofs = cx.results::<Proof>()?;
            let find =
                |premise: &_| proofs.iter().find(|it| it.0 == *premise).map(|it| it.1.clone());
            let steps: Vec<_> = self.premises.iter().filter_map(find).collect();
            let step = cx.put_with(self.variable.to_string(), &steps)?;
            cx.emit(&(self.proves, step))?;
            // The goal is a scope too, and needs its other ways no more.
            cx.cancel_scope()?;
        }
        Ok(())
    }
}

impl Task for Whole {
    const NAME: &str = "whole";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Whole::Start(problem) => cx.scope(&Whole::Report, |cx| {
                let goal = Refute { problem, path: Vec::new(), detours: 0, tries: TRIES };
                cx.wait_for("the whole problem", &goal)
            })?,
            Whole::Report => cx.results::<Proof>()?.iter().try_for_each(|it| cx.emit(&it.1))?,
        }
        Ok(())
    }
}

/// The steps of a proof, each a variable and the positions of the steps that it needs.
fn prove(problem: String, cluster: ClientOptions) -> Result<Vec<(i32, Vec<usize>)>, TaskError> {
    let client = Client::connect(cluster)?;
    let name = format!("refute-{}", std::process::id());
    let job = client.submit(&name, &Whole::Start(client.put(problem)?))?;
    let status = job.wait()?;
    eprintln!("{:?}, {:?}", status.verdict, status.shared);
    let proof = job.results().next().ok_or("no proof")??;
    let step = |it: allback::Nested| Ok((str::from_utf8(&it.bytes)?.parse()?, it.references));
    let steps = client.read_nested(&proof)?.into_iter().map(step).collect();
    job.delete()?;
    steps
}

#[derive(Parser)]
enum Mode {
    Prove {
        file: String,
        #[command(flatten)]
        cluster: ClientOptions,
    },
    Plain {
        file: String,
    },
}

fn main() -> Result<ExitCode, TaskError> {
    if std::env::args().len() == 1 {
        return Ok(Worker::new().task::<Whole>().task::<Refute>().task::<Conclude>().main());
    }
    let steps = match Mode::parse() {
        Mode::Prove { file, cluster } => prove(read_to_string(file)?, cluster)?,
        Mode::Plain { file } => {
            let mut plain = Plain::default();
            plain.refute(&parse(&read_to_string(file)?), TRIES).ok_or("no proof")?;
            plain.steps
        }
    };
    for (variable, premises) in steps {
        println!("{variable}{}", String::from_iter(premises.iter().map(|it| format!(" {it}"))));
    }
    Ok(ExitCode::SUCCESS)
}
