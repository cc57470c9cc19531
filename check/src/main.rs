//! Checks allback's promises from outside. It is written from the documents and the public API alone.
//!
//! The `load` and two witnesses, `watcher` and `census`, write a `record`. The `rig` injects faults
//! meanwhile, or something else does on real machines. Then the `judge` reads the record.

mod census;
mod copies;
mod intruder;
mod judge;
mod load;
mod record;
mod rig;
mod trouble;
mod watcher;

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

use record::{Conduct, Entry, Fault, Reader};

/// Checks allback's promises from outside, with real processes under real faults.
#[derive(Parser)]
#[allow(clippy::large_enum_variant, reason = "there is only ever one")]
enum Command {
    /// Runs the scenarios on this machine, and prints a table of promises, faults and results
    Run(rig::suite::Options),
    /// Runs one part of a check on real machines, and keeps its record
    Record {
        #[command(flatten)]
        options: record::Options,
        #[command(subcommand)]
        part: Part,
    },
    /// Judges the records in a folder and below
    Judge {
        dir: PathBuf,
        /// How far apart the machines' clocks were when their records began
        #[arg(long, default_value_t = 0)]
        skew_ms: u64,
    },
    #[command(hide = true)]
    Play { scenario: String, seed: u64, bin: PathBuf },
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is only ever one")]
enum Part {
    /// Runs tasks
    Worker {
        #[command(flatten)]
        options: allback::WorkerOptions,
        /// Which edition it has of the task type that has several
        #[arg(long)]
        edition: Option<usize>,
    },
    /// Runs tasks as a prover, for `allback worker -- ...`
    Prover,
    /// Becomes a program that keeps no record, such as `allback worker`, once its start is noted
    Exec {
        program: PathBuf,
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Submits jobs and pins tables
    Client(load::client::Options),
    /// Connects while a bank is down, and runs a few jobs
    Newcomer(allback::ClientOptions),
    /// Keeps asking one bank for its jobs, and submits new ones there
    Castaway {
        bank: u16,
        #[command(flatten)]
        options: allback::ClientOptions,
    },
    /// Runs one job that takes so long, and that is to end with this process
    Runner {
        job: u64,
        ms: u64,
        #[command(flatten)]
        options: allback::ClientOptions,
    },
    /// Follows the banks' events and status
    Watcher(allback::ClientOptions),
    /// Follows the files and memory of this machine's workers
    Census {
        #[arg(value_name = "NODE=DIR", required = true)]
        workers: Vec<String>,
    },
    /// Tries garbage and foreign credentials
    Intruder(intruder::Options),
    /// Notes that a bank had restarted and could not hear another, so that it must not have traded
    Apart { bank: u16, from: f64, to: f64 },
    /// Notes something that must not happen, such as a process that ended by itself
    Surprise { what: String },
    /// Adds a fault that something else injected
    Fault {
        kind: String,
        /// When it began, in seconds since 1970
        from: f64,
        /// When the cluster was healed of it
        to: f64,
        /// The nodes that it hit
        nodes: Vec<String>,
        /// It lost more than P7 allows
        #[arg(long)]
        beyond: bool,
    },
}

fn main() -> ExitCode {
    let filter = EnvFilter::try_from_env("ALLBACK_LOG").unwrap_or_else(|_| "info".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let passed = match Command::parse() {
        Command::Run(options) => rig::suite::run(&options),
        // A worker's error gives exit code 1, as it does when a user's `main` returns it.
        Command::Record { options, part: part @ Part::Worker { .. } } => {
            Ok(part.run(&options).inspect_err(|error| eprintln!("error: {error:#}")).is_ok())
        }
        Command::Record { options, part } => part.run(&options).map(|()| true),
        Command::Judge { dir, skew_ms } => Reader::new(&dir).read().map(|lines| {
            let report = judge::judge(&lines, skew_ms * 1000);
            let (passed, notes) = (report.passed(), report.details() + &report.findings());
            println!("{}\n{notes}", judge::report::table(&[(&dir.to_string_lossy(), report)]));
            passed
        }),
        Command::Play { scenario, seed, bin } => {
            rig::suite::play(&scenario, &bin, seed).map(|()| true)
        }
    };
    match passed {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

impl Part {
    fn run(self, record: &record::Options) -> Result<()> {
        record::start(record)?;
        let time = |seconds: f64| (seconds * record::SECOND as f64) as record::Time;
        match self {
            Part::Worker { options, edition } => load::worker::run(options, edition),
            Part::Prover => load::prover::run(),
            Part::Exec { program, arguments } => {
                Err(std::process::Command::new(program).args(arguments).exec().into())
            }
            Part::Client(options) => load::client::run(options, record),
            Part::Newcomer(options) => load::homes::newcomer(options),
            Part::Castaway { bank, options } => load::castaway::run(options, bank),
            Part::Runner { job, ms, options } => load::service::runner(options, job, ms),
            Part::Watcher(options) => watcher::run(options),
            Part::Census { workers } => census::run(&workers),
            Part::Intruder(options) => intruder::run(&options),
            Part::Apart { bank, from, to } => {
                let [from, to] = [from, to].map(time);
                record::write(Entry::Demand { bank, conduct: Conduct::KeepsApart, from, to });
                Ok(())
            }
            Part::Surprise { what } => {
                record::write(Entry::Surprise { what });
                Ok(())
            }
            Part::Fault { kind, from, to, nodes, beyond } => {
                let [from, to] = [from, to].map(time);
                record::write(Entry::Fault(Fault { kind, nodes, from, to, beyond }));
                Ok(())
            }
        }
    }
}
