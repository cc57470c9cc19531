//! Work that is too much for one entry, and is done a part at a time in the entries that follow.
//!
//! Whatever waits here still holds its shares, so no account closes before its part is done.

use std::collections::VecDeque;

use allback_credit::{Bundle, Share};
use allback_protocol::blob::Blob;
use allback_protocol::{AccountId, JobId};
use serde::{Deserialize, Serialize};

use super::child_batch::ChildBatch;
use super::outputs::Stowed;
use super::task_report::TaskReport;
use super::{Bank, chores};

/// Copying this many bytes takes about as long as dealing with one task.
pub(super) const BYTES_PER_UNIT: usize = 128;
const SHARES_PER_ITEM: usize = 1024;
/// What it takes to throw away a batch of children without reading it.
pub(super) const UNREAD_UNITS: usize = 256;

/// How much more one entry may do of some kind of work. A task, result or share costs one unit.
pub(super) struct Budget(usize);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct DeferredWork {
    /// The lists take turns, so that a short one does not wait for a huge one.
    items: VecDeque<VecDeque<Deferred>>,
    /// The size of their results and children, but for those that an earlier release has left.
    #[serde(default)]
    bytes: usize,
    /// Jobs and scopes whose credit is all back. They do not wait behind a million tables.
    closing: VecDeque<AccountId>,
    /// Tables, and scopes whose continuations have been dropped. No verdict waits for those.
    closing_later: VecDeque<AccountId>,
    /// How many kinds of work share the budget of the entry that is being applied.
    busy_kinds: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Deferred {
    /// Take home the results of a task that has finished.
    Send(TaskReport),
    /// Undo the results of a run that does not count.
    Undo(TaskReport),
    /// End the children of such a run.
    Discard(ChildBatch),
    GiveBack(Vec<Share>),
    /// Give back the shares of tasks that were dropped unread.
    Spend(Bundle),
    /// The same for their shares of scopes, which must not take them for finished.
    Abandon(Bundle),
    /// Let go of their blobs. A replica that is restored from a snapshot never has them.
    Unmap(#[serde(skip)] Vec<Blob>),
    /// Take home or undo a report whose results have waited in a file.
    Unstow {
        report: TaskReport,
        results: Stowed,
        counts: bool,
    },
}

impl Budget {
    pub fn new(units: usize) -> Budget {
        Budget(units)
    }

    pub fn left(&self) -> usize {
        self.0
    }

    pub fn is_spent(&self) -> bool {
        self.0 == 0
    }

    /// What was begun is finished, so this may be more than is left.
    pub fn spend(&mut self, items: usize, bytes: usize) {
        self.0 = self.0.saturating_sub(items + bytes / BYTES_PER_UNIT);
    }
}

impl Deferred {
    fn bytes(&self) -> usize {
        match self {
            Deferred::Send(report) | Deferred::Undo(report) => report.results_bytes(),
            Deferred::Discard(children) => children.bytes(),
            Deferred::Unstow { .. }
            | Deferred::GiveBack(_)
            | Deferred::Spend(_)
            | Deferred::Abandon(_)
            | Deferred::Unmap(_) => 0,
        }
    }
}

impl DeferredWork {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, items: impl IntoIterator<Item = Deferred>) {
        let items: VecDeque<_> = items.into_iter().collect();
        self.bytes += items.iter().map(Deferred::bytes).sum::<usize>();
        if !items.is_empty() {
            self.items.push_back(items);
        }
    }

    /// Takes shares that are no longer needed, and may be millions.
    pub fn give_back(&mut self, mut shares: impl Iterator<Item = Share>) {
        self.add(std::iter::from_fn(|| {
            let some: Vec<_> = shares.by_ref().take(SHARES_PER_ITEM).collect();
            (!some.is_empty()).then_some(Deferred::GiveBack(some))
        }));
    }

    /// Notes an account whose credit is all back.
    pub fn close(&mut self, account: AccountId, can_wait: bool) {
        if can_wait { &mut self.closing_later } else { &mut self.closing }.push_back(account);
    }

    /// Names an account to close, and says whether it could have waited.
    pub fn next_closing(&mut self) -> Option<(AccountId, bool)> {
        let can_wait = self.closing.is_empty();
        Some((self.closing.pop_front().or_else(|| self.closing_later.pop_front())?, can_wait))
    }

    pub fn has_items(&self) -> bool {
        !self.items.is_empty()
    }

    /// Whether any results or children of `job` are here.
    pub fn has_any_of(&self, job: JobId) -> bool {
        self.items.iter().flatten().any(|item| match item {
            Deferred::Send(report) | Deferred::Undo(report) | Deferred::Unstow { report, .. } => {
                report.job == Some(job)
            }
            Deferred::Discard(children) => children.memory_size().is_some_and(|it| it.0 == job),
            Deferred::GiveBack(_)
            | Deferred::Spend(_)
            | Deferred::Abandon(_)
            | Deferred::Unmap(_) => false,
        })
    }

    pub fn has_closings(&self) -> bool {
        !self.closing.is_empty() || !self.closing_later.is_empty()
    }

    pub fn len(&self) -> usize {
        self.items.len() + self.closing.len() + self.closing_later.len()
    }

    pub fn child_batches(&self) -> impl Iterator<Item = &ChildBatch> {
        self.items.iter().flatten().filter_map(|item| match item {
            Deferred::Discard(child_batch) => Some(child_batch),
            _ => None,
        })
    }

    pub fn bundles(&self) -> impl Iterator<Item = &Bundle> {
        self.items.iter().flatten().filter_map(|item| match item {
            Deferred::Spend(bundle) | Deferred::Abandon(bundle) => Some(bundle),
            _ => None,
        })
    }

    /// Shows `visit` the shares that are not in its [child batches](DeferredWork::child_batches) or
    /// bundles.
    pub fn visit_shares(&self, mut visit: impl FnMut(&Share)) {
        for item in self.items.iter().flatten() {
            match item {
                Deferred::Send(report)
                | Deferred::Undo(report)
                | Deferred::Unstow { report, .. } => report.shares().for_each(&mut visit),
                Deferred::Discard(_)
                | Deferred::Spend(_)
                | Deferred::Abandon(_)
                | Deferred::Unmap(_) => {}
                Deferred::GiveBack(shares) => shares.iter().for_each(&mut visit),
            }
        }
    }

    fn next_item(&mut self) -> Option<Deferred> {
        let mut list = self.items.pop_front()?;
        let item = list.pop_front();
        self.bytes = self.bytes.saturating_sub(item.as_ref().map_or(0, Deferred::bytes));
        self.items.extend((!list.is_empty()).then_some(list));
        item
    }
}

impl Bank {
    /// Whether earlier entries have left work, so that it needs another though nobody asks.
    pub(crate) fn is_behind(&self) -> bool {
        self.has_deferred_work()
            || self.can_advance_removals()
            || self.queues.must_spill(&self.parts, &self.cancelled)
    }

    /// Whether credit is still to move here, though nothing new comes.
    pub(super) fn has_deferred_work(&self) -> bool {
        chores::due(self) > 0 || self.channels.has_parked(&self.directory)
    }

    /// Divides this entry's budget among the [chores] that are due once its commands are applied.
    pub(super) fn divide_budget(&mut self) {
        let is_removing = self.can_advance_removals() || self.channels.has_parked(&self.directory);
        self.deferred.busy_kinds = chores::due(self) + usize::from(is_removing);
    }

    /// One kind's part of this entry's budget.
    pub(super) fn budget(&self) -> Budget {
        Budget((self.rules.work_per_entry as usize).div_ceil(self.deferred.busy_kinds.max(1)))
    }
}

pub(super) fn work_off(bank: &mut Bank, budget: &mut Budget) {
    let size = |report: &TaskReport| {
        let bytes = report.outputs.iter().map(|output| output.payload.len()).sum();
        (1 + report.outputs.len() + report.tables.len(), bytes)
    };
    while !budget.is_spent()
        && let Some(item) = bank.deferred.next_item()
    {
        let (items, bytes) = match &item {
            Deferred::Send(report) | Deferred::Undo(report) => size(report),
            Deferred::Unstow { .. } => (1, 0),
            Deferred::Discard(_) => (UNREAD_UNITS, 0),
            Deferred::GiveBack(shares) => (shares.len(), 0),
            Deferred::Spend(sums) | Deferred::Abandon(sums) => (sums.len().min(SHARES_PER_ITEM), 0),
            Deferred::Unmap(_) => (4 * SHARES_PER_ITEM, 0),
        };
        budget.spend(items, bytes);
        match item {
            Deferred::Send(report) => bank.send_home(report),
            Deferred::Undo(report) => report.discard(&mut bank.ledger),
            Deferred::Discard(children) => {
                let holdings = children.scrap(&mut bank.parts.scrap);
                bank.deferred.add(holdings.discard(&mut bank.ledger));
            }
            Deferred::GiveBack(all) => all.into_iter().for_each(|it| bank.ledger.give_back(it)),
            Deferred::Spend(bundle) => spend(bank, bundle, Deferred::Spend, |bank, share| {
                bank.ledger.give_back(share);
            }),
            Deferred::Abandon(bundle) => {
                spend(bank, bundle, Deferred::Abandon, Bank::abandon_scope)
            }
            Deferred::Unmap(blobs) => drop(blobs),
            Deferred::Unstow { report, results, counts: true } => {
                let report = TaskReport { outputs: bank.jobs.files.unstow(results), ..report };
                let (items, bytes) = size(&report);
                budget.spend(items, bytes);
                bank.send_home(report);
            }
            Deferred::Unstow { report, results, counts: false } => {
                bank.jobs.files.discard(results);
                report.discard(&mut bank.ledger);
            }
        }
    }
}

/// Gives back a part of a bundle, and has `end` deal with the last unit of each sum.
fn spend(
    bank: &mut Bank,
    mut sums: Bundle,
    rest: fn(Bundle) -> Deferred,
    end: fn(&mut Bank, Share),
) {
    for _ in 0..SHARES_PER_ITEM {
        let Some(share) = sums.spend(&mut bank.ledger) else { return };
        end(bank, share);
    }
    bank.deferred.add([rest(sums)]);
}

#[cfg(test)]
mod tests {
    use allback_protocol::task::{Kind, Place};
    use allback_protocol::{BankId, WorkerId};

    use super::super::contents::Contents;
    use super::super::task::Task;
    use super::*;

    const TABLES: usize = 200_000;

    /// Applies entries until the bank has caught up, and checks that none of them frees many tables.
    fn expect_all_freed_in_parts(mut bank: Bank) {
        let mut freed = Vec::new();
        while bank.is_behind() {
            freed.push(bank.apply(&[]).len());
        }
        assert_eq!(freed.iter().sum::<usize>(), TABLES);
        assert!(freed.iter().all(|&tables| tables <= 10_000), "{freed:?}");
        assert!(bank.remembered().iter().all(|&(_, count)| count == 0));
    }

    #[test]
    fn very_many_tables_are_freed_a_part_at_a_time() {
        let mut bank = Bank::new(BankId::FIRST);
        let shares: Vec<_> = (0..TABLES).map(|_| bank.open_table(None)).collect();
        bank.deferred.give_back(shares.into_iter());
        expect_all_freed_in_parts(bank);
    }

    #[test]
    fn so_is_a_very_long_chain() {
        let mut bank = Bank::new(BankId::FIRST);
        let born = WorkerId { bank: BankId::FIRST, serial: 0 };
        let head = (1..TABLES).fold(bank.open_table(None), |inner, _| {
            let (references, since) = (vec![(inner, Default::default())], Default::default());
            bank.open_table(Some(Contents {
                references,
                cleanup: None,
                born,
                since,
                is_a_clients: false,
                job: None,
            }))
        });
        bank.deferred.give_back([head].into_iter());
        expect_all_freed_in_parts(bank);
    }

    #[test]
    fn two_kinds_of_work_that_wait_get_half_of_an_entry_each() {
        let mut bank = Bank::new(BankId::FIRST);
        let (born, mut job) = (WorkerId { bank: BankId::FIRST, serial: 0 }, bank.ledger.open());
        for _ in 0..TABLES {
            let task = Task::first(bank.ledger.split(&mut job), Kind(0), Vec::new(), &[], born);
            bank.place_here(Place::Anywhere, task);
        }
        let shares: Vec<_> = (0..TABLES).map(|_| bank.ledger.split(&mut job)).collect();
        bank.deferred.give_back(shares.into_iter());
        bank.handle_cancel(job.account());
        bank.apply(&[]);
        let scrap: usize = bank.parts.scrap.stacks().map(|stack| stack.len()).sum();
        let (mut shares_left, half) = (0, bank.rules.work_per_entry as usize / 2);
        bank.deferred.visit_shares(|_| shares_left += 1);
        assert_eq!(TABLES - shares_left, half.next_multiple_of(SHARES_PER_ITEM));
        assert_eq!(TABLES - scrap, half);
    }
}
