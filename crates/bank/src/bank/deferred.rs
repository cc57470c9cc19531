//! Work that is too much for one entry, and is done a part at a time in the entries that follow.
//!
//! Whatever waits here still holds its shares, so no account closes before its part is done.

use std::collections::VecDeque;

use allback_credit::{Bundle, Share};
use allback_protocol::blob::Blob;
use allback_protocol::{AccountId, JobId};
use serde::{Deserialize, Serialize};

use super::accounts::outputs::Stowed;
use super::accounts::task_report::TaskReport;
use super::tasks::child_batch::ChildBatch;

pub(super) const SHARES_PER_ITEM: usize = 1024;
/// What it takes to throw away a batch of children without reading it.
pub(crate) const UNREAD_UNITS: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeferredWork {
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
    pub(super) busy_kinds: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Deferred {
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

    pub(super) fn next_item(&mut self) -> Option<Deferred> {
        let mut list = self.items.pop_front()?;
        let item = list.pop_front();
        self.bytes = self.bytes.saturating_sub(item.as_ref().map_or(0, Deferred::bytes));
        self.items.extend((!list.is_empty()).then_some(list));
        item
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::task::{Kind, Place};
    use allback_protocol::{BankId, WorkerId};

    use super::*;
    use crate::Bank;
    use crate::bank::tables::TablesView;
    use crate::bank::tables::contents::Contents;
    use crate::bank::tasks::task::Task;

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
        let shares: Vec<_> = (0..TABLES).map(|_| TablesView!(bank).open_table(None)).collect();
        bank.deferred.give_back(shares.into_iter());
        expect_all_freed_in_parts(bank);
    }

    #[test]
    fn so_is_a_very_long_chain() {
        let mut bank = Bank::new(BankId::FIRST);
        let born = WorkerId { bank: BankId::FIRST, serial: 0 };
        let head = (1..TABLES).fold(TablesView!(bank).open_table(None), |inner, _| {
            let (references, since) = (vec![(inner, Default::default())], Default::default());
            TablesView!(bank).open_table(Some(Contents {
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
