//! Takes a bank out of the cluster: a live one by `retirement`, a lost one by a `write_off`.
//!
//! The first bank decides each step, and is the successor: it ends up with the books of the removed bank,
//! and with all that is addressed to it. Every step follows from replicated state, so one that is
//! interrupted goes on by itself. `journal/removing-banks.md` has the reasons.

mod bequest;
mod recounter;
mod retirement;
mod stages;
#[cfg(test)]
mod stories;
mod write_off;

use std::collections::{BTreeMap, BTreeSet};

use allback_catalog::Catalog;
use allback_credit::{Credit, Loss, Recount, Share};
use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::credential::Credential;
use allback_protocol::membership::{Membership, Order, Removal};
use allback_protocol::message::Lane;
use allback_protocol::status::EventKind;
use allback_protocol::tables::DiskId;
use allback_protocol::task::Kind;
use allback_protocol::{AccountId, BankId, TableId, codec};
use serde::{Deserialize, Serialize};

use self::recounter::{PendingLosses, Recounter};
use self::retirement::TransferredAccount;
use self::stages::{Departure, Retirees, Stage};
use super::channel::{Channels, Item};
use super::directory::Directory;
use super::early_payloads::PayloadMessage;
use super::escrows::{self, Subject};
use super::job_part::Has;
use super::{Bank, Halt};

/// A bank's part in the removals that are under way.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Removals {
    departure: Departure,
    retirees: Retirees,
    #[serde(default)]
    bequests: bequest::Bequests,
    recount: Recounter,
    /// At the first bank: the accounts that stand for what was borrowed from lost banks.
    borrowed: BTreeMap<AccountId, BankId>,
    pending: PendingLosses,
    /// Obeyed at the end of the entry, when no credit is in anyone's hands. Empty between entries.
    orders: Vec<Order>,
}

/// What banks tell each other about a removal, in order with their tasks and credit.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum RemovalMessage {
    /// From a retiring bank to the first: its last worker has gone.
    Vacated,
    /// To a retiring bank: no more tasks or credit will come in this lane, unless this hand-over is called off.
    Last(u64),
    /// From a retiring bank to the first: no account has left it in this hand-over, and none will.
    CalledOff,
    /// From a retiring bank to the first, before its accounts: the disks that it has seen come back, each
    /// with the version of the membership in which it had been written off.
    DisksBack(Vec<(DiskId, u64)>),
    /// The same for its tables.
    TablesBack(Vec<(TableId, u64)>),
    /// From a retiring bank to the first, before its accounts: a pin, or some of a job.
    Piece(Box<bequest::Piece>),
    /// From a retiring bank to the first: one of its accounts.
    TransferredAccount(Box<TransferredAccount>),
    /// From a retiring bank to the first: all that it ever sent has arrived.
    Finished,
    /// The sender has counted its credit. What follows in this lane was in that count.
    Counted(Membership),
    /// To the first bank: a part of the sender's count, or with none, the end of it.
    Count { number: usize, part: Option<Recount> },
    /// From the first bank to an account's home: what it lost with these banks.
    Loss(Loss, Vec<BankId>),
    /// From the first bank: of a removed bank's scopes, just these are still being cancelled.
    Cancelled { home: BankId, scopes: Vec<AccountId> },
    /// From the first bank: an operator has given up the clean-ups of this type.
    WriteOffCleanups(Kind),
}

impl Removals {
    /// Whether this bank has sent some of its accounts to its successor, and not all.
    pub fn is_transferring(&self) -> bool {
        self.departure.is_transferring()
    }

    /// Whether a recount must count what arrives in this lane.
    pub fn awaits(&self, from: BankId, lane: Lane) -> bool {
        self.recount.awaits(from, lane)
    }

    /// Whether this bank's count waits until the `lost` bank must have missed it.
    pub fn awaits_parting(&self, lost: BankId) -> bool {
        self.recount.awaits(lost, Lane::Credit)
    }

    pub(super) fn handle_parting(&mut self, lost: BankId) {
        self.recount.handle_parting(lost)
    }

    /// Those of the results of jobs that are being handed over.
    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.bequests.shares()
    }

    /// The losses that wait for their accounts' books.
    pub fn pending_losses(&self) -> impl Iterator<Item = &Loss> {
        self.pending.iter()
    }

    /// Takes an operator's order, at the first bank.
    pub(super) fn take_order(
        &mut self,
        order: Order,
        directory: &Directory,
    ) -> Result<Reply, Refusal> {
        match &order {
            Order::Retire(bank) | Order::WriteOffBank(bank) => {
                if *bank == BankId::FIRST {
                    return Err(Refusal::FirstBankStays);
                }
                if directory.get(*bank).is_none() && directory.removal(*bank).is_none() {
                    return Err(Refusal::NoSuchBank);
                }
            }
            Order::WriteOffBytes(more) => {
                directory.has_room_to_write_off(more.disks.len() + more.tables.len())?
            }
            Order::Revoke(_) => directory.has_room_to_write_off(1)?,
            Order::WriteOffCleanups(_) => {}
        }
        self.orders.push(order);
        Ok(Reply::Ok)
    }

    /// If the account stood for a lost bank's borrowed tables, lets their copies be deleted.
    pub(super) fn close(&mut self, account: AccountId, catalog: &mut Catalog) {
        if let Some(lost) = self.borrowed.remove(&account) {
            catalog.inherit(lost);
        }
    }

    fn can_advance_recount(&self, directory: &Directory, channels: &Channels) -> bool {
        let recount = &self.recount;
        channels.balance.is_counting()
            || recount.can_report()
            || recount.has_counts_of(directory.ids())
    }
}

impl RemovalMessage {
    pub fn credit_held(&self) -> Vec<Credit> {
        match self {
            RemovalMessage::TransferredAccount(transfer) => transfer.credit_held(),
            RemovalMessage::Piece(piece) => piece.shares().into_iter().map(Share::credit).collect(),
            RemovalMessage::Loss(loss, _) => loss.credit_held().collect(),
            _ => Vec::new(),
        }
    }

    pub fn credit_out(&self) -> Vec<Credit> {
        match self {
            RemovalMessage::TransferredAccount(transfer) => transfer.credit_out(),
            RemovalMessage::Loss(loss, _) => vec![loss.credit_out()],
            _ => Vec::new(),
        }
    }
}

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
    pub(super) fn can_advance_removals(&self) -> bool {
        self.removals.can_advance_recount(&self.directory, &self.channels)
            || self.is_handing_over()
            || self.removals.can_end_retirement()
    }

    /// Takes the steps that an entry has made possible, before its accounts are settled.
    pub(super) fn advance_removals(&mut self) {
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
            Order::Retire(bank) if self.removal(bank).is_none() => {
                self.decide(&[bank], Removal::Draining)
            }
            Order::WriteOffBank(bank) if !self.removal(bank).is_some_and(Removal::is_out) => {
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
                self.broadcast(&RemovalMessage::WriteOffCleanups(kind).into());
                self.queues.write_off_cleanups(&mut self.parts, kind);
            }
            Order::Retire(_) | Order::WriteOffBank(_) => {}
        }
    }

    /// At the first bank: moves the removal of `banks` on to `stage`.
    fn decide(&mut self, banks: &[BankId], stage: Removal) {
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
    pub(super) fn hear_of(&mut self, membership: Membership) {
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
        if let Some(halt) = self.removal(self.id).and_then(|it| Halt::of_removal(self.id, it)) {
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
            super::rewind::note_lost_bank(self);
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
            self.begin_recount();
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
        if stage.is_loss() {
            self.escrows.note_change(Subject::Bank(bank));
        }
        if stage.is_complete() && self.id == BankId::FIRST {
            self.ledger.inherit(bank);
            bequest::inherit(self, bank, stage);
            // Remote calls to that bank now end here, and so do the answers for workers of this one.
            self.channels.park(self.id);
            // The bank may have closed a cancelled scope, and not told everyone.
            let is_over = |id: &AccountId| {
                let is_here = self.scopes.contains(*id) || self.escrows.contains(*id);
                id.home() == bank && !is_here && !self.jobs.is_open(*id)
            };
            self.cancelled.retain(|id| !is_over(id) || self.catalog.is_orphan(*id));
            let is_listed = |id: &AccountId| id.home() == bank && !self.escrows.is_curtailed(*id);
            let scopes = self.cancelled.accounts().iter().copied().filter(is_listed).collect();
            self.broadcast(&RemovalMessage::Cancelled { home: bank, scopes }.into());
            escrows::take_stock(self, bank);
            if stage.is_loss() { self.await_borrowers(bank) } else { self.catalog.inherit(bank) }
        }
    }

    /// A live worker may have borrowed a table of the lost bank of which no share is left, so that no
    /// count finds it. An account that is held back stands for all of those.
    fn await_borrowers(&mut self, lost: BankId) {
        let share = self.ledger.open();
        self.removals.borrowed.insert(share.account(), lost);
        self.epochs.hold_back_everywhere(
            share,
            &mut self.ledger,
            &self.directory,
            &mut self.channels,
        );
        self.catalog.presume_orphans(lost);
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
                Item::Owners(..) | Item::ForgetGoals(_) | Item::Curtail(_) | Item::Rewound => {}
                Item::Pause(_) | Item::Dropping(_) => {}
                // Every bank says all of that anew after a removal.
                Item::Settings(..) => {}
                // A job loses its stand-in as it arrives at the first bank.
                Item::Rewind(_) => {}
                // The removal has ended its cut.
                Item::Suspension(..) => {}
                Item::Payload(.., PayloadMessage::Forget) => {}
                Item::RemovalMessage(it) if matches!(*it, RemovalMessage::Cancelled { .. }) => {}
                item if self.id == BankId::FIRST => self.handle_item(self.id, lane, item),
                item => self.channels.with(BankId::FIRST).push(lane, &item),
            }
        }
    }

    pub(super) fn handle_removal_message(
        &mut self,
        from: BankId,
        lane: Lane,
        message: RemovalMessage,
    ) {
        match message {
            RemovalMessage::Vacated => self.removals.retirees.add(Stage::Vacated, from),
            RemovalMessage::Last(number) => self.removals.departure.handle_last(from, lane, number),
            RemovalMessage::CalledOff => self.take_back_turn(from),
            RemovalMessage::DisksBack(disks) => self.accept_disks_back(disks),
            RemovalMessage::TablesBack(tables) => self.accept_tables_back(tables),
            RemovalMessage::TransferredAccount(transfer) => self.accept_transfer(*transfer),
            RemovalMessage::Piece(piece) => bequest::accept(self, *piece),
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
            RemovalMessage::Loss(loss, banks) => self.bear(loss, &banks),
            RemovalMessage::Cancelled { home, scopes } => {
                self.cancelled.retain(|id| id.home() != home);
                scopes.into_iter().for_each(|scope| self.handle_cancel(scope));
                escrows::take_stock(self, home);
            }
        }
    }

    fn tell_first_bank(&mut self, message: RemovalMessage) {
        if self.id == BankId::FIRST {
            self.handle_removal_message(self.id, Lane::Credit, message);
        } else {
            self.channels.with(BankId::FIRST).push(Lane::Credit, &message.into());
        }
    }
}

impl From<RemovalMessage> for Item {
    fn from(message: RemovalMessage) -> Item {
        Item::RemovalMessage(Box::new(message))
    }
}
