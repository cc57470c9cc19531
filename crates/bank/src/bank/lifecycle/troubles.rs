//! Finds the tasks that keep failing, so that people learn why their job takes long.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::wait::Need;

use crate::bank::queue::queues::Queues;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;
use crate::bank::workers::identities::Identities;

impl Queues {
    /// For each job that has such tasks here, one of the worst.
    pub fn troubles(&self, identities: &Identities, parts: &JobParts) -> BTreeMap<JobId, Need> {
        let mut worst = BTreeMap::new();
        let mut consider = |job, need: Option<Need>| {
            let need = need.max(worst.remove(&job));
            worst.extend(need.map(|need| (job, need)));
        };
        for task in identities.live.values().flat_map(|it| it.tasks.troubled()) {
            consider(task.job(), task.trouble());
        }
        // They may be millions, so one stands for all of its job in each queue.
        for (job, tasks) in self.set_aside.pausing().flat_map(|it| it.jobs(parts)) {
            consider(job, tasks.example(Task::trouble).flatten());
        }
        worst
    }
}
