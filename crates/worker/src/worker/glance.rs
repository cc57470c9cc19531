//! What a worker's slots are doing at this moment.

use allback_protocol::JobId;
use allback_protocol::slot_time::{Cause, Glance};

use super::Worker;
use crate::RunKey;

/// A glance counts no more of a job's waiting tasks than this, so that it takes no longer for a large frontier.
const MOST_COUNTED: usize = 4096;

impl Worker {
    /// Changes whenever a run begins.
    pub fn runs_begun(&self) -> u64 {
        self.tasks.meter.begun()
    }

    /// What its slots are doing. Only a run's thread knows the `cause` of a wait.
    pub fn glance(&self, cause: impl Fn(RunKey) -> Option<Cause>) -> Glance {
        let mut glance = Glance { slots: self.timing.slots().into(), ..Glance::default() };
        let mut unseated = Vec::new();
        for (at, run) in self.tasks.meter.runs() {
            let is_out = self.waits.is_out(at);
            let cause = cause(RunKey(at)).or(is_out.then_some(Cause::Bank));
            if run.slots() > 0 {
                glance.count(run.job, cause, run.slots().into());
            }
            unseated.extend(is_out.then_some((run.job, cause)));
        }
        // A hold keeps its job waiting only once nothing more of the job can run meanwhile.
        for (at, awaited) in self.tasks.awaited() {
            let (job, table) = (self.tasks[at].call.label.job, awaited.handles().next());
            if !glance.jobs.contains_key(&job) {
                unseated.push((job, Some(Cause::Save(table.map(|it| it.table())))));
            }
        }
        let free = |glance: &Glance| (glance.slots - glance.taken).max(0.0);
        let each = (free(&glance) / unseated.len().max(1) as f64).min(1.0);
        for (job, cause) in unseated.into_iter().filter(|_| each > 0.0) {
            glance.count(job, cause, each);
        }

        // Tasks that never wait get no more threads than there are cores, whatever the slots.
        let queue = self.tasks.queue();
        let lacks_cores = self.free_threads() == 0 && self.timing.width(0) < self.timing.slots();
        let lacking = if lacks_cores { free(&glance) } else { 0.0 };
        let each = lacking / queue.jobs().len().max(1) as f64;
        for job in queue.jobs() {
            let part = glance.jobs.entry(job).or_default();
            part.ready_tasks = queue.count(job, None, MOST_COUNTED) as f64;
            part.slots.waiting_for_cores = each;
            glance.taken += each;
        }
        for job in self.jobs_of_large_tasks() {
            glance.jobs.entry(job).or_default().ready_tasks += 1.0;
        }
        glance
    }

    /// The job of a run that has begun.
    pub fn job_of(&self, run: RunKey) -> Option<JobId> {
        self.tasks.get(run.0).map(|task| task.call.label.job)
    }

    fn jobs_of_large_tasks(&self) -> impl Iterator<Item = JobId> {
        self.tasks.room().line().take(MOST_COUNTED).map(|(at, _)| self.tasks[at].call.label.job)
    }
}
