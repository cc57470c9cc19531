//! Drops the tasks of a job or scope that ends early. Their credit comes back as usual.

use allback_credit::Share;
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;
use allback_protocol::task::Place;
use allback_protocol::{AccountId, JobId, TaskId, WorkerId};

use super::Bank;
use super::channel::Item;
use super::child_batch::ChildBatch;
use super::deferred::{Budget, Deferred};
use super::scopes::Opening;
use super::task::Task;
use super::task_report::TaskReport;

/// Unpacking so many shares of a task takes about as long as dropping it.
const SHARES_PER_UNIT: usize = 32;

impl Bank {
    /// Has every bank drop the job's tasks, unless it is ending already.
    pub(super) fn end_early(&mut self, job: JobId, verdict: Verdict) {
        if self.jobs.end_early(job, verdict) {
            self.cancel_job(job);
        }
    }

    /// Tells even a bank that is away. One that the job has outgrown cancels it unasked, and must hear of its end.
    pub(super) fn cancel_job(&mut self, job: JobId) {
        self.broadcast(&Item::Cancel(job));
        self.handle_cancel(job);
    }

    /// Has every bank drop the tasks of a scope whose home is here. One that is away is told when it is back.
    pub(super) fn cancel(&mut self, account: AccountId) {
        // Of any other scope, a bank may have heard already. It must then hear of the end too.
        let is_news = account.home() == self.id && !self.cancelled.contains(&account);
        for bank in self.directory.ids().filter(|&bank| bank != self.id) {
            if is_news && self.epochs.shuts_out(bank) || self.cancelled.never_tell(bank, account) {
                self.cancelled.tell_later(bank, account);
            } else {
                self.channels.with(bank).push(Lane::Credit, &Item::Cancel(account));
            }
        }
        self.handle_cancel(account);
    }

    /// Sends the cancellations that have waited for banks that were away. A bank that retires keeps none back.
    pub(super) fn tell_untold(&mut self) {
        let stays = self.removal(self.id).is_none();
        let wait =
            |bank| stays && self.epochs.shuts_out(bank) && self.directory.get(bank).is_some();
        for (bank, accounts) in self.cancelled.take_untold(wait) {
            for account in accounts.into_iter().filter(|_| self.directory.get(bank).is_some()) {
                self.channels.with(bank).push(Lane::Credit, &Item::Cancel(account));
            }
        }
    }

    /// Drops the account's tasks that come from now on. Workers drop theirs when told.
    pub(super) fn handle_cancel(&mut self, account: AccountId) {
        self.cancelled.add(account);
        self.shared.end(&mut self.parts, account);
    }

    /// Drops some of what is here of cancelled accounts. Millions at once would take seconds.
    ///
    /// A task that is handed out before its turn comes is given back by its worker.
    pub(super) fn sweep(&mut self, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some(account) = self.cancelled.next_to_sweep()
        {
            let spills = self.queues.all_mut().filter_map(|it| it.take_spill(account));
            spills.for_each(|spill| self.deferred.add(spill.into_deferred()));
            // These come first, so that the verdict need not wait for their scopes to close.
            self.drop_continuations(account, budget);
            let mut tasks = Vec::new();
            while !budget.is_spent() {
                let Some(task) = self.queues.pop_next_of(account) else { break };
                budget.spend(1 + task.tables.len() / SHARES_PER_UNIT, task.payload.len());
                tasks.push(task);
            }
            self.drop_tasks(tasks);
            if budget.is_spent() {
                self.cancelled.sweep_again(account);
            }
        }
        if self.cancelled.needs_sweeping() && !budget.is_spent() {
            self.sweep_members(budget);
        }
    }

    fn sweep_members(&mut self, budget: &mut Budget) {
        for tasks in self.queues.all_mut() {
            self.deferred.add(tasks.drop_runs_of(|scope| self.cancelled.contains(&scope)));
        }
        self.queues.displace_to_sift(&self.cancelled, self.rules.work_per_entry as usize);
        let unsent = self.channels.take_cancelled(&self.cancelled, budget, &mut self.deferred);
        self.drop_tasks(unsent);
        if budget.is_spent() {
            return;
        }
        let members = self.queues.take_members(|scope| self.cancelled.contains(&scope), budget);
        if !budget.is_spent() {
            self.cancelled.swept_members();
        }
        self.drop_tasks(members);
    }

    /// Whether all of these children would be dropped if they were placed, and need not be read for that.
    pub(super) fn can_drop_unread(&self, children: &ChildBatch, opening: &Opening) -> bool {
        let (Some(sums), Some((job, _))) = (children.sums(), children.memory_size()) else {
            return false;
        };
        let is_cancelled = |account| self.cancelled.contains(&account);
        let is_scope_cancelled = match opening.scope_of(job, children.len()) {
            Some(scope) => is_cancelled(scope),
            None if opening.is_empty() => sums.are_all_members_of(is_cancelled),
            None => return false,
        };
        is_cancelled(job) || is_scope_cancelled && !children.has_goals
    }

    pub(super) fn drop_unread(&mut self, children: ChildBatch, opening: &mut Opening) {
        let scope = opening.skip(children.len(), &mut self.ledger);
        let sums = children.into_sums().expect("the caller has seen them");
        // The members of a new scope have left that of their parent.
        self.deferred.add(if scope.is_some() { sums.discard() } else { sums.abandon() });
        scope.into_iter().for_each(|scope| self.abandon_scope(scope));
    }

    /// The tasks' jobs and scopes do not wait while many shares of tables are given back.
    fn drop_tasks(&mut self, tasks: Vec<Task>) {
        let mut later = Vec::new();
        for mut task in tasks {
            if task.tables.len() > SHARES_PER_UNIT && !task.is_cleanup() {
                task.leave_scope().into_iter().for_each(|scope| self.abandon_scope(scope));
                later.push(Deferred::GiveBack(std::mem::take(&mut task.tables).into_vec()));
            }
            self.drop_task(task);
        }
        self.deferred.add(later);
    }

    /// The account has closed, so none of its tasks can come any more.
    pub(super) fn forget(&mut self, account: AccountId) {
        if self.cancelled.remove(&account) {
            for bank in self.directory.ids().filter(|&bank| bank != self.id) {
                if !self.cancelled.never_tell(bank, account) {
                    self.channels.with(bank).push(Lane::Credit, &Item::Forget(account));
                }
            }
        }
    }

    /// Lets cancelled jobs and scopes end, though `worker` keeps these tasks of theirs for their tables' sake.
    ///
    /// The tasks move to an account of their own, which is cancelled from the start. So they are dropped
    /// like any others, whether they are given up or their worker is fenced.
    pub(super) fn disown(&mut self, worker: WorkerId, tasks: Vec<TaskId>) {
        let mut account = None;
        for id in tasks {
            let identity = self.identities.committing(worker);
            if !identity.tasks.get(&id).is_some_and(|task| self.cancelled.covers(&task.label())) {
                continue;
            }
            let mut task = identity.take_back(id, &mut self.deferred).expect("it was just seen");
            let share = account.get_or_insert_with(|| self.ledger.open());
            let job = std::mem::replace(&mut task.job, self.ledger.split(share));
            let scope = task.leave_scope();
            // A fence sends readers to other banks, which never hear that this account is cancelled.
            (task.keyed, task.is_reader) = (false, false);
            identity.tasks.insert(id, task);
            scope.into_iter().for_each(|scope| self.abandon_scope(scope));
            self.ledger.give_back(job);
        }
        if let Some(share) = account {
            self.cancelled.add(share.account());
            self.ledger.give_back(share);
        }
    }

    /// Ends an accepted task that will never finish.
    ///
    /// A clean-up may only have shared its job with one whose descendants have outgrown a bank. So it gets
    /// a job of its own instead, and is given up only if that is cancelled too.
    pub(super) fn drop_task(&mut self, mut task: Task) {
        if task.is_cleanup()
            && !std::mem::replace(&mut task.history.get_or_insert_default().is_set_apart, true)
        {
            let job = std::mem::replace(&mut task.job, self.ledger.open());
            self.ledger.give_back(job);
            return self.place_here(Place::Anywhere, task);
        }
        let job = self.abandon(task);
        self.ledger.give_back(job);
    }

    /// The same, but leaves the task's share of its job to the caller.
    pub(super) fn abandon(&mut self, mut task: Task) -> Share {
        task.leave_scope().into_iter().for_each(|scope| self.abandon_scope(scope));
        task.tables.into_iter().for_each(|share| self.ledger.give_back(share));
        task.job
    }

    /// Takes a dropped task's share of its scope, which must not take the task for finished. So unless
    /// the scope's home has cancelled it anyway, the share goes home with a warning.
    pub(super) fn abandon_scope(&mut self, scope: Share) {
        if self.cancelled.contains(&scope.account()) {
            self.ledger.give_back(scope);
        } else {
            self.send_home(TaskReport::abandoning(scope));
        }
    }
}
