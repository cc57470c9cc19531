//! A bank, without sockets, threads or clocks.
//!
//! The [`Bank`] is the replicated state machine: every replica applies the same log entries to it
//! and gets the same state. The [`Server`] stands in front of it. On the leader it turns frames and
//! the passing of time into log entries, and what the bank has applied into frames. Nothing that a
//! server knows needs to survive, so no promise rests on it.

mod bank;
mod command;
mod server;

pub use bank::blobs::MissingBlob;
pub use bank::checksum::Disagreement;
pub use bank::{Bank, Halt, portable};
pub use command::Rules;
pub use server::{BadSnapshot, Inquiry, Role, Server, ServerConfig, Settings};

/// A hash of the sources of this crate, and of all that its state machine is made of.
pub const SOURCE_HASH: u64 = include!(concat!(env!("OUT_DIR"), "/source_hash"))
    ^ allback_catalog::SOURCE_HASH
    ^ allback_credit::SOURCE_HASH
    ^ allback_protocol::SOURCE_HASH
    ^ allback_sched::SOURCE_HASH;
