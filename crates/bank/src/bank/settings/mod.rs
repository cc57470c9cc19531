//! Brings a job's [settings](JobSettings) to the banks that have its work, and has them take effect there.
//!
//! They travel [ahead](introductions) of the first work that any bank sends to another. So no bank ever has a task of a capped
//! job without knowing that, and a small job that stays at home costs the other banks nothing. A bank that hears of a job
//! **reports** to its home, which tells it of the job's end. An update goes to every bank. Of a job with the defaults,
//! nobody is told anything.
//!
//! A capped job's home [allots](allotments) its slots to the banks, and each bank gives its [`quota`] to workers as permits.
//! `journal/owners.md` has the reasons.

mod allotments;
mod confinement;
mod home;
mod introductions;
mod quota;
mod spread;

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::message::Lane;
use allback_protocol::settings::{Briefing, Cap, JobSettings, OwnerKey};
use allback_protocol::wait::Need;
use allback_protocol::{BankId, JobId, WorkerId};
use allback_sched::quota::Appetite;
use serde::{Deserialize, Serialize};

pub(super) use self::allotments::Allotments;
pub(super) use self::confinement::confine;
pub(crate) use self::confinement::is_pin_of;
pub(super) use self::home::{adopt, close, desert, enforce_deadlines, update};
pub(super) use self::introductions::Introductions;
use self::quota::Quota;
pub(super) use self::quota::{give_permits, note_permits};
use super::channel::Item;
use super::{Bank, Effect};

/// Every capped job is looked at this often. That finds the permits of workers that have gone, and has banks take turns.
const SWEEP_MS: u64 = 500;

/// What a bank knows of the settings of running jobs, unless those are the defaults.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KnownSettings {
    by_job: BTreeMap<JobId, JobSettings>,
    /// One for each of those jobs that is capped.
    quotas: BTreeMap<JobId, Quota>,
    paused: BTreeSet<JobId>,
    /// Those of the jobs whose home this is.
    deadlines: BTreeSet<(u64, JobId)>,
    swept_ms: u64,
    /// The version of the directory when the bank last said everything anew.
    directory_version: u64,
    /// The jobs whose homes may be due a report.
    to_report: BTreeSet<JobId>,
    /// The jobs of this home whose slots may have to be divided anew.
    to_divide: BTreeSet<JobId>,
    /// The jobs that have both free permits and waiting tasks. Empty between entries.
    #[serde(default)]
    to_spread: BTreeSet<JobId>,
    /// The jobs whose briefings this entry has changed. Empty between entries.
    news: Vec<(JobId, OwnerKey)>,
}

/// What banks tell each other of a job's settings. Each is harmless to repeat, and to get late.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// From any bank.
    Are(JobSettings),
    /// To the job's home.
    Report(Report),
    /// From its home.
    Grant(Grant),
    /// From its home.
    Ended,
}

/// A bank knows of a job. The rest says something only if that is capped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    /// As in the settings that it has.
    updates: u64,
    /// That of the last grant under those.
    serial: u64,
    /// How many more permits its workers have than that has allowed.
    excess: u32,
    appetite: Appetite,
}

/// A bank may have so many of a job's slots, in place of any earlier number.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Grant {
    updates: u64,
    serial: u64,
    slots: u32,
}

impl KnownSettings {
    pub fn get(&self, job: JobId) -> Option<&JobSettings> {
        self.by_job.get(&job)
    }

    /// The jobs that may have no slot.
    pub(super) fn paused(&self) -> impl Iterator<Item = JobId> {
        self.paused.iter().copied()
    }

    /// The permits that go with a task of `job`, which is a worker's delivery of this number.
    pub fn permits_with(&self, job: JobId, worker: WorkerId, delivery: u64) -> Option<u32> {
        self.quotas.get(&job)?.permits_with(worker, delivery)
    }

    /// Whether `worker` is taken to have permits of `job`.
    pub fn has_permits(&self, job: JobId, worker: WorkerId) -> bool {
        self.quotas.get(&job).is_some_and(|quota| quota.is_held_by(worker))
    }

    pub fn capped(&self) -> impl Iterator<Item = JobId> {
        self.quotas.keys().copied()
    }

    pub(super) fn take_news(&mut self) -> impl Iterator<Item = Effect> {
        self.news.drain(..).map(|(job, owner)| Effect::Settings(job, owner))
    }

    pub(super) fn remembered(&self) -> usize {
        self.by_job.len() + self.quotas.len() + self.paused.len() + self.deadlines.len()
    }
}

/// What a worker must know of `job`, unless that has the defaults.
pub(crate) fn briefing(bank: &Bank, job: JobId) -> Option<Briefing> {
    let updates = bank.settings.get(job)?.updates;
    let cap = bank.settings.quotas.get(&job).map(|quota| Cap { updates, is_dry: quota.is_dry });
    Some(Briefing { stake: bank.parts.stake(job), cap })
}

/// The jobs that cannot end before their most slots are raised, and what to tell an operator of them.
pub(crate) fn needs(bank: &Bank) -> impl Iterator<Item = (JobId, Need)> {
    bank.settings.capped().filter_map(|job| {
        let most = bank.settings.get(job)?.max_slots?;
        let is_stuck = match most {
            0 => bank.jobs.contains(job),
            _ => quota::waiting(bank, job, u32::MAX).1 > most,
        };
        is_stuck.then_some((job, Need::Slots(most)))
    })
}

/// In how many milliseconds the bank needs an entry.
pub(super) fn wakes_in_ms(bank: &Bank) -> Option<u64> {
    let KnownSettings { quotas, paused, deadlines, swept_ms, .. } = &bank.settings;
    let deadline = deadlines.first().map(|(at, _)| at.saturating_sub(bank.events.unix_ms));
    let sweep = (swept_ms + SWEEP_MS).saturating_sub(bank.clock.now_ms());
    let sweep = (quotas.len() > paused.len()).then_some(sweep);
    deadline.into_iter().chain(sweep).min().filter(|_| !bank.has_parted_with_tables())
}

pub(super) fn handle(bank: &mut Bank, from: BankId, job: JobId, message: Message) {
    match message {
        Message::Are(settings) => learn(bank, job, settings),
        Message::Report(report) => home::hear(bank, from, job, report),
        Message::Grant(grant) => quota::take_grant(bank, job, grant),
        Message::Ended => set(bank, job, None),
    }
}

/// Says what this entry has made due, before tasks are handed out.
pub(super) fn tend(bank: &mut Bank) {
    // Nothing may follow a retiring bank's last word.
    if bank.has_parted_with_tables() {
        return;
    }
    let (known, now_ms) = (&mut bank.settings, bank.clock.now_ms());
    // What was addressed to a bank that has been removed is dropped, and a new bank has missed the updates.
    let version = bank.directory.version;
    if std::mem::replace(&mut known.directory_version, version) != version {
        known.to_report.extend(known.by_job.keys());
        known.quotas.values_mut().for_each(|quota| quota.reported = None);
        Vec::from_iter(known.by_job.keys().copied())
            .into_iter()
            .for_each(|it| home::repeat(bank, it));
    }
    let known = &mut bank.settings;
    if now_ms >= known.swept_ms + SWEEP_MS {
        known.swept_ms = now_ms;
        known.to_report.extend(known.quotas.keys());
        known.to_divide.extend(known.quotas.keys());
        Vec::from_iter(known.capped()).into_iter().for_each(|job| spread::to_a_bank(bank, job));
    }
    let known = &mut bank.settings;
    known.to_report.extend(bank.parts.changed().iter().filter(|it| known.quotas.contains_key(it)));
    // A home answers itself at once, so its own quota is settled within the entry.
    loop {
        if let Some(job) = bank.settings.to_report.pop_first() {
            report(bank, job);
        } else if let Some(job) = bank.settings.to_divide.pop_first() {
            home::divide(bank, job);
        } else {
            return;
        }
    }
}

/// Tells the successor of a retiring bank of every job. Scopes and parked tasks go there by a way of their own.
pub(super) fn bequeath(bank: &mut Bank) {
    for (job, settings) in bank.settings.by_job.clone() {
        send(bank, BankId::FIRST, job, Message::Are(settings));
    }
}

fn learn(bank: &mut Bank, job: JobId, settings: JobSettings) {
    let is_news = bank.settings.get(job).is_none_or(|known| known.updates < settings.updates);
    if is_news && settings != JobSettings::default() {
        set(bank, job, Some(settings));
    }
}

/// Puts a job's settings into effect at this bank, or forgets the job.
fn set(bank: &mut Bank, job: JobId, settings: Option<JobSettings>) {
    let known = &mut bank.settings;
    let (old, quota) = (known.by_job.remove(&job), known.quotas.remove(&job));
    known.paused.remove(&job);
    known.news.extend(settings.as_ref().or(old.as_ref()).map(|it| (job, it.stake().owner)));
    bank.channels.introductions.set(job, settings.clone());
    let stake = settings.as_ref().map(JobSettings::stake).unwrap_or_default();
    let is_capped = settings.as_ref().is_some_and(|it| it.max_slots.is_some());
    bank.parts.set_claim(job, stake, is_capped.then_some(0));
    bank.windows.set_without_permits(job, is_capped);
    let Some(settings) = settings else { return };
    if is_capped {
        let quota = quota.map_or_else(|| Quota::new(job, &bank.identities), Quota::after_update);
        known.quotas.insert(job, quota);
    }
    known.paused.extend(settings.is_paused().then_some(job));
    known.by_job.insert(job, settings);
    known.to_report.insert(job);
}

fn report(bank: &mut Bank, job: JobId) {
    let Some(&JobSettings { updates, max_slots, .. }) = bank.settings.get(job) else { return };
    let report = match max_slots {
        Some(max_slots) => quota::review(bank, job, updates, max_slots),
        None => Some(Report { updates, ..Report::default() }),
    };
    // The successor of a retiring bank has the job a moment before it answers for that bank.
    let home = if bank.jobs.contains(job) { bank.id } else { bank.directory.successor(job.home()) };
    report.into_iter().for_each(|report| send(bank, home, job, Message::Report(report)));
}

fn send(bank: &mut Bank, to: BankId, job: JobId, message: Message) {
    if to == bank.id {
        handle(bank, to, job, message);
    } else {
        bank.channels.with(to).push(Lane::Credit, &Item::Settings(job, message.into()));
    }
}
