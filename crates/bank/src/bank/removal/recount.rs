//! A bank is lost, and the others find out what went with it while they go on working.
//!
//! This is Chandy and Lamport's snapshot. Each bank stops listening to the lost one, notes that its
//! [balance](allback_credit::Balance) at this moment is the one that counts, and says so in every lane.
//! It then adds the credit that arrives in a lane before the same word does. The first bank adds up
//! the counts, and tells each account's home what is missing.
//!
//! Missing credit keeps its account open meanwhile, so nothing has to pause. If a second bank is
//! lost, the recount starts over. Reading, reporting and writing off are all done a part at a time.

use std::collections::BTreeSet;

use allback_credit::{Loss, Recount, Surplus};
use allback_protocol::BankId;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::status::{EventKind, Verdict};
use serde::{Deserialize, Serialize};

use super::RemovalMessage;
use crate::{Bank, Halt};

/// Reading a book, reporting it or writing it off takes about as long as dropping this many tasks.
const BOOK_UNITS: usize = 4;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Recounter {
    /// Tells it from those that a later loss has overtaken.
    number: usize,
    /// The lanes whose items were on their way at the cut, and are still to be counted.
    awaited: BTreeSet<(BankId, Lane)>,
    has_reported: bool,
    /// At the first bank: the sum of the counts so far, and whose are complete.
    total: Recount,
    reported: BTreeSet<BankId>,
}

impl Recounter {
    /// Whether what arrives in this lane was sent before its sender's cut.
    pub fn awaits(&self, from: BankId, lane: Lane) -> bool {
        self.awaited.contains(&(from, lane))
    }

    fn can_report(&self) -> bool {
        self.awaited.is_empty() && !self.has_reported
    }
}

impl Bank {
    pub(super) fn begin_recount(&mut self) {
        self.channels.balance.begin_count();
        let membership = self.directory.membership();
        let (number, counted) =
            (membership.losses(), RemovalMessage::Counted(membership.clone()).into());
        for bank in self.directory.ids().filter(|&bank| bank != self.id) {
            self.channels.push_in_both_lanes(bank, &counted);
        }
        let awaited = self.incoming_lanes().collect();
        self.removals.recount = Some(Recounter { number, awaited, ..Recounter::default() });
        self.identities.abandon_remote_calls();
    }

    pub(super) fn can_advance_recount(&self) -> bool {
        let is_busy = |it: &Recounter| it.can_report() || self.has_all_counts(it);
        self.channels.balance.is_counting() || self.removals.recount.as_ref().is_some_and(is_busy)
    }

    /// Reads some of this bank's own count and, once that is complete, reports a part of it.
    pub(super) fn count_own(&mut self) {
        let (books, balance) = (self.books_per_entry(), &mut self.channels.balance);
        balance.read(books);
        let Some(recount) = &mut self.removals.recount else { return };
        if recount.can_report() && !balance.is_counting() {
            let (number, part) = (recount.number, balance.count().take_part(books));
            recount.has_reported = balance.count().is_empty();
            let end = recount.has_reported.then_some(None);
            for part in [Some(part)].into_iter().chain(end) {
                self.tell_first_bank(RemovalMessage::Count { number, part });
            }
        }
    }

    pub(super) fn handle_counted(&mut self, from: BankId, lane: Lane, number: usize) {
        if let Some(recount) = self.recount(number) {
            recount.awaited.remove(&(from, lane));
        }
    }

    pub(super) fn handle_count(&mut self, from: BankId, number: usize, part: Option<Recount>) {
        let Some(recount) = self.recount(number) else { return };
        match part {
            Some(part) => recount.total.merge(part),
            None => _ = recount.reported.insert(from),
        }
    }

    /// At the first bank: once every member has reported, writes off a part of what is missing. After
    /// the last, it takes over from the lost banks. Until then their credit cannot come back.
    ///
    /// Each part leaves its accounts in balance, so a recount that starts over finds only the rest.
    pub(super) fn conclude_recount(&mut self) {
        if !self.removals.recount.as_ref().is_some_and(|recount| self.has_all_counts(recount)) {
            return;
        }
        let books = self.books_per_entry();
        let Some(Recounter { total, .. }) = &mut self.removals.recount else { return };
        let (part, is_last) = (total.take_part(books), total.is_empty());
        let lost: Vec<_> = self.directory.membership().at(Removal::Recounting).collect();
        self.channels.balance.make_up_for(&part);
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
            match self.directory.successor(loss.account().home()) {
                home if home == self.id || lost.contains(&home) => self.bear(loss, &lost),
                home if self.removal(home) == Some(Removal::HandingOver) => {
                    self.removals.unborne.push((loss, lost.clone()))
                }
                // In the lane of returns, so that the return of a new pledge cannot overtake it.
                home => {
                    let message = RemovalMessage::Loss(loss, lost.clone());
                    self.channels.with(home).push(Lane::Credit, &message.into());
                }
            }
        }
        if is_last && lost.iter().all(|&bank| self.bear_for(bank)) {
            self.decide(&lost, Removal::WrittenOff);
        }
    }

    /// At the first bank, which has all the books of `bank` that it will get: bears some of the losses
    /// that waited for those, and says whether none is left.
    ///
    /// It must not inherit from `bank` before that, or the return of a new pledge could overtake them.
    pub(super) fn bear_for(&mut self, bank: BankId) -> bool {
        let is_due = |(loss, _): &(Loss, _)| loss.account().home() == bank;
        for _ in 0..self.books_per_entry() {
            let Some((loss, lost)) = self.removals.unborne.pop_if(|it| is_due(it)) else { break };
            self.bear(loss, &lost);
        }
        !self.removals.unborne.last().is_some_and(is_due)
    }

    /// At an account's home: makes sure that nothing takes its closing for a success, and only then
    /// takes the lost credit off the books. A table is held back first: the lost shares may have
    /// covered loans to workers that are live.
    pub(super) fn bear(&mut self, loss: Loss, banks: &[BankId]) {
        let account = loss.account();
        let banks = banks.iter().map(BankId::to_string).collect::<Vec<_>>().join(" or ");
        let reason = format!("some of its work was lost with bank {banks}, which was written off");
        if self.jobs.contains(account) {
            self.end_early(account, Verdict::Failed { reason });
        } else if self.scopes.contains(account) {
            let failure = self.scopes.fail(account, reason, &mut self.ledger);
            failure.into_iter().for_each(|report| self.send_home(report));
        } else if self.catalog.contains(account) || self.catalog.is_orphan(account) {
            self.epochs.hold_back_for_another(self.ledger.issue(account));
        } else {
            self.events.push(EventKind::CleanupFailed { error: reason });
        }
        if let Err(surplus) = self.ledger.write_off(loss) {
            self.halt_for(surplus);
        }
    }

    fn has_all_counts(&self, recount: &Recounter) -> bool {
        self.directory.ids().all(|bank| recount.reported.contains(&bank))
    }

    fn books_per_entry(&self) -> usize {
        self.budget().left().div_ceil(BOOK_UNITS)
    }

    fn recount(&mut self, number: usize) -> Option<&mut Recounter> {
        self.removals.recount.as_mut().filter(|recount| recount.number == number)
    }

    fn halt_for(&mut self, Surplus(account): Surplus) {
        let proof = format!("more credit of {account} is held than went out");
        self.halt = Some(Halt(format!("some bank has lost state that it acknowledged ({proof})")));
    }
}
