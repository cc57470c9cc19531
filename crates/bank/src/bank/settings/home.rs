//! What a job's home does about its settings: updates, deadlines, and the division of its slots.

use std::time::{Duration, UNIX_EPOCH};

use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::membership::Removal;
use allback_protocol::settings::{JobOptions, JobSettings};
use allback_protocol::status::Verdict;
use allback_protocol::{BankId, JobId};

use super::{Message, Report, learn, send, set};
use crate::Bank;
use crate::bank::{homes, suspend};

/// If a job has too few slots for every bank to have some, the banks take turns of this length.
const TURN_MS: u64 = 3000;

/// A running job has been submitted or resumed here, or has come from a bank that retires.
pub(in crate::bank) fn adopt(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id) else { return };
    let settings = job.settings.clone();
    bank.settings.deadlines.extend(settings.deadline_unix_ms.map(|at| (at, id)));
    learn(bank, id, settings);
}

pub(in crate::bank) fn update(
    bank: &mut Bank,
    id: JobId,
    options: &JobOptions,
) -> Result<Reply, Refusal> {
    let job = bank.jobs.get(id).ok_or_else(|| homes::why_missing(bank, id))?;
    suspend::check_changeable(bank, id)?;
    options.fit_owner(&job.settings.owner).then_some(()).ok_or(Refusal::OtherOwner)?;
    let job =
        bank.jobs.running_mut(id).filter(|it| it.fate().is_none()).ok_or(Refusal::HasEnded)?;
    let new = job.settings.clone().with(options, bank.events.unix_ms)?;
    if new == job.settings {
        return Ok(Reply::Ok);
    }
    let is_newly_capped = job.settings.max_slots.is_none() && new.max_slots.is_some();
    job.allotments.begin_anew(bank.directory.ids().filter(|_| is_newly_capped));
    let old = std::mem::replace(&mut job.settings, JobSettings { updates: new.updates + 1, ..new });
    old.deadline_unix_ms.inspect(|&at| _ = bank.settings.deadlines.remove(&(at, id)));
    bank.parts.stir(id);
    adopt(bank, id);
    repeat(bank, id);
    bank.channels.is_credit_urgent = true;
    Ok(Reply::Ok)
}

/// Fails the jobs whose time is up. This comes before an entry's closings, so none of them can still be `done`.
pub(in crate::bank) fn enforce_deadlines(bank: &mut Bank) {
    while !bank.has_parted_with_tables()
        && let Some(&(at, job)) = bank.settings.deadlines.first()
        && at <= bank.events.unix_ms
    {
        bank.settings.deadlines.pop_first();
        let deadline = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(at));
        let reason = format!("it was not done by its deadline, {deadline}");
        bank.end_early(job, Verdict::Failed { reason });
    }
}

/// Fails a job whose client has not waited for it for so many `seconds`. One that is being handed over is its next home's to judge.
pub(in crate::bank) fn desert(bank: &mut Bank, job: JobId, seconds: u64) {
    if !bank.has_parted_with_tables() {
        let reason = format!("the client of its `run` has been gone for {seconds} s");
        bank.end_early(job, Verdict::Failed { reason });
    }
}

/// The account of a job is about to close.
pub(in crate::bank) fn close(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id) else { return };
    job.settings.deadline_unix_ms.inspect(|&at| _ = bank.settings.deadlines.remove(&(at, id)));
    std::mem::take(&mut job.allotments).banks().for_each(|to| send(bank, to, id, Message::Ended));
    set(bank, id, None);
}

/// Tells every bank of a job that has been updated. Some may have had its tasks since it had the defaults.
pub(super) fn repeat(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id).filter(|it| it.settings.updates > 0) else { return };
    let settings = job.settings.clone();
    for to in Vec::from_iter(bank.directory.others()) {
        send(bank, to, id, Message::Are(settings.clone()));
    }
}

pub(super) fn hear(bank: &mut Bank, from: BankId, id: JobId, report: Report) {
    let Some(job) = bank.jobs.running_mut(id) else { return send(bank, from, id, Message::Ended) };
    job.allotments.hear(from, Some(report).filter(|it| it.updates == job.settings.updates));
    bank.settings.to_divide.insert(id);
}

pub(super) fn divide(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id) else { return };
    let JobSettings { updates, max_slots: Some(max_slots), .. } = job.settings else { return };
    let directory = &bank.directory;
    job.allotments.forget(|it| directory.removal(it).is_some_and(Removal::is_out));
    let turn = bank.clock.now_ms() / TURN_MS;
    let grants = job.allotments.divide((updates, max_slots), turn, |it| !directory.is_away(it));
    grants.into_iter().for_each(|(to, grant)| send(bank, to, id, Message::Grant(grant)));
}
