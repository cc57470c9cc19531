//! Opens [scopes](super::scopes) among new children, and carries out what they call for.

use allback_protocol::task::{Members, Place};
use allback_protocol::{AccountId, ScopeId};

use super::opening::Opening;
use super::scopes::{Closed, Filed, Scope};
use super::task_report::TaskReport;
use crate::bank::budget::Budget;
use crate::bank::shared::{ScopesView, Step};
use crate::bank::tasks::task::{Placed, Task};
use crate::bank::{Bank, escrows};

/// Ending a scope takes about as long as dropping this many tasks.
pub(crate) const SCOPE_UNITS: usize = 4;

impl Bank {
    /// Places children in the order of their spawning, and opens the scopes and escrows among them.
    pub(crate) fn place_children(
        &mut self,
        children: impl IntoIterator<Item = Placed>,
        opening: &mut Opening,
    ) {
        for (place, mut task) in children {
            opening.enclose(&mut task, &mut self.ledger);
            self.escrows.shed(&mut task, &mut self.ledger);
            // Nothing is opened in what is cancelled. Its members stay in that, and are dropped like the task before them.
            if let Place::After(members) = place
                && !self.cancelled.covers(&task.label())
            {
                if members.is_escrow {
                    escrows::open(self, task, members, opening);
                    continue;
                }
                let Members { count: members, marks, .. } = members;
                let (share, job) = (self.ledger.open(), task.job());
                ScopesView!(self).keep_scope(
                    share.account(),
                    Scope::before(Task { since: self.events.now(), ..task }, marks),
                );
                ScopesView!(self).find_shortcut(share.account());
                opening.begin(share, job, members, &mut self.ledger);
            } else {
                self.place(place, task);
            }
        }
    }

    pub(crate) fn file_for_scope(&mut self, report: TaskReport) {
        let id = report.share.account();
        let Some(job) = self.scopes.job_of(id) else { return report.discard(&mut self.ledger) };
        let is_cancelled = self.cancelled.contains(&id);
        match self.parts.change(job, |it| it.scopes.file(report, is_cancelled, &mut self.ledger)) {
            Filed::Cancel => self.cancel(id),
            Filed::CancelPart(task, results) => {
                self.cancel(id);
                self.tell_graph(Step::Cancelled { task, results });
            }
            Filed::Failure(report) => self.send_home(*report),
            Filed::Nothing => {}
        }
    }

    /// Drops the continuations that wait here and are members of a cancelled scope.
    pub(crate) fn drop_continuations(&mut self, cancelled: AccountId, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some((id, task)) =
                self.scopes.take_within(&mut self.parts, cancelled, &mut self.ledger)
        {
            budget.spend(SCOPE_UNITS, task.bytes_with(task.tables.len()));
            // A job's cancellation reaches its tasks at every depth by itself.
            if !self.cancelled.contains(&task.job) {
                self.cancel(id);
                // At the pace of credit, this would never catch up with a branch that goes on opening scopes.
                self.channels.is_credit_urgent = true;
                self.pauses.note_dropped(task.job, self.events.unix_ms);
            }
            self.bury(task);
        }
    }

    /// The scope's account has closed: its continuation becomes a task like any other.
    pub(crate) fn queue_continuation(&mut self, id: ScopeId) {
        let is_cancelled = self.cancelled.contains(&id);
        match self.scopes.close(&mut self.parts, id, is_cancelled, &mut self.ledger) {
            Some(Closed::Run(task)) => {
                self.pauses.note_run(task.job());
                self.place_here(Place::Anywhere, task)
            }
            Some(Closed::Drop(mut task, fault)) => {
                if let Some(error) = fault {
                    let job = self.ledger.split(&mut task.job);
                    self.send_home(TaskReport::failing(job, error));
                }
                self.drop_task(task)
            }
            Some(Closed::Dead(task)) => self.bury(task),
            Some(Closed::Part { job, results }) => {
                self.tell_graph(Step::Closed { part: id, job, results })
            }
            None => {}
        }
    }
}
