//! A bank's replicated state machine, without sockets, threads or clocks.
//!
//! Every replica applies the same log entries to its [`Bank`], and gets the same state. An entry is a run of
//! [`Command`]s, and nothing else changes the state. The crate `allback-server` stands in front of the bank: it
//! reads the state through methods, and decides which commands go into the log.

mod bank;
mod command;

pub use bank::dispatch::census::waiting_tasks;
pub use bank::exchange::channel::{BUSY_BYTES, Channel};
pub use bank::exchange::directory::Directory;
pub use bank::explain::QUICK_ITEMS;
pub use bank::homes::check as check_home;
pub use bank::lifecycle::rewind::{needs, tables_of};
pub use bank::queue::queues::Vacancy;
pub use bank::queue::ready_queue::ReadyQueue;
pub use bank::rules::Rules;
pub use bank::storage::blobs::MissingBlob;
pub use bank::storage::checksum::Disagreement;
pub use bank::storage::usage::Usage;
pub use bank::tasks::unfinished::changes as unfinished_changes;
pub use bank::workers::identities::Identity;
pub use bank::workers::vetting::read_commit;
pub use bank::{Bank, Effect, Halt, portable};
pub use command::{Command, Shortage};

/// A hash of the sources of this crate, and of all that its state machine is made of.
pub const SOURCE_HASH: u64 = include!(concat!(env!("OUT_DIR"), "/source_hash"))
    ^ allback_catalog::SOURCE_HASH
    ^ allback_credit::SOURCE_HASH
    ^ allback_protocol::SOURCE_HASH
    ^ allback_sched::SOURCE_HASH;
