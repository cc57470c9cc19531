//! The jobs that a bank is home to.
//!
//! A job gets one verdict, when its account closes, and that never changes. Until it is deleted it keeps a
//! share of each table that its results refer to.

pub(super) mod protection;

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::{Ledger, Share};
use allback_protocol::bound::PROGRAM;
use allback_protocol::commit::Refusal;
use allback_protocol::limits::{
    JOB_ALLOWANCE_BYTES, Limit, MAX_COUNTERS, MAX_PAYLOAD_BYTES, MAX_RUNNING_JOBS,
};
use allback_protocol::mark::Mark;
use allback_protocol::nesting::Extent;
use allback_protocol::settings::JobSettings;
use allback_protocol::status::{EventKind, JobStatus, SharedTally, Verdict};
use allback_protocol::suspension::records;
use allback_protocol::tables::Likeness;
use allback_protocol::task::{Counters, Kind, Output, Tally};
use allback_protocol::{BankId, JobId, TableId};
use serde::{Deserialize, Serialize};

use self::protection::{Protected, Protection};
use super::homes::deleted::{Deleted, Forgotten};
use super::marks;
use super::offers::Offers;
use super::outputs::{OutputFiles, Outputs};
use super::resume::Resumed;
use super::sizes::MemorySize;
use super::task_report::{Failure, TaskReport};
use crate::Rules;

/// About what a job takes before anything is added to it.
/// The state has sums of this, so another number needs a [migration](super::portable).
const JOB_BYTES: usize = 408;
/// A job remembers only so many of the copies that it was resumed from.
const MOST_RESUMPTIONS: usize = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Jobs {
    by_id: BTreeMap<JobId, Job>,
    by_name: BTreeMap<String, JobId>,
    pub(super) deleted: Deleted,
    #[serde(default)]
    pub(super) forgotten: Forgotten,
    #[serde(default)]
    pub(super) files: OutputFiles,
    /// What they and their results count for toward the limit.
    bytes: usize,
    /// How many have no verdict.
    running: usize,
    #[serde(default)]
    last_began_ms: u64,
    /// Those without a verdict that have a `patience_ms`.
    #[serde(default)]
    awaited: BTreeSet<JobId>,
    /// Those whose bounds this entry has changed. Empty between entries.
    news: Vec<JobId>,
    /// Whether new ones are, since the disks have no room for them.
    #[serde(default)]
    pub are_refused: bool,
    #[serde(default)]
    protected: Protected,
}

/// A job, from its submission until it is deleted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    name: String,
    first_task: FirstTask,
    phase: Phase,
    /// When it was submitted, and when it got its verdict. Nothing depends on them.
    unix_ms: (u64, Option<u64>),
    /// The [sum](marks) of its tasks that are in no scope.
    #[serde(default)]
    marks: Mark,
    tally: Tally,
    /// Its [cost](super::cost), in microseconds of a slot.
    #[serde(default)]
    slot_us: u64,
    counters: Counters,
    outputs: Outputs,
    offers: Offers,
    shared: SharedTally,
    /// What `outputs` count for toward the limits.
    results_bytes: usize,
    /// It fails for want of room on a disk, so it takes no more results.
    #[serde(default)]
    lacks_room: bool,
    /// The tables that `outputs` refer to.
    tables: BTreeMap<TableId, Share>,
    /// When it was submitted, by the bank's [own clock](super::steady_clock).
    #[serde(default)]
    began_ms: Option<u64>,
    #[serde(default)]
    resumed: Option<Resumed>,
    /// How long it had run elsewhere before `began_ms`. That may be longer than this bank has existed.
    #[serde(default)]
    earlier_ms: u64,
    /// For how long its client may be away, if it is to end with that.
    #[serde(default)]
    patience_ms: Option<u64>,
    #[serde(default)]
    pub settings: JobSettings,
    /// The other banks that know those, and must be told of its end.
    #[serde(default)]
    pub(super) informed: BTreeSet<BankId>,
    /// The age that its last copy says it has.
    #[serde(default)]
    copied_at_age_ms: u64,
    #[serde(default)]
    protection: Option<Box<Protection>>,
    /// How often it has gone back to a backup.
    #[serde(default)]
    rewinds: u64,
    /// The ages of the last copies that it was resumed from, in order.
    #[serde(default)]
    resumed_at_ms: Vec<u64>,
}

/// The parts of a job that may be too large for one message.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Bulk {
    pub outputs: Outputs,
    pub offers: Offers,
    pub tables: BTreeMap<TableId, Share>,
}

/// Enough to tell a repeated submission from a different one.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct FirstTask {
    pub type_name: String,
    pub kind: Kind,
    pub payload: Vec<u8>,
    /// The payload has only their sizes. They may have been freed by the time of a repeat.
    pub tables: Vec<TableId>,
    pub likeness: Option<Likeness>,
    pub keeps_lemmas: bool,
    #[serde(default)]
    pub parks: bool,
    pub call: Option<u64>,
    /// It is not known of a job that was resumed, or that an earlier release has stored.
    #[serde(default)]
    pub extra_slots: Option<u16>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Running,
    /// Its tasks are being dropped. Even this verdict waits until all the credit is back.
    Ending(Verdict),
    Over(Verdict),
}

impl FirstTask {
    /// That of a job which is built from its record.
    pub fn recorded(job: &records::Job) -> FirstTask {
        let records::FirstTask { type_name, kind, payload, likeness, call } =
            job.first_task.clone();
        let (keeps_lemmas, parks, (tables, extra_slots)) =
            (job.keeps_lemmas, job.parks, Default::default());
        FirstTask {
            type_name,
            kind,
            payload,
            tables,
            likeness,
            keeps_lemmas,
            parks,
            call,
            extra_slots,
        }
    }

    /// The client has drawn it, as it submitted the task.
    pub fn mark(&self) -> Mark {
        Mark(self.call.unwrap_or(0) as u32)
    }

    fn is_repeated_by(&self, other: &FirstTask) -> bool {
        let FirstTask {
            type_name,
            kind,
            payload,
            tables,
            likeness,
            keeps_lemmas,
            parks,
            call: _,
            extra_slots,
        } = other;
        let is_alike = likeness.is_some() && self.likeness == *likeness;
        // A shipped task's likeness is that of the whole task. Its payload has the size of its program,
        // which may differ in a repeat.
        let is_shipped_again = is_alike && kind.is_shipped(type_name);
        (&self.type_name, self.kind) == (type_name, *kind)
            && (self.keeps_lemmas, self.parks) == (*keeps_lemmas, *parks)
            && self.extra_slots.is_none_or(|it| Some(it) == *extra_slots)
            && (is_shipped_again
                || self.payload == *payload && (is_alike || self.tables == *tables))
    }
}

impl Job {
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn verdict(&self) -> Option<&Verdict> {
        match &self.phase {
            Phase::Over(verdict) => Some(verdict),
            Phase::Running | Phase::Ending(_) => None,
        }
    }

    /// The verdict that it has, or is going to have since it is ending early.
    pub(super) fn fate(&self) -> Option<&Verdict> {
        match &self.phase {
            Phase::Over(verdict) | Phase::Ending(verdict) => Some(verdict),
            Phase::Running => None,
        }
    }

    /// What is kept of it while it is suspended.
    pub(super) fn record(&self, now_ms: u64) -> records::Job {
        let &Job {
            ref name,
            ref first_task,
            unix_ms,
            marks,
            tally,
            slot_us,
            ref counters,
            shared,
            ref settings,
            ref protection,
            rewinds,
            ref resumed_at_ms,
            // These have pages of their own, or follow from the rest.
            outputs: _,
            offers: _,
            results_bytes: _,
            lacks_room: _,
            tables: _,
            phase: _,
            began_ms: _,
            resumed: _,
            earlier_ms: _,
            // Its client has been told that it was suspended, and will not wait where it is resumed.
            patience_ms: _,
            informed: _,
            copied_at_age_ms: _,
        } = self;
        let &FirstTask {
            ref type_name,
            kind,
            ref payload,
            tables: _,
            likeness,
            keeps_lemmas,
            parks,
            call,
            extra_slots: _,
        } = first_task;
        let (type_name, payload) = (type_name.clone(), payload.clone());
        records::Job {
            name: name.clone(),
            first_task: records::FirstTask { type_name, kind, payload, likeness, call },
            keeps_lemmas,
            parks,
            settings: settings.clone(),
            submitted_unix_ms: unix_ms.0,
            age_ms: self.age_ms(now_ms),
            marks,
            tally,
            slot_us,
            counters: counters.counters().map(|(name, counter)| (name.into(), counter)).collect(),
            shared,
            rewinds,
            era: protection.as_ref().map(|it| it.era),
            amendments: protection.as_ref().map(|it| it.amendments).unwrap_or_default(),
            serial: None,
            resumed_at_ms: resumed_at_ms.clone(),
        }
    }

    /// How long it has been running. One from before the bank had a clock counts as old.
    pub(super) fn age_ms(&self, now_ms: u64) -> u64 {
        self.began_ms
            .map_or(u64::MAX, |began_ms| (now_ms - began_ms).saturating_add(self.earlier_ms))
    }

    /// The call that submitted it, in this cluster or in the one where it was first suspended.
    pub(super) fn origin(&self) -> Option<u64> {
        self.first_task.call
    }

    /// Whether that is its verdict, or will be.
    pub(super) fn is_suspended(&self) -> bool {
        matches!(
            self.phase,
            Phase::Ending(Verdict::Suspended { .. }) | Phase::Over(Verdict::Suspended { .. })
        )
    }

    /// Whether a `copy` may take the place of this job, which is suspended, and so delete its results.
    ///
    /// The copy that ended it may, and so may any that was made of that one's job in another cluster. Neither is younger,
    /// and the second was resumed at this one's age, unless it remembers nothing from so long ago.
    pub(super) fn check_successor(&self, copy: &records::Job) -> Result<(), Refusal> {
        let (end_ms, starts_ms) = (self.copied_at_age_ms, &copy.resumed_at_ms);
        // An earlier release may have had the copy in between only if this job has no list, which it would have passed on.
        let may_have_forgotten = starts_ms.first().is_none_or(|&first_ms| first_ms > end_ms)
            && (self.resumed_at_ms.is_empty() || starts_ms.len() >= MOST_RESUMPTIONS);
        let has_forked =
            copy.age_ms != end_ms && !starts_ms.contains(&end_ms) && !may_have_forgotten;
        match copy.first_task.call == self.origin() {
            false => Err(Refusal::NameTaken),
            true if copy.age_ms < end_ms || has_forked => Err(Refusal::OlderCopy),
            true => Ok(()),
        }
    }

    pub(super) fn resumed(&self) -> Option<Resumed> {
        self.resumed
    }

    pub(super) fn patience_ms(&self) -> Option<u64> {
        self.patience_ms
    }

    /// Whether its account is open, or it may yet go on in another.
    fn may_go_on(&self) -> bool {
        self.verdict().is_none() || self.is_in_suspense()
    }

    pub fn outputs(&self) -> &Outputs {
        &self.outputs
    }

    pub fn keeps_lemmas(&self) -> bool {
        self.first_task.keeps_lemmas
    }

    pub(super) fn parks(&self) -> bool {
        self.first_task.parks
    }

    pub fn offers(&self) -> &Offers {
        &self.offers
    }

    pub fn status(&self, id: JobId, unix_ms: u64) -> JobStatus {
        let (submitted_unix_ms, ended) = self.unix_ms;
        let bounds = self.offers.bounds().filter(|it| it.name != PROGRAM);
        JobStatus {
            id,
            name: self.name.clone(),
            settings: self.settings.clone(),
            verdict: self.shown_verdict().cloned(),
            submitted_unix_ms,
            elapsed_ms: ended.unwrap_or(unix_ms).saturating_sub(submitted_unix_ms),
            slot_seconds: self.slot_us as f64 / 1e6,
            unfinished: 0,
            tally: self.tally,
            counters: self.counters.iter().map(|(name, value)| (name.into(), value)).collect(),
            bounds: bounds.map(|it| (it.name.clone(), it.score)).collect(),
            results: if self.withholds_results() { 0 } else { self.outputs.len() },
            shared: self.shared,
            parked: Default::default(),
            rewinds: self.rewinds,
            protection: self.protection().map(Protection::status),
        }
    }

    /// Roughly the most that its status takes up in a message.
    pub fn status_bytes(&self) -> usize {
        let reason = self.verdict().and_then(Verdict::reason).unwrap_or_default();
        let bounds = self.offers.bounds().map(|bound| 16 + bound.name.len()).sum::<usize>();
        self.name.len() + self.settings.owner.len() + reason.len() + self.counters.bytes() + bounds
    }

    fn bytes(&self) -> usize {
        let names =
            2 * self.name.len() + self.settings.owner.len() + self.first_task.type_name.len();
        let task = self.first_task.payload.len() + 8 * self.first_task.tables.len();
        JOB_BYTES + names + task + self.grown_bytes()
    }

    /// What its tasks have added to it.
    fn grown_bytes(&self) -> usize {
        self.results_bytes + self.counters.bytes() + self.offers.bytes()
    }

    /// Takes a report's counts and, if there is room, its results. Says which limit it has gone over.
    ///
    /// `others` is what the other jobs take up, and `before` what it had grown by without the report.
    fn take(
        &mut self,
        report: &mut TaskReport,
        others: usize,
        before: usize,
        rules: &Rules,
    ) -> Option<Limit> {
        let more = report.results_bytes();
        self.marks += report.marks;
        self.tally.merge(report.tally);
        self.counters.merge(&report.counters);
        if self.lacks_room && more > 0 {
            return Some(Limit::Room);
        }
        if report.has_overflowed || self.results_bytes + more > rules.job_results_bytes {
            return Some(Limit::JobResults);
        }
        let grows_large = self.grown_bytes() + more > before.max(JOB_ALLOWANCE_BYTES);
        if grows_large && others + self.bytes() + more > rules.jobs_bytes {
            return Some(Limit::AllJobs);
        }
        self.results_bytes += more;
        self.outputs.extend(std::mem::take(&mut report.outputs));
        // One share of each table is enough. The spare ones are left in the report.
        let spare = report.tables.drain(..).flat_map(|it| self.tables.insert(it.account(), it));
        report.tables = spare.collect();
        (self.counters.names() > MAX_COUNTERS).then_some(Limit::Counters)
    }

    /// The name of its first task's type, if that is of this kind.
    pub(super) fn name_of_type(&self, kind: Kind) -> Option<&str> {
        let FirstTask { kind: first, type_name, .. } = &self.first_task;
        // All shipped programs have one shape, so any other kind is that of another pool.
        let is_it =
            if first.is_shipped(type_name) { *first == kind } else { first.has_same_name(kind) };
        is_it.then_some(type_name)
    }
}

impl Jobs {
    pub fn get(&self, id: JobId) -> Option<&Job> {
        self.by_id.get(&id)
    }

    /// A job that has no verdict. Its owner must stay as it is.
    pub(super) fn running_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.by_id.get_mut(&id).filter(|job| job.verdict().is_none())
    }

    pub fn contains(&self, id: JobId) -> bool {
        self.by_id.contains_key(&id)
    }

    pub fn verdict(&self, id: JobId) -> Option<&Verdict> {
        self.get(id)?.verdict()
    }

    /// Whether there is such a job, and it has no verdict.
    pub fn is_open(&self, id: JobId) -> bool {
        self.contains(id) && self.verdict(id).is_none()
    }

    pub fn named(&self, name: &str) -> Option<JobId> {
        self.by_name.get(name).copied()
    }

    /// The jobs from `first` on, oldest first.
    pub fn from(&self, first: Option<JobId>) -> impl Iterator<Item = (JobId, &Job)> {
        first.map_or(self.by_id.range(..), |id| self.by_id.range(id..)).map(|(&id, job)| (id, job))
    }

    /// Roughly the memory that they and their latest results take.
    pub fn bytes(&self) -> usize {
        self.bytes.saturating_sub(self.files.counted_bytes())
    }

    /// The same for each that has no verdict.
    pub(super) fn open_sizes(&self) -> impl Iterator<Item = MemorySize> {
        let open = self.by_id.iter().rev().filter(|(_, job)| job.verdict().is_none());
        open.take(self.running)
            .map(|(&id, job)| (id, job.bytes().saturating_sub(self.files.counted_bytes_of(id))))
    }

    /// The next result of this job fails it, and none is kept.
    pub(super) fn refuse_results(&mut self, id: JobId) {
        self.by_id.entry(id).and_modify(|job| job.lacks_room = true);
    }

    /// A job's results from number `from` on.
    pub fn outputs_since(&self, id: JobId, from: u64) -> impl Iterator<Item = Output> {
        self.get(id).into_iter().flat_map(move |job| self.files.since(id, &job.outputs, from))
    }

    /// Moves results to files, if the job's latest have made those in memory too many.
    pub(super) fn make_room(&mut self, id: JobId, rules: &Rules) {
        self.by_id.entry(id).and_modify(|job| self.files.note(id, &mut job.outputs, rules));
        while let Some(id) = self.files.due(rules) {
            let job = self.by_id.get_mut(&id).expect("a job that is deleted is forgotten there");
            self.files.take(id, &mut job.outputs, rules);
        }
    }

    /// The same for every job, since an older release kept all results in memory.
    pub(super) fn make_room_for_all(&mut self, rules: &Rules) {
        for id in Vec::from_iter(self.by_id.keys().copied()) {
            self.make_room(id, rules);
        }
    }

    /// How many jobs, tables and bounds there are to look through.
    pub(super) fn items(&self) -> usize {
        let inside = self.by_id.values().map(|job| job.tables.len() + job.offers.bounds().len());
        self.by_id.len()
            + self.by_name.len()
            + self.awaited.len()
            + self.protected.len()
            + inside.sum::<usize>()
    }

    /// Every share that a result holds, with the name of its job.
    pub(super) fn shares(&self) -> impl Iterator<Item = (&str, &Share)> {
        self.by_id.values().flat_map(|job| {
            job.tables.values().chain(job.offers.shares()).map(|share| (&job.name[..], share))
        })
    }

    /// The share of a table that one of a job's results refers to.
    pub(super) fn share_of(&mut self, id: JobId, table: TableId) -> Result<&mut Share, Refusal> {
        let job = self.by_id.get_mut(&id).ok_or(Refusal::NoSuchJob)?;
        job.tables
            .get_mut(&table)
            .or_else(|| job.offers.share_of(table))
            .ok_or(Refusal::NoSuchTable)
    }

    /// Whether a job may be submitted. If it has been, gives its id.
    pub(super) fn admit(
        &self,
        name: &str,
        first_task: &FirstTask,
        rules: &Rules,
    ) -> Result<Option<JobId>, Refusal> {
        if let Some(id) = first_task.call.and_then(|call| self.deleted.job_of(call)) {
            return Ok(Some(id));
        }
        match self.named(name) {
            Some(id) if self.by_id[&id].first_task.is_repeated_by(first_task) => Ok(Some(id)),
            Some(_) => Err(Refusal::NameTaken),
            None => self.check_room(first_task, rules).map(|()| None),
        }
    }

    /// Whether there may be one more job.
    pub(super) fn check_room(&self, first_task: &FirstTask, rules: &Rules) -> Result<(), Refusal> {
        if first_task.payload.len().max(10 * first_task.tables.len()) > MAX_PAYLOAD_BYTES {
            Err(Refusal::Oversized)
        } else if self.bytes > rules.jobs_bytes {
            Err(Refusal::OverLimit(Limit::AllJobs))
        } else if self.are_refused {
            Err(Refusal::OverLimit(Limit::Room))
        } else if self.running >= MAX_RUNNING_JOBS {
            Err(Refusal::OverLimit(Limit::RunningJobs))
        } else {
            Ok(())
        }
    }

    pub(super) fn note_copy(&mut self, id: JobId, age_ms: u64) {
        self.by_id.entry(id).and_modify(|job| job.copied_at_age_ms = age_ms);
    }

    pub(super) fn set_resumptions(&mut self, id: JobId, ages_ms: &[u64]) {
        let last = &ages_ms[ages_ms.len().saturating_sub(MOST_RESUMPTIONS)..];
        self.by_id.entry(id).and_modify(|job| job.resumed_at_ms = last.into());
    }

    pub(super) fn resumed_mut(&mut self, id: JobId) -> Option<&mut Option<Resumed>> {
        self.by_id.get_mut(&id).map(|job| &mut job.resumed)
    }

    /// Adds a job that was [admitted](Jobs::admit).
    pub(super) fn open(
        &mut self,
        id: JobId,
        name: String,
        first_task: FirstTask,
        settings: JobSettings,
        unix_ms: u64,
    ) {
        self.by_name.insert(name.clone(), id);
        let (tally, counters, outputs, offers, shared, results_bytes, tables) = Default::default();
        let phase = Phase::Running;
        let job = Job {
            name,
            marks: first_task.mark(),
            first_task,
            phase,
            unix_ms: (unix_ms, None),
            tally,
            slot_us: 0,
            counters,
            outputs,
            offers,
            shared,
            results_bytes,
            lacks_room: false,
            tables,
            began_ms: None,
            resumed: None,
            earlier_ms: 0,
            patience_ms: None,
            settings,
            informed: BTreeSet::new(),
            copied_at_age_ms: 0,
            protection: None,
            rewinds: 0,
            resumed_at_ms: Vec::new(),
        };
        self.bytes += job.bytes();
        self.running += 1;
        self.by_id.insert(id, job);
    }

    /// What they and their results count for toward the limit.
    pub fn counted_bytes(&self) -> usize {
        self.bytes
    }

    /// Takes a job out, for the successor of a bank that retires.
    pub(super) fn take(&mut self, id: JobId) -> Option<Job> {
        let job = self.by_id.remove(&id)?;
        if job.is_shown() {
            self.by_name.remove(&job.name);
        }
        self.protected.remove(id, &job);
        self.bytes -= job.bytes();
        self.running -= usize::from(job.verdict().is_none());
        self.awaited.remove(&id);
        Some(job)
    }

    /// Undoes that, at the successor.
    pub(super) fn adopt(&mut self, id: JobId, job: Job) {
        let replaced = self.named(&job.name).and_then(|it| self.get(it)?.resumed?.replaces);
        self.protected.add(id, &job);
        if replaced != Some(id) && job.is_shown() {
            self.by_name.insert(job.name.clone(), id);
        }
        self.bytes += job.bytes();
        self.running += usize::from(job.verdict().is_none());
        self.awaited.extend((job.patience_ms.is_some() && job.may_go_on()).then_some(id));
        self.by_id.insert(id, job);
        self.news.push(id);
    }

    /// Exchanges the large parts of a job for `bulk`.
    pub(super) fn swap_bulk(&mut self, id: JobId, bulk: &mut Bulk) {
        let Some(job) = self.by_id.get_mut(&id) else { return };
        self.bytes -= job.bytes();
        std::mem::swap(&mut job.outputs, &mut bulk.outputs);
        std::mem::swap(&mut job.offers, &mut bulk.offers);
        std::mem::swap(&mut job.tables, &mut bulk.tables);
        self.bytes += job.bytes();
    }

    /// While any job runs, how long ago the last was submitted.
    pub(super) fn least_age_ms(&self, now_ms: u64) -> Option<u64> {
        (self.running > 0).then(|| now_ms - self.last_began_ms)
    }

    /// Has a new job end with its client.
    pub(super) fn set_patience(&mut self, id: JobId, patience_ms: u64) {
        self.by_id.entry(id).and_modify(|job| job.patience_ms = Some(patience_ms));
        self.awaited.insert(id);
    }

    /// The running jobs that end with their clients, each with its patience and its age.
    pub fn awaited(&self, now_ms: u64) -> impl Iterator<Item = (JobId, u64, u64)> {
        self.awaited.iter().filter_map(move |&id| {
            let job = self.get(id).filter(|job| job.fate().is_none() || job.is_in_suspense())?;
            Some((id, job.patience_ms?, job.age_ms(now_ms)))
        })
    }

    pub(super) fn start_clock(&mut self, id: JobId, now_ms: u64, age_ms: u64) {
        self.by_id
            .entry(id)
            .and_modify(|job| (job.began_ms, job.earlier_ms) = (Some(now_ms), age_ms));
        self.last_began_ms = self.last_began_ms.max(now_ms.saturating_sub(age_ms));
    }

    /// Takes what it keeps out of a report, and leaves the shares that are to go back. If the job must
    /// fail, says why.
    pub(super) fn file(&mut self, report: &mut TaskReport, rules: &Rules) -> Option<String> {
        let id = report.share.account();
        self.add_cost(id, std::mem::take(&mut report.slot_us));
        let job = self.by_id.get_mut(&id)?;
        let (others, before) = (self.bytes - job.bytes(), job.grown_bytes());
        let offers = job.offers.file(report);
        let limit = job.take(report, others, before, rules);
        self.bytes = others + job.bytes();
        self.news.extend(offers.has_improved.then_some(id));
        report.tables.extend(offers.spare);
        let failure = report.failure.take().map(Failure::into_reason).or(offers.failure);
        let failure = failure
            .or_else(|| Some(format!("the job went {}", limit?)))
            .or_else(|| job.counters.failure());
        self.make_room(id, rules);
        failure
    }

    pub(super) fn count_shared(&mut self, id: JobId, more: SharedTally) {
        self.by_id.entry(id).and_modify(|job| job.shared.merge(more));
    }

    /// The runs of an account that has been replaced still count for its job.
    pub(super) fn add_cost(&mut self, id: JobId, slot_us: u64) {
        let id = self.current(id);
        self.by_id.entry(id).and_modify(|job| job.slot_us = job.slot_us.saturating_add(slot_us));
    }

    /// Adds to the sum of a job that is open.
    pub(super) fn add_marks(&mut self, id: JobId, marks: Mark) {
        self.by_id.entry(id).and_modify(|job| job.marks += marks);
    }

    /// Counts memory that is kept elsewhere for a job, until it is deleted.
    pub(super) fn charge(&mut self, id: JobId, bytes: usize) {
        if let Some(job) = self.by_id.get_mut(&id) {
            (job.results_bytes, self.bytes) = (job.results_bytes + bytes, self.bytes + bytes);
        }
    }

    /// Decides what the job's verdict will be. Says no if that has been decided already.
    pub(super) fn end_early(&mut self, id: JobId, verdict: Verdict) -> bool {
        let running = self.by_id.get_mut(&id).filter(|job| job.phase == Phase::Running);
        running.map(|job| job.phase = Phase::Ending(verdict)).is_some()
    }

    /// An account has closed. If it is a job's, gives the announcement of its verdict.
    pub(super) fn close(&mut self, id: JobId, unix_ms: u64) -> Option<EventKind> {
        // Clean-up tasks make a job that nobody submitted or waits for.
        let job = self.by_id.get_mut(&id)?;
        let verdict = match &job.phase {
            Phase::Running => marks::fault("the job", job.marks)
                .map_or(Verdict::Done, |reason| Verdict::Failed { reason }),
            Phase::Ending(verdict) => verdict.clone(),
            Phase::Over(_) => unreachable!("job {id} closed twice"),
        };
        (job.phase, job.unix_ms.1) = (Phase::Over(verdict), Some(unix_ms));
        self.running -= 1;
        if !job.may_go_on() {
            self.awaited.remove(&id);
            if job.first_task.kind.is_shipped(&job.first_task.type_name) {
                self.news.push(id);
            }
        }
        self.announcement(id)
    }

    /// Forgets a job that has its verdict, and gives the shares of its results.
    pub(super) fn delete(
        &mut self,
        id: JobId,
    ) -> Result<impl Iterator<Item = Share> + use<>, Refusal> {
        if self.is_open(id)
            || self.get(id).is_some_and(|it| it.is_shown() && it.withholds_results())
        {
            return Err(Refusal::StillRunning);
        }
        let job = self.by_id.remove(&id).inspect(|job| {
            if self.named(&job.name) == Some(id) {
                match job.resumed.and_then(|it| it.replaces).filter(|&it| self.contains(it)) {
                    Some(suspended) => self.by_name.insert(job.name.clone(), suspended),
                    None => self.by_name.remove(&job.name),
                };
            }
            self.bytes -= job.bytes();
            self.files.forget(id, &job.outputs);
            self.protected.remove(id, job);
            job.first_task
                .call
                .filter(|_| job.is_shown())
                .inspect(|&call| self.deleted.add(call, id, &job.name, &mut self.forgotten));
        });
        Ok(job.into_iter().flat_map(|job| job.tables.into_values().chain(job.offers.into_shares())))
    }

    /// The jobs whose bounds have improved since the last call, and the shipped ones that have ended.
    pub(super) fn take_news(&mut self) -> Vec<JobId> {
        std::mem::take(&mut self.news)
    }

    pub(super) fn programs(&mut self) -> Programs<'_> {
        Programs(self)
    }
}

/// The programs that running jobs have been given in place of those that their tasks carry.
pub(super) struct Programs<'a>(&'a mut Jobs);

impl Programs<'_> {
    /// Swaps the new program's share in `shares` for that of the one before. A job that has ended takes none.
    pub fn set(self, id: JobId, extent: Extent, shares: &mut Vec<Share>) -> Result<(), Refusal> {
        let job = self.0.get(id).ok_or(Refusal::NoSuchJob)?;
        if !job.first_task.kind.is_shipped(&job.first_task.type_name) {
            return Err(Refusal::NotShipped);
        } else if job.may_go_on() {
            let table = shares.pop().ok_or(Refusal::NoSuchTable)?;
            shares.extend(self.replace(id, table, extent));
        }
        Ok(())
    }

    /// The same for a job that is known to take one.
    pub fn replace(self, id: JobId, table: Share, extent: Extent) -> Vec<Share> {
        self.0.news.push(id);
        self.change(id, |offers| offers.set_program(table, extent))
    }

    pub fn split(self, id: JobId, ledger: &mut Ledger) -> Result<(Share, Extent), Refusal> {
        let program = self.0.by_id.get_mut(&id).and_then(|job| job.offers.program());
        program.map(|(share, extent)| (ledger.split(share), extent)).ok_or(Refusal::NoSuchTable)
    }

    /// Gives the share of a job's program, which has no use once the job has ended.
    pub fn release(self, id: JobId) -> Vec<Share> {
        self.change(id, Offers::take_program)
    }

    fn change(self, id: JobId, change: impl FnOnce(&mut Offers) -> Vec<Share>) -> Vec<Share> {
        let Some(job) = self.0.by_id.get_mut(&id) else { return Vec::new() };
        self.0.bytes -= job.bytes();
        let old = change(&mut job.offers);
        self.0.bytes += job.bytes();
        old
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;

    use super::*;

    fn first_task(payload: u8) -> FirstTask {
        FirstTask {
            type_name: String::new(),
            kind: Kind(0),
            payload: vec![payload],
            tables: Vec::new(),
            likeness: None,
            keeps_lemmas: false,
            parks: false,
            call: None,
            extra_slots: Some(0),
        }
    }

    fn one_job() -> (Jobs, JobId) {
        let (mut jobs, id) = (Jobs::default(), JobId::new(BankId::FIRST, 0));
        jobs.open(id, "job".into(), first_task(1), JobSettings::default(), 0);
        (jobs, id)
    }

    #[test]
    fn a_repeated_submission_is_the_same_job_and_a_different_one_is_refused() {
        let (jobs, id) = one_job();
        let admit = |name, payload| jobs.admit(name, &first_task(payload), &Rules::default());
        assert_eq!(admit("job", 1), Ok(Some(id)));
        assert_eq!(admit("job", 2), Err(Refusal::NameTaken));
        assert_eq!(admit("other", 1), Ok(None));
    }

    #[test]
    fn a_submission_with_other_slots_is_a_different_one() {
        let with = |extra_slots| FirstTask { extra_slots, ..first_task(1) };
        assert!(!with(Some(7)).is_repeated_by(&with(Some(0))));
        assert!(with(None).is_repeated_by(&with(Some(7))));
    }

    #[test]
    fn a_shipped_task_is_known_by_its_likeness_alone() {
        let shipped = |payload, likeness: Option<u8>| FirstTask {
            kind: Kind::of(allback_protocol::kind::SHIPPED),
            likeness: likeness.map(|it| Likeness([it; 16])),
            ..first_task(payload)
        };
        assert!(shipped(1, Some(1)).is_repeated_by(&shipped(2, Some(1))));
        assert!(!shipped(1, Some(1)).is_repeated_by(&shipped(2, Some(2))));
        assert!(!shipped(1, None).is_repeated_by(&shipped(2, None)));
    }

    #[test]
    fn a_call_that_is_tried_again_does_not_start_its_deleted_job_anew() {
        let (mut jobs, id) = (Jobs::default(), JobId::new(BankId::FIRST, 0));
        let task = |call| FirstTask { call: Some(call), ..first_task(1) };
        jobs.open(id, "job".into(), task(7), JobSettings::default(), 0);
        jobs.close(id, 0).unwrap();
        assert!(jobs.delete(id).is_ok());
        let admit = |call| jobs.admit("job", &task(call), &Rules::default());
        assert_eq!([7, 8].map(admit), [Ok(Some(id)), Ok(None)]);
    }

    #[test]
    fn a_repeat_has_the_same_tables_or_tables_that_are_alike() {
        let task = |serial, likeness: Option<u8>| FirstTask {
            tables: vec![TableId::new(BankId::FIRST, serial)],
            likeness: likeness.map(|byte| Likeness([byte; 16])),
            ..first_task(1)
        };
        assert!(task(1, Some(1)).is_repeated_by(&task(2, Some(1))));
        assert!(task(1, Some(1)).is_repeated_by(&task(1, None)));
        assert!(!task(1, Some(1)).is_repeated_by(&task(2, Some(2))));
        assert!(!task(1, None).is_repeated_by(&task(2, None)));
    }

    #[test]
    fn the_first_reason_to_end_early_becomes_the_verdict_once_the_account_closes() {
        let (mut jobs, id) = one_job();
        assert!(jobs.end_early(id, Verdict::Cancelled));
        assert!(!jobs.end_early(id, Verdict::Failed { reason: String::new() }));
        assert!(jobs.verdict(id).is_none() && jobs.delete(id).is_err());
        jobs.close(id, 0).unwrap();
        assert_eq!(jobs.verdict(id), Some(&Verdict::Cancelled));
        assert!(jobs.delete(id).is_ok() && jobs.items() + jobs.bytes() == 0);
    }
}
