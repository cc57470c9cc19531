//! Brings a job's [settings](JobSettings) to the banks that have its work, and has them take effect there.
//!
//! They travel [ahead](introductions) of the first work that any bank sends to another. So no bank ever has a task without
//! knowing whose it is, and a small job that stays at home costs the other banks nothing. A bank that hears of a job
//! reports to its home, which tells it of the job's end. An update goes to every bank. Of a job with the defaults,
//! nobody is told anything. `journal/owners.md` has the reasons.

mod home;
mod introductions;

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::message::Lane;
use allback_protocol::settings::JobSettings;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

pub(super) use self::home::{adopt, close, enforce_deadlines, keep_deadline, update};
pub(super) use self::introductions::Introductions;
use super::channel::Item;
use super::{Bank, Effect};

/// What a bank knows of the settings of running jobs, unless those are the defaults.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KnownSettings {
    by_job: BTreeMap<JobId, JobSettings>,
    /// Those of the jobs whose home this is.
    deadlines: BTreeSet<(u64, JobId)>,
    /// The version of the directory when the bank last said everything anew.
    directory_version: u64,
    /// The jobs whose homes have yet to hear that this bank knows of them.
    to_report: BTreeSet<JobId>,
    /// The jobs whose settings this entry has changed. Empty between entries.
    news: Vec<JobId>,
}

/// What banks tell each other of a job's settings. Each is harmless to repeat, and to get late.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// From any bank.
    Are(JobSettings),
    /// To the job's home: the sender knows them.
    Known,
    /// From its home.
    Ended,
}

impl KnownSettings {
    pub(super) fn take_news(&mut self) -> impl Iterator<Item = Effect> {
        self.news.drain(..).map(Effect::Settings)
    }

    pub(super) fn remembered(&self) -> usize {
        self.by_job.len() + self.deadlines.len()
    }
}

/// In how many milliseconds the bank needs an entry, for a deadline.
pub(super) fn wakes_in_ms(bank: &Bank) -> Option<u64> {
    let (at, _) = bank.settings.deadlines.first().filter(|_| !bank.has_parted_with_tables())?;
    Some(at.saturating_sub(bank.wall_ms()))
}

pub(super) fn handle(bank: &mut Bank, from: BankId, job: JobId, message: Message) {
    match message {
        Message::Are(settings) => learn(bank, job, settings),
        Message::Known => home::hear(bank, from, job),
        Message::Ended => set(bank, job, None),
    }
}

/// Says what this entry has made due.
pub(super) fn tend(bank: &mut Bank) {
    // Nothing may follow a retiring bank's last word.
    if bank.has_parted_with_tables() {
        return;
    }
    // What was addressed to a bank that has been removed is dropped, and a new bank has missed the updates.
    let (known, version) = (&mut bank.settings, bank.directory.version);
    if std::mem::replace(&mut known.directory_version, version) != version {
        known.to_report.extend(known.by_job.keys());
        known.to_report.clone().into_iter().for_each(|job| home::repeat(bank, job));
    }
    while let Some(job) = bank.settings.to_report.pop_first() {
        // The successor of a retiring bank has the job a moment before it answers for that bank.
        let home =
            if bank.jobs.contains(job) { bank.id } else { bank.directory.successor(job.home()) };
        send(bank, home, job, Message::Known);
    }
}

/// Tells the successor of a retiring bank of every job. Scopes and parked tasks go there by a way of their own.
pub(super) fn bequeath(bank: &mut Bank) {
    for (job, settings) in bank.settings.by_job.clone() {
        send(bank, BankId::FIRST, job, Message::Are(settings));
    }
}

fn learn(bank: &mut Bank, job: JobId, settings: JobSettings) {
    let is_news = bank.settings.by_job.get(&job).is_none_or(|it| it.updates < settings.updates);
    if is_news && settings != JobSettings::default() {
        bank.settings.to_report.insert(job);
        set(bank, job, Some(settings));
    }
}

/// Puts a job's settings into effect at this bank, or forgets the job.
fn set(bank: &mut Bank, job: JobId, settings: Option<JobSettings>) {
    let stake = settings.as_ref().map(JobSettings::stake).unwrap_or_default();
    bank.settings.news.extend((stake != bank.parts.stake(job)).then_some(job));
    bank.parts.set_stake(job, stake);
    bank.channels.introductions.set(job, settings.clone());
    bank.settings.by_job.remove(&job);
    bank.settings.by_job.extend(settings.map(|settings| (job, settings)));
}

fn send(bank: &mut Bank, to: BankId, job: JobId, message: Message) {
    if to == bank.id {
        handle(bank, to, job, message);
    } else if bank.directory.successor(to) == to {
        bank.channels.with(to).push(Lane::Credit, &Item::Settings(job, message.into()));
    }
}
