//! Lets a **protected** job go back to a backup, and stay one job to its clients.
//!
//! A client [resumes](super::resume) the backup as an **understudy**, which has no name and which nobody sees. The entry that
//! makes it whole also gives it the job's name and ids, and cancels the job's old account. Until then the job is untouched, so
//! a client that dies leaves nothing to repair. No result can be read before the verdict, so none is ever taken back.
//!
//! A job that would fail for a write-off is **stranded** instead: its tasks are dropped, but it has no verdict until it is
//! cancelled. The first bank keeps a **stand-in** for those of other homes, and strands that if the home is the bank that is
//! lost. So a verdict is shown only once the stand-in is gone, or it could be undone.
//!
//! No task waits for a lost table that only a result refers to. So a job with such tables is **unconfirmed** when its account
//! closes, and can still go back, until a client has found them all. `journal/rewinds.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::commit::{Refusal, Request};
use allback_protocol::message::Lane;
use allback_protocol::names::Name;
use allback_protocol::resumption::{Head, Progress};
use allback_protocol::status::{Need, Verdict};
use allback_protocol::suspension::{self, records};
use allback_protocol::{BankId, JobId, TableId};
use serde::{Deserialize, Serialize};

use super::channel::Item;
use super::jobs::protection::{Protection, Role};
use super::jobs::{FirstTask, Job};
use super::{Bank, homes};

/// About what a stand-in takes besides its first task.
const STAND_IN_BYTES: usize = 1024;
const MAX_TROUBLE_BYTES: usize = 500;
const PAGE_TABLES: usize = 10_000;

/// At the first bank: the jobs that could go on without their homes, by home and name.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StandIns(BTreeMap<(BankId, String), Box<StandIn>>);

/// Enough of a job for clients to wait for it, and to rewind it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StandIn {
    record: records::Job,
    /// With the job's present id among the former.
    protection: Protection,
}

/// What a job's home and the first bank tell each other, in the lane for credit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The stand-in for the sender's job of this name, or that it has none for now.
    StandIn(String, Option<Box<StandIn>>),
    /// That job, which has this id, will never go back again.
    Withdraw(String, JobId),
    /// The answer to that.
    Withdrawn(JobId),
}

impl Message {
    pub(super) fn handle(self, bank: &mut Bank, from: BankId) {
        match self {
            Message::StandIn(name, stand_in) => bank.stand_ins.hear(from, name, stand_in),
            Message::Withdraw(name, id) => {
                bank.stand_ins.hear(from, name, None);
                Message::Withdrawn(id).send(bank, from);
            }
            Message::Withdrawn(id) => note_withdrawal(bank, id),
        }
    }

    fn send(self, bank: &mut Bank, to: BankId) {
        bank.channels.with(to).push(Lane::Credit, &Item::Rewind(self));
        bank.channels.is_credit_urgent = true;
    }
}

impl StandIns {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.values().map(|it| STAND_IN_BYTES + it.record.first_task.payload.len()).sum()
    }

    fn hear(&mut self, home: BankId, name: String, stand_in: Option<Box<StandIn>>) {
        match stand_in {
            Some(stand_in) => self.0.insert((home, name), stand_in),
            None => self.0.remove(&(home, name)),
        };
    }

    /// A bank has retired, and its jobs are here.
    pub(super) fn forget(&mut self, home: BankId) {
        self.0.retain(|(at, _), _| *at != home);
    }
}

/// Addresses a client's request to the id that its job has now. Refuses what a rewind would undo.
pub(super) fn redirect(bank: &Bank, request: &mut Request) -> Result<(), Refusal> {
    use Request::{Cancel, Delete, KeepOutput, Retry, SetProgram, Suspend, Update};
    let is_change = matches!(request, Retry(_) | Update(..) | SetProgram { .. });
    let is_cut = matches!(
        request,
        Suspend(_, suspension::Order::Cut { .. } | suspension::Order::End { .. })
    );
    if let Cancel(id)
    | Delete(id)
    | Retry(id)
    | Update(id, _)
    | Suspend(id, _)
    | SetProgram { job: id, .. }
    | KeepOutput { job: id, .. } = request
    {
        *id = bank.jobs.current(*id);
        if let Some(it) = bank.jobs.get(*id).and_then(Job::protection)
            && (is_change && it.understudy.is_some()
                || (is_change || is_cut) && matches!(it.role, Role::Stranded | Role::Unconfirmed))
        {
            return Err(Refusal::Rewinding);
        }
    }
    Ok(())
}

/// Withholds a job's results from now on, unless it has ended or is protected already.
pub(super) fn protect(bank: &mut Bank, id: JobId) -> Result<Progress, Refusal> {
    let id = bank.jobs.current(id);
    let job = bank.jobs.get(id).ok_or_else(|| homes::why_missing(bank, id))?;
    if job.protection().is_none() && job.fate().is_none() {
        bank.jobs.protect(id, Protection::new(id, bank));
    }
    Ok(Progress::Whole(id))
}

/// The same for a job that is being resumed from this `copy`.
pub(super) fn protect_resumed(bank: &mut Bank, id: JobId, copy: u64) {
    let protection = Protection::new(id, bank);
    bank.jobs.protect(id, Protection { first_copy: Some(copy), has_backup: true, ..protection });
}

/// A client has written a copy, which it began in this `era`.
pub(super) fn note_backup(bank: &mut Bank, id: JobId, era: u64) -> Progress {
    let id = bank.jobs.current(id);
    if let Some(protection) = bank.jobs.protection_mut(id).filter(|it| it.era == era) {
        (protection.has_backup, protection.trouble) = (true, None);
        if protection.role == Role::Leading {
            bank.loads.release_hold(id);
        }
        tell_first_bank(bank, id);
    }
    Progress::Whole(id)
}

/// A client has failed at a backup or a rewind.
pub(super) fn note_trouble(bank: &mut Bank, id: JobId, trouble: &str) -> Progress {
    let id = bank.jobs.current(id);
    if let Some(protection) = bank.jobs.protection_mut(id) {
        protection.trouble = Some(trouble[..trouble.floor_char_boundary(MAX_TROUBLE_BYTES)].into());
    }
    Progress::Whole(id)
}

/// What the protected jobs of this home need of an operator.
pub(crate) fn needs(bank: &Bank) -> impl Iterator<Item = (JobId, Need)> {
    bank.jobs.protected().filter(|(_, job)| job.may_rewind()).flat_map(|(id, job)| {
        let trouble = job.protection().and_then(|it| it.trouble.clone()).map(Need::Backup);
        let client = match job.role() {
            Role::Stranded => Some(Need::Rewind),
            Role::Unconfirmed => Some(Need::Confirmation),
            _ => None,
        };
        client.into_iter().chain(trouble).map(move |it| (id, it))
    })
}

/// A job has been given a program, which its backups lack.
pub(super) fn begin_era(bank: &mut Bank, id: JobId) {
    let era = Protection::new(id, bank).era;
    if let Some(protection) = bank.jobs.protection_mut(id) {
        (protection.era, protection.first_copy, protection.has_backup) = (era, None, false);
        tell_first_bank(bank, id);
    }
}

/// What is in the way of an understudy for the job that had the id `old`, or how far the call's own has come.
pub(super) fn look(bank: &Bank, old: JobId, head: &Head) -> Result<Progress, Refusal> {
    let id = bank.jobs.current(old);
    let job = bank.jobs.get(id).ok_or_else(|| homes::why_missing(bank, old))?;
    if id != old || !job.may_rewind() {
        return Ok(Progress::Whole(id));
    } else if job.name() != head.job.name || !job.has_backup(head.copy, &head.job) {
        return Err(Refusal::NotItsBackup);
    }
    let understudy = job.protection().and_then(|it| it.understudy);
    Ok(understudy
        .map_or(Progress::Absent, |it| bank.loads.turn(it, head.call, bank.clock.now_ms())))
}

/// Gives the `record` of an understudy what its job must not forget. Says no if the job has ended instead.
pub(super) fn prepare(bank: &mut Bank, id: JobId, record: &mut records::Job) -> bool {
    let now = bank.jobs.get(id).expect("it was looked at").record(bank.clock.now_ms());
    if now.settings.deadline_unix_ms.is_some_and(|at| at <= bank.wall_ms()) {
        let reason = "it had lost work or tables, and its deadline passed before it could go back";
        reveal(bank, id, Some(Verdict::Failed { reason: reason.into() }));
        return false;
    }
    dismiss_understudy(bank, id);
    (record.settings, record.rewinds) = (now.settings, now.rewinds.saturating_add(1));
    record.slot_us = record.slot_us.max(now.slot_us);
    true
}

/// Hides a job that has just been opened, until it takes the place of the `leading` one.
pub(super) fn cast(bank: &mut Bank, understudy: JobId, leading: JobId) {
    let protection = Protection::new(understudy, bank);
    bank.jobs.protect(understudy, Protection { role: Role::Understudy(leading), ..protection });
    bank.jobs.protection_mut(leading).expect("it may rewind").understudy = Some(understudy);
}

/// A resumed job has had all of its pages. If it is an understudy, it takes over.
pub(super) fn take_over(bank: &mut Bank, id: JobId) {
    if let Some(Role::Understudy(old)) = bank.jobs.get(id).map(Job::role) {
        bank.jobs.swap(old, id);
        crate::bank::windows::announce_rewind(bank);
        bank.loads.release_hold(old);
        bank.end_early(old, Verdict::Cancelled);
        forget_if_unseen(bank, old);
    }
    tell_first_bank(bank, id);
}

/// Ends a job in suspense, with this `verdict` or else with the one that it has hidden.
pub(super) fn reveal(bank: &mut Bank, id: JobId, verdict: Option<Verdict>) {
    if bank.jobs.get(id).is_some_and(Job::is_in_suspense) {
        bank.jobs.reveal(id, verdict).into_iter().for_each(|it| bank.events.push(it));
        note_fate(bank, id);
    }
}

/// It has been decided how a job's account ends.
pub(super) fn note_fate(bank: &mut Bank, id: JobId) {
    bank.loads.release_hold(id);
    let Some(job) = bank.jobs.get(id).filter(|it| it.protection().is_some()) else { return };
    match job.role() {
        Role::Leading => {
            dismiss_understudy(bank, id);
            tell_first_bank(bank, id);
        }
        Role::Understudy(leading) => {
            let trouble = job.fate().and_then(Verdict::reason).map(String::from);
            let protection = bank.jobs.protection_mut(leading);
            if let Some(it) = protection.filter(|it| it.understudy == Some(id)) {
                (it.understudy, it.trouble) = (None, trouble);
            }
        }
        Role::Unconfirmed | Role::Stranded | Role::Replaced => {}
    }
}

/// A job's account is about to close.
pub(super) fn withhold_verdict(bank: &mut Bank, id: JobId) {
    let runs = bank.jobs.get(id).is_some_and(|it| it.may_rewind() && it.role() == Role::Leading);
    if runs
        && !tables_of(bank, id, None).is_empty()
        && let Some(protection) = bank.jobs.protection_mut(id).filter(|it| it.has_backup)
    {
        protection.role = Role::Unconfirmed;
    }
}

/// A page of the tables that a job keeps until it is deleted.
pub(crate) fn tables_of(bank: &Bank, id: JobId, after: Option<TableId>) -> Vec<TableId> {
    let Some(job) = bank.jobs.get(id) else { return Vec::new() };
    let ((results, offers), rest) = (job.tables(), (after.map_or(Unbounded, Excluded), Unbounded));
    let lemmas = bank.lemmas.tables_of(id).filter(|_| job.keeps_lemmas());
    let pages = lemmas.into_iter().chain([results]).flat_map(|it| it.range(rest).take(PAGE_TABLES));
    let all = pages.map(|(&table, _)| table).chain(offers.filter(|&it| Some(it) > after));
    BTreeSet::from_iter(all).into_iter().take(PAGE_TABLES).collect()
}

/// A client has found the tables of a job.
pub(super) fn confirm(bank: &mut Bank, id: JobId) {
    if bank.jobs.get(id).is_some_and(|it| it.role() == Role::Unconfirmed) {
        reveal(bank, id, None);
    }
}

/// No client would delete a job that it cannot see.
pub(super) fn forget_if_unseen(bank: &mut Bank, id: JobId) {
    if bank.jobs.get(id).is_some_and(|it| !it.is_shown() && it.verdict().is_some()) {
        bank.delete(id).expect("it has a verdict");
    }
}

/// Ends a job that has lost something to a write-off. It fails for this `reason`, unless it can go back.
pub(super) fn lose(bank: &mut Bank, id: JobId, reason: String) {
    if !strand(bank, id) {
        bank.end_early(id, Verdict::Failed { reason });
    }
}

/// Stops a job until it has gone back, if it can.
pub(super) fn strand(bank: &mut Bank, id: JobId) -> bool {
    let may_rewind = bank.jobs.get(id).is_some_and(Job::may_rewind);
    let protection = bank.jobs.protection_mut(id).filter(|it| may_rewind && it.has_backup);
    let Some(protection) = protection else { return false };
    protection.role = Role::Stranded;
    let reason = "something of it was written off, and it did not go back to a backup";
    bank.end_early(id, Verdict::Failed { reason: reason.into() });
    true
}

/// The same for a job of which a task has failed, if anything has been written off since it began or last went back.
///
/// The task may have read a lost table, and only its own code knows. If the fault is the task's, it will fail again.
pub(super) fn strand_if_in_doubt(bank: &mut Bank, id: JobId) -> bool {
    let protection = bank.jobs.get(id).and_then(Job::protection);
    protection.is_some_and(|it| it.began_in.is_before_a_write_off(bank.directory.membership()))
        && strand(bank, id)
}

/// A bank has been written off. The first bank takes over those of its jobs that can go back.
pub(super) fn note_lost_bank(bank: &mut Bank) {
    // One that has lost pages would have to be begun anew anyway.
    for id in Vec::from_iter(bank.jobs.protected().map(|(id, _)| id)) {
        dismiss_understudy(bank, id);
    }
    let lost = bank.stand_ins.0.extract_if(.., |(home, _), _| bank.directory.is_lost(*home));
    for ((_, name), stand_in) in Vec::from_iter(lost) {
        // It may have come here as its home retired.
        if bank.jobs.named(&name).is_some() {
            continue;
        }
        let (share, StandIn { record, protection }) = (bank.ledger.open(), *stand_in);
        let (id, first) = (share.account(), FirstTask::recorded(&record));
        bank.names.add(bank.id, Name::Job(name.clone()));
        bank.jobs.open(id, name, first, record.settings, record.submitted_unix_ms);
        bank.jobs.start_clock(id, bank.clock.now_ms(), record.age_ms);
        bank.jobs.add_cost(id, record.slot_us);
        bank.jobs.set_rewinds(id, record.rewinds);
        bank.jobs.protect(id, Protection { has_stand_in: false, ..protection });
        strand(bank, id);
        bank.ledger.give_back(share);
    }
}

/// Brings a job's stand-in up to date, or withdraws it.
pub(super) fn tell_first_bank(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.get(id).filter(|it| it.is_shown()) else { return };
    let Some(protection) = job.protection() else { return };
    // Nothing may follow a retiring bank's last word.
    if bank.id == BankId::FIRST || bank.has_parted_with_tables() {
        return;
    }
    let name = job.name().into();
    if !job.may_rewind() {
        if protection.has_stand_in {
            Message::Withdraw(name, id).send(bank, BankId::FIRST);
        }
        return;
    }
    let stand_in = protection.has_backup.then(|| {
        let mut protection = Protection { understudy: None, ..protection.clone() };
        protection.former.push(id);
        let record = job.record(bank.clock.now_ms());
        StandIn { record: records::Job { counters: BTreeMap::new(), ..record }, protection }.into()
    });
    bank.jobs.protection_mut(id).expect("it was just seen").has_stand_in |= stand_in.is_some();
    Message::StandIn(name, stand_in).send(bank, BankId::FIRST);
}

/// Whether the first bank might still bring a job back, if this bank were written off.
pub(super) fn has_stand_in(bank: &Bank, id: JobId) -> bool {
    bank.jobs.get(id).and_then(Job::protection).is_some_and(|it| it.has_stand_in)
}

/// A job has come to the first bank from its home, which retires.
pub(super) fn adopt(bank: &mut Bank, id: JobId) {
    if let Some(job) = bank.jobs.get(id).filter(|_| has_stand_in(bank, id)) {
        bank.stand_ins.hear(id.home(), job.name().into(), None);
        note_withdrawal(bank, id);
    }
}

fn note_withdrawal(bank: &mut Bank, id: JobId) {
    if bank.jobs.protection_mut(id).is_some_and(|it| std::mem::take(&mut it.has_stand_in)) {
        bank.jobs.announcement(id).into_iter().for_each(|it| bank.events.push(it));
    }
}

fn dismiss_understudy(bank: &mut Bank, id: JobId) {
    if let Some(understudy) = bank.jobs.protection_mut(id).and_then(|it| it.understudy.take()) {
        bank.end_early(understudy, Verdict::Cancelled);
    }
}
