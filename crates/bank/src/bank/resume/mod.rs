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
mod message;
mod orders;
mod pages;
mod scopes;
mod seen_keys;
mod spread;
#[cfg(test)]
mod stories;

use std::collections::{BTreeMap, BTreeSet};

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::commit::Refusal;
use allback_protocol::limits::Limit;
use allback_protocol::resumption::{GIVE_UP_MS, Head, Progress, SILENCE_MS};
use serde::{Deserialize, Serialize};

use self::embargo::Embargoes;
use self::load::Load;
pub(crate) use self::orders::give_up_silent;
pub(crate) use self::orders::release;
pub(crate) use self::orders::serve;
use super::accounts::jobs::Jobs;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::homes;
use super::lifecycle::rewind;
use super::queue::queues::Queues;
use super::steady_clock::SteadyClock;
use super::tasks::job_part::JobParts;
pub(crate) use crate::bank::resume::message::Embargo;
pub(crate) use crate::bank::resume::message::SeenKeys;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Loads {
    by_job: BTreeMap<JobId, Box<Load>>,
    /// Those that take no more pages, and are giving back their shares.
    ending: BTreeSet<JobId>,
    #[serde(default)]
    pub embargoes: Embargoes,
    /// The protected jobs that wait for a client, to make their first backup, each at most until this time.
    #[serde(default)]
    held: BTreeMap<JobId, u64>,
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
    pub(crate) fn first_due(&self) -> Option<(u64, JobId)> {
        self.unfinished().map(|job| (self.by_job[&job].heard_ms + GIVE_UP_MS, job)).min()
    }

    /// A new job is under an embargo meanwhile, so that it can go back to its very start. No job leaves its home meanwhile.
    pub(crate) fn hold(&mut self, job: JobId, now_ms: u64) {
        self.held.insert(job, now_ms + GIVE_UP_MS);
    }

    pub(crate) fn release_hold(&mut self, job: JobId) {
        self.held.remove(&job);
    }

    pub(crate) fn first_hold_ends(&self) -> Option<u64> {
        self.held.values().copied().min()
    }

    /// What the load of an understudy means to a `call`: its own, one to wait for, or one to replace.
    pub(crate) fn turn(&self, understudy: JobId, call: u64, now_ms: u64) -> Progress {
        match self.by_job.get(&understudy) {
            Some(load) if load.call == call => load.progress(),
            Some(load) if now_ms < load.heard_ms + SILENCE_MS => Progress::Waiting,
            _ => Progress::Absent,
        }
    }

    /// If the job has a load, that takes no more pages.
    pub(crate) fn end(&mut self, job: JobId) {
        self.ending.extend(self.contains(job).then_some(job));
    }

    pub(crate) fn has_ending(&self) -> bool {
        !self.ending.is_empty()
    }

    pub(crate) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.by_job.values().flat_map(|load| load.shares())
    }

    pub(crate) fn bytes(&self) -> usize {
        self.sizes().map(|(_, bytes)| bytes).sum()
    }

    pub(crate) fn sizes(&self) -> impl Iterator<Item = (JobId, usize)> {
        self.by_job.iter().map(|(&job, load)| (job, load.bytes()))
    }

    /// Lays and lifts embargoes. Call it in every entry, before any task is handed out.
    pub(crate) fn tend_embargoes(
        &mut self,
        jobs: &Jobs,
        directory: &Directory,
        parts: &JobParts,
        queues: &mut Queues,
        channels: &mut Channels,
    ) {
        let mut laid = std::mem::take(&mut self.embargoes.laid);
        let held = self.held.keys().copied();
        self.unfinished().chain(held).for_each(|job| _ = laid.entry(job).or_default());
        laid.retain(|&job, told| {
            // One that was cut short keeps its embargo until its tasks are all dropped.
            let resumed = jobs.get(job).and_then(|it| it.resumed());
            let lasts = jobs.is_open(job) && resumed.is_some_and(|it| !it.is_whole)
                || self.held.contains_key(&job);
            for other in Vec::from_iter(directory.others()) {
                if !lasts && told.contains_key(&other) {
                    Embargo::Lift(job).send(channels, other);
                } else if lasts && !told.contains_key(&other) && directory.removal(other).is_none()
                {
                    told.insert(other, false);
                    Embargo::Lay(job).send(channels, other);
                }
            }
            lasts
        });
        self.embargoes.laid = laid;
        // A home that is written off lifts none, and its tasks are dropped only some time later.
        let has_tasks = |job| parts.get(job).is_some_and(|part| !part.queues.is_empty());
        let accepted = &mut self.embargoes.accepted;
        accepted.retain(|&job| !directory.is_lost(job.home()) || has_tasks(job));
        queues.sticky.lift_embargoes(|job| self.embargoes.contains(job));
    }

    fn progress_of(
        &self,
        job: JobId,
        jobs: &Jobs,
        directory: &Directory,
    ) -> Result<Progress, Refusal> {
        let resumed = jobs.get(job).and_then(|it| it.resumed());
        let resumed = resumed.ok_or_else(|| homes::why_missing(directory, job))?;
        Ok(match self.by_job.get(&job) {
            _ if resumed.is_whole => Progress::Whole(job),
            Some(load) if !self.ending.contains(&job) => load.progress(),
            _ => Progress::Ended(job),
        })
    }

    fn look(
        &self,
        head: &Head,
        jobs: &Jobs,
        directory: &Directory,
        clock: &SteadyClock,
    ) -> Result<Progress, Refusal> {
        let Head { copy, job: record, call, program, options, rewinds } = head;
        if let Some(old) = *rewinds {
            return rewind::look(jobs, self, directory, clock, old, head);
        }
        let Some(id) = jobs.named(&record.name) else { return Ok(Progress::Absent) };
        let job = jobs.get(id).expect("it has a name");
        let is_same_search = job.origin() == record.first_task.call;
        let is_same_program =
            program.is_none() || job.resumed().is_some_and(|it| it.program == *program);
        let is_same_copy = is_same_program && job.resumed().is_some_and(|it| it.copy == *copy);
        // A client that takes over repeats the call that began the job, whose place has later copies by now.
        let takes_over = options.is_protected
            && is_same_program
            && options.fit(&job.settings)
            && job.has_backup(*copy, record);
        let replace =
            Ok(if job.shown_verdict().is_some() { Progress::Absent } else { Progress::Waiting });
        match self.progress_of(id, jobs, directory) {
            _ if job.is_suspended() => job.check_successor(record).and(replace),
            Ok(Progress::Ended(_)) => replace,
            Ok(Progress::Whole(_)) | Err(_) if takes_over => Ok(Progress::Whole(id)),
            Ok(Progress::Whole(_)) if !options.fit(&job.settings) => Err(Refusal::NameTaken),
            Ok(progress @ Progress::Whole(_)) if is_same_copy => Ok(progress),
            Ok(progress) if is_same_copy && self.by_job[&id].call == *call => Ok(progress),
            Ok(Progress::Loading { .. }) if is_same_search => replace,
            _ => Err(Refusal::NameTaken),
        }
    }
}

/// A job has been given a program. Unless that is part of its load, it may differ from the one that it was resumed with.
pub(crate) fn note_new_program(jobs: &mut Jobs, job: JobId) {
    if jobs.is_open(job)
        && let Some(Some(resumed)) = jobs.resumed_mut(job)
        && resumed.is_whole
    {
        resumed.program = None;
    }
}
