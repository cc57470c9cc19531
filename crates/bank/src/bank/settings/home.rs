//! What a job's home does about its settings: updates and deadlines.

use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::settings::{JobOptions, JobSettings};
use allback_protocol::{BankId, JobId};

use super::{Message, SettingsView, learn, send, set};
use crate::bank::suspend;
use crate::bank::suspend::CallsView;

/// A running job has been submitted or resumed here, or has come from a bank that retires.
pub(crate) fn adopt(bank: &mut SettingsView, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id) else { return };
    let settings = job.settings.clone();
    bank.settings.deadlines.extend(settings.deadline_unix_ms.map(|at| (at, id)));
    learn(bank, id, settings);
}

pub(crate) fn update(
    bank: &mut SettingsView,
    id: JobId,
    options: &JobOptions,
) -> Result<Reply, Refusal> {
    let now_ms = bank.clock.wall_ms(bank.events);
    let job =
        bank.jobs.running_mut(id).filter(|it| it.fate().is_none()).ok_or(Refusal::HasEnded)?;
    options.fit_owner(&job.settings.owner).then_some(()).ok_or(Refusal::OtherOwner)?;
    let new = job.settings.clone().with(options, now_ms)?;
    if new != job.settings {
        change(bank, id, new);
    }
    Ok(Reply::Ok)
}

/// Keeps the tasks of a job that has no verdict from more `hosts`.
pub(crate) fn bar(bank: &mut SettingsView, id: JobId, hosts: Vec<String>) {
    let Some(mut new) = bank.jobs.running_mut(id).map(|it| it.settings.clone()) else { return };
    new.barred.extend(hosts);
    change(bank, id, new);
}

fn change(bank: &mut SettingsView, id: JobId, new: JobSettings) {
    let Some(job) = bank.jobs.running_mut(id) else { return };
    let old = std::mem::replace(&mut job.settings, JobSettings { updates: new.updates + 1, ..new });
    old.deadline_unix_ms.inspect(|&at| _ = bank.settings.deadlines.remove(&(at, id)));
    bank.parts.stir(id);
    suspend::outdate(&mut CallsView!(bank), id);
    adopt(bank, id);
    repeat(bank, id);
    bank.channels.is_credit_urgent = true;
}

/// The account of a job is about to close.
pub(crate) fn close(bank: &mut SettingsView, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id) else { return };
    job.settings.deadline_unix_ms.inspect(|&at| _ = bank.settings.deadlines.remove(&(at, id)));
    std::mem::take(&mut job.informed).into_iter().for_each(|to| send(bank, to, id, Message::Ended));
    set(bank, id, None);
}

/// Tells every bank of a job that has been updated. Some may have had its tasks since it had the defaults.
pub(super) fn repeat(bank: &mut SettingsView, id: JobId) {
    let Some(job) = bank.jobs.running_mut(id).filter(|it| it.settings.updates > 0) else { return };
    let settings = job.settings.clone();
    for to in Vec::from_iter(bank.directory.others()) {
        send(bank, to, id, Message::Are(settings.clone()));
    }
}

/// The bank `from` knows a job's settings.
pub(super) fn hear(bank: &mut SettingsView, from: BankId, id: JobId) {
    match bank.jobs.running_mut(id) {
        Some(job) => job.informed.extend((from != bank.id).then_some(from)),
        None => send(bank, from, id, Message::Ended),
    }
}
