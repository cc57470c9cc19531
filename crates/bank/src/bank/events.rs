//! What has happened at a bank lately, and the clock that stamps it.

use std::collections::VecDeque;

use allback_protocol::BankId;
use allback_protocol::status::{Event, EventKind, Fence};
use serde::{Deserialize, Serialize};

const REMEMBERED: usize = 20_000;
const FENCES_REMEMBERED: usize = 8;

/// A bank's latest events.
#[derive(Debug, Serialize, Deserialize)]
pub struct Events {
    bank: BankId,
    pub(crate) unix_ms: u64,
    forgotten: u64,
    latest: VecDeque<Event>,
    /// Kept apart, so that a status can tell them however many tables were freed since.
    pub(crate) fences: VecDeque<Fence>,
}

/// A moment by the leader's clock, to the second. Only explanations use it. The default is unknown.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stamp(u32);

impl Stamp {
    pub fn seconds_until(self, now: Stamp) -> Option<u32> {
        (self.0 > 0).then(|| now.0.saturating_sub(self.0))
    }
}

impl Events {
    pub(crate) fn new(bank: BankId) -> Self {
        Events { bank, unix_ms: 0, forgotten: 0, latest: VecDeque::new(), fences: VecDeque::new() }
    }

    pub(crate) fn now(&self) -> Stamp {
        Stamp((self.unix_ms / 1000) as u32)
    }

    /// How many there have ever been.
    pub(crate) fn count(&self) -> u64 {
        self.forgotten + self.latest.len() as u64
    }

    pub(crate) fn push(&mut self, kind: EventKind) {
        let seq = self.count();
        self.latest.push_back(Event { bank: self.bank, seq, unix_ms: self.unix_ms, kind });
        if self.latest.len() > REMEMBERED {
            self.latest.pop_front();
            self.forgotten += 1;
        }
    }

    pub(crate) fn note_fence(&mut self, fence: Fence) {
        self.fences.push_back(fence);
        if self.fences.len() > FENCES_REMEMBERED {
            self.fences.pop_front();
        }
    }

    /// The remembered events from `seq` on.
    pub fn since(&self, seq: u64) -> impl Iterator<Item = &Event> {
        self.latest.iter().skip(seq.saturating_sub(self.forgotten) as usize)
    }

    /// The leader's wall clock, as last logged.
    pub fn unix_ms(&self) -> u64 {
        self.unix_ms
    }

    /// The latest fences.
    pub fn fences(&self) -> &VecDeque<Fence> {
        &self.fences
    }
}
