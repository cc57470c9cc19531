//! What a bank keeps for each job that has work there, wherever the job's home is.
//!
//! A part is made when something is first put in it, and goes at the end of the entry that leaves it empty.
//! So no bank has to be told that a job is over.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

use super::shared::Graph;

/// There may be tens of thousands, so no entry goes through them all. Whoever gives jobs turns keeps a list
/// of those that want one.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct JobParts {
    /// In boxes, since the tree moves its values about at every change.
    by_job: BTreeMap<JobId, Box<JobPart>>,
    /// The jobs whose parts this entry may have emptied. Empty between entries.
    changed: Vec<JobId>,
}

/// One job's part of a bank.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct JobPart {
    /// Its [waits for shared goals](super::shared), at its home.
    pub(super) graph: Option<Box<Graph>>,
}

impl JobPart {
    fn is_empty(&self) -> bool {
        let JobPart { graph } = self;
        graph.is_none()
    }
}

impl JobParts {
    pub(super) fn get_mut(&mut self, job: JobId) -> Option<&mut JobPart> {
        self.note_change(job);
        self.by_job.get_mut(&job).map(Box::as_mut)
    }

    /// The part of `job`, which is made if there is none.
    pub(super) fn of(&mut self, job: JobId) -> &mut JobPart {
        self.note_change(job);
        self.by_job.entry(job).or_default()
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = (JobId, &JobPart)> + Clone {
        self.by_job.iter().map(|(&job, part)| (job, &**part))
    }

    /// Forgets the parts that this entry has emptied.
    pub(super) fn tidy(&mut self) {
        for job in self.changed.drain(..) {
            if self.by_job.get(&job).is_some_and(|part| part.is_empty()) {
                self.by_job.remove(&job);
            }
        }
    }

    fn note_change(&mut self, job: JobId) {
        if self.changed.last() != Some(&job) {
            self.changed.push(job);
        }
    }
}
