//! What has happened at a bank lately, and the clock that stamps it.

use std::collections::VecDeque;

use allback_protocol::BankId;
use allback_protocol::status::{Event, EventKind, Fence};
use allback_protocol::tables::DiskId;
use serde::{Deserialize, Serialize};

const REMEMBERED: usize = 20_000;
const FENCES_REMEMBERED: usize = 8;
const HOSTS_REMEMBERED: usize = 1024;

/// A bank's latest events.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Events {
    bank: BankId,
    pub unix_ms: u64,
    forgotten: u64,
    latest: VecDeque<Event>,
    /// Kept apart, so that a status can tell them however many tables were freed since.
    pub fences: VecDeque<Fence>,
    /// Where the disks were whose workers have gone. The drain of one host need not wait for the tables of another's.
    #[serde(default)]
    pub last_hosts: VecDeque<(DiskId, String)>,
}

/// A moment by the leader's clock, to the second. Only explanations use it. The default is unknown.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stamp(u32);

impl Stamp {
    pub fn seconds_until(self, now: Stamp) -> Option<u32> {
        (self.0 > 0).then(|| now.0.saturating_sub(self.0))
    }
}

impl Events {
    pub(super) fn new(bank: BankId) -> Self {
        let (latest, fences, last_hosts) = Default::default();
        Events { bank, unix_ms: 0, forgotten: 0, latest, fences, last_hosts }
    }

    pub(super) fn now(&self) -> Stamp {
        Stamp((self.unix_ms / 1000) as u32)
    }

    /// How many there have ever been.
    pub(super) fn count(&self) -> u64 {
        self.forgotten + self.latest.len() as u64
    }

    pub(super) fn push(&mut self, kind: EventKind) {
        let seq = self.count();
        self.latest.push_back(Event { bank: self.bank, seq, unix_ms: self.unix_ms, kind });
        if self.latest.len() > REMEMBERED {
            self.latest.pop_front();
            self.forgotten += 1;
        }
    }

    pub(super) fn note_fence(&mut self, fence: Fence) {
        self.fences.push_back(fence);
        if self.fences.len() > FENCES_REMEMBERED {
            self.fences.pop_front();
        }
    }

    pub(super) fn note_last_host(&mut self, disk: DiskId, host: String) {
        self.last_hosts.retain(|&(other, _)| other != disk);
        self.last_hosts.push_back((disk, host));
        if self.last_hosts.len() > HOSTS_REMEMBERED {
            self.last_hosts.pop_front();
        }
    }

    /// The remembered events from `seq` on.
    pub fn since(&self, seq: u64) -> impl Iterator<Item = &Event> {
        self.latest.iter().skip(seq.saturating_sub(self.forgotten) as usize)
    }
}
