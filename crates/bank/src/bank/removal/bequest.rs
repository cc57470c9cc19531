//! A retiring bank hands its jobs and pins to the first.
//!
//! A job's results and lemmas may be gigabytes, so they go ahead in pieces, and count only once its record
//! has come. That of a running job comes with its account. If the bank is lost half way, each job has then
//! either moved whole or is lost whole.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::limits::{PAGE_BYTES, result_bytes};
use allback_protocol::membership::Removal;
use allback_protocol::names::Name;
use allback_protocol::task::Output;
use allback_protocol::{BankId, JobId, codec};
use serde::{Deserialize, Serialize};

use super::RemovalMessage;
use crate::Bank;
use crate::bank::deferred::{Budget, Deferred};
use crate::bank::early_results::RunId;
use crate::bank::homes::deleted::{Deletion, Forgotten};
use crate::bank::job_part::Has;
use crate::bank::jobs::{Bulk, Job};
use crate::bank::offers::Offers;
use crate::bank::pins::Pin;
use crate::bank::task::Task;
use crate::bank::task_report::TaskReport;

/// One piece has at most so many shares.
const PIECE_SHARES: usize = 10_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Bequests {
    /// At the retiring bank: the job whose turn it is, or was last.
    leaving: Option<Leaving>,
    /// At the first bank: what has come ahead of each record.
    arriving: BTreeMap<JobId, Bulk>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Leaving {
    job: JobId,
    bulk: Bulk,
    /// How many of its results, and of the pages of its lemmas, have been sent.
    outputs: u64,
    pages: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::bank) enum Piece {
    Pin(String, Pin),
    Parked(Task),
    EarlyResults(RunId, Box<TaskReport>),
    Outputs(JobId, Vec<Output>),
    Offers(JobId, Offers),
    Tables(JobId, Vec<Share>),
    Lemmas(JobId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// That of a job with a verdict, which has no account any more.
    Record(JobId, Record),
    Deleted(Vec<Deletion>),
    Forgotten(Forgotten),
}

/// A job without its bulk, and how long it has run. The successor's clock is another.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::bank) struct Record {
    job: Box<Job>,
    age_ms: u64,
}

impl Piece {
    pub fn shares(&self) -> Vec<&Share> {
        match self {
            Piece::Pin(_, pin) => vec![&pin.share],
            Piece::Parked(task) => task.shares().collect(),
            Piece::EarlyResults(_, report) => report.shares().collect(),
            Piece::Offers(_, offers) => offers.shares().collect(),
            Piece::Tables(_, tables) => tables.iter().collect(),
            Piece::Outputs(..)
            | Piece::Lemmas(..)
            | Piece::Record(..)
            | Piece::Deleted(_)
            | Piece::Forgotten(_) => Vec::new(),
        }
    }
}

impl Bequests {
    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        let all = self.leaving.iter().map(|it| &it.bulk).chain(self.arriving.values());
        all.flat_map(|bulk| bulk.tables.values().chain(bulk.offers.shares()))
    }
}

/// Sends as many pieces as `budget` allows, and says whether only the records of running jobs are left.
pub(super) fn send(bank: &mut Bank, budget: &mut Budget) -> bool {
    while !budget.is_spent() {
        if let Some(piece) = next_piece(bank) {
            budget.spend(1 + piece.shares().len(), codec::encode(&piece).len());
            bank.tell_first_bank(RemovalMessage::Piece(piece.into()));
            continue;
        }
        let last = bank.removals.bequests.leaving.as_ref().map(|it| it.job);
        let mut later = bank.jobs.from(last).map(|(job, _)| job).filter(|&job| Some(job) > last);
        let Some(job) = later.next() else { return true };
        drop(later);
        let mut bulk = Bulk::default();
        bank.jobs.swap_bulk(job, &mut bulk);
        bank.removals.bequests.leaving = Some(Leaving { job, bulk, outputs: 0, pages: 0 });
    }
    false
}

fn next_piece(bank: &mut Bank) -> Option<Piece> {
    if let Some(deletions) = bank.jobs.deleted.take(|_| true) {
        return Some(Piece::Deleted(deletions));
    } else if let Some(forgotten) = std::mem::take(&mut bank.jobs.forgotten).if_any() {
        return Some(Piece::Forgotten(forgotten));
    } else if let Some((name, pin)) = bank.pins.pop() {
        return Some(Piece::Pin(name, Pin { inherited: Some((bank.id, pin.position)), ..pin }));
    } else if let Some(task) =
        bank.queues.set_aside.parked().find_map(|(_, it)| it.pop_next(&mut bank.parts))
    {
        return Some(Piece::Parked(task));
    } else if let Some(&job) = bank.parts.jobs_with(Has::EarlyResults).first()
        && let Some((run, report)) =
            bank.parts.change(job, |part| part.early_results.pop(&mut bank.jobs.files))
    {
        return Some(Piece::EarlyResults(run, report.into()));
    }
    let &mut Leaving { job, ref mut bulk, ref mut outputs, ref mut pages } =
        bank.removals.bequests.leaving.as_mut()?;
    let (mut page, mut bytes) = (Vec::new(), 0);
    for output in bank.jobs.files.since(job, &bulk.outputs, *outputs) {
        bytes += result_bytes(&output.payload, output.tables.len());
        page.push(output);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    if !page.is_empty() {
        *outputs += page.len() as u64;
        return Some(Piece::Outputs(job, page));
    } else if let Some(page) = bank.lemmas.page(job, *pages) {
        *pages += 1;
        return Some(Piece::Lemmas(job, page));
    } else if let Some(offers) = bulk.offers.pop() {
        return Some(Piece::Offers(job, offers));
    }
    // Only a job with a verdict has lemmas by now, and only readers want their tables, as they do those of results.
    let spare = bank.lemmas.forget(job).flat_map(|it| bulk.tables.insert(it.account(), it));
    let mut tables = Vec::from_iter(spare);
    tables.extend(std::iter::from_fn(|| Some(bulk.tables.pop_first()?.1)).take(PIECE_SHARES));
    if !tables.is_empty() {
        return Some(Piece::Tables(job, tables));
    }
    bank.jobs.verdict(job)?;
    Some(Piece::Record(job, take_record(bank, job)?))
}

pub(super) fn take_record(bank: &mut Bank, job: JobId) -> Option<Record> {
    bank.jobs
        .take(job)
        .map(|job| Record { age_ms: job.age_ms(bank.clock.now_ms()), job: job.into() })
}

/// At the first bank.
pub(super) fn accept(bank: &mut Bank, piece: Piece) {
    let arriving = &mut bank.removals.bequests.arriving;
    match piece {
        Piece::Pin(name, pin) => {
            bank.names.add(bank.id, Name::Pin(name.clone()));
            bank.pins.pin(name, Pin { position: bank.position, ..pin }, &mut bank.ledger);
        }
        Piece::Parked(task) if bank.cancelled.covers(&task.label()) => bank.drop_task(task),
        Piece::Parked(task) => bank.queues.set_aside.park(&mut bank.parts, task),
        // No word of its run's end can come from such a bank.
        Piece::EarlyResults((worker, _), report) if bank.directory.is_lost(worker.bank) => {
            bank.deferred.add([Deferred::Undo(*report)])
        }
        Piece::EarlyResults(run, report) => {
            let Bank { parts, rules, ledger, jobs, .. } = bank;
            parts.add_early_results(run, *report, false, rules, ledger, &mut jobs.files)
        }
        Piece::Outputs(job, more) => {
            let outputs = &mut arriving.entry(job).or_default().outputs;
            // Only the last piece stays in memory.
            if outputs.len() > 0 {
                bank.jobs.files.take(job, outputs, &bank.rules);
            }
            outputs.extend(more);
        }
        Piece::Offers(job, offers) => arriving.entry(job).or_default().offers.append(offers),
        Piece::Tables(job, tables) => {
            let kept = &mut arriving.entry(job).or_default().tables;
            let spare = tables.into_iter().flat_map(|share| kept.insert(share.account(), share));
            spare.for_each(|share| bank.ledger.give_back(share));
        }
        Piece::Lemmas(job, page) => {
            arriving.entry(job).or_default();
            bank.lemmas.adopt_page(job, page);
        }
        Piece::Forgotten(forgotten) => bank.jobs.forgotten.adopt(forgotten),
        Piece::Deleted(deletions) => bank.jobs.deleted.adopt(deletions),
        Piece::Record(job, record) => accept_record(bank, job, record),
    }
}

pub(super) fn accept_record(bank: &mut Bank, id: JobId, Record { job, age_ms }: Record) {
    // A suspended job shares its name with one that has failed to replace it.
    if job.is_shown() && bank.jobs.named(job.name()).is_none() {
        bank.names.add(bank.id, Name::Job(job.name().into()));
    }
    bank.jobs.adopt(id, *job);
    bank.jobs.swap_bulk(id, &mut bank.removals.bequests.arriving.remove(&id).unwrap_or_default());
    bank.jobs.make_room(id, &bank.rules);
    bank.jobs.start_clock(id, bank.clock.now_ms(), age_ms);
    crate::bank::settings::adopt(bank, id);
    crate::bank::rewind::adopt(bank, id);
}

/// At the first bank, which answers for the names and jobs of `from` after this.
pub(super) fn inherit(bank: &mut Bank, from: BankId, stage: Removal) {
    bank.names.inherit(from, stage.is_loss());
    crate::bank::rewind::stand_ins::forget(bank, from);
    if !stage.is_loss() {
        return;
    }
    for (job, bulk) in bank.removals.bequests.arriving.extract_if(.., |job, _| job.home() == from) {
        bank.jobs.files.forget(job, &bulk.outputs);
        let shares = bulk.tables.into_values().chain(bulk.offers.into_shares());
        bank.deferred.give_back(shares.chain(bank.lemmas.forget(job)));
    }
    // The other banks cannot tell which jobs have arrived, and drop what they have of any.
    let arrived = bank.jobs.from(Some(JobId::new(from, 0))).map(|(job, _)| job);
    for job in Vec::from_iter(arrived.take_while(|job| job.home() == from)) {
        let reason = format!("its home was lost with bank {from}, which was written off");
        crate::bank::rewind::lose(bank, job, reason);
    }
}
