//! What a job's graph of waits is told by the scopes in it.

use allback_credit::{Ledger, Share};
use allback_protocol::goal::GoalKey;
use allback_protocol::scope::Role;
use allback_protocol::{JobId, ScopeId};
use serde::{Deserialize, Serialize};

use crate::bank::accounts::results::Results;
use crate::bank::tasks::task::Task;

/// Each holds a share of its job, so a job that loses one with a bank fails.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// The task's scope waits for this goal, so many times. The task runs only if the goal is new.
    Wait { key: GoalKey, role: Role, times: u32, task: Task },
    /// The scope is a node of the graph from now on, and this is what follows it.
    Lift { scope: ScopeId, continuation: Task },
    /// The task's scope is lifted by a [shortcut](super::shortcuts), or by a wait that was then cancelled. The task
    /// only keeps it open meanwhile.
    Idle { task: Task },
    /// A goal's own task was handed out, and is back without having run.
    Unstarted { task: Task },
    /// In place of a `Lift` whose continuation was cancelled on its way.
    Orphan { scope: ScopeId, job: Share },
    /// A member has cancelled the task's part, which had the first results before, and got the second with
    /// that. The task only keeps it open meanwhile.
    Cancelled { task: Task, results: Box<[Results; 2]> },
    /// All the credit of a node's part is back.
    Closed { part: ScopeId, job: Share, results: Results },
}

impl Step {
    pub fn job(&self) -> JobId {
        match self {
            Step::Wait { task, .. }
            | Step::Lift { continuation: task, .. }
            | Step::Idle { task }
            | Step::Cancelled { task, .. }
            | Step::Unstarted { task } => task.job(),
            Step::Orphan { job, .. } | Step::Closed { job, .. } => job.account(),
        }
    }

    /// The task in it. That keeps its scope open until the graph has taken the step, so the scope's
    /// `Closed` cannot come first.
    pub fn task(&self) -> Option<&Task> {
        match self {
            Step::Wait { task, .. }
            | Step::Lift { continuation: task, .. }
            | Step::Idle { task }
            | Step::Cancelled { task, .. }
            | Step::Unstarted { task } => Some(task),
            Step::Orphan { .. } | Step::Closed { .. } => None,
        }
    }

    /// The size of the user's values in it.
    pub fn bytes(&self) -> usize {
        match self {
            Step::Cancelled { results, .. } => results.iter().map(Results::bytes).sum(),
            Step::Closed { results, .. } => results.bytes(),
            _ => self.task().map_or(0, |task| task.memory_size().1),
        }
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        let (job, results): (_, &[Results]) = match self {
            Step::Wait { .. } | Step::Lift { .. } | Step::Idle { .. } | Step::Unstarted { .. } => {
                (None, &[])
            }
            Step::Orphan { job, .. } => (Some(job), &[]),
            Step::Cancelled { results, .. } => (None, &**results),
            Step::Closed { job, results, .. } => (Some(job), std::slice::from_ref(results)),
        };
        let of_task = self.task().into_iter().flat_map(Task::shares);
        of_task.chain(job).chain(results.iter().flat_map(Results::shares))
    }

    /// Gives back all of its shares but that of the job.
    pub fn into_job(self, ledger: &mut Ledger) -> Share {
        match self {
            Step::Wait { task, .. }
            | Step::Lift { continuation: task, .. }
            | Step::Idle { task }
            | Step::Unstarted { task } => {
                task.tables.into_iter().for_each(|share| ledger.give_back(share));
                task.job
            }
            Step::Cancelled { task, results } => {
                results.into_iter().for_each(|results| results.discard(ledger));
                Step::Idle { task }.into_job(ledger)
            }
            Step::Orphan { job, .. } => job,
            Step::Closed { job, results, .. } => {
                results.discard(ledger);
                job
            }
        }
    }

    pub fn discard(self, ledger: &mut Ledger) {
        let job = self.into_job(ledger);
        ledger.give_back(job);
    }
}
