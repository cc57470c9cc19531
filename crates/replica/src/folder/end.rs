//! A note of where the log ends, kept outside the log.
//!
//! From inside, a log that has lost its newest file or its last records looks whole, and a last record
//! that was damaged looks torn. The note is written after each record is durable, and before anyone is told so.
//! It cannot share the record's sync: a note that got ahead of its record would make a tear look like damage.
//! So every write takes a second sync, however slow the disk is (journal/one-sync.md).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::files::END;
use crate::error::{At, Error};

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
}

impl EndFile {
    /// Notes `end` durably, but for the file's name.
    pub fn open(dir: &Path, end: End) -> Result<EndFile, Error> {
        let path = dir.join(END);
        let file =
            File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        let end_file = EndFile { path, file };
        end_file.note(end).map(|()| end_file)
    }

    /// Returns once the note is durable.
    pub fn note(&self, end: End) -> Result<(), Error> {
        self.file.write_all_at(&end.encode(), 0).and_then(|()| self.file.sync_data()).at(&self.path)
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
