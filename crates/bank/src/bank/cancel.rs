//! Drops the tasks of a job or scope that ends early. Their credit comes back as usual.

use allback_credit::Share;
use allback_protocol::status::Verdict;
use allback_protocol::task::Place;
use allback_protocol::{AccountId, EscrowId, JobId, ScopeId, TaskId, WorkerId};

use super::Bank;
use super::channel::Item;
use super::child_batch::ChildBatch;
use super::continuations::SCOPE_UNITS;
use super::deferred::Budget;
use super::holdings::TaskHoldings;
use super::opening::Opening;
use super::task::Task;
use super::task_report::TaskReport;

/// Giving back so many shares of a task takes about as long as dropping it.
const SHARES_PER_UNIT: usize = 2;

impl Bank {
    /// Has every bank drop the job's tasks, unless it is ending already.
    pub(super) fn end_early(&mut self, job: JobId, verdict: Verdict) {
        if self.jobs.end_early(job, verdict) {
            self.cancel_job(job);
            super::rewind::note_fate(self, job);
        }
    }

    /// Tells every bank. One that the job has outgrown cancels it unasked, and must hear of its end.
    pub(super) fn cancel_job(&mut self, job: JobId) {
        self.broadcast(&Item::Cancel(job));
        self.handle_cancel(job);
    }

    /// Has the tasks of a scope whose home is here dropped, wherever they are.
    pub(super) fn cancel(&mut self, scope: ScopeId) {
        if !self.cancelled.contains(&scope) {
            self.scopes.job_of(scope).inspect(|&job| self.parts.stir(job));
            self.audiences.tell(scope, &Item::Cancel(scope), &self.directory, &mut self.channels);
            self.handle_cancel(scope);
        }
    }

    /// Drops the account's tasks that come from now on. Workers drop theirs when told.
    pub(super) fn handle_cancel(&mut self, account: AccountId) {
        self.cancelled.add(account);
        self.escrows.note_cancelled(account);
        self.loads.end(account);
        self.shared.end(&mut self.parts, account);
    }

    /// Drops children that would all be dropped if they were placed, or else gives them back.
    pub(super) fn drop_unread(
        &mut self,
        children: ChildBatch,
        opening: &mut Opening,
    ) -> Option<ChildBatch> {
        let Some((job, _)) = children.memory_size() else { return Some(children) };
        let is_cancelled = |account| self.cancelled.contains(&account);
        let is_scope_cancelled = match opening.scope_of(job, children.len()) {
            Some(scope) => is_cancelled(scope),
            None if opening.is_empty() => children.holdings.are_all_members_of(is_cancelled),
            None => return Some(children),
        };
        if !(is_cancelled(job) || is_scope_cancelled && !children.has_goals) {
            return Some(children);
        }
        let scope = opening.skip(children.len(), &mut self.ledger);
        let holdings = children.scrap(&mut self.parts.scrap);
        // The members of a new scope have left that of their parent.
        let end = if scope.is_some() { TaskHoldings::discard } else { TaskHoldings::abandon };
        self.deferred.add(end(holdings, &mut self.ledger));
        scope.into_iter().for_each(|scope| self.abandon_scope(scope));
        None
    }

    /// The scope has closed, so none of its tasks can come any more.
    pub(super) fn forget(&mut self, scope: ScopeId) {
        if self.cancelled.remove(&scope) {
            self.audiences.tell(scope, &Item::Forget(scope), &self.directory, &mut self.channels);
        }
        self.audiences.forget(scope);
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
            self.leave_unfinished(&mut task);
            // A fence sends readers to other banks, which never hear that this account is cancelled.
            (task.keyed, task.is_reader) = (false, false);
            self.identities.committing(worker).tasks.insert(id, task);
            self.ledger.give_back(job);
        }
        if let Some(share) = account {
            self.cancelled.add(share.account());
            self.ledger.give_back(share);
        }
    }

    /// Ends an accepted task that will never finish.
    pub(super) fn drop_task(&mut self, task: Task) {
        let (task, job) = task.with_job(());
        self.bury(task);
        self.ledger.give_back(job);
    }

    /// The same for one that has no share of its job.
    ///
    /// A clean-up may only have shared its job with one whose descendants have outgrown a bank. So it gets
    /// a job of its own instead, and is given up only if that is cancelled too.
    pub(super) fn bury<J>(&mut self, mut task: Task<J>) {
        if task.is_cleanup()
            && !std::mem::replace(&mut task.history.get_or_insert_default().is_set_apart, true)
        {
            let (task, _) = task.with_job(self.ledger.open());
            return self.place_here(Place::Anywhere, task);
        }
        self.leave_unfinished(&mut task);
        task.tables.into_iter().for_each(|share| self.ledger.give_back(share));
    }

    /// Ends a task that is given up, and leaves its share of its job to the caller.
    pub(super) fn abandon(&mut self, mut task: Task) -> Share {
        self.leave_unfinished(&mut task);
        task.tables.into_iter().for_each(|share| self.ledger.give_back(share));
        task.job
    }

    /// Takes a dropped task out of its scope and its escrow.
    ///
    /// A scope outside that escrow is warned by way of it. If it is void, the understudy stands for the task, and the
    /// scope must hear nothing. This bank may not know that yet, though it has dropped a continuation for that very reason.
    fn leave_unfinished<J>(&mut self, task: &mut Task<J>) {
        let has_own_scope = task.has_own_scope();
        let (scope, mut escrow) = (task.leave_scope(), task.leave_escrow());
        match scope {
            Some(scope) if !has_own_scope && !self.cancelled.contains(&scope.account()) => self
                .send_home(TaskReport { escrow: escrow.take(), ..TaskReport::abandoning(scope) }),
            Some(scope) => self.abandon_scope(scope),
            None => {}
        }
        escrow.into_iter().for_each(|share| self.ledger.give_back(share));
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

/// Gives back the credit of what waits here for cancelled accounts. The tasks of jobs and scopes become scrap, and
/// those of escrows are sifted out.
///
/// A task that is handed out before its turn comes is given back by its worker.
pub(super) fn sweep(bank: &mut Bank, budget: &mut Budget) {
    while !budget.is_spent()
        && let Some(account) = bank.cancelled.next_to_sweep()
    {
        // These come first, so that the verdict need not wait for their scopes to close.
        bank.drop_continuations(account, budget);
        bank.parts.cancel(account, budget, &mut bank.ledger, &mut bank.deferred);
        drop_void_members(bank, account, budget);
        if budget.is_spent() {
            bank.cancelled.sweep_again(account);
        }
    }
    if bank.cancelled.needs_sweeping() && !budget.is_spent() {
        let unsent = bank.channels.take_cancelled(&bank.cancelled, budget, &mut bank.deferred);
        if !budget.is_spent() {
            bank.cancelled.swept_channels();
        }
        unsent.into_iter().for_each(|task| bank.drop_task(task));
    }
}

/// If some of `budget` is left afterwards, no queue has a member of `escrow`.
fn drop_void_members(bank: &mut Bank, escrow: EscrowId, budget: &mut Budget) {
    while !budget.is_spent()
        && let Some(void) = bank.parts.take_void(escrow, |it| bank.cancelled.contains(&it), budget)
    {
        budget.spend(1, 0);
        for task in void {
            budget.spend(1 + task.tables.len() / SHARES_PER_UNIT, task.payload.len());
            bank.drop_task(task);
        }
    }
}

/// Frees some of the memory and the tables of dead tasks.
pub(super) fn clear_scrap(bank: &mut Bank, budget: &mut Budget) {
    while !budget.is_spent() {
        let (task, continuation) =
            (bank.parts.pop_scrap(), bank.scopes.pop_dead(&mut bank.parts, &mut bank.ledger));
        if task.is_none() && continuation.is_none() {
            return;
        }
        if let Some(task) = task {
            budget.spend(1 + task.tables.len() / SHARES_PER_UNIT, task.payload.len());
            bank.bury(task);
        }
        if let Some(task) = continuation {
            budget.spend(SCOPE_UNITS + task.tables.len(), task.payload.len());
            bank.bury(task);
        }
    }
}
