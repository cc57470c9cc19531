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
pub use bank::{Bank, Halt, portable};
pub use command::Rules;
pub use server::{BadSnapshot, Inquiry, Role, Server, ServerConfig, Settings};
