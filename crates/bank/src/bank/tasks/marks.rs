//! The bank's part in the sums of [marks](allback_protocol::mark).
//!
//! Workers add and take away nearly all marks, and the bank only carries their sums home. It never takes
//! away the mark of a task that it believes has finished: that belief is what the sums check.
//!
//! The sum of a job or scope that ends early is never looked at, so its tasks can be dropped unread.

use allback_credit::{Ledger, Share};
use allback_protocol::mark::{Mark, RunMarks};

use super::task::Task;
use crate::bank::accounts::task_report::TaskReport;

/// Why a job must fail, if the credit of `what` is all back and it has this `sum`.
pub(crate) fn fault(what: &str, sum: Mark) -> Option<String> {
    (sum != Mark::ZERO).then(|| {
        format!(
            "the runtime is at fault: it has lost a task of {what}, or counted one twice. Do not rely on \
             the job's results. Submit it again, and report this as a bug in allback"
        )
    })
}

/// Adds `marks` to the sum of the job or scope that `share` is of.
pub(crate) fn report(share: Share, marks: Mark) -> TaskReport {
    TaskReport { marks, ..TaskReport::empty(share) }
}

/// What `parent` adds to the sums by a flush that is about to be applied. A name counts only once.
pub(crate) fn of_flush(
    parent: &mut Task,
    name: u64,
    RunMarks { own, job }: RunMarks,
    ledger: &mut Ledger,
) -> Vec<TaskReport> {
    if parent.history.as_ref().is_some_and(|history| history.flushed.contains(&name)) {
        return Vec::new();
    }
    let mut add = |share: &mut Share, marks| {
        (marks != Mark::ZERO).then(|| report(ledger.split(share), marks))
    };
    let reports = match parent.scope_mut() {
        Some(scope) => [add(scope, own), add(&mut parent.job, job)],
        None => [None, add(&mut parent.job, own + job)],
    };
    reports.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use allback_protocol::goal::GoalKey;
    use allback_protocol::scope::Role;
    use allback_protocol::status::EventKind;
    use allback_protocol::task::{Kind, Members, Place};
    use allback_protocol::{BankId, WorkerId};

    use super::*;
    use crate::Bank;

    /// A bank at which a clean-up has opened a scope with one member.
    fn with_scope(place: Place) -> Bank {
        let (mut bank, mark) = (Bank::new(BankId::FIRST), Mark(7));
        let born = WorkerId { bank: BankId::FIRST, serial: 0 };
        let mut job = bank.ledger.open();
        let [then, member] = [bank.ledger.split(&mut job), job]
            .map(|job| Task { mark, ..Task::first(job, Kind(0), Vec::new(), &[], born) });
        let after = Place::After(Members { marks: mark, ..Members::new(1) });
        bank.place_children([(after, then), (place, member)], &mut Default::default());
        bank
    }

    fn failures(bank: &mut Bank) -> Vec<String> {
        bank.apply(&[]);
        while bank.is_behind() {
            bank.apply(&[]);
        }
        Vec::from_iter(bank.events(0).filter_map(|event| match &event.kind {
            EventKind::CleanupFailed { error } => Some(error.clone()),
            _ => None,
        }))
    }

    #[test]
    fn a_continuation_does_not_run_if_a_member_has_given_back_only_its_credit() {
        let mut bank = with_scope(Place::Anywhere);
        let next = |bank: &mut Bank| bank.queues.common().pop_next(&mut bank.parts);
        next(&mut bank).unwrap().discard(&mut bank.ledger);
        assert_eq!(failures(&mut bank), [fault("a scope", Mark(7)).unwrap()]);
        assert!(next(&mut bank).is_none());
    }

    #[test]
    fn a_clean_up_that_waits_for_a_goal_does_not_blame_the_runtime() {
        let mut bank = with_scope(Place::Wait(GoalKey::of(b"goal"), Role::Plain, 1));
        assert_eq!(failures(&mut bank), ["a clean-up task cannot wait for a goal"]);
    }
}
