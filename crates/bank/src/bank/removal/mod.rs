//! Takes a bank out of the cluster: a live one by `retirement`, a lost one by a `write_off`.
//!
//! The first bank decides each step, and is the successor: it ends up with the books of the removed bank,
//! and with all that is addressed to it. Every step follows from replicated state, so one that is
//! interrupted goes on by itself. `journal/removing-banks.md` has the reasons.

mod bequeath;
mod bequest;
mod decisions;
mod message;
mod recounter;
mod retirement;
mod stages;
#[cfg(test)]
mod stories;
mod write_off;

use std::collections::BTreeMap;

use allback_catalog::Catalog;
use allback_credit::{Ledger, Loss, Share};
use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::membership::Order;
use allback_protocol::message::Lane;
use allback_protocol::{AccountId, BankId};
use serde::{Deserialize, Serialize};

pub(crate) use self::message::RemovalMessage;
use self::recounter::{PendingLosses, Recounter};
use self::stages::{Departure, Retirees};
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::exchange::item::Item;
use super::tables::epochs::Epochs;

/// A bank's part in the removals that are under way.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Removals {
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

    pub(crate) fn handle_parting(&mut self, lost: BankId) {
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
    pub(crate) fn take_order(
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
    pub(crate) fn close(&mut self, account: AccountId, catalog: &mut Catalog) {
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

    /// A live worker may have borrowed a table of the lost bank of which no share is left, so that no
    /// count finds it. An account that is held back stands for all of those.
    fn await_borrowers(
        &mut self,
        lost: BankId,
        ledger: &mut Ledger,
        epochs: &mut Epochs,
        catalog: &mut Catalog,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        let share = ledger.open();
        self.borrowed.insert(share.account(), lost);
        epochs.hold_back_everywhere(share, ledger, directory, channels);
        catalog.presume_orphans(lost);
    }
}

impl From<RemovalMessage> for Item {
    fn from(message: RemovalMessage) -> Item {
        Item::RemovalMessage(Box::new(message))
    }
}
