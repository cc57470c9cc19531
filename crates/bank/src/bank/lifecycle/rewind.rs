//! Lets a **protected** job go back to a backup, and stay one job to its clients.
//!
//! A client [resumes](crate::bank::resume) the backup as an **understudy**, which has no name and which nobody sees. The entry that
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

use allback_credit::Ledger;
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::message::Lane;
use allback_protocol::names::Name;
use allback_protocol::resumption::{Head, Progress};
use allback_protocol::status::{Need, Verdict};
use allback_protocol::suspension::{self, records};
use allback_protocol::{BankId, JobId, TableId};

use super::stand_ins::StandIn;
pub(crate) use super::stand_ins::{Message, StandIns};
use crate::bank::accounts::jobs::protection::{Doubt, Protection, Role, WriteOffs};
use crate::bank::accounts::jobs::{FirstTask, Job, Jobs};
use crate::bank::accounts::lemmas::Lemmas;
use crate::bank::accounts::task_report::TaskReport;
use crate::bank::deferred::DeferredWork;
use crate::bank::events::Events;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::homes;
use crate::bank::homes::Names;
use crate::bank::removal::Removals;
use crate::bank::resume::Loads;
use crate::bank::steady_clock::SteadyClock;
use crate::bank::tasks::task::Task;

const MAX_TROUBLE_BYTES: usize = 500;
const PAGE_TABLES: usize = 10_000;

/// A [view](crate::bank::view) of what a job's home needs to end a job, delete it, or take it back to a backup.
pub(crate) struct Home<'a> {
    pub id: BankId,
    pub position: u64,
    pub clock: &'a SteadyClock,
    pub directory: &'a Directory,
    pub removals: &'a Removals,
    pub jobs: &'a mut Jobs,
    pub names: &'a mut Names,
    pub lemmas: &'a mut Lemmas,
    pub stand_ins: &'a mut StandIns,
    pub loads: &'a mut Loads,
    pub ledger: &'a mut Ledger,
    pub deferred: &'a mut DeferredWork,
    pub events: &'a mut Events,
    pub channels: &'a mut Channels,
    /// The jobs whose tasks this bank must drop, once the view is given back. Nothing here reads what that changes.
    pub to_cancel: Vec<JobId>,
}

impl Home<'_> {
    /// Has every bank drop the job's tasks, unless it is ending already.
    pub fn end_early(&mut self, job: JobId, verdict: Verdict) {
        if self.jobs.end_early(job, verdict) {
            self.cancel_job(job);
            note_fate(self, job);
        }
    }

    /// Tells every bank. One that the job has outgrown cancels it unasked, and must hear of its end.
    pub fn cancel_job(&mut self, job: JobId) {
        self.channels.broadcast(&Item::Cancel(job), self.directory);
        self.to_cancel.push(job);
    }

    pub(crate) fn delete(&mut self, job: JobId) -> Result<Reply, Refusal> {
        let name = self.jobs.get(job).filter(|it| it.is_shown()).map(|it| it.name().to_owned());
        self.deferred.give_back(self.jobs.delete(job)?.chain(self.lemmas.forget(job)));
        let unused = name.filter(|name| self.jobs.named(name).is_none());
        unused.into_iter().for_each(|name| self.names.remove(self.id, Name::Job(name)));
        Ok(Reply::Ok)
    }
}

impl Message {
    pub(crate) fn handle(self, bank: &mut Home, from: BankId) {
        match self {
            Message::StandIn(name, stand_in) => bank.stand_ins.hear(from, name, stand_in),
            Message::Withdraw(name, id) => {
                bank.stand_ins.hear(from, name, None);
                Message::Withdrawn(id).send(bank.channels, from);
            }
            Message::Withdrawn(id) => note_withdrawal(bank, id),
        }
    }

    fn send(self, channels: &mut Channels, to: BankId) {
        channels.with(to).push(Lane::Credit, &Item::Rewind(self));
        channels.is_credit_urgent = true;
    }
}

/// Addresses a client's request to the id that its job has now. Refuses what a rewind would undo.
pub(crate) fn redirect(jobs: &Jobs, request: &mut Request) -> Result<(), Refusal> {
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
        *id = jobs.current(*id);
        if let Some(it) = jobs.get(*id).and_then(Job::protection)
            && (is_change && it.understudy.is_some()
                || (is_change || is_cut) && matches!(it.role, Role::Stranded | Role::Unconfirmed))
        {
            return Err(Refusal::Rewinding);
        }
    }
    Ok(())
}

/// Withholds a job's results from now on, unless it has ended or is protected already.
pub(crate) fn protect(bank: &mut Home, id: JobId) -> Result<Progress, Refusal> {
    let id = bank.jobs.current(id);
    let job = bank.jobs.get(id).ok_or_else(|| homes::why_missing(bank.directory, id))?;
    if job.protection().is_none() && job.fate().is_none() {
        bank.jobs.protect(id, Protection::new(id, bank.position, bank.directory));
    }
    Ok(Progress::Whole(id))
}

/// The same for a job that is being resumed from this `copy`.
pub(crate) fn protect_resumed(bank: &mut Home, id: JobId, copy: u64) {
    let protection = Protection::new(id, bank.position, bank.directory);
    bank.jobs.protect(id, Protection { first_copy: Some(copy), has_backup: true, ..protection });
}

/// A client has written a copy, which it began in this `era`.
pub(crate) fn note_backup(bank: &mut Home, id: JobId, era: u64) -> Progress {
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
pub(crate) fn note_trouble(jobs: &mut Jobs, id: JobId, trouble: &str) -> Progress {
    let id = jobs.current(id);
    if let Some(protection) = jobs.protection_mut(id) {
        protection.trouble = Some(trouble[..trouble.floor_char_boundary(MAX_TROUBLE_BYTES)].into());
    }
    Progress::Whole(id)
}

/// What the protected jobs of this home need of an operator.
pub fn needs(jobs: &Jobs) -> impl Iterator<Item = (JobId, Need)> {
    jobs.protected().filter(|(_, job)| job.may_rewind()).flat_map(|(id, job)| {
        let trouble = job.protection().and_then(|it| it.trouble.clone()).map(Need::Backup);
        let client = match job.role() {
            Role::Stranded => Some(Need::Rewind),
            Role::Unconfirmed => Some(Need::Confirmation),
            _ => None,
        };
        client.into_iter().chain(trouble).map(move |it| (id, it))
    })
}

/// A host has been barred from a job. Whatever is to take that job's place must know.
pub(crate) fn note_new_bar(bank: &mut Home, id: JobId) {
    dismiss_understudy(bank, id);
    tell_first_bank(bank, id);
}

/// A job has been given a program, which its backups lack.
pub(crate) fn begin_era(bank: &mut Home, id: JobId) {
    let era = Protection::new(id, bank.position, bank.directory).era;
    if let Some(protection) = bank.jobs.protection_mut(id) {
        (protection.era, protection.first_copy, protection.has_backup) = (era, None, false);
        tell_first_bank(bank, id);
    }
}

/// What is in the way of an understudy for the job that had the id `old`, or how far the call's own has come.
pub(crate) fn look(
    jobs: &Jobs,
    loads: &Loads,
    directory: &Directory,
    clock: &SteadyClock,
    old: JobId,
    head: &Head,
) -> Result<Progress, Refusal> {
    let id = jobs.current(old);
    let job = jobs.get(id).ok_or_else(|| homes::why_missing(directory, old))?;
    if id != old || !job.may_rewind() {
        return Ok(Progress::Whole(id));
    } else if job.name() != head.job.name || !job.has_backup(head.copy, &head.job) {
        return Err(Refusal::NotItsBackup);
    }
    let understudy = job.protection().and_then(|it| it.understudy);
    Ok(understudy.map_or(Progress::Absent, |it| loads.turn(it, head.call, clock.now_ms())))
}

/// Gives the `record` of an understudy what its job must not forget. Says no if the job has ended instead.
pub(crate) fn prepare(bank: &mut Home, id: JobId, record: &mut records::Job) -> bool {
    let now = bank.jobs.get(id).expect("it was looked at").record(bank.clock.now_ms());
    if now.settings.deadline_unix_ms.is_some_and(|at| at <= bank.clock.wall_ms(bank.events)) {
        let reason = "it had lost work or tables, and its deadline passed before it could go back";
        reveal(bank, id, Some(Verdict::Failed { reason: reason.into() }));
        return false;
    }
    dismiss_understudy(bank, id);
    (record.settings, record.rewinds) = (now.settings, now.rewinds.saturating_add(1));
    record.slot_us = record.slot_us.max(now.slot_us);
    // The backup may have unchecked runs of a host that has differed from another since.
    for hosts in now.findings.iter().flat_map(|it| it.disputes()) {
        record.findings.get_or_insert_default().add_dispute(hosts.clone());
    }
    true
}

/// Hides a job that has just been opened, until it takes the place of the `leading` one.
pub(crate) fn cast(bank: &mut Home, understudy: JobId, leading: JobId) {
    let protection = Protection::new(understudy, bank.position, bank.directory);
    bank.jobs.protect(understudy, Protection { role: Role::Understudy(leading), ..protection });
    bank.jobs.protection_mut(leading).expect("it may rewind").understudy = Some(understudy);
}

/// A resumed job has had all of its pages. If it is an understudy, it takes over.
pub(crate) fn take_over(bank: &mut Home, id: JobId) {
    if let Some(Role::Understudy(old)) = bank.jobs.get(id).map(Job::role) {
        bank.jobs.swap(old, id);
        bank.loads.release_hold(old);
        bank.end_early(old, Verdict::Cancelled);
        forget_if_unseen(bank, old);
    }
    tell_first_bank(bank, id);
}

/// Ends a job in suspense, with this `verdict` or else with the one that it has hidden.
pub(crate) fn reveal(bank: &mut Home, id: JobId, verdict: Option<Verdict>) {
    if bank.jobs.get(id).is_some_and(Job::is_in_suspense) {
        bank.jobs.reveal(id, verdict).into_iter().for_each(|it| bank.events.push(it));
        note_fate(bank, id);
    }
}

/// It has been decided how a job's account ends.
pub(crate) fn note_fate(bank: &mut Home, id: JobId) {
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
pub(crate) fn withhold_verdict(jobs: &mut Jobs, lemmas: &Lemmas, id: JobId) {
    let runs = jobs.get(id).is_some_and(|it| it.may_rewind() && it.role() == Role::Leading);
    if runs
        && !tables_of(jobs, lemmas, id, None).is_empty()
        && let Some(protection) = jobs.protection_mut(id).filter(|it| it.has_backup)
    {
        protection.role = Role::Unconfirmed;
    }
}

/// A page of the tables that a job keeps until it is deleted.
pub fn tables_of(jobs: &Jobs, lemmas: &Lemmas, id: JobId, after: Option<TableId>) -> Vec<TableId> {
    let Some(job) = jobs.get(id) else { return Vec::new() };
    let ((results, offers), rest) = (job.tables(), (after.map_or(Unbounded, Excluded), Unbounded));
    let of_lemmas = lemmas.tables_of(id).filter(|_| job.keeps_lemmas());
    let pages =
        of_lemmas.into_iter().chain([results]).flat_map(|it| it.range(rest).take(PAGE_TABLES));
    let all = pages.map(|(&table, _)| table).chain(offers.filter(|&it| Some(it) > after));
    BTreeSet::from_iter(all).into_iter().take(PAGE_TABLES).collect()
}

/// A client has found the tables of a job.
pub(crate) fn confirm(bank: &mut Home, id: JobId) {
    if bank.jobs.get(id).is_some_and(|it| it.role() == Role::Unconfirmed) {
        reveal(bank, id, None);
    }
}

/// No client would delete a job that it cannot see.
pub(crate) fn forget_if_unseen(bank: &mut Home, id: JobId) {
    if bank.jobs.get(id).is_some_and(|it| !it.is_shown() && it.verdict().is_some()) {
        bank.delete(id).expect("it has a verdict");
    }
}

/// Ends a job that has lost something to a write-off. It fails for this `reason`, unless it can go back.
pub(crate) fn lose(bank: &mut Home, id: JobId, reason: String) {
    if !strand(bank, id) {
        bank.end_early(id, Verdict::Failed { reason });
    }
}

/// Stops a job until it has gone back, if it can.
pub(crate) fn strand(bank: &mut Home, id: JobId) -> bool {
    if !can_go_back(bank.jobs, id) {
        return false;
    }
    bank.jobs.protection_mut(id).expect("it can go back").role = Role::Stranded;
    let reason = "something of it was written off, and it did not go back to a backup";
    bank.end_early(id, Verdict::Failed { reason: reason.into() });
    true
}

/// The same for a job that would fail, if this bank knows of a write-off since it began or last went back.
pub(crate) fn strand_if_in_doubt(bank: &mut Home, id: JobId) -> bool {
    strand_if_older(bank, id, WriteOffs::latest(bank.directory.membership()))
}

fn strand_if_older(bank: &mut Home, id: JobId, latest: WriteOffs) -> bool {
    let protection = bank.jobs.get(id).and_then(Job::protection);
    protection.is_some_and(|it| it.began_in.is_before(latest)) && strand(bank, id)
}

/// What to send home for a task that is to be replaced or parked. That waits for nothing, but its job cannot end or be cut until its home has heard.
pub(crate) fn doubt(task: &mut Task, ledger: &mut Ledger) -> Option<TaskReport> {
    (!task.is_cleanup()).then(|| {
        let escrow = task.escrow_for(task.job(), ledger);
        let report = TaskReport::empty(ledger.split(&mut task.job));
        TaskReport { escrow, doubt: Some(Doubt::Raised), ..report }
    })
}

/// A report passes this bank. Only the first is sure to know of every write-off.
pub(crate) fn date(own: BankId, directory: &Directory, report: &mut TaskReport) {
    if let Some(doubt @ Doubt::Raised) = &mut report.doubt
        && own == BankId::FIRST
    {
        *doubt = Doubt::Dated(WriteOffs::latest(directory.membership()));
    }
}

/// At its job's home: strands the job if a report calls for that, or has the first bank date it. Gives it back if it is to be filed.
pub(crate) fn weigh(bank: &mut Home, report: TaskReport) -> Option<TaskReport> {
    let id = report.share.account();
    match report.doubt {
        Some(Doubt::Dated(latest)) => _ = strand_if_older(bank, id, latest),
        Some(Doubt::Raised) if !strand_if_in_doubt(bank, id) && can_go_back(bank.jobs, id) => {
            bank.channels.with(BankId::FIRST).push(Lane::Work, &Item::TaskReport(report.into()));
            return None;
        }
        _ => {}
    }
    Some(report)
}

fn can_go_back(jobs: &Jobs, id: JobId) -> bool {
    let job = jobs.get(id).filter(|it| it.may_rewind());
    job.and_then(Job::protection).is_some_and(|it| it.has_backup)
}

/// A bank has been written off. The first bank takes over those of its jobs that can go back.
pub(crate) fn note_lost_bank(bank: &mut Home) {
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
pub(crate) fn tell_first_bank(bank: &mut Home, id: JobId) {
    let Some(job) = bank.jobs.get(id).filter(|it| it.is_shown()) else { return };
    let Some(protection) = job.protection() else { return };
    // Nothing may follow a retiring bank's last word.
    if bank.id == BankId::FIRST || bank.removals.has_parted_with_tables() {
        return;
    }
    let name = job.name().into();
    if !job.may_rewind() {
        if protection.has_stand_in {
            Message::Withdraw(name, id).send(bank.channels, BankId::FIRST);
        }
        return;
    }
    let stand_in = protection.has_backup.then(|| {
        let mut protection = Protection { understudy: None, ..protection.clone() };
        protection.former.push(id);
        let record = job.record(bank.clock.now_ms());
        StandIn {
            record: records::Job {
                counters: BTreeMap::new(),
                by_host: Default::default(),
                ..record
            },
            protection,
        }
        .into()
    });
    bank.jobs.protection_mut(id).expect("it was just seen").has_stand_in |= stand_in.is_some();
    Message::StandIn(name, stand_in).send(bank.channels, BankId::FIRST);
}

/// Whether the first bank might still bring a job back, if this bank were written off.
pub(crate) fn has_stand_in(jobs: &Jobs, id: JobId) -> bool {
    jobs.get(id).and_then(Job::protection).is_some_and(|it| it.has_stand_in)
}

/// Whether a request changes a job that has a stand-in. It must then not be confirmed before the first bank has all
/// that this one has sent it in the lane for credit, or a write-off could undo it.
pub(crate) fn changes_stand_in(jobs: &Jobs, request: &Request) -> bool {
    matches!(*request, Request::Update(job, _) | Request::SetProgram { job, .. }
        if has_stand_in(jobs, jobs.current(job)))
}

/// A job has come to the first bank from its home, which retires.
pub(crate) fn adopt(bank: &mut Home, id: JobId) {
    if let Some(job) = bank.jobs.get(id).filter(|_| has_stand_in(bank.jobs, id)) {
        bank.stand_ins.hear(id.home(), job.name().into(), None);
        note_withdrawal(bank, id);
    }
}

fn note_withdrawal(bank: &mut Home, id: JobId) {
    if bank.jobs.protection_mut(id).is_some_and(|it| std::mem::take(&mut it.has_stand_in)) {
        bank.jobs.announcement(id).into_iter().for_each(|it| bank.events.push(it));
    }
}

fn dismiss_understudy(bank: &mut Home, id: JobId) {
    if let Some(understudy) = bank.jobs.protection_mut(id).and_then(|it| it.understudy.take()) {
        bank.end_early(understudy, Verdict::Cancelled);
    }
}
