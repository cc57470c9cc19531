//! A bank is lost, and the others find out what went with it while they go on working.
//!
//! This is Chandy and Lamport's snapshot. Each bank stops listening to the lost one, notes that its
//! [balance](allback_credit::Balance) at this moment is the one that counts, and says so in every lane.
//! It then adds the credit that arrives in a lane before the same word does. The first bank adds up
//! the counts, and tells each account's home what is missing.
//!
//! Missing credit keeps its account open meanwhile, so nothing has to pause. If a second bank is
//! lost, the recount starts over. Reading, reporting and writing off are all done a part at a time.
//!
//! The lost bank may run on behind a cut, and answer for its names until it misses the others. So no bank reports
//! before it has been out of touch with that one for long enough, and the names are given out only after the counts.

use allback_credit::{Loss, Surplus};
use allback_protocol::BankId;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::status::EventKind;

use super::recounter::Recounter;
use super::{RemovalMessage, Removals};
use crate::bank::escrows;
use crate::bank::escrows::Escrows;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::lifecycle::rewind;
use crate::bank::workers::identities::Identities;
use crate::{Bank, Halt};

/// Reading a book, reporting it or writing it off takes about as long as dropping this many tasks.
const BOOK_UNITS: usize = 4;

impl Bank {
    /// Reads some of this bank's own count and, once that is complete, reports a part of it.
    pub(super) fn count_own(&mut self) {
        let (books, balance) = (self.books_per_entry(), &mut self.channels.balance);
        balance.read(books);
        for (number, part) in self.removals.recount.report(balance, books) {
            self.tell_first_bank(RemovalMessage::Count { number, part });
        }
    }

    /// At the first bank: once every member has reported, writes off a part of what is missing. After
    /// the last, it takes over from the lost banks. Until then their credit cannot come back.
    ///
    /// Each part leaves its accounts in balance, so a recount that starts over finds only the rest.
    pub(super) fn conclude_recount(&mut self) {
        if !self.removals.recount.has_counts_of(self.directory.ids()) {
            return;
        }
        let (part, is_last) = self.removals.recount.take_missing(self.books_per_entry());
        let lost: Vec<_> = self.directory.membership().at(Removal::Recounting).collect();
        self.channels.balance.make_up_for(&part);
        let losses = match part.conclude(&mut self.ledger, &lost) {
            Ok(losses) => losses,
            Err(surplus) => return self.halt_for(surplus),
        };
        for account in losses.iter().map(Loss::account).filter(|id| lost.contains(&id.home())) {
            if self.escrows.is_firm(account) {
                self.escrows.adopt(account);
            }
            // Of any other, nobody is left who knows whether it is a table, a scope, an escrow or a job.
            let has_arrived = self.scopes.contains(account)
                || self.jobs.contains(account)
                || self.escrows.contains(account);
            if !self.catalog.contains(account) && !has_arrived {
                self.catalog.adopt(account, None);
            }
        }
        for loss in losses {
            match self.directory.successor(loss.account().home()) {
                home if home == self.id || lost.contains(&home) => self.bear(loss, &lost),
                home if self.directory.removal(home) == Some(Removal::HandingOver) => {
                    self.removals.pending.push(loss, lost.clone())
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
        for _ in 0..self.books_per_entry() {
            let Some((loss, lost)) = self.removals.pending.pop_of(bank) else { break };
            self.bear(loss, &lost);
        }
        !self.removals.pending.has_any_of(bank)
    }

    /// At an account's home: makes sure that nothing takes its closing for a success, and only then
    /// takes the lost credit off the books. A table is held back first: a lost share may have been
    /// inside a table, out of which a live worker has taken a reference.
    pub(super) fn bear(&mut self, loss: Loss, banks: &[BankId]) {
        let account = loss.account();
        let banks = banks.iter().map(BankId::to_string).collect::<Vec<_>>().join(" or ");
        let reason = format!("some of its work was lost with bank {banks}, which was written off");
        if self.jobs.contains(account) {
            self.at_home(|home| rewind::lose(home, account, reason));
        } else if self.scopes.contains(account) {
            let failure = self.scopes.change(&mut self.parts, account, |all| {
                all.fail(account, reason, &mut self.ledger)
            });
            failure.into_iter().for_each(|report| self.send_home(report));
        } else if self.escrows.contains(account) {
            // Whatever held this share has lost one of its job too.
            escrows::revoke(self, account);
        } else if self.catalog.contains(account) || self.catalog.is_orphan(account) {
            self.ledger.issue(account).into_iter().for_each(|it| {
                self.epochs.hold_back_everywhere(
                    it,
                    &mut self.ledger,
                    &self.directory,
                    &mut self.channels,
                )
            });
        } else {
            self.events.push(EventKind::CleanupFailed { error: reason });
        }
        if let Err(surplus) = self.ledger.write_off(loss) {
            self.halt_for(surplus);
        }
    }

    fn books_per_entry(&self) -> usize {
        self.budget().left().div_ceil(BOOK_UNITS)
    }

    fn halt_for(&mut self, Surplus(account): Surplus) {
        let proof = format!("more credit of {account} is held than went out");
        self.halt = Some(Halt(format!("some bank has lost state that it acknowledged ({proof})")));
    }
}

impl Removals {
    pub(super) fn begin_recount(
        &mut self,
        directory: &Directory,
        escrows: &Escrows,
        identities: &mut Identities,
        channels: &mut Channels,
    ) {
        // Ahead of the word, so that once the recount is over every bank knows of each that any has heard to be firm.
        let lost = directory.membership().at(Removal::Recounting);
        for escrow in Vec::from_iter(lost.flat_map(|bank| escrows.firm_of(bank))) {
            channels.broadcast(&Item::Firm(escrow), directory);
        }
        channels.balance.begin_count();
        let membership = directory.membership();
        let (number, counted) =
            (membership.losses(), RemovalMessage::Counted(membership.clone()).into());
        for bank in directory.others() {
            channels.push_in_both_lanes(bank, &counted);
        }
        let lost = membership.at(Removal::Recounting).map(|bank| (bank, Lane::Credit));
        let awaited = directory.incoming_lanes().chain(lost).collect();
        self.recount = Recounter::begin(number, awaited);
        for identity in identities.live.values_mut() {
            identity.remote_calls.abandon(|bank| directory.is_lost(bank));
        }
    }
}
