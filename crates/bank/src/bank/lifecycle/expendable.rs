//! Finds the results that a cancelled goal can do without.
//!
//! Whatever a goal keeps counts again for each scope that waits for it, so results that reach it after its
//! cancellation could fail the job. But it cannot drop them all. A task may emit a proof and leave the cancelling to
//! a descendant, whose news may then be quicker. Results are **expendable** if no cancellation can come of their tasks.

use std::ops::Range;

use allback_credit::Ledger;
use allback_protocol::ScopeId;
use allback_protocol::commit::Commit;
use rustc_hash::FxHashSet;

use super::cancelled::Cancelled;
use crate::bank::accounts::task_report::{Ending, TaskReport};
use crate::bank::workers::identities::Identity;
use crate::bank::workers::vetting::spawns;

/// The scopes in which the tasks of one commit leave descendants.
#[derive(Default)]
pub(crate) struct Continued(FxHashSet<ScopeId>);

impl Continued {
    pub fn by(commit: &Commit, identity: &Identity) -> Continued {
        let emits = commit.reports.iter().any(|it| !it.outputs.is_empty());
        if !emits && identity.staged.is_empty() {
            return Continued::default();
        }
        let staged = identity.staged.iter();
        let parents = staged.filter(|(_, it)| it.children.iter().any(|batch| batch.len() > 0));
        let earlier = parents.filter_map(|(id, _)| identity.tasks.get(id)?.scope());
        Continued(spawns(commit).filter_map(|it| it.label.scope).chain(earlier).collect())
    }

    /// Divides a report whose first canceller's results end at `len`. That task may turn out to be the second, and
    /// its results are then dropped. Those of tasks that did not cancel must not go with them, if one may have led to the first.
    pub fn divide(
        &self,
        mut report: TaskReport,
        len: usize,
        of_cancellers: &[Range<usize>],
        ledger: &mut Ledger,
    ) -> impl Iterator<Item = TaskReport> + use<> {
        let mut late = report.split_off(len, ledger);
        let (mut before, mut after) = (None, None);
        if self.0.contains(&report.share.account()) {
            let mut places = 0..;
            let mut is_of_another = |_: &_| {
                let at = places.next().expect("they have no end");
                let next = of_cancellers.get(of_cancellers.partition_point(|it| it.end <= at));
                next.is_none_or(|it| at < it.start)
            };
            before = report.extract(&mut is_of_another, ledger);
            after = late.as_mut().and_then(|it| it.extract(is_of_another, ledger));
        }
        let late = late.map(|late| TaskReport { is_expendable: true, ..late });
        [before, Some(report), after, late].into_iter().flatten()
    }

    /// Notes in a report of that commit whether its results are expendable.
    pub fn judge(&self, mut report: TaskReport, cancelled: &Cancelled) -> TaskReport {
        let scope = report.share.account();
        if cancelled.contains(&scope) {
            // A task does not cancel a scope that is known to be cancelled. It would overrule a premise that has failed.
            report.ending.take_if(|it| *it == Ending::Cancelled);
            report.is_expendable = true;
        }
        report.is_expendable |= report.ending.is_none() && !self.0.contains(&scope);
        report
    }
}
