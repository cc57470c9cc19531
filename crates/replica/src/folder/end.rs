//! A note of where the log ends, kept outside the log.
//!
//! From inside, a log that has lost its newest file or its last records looks whole, and a last record
//! that was damaged looks torn. The note is written after each record is durable and before anyone is
//! told so. It is synced a moment later, off the log's path: so it may lag after a power loss, but is
//! never ahead.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use super::files::END;
use crate::error::{At, Error};

const SYNC_EVERY: Duration = Duration::from_millis(100);
/// It fits in a sector, so no power loss leaves half of it.
const BYTES: usize = 20;

/// A place in the log's files. The default is where a log without records ends.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    pub segment: u64,
    pub bytes: u64,
}

pub struct EndFile {
    path: PathBuf,
    file: File,
    wants_sync: SyncSender<()>,
}

impl EndFile {
    /// Notes `end` durably, but for the file's name.
    pub fn open(dir: &Path, end: End) -> Result<EndFile, Error> {
        let path = dir.join(END);
        let file =
            File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        file.write_all_at(&end.encode(), 0).and_then(|()| file.sync_data()).at(&path)?;
        let (to_sync, (wants_sync, wishes)) = (file.try_clone().at(&path)?, sync_channel(1));
        let sync = move || {
            for () in wishes {
                // If this fails, the note only lags. The log's own sync reports a failing disk.
                let _ = to_sync.sync_data();
                thread::sleep(SYNC_EVERY);
            }
        };
        thread::Builder::new().name(END.into()).spawn(sync).map_err(Error::System)?;
        Ok(EndFile { path, file, wants_sync })
    }

    pub fn note(&self, end: End) -> Result<(), Error> {
        self.file.write_all_at(&end.encode(), 0).at(&self.path)?;
        let _ = self.wants_sync.try_send(());
        Ok(())
    }
}

/// What was last noted, unless the file is missing or damaged.
pub fn read(dir: &Path) -> Result<Option<End>, Error> {
    let path = dir.join(END);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes.at(&path)?,
    };
    let ([segment, length, ..], _) = bytes.as_chunks() else { return Ok(None) };
    let end = End { segment: u64::from_le_bytes(*segment), bytes: u64::from_le_bytes(*length) };
    Ok(bytes.starts_with(&end.encode()).then_some(end))
}

impl End {
    fn encode(self) -> [u8; BYTES] {
        let mut bytes = [0; BYTES];
        bytes[..8].copy_from_slice(&self.segment.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.bytes.to_le_bytes());
        let checksum = crc32fast::hash(&bytes[..16]);
        bytes[16..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }
}
