//! Builds a job from the pages of a suspended one, at the bank that is to be its home.
//!
//! A **load** is like a task that spawns for a long time and flushes as it goes. It holds a share of the job, and of each
//! scope that it has opened, until it is told that no more comes. So nothing can close for lack of the tasks that are still
//! to come. No task starts meanwhile: the job is under an [embargo]. `journal/resuming.md` has the reasons.
//!
//! Any client may send pages, so nothing in them is trusted. One that is not sound fails its job.

mod embargo;
mod forest;
mod graph;
mod load;
mod maker;
mod scopes;
mod seen_keys;
mod spread;
#[cfg(test)]
mod stories;

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::commit::Refusal;
use allback_protocol::limits::{Limit, MAX_NAME_BYTES};
use allback_protocol::names::Name;
use allback_protocol::resumption::{GIVE_UP_MS, Head, Order, Progress, SILENCE_MS};
use allback_protocol::settings::JobSettings;
use allback_protocol::status::{SharedTally, Verdict};
use allback_protocol::suspension::records;
use allback_protocol::tables::Likeness;
use serde::{Deserialize, Serialize};

use self::embargo::Embargoes;
pub(super) use self::embargo::{Embargo, tend_embargoes};
use self::load::Load;
pub(super) use self::seen_keys::SeenKeys;
use super::deferred::Budget;
use super::jobs::FirstTask;
use super::rewind::{self, confirmation, understudy};
use super::{Bank, homes, marks};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Loads {
    by_job: BTreeMap<JobId, Box<Load>>,
    /// Those that take no more pages, and are giving back their shares.
    ending: BTreeSet<JobId>,
    #[serde(default)]
    pub embargoes: Embargoes,
    /// The protected jobs that wait for a client, to make their first backup, each at most until this time.
    #[serde(default)]
    held: BTreeMap<JobId, u64>,
}

/// What a job keeps of having been resumed, so that a repeat of that finds it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Resumed {
    copy: u64,
    pub is_whole: bool,
    /// The suspended job whose name it has taken. That is deleted once this is whole, or else gets its name back.
    #[serde(default)]
    pub replaces: Option<JobId>,
    /// That of the program which it was resumed with, until it is given another.
    #[serde(default)]
    program: Option<Likeness>,
    /// The most that a task in its copy was known to need. The worker that has so much may be the last to join.
    #[serde(default)]
    pub memory_mib: u32,
}

/// Why a load fails its job.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("its copy is not sound: {0}")]
    Unsound(&'static str),
    #[error("as it was resumed, the job went {0}")]
    Over(Limit),
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(Fault::Unsound(otherwise)) }
}

impl Loads {
    pub fn contains(&self, job: JobId) -> bool {
        self.by_job.contains_key(&job)
    }

    pub fn jobs(&self) -> impl ExactSizeIterator<Item = JobId> {
        self.by_job.keys().copied()
    }

    /// The jobs that wait for more from a client.
    pub fn unfinished(&self) -> impl Iterator<Item = JobId> {
        self.jobs().filter(|job| !self.ending.contains(job))
    }

    /// When the first of those is to be given up, by the bank's own clock.
    pub(super) fn first_due(&self) -> Option<(u64, JobId)> {
        self.unfinished().map(|job| (self.by_job[&job].heard_ms + GIVE_UP_MS, job)).min()
    }

    /// A new job is under an embargo meanwhile, so that it can go back to its very start. No job leaves its home meanwhile.
    pub(super) fn hold(&mut self, job: JobId, now_ms: u64) {
        self.held.insert(job, now_ms + GIVE_UP_MS);
    }

    pub(super) fn release_hold(&mut self, job: JobId) {
        self.held.remove(&job);
    }

    pub(super) fn first_hold_ends(&self) -> Option<u64> {
        self.held.values().copied().min()
    }

    /// What the load of an understudy means to a `call`: its own, one to wait for, or one to replace.
    pub(super) fn turn(&self, understudy: JobId, call: u64, now_ms: u64) -> Progress {
        match self.by_job.get(&understudy) {
            Some(load) if load.call == call => load.progress(),
            Some(load) if now_ms < load.heard_ms + SILENCE_MS => Progress::Waiting,
            _ => Progress::Absent,
        }
    }

    /// If the job has a load, that takes no more pages.
    pub(super) fn end(&mut self, job: JobId) {
        self.ending.extend(self.contains(job).then_some(job));
    }

    pub(super) fn has_ending(&self) -> bool {
        !self.ending.is_empty()
    }

    pub(super) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.by_job.values().flat_map(|load| load.shares())
    }

    pub(super) fn bytes(&self) -> usize {
        self.sizes().map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn sizes(&self) -> impl Iterator<Item = (JobId, usize)> {
        self.by_job.iter().map(|(&job, load)| (job, load.bytes()))
    }
}

/// The `shares` are those of the tables that a page names.
pub(super) fn serve(
    bank: &mut Bank,
    order: Order,
    shares: &mut [Share],
) -> Result<Progress, Refusal> {
    match order {
        Order::Look(head) => look(bank, &head),
        Order::Begin(head) => match look(bank, &head)? {
            Progress::Absent => begin(bank, *head),
            Progress::Waiting if head.rewinds.is_none() => {
                let replaced = bank.jobs.named(&head.job.name).expect("it is waited for");
                // Two calls that did not wait would cancel each other's jobs for ever.
                let load = bank.loads.by_job.get(&replaced);
                if load.is_none_or(|it| bank.clock.now_ms() >= it.heard_ms + SILENCE_MS) {
                    bank.end_early(replaced, Verdict::Cancelled);
                }
                Ok(Progress::Waiting)
            }
            progress => Ok(progress),
        },
        Order::Protect(job) => rewind::protect(bank, job),
        Order::BackedUp(job, era) => Ok(rewind::note_backup(bank, job, era)),
        Order::Trouble(job, trouble) => Ok(rewind::note_trouble(bank, job, &trouble)),
        Order::Lost(job) => {
            rewind::strand(bank, job);
            Ok(Progress::Whole(job))
        }
        Order::Confirm(job) => {
            confirmation::confirm(bank, job);
            Ok(Progress::Whole(job))
        }
        Order::Refute(job, table) => {
            confirmation::refute(bank, job, table);
            Ok(Progress::Whole(job))
        }
        Order::Ask(job) => advance(bank, job, |_, _| Ok(())),
        Order::Abandon(job) => {
            if let Progress::Loading { .. } = progress_of(bank, job)? {
                // By this the client tells its own doing from somebody's `cancel`.
                bank.end_early(job, cut_short());
            }
            progress_of(bank, job)
        }
        Order::Add(job, parcel) => advance(bank, job, |load, bank| load.add(bank, &parcel, shares)),
        Order::Finish(job, pages) => advance(bank, job, |load, bank| {
            load.finish(bank, pages)?;
            let resumed =
                bank.jobs.resumed_mut(job).and_then(Option::as_mut).expect("it has a load");
            resumed.is_whole = true;
            if let Some(replaced) = resumed.replaces.take() {
                bank.delete(replaced).expect("it had its verdict when the load began");
            }
            understudy::take_over(bank, job);
            rewind::await_first_backup(bank, job);
            Ok(())
        }),
    }
}

/// Has a job's load take one `step`, if it is ready for that.
fn advance(
    bank: &mut Bank,
    job: JobId,
    step: impl FnOnce(&mut Load, &mut Bank) -> Result<(), Fault>,
) -> Result<Progress, Refusal> {
    bank.loads.by_job.entry(job).and_modify(|load| load.heard_ms = bank.clock.now_ms());
    if let Progress::Loading { is_busy: false, .. } = progress_of(bank, job)? {
        let mut load = bank.loads.by_job.remove(&job).expect("it is loading");
        if let Err(fault) = step(&mut load, bank) {
            bank.end_early(job, Verdict::Failed { reason: fault.to_string() });
        }
        bank.loads.by_job.insert(job, load);
        // A cancellation in that step could not find the load.
        if bank.cancelled.contains(&job) || progress_of(bank, job)? == Progress::Whole(job) {
            bank.loads.end(job);
        }
    }
    progress_of(bank, job)
}

/// A job has been given a program. Unless that is part of its load, it may differ from the one that it was resumed with.
pub(super) fn note_new_program(bank: &mut Bank, job: JobId) {
    if bank.jobs.is_open(job)
        && let Some(Some(resumed)) = bank.jobs.resumed_mut(job)
        && resumed.is_whole
    {
        resumed.program = None;
    }
    let understudy = bank.jobs.get(job).and_then(|it| it.protection()?.understudy);
    if let Some(Some(resumed)) = understudy.and_then(|it| bank.jobs.resumed_mut(it)) {
        resumed.program = None;
    }
}

/// Fails the jobs whose clients are gone. Nothing else would give them a verdict. Protected jobs just go on.
pub(super) fn give_up_silent(bank: &mut Bank) {
    bank.loads.held.retain(|_, until_ms| *until_ms > bank.clock.now_ms());
    while let Some((_, job)) = bank.loads.first_due().filter(|it| it.0 <= bank.clock.now_ms()) {
        bank.end_early(job, cut_short());
        bank.loads.end(job);
    }
}

fn cut_short() -> Verdict {
    Verdict::Failed { reason: "its `resume` was cut short: repeat that".into() }
}

/// Gives back the shares of loads that have ended. They may be millions.
pub(super) fn release(bank: &mut Bank, budget: &mut Budget) {
    while !budget.is_spent()
        && let Some(job) = bank.loads.ending.pop_first()
    {
        let load = bank.loads.by_job.remove(&job).expect("only a load ends");
        if let Some(rest) = load.release(bank, budget) {
            bank.loads.by_job.insert(job, rest);
            bank.loads.end(job);
        }
    }
}

fn look(bank: &Bank, head: &Head) -> Result<Progress, Refusal> {
    let Head { copy, job: record, call, program, options, rewinds, .. } = head;
    if let Some(old) = *rewinds {
        return understudy::look(bank, old, head);
    }
    let Some(id) = bank.jobs.named(&record.name) else { return Ok(Progress::Absent) };
    let job = bank.jobs.get(id).expect("it has a name");
    let is_same_search = job.origin() == record.first_task.call;
    let is_same_program =
        program.is_none() || job.resumed().is_some_and(|it| it.program == *program);
    let is_same_copy = is_same_program && job.resumed().is_some_and(|it| it.copy == *copy);
    // A client that takes over repeats the call that began the job, whose place has later copies by now.
    let takes_over = options.is_protected
        && is_same_program
        && options.fit_owner(&job.settings.owner)
        && job.has_backup(*copy, record);
    let replace =
        Ok(if job.shown_verdict().is_some() { Progress::Absent } else { Progress::Waiting });
    match progress_of(bank, id) {
        _ if job.is_suspended() => job.check_successor(record).and(replace),
        Ok(Progress::Ended(_)) => replace,
        Ok(Progress::Whole(_)) | Err(_) if takes_over => Ok(Progress::Whole(id)),
        Ok(Progress::Whole(_)) if !options.fit_owner(&job.settings.owner) => {
            Err(Refusal::NameTaken)
        }
        Ok(progress @ Progress::Whole(_)) if is_same_copy => Ok(progress),
        Ok(progress) if is_same_copy && bank.loads.by_job[&id].call == *call => Ok(progress),
        Ok(Progress::Loading { .. }) if is_same_search => replace,
        _ => Err(Refusal::NameTaken),
    }
}

fn begin(bank: &mut Bank, head: Head) -> Result<Progress, Refusal> {
    let protection = rewind::protection_of_copy(bank, bank.next_job(), &head);
    let Head { copy, job: mut record, call: owner, mut program, mut options, rewinds, .. } = head;
    if let Some(leading) = rewinds {
        if !understudy::prepare(bank, leading, &mut record) {
            return Ok(Progress::Whole(leading));
        }
        program = bank.jobs.get(leading).and_then(|it| it.resumed()?.program);
        options = Default::default();
    }
    let named = bank.jobs.named(&record.name).and_then(|it| bank.jobs.get(it));
    // The suspended job that a failed load was to replace is about to get its name back.
    if let Some(suspended) = named.and_then(|it| bank.jobs.get(it.resumed()?.replaces?)) {
        suspended.check_successor(&record)?;
    }
    let first = FirstTask::recorded(&record);
    let records::Job { name, keeps_lemmas, counters, .. } = record;
    if counters.keys().chain([&name, &first.type_name]).any(|name| name.len() > MAX_NAME_BYTES) {
        return Err(Refusal::Oversized);
    }
    let settings = JobSettings { updates: 0, ..record.settings }.with(&options, bank.wall_ms())?;
    bank.jobs.check_room(&first, &bank.rules)?;
    if keeps_lemmas && bank.lemmas.is_full(&bank.rules) {
        return Err(Refusal::OverLimit(Limit::Lemmas));
    }
    if let Some(Ok(Progress::Ended(failed))) =
        bank.jobs.named(&name).map(|it| progress_of(bank, it))
    {
        bank.delete(failed)?;
    }
    let replaces = bank.jobs.named(&name).filter(|_| rewinds.is_none());
    if bank.jobs.named(&name).is_none() {
        bank.names.add(bank.id, Name::Job(name.clone()));
    }

    let mut share = bank.ledger.open();
    let job = share.account();
    // The sum is taken as it was recorded, so a task that went missing on the way here keeps the job from being done.
    let mut report = marks::report(bank.ledger.split(&mut share), record.marks + -first.mark());
    report.tally = record.tally;
    report.slot_us = record.slot_us;
    counters.iter().for_each(|(name, &counter)| report.counters.count(name, counter));
    bank.jobs.open(job, name, first, settings, record.submitted_unix_ms);
    bank.jobs.set_rewinds(job, record.rewinds);
    record.resumed_at_ms.extend(rewinds.is_none().then_some(record.age_ms));
    bank.jobs.set_resumptions(job, &record.resumed_at_ms);
    match rewinds {
        Some(leading) => understudy::cast(bank, job, leading, protection),
        None if options.is_protected => bank.jobs.protect(job, protection),
        None => {}
    }
    super::settings::adopt(bank, job);
    *bank.jobs.resumed_mut(job).expect("it is open") =
        Some(Resumed { copy, is_whole: false, replaces, program, memory_mib: 0 });
    bank.jobs.start_clock(job, bank.clock.now_ms(), record.age_ms);
    // Each finished goal counts as its lemma comes, so a job that ends before that claims none that it lacks.
    bank.jobs.count_shared(job, SharedTally { finished: 0, ..record.shared });
    bank.loads.by_job.insert(job, Load::new(share, owner, bank.clock.now_ms()).into());
    bank.send_home(report);
    progress_of(bank, job)
}

fn progress_of(bank: &Bank, job: JobId) -> Result<Progress, Refusal> {
    let resumed = bank.jobs.get(job).and_then(|it| it.resumed());
    let resumed = resumed.ok_or_else(|| homes::why_missing(bank, job))?;
    Ok(match bank.loads.by_job.get(&job) {
        _ if resumed.is_whole => Progress::Whole(job),
        Some(load) if !bank.loads.ending.contains(&job) => load.progress(),
        _ => Progress::Ended(job),
    })
}
