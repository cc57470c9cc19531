//! Lets a **protected** job go back to a backup, and stay one job to its clients.
//!
//! A client [resumes](super::resume) the backup as an **understudy**, which has no name and which nobody sees. The entry that
//! makes it whole also gives it the job's name and [ids], and cancels the job's old account. Until then the job is untouched, so
//! a client that dies leaves nothing to repair. No result can be read before the verdict, so none is ever taken back.
//!
//! A job that would fail for a write-off, or [may have](doubts), is **stranded** instead: its tasks are dropped, but it has
//! no verdict until it is ended. If its home is the bank that is lost, the first bank strands its [stand-in](stand_ins).
//! A job whose results have tables can still go back when its account has closed, until it is [confirmed](confirmation).
//! `journal/rewinds.md` has the reasons.

pub(crate) mod confirmation;
pub(super) mod doubts;
pub(crate) mod ids;
pub(super) mod stand_ins;
#[cfg(test)]
mod stories;
pub(super) mod understudy;

use allback_protocol::JobId;
use allback_protocol::commit::{Refusal, Request};
use allback_protocol::resumption::{Head, Progress};
use allback_protocol::status::{Need, Verdict};
use allback_protocol::suspension::{self, records};

use super::jobs::Job;
use super::jobs::protection::{Protection, Role};
use super::{Bank, homes, settings};

const MAX_TROUBLE_BYTES: usize = 500;

/// Refuses a request that needs a running account, while its job is between two.
pub(super) fn admit(bank: &Bank, request: &Request) -> Result<(), Refusal> {
    use suspension::Order::{Cut, End};
    let has_understudy = |job: &Job| job.protection().is_some_and(|it| it.understudy.is_some());
    let is_refused = match *request {
        Request::Update(id, _) => {
            bank.jobs.get(id).is_some_and(|it| it.is_in_suspense() || has_understudy(it))
        }
        Request::Suspend(id, Cut { .. } | End { .. }) => {
            bank.jobs.get(id).is_some_and(Job::is_in_suspense)
        }
        _ => false,
    };
    if is_refused { Err(Refusal::Rewinding) } else { Ok(()) }
}

/// Withholds a job's results from now on, unless it has ended or is protected already.
pub(super) fn protect(bank: &mut Bank, id: JobId) -> Result<Progress, Refusal> {
    let job = bank.jobs.get(id).ok_or_else(|| homes::why_missing(bank, id))?;
    if job.protection().is_none() && job.fate().is_none() {
        bank.jobs.protect(id, Protection::new(id, bank));
    }
    Ok(Progress::Whole(id))
}

/// The protection of a job that is being built from the copy with this `head`.
pub(super) fn protection_of_copy(bank: &Bank, id: JobId, head: &Head) -> Protection {
    Protection {
        first_copy: Some(head.copy),
        has_backup: !head.lacks_backup,
        began_in: head.write_offs,
        amendments: head.job.amendments,
        ..Protection::new(id, bank)
    }
}

/// A job that has just become whole starts only once it could go back, if it is protected.
pub(super) fn await_first_backup(bank: &mut Bank, id: JobId) {
    if bank.jobs.get(id).is_some_and(|it| it.may_rewind() && !it.can_go_back()) {
        bank.loads.hold(id, bank.clock.now_ms());
    }
}

/// A client has written a copy, which it began in this `era`.
pub(super) fn note_backup(bank: &mut Bank, id: JobId, era: u64) -> Progress {
    if let Some(protection) = bank.jobs.protection_mut(id).filter(|it| it.era == era) {
        (protection.has_backup, protection.trouble) = (true, None);
        if protection.role == Role::Leading {
            bank.loads.release_hold(id);
        }
        stand_ins::renew(bank, id);
    }
    Progress::Whole(id)
}

/// A client has failed at a backup or a rewind.
pub(super) fn note_trouble(bank: &mut Bank, id: JobId, trouble: &str) -> Progress {
    if let Some(protection) = bank.jobs.protection_mut(id) {
        protection.trouble = Some(trouble[..trouble.floor_char_boundary(MAX_TROUBLE_BYTES)].into());
        fail_if_overdue(bank, id);
    }
    Progress::Whole(id)
}

/// A user has changed a job in a way that its backups so far lack.
pub(super) fn amend(bank: &mut Bank, id: JobId, count: fn(&mut records::Amendments) -> &mut u64) {
    if let Some(protection) = bank.jobs.protection_mut(id) {
        let count = count(&mut protection.amendments);
        *count = count.saturating_add(1);
        understudy::pass_on_program(bank, id);
        stand_ins::renew(bank, id);
    }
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

/// Ends a job with this `verdict`, whether it runs or is in suspense. It never goes back after that.
pub(super) fn end(bank: &mut Bank, id: JobId, verdict: Verdict) {
    bank.end_early(id, verdict.clone());
    reveal(bank, id, Some(verdict));
}

/// Ends a job in suspense, with this `verdict` or else with the one that it has hidden.
fn reveal(bank: &mut Bank, id: JobId, verdict: Option<Verdict>) {
    if bank.jobs.get(id).is_some_and(Job::is_in_suspense) {
        bank.jobs.reveal(id, verdict).into_iter().for_each(|it| bank.events.push(it));
        note_fate(bank, id);
    }
}

/// Fails a job that is to go back, if its deadline has passed. Says whether it has.
///
/// Its home cannot tell by itself that an unconfirmed job is such a one, and not one that was done in time.
fn fail_if_overdue(bank: &mut Bank, id: JobId) -> bool {
    let job = bank.jobs.get(id).filter(|it| it.is_in_suspense());
    let is_overdue =
        job.and_then(|it| it.settings.deadline_unix_ms).is_some_and(|at| at <= bank.wall_ms());
    if is_overdue {
        let reason = "it had lost work or tables, and its deadline passed before it could go back";
        end(bank, id, Verdict::Failed { reason: reason.into() });
    }
    is_overdue
}

/// It has been decided how a job's account ends, or its role has changed since.
pub(super) fn note_fate(bank: &mut Bank, id: JobId) {
    bank.loads.release_hold(id);
    let Some(job) = bank.jobs.get(id) else { return };
    let (role, trouble) = (job.role(), job.fate().and_then(Verdict::reason).map(String::from));
    // One that may yet go back would then need its program.
    if job.verdict().is_some() && !job.is_in_suspense() {
        bank.deferred.give_back(bank.jobs.programs().release(id).into_iter());
    }
    settings::keep_deadline(bank, id, role == Role::Stranded);
    match role {
        Role::Leading => {
            understudy::dismiss(bank, id);
            stand_ins::renew(bank, id);
        }
        Role::Understudy(leading) => {
            let protection = bank.jobs.protection_mut(leading);
            if let Some(it) = protection.filter(|it| it.understudy == Some(id)) {
                (it.understudy, it.trouble) = (None, trouble);
            }
        }
        Role::Unconfirmed | Role::Stranded | Role::Replaced => {}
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
    if !bank.jobs.get(id).is_some_and(Job::can_go_back) {
        return false;
    }
    bank.jobs.protection_mut(id).expect("it can go back").role = Role::Stranded;
    let reason = "something of it was written off, and it did not go back to a backup";
    bank.end_early(id, Verdict::Failed { reason: reason.into() });
    settings::keep_deadline(bank, id, true);
    true
}

/// A bank has been written off.
pub(super) fn note_lost_bank(bank: &mut Bank) {
    // One that has lost pages would have to be begun anew anyway.
    for id in Vec::from_iter(bank.jobs.protected().map(|(id, _)| id)) {
        understudy::dismiss(bank, id);
    }
    stand_ins::step_in(bank);
}

/// A job has come to the first bank from its home, which retires.
pub(super) fn adopt(bank: &mut Bank, id: JobId) {
    if bank.jobs.get(id).is_some_and(|it| it.role() == Role::Stranded) {
        settings::keep_deadline(bank, id, true);
    }
    stand_ins::adopt(bank, id);
}
