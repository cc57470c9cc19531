//! What can stop a replica.

use std::io;
use std::path::{Path, PathBuf};

use allback_bank::Halt;
use allback_consensus::{BadSeats, Diverged};
use allback_net::NetError;
use allback_protocol::BankId;
use allback_protocol::wait::Wait;

/// Why a replica could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Another replica has the folder locked.
    #[error("the data folder {} is in use by another process", .0.display())]
    InUse(PathBuf),
    /// A bank was to be created where there is one.
    #[error("{} already holds a bank, and was left as it is", .0.display())]
    Exists(PathBuf),
    /// A first start was to be allowed where there can be none.
    #[error(
        "{} awaits no first start: its bank has run, or was created or restored in another folder",
        .0.display()
    )]
    NoFirstStart(PathBuf),
    /// The folder is not this bank's.
    #[error("{} holds a replica of bank {found}, not of bank {wanted}", dir.display())]
    OtherBank {
        /// The folder.
        dir: PathBuf,
        /// The bank that it holds.
        found: BankId,
        /// The bank that was named.
        wanted: BankId,
    },
    /// Another release has written the folder's log, and was not stopped at a barrier.
    #[error(
        "another build has written the log in {} (its logic is {found:x}, and this one's {wanted:x}). It \
         was left as it is. Start the cluster with that build (for logic 8, with the bridge that \
         CHANGELOG.md names), run `allback stop`, and then start this one",
        dir.display()
    )]
    OtherVersion {
        /// The folder.
        dir: PathBuf,
        /// The logic that wrote it.
        found: u64,
        /// The one that this release has.
        wanted: u64,
    },
    /// The portable state is whole, but has something that this release does not know.
    #[error(
        "a later release has written {}: {cause}. It was left as it is: run that release, or a \
         newer one",
        path.display()
    )]
    LaterRelease {
        /// The file.
        path: PathBuf,
        /// What is not known.
        cause: String,
    },
    /// A cluster could not be stopped.
    #[error("cannot stop the cluster: {0}")]
    NotStopped(String),
    /// It would not be safe, or is not needed, to give up the end of a log.
    #[error("this folder was left as it is: {0}")]
    NotSalvaged(&'static str),
    /// It had notice, and had to end before it was released.
    #[error("this replica has not handed over its seat, so its bank may need its data folder")]
    NotHandedOver,
    /// The backup of a replica cannot be restored.
    #[error("its copy {} is damaged or incomplete", .0.display())]
    DamagedBackup(PathBuf),
    /// A blob's file was found damaged while the replica ran.
    #[error(
        "{} is damaged, and nothing of it was used. Start the replica again: it will get what it \
         lacks from the others",
        .0.display()
    )]
    DamagedBlob(PathBuf),
    /// The disk is full or failing.
    #[error(
        "cannot use {}: {cause}. Nothing that was confirmed is lost: make room or mend the disk, \
         and start the replica again",
        path.display()
    )]
    Disk {
        /// The file or folder.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
    /// The address has a wildcard for its host or port.
    #[error("{0} cannot be dialed: give the address that others should use with --advertise")]
    NeedsAdvertise(String),
    /// Only the first bank can start without knowing another.
    #[error("bank {0} needs the addresses of the first bank: give them with --join")]
    NeedsJoin(BankId),
    /// A disk was declared gone whose replica runs.
    #[error("the replica at {0} answers, so its disk is not gone")]
    NotGone(String),
    /// A disk was declared gone at an address that the bank does not count on.
    #[error("the bank has no seat at {0}: it is misspelled, or a spare has taken over already")]
    NoSeat(String),
    /// Declaring a disk gone was not enough.
    #[error("the bank still cannot go on: {0}")]
    Leaderless(Box<Wait>),
    /// A bank cannot be created with these addresses.
    #[error(transparent)]
    Seats(#[from] BadSeats),
    /// The credentials or the address cannot be used.
    #[error(transparent)]
    Net(#[from] NetError),
    /// The log has lost entries that were committed.
    #[error(transparent)]
    Diverged(#[from] Diverged),
    /// The same entries have given this replica another state than its leader.
    #[error(transparent)]
    Disagrees(#[from] allback_bank::Disagreement),
    /// The bank has lost state that it acknowledged.
    #[error(transparent)]
    Halted(#[from] Halt),
    /// An operator has retired the bank or written it off.
    #[error(transparent)]
    Removed(Halt),
    /// The snapshot is whole, but cannot be decoded.
    #[error("cannot restore the bank's snapshot, which another version may have made: {0}")]
    Snapshot(#[from] allback_server::BadSnapshot),
    /// A bug. The panic's own message came first.
    #[error("one of the replica's threads panicked")]
    Panicked,
    /// The operating system refused a thread or a signal handler.
    #[error("cannot start: {0}")]
    System(#[source] io::Error),
}

/// Names the file that an I/O error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::Disk { path: path.into(), cause })
    }
}
