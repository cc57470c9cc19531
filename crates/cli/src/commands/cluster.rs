//! `allback status` and `allback events`.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use allback::status::{BankStatus, ClusterStatus, Event, EventKind, JobStatus, Need, Wait};
use allback::{Client, ClientOptions};
use allback_monitor::waits_json;
use allback_protocol::text::{indented, one_line};
use anyhow::Result;
use indicatif::{DecimalBytes, HumanCount};
use serde_json::{Value, json};

use super::explain::suspect_json;
use super::job;
use crate::exit::Exit;
use crate::output::{Output, table};

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Show only this job
    job: Option<String>,
    /// List every worker
    #[arg(long)]
    workers: bool,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct EventsArgs {
    /// Keep printing new events
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn status(args: StatusArgs, out: Output) -> Result<Exit> {
    let client = Client::connect(args.client)?;
    if let Some(name) = args.job {
        let job = job::find(&client, &name)?.status()?;
        let waits = if job.verdict.is_none() { client.waits(job.id)? } else { Vec::new() };
        let mut json = job::to_json(&job);
        json["waits"] = waits_json(&waits);
        let parts = [job::to_text(&job)].into_iter().chain(waits.iter().map(wait_text));
        out.print(json, parts.collect::<Vec<_>>().join("\n\n"))?;
        return Ok(Exit::Success);
    }
    let (cluster, jobs, missing) = client.status_and_jobs()?;
    let mut json = json!(cluster);
    json["jobs"] = jobs.iter().map(job::to_json).collect();
    json["jobs_missing"] = json!(missing);
    let removals = client.membership()?.removals;
    json["removals"] = json!(removals);
    json["waits"] = waits_json(&cluster.waits);
    for (b, bank) in cluster.banks.iter().enumerate() {
        json["banks"][b]["disks_lost"] = bank.disks_lost.iter().map(ToString::to_string).collect();
        for (w, worker) in bank.workers.iter().enumerate() {
            json["banks"][b]["workers"][w]["id"] = worker.id.to_string().into();
            for (n, bar) in worker.barred.iter().enumerate() {
                let job = bar.job.map(|job| job.to_string());
                json["banks"][b]["workers"][w]["barred"][n]["job"] = job.into();
            }
        }
        for (f, fence) in bank.fences.iter().enumerate() {
            json["banks"][b]["fences"][f]["worker"] = fence.worker.to_string().into();
        }
    }
    let mut tables = vec![banks_table(&cluster, &jobs)];
    tables[0].extend(removals.iter().map(|(bank, stage)| format!("\nBank {bank} {stage}.")));
    tables.extend(args.workers.then(|| workers_table(&cluster)));
    tables.extend((jobs.is_empty() && missing.is_empty()).then(|| "No jobs.".into()));
    tables.extend((!jobs.is_empty()).then(|| jobs_table(&jobs)));
    tables.extend(
        missing.iter().map(|it| format!("The jobs of bank {it} cannot be listed just now.")),
    );
    tables.extend(cluster.waits.iter().map(wait_text));
    out.print(json, tables.join("\n\n"))?;
    Ok(Exit::Success)
}

pub fn events(args: EventsArgs, out: Output) -> Result<Exit> {
    for event in Client::connect(args.client)?.events(args.follow) {
        let event = event?;
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(event.unix_ms);
        let time = humantime::format_rfc3339_millis(time);
        out.print(
            event_json(&event),
            format_args!("{time} bank {}: {}", event.bank, indented(&event)),
        )?;
    }
    Ok(Exit::Success)
}

fn wait_text(wait: &Wait) -> String {
    let (what, remedy) = (one_line(wait.what()), one_line(wait.remedy()));
    format!("Waiting for an operator: {what}.\n  To end the wait, {remedy}.")
}

/// A table belongs to no job, so only a job that has asked for a lost one can be named.
fn losses(cluster: &ClusterStatus, jobs: &[JobStatus]) -> String {
    let lost @ 1.. = cluster.banks.iter().map(|bank| bank.tables_lost).sum() else {
        return String::new();
    };
    let mut text = format!("\nTables without any copy on a live worker: {}.", count(lost));
    let copies = cluster.waits.iter().filter(|wait| matches!(wait.need, Need::Copy(..)));
    let waiting = BTreeSet::from_iter(copies.filter_map(|wait| wait.account));
    let names = jobs.iter().filter(|job| waiting.contains(&job.id)).map(|job| one_line(&job.name));
    text += &match Vec::from_iter(names).join(", ") {
        names if names.is_empty() => "\n  No job waits for one so far.".into(),
        names => format!("\n  Jobs that wait for them: {names}."),
    };
    if let disks @ 1.. = cluster.disks_lost().len() {
        text += &format!(
            "\n  Disks that had them: {}. If all are gone for good, and no job is about to go back to a \
             backup, run `allback write-off disks --lost`.",
            count(disks as u64)
        );
    }
    text
}

fn banks_table(cluster: &ClusterStatus, jobs: &[JobStatus]) -> String {
    let row = |bank: &BankStatus| {
        let seats = bank.replicas.iter().filter(|replica| replica.voter);
        let sound = seats.clone().filter(|replica| replica.healthy);
        [
            bank.id.to_string(),
            bank.leader.clone().unwrap_or_default(),
            format!("{}/{}", sound.count(), seats.count()),
            count(bank.workers.len() as u64),
            count(bank.tasks_held),
            count(bank.tasks_surplus),
            count(bank.tables_live),
            DecimalBytes(bank.table_bytes).to_string(),
            count(bank.totals.fenced),
        ]
    };
    let header =
        ["BANK", "LEADER", "VOTING", "WORKERS", "HELD", "SURPLUS", "TABLES", "BYTES", "FENCED"];
    let mut text = table([header.map(Into::into)].into_iter().chain(cluster.banks.iter().map(row)));
    if let short @ 1.. = cluster.banks.iter().map(|bank| bank.tables_short).sum() {
        text += &format!("\nTables that are short of copies: {}.", count(short));
    }
    text += &losses(cluster, jobs);
    let open = cluster.banks.iter().map(|bank| bank.escrows_open).sum();
    let void = cluster.banks.iter().map(|bank| bank.totals.escrows_void).sum();
    if (open, void) != (0, 0) {
        let [open, void] = [open, void].map(count);
        text += &format!("\nEscrows: {open} wait for tables to be saved, and {void} were void.");
    }
    let mut loans = allback::status::TakeBacks::default();
    cluster.banks.iter().for_each(|bank| loans += bank.totals.loans_taken_back);
    if loans != Default::default() {
        let [gone, silent, unready, expired] =
            [loans.gone, loans.silent, loans.unready, loans.expired].map(count);
        text += &format!(
            "\nLoans taken back: {gone} from borrowers that had gone, {silent} from silent ones, \
             {unready} from unready ones, and {expired} that had expired."
        );
    }
    let workers = cluster.banks.iter().flat_map(|bank| &bank.workers);
    if let stuck @ 1.. = workers.map(|worker| u64::from(worker.stuck)).sum() {
        text += &format!("\nSlots of tasks that were stopped and do not return: {}.", count(stuck));
    }
    text.extend(cluster.barred_lines().into_iter().map(|line| format!("\n{}", one_line(line))));
    let replicas = cluster.banks.iter().flat_map(|bank| &bank.replicas);
    for replica in replicas.filter(|replica| replica.is_short_of_room) {
        text += &format!("\nThe disk of the replica at {} is nearly full.", replica.address);
    }
    text.extend(cluster.unreachable.iter().map(|bank| format!("\nBank {bank} does not answer.")));
    text
}

fn workers_table(cluster: &ClusterStatus) -> String {
    let rows = cluster.banks.iter().flat_map(|bank| &bank.workers).map(|worker| {
        [
            worker.id.to_string(),
            worker.host.clone(),
            worker.pid.to_string(),
            count(worker.slots.into()),
            count(worker.tasks),
            count(worker.handles),
            DecimalBytes(worker.usage.memory_bytes).to_string(),
            DecimalBytes(worker.usage.saved_bytes).to_string(),
        ]
    });
    let header = ["WORKER", "HOST", "PID", "SLOTS", "TASKS", "HANDLES", "MEMORY", "SAVED"];
    table([header.map(Into::into)].into_iter().chain(rows))
}

fn jobs_table(jobs: &[JobStatus]) -> String {
    let rows = jobs.iter().map(|job| {
        let (tasks, depth) = (count(job.tally.finished), count(job.tally.max_depth.into()));
        let name = match &job.settings.owner[..] {
            "" => job.name.clone(),
            owner => format!("{} ({owner})", job.name),
        };
        let (unfinished, cost) = (count(job.unfinished), format!("{:.1}", job.slot_seconds));
        let rewinds =
            if job.rewinds > 0 { format!(" (rewinds: {})", job.rewinds) } else { String::new() };
        [name, tasks, unfinished, depth, count(job.results), cost, job::state(job) + &rewinds]
    });
    let head = ["JOB", "TASKS", "UNFINISHED", "DEPTH", "RESULTS", "SLOT-SECONDS", "STATE"];
    table([head.map(Into::into)].into_iter().chain(rows))
}

fn count(n: u64) -> String {
    HumanCount(n).to_string()
}

/// One flat object, whose ids are written as everywhere else.
fn event_json(event: &Event) -> Value {
    let mut json = match &event.kind {
        EventKind::Joined { worker, host, pid } => {
            json!({ "event": "joined", "worker": worker.to_string(), "host": host, "pid": pid })
        }
        EventKind::Left { worker } => json!({ "event": "left", "worker": worker.to_string() }),
        EventKind::Fenced { worker, reason } => {
            json!({ "event": "fenced", "worker": worker.to_string(), "reason": reason })
        }
        EventKind::Reclaimed { worker, tasks, handles, suspect } => {
            let (worker, suspect) = (worker.to_string(), suspect.map(suspect_json));
            json!({
                "event": "reclaimed", "worker": worker, "tasks": tasks, "handles": handles,
                "suspect": suspect,
            })
        }
        EventKind::TableFreed { table } => {
            json!({ "event": "table_freed", "table": table.to_string() })
        }
        EventKind::Outvoted { job, name, host } => {
            json!({ "event": "outvoted", "job": job.to_string(), "name": name, "host": host })
        }
        EventKind::CleanupFailed { error } => json!({ "event": "cleanup_failed", "error": error }),
        EventKind::Removal { bank, stage } => {
            json!({ "event": "removal", "removed": bank, "stage": stage })
        }
        EventKind::Verdict { job, name, verdict } => {
            let mut json = json!({ "event": "verdict", "job": job.to_string(), "name": name });
            job::add_verdict(&mut json, verdict);
            json
        }
    };
    json["bank"] = json!(event.bank);
    json["seq"] = event.seq.into();
    json["unix_ms"] = event.unix_ms.into();
    json
}
