//! The entry that ends a log, and the log that takes its place.
//!
//! Nothing after a barrier is ever applied. Each replica that reaches it saves its state, and begins a new
//! log with that, perhaps under another release. They need no word with each other for it, since the new log
//! follows from the barrier alone.
//!
//! Elections go on behind a barrier, so that the slower replicas reach it too. The old log may thus get later
//! terms than the new one has. So a log of a later [era](Position::era) counts as the better whatever its terms,
//! and a replica that has missed the barrier is sent a snapshot like any that is far behind.

use std::collections::BTreeSet;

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
        Saved { term: position.term, commit: position.index, snapshot, ..Saved::default() }
    }

    /// The same at every replica that ends its log here, and at no other barrier.
    pub fn name(&self) -> Bytes {
        // Each restored folder has its own emblems, up to its first roll call.
        let configuration =
            Configuration { emblems: BTreeSet::new(), ..self.configuration.clone() };
        allback_protocol::codec::encode(&(self.position, configuration))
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

    /// A barrier in the place of the entry at `position`, unless a later one gives a seat to another address.
    pub fn barrier_at(&self, position: Position) -> Option<Barrier> {
        let (before, after): (Vec<_>, Vec<_>) =
            self.entries.iter().partition(|it| it.position.index < position.index);
        let configuration = before.into_iter().rev().find_map(Entry::configuration);
        let configuration =
            configuration.or_else(|| Some(self.snapshot.as_ref()?.configuration.clone()))?;
        let seats =
            |it: &Configuration| BTreeSet::from_iter(it.all_voters().map(|it| it.address.clone()));
        let mut later = after.into_iter().filter_map(Entry::configuration);
        later
            .all(|it| seats(&it) == seats(&configuration))
            .then_some(Barrier { position, configuration })
    }
}

#[test]
fn no_barrier_goes_before_the_move_of_a_seat() {
    let seats = |addresses: [&str; 3]| addresses.map(Address::from);
    let at = |index| Position { term: 1, index };
    let mut saved = Saved::new_bank(7, &seats(["a", "b", "c"])).unwrap();
    let mut add = |index, addresses| {
        let configuration = Configuration::founding(7, &seats(addresses)).unwrap();
        saved.entries.push(Entry::of_configuration(at(index), &configuration));
        saved.barrier_at(at(2)).is_some()
    };
    assert!(add(3, ["c", "b", "a"]));
    assert!(!add(4, ["a", "b", "d"]));
}
