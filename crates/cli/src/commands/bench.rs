//! `allback bench` and `allback meter`.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use allback::status::JobStatus;
use allback::{Client, ClientOptions};
use allback_workloads::meter::{self, Reading};
use allback_workloads::{
    Bench, Fleet, Observer, Report, SHAPES_MEMORY_BUDGET, Successor, Workload,
};
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use indicatif::{DecimalBytes, HumanCount};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::faults::{Faults, Killer};
use crate::exit::Exit;
use crate::interrupt::Interrupts;
use crate::local::{self, Cluster, Owner, Role};
use crate::output::{self, Output, note};
use crate::progress::Progress;

/// Each task of `shapes` blocks a thread, as a prover would, so a worker has few slots.
const SHAPES_SLOTS: u32 = 8;

#[derive(clap::Args)]
#[command(mut_args = |arg| arg.global(true))]
pub struct Args {
    #[command(subcommand)]
    workload: Workload,
    /// The seed of the workload's data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Run on this cluster, instead of a temporary one
    #[arg(long, env = "ALLBACK_JOIN", value_name = "ADDRS", value_delimiter = ',')]
    join: Vec<String>,
    /// That cluster's credentials
    #[arg(long, env = "ALLBACK_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Where to keep the cluster. With --join: where its workers' folders are, to count their runs
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    local: local::Options,
    // Gains: the processor time of TLS. That was not measured alone; with hashing it was under a
    // tenth on a fleet. Off, so that figures are those of a cluster as it is deployed. Turn it on
    // to see what TLS costs. See journal/renting.md.
    /// Use plain text instead of TLS
    #[arg(long)]
    no_tls: bool,
    /// Use TLS, as is the default
    #[arg(long, conflicts_with = "no_tls", hide = true)]
    tls: bool,
    #[command(flatten)]
    faults: Faults,
}

#[derive(clap::Args)]
pub struct MeterArgs {
    /// A worker's data folder, or a folder above several
    dir: PathBuf,
}

pub fn run(args: Args, out: Output) -> Result<Exit> {
    let mut interrupts = Interrupts::catch()?;
    let mut options = local::Options { tls: !args.no_tls, ..args.local.clone() };
    if let Workload::Shapes(_) = args.workload {
        options.slots.get_or_insert(SHAPES_SLOTS);
        options.memory_budget.get_or_insert(ByteSize(SHAPES_MEMORY_BUDGET));
    }
    if let Workload::Weather(weather) = &args.workload {
        ensure!(options.size.workers.is_none(), "weather takes --machines, and not --workers");
        options.machines = weather.machines.into();
        options.size.workers = Some(0);
        options.size.banks.get_or_insert(weather.machines.div_ceil(250).max(2));
    }
    let owner =
        args.join.is_empty().then(|| Owner::claim(args.dir.as_deref(), options)).transpose()?;
    // A temporary folder is not worth saving.
    let is_kept = args.dir.is_some();
    let end = |owner: Option<Owner>, interrupts: &mut _| {
        owner.filter(|_| is_kept).into_iter().for_each(|owner| owner.stop(interrupts));
    };
    let (cluster, workload) = (owner.as_ref().map(Owner::cluster), args.workload.clone());
    let current = Arc::<Mutex<Option<(Client, String)>>>::default();
    let client = Arc::<OnceLock<Client>>::default();
    let shared = (client.clone(), current.clone());
    let deadline = match &workload {
        Workload::Weather(weather) => weather.deadline(),
        _ => Duration::MAX,
    };
    let (measure, watcher) =
        (move || measure(args, out, cluster, &shared.0, &shared.1), client.clone());
    let Some(mut report) = interrupts.race(move || within(deadline, &watcher, measure))? else {
        if let (None, Some((client, name))) = (&owner, current.lock().take()) {
            note(format_args!("cancelling job {name}"));
            interrupts.race(move || Ok(client.job(&name)?.cancel()?))?;
        }
        client.get().inspect(|client| client.leave());
        end(owner, &mut interrupts);
        return Ok(Exit::Interrupted);
    };
    // The client leaves first, while there is a cluster to hear it.
    client.get().inspect(|client| client.leave());
    end(owner, &mut interrupts);
    match workload {
        Workload::Uts(uts) => uts.compare(&mut report),
        Workload::Positions(positions) => positions.compare(&mut report),
        Workload::Shapes(_) => {
            if let Some(Value::String(seed)) = report.figures.get("worst_seed") {
                report.figure("repeat_worst", command_for_one_shape(seed));
            }
        }
        _ => {}
    }
    out.print(&report, describe(&report))?;
    Ok(exit_for(&report))
}

/// Abandons a `run` at its `deadline`, and says what it waits for. A call to a bank that is lost never returns.
fn within(
    deadline: Duration,
    client: &OnceLock<Client>,
    run: impl FnOnce() -> Result<Report> + Send + 'static,
) -> Result<Report> {
    let (_running, ended) = mpsc::channel::<()>();
    let run = thread::spawn(move || (run(), _running).0);
    if ended.recv_timeout(deadline) == Err(RecvTimeoutError::Timeout) {
        let waits =
            client.get().and_then(|it| it.status().ok()).into_iter().flat_map(|it| it.waits);
        let waits = String::from_iter(waits.map(|wait| format!("\n{wait}")));
        bail!("the run has not ended after {deadline:.0?}{waits}");
    }
    run.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// This program's own command line, with another count and seed.
fn command_for_one_shape(seed: &str) -> String {
    let (mut words, mut kept) = (std::env::args().skip(1), Vec::new());
    while let Some(word) = words.next() {
        match word.split_once('=') {
            Some(("--count" | "--seed", _)) => {}
            None if word == "--count" || word == "--seed" => drop(words.next()),
            _ => kept.push(word),
        }
    }
    format!("allback {} --count 1 --seed {seed}", kept.join(" "))
}

pub fn meter(MeterArgs { dir }: MeterArgs, out: Output) -> Result<Exit> {
    let reading = meter::read(&dir).with_context(|| format!("cannot read {}", dir.display()))?;
    let Reading { runs, busy } = reading.context("no worker has run in that folder")?;
    let json = json!({ "runs": runs, "busy_seconds": busy.as_secs_f64() });
    out.print(json, format_args!("{} runs, busy for {busy:.1?}", HumanCount(runs)))?;
    Ok(Exit::Success)
}

pub fn exit_for(report: &Report) -> Exit {
    match report.verdict {
        "failed" => Exit::Failed,
        "cancelled" => Exit::Cancelled,
        _ if report.correct => Exit::Success,
        _ => Exit::WrongAnswer,
    }
}

/// What the live line says beside the count of tasks.
pub fn details(job: &JobStatus, tables_live: u64) -> String {
    let (depth, tables) = (HumanCount(job.tally.max_depth.into()), HumanCount(tables_live));
    format!("depth {depth}, {tables} tables live")
}

/// Small enough to read out and to type again.
pub fn new_seed() -> u64 {
    fastrand::u64(..1_000_000_000)
}

fn measure(
    args: Args,
    out: Output,
    cluster: Option<Cluster>,
    connected: &OnceLock<Client>,
    current: &Mutex<Option<(Client, String)>>,
) -> Result<Report> {
    let client = match &cluster {
        Some(cluster) => cluster.start().and_then(|client| cluster.publish().map(|()| client))?,
        None => Client::connect(ClientOptions {
            join: args.join,
            credentials: args.credentials,
            connect_timeout: Duration::from_secs(30),
        })?,
    };
    let client = connected.get_or_init(|| client);
    let mut run = Benchmark {
        client,
        cluster: cluster.as_ref(),
        dir: cluster.as_ref().map(|cluster| cluster.dir.as_path()).or(args.dir.as_deref()),
        faults: args.faults,
        out,
        current,
        progress: None,
        killers: Vec::new(),
        kills: Vec::new(),
        costs: Vec::new(),
        successor: None,
    };
    let seed = args.seed.unwrap_or_else(new_seed);
    let mut report = Bench::run(&args.workload, seed, client, &mut run)?;
    run.add_figures(&mut report, matches!(&args.workload, Workload::Search(search) | Workload::Summed(search) if search.spin));
    Ok(report)
}

/// Does what belongs to the timed span: progress, faults, and reading the costs at both ends.
struct Benchmark<'a> {
    client: &'a Client,
    cluster: Option<&'a Cluster>,
    dir: Option<&'a Path>,
    faults: Faults,
    out: Output,
    /// The job to cancel at Ctrl-C.
    current: &'a Mutex<Option<(Client, String)>>,
    progress: Option<Progress>,
    killers: Vec<(&'static str, Killer)>,
    kills: Vec<(&'static str, u64)>,
    costs: Vec<Costs>,
    successor: Option<Owner>,
}

struct Costs {
    meter: Option<Reading>,
    cpu: Option<[Duration; 2]>,
}

impl Observer for Benchmark<'_> {
    fn submitting(&mut self, name: &str, tasks: u64) {
        *self.current.lock() = Some((self.client.clone(), name.into()));
        if self.costs.is_empty() {
            self.read_costs();
            self.killers
                .extend(self.cluster.iter().flat_map(|c| self.faults.start(c, self.client)));
        }
        self.progress = Some(Progress::of(tasks));
    }

    fn running(&mut self, job: &JobStatus, tasks: u64, tables_live: u64) {
        if let Some(progress) = &mut self.progress {
            progress.update(tasks, details(job, tables_live));
        }
    }

    fn say(&mut self, line: &str) {
        self.progress = None;
        if self.out.json || self.out.print((), line).is_err() {
            note(line);
        }
    }

    fn ended(&mut self) {
        self.kills = self.killers.drain(..).map(|(name, killer)| (name, killer.kills())).collect();
        self.progress = None;
        self.read_costs();
    }

    fn fleet(&self) -> Option<Box<dyn Fleet>> {
        Some(Box::new(self.cluster?.clone()))
    }

    fn successor(&mut self) -> io::Result<Successor> {
        let first = self.cluster.ok_or(io::ErrorKind::Unsupported)?;
        let next = self.successor.insert(first.successor().map_err(io::Error::other)?).cluster();
        let client = next.start().map_err(io::Error::other)?;
        Ok(Successor { client, place: next.dir.join("place"), fleet: Box::new(next) })
    }
}

impl Benchmark<'_> {
    fn read_costs(&mut self) {
        self.costs.push(Costs {
            cpu: self
                .cluster
                .map(|cluster| [Role::Bank, Role::Worker].map(|role| cluster.cpu(role))),
            meter: self.dir.and_then(|dir| meter::read(dir).ok()?),
        });
    }

    fn add_figures(&self, report: &mut Report, spins: bool) {
        let [before, after] = &self.costs[..] else { return };
        let tasks = report.tasks_expected as f64;
        if let Some((before, after)) = before.meter.zip(after.meter) {
            let Reading { runs, busy } = after - before;
            report.figure("runs", runs);
            report.figure("runs_per_task", runs as f64 / tasks);
            if !busy.is_zero() {
                let first_runs = busy.as_secs_f64() * tasks / runs as f64;
                report.figure("busy_seconds", busy.as_secs_f64());
                report
                    .figure("first_run_share", first_runs / (report.slots as f64 * report.seconds));
                // Only a temporary cluster is known to have this process's cores, and no others.
                if spins && self.cluster.is_some() {
                    let cores = local::cores() as f64;
                    report.figure("core_share", first_runs / (cores * report.seconds));
                }
            }
        }
        if let Some((before, after)) = before.cpu.zip(after.cpu) {
            let us =
                |role: usize| after[role].saturating_sub(before[role]).as_secs_f64() * 1e6 / tasks;
            report.figure("cpu_us_per_task", json!({ "banks": us(0), "workers": us(1) }));
            report.figure("cores", local::cores());
        }
        if let Some(cluster) = self.cluster {
            report.figure("replicas", cluster.join.len());
            report.figure("tls", cluster.credentials.is_some());
        }
        self.kills.iter().for_each(|&(name, kills)| report.figure(name, kills));
    }
}

/// A headline, then the same figures as the JSON has.
fn describe(report: &Report) -> String {
    let Report { workload, verdict, seconds, .. } = report;
    let (tasks, rate) = (HumanCount(report.tasks), HumanCount(report.tasks_per_s as u64));
    let check = if report.correct { "the answer is right" } else { "WRONG" };
    let mut text = format!(
        "{workload}: {verdict}, {check}. {tasks} tasks in {seconds:.2} s, {rate} a second\n"
    );
    text.extend(report.problems.iter().map(|problem| format!("problem: {problem}\n")));

    let said = ["workload", "verdict", "correct", "problems", "tasks", "seconds", "tasks_per_s"];
    let Value::Object(mut figures) = json!(report) else { unreachable!("a report is a struct") };
    figures.retain(|name, _| !said.contains(&name.as_str()));
    // These have had lines of their own.
    figures.retain(|name, _| name != "shapes" && name != "hardware");
    figures.insert("banks".into(), report.banks.len().into());
    figures.insert("seed".into(), report.seed.to_string().into());
    let rows = figures.iter().flat_map(|(name, value)| {
        let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
        values.iter().map(move |value| [format!("  {name}"), readable(name, value)])
    });
    text + &output::table(rows)
}

fn readable(name: &str, value: &Value) -> String {
    match value {
        Value::Number(n) => match (n.as_u64(), n.as_f64().unwrap_or_default()) {
            (_, bytes) if name.contains("bytes") => DecimalBytes(bytes as u64).to_string(),
            (Some(count), _) => HumanCount(count).to_string(),
            (None, large @ 1000.0..) => HumanCount(large as u64).to_string(),
            (None, small) => format!("{small:.3}"),
        },
        Value::Object(parts) => {
            let parts =
                parts.iter().map(|(name, value)| format!("{name} {}", readable(name, value)));
            parts.collect::<Vec<_>>().join(", ")
        }
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

#[test]
fn a_run_that_never_returns_is_abandoned_at_its_deadline() {
    let for_ever = || loop {
        thread::park();
    };
    let error = within(Duration::from_millis(10), &OnceLock::new(), for_ever).err().unwrap();
    assert_eq!(error.to_string(), "the run has not ended after 10ms");
    assert!(within(Duration::MAX, &OnceLock::new(), || Ok(Report::default())).is_ok());
}
