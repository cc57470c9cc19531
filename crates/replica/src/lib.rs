//! One replica of a bank, as a process: consensus and the bank on a real disk and network.
//!
//! It has three threads, so that neither a long entry, a snapshot nor a slow disk delays a
//! heartbeat:
//!
//! ```text
//!  workers, banks        other replicas
//!        │                     │
//!    ┌───┴────┐  Request  ┌────┴──────┐   Write   ┌────────┐
//!    │ server │ ────────► │ consensus │ ────────► │ folder │
//!    └────────┘ ◄──────── └───────────┘ ◄──────── └────────┘
//!                 Output                 written
//! ```
//!
//! A fourth does the handshakes of those who call. What reads all of the state, as a snapshot does, is left to a forked child once it is large.

mod bridge;
mod error;
mod finder;
mod folder;
mod fork;
mod gate;
mod gone;
mod notice;
mod options;
mod pace;
mod porter;
mod replay;
mod replication;
mod restart_token;
mod revocations;
mod room;
mod salvage;
mod server;
mod stop;
mod stragglers;
mod surveys;
mod turns;

use allback_consensus::{Append, Saved, Write};
use allback_protocol::BankId;

pub use bridge::{Bridge, Request};
pub use error::Error;
pub use folder::{Folder, check_banks, restore_folder};
pub use gone::{Succession, declare_gone};
pub use notice::give_notice;
pub use options::{CreateOptions, GoneOptions, Options, SalvageOptions};
pub use replication::{Outputs, Replication};
pub use salvage::salvage;
pub use stop::conductor::{Stopped, stop};

/// Names the code that writes and applies a log. A replica neither reads a log of other logic, nor talks to a
/// replica that has one: even another order of handing out tasks would make workers finish the wrong ones.
const LOGIC: u64 = include!(concat!(env!("OUT_DIR"), "/source_hash"))
    ^ allback_bank::SOURCE_HASH
    ^ allback_consensus::SOURCE_HASH;

/// Why a replica has ended, if nothing went wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It got SIGTERM, and its leader has said that its folder is not needed.
    Released,
    /// It got SIGTERM or SIGINT, and may still have a seat.
    FolderNeeded,
    /// An operator has [given it notice](give_notice), and it has handed over, so it must not be restarted unasked.
    Drained,
    /// Its cluster was [stopped](stop()), so it must not be restarted unasked.
    Stopped,
}

/// Runs a replica until it is told to end, or cannot go on.
pub fn run(options: Options) -> Result<Ending, Error> {
    tracing::info!(bank = options.bank, pid = std::process::id(), "a replica starts");
    let dir = options.dir.clone();
    folder::reading_blobs(&dir, || turns::runtime()?.block_on(server::serve(options)))
}

/// Creates a bank in the folder of **one** of its replicas. The others start on empty folders.
///
/// Nothing else ever creates a bank: a replica with an empty folder waits to be given the log.
pub fn create(options: &CreateOptions) -> Result<(), Error> {
    let Saved { term, commit, entries, .. } = Saved::new_bank(random(), &options.peers)?;
    let (mut folder, found) = Folder::open(&options.dir, BankId(options.bank))?;
    if !found.is_blank() || folder.has_set_aside()? {
        return Err(Error::Exists(options.dir.clone()));
    }
    folder.write([Write::Append(Append { term, commit, entries })])
}

/// A number from the operating system, which differs even between clones of one machine.
fn random() -> u64 {
    getrandom::u64().expect("the operating system has random numbers")
}
