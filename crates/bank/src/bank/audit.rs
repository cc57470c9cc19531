//! Opens the books to a checker. Over all banks, the credit out must equal the credit held.

use allback_credit::{Issuer, Share};
use allback_protocol::message::Lane;
use allback_protocol::status::Event;
use allback_protocol::{AccountId, BankId};

use super::Bank;
use super::channel::Item;
use super::parcel::Parcel;
use super::task::Task;

/// So many units of one issuer's credit for one account.
type Credit = (AccountId, Issuer, u128);

impl Bank {
    /// How many log entries have been applied.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// How many of the batches from `bank` have been applied.
    pub fn received(&self, bank: BankId, lane: Lane) -> u64 {
        self.channels.by_bank.get(&bank).map_or(0, |channel| channel.received[lane as usize])
    }

    /// The remembered events from number `seq` on.
    pub fn events(&self, seq: u64) -> impl Iterator<Item = &Event> {
        self.events.since(seq)
    }

    /// How many workers and clients are live.
    pub fn identities(&self) -> usize {
        self.members.live.len()
    }

    /// How much it keeps for jobs, tables and tasks. Once those are gone, all of this is zero.
    pub fn remembered(&self) -> Vec<(&'static str, usize)> {
        let outboxes = self.channels.by_bank.values().flat_map(|channel| &channel.outboxes);
        let members = || self.members.live.values();
        vec![
            ("jobs", self.jobs.by_id.len() + self.jobs.by_name.len()),
            ("bytes of jobs", self.jobs.bytes),
            ("tables", self.catalog.len()),
            ("bytes of tables", self.catalog.bytes() as usize),
            ("shares", self.credit_held(|_, _| 0).len()),
            ("open books", self.credit_out().count()),
            ("staged tasks", members().map(|member| member.staged.len()).sum()),
            ("keyed tasks", members().map(|member| member.keyed as usize).sum()),
            ("cancelled jobs", self.cancelled.len()),
            ("items for other banks", outboxes.flat_map(|outbox| outbox.items_after(0)).count()),
        ]
    }

    /// The credit that is out in this bank's name.
    pub fn credit_out(&self) -> impl Iterator<Item = Credit> {
        self.ledger.credit_out()
    }

    /// All the credit at this bank. `received` says how many of its batches another has applied.
    pub fn credit_held(&self, received: impl Fn(BankId, Lane) -> u64) -> Vec<Credit> {
        let members = || self.members.live.values();
        let staged = || members().flat_map(|member| member.staged.values());
        let unplaced = staged().flat_map(|staged| &staged.children).chain(&self.backlog);
        let tasks = (members().flat_map(|member| member.tasks.values()))
            .chain(self.surplus.iter())
            .chain(unplaced.flatten().map(|(_, task)| task));
        let parcels = staged().flat_map(|staged| &staged.parcels).chain(self.parcels.values());
        let shares = (tasks.flat_map(Task::shares))
            .chain(parcels.flat_map(Parcel::shares))
            .chain(members().flat_map(|member| member.handles.values()))
            .chain(self.jobs.by_id.values().flat_map(|job| job.tables.values()))
            .chain(self.pins.values().map(|(share, _)| share));

        let mut held: Vec<_> = shares.map(credit).chain(self.ledger.credit_held()).collect();
        for (&bank, channel) in &self.channels.by_bank {
            for (outbox, lane) in channel.outboxes.iter().zip(Lane::ALL) {
                for item in outbox.items_after(received(bank, lane)) {
                    match item {
                        Item::Task(_, task) => held.extend(task.shares().map(credit)),
                        Item::Parcel(parcel) => held.extend(parcel.shares().map(credit)),
                        Item::Return(sum) => held.push(sum.credit()),
                        Item::Cancel(_) | Item::Forget(_) => {}
                    }
                }
            }
        }
        held
    }
}

fn credit(share: &Share) -> Credit {
    (share.account(), share.issuer(), share.units().into())
}
