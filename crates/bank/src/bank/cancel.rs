//! Drops the tasks of a job or scope that ends early. Their credit comes back as usual.

use std::collections::BTreeSet;

use allback_credit::Share;
use allback_protocol::AccountId;
use allback_protocol::queue::{Queue, Removed};
use allback_protocol::task::Label;

use super::Bank;
use super::brood::Brood;
use super::channel::Item;
use super::parcel::Parcel;
use super::task::Task;

impl Bank {
    /// Has every bank drop the tasks of an account whose home is here.
    pub(super) fn cancel(&mut self, account: AccountId) {
        self.broadcast(&Item::Cancel(account));
        self.handle_cancel(account);
    }

    /// Drops the account's tasks that come from now on. Workers drop theirs when told.
    pub(super) fn handle_cancel(&mut self, account: AccountId) {
        self.cancelled.insert(account);
        self.unswept.push(account);
    }

    /// Drops what is here of the accounts that this entry cancelled.
    pub(super) fn sweep(&mut self) {
        if self.unswept.is_empty() {
            return;
        }
        while let Some(account) = self.unswept.pop() {
            self.drop_waiting(|tasks, _| tasks.remove_job(account));
            self.drop_continuations(account);
        }
        self.drop_waiting(|tasks, cancelled| {
            tasks.remove_scopes(|scope| cancelled.contains(&scope))
        });
    }

    fn drop_waiting(
        &mut self,
        remove: impl Fn(&mut Queue<Task>, &BTreeSet<AccountId>) -> Removed<Task>,
    ) {
        let queues = self.matching.queues_mut().map(|(_, tasks)| tasks).chain([&mut self.surplus]);
        let removed: Vec<_> = queues.map(|tasks| remove(tasks, &self.cancelled)).collect();
        removed.into_iter().for_each(|tasks| self.drop_all(tasks));
    }

    /// Millions would take seconds. So packs go back to the backlog, and are dropped from there a
    /// few at a time.
    fn drop_all(&mut self, Removed { loose, packs }: Removed<Task>) {
        loose.into_iter().for_each(|task| self.drop_task(task));
        self.backlog.extend(packs.into_iter().map(Brood::unplaced));
    }

    /// The account has closed, so none of its tasks can come any more.
    pub(super) fn forget(&mut self, account: AccountId) {
        if self.cancelled.remove(&account) {
            self.broadcast(&Item::Forget(account));
        }
    }

    pub(super) fn is_cancelled(&self, label: &Label) -> bool {
        self.cancelled.contains(&label.job)
            || label.scope.is_some_and(|scope| self.cancelled.contains(&scope))
    }

    /// Ends an accepted task that will never finish.
    pub(super) fn drop_task(&mut self, task: Task) {
        let job = self.abandon(task);
        self.ledger.give_back(job);
    }

    /// The same, but leaves the task's share of its job to the caller.
    ///
    /// Its scope must not take it for finished. So unless the scope's home has cancelled it anyway,
    /// that share goes home with a warning.
    pub(super) fn abandon(&mut self, mut task: Task) -> Share {
        if task.scope().is_some_and(|scope| !self.cancelled.contains(&scope))
            && let Some(scope) = task.leave_scope()
        {
            self.send_home(Parcel::abandoning(scope));
        }
        task.tables.into_iter().for_each(|share| self.ledger.give_back(share));
        task.job
    }
}
