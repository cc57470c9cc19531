//! One file of the log: checksummed records, each starting on a block of its own.
//!
//! So a write never touches a block that holds confirmed data, and can bypass the page cache.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use allback_protocol::codec;
use bytes::Bytes;
use serde::Serialize;

use super::files::ReadError;
use crate::error::{At, Error};

const BLOCK: usize = 4096;
/// The payload's length, its checksum, and a checksum of those two and of where they stand.
const HEADER: usize = 12;
/// A sync that grows a file must also wait for the file system's journal. So a small write that
/// passes the end takes this many zeros along, for the next ones to overwrite.
const GROWTH: usize = 256 << 10;

#[cfg(target_os = "linux")]
const BYPASS_CACHE: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const BYPASS_CACHE: i32 = 0;

pub struct Segment {
    path: PathBuf,
    number: u64,
    file: File,
    /// Where the next record goes, and where the file ends.
    end: u64,
    file_end: u64,
    payload: Vec<u8>,
    blocks: Vec<u8>,
}

impl Segment {
    /// Creates a segment, or goes on with one whose records take `end` bytes.
    pub fn open(path: &Path, number: u64, end: u64) -> Result<Segment, Error> {
        let open = |flags| File::options().write(true).create(true).custom_flags(flags).open(path);
        let file = match open(BYPASS_CACHE) {
            Err(unsupported) if unsupported.kind() == io::ErrorKind::InvalidInput => open(0),
            file => file,
        };
        let file = file.at(path)?;
        if end > 0 {
            // Nothing of a torn record may remain behind the next ones.
            file.set_len(end).and_then(|()| file.sync_data()).at(path)?;
        }
        Ok(Segment {
            path: path.into(),
            number,
            file,
            end,
            file_end: end,
            payload: vec![],
            blocks: vec![],
        })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn bytes(&self) -> u64 {
        self.end
    }

    /// Writes a record, and returns once it is durable.
    pub fn append(&mut self, record: &impl Serialize) -> Result<(), Error> {
        self.payload.clear();
        codec::append(&mut self.payload, record);
        let record_bytes = (HEADER + self.payload.len()).next_multiple_of(BLOCK);
        let grows = self.end + record_bytes as u64 > self.file_end && record_bytes < GROWTH / 4;
        let write_bytes = record_bytes + if grows { GROWTH } else { 0 };

        // The memory, too, must start on a block.
        self.blocks.clear();
        self.blocks.reserve(BLOCK + write_bytes);
        let start = self.blocks.as_ptr().align_offset(BLOCK);
        self.blocks.resize(start, 0);
        let (length, checksum) = (self.payload.len() as u32, crc32fast::hash(&self.payload));
        self.blocks.extend(header(self.number, self.end, length, checksum));
        self.blocks.extend_from_slice(&self.payload);
        self.blocks.resize(start + write_bytes, 0);

        self.file.write_all_at(&self.blocks[start..], self.end).at(&self.path)?;
        self.file.sync_data().at(&self.path)?;
        self.file_end = self.file_end.max(self.end + write_bytes as u64);
        self.end += record_bytes as u64;
        Ok(())
    }
}

/// Reads a segment's records, and how many bytes they take up.
///
/// Each record was durable before the next was begun. So a broken record may be a torn write only
/// if no other starts anywhere after it.
pub fn read(path: &Path, number: u64) -> Result<(Vec<Bytes>, u64), ReadError> {
    // The last process may have died between a write and its sync, and we are about to vouch for it.
    File::open(path).and_then(|file| file.sync_data()).at(path)?;
    let file = Bytes::from(std::fs::read(path).at(path)?);
    let header_at = |offset: usize| {
        let bytes = file.get(offset..offset + HEADER)?;
        let word = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().expect("4 bytes"));
        let (length, checksum) = (word(0), word(4));
        (length > 0 && *bytes == header(number, offset as u64, length, checksum))
            .then_some((offset + HEADER..offset + HEADER + length as usize, checksum))
    };
    let (mut records, mut end) = (Vec::new(), 0);
    while let Some((payload, checksum)) = header_at(end)
        && file.get(payload.clone()).map(crc32fast::hash) == Some(checksum)
    {
        end = payload.end.next_multiple_of(BLOCK);
        records.push(file.slice(payload));
    }
    if (end + BLOCK..file.len()).step_by(BLOCK).any(|offset| header_at(offset).is_some()) {
        return Err(ReadError::Damaged(path.into()));
    }
    if file.iter().skip(end).any(|&byte| byte != 0) {
        tracing::warn!("the last record of {} is torn or damaged, and is not used", path.display());
    }
    Ok((records, end as u64))
}

fn header(number: u64, offset: u64, length: u32, checksum: u32) -> [u8; HEADER] {
    let mut header = [0; HEADER];
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&checksum.to_le_bytes());
    let mut seal = crc32fast::Hasher::new();
    for part in [&number.to_le_bytes(), &offset.to_le_bytes(), &header[..8]] {
        seal.update(part);
    }
    header[8..].copy_from_slice(&seal.finalize().to_le_bytes());
    header
}
