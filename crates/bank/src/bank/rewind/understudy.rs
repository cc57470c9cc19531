//! Builds the job that takes a protected one's place, and gives it all that must not go back.

use allback_protocol::JobId;
use allback_protocol::commit::Refusal;
use allback_protocol::resumption::{Head, Progress};
use allback_protocol::status::Verdict;
use allback_protocol::suspension::records;

use super::stand_ins;
use crate::bank::jobs::Job;
use crate::bank::jobs::protection::{Protection, Role};
use crate::bank::{Bank, homes};

/// What is in the way of an understudy for the job that had the id `old`, or how far the call's own has come.
pub(in crate::bank) fn look(bank: &Bank, old: JobId, head: &Head) -> Result<Progress, Refusal> {
    let id = bank.jobs.current(old);
    let job = bank.jobs.get(id).ok_or_else(|| homes::why_missing(bank, old))?;
    if id != old || !job.may_rewind() {
        return Ok(Progress::Whole(id));
    } else if job.name() != head.job.name || !job.has_backup(head.copy, &head.job) {
        return Err(Refusal::NotItsBackup);
    }
    let protection = job.protection().expect("it may rewind");
    let is_undone = head.job.serial.is_some_and(|it| protection.has_undone(it, bank.cluster));
    if is_undone && protection.first_copy != Some(head.copy) {
        return Err(Refusal::UndoneBackup);
    }
    Ok(protection
        .understudy
        .map_or(Progress::Absent, |it| bank.loads.turn(it, head.call, bank.clock.now_ms())))
}

/// Gives the `record` of an understudy its job's settings. Says no if the job has ended instead.
pub(in crate::bank) fn prepare(bank: &mut Bank, id: JobId, record: &mut records::Job) -> bool {
    if super::fail_if_overdue(bank, id) {
        return false;
    }
    let now = bank.jobs.get(id).expect("it was looked at").record(bank.clock.now_ms());
    dismiss(bank, id);
    (record.settings, record.rewinds) = (now.settings, now.rewinds.saturating_add(1));
    true
}

/// Hides a job that has just been opened, until it takes the place of the `leading` one.
pub(in crate::bank) fn cast(bank: &mut Bank, id: JobId, leading: JobId, protection: Protection) {
    bank.jobs.protect(id, Protection { role: Role::Understudy(leading), ..protection });
    bank.jobs.protection_mut(leading).expect("it may rewind").understudy = Some(id);
    // Workers must have heard that there is one by the time that its first tasks start.
    pass_on_program(bank, leading);
}

/// Gives a job's understudy the job's program, if that is later than the backup. The backup's own is used otherwise,
/// since the job's table of it may be lost.
pub(super) fn pass_on_program(bank: &mut Bank, leading: JobId) {
    let protection = |id| bank.jobs.get(id).and_then(Job::protection);
    let Some(job) = protection(leading) else { return };
    let lacks_it = |&id: &JobId| {
        protection(id).is_some_and(|it| it.amendments.programs < job.amendments.programs)
    };
    if let Some(understudy) = job.understudy.filter(lacks_it)
        && let Ok((share, extent)) = bank.jobs.programs().split(leading, &mut bank.ledger)
    {
        let spare = bank.jobs.programs().replace(understudy, share, extent);
        bank.deferred.give_back(spare.into_iter());
    }
}

/// A resumed job has had all of its pages. If it is an understudy, it takes over.
pub(in crate::bank) fn take_over(bank: &mut Bank, id: JobId) {
    if let Some(Role::Understudy(old)) = bank.jobs.get(id).map(Job::role) {
        // One of those pages may have brought an earlier program.
        pass_on_program(bank, old);
        let retries = |id| Some(bank.jobs.get(id)?.protection()?.amendments.retries);
        if retries(id) < retries(old) {
            bank.queues.unpark(id);
        }
        bank.jobs.swap(old, id);
        crate::bank::windows::announce_rewind(bank);
        bank.end_early(old, Verdict::Cancelled);
        super::note_fate(bank, old);
        super::forget_if_unseen(bank, old);
    }
    stand_ins::renew(bank, id);
}

pub(super) fn dismiss(bank: &mut Bank, id: JobId) {
    if let Some(understudy) = bank.jobs.protection_mut(id).and_then(|it| it.understudy.take()) {
        bank.end_early(understudy, Verdict::Cancelled);
    }
}
