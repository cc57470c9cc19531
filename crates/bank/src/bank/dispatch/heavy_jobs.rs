//! Which jobs the leader has found to be [heavy](allback_sched::reserve). The tasks of the others are not sent to wait anywhere.

use std::collections::BTreeSet;

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

use crate::bank::queue::ready_queue::ReadyQueue;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;
use crate::bank::workers::windows::Windows;

/// So many turns of light jobs are passed over in search of a heavy one. There may be tens of thousands.
const MAX_PASSED_OVER: usize = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HeavyJobs {
    jobs: BTreeSet<JobId>,
    /// Unless this is so, no job is light.
    is_contended: bool,
}

/// How a leader's finding differs from the last.
#[derive(Debug, Serialize, Deserialize)]
pub struct Finding {
    added: Vec<JobId>,
    removed: Vec<JobId>,
    is_contended: bool,
}

impl HeavyJobs {
    pub fn jobs(&self) -> &BTreeSet<JobId> {
        &self.jobs
    }

    pub fn is_contended(&self) -> bool {
        self.is_contended
    }

    pub fn is_light(&self, job: JobId) -> bool {
        self.is_contended && !self.jobs.contains(&job)
    }

    /// How many of the tasks that are ready in `queue` are of light jobs.
    pub fn light_tasks(&self, queue: ReadyQueue, parts: &JobParts, windows: &Windows) -> usize {
        if !self.is_contended {
            return 0;
        }
        let open = self.jobs.iter().filter(|&&job| !windows.is_shut(job));
        let heavy = open.filter_map(|&job| queue.of(parts, job)).map(|tasks| tasks.len());
        queue.ready(parts, windows).saturating_sub(heavy.sum())
    }

    /// What would make these `jobs` the heavy ones, unless they are.
    pub fn compare(&self, jobs: &BTreeSet<JobId>, is_contended: bool) -> Option<Finding> {
        (*jobs != self.jobs || is_contended != self.is_contended).then(|| Finding {
            added: jobs.difference(&self.jobs).copied().collect(),
            removed: self.jobs.difference(jobs).copied().collect(),
            is_contended,
        })
    }

    pub(crate) fn apply(&mut self, Finding { added, removed, is_contended }: Finding) {
        removed.iter().for_each(|job| _ = self.jobs.remove(job));
        self.jobs.extend(added);
        self.is_contended = is_contended;
    }

    /// The first task that `pop` takes from `queue` and that is not of a light job.
    pub(crate) fn pop(
        &self,
        queue: ReadyQueue,
        parts: &mut JobParts,
        pop: impl Fn(&mut JobParts) -> Option<Task>,
    ) -> Option<Task> {
        if !self.is_contended {
            return pop(parts);
        }
        for _ in 0..queue.len(parts).min(MAX_PASSED_OVER) {
            let task = pop(parts)?;
            if !self.is_light(task.job()) || task.is_large() {
                return Some(task);
            }
            queue.push(parts, task);
        }
        None
    }
}
