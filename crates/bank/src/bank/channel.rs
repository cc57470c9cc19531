//! Exactly-once channels between banks.
//!
//! An item stays in the sender's replicated outbox until the receiver has replicated it, and the
//! receiver applies each batch number once. So credit in transit is always in some bank's books.

use std::collections::{BTreeMap, VecDeque};

use allback_credit::Return;
use allback_protocol::message::{Lane, PerLane};
use allback_protocol::task::Place;
use allback_protocol::{AccountId, BankId, codec};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::contents::Errand;
use super::parcel::Parcel;
use super::task::Task;

/// A batch this large is sealed without waiting.
const BATCH_BYTES: usize = 512 << 10;

/// What one bank sends to another.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
    Task(Place, Task),
    Parcel(Box<Parcel>),
    Return(Return),
    /// The job or scope is ending early: drop its tasks.
    Cancel(AccountId),
    /// The cancelled job or scope is over.
    Forget(AccountId),
    Errand(Errand),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Channels {
    pub by_bank: BTreeMap<BankId, Channel>,
}

/// This bank's end of the channel with one other bank.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Channel {
    pub outboxes: PerLane<Outbox>,
    /// How many of the other bank's batches have been applied.
    pub received: PerLane<u64>,
    /// How many spare tasks the other bank is still to be sent.
    pub owed: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    /// How many batches the other bank is known to have replicated. They are forgotten.
    pub trimmed: u64,
    batches: VecDeque<ByteBuf>,
    unsealed: ByteBuf,
}

impl Channels {
    pub(super) fn with(&mut self, bank: BankId) -> &mut Channel {
        self.by_bank.entry(bank).or_default()
    }

    pub(super) fn has_unsealed(&self, lane: Lane) -> bool {
        self.by_bank.values().any(|channel| !channel.outboxes[lane as usize].unsealed.is_empty())
    }

    pub(super) fn seal(&mut self, lane: Lane) {
        self.by_bank.values_mut().for_each(|channel| channel.outboxes[lane as usize].seal());
    }
}

impl Channel {
    /// Encodes an item. Its credit lives on in the bytes, so the caller must let go of it.
    pub(super) fn push(&mut self, lane: Lane, item: &Item) {
        let outbox = &mut self.outboxes[lane as usize];
        codec::append(&mut outbox.unsealed, item);
        if outbox.unsealed.len() >= BATCH_BYTES {
            outbox.seal();
        }
    }

    pub(super) fn trim(&mut self, batches: PerLane<u64>) {
        for (outbox, replicated) in self.outboxes.iter_mut().zip(batches) {
            while outbox.trimmed < replicated && outbox.batches.pop_front().is_some() {
                outbox.trimmed += 1;
            }
        }
    }
}

impl Outbox {
    /// How many batches there have been.
    pub fn sealed(&self) -> u64 {
        self.trimmed + self.batches.len() as u64
    }

    /// Batch `seq`, if it is sealed and not trimmed.
    pub fn batch(&self, seq: u64) -> Option<&[u8]> {
        self.batches.get(seq.checked_sub(self.trimmed + 1)? as usize).map(|batch| batch.as_slice())
    }

    /// The items after batch `seq`, sealed or not.
    pub(super) fn items_after(&self, seq: u64) -> impl Iterator<Item = Item> {
        let batches = self.batches.iter().skip(seq.saturating_sub(self.trimmed) as usize);
        batches.chain([&self.unsealed]).flat_map(|batch| codec::decode_each(batch).flatten())
    }

    fn seal(&mut self) {
        if !self.unsealed.is_empty() {
            self.batches.push_back(std::mem::take(&mut self.unsealed));
        }
    }
}
