//! What a job's home does about its settings: updates and deadlines.

use std::time::{Duration, UNIX_EPOCH};

use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::settings::{JobOptions, JobSettings};
use allback_protocol::status::Verdict;
use allback_protocol::{BankId, JobId};

use super::{Message, learn, send, set};
use crate::Bank;
use crate::bank::{rewind, suspend};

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
    let now_ms = bank.wall_ms();
    let job =
        bank.jobs.running_mut(id).filter(|it| it.fate().is_none()).ok_or(Refusal::HasEnded)?;
    options.fit_owner(&job.settings.owner).then_some(()).ok_or(Refusal::OtherOwner)?;
    let new = job.settings.clone().with(options, now_ms)?;
    if new == job.settings {
        return Ok(Reply::Ok);
    }
    let old = std::mem::replace(&mut job.settings, JobSettings { updates: new.updates + 1, ..new });
    old.deadline_unix_ms.inspect(|&at| _ = bank.settings.deadlines.remove(&(at, id)));
    bank.parts.stir(id);
    suspend::outdate(bank, id);
    adopt(bank, id);
    repeat(bank, id);
    bank.channels.is_credit_urgent = true;
    Ok(Reply::Ok)
}

/// Fails the jobs whose time is up. This comes before an entry's closings, so none of them can still be `done`.
pub(in crate::bank) fn enforce_deadlines(bank: &mut Bank) {
    while !bank.has_parted_with_tables()
        && let Some(&(at, job)) = bank.settings.deadlines.first()
        && at <= bank.wall_ms()
    {
        bank.settings.deadlines.pop_first();
        let deadline = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(at));
        let reason = format!("it was not done by its deadline, {deadline}");
        rewind::end(bank, job, Verdict::Failed { reason });
    }
}

/// Says whether a job's deadline still `holds`, now that its account is ending or has closed.
pub(in crate::bank) fn keep_deadline(bank: &mut Bank, id: JobId, holds: bool) {
    let Some(at) = bank.jobs.get(id).and_then(|it| it.settings.deadline_unix_ms) else { return };
    match holds {
        true => bank.settings.deadlines.insert((at, id)),
        false => bank.settings.deadlines.remove(&(at, id)),
    };
}

/// The account of a job is about to close.
pub(in crate::bank) fn close(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id) else { return };
    job.settings.deadline_unix_ms.inspect(|&at| _ = bank.settings.deadlines.remove(&(at, id)));
    std::mem::take(&mut job.informed).into_iter().for_each(|to| send(bank, to, id, Message::Ended));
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

/// The bank `from` knows a job's settings.
pub(super) fn hear(bank: &mut Bank, from: BankId, id: JobId) {
    match bank.jobs.running_mut(id) {
        Some(job) => job.informed.extend((from != bank.id).then_some(from)),
        None => send(bank, from, id, Message::Ended),
    }
}
