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
//! Two more do the handshakes of those who call. What reads all of the state, as a snapshot does, is left to a forked child once it is large.

mod bridge;
mod create;
mod error;
mod finder;
mod first_start;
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

pub use bridge::{Bridge, Request};
pub use create::{create, create_everywhere};
pub use error::Error;
pub use first_start::allow_first_start;
pub use folder::{Folder, check_banks, restore_folder};
pub use gone::{Succession, declare_gone};
pub use notice::give_notice;
pub use options::{CreateOptions, FirstStartOptions, GoneOptions, Options, SalvageOptions};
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

/// A number from the operating system, which differs even between clones of one machine.
fn random() -> u64 {
    getrandom::u64().expect("the operating system has random numbers")
}
