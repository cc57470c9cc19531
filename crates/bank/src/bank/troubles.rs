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
        let mut consider = |task: &Task| {
            let need = task.trouble().max(worst.remove(&task.job()));
            worst.extend(need.map(|need| (task.job(), need)));
        };
        self.identities.live.values().flat_map(|it| it.tasks.troubled()).for_each(&mut consider);
        // They may be millions, so one stands for all of its job in each queue.
        for tasks in self.queues.set_aside.pausing().map(|tasks| tasks.in_memory()) {
            tasks.jobs().for_each(|job| _ = tasks.example_of(job, &mut consider));
        }
        worst
    }
}
