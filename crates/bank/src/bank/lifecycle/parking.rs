//! Tasks that were given up, in a job that is to go on without them until somebody has them tried again.
//!
//! A **parked** task waits at its job's home with all of its shares, so neither its job nor its scope can end as done.
//! It has nothing to do with a shared goal that waits in its graph, which is also said to be parked.

use allback_protocol::JobId;
use allback_protocol::commit::{Refusal, Reply, first_line};
use allback_protocol::evidence::Evidence;
use allback_protocol::status::{JobStatus, Parked};
use allback_protocol::wait::Need;

use crate::bank::Bank;
use crate::bank::queue::queues::Queues;
use crate::bank::queue::ready_queue::ReadyQueue;
use crate::bank::queue::task_queue::TaskQueue;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::{History, Waiting};

/// A job's status gives the reasons of at most so many.
const MAX_LISTED: usize = 100;

impl Bank {
    /// That of a job whose home this is. Reasons are long, so a list of many jobs does not `list` them.
    pub fn job_status(&self, id: JobId, lists: bool) -> Option<JobStatus> {
        let tasks = self.queues.set_aside.parked_of(id).and_then(|it| it.of(&self.parts, id));
        let parked = tasks.map(|tasks| Parked {
            tasks: tasks.len() as u64,
            reasons: reasons(tasks, if lists { MAX_LISTED } else { 0 }),
        });
        let status = self.jobs.get(id)?.status(id, self.events.unix_ms);
        let unfinished = self.unfinished.of_job(id, &self.jobs, &self.parts, &self.identities);
        Some(JobStatus { parked: parked.unwrap_or_default(), unfinished, ..status })
    }

    /// What a job whose home this is has for its report.
    pub fn evidence(&self, id: JobId) -> Option<Evidence> {
        Some(self.jobs.get(id)?.evidence(self.job_status(id, false)?))
    }

    /// Whether anything of a job may go on here by itself. Parked tasks do not, nor what waits for a scope.
    pub fn is_busy_with(&self, job: JobId) -> bool {
        // A bank with more than this on its way is not searched, and is taken to be busy.
        const QUICK_BYTES: usize = 1 << 20;
        let in_transit = || self.channels.in_transit(|_, _| 0).flat_map(|(_, it)| it.credit_held());
        let has_some = |tasks: ReadyQueue| tasks.of(&self.parts, job).is_some();
        self.identities.live.values().any(|identity| identity.tasks.sizes().of(job) > 0)
            || self.identities.stranded.workers(job).next().is_some()
            || self.queues.waiting().chain(self.queues.set_aside.pausing()).any(has_some)
            || self.escrows.has_open_of(job)
            || self.has_deferred_work()
            || self.channels.bytes() > QUICK_BYTES
            || in_transit().any(|(account, ..)| account == job)
    }

    /// Has all of a job's parked tasks run again. They may be millions, and move a part at a time.
    pub(crate) fn retry_parked(&mut self, job: JobId) -> Result<Reply, Refusal> {
        self.jobs.get(job).ok_or(Refusal::NoSuchJob)?;
        self.queues.unpark(job);
        Ok(Reply::Ok)
    }
}

impl History {
    /// Gives a task all of its tries anew. It still knows what it has flushed, and a suspect still runs alone.
    pub(crate) fn pardon(&mut self) {
        (self.errors, self.hindered, self.tries, self.error) = Default::default();
        self.crashes = self.crashes.min(1);
        // Its code may have been mended on the workers, and its witnesses would then be outvoted.
        (self.replacement, self.hearing) = (None, None);
    }
}

fn reasons(tasks: &TaskQueue, most: usize) -> Vec<String> {
    let reason =
        |task: &Waiting| task.history.as_ref().map(|it| it.error.clone()).unwrap_or_default();
    let piles = || tasks.levels().stacks().map(|stack| stack.tasks());
    let mut reasons = Vec::from_iter(piles().flat_map(|pile| pile.loose()).take(most).map(reason));
    for pack in piles().flat_map(|pile| pile.packs()) {
        if reasons.len() >= most {
            break;
        }
        pack.visit(|task| reasons.extend((reasons.len() < most).then(|| reason(task))));
    }
    reasons
}

impl Queues {
    /// Each job that has parked tasks, and what to tell an operator of them.
    pub fn parked_jobs(&self, parts: &JobParts) -> impl Iterator<Item = (JobId, Need)> {
        self.set_aside.parked().filter_map(|(job, tasks)| {
            let tasks = tasks.of(parts, job)?;
            let reason = first_line(reasons(tasks, 1).first()?);
            Some((job, Need::Retry { tasks: tasks.len() as u64, reason }))
        })
    }
}
