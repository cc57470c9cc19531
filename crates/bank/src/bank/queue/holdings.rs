//! The credit of tasks that wait. `journal/holdings.md` has the reasons.
//!
//! A waiting task has only the ids of its job and scope. Its shares of those are in the **holdings** of the place
//! where it waits, so a cancellation gives them back without reading any task. A task whose holding has gone is
//! **dead**: it cannot get a share again, and so it cannot run.

use allback_credit::{Bundle, Holdings, Ledger};
use allback_protocol::{AccountId, JobId, ScopeId};
use serde::{Deserialize, Serialize};

use crate::bank::deferred::Deferred;
use crate::bank::tasks::task::{Accounts, Task, Waiting};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct TaskHoldings {
    jobs: Holdings,
    scopes: Holdings,
    tasks: usize,
}

impl Accounts {
    pub fn iter(self) -> impl Iterator<Item = AccountId> {
        self.scope.into_iter().chain([self.id])
    }
}

impl TaskHoldings {
    /// How many tasks are alive.
    pub fn len(&self) -> usize {
        self.tasks
    }

    pub fn has_members(&self, scope: ScopeId) -> bool {
        self.scopes.contains(scope)
    }

    pub fn are_all_members_of(&self, scopes: impl Fn(ScopeId) -> bool) -> bool {
        let members = self.scopes.sums().shares().take_while(|&(scope, _)| scopes(scope));
        members.map(|(_, members)| members as usize).sum::<usize>() == self.tasks
    }

    /// The credit of jobs, and that of scopes.
    pub fn sums(&self) -> [&Bundle; 2] {
        [self.jobs.sums(), self.scopes.sums()]
    }

    pub fn admit(&mut self, mut task: Task) -> Waiting {
        let accounts = Accounts { id: task.job(), scope: task.scope() };
        task.leave_scope().into_iter().for_each(|share| self.scopes.add(share));
        let (task, job) = task.with_job(accounts);
        self.jobs.add(job);
        self.tasks += 1;
        task
    }

    pub fn merge(&mut self, more: TaskHoldings) {
        self.jobs.merge(more.jobs);
        self.scopes.merge(more.scopes);
        self.tasks += more.tasks;
    }

    /// Gives a task that was admitted here its shares again, unless it is dead.
    pub fn release(&mut self, task: Waiting) -> Option<Task> {
        let scope = match task.job.scope {
            Some(scope) => Some(self.scopes.take(scope)?),
            None => None,
        };
        let job = self.jobs.take(task.job.id).expect("each live task has a share of its job");
        let (mut task, _) = task.with_job(job);
        _ = scope.map(|scope| task.enter_scope(scope));
        self.tasks -= 1;
        Some(task)
    }

    /// Gives back the credit of up to `most` members of a scope that is cancelled, and says of how many.
    pub fn cancel(
        &mut self,
        job: JobId,
        scope: ScopeId,
        most: usize,
        ledger: &mut Ledger,
    ) -> usize {
        let members = self.scopes.give_back(scope, most as u64, ledger);
        let of_job = self.jobs.give_back(job, members, ledger);
        assert!(of_job == members, "members of {scope} had no share of their job");
        self.tasks -= members as usize;
        members as usize
    }

    /// Ends all the tasks. Their scopes may be millions, and are told later not to take them for finished.
    pub fn abandon(self, ledger: &mut Ledger) -> Option<Deferred> {
        self.into_scopes(ledger).map(Deferred::Abandon)
    }

    /// The same for tasks that their scopes do not count on.
    pub fn discard(self, ledger: &mut Ledger) -> Option<Deferred> {
        self.into_scopes(ledger).map(Deferred::Spend)
    }

    fn into_scopes(self, ledger: &mut Ledger) -> Option<Bundle> {
        let mut jobs = self.jobs.into_sums();
        while let Some(share) = jobs.spend(ledger) {
            ledger.give_back(share);
        }
        Some(self.scopes.into_sums()).filter(|scopes| !scopes.is_empty())
    }
}
