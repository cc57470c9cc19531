//! The goals that have reached their owner, and whose keys have not been looked up yet.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;
use serde::{Deserialize, Serialize};

use crate::bank::sizes::SizesByJob;
use crate::bank::task::Task;

type Goal = (GoalKey, Task);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Waiting {
    /// Nothing in it is empty.
    by_job: BTreeMap<JobId, GoalLevels>,
    sizes: SizesByJob,
}

/// By priority and depth, as tasks run. If lookups are what limits a search, taking the oldest first
/// would make it a breadth-first one, with a frontier to match.
#[derive(Debug, Default, Serialize, Deserialize)]
struct GoalLevels {
    goals: BTreeMap<(i32, u32), Vec<Goal>>,
    len: usize,
}

impl Waiting {
    pub fn push(&mut self, key: GoalKey, task: Task) {
        self.sizes.add(task.memory_size());
        let levels = self.by_job.entry(task.job()).or_default();
        levels.len += 1;
        levels.goals.entry((task.priority, task.depth)).or_default().push((key, task));
    }

    /// Takes the most pressing of a job's goals, in batches.
    pub fn take(&mut self, job: JobId, mut most: usize) -> Vec<Vec<Goal>> {
        let (Some(levels), mut taken) = (self.by_job.get_mut(&job), Vec::new()) else {
            return Vec::new();
        };
        while most > 0
            && let Some(mut level) = levels.goals.last_entry()
        {
            let goals = match level.get().len().saturating_sub(most) {
                0 => level.remove(),
                left => level.get_mut().split_off(left),
            };
            (most, levels.len) = (most - goals.len(), levels.len - goals.len());
            self.sizes.remove((job, goals.iter().map(|(_, task)| task.memory_size().1).sum()));
            taken.push(goals);
        }
        if levels.len == 0 {
            self.by_job.remove(&job);
        }
        taken
    }

    pub fn jobs(&self) -> impl ExactSizeIterator<Item = JobId> {
        self.by_job.keys().copied()
    }

    pub fn tasks(&self) -> impl Iterator<Item = &Task> {
        let levels = self.by_job.values().flat_map(|levels| levels.goals.values());
        levels.flatten().map(|(_, task)| task)
    }

    pub fn first_of(&mut self, job: JobId) -> Option<&mut Task> {
        let (_, task) = self.by_job.get_mut(&job)?.goals.values_mut().flatten().next()?;
        Some(task)
    }

    pub fn sizes(&self) -> &SizesByJob {
        &self.sizes
    }
}
