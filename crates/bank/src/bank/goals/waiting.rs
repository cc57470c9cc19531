//! The goals that have reached their owner, and whose keys have not been looked up yet.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;
use serde::{Deserialize, Serialize};

use crate::bank::footprints::Footprints;
use crate::bank::task::Task;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Waiting {
    /// No queue is empty.
    by_job: BTreeMap<JobId, VecDeque<(GoalKey, Task)>>,
    footprints: Footprints,
}

impl Waiting {
    pub fn push(&mut self, key: GoalKey, task: Task) {
        self.footprints.add(task.footprint());
        self.by_job.entry(task.job()).or_default().push_back((key, task));
    }

    /// Takes the oldest of a job's goals.
    pub fn take(&mut self, job: JobId, most: usize) -> VecDeque<(GoalKey, Task)> {
        let Some(mut taken) = self.by_job.remove(&job) else { return VecDeque::new() };
        if taken.len() > most {
            let mut rest = taken;
            taken = rest.drain(..most).collect();
            self.by_job.insert(job, rest);
        }
        self.footprints.remove((job, taken.iter().map(|(_, task)| task.footprint().1).sum()));
        taken
    }

    pub fn jobs(&self) -> impl ExactSizeIterator<Item = JobId> {
        self.by_job.keys().copied()
    }

    pub fn tasks(&self) -> impl Iterator<Item = &Task> {
        self.by_job.values().flatten().map(|(_, task)| task)
    }

    pub fn first_of(&mut self, job: JobId) -> Option<&mut Task> {
        self.by_job.get_mut(&job)?.front_mut().map(|(_, task)| task)
    }

    pub fn footprints(&self) -> &Footprints {
        &self.footprints
    }
}
