//! The jobs that a bank is home to.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::bound::Bound;
use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::limits::{
    JOB_ALLOWANCE_BYTES, Limit, MAX_COUNTERS, MAX_PAYLOAD_BYTES, MAX_RUNNING_JOBS,
};
use allback_protocol::status::{EventKind, JobStatus, Verdict};
use allback_protocol::task::{Counters, Kind, Place, Tally};
use allback_protocol::{JobId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::offers::Offers;
use super::outputs::Outputs;
use super::parcel::{Failure, Parcel};
use super::task::Task;
use crate::Rules;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Jobs {
    pub by_id: BTreeMap<JobId, Job>,
    pub by_name: BTreeMap<String, JobId>,
    /// Roughly the memory that they and their results take.
    pub(super) bytes: usize,
    /// How many have no verdict.
    running: usize,
    /// Those whose bounds this entry has changed. Empty between entries.
    #[serde(skip)]
    pub(super) news: Vec<JobId>,
}

/// A job, from its submission until it is deleted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(super) name: String,
    first_task: FirstTask,
    phase: Phase,
    tally: Tally,
    counters: Counters,
    pub outputs: Outputs,
    pub offers: Offers,
    /// What `outputs` count for toward the limits.
    results_bytes: usize,
    /// The tables that `outputs` refer to.
    pub(super) tables: BTreeMap<TableId, Share>,
}

/// Enough to tell a repeated submission from a different one.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FirstTask {
    pub type_name: String,
    pub kind: Kind,
    pub payload: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Running,
    /// Its tasks are being dropped. Even this verdict waits until all the credit is back.
    Ending(Verdict),
    Over(Verdict),
}

impl Job {
    pub fn verdict(&self) -> Option<&Verdict> {
        match &self.phase {
            Phase::Over(verdict) => Some(verdict),
            Phase::Running | Phase::Ending(_) => None,
        }
    }

    pub fn status(&self, id: JobId) -> JobStatus {
        JobStatus {
            id,
            name: self.name.clone(),
            verdict: self.verdict().cloned(),
            tally: self.tally,
            counters: self.counters.iter().map(|(name, value)| (name.into(), value)).collect(),
            bounds: self.offers.bounds().map(|it| (it.name.clone(), it.score)).collect(),
            results: self.outputs.len(),
        }
    }

    /// Roughly the most that its status takes up in a message.
    pub fn status_bytes(&self) -> usize {
        let reason = self.verdict().and_then(Verdict::reason).unwrap_or_default();
        let bounds = self.offers.bounds().map(|bound| 16 + bound.name.len()).sum::<usize>();
        self.name.len() + reason.len() + self.counters.bytes() + bounds
    }

    fn bytes(&self) -> usize {
        let names = 2 * self.name.len() + self.first_task.type_name.len();
        size_of::<Job>() + names + self.first_task.payload.len() + self.grown_bytes()
    }

    /// What its tasks have added to it.
    fn grown_bytes(&self) -> usize {
        self.results_bytes + self.counters.bytes() + self.offers.bytes()
    }

    /// Takes a parcel's counts and, if there is room, its results. Says which limit it has gone over.
    ///
    /// `others` is what the other jobs take up, and `before` what it had grown by without the parcel.
    fn take(
        &mut self,
        parcel: &mut Parcel,
        others: usize,
        before: usize,
        rules: &Rules,
    ) -> Option<Limit> {
        let more = parcel.results_bytes();
        self.tally.merge(parcel.tally);
        self.counters.merge(&parcel.counters);
        if parcel.has_overflowed || self.results_bytes + more > rules.job_results_bytes {
            return Some(Limit::JobResults);
        }
        let grows_large = self.grown_bytes() + more > before.max(JOB_ALLOWANCE_BYTES);
        if grows_large && others + self.bytes() + more > rules.jobs_bytes {
            return Some(Limit::AllJobs);
        }
        self.results_bytes += more;
        self.outputs.extend(std::mem::take(&mut parcel.outputs));
        // One share of each table is enough. The spare ones are left in the parcel.
        let spare = parcel.tables.drain(..).flat_map(|it| self.tables.insert(it.account(), it));
        parcel.tables = spare.collect();
        (self.counters.names() > MAX_COUNTERS).then_some(Limit::Counters)
    }

    /// The name of its first task's type, if that is of this kind.
    pub(super) fn name_of_type(&self, kind: Kind) -> Option<&str> {
        (self.first_task.kind == kind).then_some(&self.first_task.type_name)
    }
}

impl Bank {
    /// The bounds of a job whose home this is, as far as they are committed.
    pub fn bounds(&self, job: JobId) -> impl Iterator<Item = &Bound> {
        self.jobs.by_id.get(&job).into_iter().flat_map(|job| job.offers.bounds())
    }

    /// Opens a job's account, and gives all its credit to the first task.
    pub(super) fn submit(
        &mut self,
        client: WorkerId,
        name: String,
        first_task: FirstTask,
        tables: &[TableId],
    ) -> Result<Reply, Refusal> {
        if let Some(&id) = self.jobs.by_name.get(&name) {
            let same = self.jobs.by_id[&id].first_task == first_task;
            return if same { Ok(Reply::Job(id)) } else { Err(Refusal::NameTaken) };
        }
        if first_task.payload.len().max(10 * tables.len()) > MAX_PAYLOAD_BYTES {
            return Err(Refusal::Oversized);
        }
        if self.jobs.bytes > self.rules.jobs_bytes {
            return Err(Refusal::OverLimit(Limit::AllJobs));
        }
        if self.jobs.running >= MAX_RUNNING_JOBS {
            return Err(Refusal::OverLimit(Limit::RunningJobs));
        }
        if !tables
            .iter()
            .all(|table| self.identities.committing(client).handles.contains_key(table))
        {
            return Err(Refusal::NoSuchTable);
        }
        let tables = tables.iter().flat_map(|&table| self.split_handle(client, table)).collect();
        let task =
            Task::first(self.ledger.open(), first_task.kind, tables, &first_task.payload, client);
        let id = task.job();
        let (tally, counters, outputs, results_bytes, tables) = Default::default();
        let phase = Phase::Running;
        let job = Job {
            name: name.clone(),
            first_task,
            phase,
            tally,
            counters,
            outputs,
            offers: Offers::default(),
            results_bytes,
            tables,
        };
        self.jobs.bytes += job.bytes();
        self.jobs.running += 1;
        self.jobs.by_id.insert(id, job);
        self.jobs.by_name.insert(name, id);
        self.totals.tasks_logged += 1;
        self.place_here(Place::Anywhere, task);
        Ok(Reply::Job(id))
    }

    pub(super) fn delete(&mut self, id: JobId) -> Result<Reply, Refusal> {
        if self.jobs.by_id.get(&id).is_some_and(|job| job.verdict().is_none()) {
            return Err(Refusal::StillRunning);
        }
        if let Some(job) = self.jobs.by_id.remove(&id) {
            self.jobs.by_name.remove(&job.name);
            self.jobs.bytes -= job.bytes();
            self.arrears.give_back(job.tables.into_values().chain(job.offers.into_shares()));
        }
        Ok(Reply::Ok)
    }

    /// Files a parcel's contents, and only then takes its share back.
    pub(super) fn file_for_job(&mut self, mut parcel: Parcel) {
        let id = parcel.share.account();
        let Some(job) = self.jobs.by_id.get_mut(&id) else {
            return self.file_for_cleanup(parcel);
        };
        let (others, before) = (self.jobs.bytes - job.bytes(), job.grown_bytes());
        let offers = job.offers.file(&mut parcel);
        let limit = job.take(&mut parcel, others, before, &self.rules);
        self.jobs.bytes = others + job.bytes();
        self.jobs.news.extend(offers.has_improved.then_some(id));
        parcel.tables.extend(offers.spare);
        let failure = parcel.failure.take().map(Failure::into_reason).or(offers.failure);
        if let Some(reason) = failure.or_else(|| Some(format!("the job went {}", limit?))) {
            self.end_early(id, Verdict::Failed { reason });
        }
        parcel.discard(&mut self.ledger);
    }

    /// Has every bank drop the job's tasks, unless it is ending already.
    pub(super) fn end_early(&mut self, id: JobId, verdict: Verdict) {
        if let Some(job) = self.jobs.by_id.get_mut(&id).filter(|job| job.phase == Phase::Running) {
            job.phase = Phase::Ending(verdict);
            self.cancel(id);
        }
    }

    /// The job's account has closed.
    pub(super) fn announce_verdict(&mut self, id: JobId) {
        // Clean-up tasks make a job that nobody submitted or waits for.
        let Some(job) = self.jobs.by_id.get_mut(&id) else { return };
        let verdict = match &job.phase {
            Phase::Running => Verdict::Done,
            Phase::Ending(verdict) => verdict.clone(),
            Phase::Over(_) => unreachable!("job {id} closed twice"),
        };
        job.phase = Phase::Over(verdict.clone());
        self.jobs.running -= 1;
        self.events.push(EventKind::Verdict { job: id, name: job.name.clone(), verdict });
    }
}
