//! `allback retire` and `allback write-off`.

use std::thread;
use std::time::{Duration, Instant};

use allback::membership::{Removal, WrittenOff};
use allback::{BankId, Client, ClientOptions, DiskId, Name, TableId};
use allback_protocol::text::one_line;
use allback_protocol::wait::Need;
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;

use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::{Output, note};

/// How often a removal that takes long says what may be holding it up.
const REMIND_EVERY: Duration = Duration::from_secs(10);
/// Two banks may differ by so much in when they have missed a third.
const BRIEF_WAIT: Duration = Duration::from_secs(2);
/// A worker that only restarts is back sooner than this.
const RESTART: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct RetireArgs {
    /// The bank's number
    bank: u16,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Subcommand)]
pub enum WriteOff {
    /// Go on without a bank that is lost. Its own jobs and pins are lost, and other jobs that had work there fail
    Bank {
        /// The bank's number
        bank: u16,
        // Gains: up to 11 minutes, if no second bank misses this one. Off, since replicas that run on behind a
        // cut would confirm jobs that then vanish. Pass it once you have seen them stop. See journal/written-off-banks.md.
        /// Do not wait until the bank would have stopped answering by itself
        #[arg(long)]
        replicas_are_stopped: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Stop waiting for workers' disks. Tasks that read a table that was only there fail
    Disks {
        /// Their ids, as `allback status` gives them
        #[arg(required_unless_present = "lost", value_parser = disk_id)]
        disks: Vec<DiskId>,
        /// Every disk that has no live worker, and had a table of which no copy is left
        #[arg(long, conflicts_with = "disks")]
        lost: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Stop waiting for tables of which no copy is left. Tasks that read them fail
    Tables {
        /// Their ids, as in 1.42
        #[arg(required = true, value_parser = table_id)]
        tables: Vec<TableId>,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Drop the clean-ups that wait for a type which no worker has. Their objects are left behind
    CleanUps {
        /// The type's fingerprint, as `allback status` gives it
        #[arg(value_parser = fingerprint)]
        fingerprint: u64,
        #[command(flatten)]
        client: ClientOptions,
    },
}

pub fn retire(RetireArgs { bank, client }: RetireArgs, out: Output) -> Result<Exit> {
    let bank = BankId(bank);
    with_client(client, move |client| {
        client.retire_bank(bank)?;
        let stage = follow(client, bank)?;
        ensure!(stage == Removal::Retired, "bank {bank} {stage}, so it cannot be retired");
        report(bank, stage, &[], out)
    })
}

pub fn write_off(what: WriteOff, out: Output) -> Result<Exit> {
    let mut lost = WrittenOff::default();
    let client = match what {
        WriteOff::Bank { bank, replicas_are_stopped, client } => {
            return with_client(client, move |client| {
                write_off_bank(BankId(bank), replicas_are_stopped, client, out)
            });
        }
        WriteOff::CleanUps { fingerprint, client } => {
            return with_client(client, move |client| write_off_cleanups(fingerprint, client, out));
        }
        WriteOff::Disks { lost: true, client, .. } => {
            return with_client(client, move |client| write_off_lost_disks(client, out));
        }
        WriteOff::Disks { disks, client, .. } => {
            lost.disks.extend(disks);
            client
        }
        WriteOff::Tables { tables, client } => {
            lost.tables.extend(tables);
            client
        }
    };
    with_client(client, move |client| write_off_bytes(&lost, client, out))
}

fn write_off_lost_disks(client: &Client, out: Output) -> Result<Exit> {
    let look = || {
        let cluster = client.status()?;
        // Its workers may be alive, and the tables whose home it is would be left out.
        if let Some(bank) = cluster.unreachable.first() {
            bail!("bank {bank} does not answer, so nobody can tell which disks are lost");
        }
        Ok(cluster.disks_lost())
    };
    let before = look()?;
    thread::sleep(RESTART);
    let disks = &before & &look()?;
    ensure!(
        !disks.is_empty(),
        "there is nothing to write off: no table without a copy has waited {RESTART:?} for a disk"
    );
    write_off_bytes(&WrittenOff { disks, ..WrittenOff::default() }, client, out)
}

fn write_off_bytes(named: &WrittenOff, client: &Client, out: Output) -> Result<Exit> {
    let names = |ids: &WrittenOff| {
        let disks = ids.disks.iter().map(DiskId::to_string);
        Vec::from_iter(disks.chain(ids.tables.iter().map(TableId::to_string)))
    };
    let unknown = client.unrecorded(named.clone())?;
    let lost = WrittenOff {
        disks: &named.disks - &unknown.disks,
        tables: &named.tables - &unknown.tables,
    };
    let (known, unknown) = (names(&lost), names(&unknown));
    if !known.is_empty() {
        client.write_off(lost)?;
    }
    ensure!(
        unknown.is_empty(),
        "there is nothing to write off under {}: no open table has such an id, or a copy on such a disk. \
         `allback status` names what readers wait for{}",
        unknown.join(", "),
        if known.is_empty() { "" } else { ". The others are written off" },
    );
    out.print(json!({ "written_off": known }), format_args!("Wrote off {}.", known.join(", ")))?;
    Ok(Exit::Success)
}

fn write_off_bank(bank: BankId, is_stopped: bool, client: &Client, out: Output) -> Result<Exit> {
    client.wait_until_missed(bank)?;
    // A mistyped number must not cost a healthy bank its work.
    ensure!(
        bank == BankId::FIRST || !client.bank_answers(bank)?,
        "bank {bank} answers, so it is not lost: run `allback retire {bank}`, or stop it first"
    );
    if is_stopped {
        client.write_off_stopped_bank(bank)?;
    } else {
        let mut waits = client.status()?.waits.into_iter().filter(|wait| wait.bank == bank);
        if let Some(wait) = waits.find(|wait| matches!(wait.need, Need::SameRelease(_))) {
            bail!("it is not lost: {wait}");
        }
        let wait = client.bank_may_serve_for(bank)?;
        if wait > BRIEF_WAIT {
            note(format_args!(
                "Waiting {} s or more, since bank {bank} may still answer for jobs behind a cut. If none of its \
                 replicas runs, press Ctrl-C and run `allback write-off bank {bank} --replicas-are-stopped`.",
                wait.as_secs(),
            ));
        }
        client.write_off_bank(bank)?;
    }
    report(bank, follow(client, bank)?, &client.lost_with(bank)?, out)
}

fn write_off_cleanups(fingerprint: u64, client: &Client, out: Output) -> Result<Exit> {
    let name = format!("{fingerprint:016x}");
    let mut needs = client.status()?.waits.into_iter().map(|wait| wait.need);
    ensure!(
        needs.any(|need| matches!(need, Need::Worker(tasks) if tasks.fingerprint == name)),
        "nothing waits for a worker with the type {name}: see `allback status`"
    );
    client.write_off_cleanups(fingerprint)?;
    let text =
        format!("Wrote off the clean-ups of type {name}. Any task of a job goes on waiting.");
    out.print(json!({ "written_off": [name] }), text)?;
    Ok(Exit::Success)
}

/// Waits until the removal is complete, and meanwhile says how far it is and what it may wait for.
fn follow(client: &Client, bank: BankId) -> Result<Removal> {
    let (mut told, mut told_at) = (None, Instant::now());
    let last = client.follow_removal(bank, |stage| {
        if told.replace(stage) != Some(stage) {
            note(format_args!("Bank {bank} {stage}."));
        } else if told_at.elapsed() > REMIND_EVERY {
            let waits = client.status().into_iter().flat_map(|cluster| cluster.waits);
            waits.filter(|wait| wait.account.is_none()).for_each(note);
        } else {
            return;
        }
        told_at = Instant::now();
    })?;
    last.context("the first bank has forgotten the order")
}

fn report(bank: BankId, stage: Removal, lost: &[Name], out: Output) -> Result<Exit> {
    let mut text =
        format!("Bank {bank} {stage}. Its replicas and their folders are no longer needed.");
    let (mut jobs, mut pins) = (Vec::new(), Vec::new());
    for name in lost {
        text += &format!("\nLost with it: {}", one_line(name));
        match name {
            Name::Job(name) => jobs.push(name),
            Name::Pin(name) => pins.push(name),
        }
    }
    if stage.is_loss() {
        text += "\nAny job or pin that it took after it was last in touch with bank 0 is lost, and not listed.";
    }
    out.print(json!({ "bank": bank, "stage": stage, "lost_jobs": jobs, "lost_pins": pins }), text)?;
    Ok(Exit::Success)
}

fn disk_id(text: &str) -> Result<DiskId, &'static str> {
    let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
    id.map(DiskId).ok_or("a disk's id has 16 hexadecimal digits")
}

fn fingerprint(text: &str) -> Result<u64, &'static str> {
    disk_id(text).map(|id| id.0).or(Err("a fingerprint has 16 hexadecimal digits"))
}

fn table_id(text: &str) -> Result<TableId, &'static str> {
    TableId::parse(text).ok_or("a table's id looks like 1.42")
}
