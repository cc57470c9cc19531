//! Exactly-once channels between banks.
//!
//! An item stays in the sender's replicated outbox until the receiver has replicated it, and the
//! receiver applies each batch number once. So credit in transit is always in some bank's books.

use std::collections::{BTreeMap, VecDeque};

use allback_credit::Return;
use allback_protocol::limits::MAX_BATCH_BYTES;
use allback_protocol::message::{Lane, PerLane, Prefix};
use allback_protocol::task::Place;
use allback_protocol::{AccountId, BankId, codec};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::errand::Errand;
use super::parcel::Parcel;
use super::task::Task;

/// A batch this large is sealed without waiting.
pub(super) const BATCH_BYTES: usize = 512 << 10;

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
    /// The other bank's batches that have been applied.
    pub received: PerLane<Prefix>,
    /// How many spare tasks the other bank is still to be sent.
    pub owed: u32,
    /// The size of the results that were sent to each of its accounts since it last took any work.
    results: BTreeMap<AccountId, usize>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    /// The batches that the other bank is known to have replicated. They are forgotten.
    pub trimmed: Prefix,
    /// Each with the prefix that it ends.
    batches: VecDeque<(Prefix, ByteBuf)>,
    unsealed: ByteBuf,
}

impl Channels {
    pub(super) fn with(&mut self, bank: BankId) -> &mut Channel {
        self.by_bank.entry(bank).or_default()
    }

    /// The batches from `bank` that have been applied.
    pub fn received(&self, bank: BankId) -> PerLane<Prefix> {
        self.by_bank.get(&bank).map(|channel| channel.received).unwrap_or_default()
    }

    /// How many of the batches for `bank` are known to be replicated there.
    pub fn trimmed(&self, bank: BankId) -> PerLane<u64> {
        let outboxes = self.by_bank.get(&bank).map(|channel| channel.outboxes.each_ref());
        outboxes.map_or([0; 2], |outboxes| outboxes.map(|outbox| outbox.trimmed.batches))
    }

    /// Whether what `bank` has received is what this bank remembers sending it.
    pub fn has_sent(&self, bank: BankId, received: PerLane<Prefix>) -> bool {
        self.by_bank.get(&bank).map_or(received == [Prefix::default(); 2], |channel| {
            channel.outboxes.iter().zip(received).all(|(outbox, prefix)| outbox.has_sent(prefix))
        })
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

    /// Notes results for `account`, and says how much of them has piled up.
    pub(super) fn count_results(&mut self, account: AccountId, bytes: usize) -> usize {
        let piled = self.results.entry(account).or_default();
        *piled += bytes;
        *piled
    }

    pub(super) fn trim(&mut self, batches: PerLane<u64>) {
        if batches[Lane::Work as usize] > self.outboxes[Lane::Work as usize].trimmed.batches {
            self.results.clear();
        }
        for (outbox, replicated) in self.outboxes.iter_mut().zip(batches) {
            let is_replicated = |(prefix, _): &mut (Prefix, _)| prefix.batches <= replicated;
            while let Some((prefix, _)) = outbox.batches.pop_front_if(is_replicated) {
                outbox.trimmed = prefix;
            }
        }
    }

    /// Counts a batch as received, unless it is a repeat or came too early.
    pub(super) fn receive(&mut self, lane: Lane, seq: u64, items: &[u8]) -> bool {
        let received = &mut self.received[lane as usize];
        let is_next = seq == received.batches + 1;
        if is_next {
            *received = extend(*received, items);
        }
        is_next
    }
}

impl Outbox {
    /// How many batches there have been.
    pub fn sealed(&self) -> u64 {
        self.trimmed.batches + self.batches.len() as u64
    }

    /// Batch `seq`, if it is sealed and not trimmed.
    pub fn batch(&self, seq: u64) -> Option<&[u8]> {
        Some(&self.batches.get(seq.checked_sub(self.trimmed.batches + 1)? as usize)?.1)
    }

    /// The items after batch `seq`, sealed or not.
    pub(super) fn items_after(&self, seq: u64) -> impl Iterator<Item = Item> {
        let batches = self
            .batches
            .iter()
            .skip(seq.saturating_sub(self.trimmed.batches) as usize)
            .map(|(_, batch)| batch);
        batches.chain([&self.unsealed]).flat_map(|batch| codec::decode_each(batch).flatten())
    }

    fn seal(&mut self) {
        if !self.unsealed.is_empty() {
            let sealed = self.batches.back().map_or(self.trimmed, |(prefix, _)| *prefix);
            let batch = std::mem::take(&mut self.unsealed);
            debug_assert!(batch.len() <= MAX_BATCH_BYTES, "a batch of {} bytes", batch.len());
            self.batches.push_back((extend(sealed, &batch), batch));
        }
    }

    fn has_sent(&self, prefix: Prefix) -> bool {
        match prefix.batches.checked_sub(self.trimmed.batches) {
            // Old news, of which nothing is left to compare.
            None => true,
            Some(0) => prefix == self.trimmed,
            Some(n) => self.batches.get(n as usize - 1).is_some_and(|(ours, _)| *ours == prefix),
        }
    }
}

fn extend(prefix: Prefix, batch: &[u8]) -> Prefix {
    let mut checksum = crc32fast::Hasher::new_with_initial(prefix.checksum);
    checksum.update(batch);
    Prefix { batches: prefix.batches + 1, checksum: checksum.finalize() }
}
