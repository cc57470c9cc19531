//! The entry that ends a log, and the log that takes its place.
//!
//! Nothing after a barrier is ever applied. Each replica that reaches it saves its state, and begins a new
//! log with that, perhaps under another release. They need no word with each other for it, since the new log
//! follows from the barrier alone.
//!
//! Elections go on behind a barrier, so that the slower replicas reach it too. The old log may thus get later
//! terms than the new one has. So a log of a later [era](Position::era) counts as the better whatever its terms,
//! and a replica that has missed the barrier is sent a snapshot like any that is far behind.

use allback_protocol::blob::Blob;
use allback_protocol::link::Address;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::configuration::Configuration;
use crate::{Entry, Position, Saved, Snapshot};

/// Where a log has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Barrier {
    /// Its place in that log.
    pub position: Position,
    pub(crate) configuration: Configuration,
}

impl Barrier {
    /// What to [propose](crate::Consensus::propose). No entry for the state machine may be the same.
    pub const ENTRY: &[u8] = b"\xff\xffbarrier";

    /// The disk of a replica that goes on from here, with this state.
    pub fn resume(self, data: Bytes, blobs: Vec<Blob>) -> Saved {
        let Barrier { position, configuration } = self;
        let position = position.in_next_era();
        let snapshot = Some(Snapshot { position, configuration, data, blobs });
        Saved { term: position.term, commit: position.index, snapshot, entries: Vec::new() }
    }

    /// The addresses of the bank's seats.
    pub fn seats(&self) -> impl Iterator<Item = &Address> {
        self.configuration.all_voters().map(|seat| &seat.address)
    }

    /// Whether the seats that pass the test are enough to go on from here.
    pub fn has_quorum(&self, test: impl Fn(&Address) -> bool) -> bool {
        self.configuration.has_quorum(|seat| test(&seat.address))
    }
}

impl Saved {
    /// The entries that the state machine is to apply after the snapshot, once they are committed.
    pub fn commands(&self) -> impl Iterator<Item = &Entry> {
        let commands = self.entries.iter().filter(|it| !it.is_configuration && !it.data.is_empty());
        commands.take_while(|it| it.data != Barrier::ENTRY)
    }
}
