//! Checks the blobs that a start has left unread, while the replica serves.
//!
//! They may be many gigabytes, and a verdict must not wait for those. Every read of a blob is checked
//! anyway, so this only keeps damage from lying unnoticed until the other replicas are gone.

use std::fs::{self, File};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Instant;

use allback_protocol::blob::{Blob, BlobId};

use super::files::SUSPECT;
use super::{blobs, reading_blobs};
use crate::error::{At, Error};

/// A start checks so many bytes of blobs itself. Damage that it finds needs no second start.
const AT_START_BYTES: u64 = 32 << 20;

pub struct Scrub {
    /// Dropping it ends the thread.
    _stop: mpsc::Sender<()>,
    thread: JoinHandle<Result<(), Error>>,
}

impl Scrub {
    pub fn start(dir: &Path, unchecked: Vec<Blob>) -> Result<Scrub, Error> {
        let (dir, (_stop, stopped)) = (dir.to_owned(), mpsc::channel());
        let check = move || {
            for blob in unchecked {
                let began = Instant::now();
                reading_blobs(&dir, || match Blob::new(blob.read_all()) == blob {
                    true => Ok(()),
                    false => Err(damaged(&dir, blob.id())),
                })?;
                // The log has the disk for half of the time.
                if stopped.recv_timeout(began.elapsed()) == Err(RecvTimeoutError::Disconnected) {
                    break;
                }
            }
            Ok(())
        };
        let thread = std::thread::Builder::new().name("scrub".into()).spawn(check);
        Ok(Scrub { _stop, thread: thread.map_err(Error::System)? })
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// Stops it, and says what it has found.
    pub fn finish(self) -> Result<(), Error> {
        drop(self._stop);
        self.thread.join().unwrap_or(Err(Error::Panicked))
    }
}

/// How many bytes of blobs a start is to check.
pub fn bytes_to_check(dir: &Path) -> u64 {
    if dir.join(SUSPECT).exists() { u64::MAX } else { AT_START_BYTES }
}

/// A start has checked what [`bytes_to_check`] said, and set aside what was damaged.
pub fn note_checked(dir: &Path) -> Result<(), Error> {
    let path = dir.join(SUSPECT);
    if path.exists() { fs::remove_file(&path).at(&path) } else { Ok(()) }
}

/// The error for a damaged blob. It has the next start check them all, or that would stop at the same one.
pub fn damaged(dir: &Path, id: BlobId) -> Error {
    // Without the note the damage is only found once more.
    let _ = File::create(dir.join(SUSPECT));
    Error::DamagedBlob(blobs::file(dir, id))
}
