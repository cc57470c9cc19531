use std::io;
use std::path::{Path, PathBuf};

use allback_bank::Halt;
use allback_consensus::{BadSeats, Diverged};
use allback_net::NetError;
use allback_protocol::BankId;
use allback_protocol::codec::Malformed;

/// Why a replica could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("the data folder {} is in use by another process", .0.display())]
    InUse(PathBuf),
    #[error("{} already holds a bank, and was left as it is", .0.display())]
    Exists(PathBuf),
    #[error("{} holds a replica of bank {found}, not of bank {wanted}", dir.display())]
    OtherBank { dir: PathBuf, found: BankId, wanted: BankId },
    #[error(
        "cannot use {}: {cause}. Nothing that was confirmed is lost: make room or mend the disk, \
         and start the replica again",
        path.display()
    )]
    Disk { path: PathBuf, cause: io::Error },
    #[error("{0} cannot be dialed: give the address that others should use with --advertise")]
    NeedsAdvertise(String),
    #[error("bank {0} needs the addresses of the first bank: give them with --join")]
    NeedsJoin(BankId),
    #[error(transparent)]
    Seats(#[from] BadSeats),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Diverged(#[from] Diverged),
    #[error(transparent)]
    Halted(#[from] Halt),
    #[error("cannot restore the bank's snapshot, which another version may have made: {0}")]
    Snapshot(#[from] Malformed),
    #[error("one of the replica's threads panicked")]
    Panicked,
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
