//! `allback demo`: a search that loses a worker and a bank leader on its way.

use std::sync::mpsc::{self, Receiver};
use std::thread;

use allback::Client;
use allback::status::{Event, EventKind, JobStatus};
use allback_workloads::{Bench, Observer, Report, Search, Workload, meter};
use anyhow::Result;
use indicatif::{DecimalBytes, HumanCount};

use super::bench;
use crate::exit::Exit;
use crate::interrupt::Interrupts;
use crate::local::{self, Cluster, Owner, Size};
use crate::output::{self, Output, note};
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Args {
    /// The seed of the search [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

pub fn run(args: Args, out: Output) -> Result<Exit> {
    let mut interrupts = Interrupts::catch()?;
    note("Starting 2 banks of 3 replicas and 8 workers, a process each, with TLS and fsync.");
    let size = Size { workers: Some(8), banks: Some(2), replicas: Some(3) };
    let owner = Owner::claim(None, local::Options { size, tls: true, ..Default::default() })?;
    let (cluster, seed) = (owner.cluster(), args.seed.unwrap_or_else(bench::new_seed));
    let Some(report) = interrupts.race(move || search(&cluster, seed))? else {
        return Ok(Exit::Interrupted);
    };
    drop(owner);
    out.print(&report, describe(&report))?;
    Ok(bench::exit_for(&report))
}

const TASKS: u64 = 300_000;
const DEPTH: u32 = 50_000;
const TABLES: u64 = 60;

fn search(cluster: &Cluster, seed: u64) -> Result<Report> {
    let client = cluster.start()?;
    let (tasks, depth) = (HumanCount(TASKS), HumanCount(DEPTH.into()));
    note(format_args!(
        "Searching {tasks} tasks that share {TABLES} tables, for a proof {depth} deep."
    ));
    let workload = Workload::Search(Search {
        backups: Default::default(),
        tasks: TASKS,
        depth: Some(DEPTH),
        task_ms: 0.0,
        tables: Some(TABLES),
        table_bytes: "100KB..2MB".parse().expect("it is a range"),
        // Each hop to another node waits for a disk, and the demo must be short on a slow one too.
        keyed_percent: 12,
        needle: true,
        blocking: false,
        spin: false,
        shuffle: false,
    });
    let (progress, events) = (Progress::of(TASKS), follow_events(client.clone()));
    let mut show = Show { cluster, client: &client, progress, events, next: Fault::Worker };
    let mut report = Bench::run(&workload, seed, &client, &mut show)?;
    report.figure("workers_killed", u64::from(show.next > Fault::Worker));
    report.figure("leaders_killed", u64::from(show.next > Fault::Leader));
    report.figure("runs", meter::read(&cluster.dir)?.unwrap_or_default().runs);
    Ok(report)
}

/// Kills as the search gets deeper, and tells what the cluster does about it.
struct Show<'a> {
    cluster: &'a Cluster,
    client: &'a Client,
    progress: Progress,
    events: Receiver<Event>,
    next: Fault,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Fault {
    Worker,
    Leader,
    None,
}

impl Observer for Show<'_> {
    fn submitting(&mut self, _: &str, _: u64) {}

    fn running(&mut self, job: &JobStatus, tasks: u64, tables_live: u64) {
        self.progress.update(tasks, bench::details(job, tables_live));
        let depth = job.tally.max_depth;
        match self.next {
            Fault::Worker if depth > DEPTH / 5 => {
                if let Some(node) = self.cluster.kill_worker() {
                    self.tell(format!("Killed {} with SIGKILL.", node.name));
                    self.next = Fault::Leader;
                }
            }
            Fault::Leader if depth > DEPTH / 2 => {
                let status = self.client.status().ok();
                if let Some(node) = status.and_then(|status| self.cluster.kill_leader(&status)) {
                    self.tell(format!("Killed the leader of bank {} with SIGKILL.", node.bank));
                    self.next = Fault::None;
                }
            }
            _ => {}
        }
        for event in self.events.try_iter() {
            if matches!(event.kind, EventKind::Fenced { .. } | EventKind::Reclaimed { .. }) {
                self.tell(format!("  bank {}: {event}", event.bank));
            }
        }
    }

    fn ended(&mut self) {}
}

impl Show<'_> {
    fn tell(&self, line: String) {
        self.progress.above(|| note(line));
    }
}

fn follow_events(client: Client) -> Receiver<Event> {
    let (sender, events) = mpsc::channel();
    thread::spawn(move || {
        client.events(true).map_while(Result::ok).try_for_each(|e| sender.send(e).ok())
    });
    events
}

fn describe(report: &Report) -> String {
    let count = |n: u64| HumanCount(n).to_string();
    let figure = |name| report.figures[name].as_u64().unwrap_or(0);
    let check = match report.correct {
        true => "the count and the checksum are those of a plain run".into(),
        false => format!("WRONG: {}", report.problems.join("; ")),
    };
    let reruns = count(figure("runs").saturating_sub(report.tasks));
    let requeued = match report.tasks_requeued {
        1 => "1 task".into(),
        tasks => format!("{} tasks", count(tasks)),
    };
    let freed = report.tables_created.saturating_sub(report.tables_live);
    let (created, peak) = (report.tables_created, DecimalBytes(report.peak_table_bytes));
    let rows = [
        ("verdict", format!("{} after {:.1} s", report.verdict, report.seconds)),
        ("tasks", format!("{}: {check}", count(report.tasks))),
        ("proofs", format!("{}, at depth {}", figure("proofs"), count(report.max_depth))),
        ("reruns", format!("{reruns}, with {requeued} taken back from the killed worker")),
        ("tables", format!("{freed} of {created} freed, at most {peak} live at once")),
    ];
    output::table(rows.map(|(name, value)| [name.into(), value]))
}
