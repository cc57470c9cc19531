//! Brings a job's [settings](JobSettings) to the banks that have its work, and has them take effect there.
//!
//! They travel [ahead](introductions) of the first work that any bank sends to another. So no bank ever has a task without
//! knowing whose it is, and a small job that stays at home costs the other banks nothing. A bank that hears of a job
//! reports to its home, which tells it of the job's end. An update goes to every bank. Of a job with the defaults,
//! nobody is told anything. `journal/owners.md` has the reasons.

mod home;
mod introductions;
mod message;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::time::UNIX_EPOCH;

use allback_protocol::message::Lane;
use allback_protocol::settings::JobSettings;
use allback_protocol::status::Verdict;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

pub(crate) use self::home::{adopt, bar, close, update};
pub(crate) use self::introductions::Introductions;
pub(crate) use self::message::Message;
use super::accounts::jobs::Jobs;
use super::events::Events;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::exchange::item::Item;
use super::removal::Removals;
use super::steady_clock::SteadyClock;
use super::suspend::Suspensions;
use super::tasks::job_part::JobParts;
use super::view::view;

/// What a bank knows of the settings of running jobs, unless those are the defaults.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct KnownSettings {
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

view! {
    /// What it takes to change the settings of a job, and to tell other banks of them.
    pub(crate) struct SettingsView {
        copies { id: BankId }
        reads { clock: SteadyClock, events: Events, directory: Directory, removals: Removals }
        changes {
            settings: KnownSettings,
            jobs: Jobs,
            parts: JobParts,
            suspensions: Suspensions,
            channels: Channels,
        }
    }
}

impl KnownSettings {
    pub(crate) fn take_news(&mut self) -> impl Iterator<Item = JobId> {
        self.news.drain(..)
    }

    /// Whether the host of this name is barred from `job`.
    pub fn bars(&self, job: JobId, host: &str) -> bool {
        self.by_job.get(&job).is_some_and(|it| it.barred.contains(host))
    }

    pub(crate) fn remembered(&self) -> usize {
        self.by_job.len() + self.deadlines.len()
    }

    /// Gives a job of this home whose time is up, with its verdict.
    pub(crate) fn pop_overdue(&mut self, wall_ms: u64) -> Option<(JobId, Verdict)> {
        let &(at, job) = self.deadlines.first().filter(|&&(at, _)| at <= wall_ms)?;
        self.deadlines.pop_first();
        let deadline = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(at));
        let reason = format!("it was not done by its deadline, {deadline}");
        Some((job, Verdict::Failed { reason }))
    }

    /// In how many milliseconds the bank needs an entry, for a deadline.
    pub(crate) fn wakes_in_ms(
        &self,
        removals: &Removals,
        clock: &SteadyClock,
        events: &Events,
    ) -> Option<u64> {
        let (at, _) = self.deadlines.first().filter(|_| !removals.has_parted_with_tables())?;
        Some(at.saturating_sub(clock.wall_ms(events)))
    }
}

pub(crate) fn handle(bank: &mut SettingsView, from: BankId, job: JobId, message: Message) {
    match message {
        Message::Are(settings) => learn(bank, job, settings),
        Message::Known => home::hear(bank, from, job),
        Message::Ended => set(bank, job, None),
    }
}

/// Says what this entry has made due.
pub(crate) fn tend(bank: &mut SettingsView) {
    // Nothing may follow a retiring bank's last word.
    if bank.removals.has_parted_with_tables() {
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
pub(crate) fn bequeath(bank: &mut SettingsView) {
    for (job, settings) in bank.settings.by_job.clone() {
        send(bank, BankId::FIRST, job, Message::Are(settings));
    }
}

fn learn(bank: &mut SettingsView, job: JobId, settings: JobSettings) {
    let is_news = bank.settings.by_job.get(&job).is_none_or(|it| it.updates < settings.updates);
    if is_news && settings != JobSettings::default() {
        bank.settings.to_report.insert(job);
        set(bank, job, Some(settings));
    }
}

/// Puts a job's settings into effect at this bank, or forgets the job.
fn set(bank: &mut SettingsView, job: JobId, settings: Option<JobSettings>) {
    let stake = settings.as_ref().map(JobSettings::stake).unwrap_or_default();
    let bars_any = settings.as_ref().is_some_and(|it| !it.barred.is_empty());
    bank.settings.news.extend((stake != bank.parts.stake(job) || bars_any).then_some(job));
    bank.parts.set_stake(job, stake);
    bank.channels.introductions.set(job, settings.clone());
    bank.settings.by_job.remove(&job);
    bank.settings.by_job.extend(settings.map(|settings| (job, settings)));
}

fn send(bank: &mut SettingsView, to: BankId, job: JobId, message: Message) {
    if to == bank.id {
        handle(bank, to, job, message);
    } else if bank.directory.successor(to) == to {
        bank.channels.with(to).push(Lane::Credit, &Item::Settings(job, message.into()));
    }
}
