//! The jobs that a bank is home to.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::limits::MAX_COUNTERS;
use allback_protocol::status::{EventKind, JobStatus, Verdict};
use allback_protocol::task::{Counters, Kind, Output, Place, Tally};
use allback_protocol::{JobId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::parcel::{Failure, Parcel};
use super::task::Task;

/// Past this, new jobs are refused. Running ones never are: that would deadlock them.
const MAX_JOB_BYTES: usize = 2 << 30;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Jobs {
    pub by_id: BTreeMap<JobId, Job>,
    pub by_name: BTreeMap<String, JobId>,
    /// Roughly the memory that they and their results take.
    pub(super) bytes: usize,
}

/// A job, from its submission until it is deleted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(super) name: String,
    first_task: FirstTask,
    phase: Phase,
    tally: Tally,
    counters: Counters,
    pub outputs: Vec<Output>,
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
            results: self.outputs.len() as u64,
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Job>() + self.first_task.payload.len() + output_bytes(&self.outputs)
    }

    fn reason(&self, Failure { kind, errors, error }: Failure) -> String {
        // A worker that does not know a type cannot name it, but home knows the first task's.
        let name = &self.first_task.type_name;
        if errors == 0 {
            error
        } else if kind == self.first_task.kind && !error.starts_with("task `") {
            format!("task `{name}`: {error} ({errors} attempts)")
        } else {
            format!("{error} ({errors} attempts)")
        }
    }
}

fn output_bytes(outputs: &[Output]) -> usize {
    outputs.iter().map(|output| size_of::<Output>() + output.payload.len()).sum()
}

impl Bank {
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
        if self.jobs.bytes > MAX_JOB_BYTES {
            return Err(Refusal::JobsFull);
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
        let (tally, counters, outputs, tables) = Default::default();
        let phase = Phase::Running;
        let job = Job { name: name.clone(), first_task, phase, tally, counters, outputs, tables };
        self.jobs.bytes += job.bytes();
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
            job.tables.into_values().for_each(|share| self.ledger.give_back(share));
        }
        Ok(Reply::Ok)
    }

    /// Files a parcel's contents, and only then takes its share back.
    pub(super) fn file_for_job(&mut self, parcel: Parcel) {
        let id = parcel.share.account();
        let Some(job) = self.jobs.by_id.get_mut(&id) else {
            return self.file_for_cleanup(parcel);
        };
        job.tally.merge(parcel.tally);
        job.counters.merge(&parcel.counters);
        self.jobs.bytes += output_bytes(&parcel.outputs);
        job.outputs.extend(parcel.outputs);
        for share in parcel.tables {
            if let Some(spare) = job.tables.insert(share.account(), share) {
                self.ledger.give_back(spare);
            }
        }
        if let Some(failure) = parcel.failure {
            let reason = job.reason(failure);
            self.end_early(id, Verdict::Failed { reason });
        } else if job.counters.names() > MAX_COUNTERS {
            let reason = format!("the job is over the limit of {MAX_COUNTERS} counters");
            self.end_early(id, Verdict::Failed { reason });
        }
        self.ledger.give_back(parcel.share);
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
        self.events.push(EventKind::Verdict { job: id, name: job.name.clone(), verdict });
    }
}
