//! A bank is lost, and the others find out what went with it while they go on working.
//!
//! This is Chandy and Lamport's snapshot. Each bank stops listening to the lost one, counts its credit
//! and says so in every lane. It then adds the credit that arrives in a lane before the same word
//! does. The first bank adds up the counts, and tells each account's home what is missing.
//!
//! Missing credit keeps its account open meanwhile, so nothing has to pause. If a second bank is
//! lost, the census starts over.
//!
//! Only the cut must be made in one entry, so that merely jots down what it finds. Adding up,
//! reporting and writing off are done a part at a time.

use std::collections::BTreeSet;

use allback_credit::{Credit, Loss, Recount, Surplus};
use allback_protocol::BankId;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::pack::View;
use allback_protocol::status::{EventKind, Verdict};
use serde::{Deserialize, Serialize};

use super::Notice;
use crate::bank::arrears::Allowance;
use crate::bank::audit::Spot;
use crate::bank::channel::Item;
use crate::bank::task::Task;
use crate::{Bank, Halt};

/// Reporting a book or writing it off takes about as long as dropping this many tasks.
const BOOK_UNITS: usize = 4;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Census {
    /// Tells it from those that a later loss has overtaken.
    number: usize,
    /// This bank's own count, until it is complete.
    own: Recount,
    /// What it had at the cut, and has not added to that yet: credit out, credit held, packed tasks.
    out: Vec<Credit>,
    held: Vec<Credit>,
    unread: Vec<View<Task>>,
    /// The lanes whose items were on their way at the cut, and are still to be counted.
    awaited: BTreeSet<(BankId, Lane)>,
    has_reported: bool,
    /// At the first bank: the sum of the counts so far, and whose are complete.
    total: Recount,
    reported: BTreeSet<BankId>,
}

impl Census {
    fn has_unread(&self) -> bool {
        !(self.out.is_empty() && self.held.is_empty() && self.unread.is_empty())
    }

    fn can_report(&self) -> bool {
        self.awaited.is_empty() && !self.has_unread() && !self.has_reported
    }

    fn read(&mut self, mut allowance: Allowance) {
        while !allowance.is_spent() {
            if let Some(credit) = self.out.pop() {
                self.own.count_out(credit);
            } else if let Some(credit) = self.held.pop() {
                self.own.count_held(credit);
            } else if let Some(pack) = self.unread.pop() {
                pack.visit(|task| {
                    allowance.spend(task.shares().count(), task.payload.len());
                    task.shares().for_each(|share| self.own.count_held(share.credit()));
                });
            } else {
                return;
            }
            allowance.spend(1, 0);
        }
    }
}

impl Bank {
    pub(super) fn begin_census(&mut self) {
        let mut census = Census { out: self.ledger.credit_out().collect(), ..Census::default() };
        // These are kept in hash maps, and every replica must add them up in the same order.
        let mut unordered = Vec::new();
        self.visit_unpacked_credit(|credit, spot, _| match spot {
            Spot::Task(_) | Spot::InTransit(_) => unordered.push(credit),
            _ => census.held.push(credit),
        });
        unordered.sort_unstable();
        census.held.append(&mut unordered);
        self.channels.parked().for_each(|(_, item)| count(&mut census.own, &item));

        let membership = self.directory.membership();
        let (number, counted) = (membership.losses(), Notice::Counted(membership.clone()).into());
        for bank in self.directory.ids().filter(|&bank| bank != self.id) {
            self.channels.push_in_both_lanes(bank, &counted);
        }
        let awaited = self.incoming_lanes().collect();
        let unread = self.packs().map(|(pack, _)| pack.view()).collect();
        self.removals.census = Some(Census { number, unread, awaited, ..census });
        self.identities.abandon_errands();
    }

    pub(super) fn can_advance_census(&self) -> bool {
        let is_busy = |it: &Census| it.has_unread() || it.can_report() || self.has_all_counts(it);
        self.removals.census.as_ref().is_some_and(is_busy)
    }

    /// Adds up some of this bank's own count and, once that is complete, reports a part of it.
    pub(super) fn count_own(&mut self) {
        let (allowance, books) = (self.allowance(), self.books_per_entry());
        let Some(census) = &mut self.removals.census else { return };
        census.read(allowance);
        if census.can_report() {
            let (number, part) = (census.number, census.own.take_part(books));
            census.has_reported = census.own.is_empty();
            let end = census.has_reported.then_some(None);
            for part in [Some(part)].into_iter().chain(end) {
                self.tell_first_bank(Notice::Count { number, part });
            }
        }
    }

    /// Counts an item that has just arrived, if its sender had not counted it.
    pub(in crate::bank) fn count_in_transit(&mut self, from: BankId, lane: Lane, item: &Item) {
        if let Some(census) = &mut self.removals.census
            && census.awaited.contains(&(from, lane))
        {
            count(&mut census.own, item);
        }
    }

    pub(super) fn handle_counted(&mut self, from: BankId, lane: Lane, number: usize) {
        if let Some(census) = self.census(number) {
            census.awaited.remove(&(from, lane));
        }
    }

    pub(super) fn handle_count(&mut self, from: BankId, number: usize, part: Option<Recount>) {
        let Some(census) = self.census(number) else { return };
        match part {
            Some(part) => census.total.merge(part),
            None => _ = census.reported.insert(from),
        }
    }

    /// At the first bank: once every member has reported, writes off a part of what is missing. After
    /// the last, it takes over from the lost banks. Until then their credit cannot come back.
    ///
    /// Each part leaves its accounts in balance, so a census that starts over finds only the rest.
    pub(super) fn conclude_census(&mut self) {
        if !self.removals.census.as_ref().is_some_and(|census| self.has_all_counts(census)) {
            return;
        }
        let books = self.books_per_entry();
        let Some(Census { total, .. }) = &mut self.removals.census else { return };
        let (part, is_last) = (total.take_part(books), total.is_empty());
        let lost: Vec<_> = self.directory.membership().at(Removal::Recounting).collect();
        let losses = match part.conclude(&mut self.ledger, &lost) {
            Ok(losses) => losses,
            Err(surplus) => return self.halt_for(surplus),
        };
        for account in losses.iter().map(Loss::account).filter(|id| lost.contains(&id.home())) {
            // Nobody is left who knows whether it is a table, a scope or a job of clean-ups.
            if !self.catalog.contains(account) && !self.scopes.contains(account) {
                self.catalog.adopt(account, None);
            }
        }
        for loss in losses {
            match self.directory.heir(loss.account().home()) {
                home if home == self.id || lost.contains(&home) => self.bear(loss, &lost),
                // In the lane of returns, so that the return of a new pledge cannot overtake it.
                home => {
                    let notice = Notice::Loss(loss, lost.clone());
                    self.channels.with(home).push(Lane::Credit, &notice.into());
                    if self.removal(home) == Some(Removal::HandingOver) {
                        self.removals.bereaved = Some(home);
                    }
                }
            }
        }
        if is_last {
            self.decide(&lost, Removal::WrittenOff);
        }
    }

    /// At an account's home: makes sure that nothing takes its closing for a success, and only then
    /// takes the lost credit off the books. A table is held back first: the lost shares may have
    /// covered loans to workers that are live.
    pub(super) fn bear(&mut self, loss: Loss, banks: &[BankId]) {
        let account = loss.account();
        let banks = banks.iter().map(BankId::to_string).collect::<Vec<_>>().join(" or ");
        let reason = format!("some of its work was lost with bank {banks}, which was written off");
        if self.jobs.by_id.contains_key(&account) {
            self.end_early(account, Verdict::Failed { reason });
        } else if self.scopes.contains(account) {
            self.fail_scope(account, reason);
        } else if self.catalog.contains(account) || self.catalog.is_orphan(account) {
            self.epochs.hold_back_for_another(self.ledger.issue(account));
        } else {
            self.events.push(EventKind::CleanupFailed { error: reason });
        }
        if let Err(surplus) = self.ledger.write_off(loss) {
            self.halt_for(surplus);
        }
    }

    fn has_all_counts(&self, census: &Census) -> bool {
        self.directory.ids().all(|bank| census.reported.contains(&bank))
    }

    fn books_per_entry(&self) -> usize {
        self.allowance().left().div_ceil(BOOK_UNITS)
    }

    fn census(&mut self, number: usize) -> Option<&mut Census> {
        self.removals.census.as_mut().filter(|census| census.number == number)
    }

    fn halt_for(&mut self, Surplus(account): Surplus) {
        let proof = format!("more credit of {account} is held than went out");
        self.halt = Some(Halt(format!("some bank has lost state that it acknowledged ({proof})")));
    }
}

fn count(recount: &mut Recount, item: &Item) {
    item.credit_held().into_iter().for_each(|credit| recount.count_held(credit));
    item.credit_out().into_iter().for_each(|credit| recount.count_out(credit));
}
