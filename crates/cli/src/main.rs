//! The `allback` command.

mod commands;
mod exit;
mod interrupt;
mod local;
mod output;
mod progress;
mod slurm;

use std::process::ExitCode;

use allback::{LogFormat, LogOptions};
use anyhow::Result;
use clap::{CommandFactory, Parser};

use crate::commands::{
    bench, cluster, credentials, demo, explain, job, node, removal, restore, suspend, up, worker,
};
use crate::exit::Exit;
use crate::output::Output;

/// A bank frees and allocates payloads in no order, which this does best (journal/bank-speed.md).
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Without a thread of its own, the allocator gives nothing back while the process is idle.
// SAFETY: the allocator reads this symbol as a pointer to a C string, and nothing else defines it.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_SETTINGS: &[u8; 48] = b"background_thread:true,max_background_threads:1\0";

/// Runs huge searches on machines that fail, knows when they are done, and frees their tables
#[derive(Parser)]
#[command(name = "allback", version, after_help = exit::HELP, args_override_self = true)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print JSON, one object a line
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,
    #[command(flatten)]
    logging: LogOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Watch a search survive the killing of a worker and a bank leader
    Demo(demo::Args),
    /// Run a cluster on this machine, in the foreground
    Up(up::Args),
    /// Get workers from Slurm while tasks wait, for a cluster that runs already. See also `up --slurm`
    Slurm(commands::slurm::Args),
    /// What each of those allocations runs
    #[command(hide = true)]
    Allocation(slurm::allocation::Args),
    /// Run a benchmark and check its answer
    Bench(bench::Args),
    /// Run one replica of a bank, or create a bank
    Bank(node::BankArgs),
    /// Run a worker for Python tasks, for a prover, or else for the benchmarks
    Worker(worker::Args),
    /// Start a job. Repeating this is harmless
    Submit(job::SubmitArgs),
    /// Print a job's results, and wait for its verdict
    Wait(job::WaitArgs),
    /// Wait for a job's verdict, and write its results and all their tables to a folder
    Get(commands::get::Args),
    /// Print a job's verdict, digests of what it ran and gave, and the hosts whose runs counted
    Report(commands::report::Args),
    /// Print what a job's tasks have printed, and their errors, from every worker
    Logs(job::LogsArgs),
    /// Change a job's weight or deadline
    Update(job::UpdateArgs),
    /// End a job early
    Cancel(job::Name),
    /// Run a job's parked tasks again
    Retry(job::RetryArgs),
    /// Move a job to a folder or to S3, or back it up there. Repeating this is harmless
    Suspend(suspend::SuspendArgs),
    /// Go on with a job that any cluster has suspended. Repeating this is harmless
    Resume(suspend::ResumeArgs),
    /// Forget a finished job and its results
    Delete(job::Name),
    /// Show the banks, workers and jobs, or one job
    Status(cluster::StatusArgs),
    /// Show who joined and was fenced, what was reclaimed and freed, and verdicts
    Events(cluster::EventsArgs),
    /// Show what limits a job, and who keeps it from being done or a table from being freed
    Explain(explain::Args),
    /// Record a job's runs and waits on some workers, for a trace viewer
    Trace(commands::trace::Args),
    /// Have a machine's workers and replicas hand over their tasks, tables and seats, and exit
    Drain(commands::drain::Args),
    /// Succeed only if a machine's workers have joined, and its replicas are healthy
    Ready(commands::ready::Args),
    /// Take a live bank out of the cluster while jobs run. Nothing is lost
    Retire(removal::RetireArgs),
    /// Give up a lost bank, disks or tables for good, so that nothing waits for them
    #[command(subcommand)]
    WriteOff(removal::WriteOff),
    /// Serve a cluster's status page and Prometheus metrics
    Monitor(node::MonitorArgs),
    /// Stop every bank, for an upgrade or a backup. Jobs go on at the next start
    Stop(commands::stop::Args),
    /// Put data folders back from a backup
    Restore(restore::Args),
    /// Make a new cluster's credentials, or one more for it
    Credentials(credentials::MakeArgs),
    /// Turn away the holders of a credential for good, while jobs run
    Revoke(credentials::RevokeArgs),
    /// Add up how often the benchmarks' tasks ran on the workers in a folder
    Meter(bench::MeterArgs),
    /// Print completions for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let Cli { command, json, mut logging } = Cli::parse();
    // Nodes tell what they do. The other commands have output of their own, and log only trouble.
    let is_node = matches!(command, Command::Bank(_) | Command::Worker(_));
    if json && is_node {
        logging.log_format = LogFormat::Json;
    }
    logging.start(if is_node { "info" } else { "warn" });
    allback::reap_orphans();
    let out = Output { json };
    let exit = run(command, out, &logging).unwrap_or_else(|error| {
        out.error(&error, &logging);
        Exit::Error
    });
    ExitCode::from(exit as u8)
}

fn run(command: Command, out: Output, logging: &LogOptions) -> Result<Exit> {
    match command {
        Command::Demo(args) => demo::run(args, out),
        Command::Up(args) => up::run(args, out, logging),
        Command::Slurm(args) => commands::slurm::run(args),
        Command::Allocation(args) => slurm::allocation::run(args),
        Command::Bench(args) => bench::run(args, out),
        Command::Bank(args) => node::bank(args, out),
        Command::Worker(args) => worker::run(args),
        Command::Submit(args) => job::submit(args, out),
        Command::Wait(args) => job::wait(args, out),
        Command::Get(args) => commands::get::run(args, out),
        Command::Logs(args) => job::logs(args, out),
        Command::Retry(args) => job::retry(args, out),
        Command::Update(args) => job::update(args, out),
        Command::Cancel(name) => job::cancel(name, out),
        Command::Suspend(args) => suspend::suspend(args, out),
        Command::Resume(args) => suspend::resume(args, out),
        Command::Delete(name) => job::delete(name, out),
        Command::Status(args) => cluster::status(args, out),
        Command::Events(args) => cluster::events(args, out),
        Command::Report(args) => commands::report::run(args, out),
        Command::Explain(args) => explain::run(args, out),
        Command::Trace(args) => commands::trace::run(args, out),
        Command::Ready(args) => commands::ready::run(args, out),
        Command::Drain(args) => commands::drain::run(args, out),
        Command::Retire(args) => removal::retire(args, out),
        Command::WriteOff(what) => removal::write_off(what, out),
        Command::Monitor(args) => node::monitor(args, out),
        Command::Stop(args) => commands::stop::run(args, out),
        Command::Restore(args) => restore::run(args, out),
        Command::Credentials(args) => credentials::make(args, out),
        Command::Revoke(args) => credentials::revoke(args, out),
        Command::Meter(args) => bench::meter(args, out),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Cli::command(), "allback", &mut std::io::stdout());
            Ok(Exit::Success)
        }
    }
}

#[test]
fn the_flags_do_not_clash() {
    Cli::command().debug_assert();
}

#[test]
fn what_runs_as_a_service_takes_each_setting_from_a_variable_that_the_reference_lists() {
    let (cli, reference) = (Cli::command(), include_str!("../../../docs/reference.md"));
    let services =
        ["up", "slurm", "bank", "worker", "monitor"].map(|name| cli.find_subcommand(name));
    let flags = services.into_iter().flat_map(|service| service.unwrap().get_arguments());
    // What a worker runs is no setting.
    let settings = flags.filter(|flag| !flag.is_positional() && flag.get_id() != "python");
    for flag in settings.filter(|flag| !flag.is_hide_set()) {
        let long = flag.get_long().unwrap();
        let variable = format!("ALLBACK_{}", long.to_uppercase().replace('-', "_"));
        assert_eq!(flag.get_env(), Some(variable.as_ref()), "--{long}");
        assert!(reference.contains(&format!("`--{long}`")), "docs/reference.md lacks --{long}");
    }
}
