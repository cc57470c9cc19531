//! Finds the tasks that keep failing, so that people learn why their job takes long.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::wait::Need;

use super::Bank;
use super::task::Task;

impl Bank {
    /// For each job that has such tasks here, one of the worst.
    pub(crate) fn troubles(&self) -> BTreeMap<JobId, Need> {
        let mut worst = BTreeMap::new();
        let mut consider = |job, need: Option<Need>| {
            let need = need.max(worst.remove(&job));
            worst.extend(need.map(|need| (job, need)));
        };
        for task in self.identities.live.values().flat_map(|it| it.tasks.troubled()) {
            consider(task.job(), task.trouble());
        }
        // They may be millions, so one stands for all of its job in each queue.
        for (job, tasks) in self.queues.set_aside.pausing().flat_map(|it| it.jobs(&self.parts)) {
            consider(job, tasks.example(Task::trouble).flatten());
        }
        worst
    }
}
