//! Cube-and-conquer SAT solving with CaDiCaL. `README.md` shows how to run it.

mod checked;
mod cube;
mod dimacs;
mod formula;
mod problems;
mod proof;
mod split;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use allback::{Client, ClientOptions, Job, TableRef, Verdict, Worker, WorkerOptions};
use anyhow::{Context, Result, ensure};
use clap::{Parser, value_parser};

use crate::checked::{Checked, Finding, Step};
use crate::cube::{Conclude, Cube, Race, Split, Whole};
use crate::formula::{Formula, Literal};

/// Solves SAT problems on an allback cluster
#[derive(Parser)]
enum Command {
    /// Run a worker
    Worker {
        /// Play a faulty machine, and call every cube refuted
        #[arg(long)]
        lie: bool,
        #[command(flatten)]
        options: Box<WorkerOptions>,
    },
    /// Solve a DIMACS file, plain, gz or xz. Exits with 10 if it has a model, and 20 if it has none
    Solve {
        file: PathBuf,
        /// Split a cube that takes more conflicts than this
        #[arg(long, default_value_t = 10_000, value_parser = value_parser!(i32).range(1..))]
        conflicts: i32,
        // Gains: one more slot for cubes: 4.3 s against 4.6 to 4.8 for van der Waerden on 8
        // workers. Off, since splitting can be hopeless: an adder that takes 0.5 s with the race
        // was unfinished after 40 s. Turn it on if you know that your formulas split well. See
        // journal/cube-and-conquer.md.
        /// Do not race one solver on the whole formula against the cubes
        #[arg(long)]
        cubes_only: bool,
        /// Have each cube's proof checked on another host, and check that the cubes cover everything. It needs two hosts
        #[arg(long)]
        checked: bool,
        #[command(flatten)]
        cluster: ClientOptions,
    },
    /// Solve a DIMACS file with one CaDiCaL and no cluster, to compare
    Alone { file: PathBuf },
    /// Print a formula: the addition of numbers of so many bits is not associative
    Adder {
        #[arg(value_parser = value_parser!(u16).range(1..))]
        bits: u16,
    },
    /// Print a formula: 1..N can be coloured so that no colour has a, b and a + b
    Schur { colours: u8, n: u16 },
    /// Print a formula: 1..N can be 2-coloured with no arithmetic progression of LENGTH in one colour
    Waerden { length: u8, n: u16 },
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Worker { lie, options } => {
            cube::LIES.store(lie, Relaxed);
            // That simplification is in every configuration, and would leave steps out of the proofs.
            // SAFETY: there is no other thread yet.
            unsafe { std::env::set_var("CADICAL_OTFS", "0") };
            let cubes = Worker::new().task::<Cube>().task::<Split>().task::<Conclude>();
            cubes.task::<Race>().task::<Whole>().task::<Checked>().run(*options)?
        }
        Command::Solve { file, conflicts, cubes_only, checked, cluster } => {
            let (formula, client) = (read(&file)?, Client::connect(cluster)?);
            let name = format!("cubes-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_micros());
            let whole =
                Cube { formula: client.put(formula.to_table())?, literals: Vec::new(), conflicts };
            println!("c job {name}");
            let model = match checked {
                true => solve_checked(&client, &name, whole)?,
                false => solve(&client, &name, Race { whole, cubes_only })?,
            };
            ensure!(
                model.iter().all(|model| formula.is_satisfied_by(model)),
                "a worker's model is wrong"
            );
            return Ok(report(model));
        }
        Command::Alone { file } => {
            let (formula, mut solver) = (read(&file)?, <cadical::Solver>::new());
            formula.clauses().for_each(|clause| solver.add_clause(clause.iter().copied()));
            let has_model = solver.solve().expect("nothing limits it");
            let literal = |v| if solver.value(v) == Some(false) { -v } else { v };
            return Ok(report(has_model.then(|| (1..=formula.variables()).map(literal).collect())));
        }
        Command::Adder { bits } => print!("{}", problems::adder(bits.into())),
        Command::Schur { colours, n } => print!("{}", problems::schur(colours.into(), n.into())),
        Command::Waerden { length, n } => print!("{}", problems::waerden(length.into(), n.into())),
    }
    Ok(ExitCode::SUCCESS)
}

fn read(file: &Path) -> Result<Formula> {
    let formula = File::open(file).map_err(Into::into).and_then(dimacs::read);
    formula.with_context(|| format!("cannot read {}", file.display()))
}

/// A model, or `None` if there is none.
fn solve(client: &Client, name: &str, race: Race) -> Result<Option<Vec<Literal>>> {
    let job = client.submit(name, &race)?;
    // The first answer ends the race.
    let answer = job.results::<Option<TableRef>>().next().map(|table| -> Result<Option<Vec<_>>> {
        job.cancel()?;
        Ok(table?.map(|table| client.map(&table)).transpose()?.map(|it| formula::from_table(&it)))
    });
    let (answer, verdict) = (answer.transpose()?, sum_up(&job)?);
    job.delete()?;
    answer.with_context(|| format!("there is no answer, because the job's verdict is {verdict}"))
}

/// The same, but `None` only if cubes whose proofs have been checked leave out no assignment.
fn solve_checked(client: &Client, name: &str, cube: Cube) -> Result<Option<Vec<Literal>>> {
    let job = client.submit(name, &Checked { cube, step: Step::Solve, rejections: 0 })?;
    let (mut leaves, mut model) = (Vec::new(), None);
    for finding in job.results() {
        match finding? {
            Finding::Refuted(leaf) => leaves.push(leaf),
            Finding::Model(table) => {
                job.cancel()?;
                model = Some(formula::from_table(&client.map(&table)?));
                break;
            }
        }
    }
    let verdict = sum_up(&job)?;
    job.report()?.to_string().lines().for_each(|line| println!("c {line}"));
    job.delete()?;
    if model.is_none() {
        ensure!(
            verdict == Verdict::Done,
            "there is no answer, because the job's verdict is {verdict}"
        );
        ensure!(proof::covers(leaves.iter().map(Vec::as_slice).collect()), "the cubes leave a gap");
        println!(
            "c each of {} proofs was checked on another host, and their cubes cover everything",
            leaves.len()
        );
    }
    Ok(model)
}

/// Waits for a job's verdict, and prints its counts.
fn sum_up(job: &Job) -> Result<Verdict> {
    let status = job.wait()?;
    let count = |name| status.counters.get(name).unwrap_or(&0);
    let (split, refuted, reruns) = (count("split"), count("refuted"), status.tally.requeued);
    let rejected = count("rejected");
    println!(
        "c {split} cubes split, {refuted} refuted, {reruns} requeued, {rejected} proofs rejected"
    );
    Ok(status.verdict.expect("it has ended"))
}

/// As in the SAT competitions.
fn report(model: Option<Vec<Literal>>) -> ExitCode {
    let Some(model) = model else {
        println!("s UNSATISFIABLE");
        return 20.into();
    };
    println!("s SATISFIABLE");
    for line in model.chunks(16) {
        println!("v {}", line.iter().map(Literal::to_string).collect::<Vec<_>>().join(" "));
    }
    println!("v 0");
    10.into()
}
