//! The first bank's decisions about removals, and what each bank does when it hears of them.

use allback_protocol::credential::Credential;
use allback_protocol::membership::{Membership, Order, Removal};
use allback_protocol::message::Lane;
use allback_protocol::status::EventKind;
use allback_protocol::{AccountId, BankId, codec};

use std::collections::BTreeSet;

use super::message::RemovalMessage;
use super::recounter::Recounter;
use super::stages::Stage;
use super::{bequeath, retirement};
use crate::bank::escrows::Subject;
use crate::bank::exchange::item::{Item, PayloadMessage};
use crate::bank::lifecycle::rewind;
use crate::bank::tasks::job_part::Has;
use crate::bank::{Bank, Halt};

impl Bank {
    /// How far the removal of `bank` has come, as far as this bank knows.
    pub fn removal(&self, bank: BankId) -> Option<Removal> {
        self.directory.removal(bank)
    }

    /// How many replicas `bank` has, spares included, as far as this bank knows.
    pub fn count_replicas(&self, bank: BankId) -> usize {
        self.directory.infos().iter().find(|it| it.id == bank).map_or(0, |it| it.replicas.len())
    }

    /// The credentials that are revoked, as far as this bank knows.
    pub fn revoked(&self) -> &BTreeSet<Credential> {
        &self.directory.membership().revoked
    }

    /// Whether a removal needs another entry, and waits for nothing else.
    pub(crate) fn can_advance_removals(&self) -> bool {
        self.removals.can_advance_recount(&self.directory, &self.channels)
            || self.is_handing_over()
            || self.removals.can_end_retirement()
    }

    /// Takes the steps that an entry has made possible, before its accounts are settled.
    pub(crate) fn advance_removals(&mut self) {
        for order in std::mem::take(&mut self.removals.orders) {
            self.obey(order);
        }
        self.count_own();
        self.conclude_recount();
        self.end_retirements();
        self.forward_parked();
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Retire(bank) if self.directory.removal(bank).is_none() => {
                self.decide(&[bank], Removal::Draining)
            }
            Order::WriteOffBank(bank)
                if !self.directory.removal(bank).is_some_and(Removal::is_out) =>
            {
                self.decide(&[bank], Removal::Recounting)
            }
            Order::WriteOffBytes(more) => {
                let mut membership = self.directory.next_membership();
                let version = membership.version;
                membership.written_off_in.extend(more.disks.iter().map(|&disk| (disk, version)));
                membership
                    .tables_written_off_in
                    .extend(more.tables.iter().map(|&it| (it, version)));
                membership.written_off.disks.extend(more.disks);
                membership.written_off.tables.extend(more.tables);
                self.adopt(membership);
            }
            Order::Revoke(credential) => {
                let mut membership = self.directory.next_membership();
                membership.revoked.insert(credential);
                self.adopt(membership);
            }
            Order::WriteOffCleanups(kind) => {
                self.channels
                    .broadcast(&RemovalMessage::WriteOffCleanups(kind).into(), &self.directory);
                self.queues.write_off_cleanups(&mut self.parts, kind);
            }
            Order::Retire(_) | Order::WriteOffBank(_) => {}
        }
    }

    /// At the first bank: moves the removal of `banks` on to `stage`.
    pub(super) fn decide(&mut self, banks: &[BankId], stage: Removal) {
        let mut membership = self.directory.next_membership();
        membership.hand_overs += u64::from(stage == Removal::HandingOver);
        for &bank in banks {
            membership.removals.insert(bank, stage);
            membership.seats.extend(self.directory.get(bank).map(|it| (bank, it.seats.clone())));
            self.events.push(EventKind::Removal { bank, stage });
        }
        self.adopt(membership);
    }

    /// Takes the first bank's decisions from another bank, which may have them at second hand.
    pub(crate) fn hear_of(&mut self, membership: Membership) {
        if membership.version <= self.directory.membership().version {
            return;
        }
        if self.id == BankId::FIRST {
            let reason = "it has lost state that it acknowledged (it forgot a removal)";
            self.halt = Some(Halt(reason.into()));
        } else {
            self.adopt(membership);
        }
    }

    fn adopt(&mut self, membership: Membership) {
        let before = self.directory.adopt(membership.clone());
        if let Some(halt) =
            self.directory.removal(self.id).and_then(|it| Halt::of_removal(self.id, it))
        {
            self.halt = Some(halt);
            return;
        }
        let own = self.id;
        membership.banks.iter().filter(|it| it.id != own).for_each(|it| self.learn(it.clone()));
        self.queues.note_change();
        let new =
            membership.written_off_in.iter().filter(|(_, version)| **version > before.version);
        let tables = membership.tables_written_off_in.iter().filter(|it| *it.1 > before.version);
        self.catalog.write_off(new.map(|(&disk, _)| disk), &tables.map(|(&it, _)| it).collect());
        if membership.losses() > before.losses() {
            self.at_home(rewind::note_lost_bank);
        }
        for (&bank, &stage) in &membership.removals {
            let is_anew =
                stage == Removal::HandingOver && membership.hand_overs > before.hand_overs;
            if bank != own && (is_anew || before.removals.get(&bank) != Some(&stage)) {
                self.part_from(bank, stage);
            }
        }
        if membership.at(Removal::Recounting).next().is_none() {
            self.removals.recount = Recounter::default();
        } else if membership.losses() > before.losses() {
            self.removals.begin_recount(
                &self.directory,
                &self.escrows,
                &mut self.identities,
                &mut self.channels,
            );
        }
    }

    /// Another bank's removal has reached `stage`.
    fn part_from(&mut self, bank: BankId, stage: Removal) {
        if stage == Removal::Draining {
            self.removals.resume_trade(bank, &mut self.channels);
        } else if stage == Removal::HandingOver {
            let last = RemovalMessage::Last(self.directory.membership().hand_overs);
            self.channels.push_in_both_lanes(bank, &last.into());
            self.channels.park(bank);
            self.early_payloads.forget_sent_to(bank);
        } else if stage.is_out() {
            self.channels.close(bank);
            self.early_payloads.part_from(bank);
            self.removals.retirees.remove(Stage::Vacated, bank);
            self.lose_seen_keys();
            for job in self.parts.jobs_with(Has::EarlyResults) {
                self.parts.change(job, |it| self.deferred.add(it.early_results.part_from(bank)));
            }
            self.windows.hear(bank, Default::default());
        }
        if stage == Removal::WrittenOff {
            self.escrows.note_change(Subject::Bank(bank));
        }
        if stage.is_complete() && self.id == BankId::FIRST {
            self.ledger.inherit(bank);
            bequeath::inherit(self, bank, stage);
            // Remote calls to that bank now end here, and so do the answers for workers of this one.
            self.channels.park(self.id);
            // The bank may have closed a cancelled scope, and not told everyone.
            let is_over = |id: &AccountId| {
                let is_here = self.scopes.contains(*id) || self.escrows.contains(*id);
                id.home() == bank && !is_here && !self.jobs.is_open(*id)
            };
            self.cancelled.retain(|id| !is_over(id) || self.catalog.is_orphan(*id));
            let scopes =
                self.cancelled.accounts().iter().copied().filter(|id| id.home() == bank).collect();
            self.channels.broadcast(
                &RemovalMessage::Cancelled { home: bank, scopes }.into(),
                &self.directory,
            );
            if stage.is_loss() {
                let escrows =
                    Vec::from_iter(self.escrows.own_firm().filter(|id| id.home() == bank));
                self.escrows.keep_firm(bank, &escrows);
                self.channels.broadcast(
                    &RemovalMessage::Firm { home: bank, escrows }.into(),
                    &self.directory,
                );
                self.removals.await_borrowers(
                    bank,
                    &mut self.ledger,
                    &mut self.epochs,
                    &mut self.catalog,
                    &self.directory,
                    &mut self.channels,
                )
            } else {
                self.catalog.inherit(bank)
            }
        }
    }

    /// Passes on to the successor some of what was addressed to banks whose removal is complete.
    fn forward_parked(&mut self) {
        let batches = self.channels.take_parked(&self.directory);
        let items = batches.iter().flat_map(|(lane, batch)| {
            codec::decode_each(batch).flatten().map(move |item| (*lane, item))
        });
        for (lane, item) in items {
            match item {
                // The successor has had its own.
                Item::Cancel(_) | Item::Firm(_) | Item::Forget(_) | Item::Windows(_) => {}
                Item::Owners(..) | Item::ForgetGoals(_) => {}
                Item::Pause(_) | Item::Dropping(_) => {}
                // Every bank says all of that anew after a removal.
                Item::Settings(..) => {}
                // A job loses its stand-in as it arrives at the first bank.
                Item::Rewind(_) => {}
                // The removal has ended its cut.
                Item::Suspension(..) => {}
                Item::Payload(.., PayloadMessage::Forget) => {}
                Item::RemovalMessage(it)
                    if matches!(
                        *it,
                        RemovalMessage::Cancelled { .. } | RemovalMessage::Firm { .. }
                    ) => {}
                item if self.id == BankId::FIRST => self.handle_item(self.id, lane, item),
                item => self.channels.with(BankId::FIRST).push(lane, &item),
            }
        }
    }

    pub(crate) fn handle_removal_message(
        &mut self,
        from: BankId,
        lane: Lane,
        message: RemovalMessage,
    ) {
        match message {
            RemovalMessage::Vacated => self.removals.retirees.add(Stage::Vacated, from),
            RemovalMessage::Last(number) => self.removals.departure.handle_last(from, lane, number),
            RemovalMessage::CalledOff => self.take_back_turn(from),
            RemovalMessage::DisksBack(disks) => {
                retirement::accept_disks_back(&mut self.catalog, &self.directory, disks)
            }
            RemovalMessage::TablesBack(tables) => {
                retirement::accept_tables_back(&mut self.catalog, &self.directory, tables)
            }
            RemovalMessage::TransferredAccount(transfer) => self.accept_transfer(*transfer),
            RemovalMessage::Piece(piece) => bequeath::accept(self, *piece),
            RemovalMessage::Finished => self.removals.retirees.add(Stage::Finished, from),
            RemovalMessage::Counted(membership) => {
                let number = membership.losses();
                self.hear_of(membership);
                self.removals.recount.handle_cut(number, from, lane);
            }
            RemovalMessage::Count { number, part } => {
                self.removals.recount.handle_report(number, from, part)
            }
            RemovalMessage::WriteOffCleanups(kind) => {
                self.queues.write_off_cleanups(&mut self.parts, kind)
            }
            RemovalMessage::Firm { home, escrows } => self.escrows.keep_firm(home, &escrows),
            RemovalMessage::Loss(loss, banks) => self.bear(loss, &banks),
            RemovalMessage::Cancelled { home, scopes } => {
                self.cancelled.retain(|id| id.home() != home);
                scopes.into_iter().for_each(|scope| self.handle_cancel(scope));
            }
        }
    }

    pub(super) fn tell_first_bank(&mut self, message: RemovalMessage) {
        if self.id == BankId::FIRST {
            self.handle_removal_message(self.id, Lane::Credit, message);
        } else {
            self.channels.with(BankId::FIRST).push(Lane::Credit, &message.into());
        }
    }
}
