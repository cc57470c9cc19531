//! The jobs that a bank is home to.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::TableId;
use allback_protocol::status::{EventKind, JobStatus, Verdict};
use allback_protocol::task::{Counters, Kind, Output, Tally};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::parcel::{Failure, Parcel};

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
    pub(super) first_task: FirstTask,
    pub(super) stage: Stage,
    pub(super) tally: Tally,
    pub(super) counters: Counters,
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
pub(super) enum Stage {
    Running,
    /// Its tasks are being dropped. Even this verdict waits until all the credit is back.
    Ending(Verdict),
    Over(Verdict),
}

impl Job {
    pub fn verdict(&self) -> Option<&Verdict> {
        match &self.stage {
            Stage::Over(verdict) => Some(verdict),
            Stage::Running | Stage::Ending(_) => None,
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

    pub(super) fn bytes(&self) -> usize {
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
    /// Files a parcel's contents, and only then takes its share back.
    pub(super) fn unpack(&mut self, parcel: Parcel) {
        let id = parcel.share.account();
        let Some(job) = self.jobs.by_id.get_mut(&id) else {
            return self.unpack_for_cleanup(parcel);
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
        }
        self.ledger.give_back(parcel.share);
    }

    /// Has every bank drop the job's tasks, unless it is ending already.
    pub(super) fn end_early(&mut self, id: JobId, verdict: Verdict) {
        if let Some(job) = self.jobs.by_id.get_mut(&id).filter(|job| job.stage == Stage::Running) {
            job.stage = Stage::Ending(verdict);
            self.cancel(id);
        }
    }

    /// The job's account has closed.
    pub(super) fn announce_verdict(&mut self, id: JobId) {
        // Clean-up tasks make a job that nobody submitted or waits for.
        let Some(job) = self.jobs.by_id.get_mut(&id) else { return };
        let verdict = match &job.stage {
            Stage::Running => Verdict::Done,
            Stage::Ending(verdict) => verdict.clone(),
            Stage::Over(_) => unreachable!("job {id} closed twice"),
        };
        job.stage = Stage::Over(verdict.clone());
        self.events.push(EventKind::Verdict { job: id, name: job.name.clone(), verdict });
    }
}
