//! One replica's part in keeping a bank's log: Raft, and the rule for replicas that come back.
//!
//! [`Consensus`] has no sockets, threads or clocks, and is deterministic given its seed. It is fed
//! link events and the time, and asked what to send, to [`Write`] and to tell the state machine
//! ([`Output`]). Entries and snapshots are opaque bytes.
//!
//! # Every start is suspect
//!
//! Raft is safe only if no replica ever forgets, and a replica cannot tell that its disk is old. So
//! **a Raft id lives no longer than its machine's memory**. A bank has a fixed number of *seats*, each
//! an address. Unless a [`RestartToken`] in that memory shows that nothing was forgotten, a start draws
//! a new id that holds no seat. It gets one in either of two ways:
//!
//! - While the bank has a leader, that leader adds the new id as a learner, lets it catch up, and
//!   swaps it in by joint consensus (`node/seats.rs`). Spares replace dead replicas in the same way,
//!   and those that have been given notice (`node/notice.rs`).
//! - When too many have restarted for any leader to be elected, the replica with the best log holds
//!   a **roll call**: an election that needs every seat's vote (`node/roll_call.rs`).
//!
//! Nothing that was committed is lost as long as only a minority of the disks are old, blank or
//! damaged at once.

mod barrier;
mod configuration;
mod disk;
mod log;
mod node;
mod peers;
mod restart_token;
mod wire;

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::blob::Blob;
use allback_protocol::link::Address;
use allback_protocol::status::{Leaving, ReplicaStatus};
use allback_protocol::wait::Need;
use bytes::Bytes;

pub use barrier::Barrier;
pub use configuration::BadSeats;
pub use disk::{Append, Entry, MemoryDisk, Past, Position, Saved, Snapshot, Write};
pub use node::Consensus;
pub use restart_token::RestartToken;
pub use wire::{Declaration, Seat};

/// Who a replica is.
#[derive(Clone, Debug)]
pub struct Config {
    /// The bank that it serves.
    pub bank: BankId,
    /// Names the code that applies its entries. It ignores replicas that have other code.
    pub logic: u64,
    /// Where the other replicas reach it, spelled as it was when the bank was created.
    pub address: Address,
    /// Its failure domain.
    pub domain: String,
    /// What the status calls its machine.
    pub host: String,
    /// Replicas to introduce itself to. Only a spare needs any: those with seats are sought out.
    pub peers: Vec<Address>,
    /// Decides its id and its timeouts. **It must differ at every start of every replica.**
    pub seed: u64,
    /// The last [`Consensus::token`] of the process that ran before this one, if it is known.
    pub token: Option<RestartToken>,
    /// Sizes and delays.
    pub settings: Settings,
}

/// Sizes and delays that tests make small.
#[derive(Clone, Debug)]
pub struct Settings {
    /// A snapshot is due once the log has grown by this much, or by twice the last snapshot.
    pub snapshot_after_bytes: usize,
    /// The size of the pieces in which snapshots and runs of entries are sent.
    pub chunk_bytes: usize,
    /// How long a replica may be silent before a spare takes its seat.
    pub replace_after: Duration,
}

/// What the state machine must do, in order.
#[derive(Clone, Debug)]
pub enum Output {
    /// Apply a committed entry.
    Apply(Bytes),
    /// Replace the state with a snapshot and its blobs.
    Restore(Bytes, Vec<Blob>),
    /// Take a snapshot, and hand it to [`Consensus::handle_snapshot`] with this ticket.
    Snapshot(Ticket),
    /// The [`Output::Lead`] that follows has waited so long for disks, since a majority first answered.
    Elected(Duration),
    /// This replica leads, and every earlier entry has been applied. Each proposal made for this
    /// term is applied once and in order, unless [`Output::Follow`] comes first.
    Lead {
        /// The term in which it leads.
        term: Term,
        /// The term of the last roll call. Only a roll call has to trust the disks: whatever was
        /// committed since is in this log, however many of them were rolled back.
        roll_call: Term,
        /// Tells this log from any other. It changes only when a backup is restored.
        lineage: u64,
    },
    /// This replica still led when [`Consensus::confirm_lead`] was last called.
    Confirmed,
    /// This replica does not lead. The one at this address may.
    Follow(Option<Address>),
    /// A majority has the [checksum](Consensus::handle_applied) that this leader had after so many entries.
    /// If it has the only seat, that is said at once of all entries to come.
    Agreed(u64),
    /// The replicas, as the leader sees them now. One with a seat is healthy if it answers, has
    /// caught up since it last started, and keeps up.
    Replicas(Vec<ReplicaStatus>),
    /// The last of those holds for a moment after [`Consensus::check_replicas`] was called.
    Checked,
    /// The bank has had no leader for some seconds, for want of this. `None` takes that back.
    Need(Option<Need>),
    /// The addresses of the seats, as a leader now gives them even to a spare. None while no leader answers.
    Seats(Vec<Address>),
    /// How far this replica has come since it was [given notice](Consensus::give_notice).
    Leaving(Leaving),
    /// The log has ended, and no output follows. Save the state, and start anew with [`Barrier::resume`].
    Barrier(Barrier),
}

/// Stands for a state machine's state, and for all its earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Checksum {
    /// How many entries have made that state.
    pub entries: u64,
    /// The same wherever the states were.
    pub value: u32,
}

/// A Raft term.
pub type Term = u64;

/// Remembers where in the log a snapshot was asked for.
#[derive(Clone, Debug)]
pub struct Ticket {
    position: Position,
    configuration: configuration::Configuration,
    blobs: Vec<Blob>,
}

impl Ticket {
    /// Notes the blobs that the state refers to at this point.
    pub fn with_blobs(self, blobs: Vec<Blob>) -> Ticket {
        Ticket { blobs, ..self }
    }
}

/// Proof that committed entries were lost. The replica has stopped for good.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "confirmed data is lost: the replica at {witness} saw entry {index} committed, and the bank's \
     log no longer has it"
)]
pub struct Diverged {
    /// The replica that still has the entry.
    pub witness: Address,
    /// The entry's index.
    pub index: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            snapshot_after_bytes: 64 << 20,
            chunk_bytes: 512 << 10,
            replace_after: Duration::from_secs(10),
        }
    }
}

/// A hash of this crate's sources. Replicas work together only if theirs are the same.
pub const SOURCE_HASH: u64 = include!(concat!(env!("OUT_DIR"), "/source_hash"));
