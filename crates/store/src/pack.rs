//! A pack is a file of many small saved copies. This is its format, and all of it blocks.
//!
//! Each copy is a record that begins at a multiple of [`BLOCK`]: a header, the same bytes as a copy
//! in a file of its own, and zeros. No block belongs to two records. So a write that is torn by a
//! power loss cannot harm an earlier record, and a hole can be punched where a freed one was.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use allback_protocol::{BankId, TableId};

use crate::manifest::Manifest;

pub(crate) const BLOCK: u64 = 4096;
const HEADER_BYTES: u64 = 40;

/// A copy in a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PackRecord {
    pub table: TableId,
    pub offset: u64,
    /// Of the table's bytes and their trailer.
    pub size: u64,
    /// Where the records that were synced together with this one begin.
    pub batch: u64,
}

/// What a pack was found to hold.
#[derive(Default)]
pub(crate) struct PackContents {
    pub records: Vec<PackRecord>,
    /// Blocks that take up room and begin no record: what is left of damaged and torn ones.
    pub garbage: Vec<u64>,
    pub len: u64,
    /// Why some of it could not be read, if so. There may be more records then.
    pub error: Option<io::Error>,
}

impl PackContents {
    /// What was read, or else nothing.
    fn note<T: Default>(&mut self, outcome: io::Result<T>) -> T {
        outcome.map_err(|error| self.error = Some(error)).unwrap_or_default()
    }
}

impl PackRecord {
    /// Where the table's bytes and their trailer are.
    pub fn copy(&self) -> Range<u64> {
        self.offset + HEADER_BYTES..self.offset + HEADER_BYTES + self.size
    }

    /// Where the next record may begin.
    pub fn end(&self) -> u64 {
        self.copy().end.next_multiple_of(BLOCK)
    }

    /// Adds this record to the bytes of its batch.
    pub fn encode(&self, copy: &[u8], batch: &mut Vec<u8>) {
        let end = batch.len() + (self.end() - self.offset) as usize;
        batch.extend_from_slice(&self.header());
        batch.extend_from_slice(copy);
        batch.resize(end, 0);
    }

    /// Fails unless the next start would find this record.
    pub fn check_header(&self, pack: &File) -> io::Result<()> {
        match PackRecord::at(pack, self.offset)? {
            Some(found) if found == *self => Ok(()),
            _ => Err(damage("its header is wrong")),
        }
    }

    /// Reads the table's bytes and their trailer, and checks them.
    pub fn read(&self, pack: &File) -> io::Result<Vec<u8>> {
        let Range { start, end } = self.copy();
        let manifest = read_manifest(self.table, pack, start..end)?;
        let mut copy = vec![0; self.size as usize];
        pack.read_exact_at(&mut copy, start)?;
        let matches = |index| manifest.matches(index, &copy[manifest.range(index)]);
        if (0..manifest.chunks()).all(matches) {
            Ok(copy)
        } else {
            Err(damage("its bytes are wrong"))
        }
    }

    /// Whether all of it can be read as it was written.
    pub fn is_sound(&self, pack: &File) -> io::Result<bool> {
        Ok(unless_damaged(self.read(pack))?.is_some())
    }

    fn at(pack: &File, offset: u64) -> io::Result<Option<PackRecord>> {
        let mut header = [0; HEADER_BYTES as usize];
        pack.read_exact_at(&mut header, offset)?;
        let words = header.as_chunks().0;
        let [home, serial, size, batch] = [0, 1, 2, 3].map(|n| u64::from_le_bytes(words[n]));
        Ok((words[4] == check(&header[..32], offset)).then(|| PackRecord {
            table: TableId::new(BankId(home as _), serial),
            offset,
            size,
            batch,
        }))
    }

    fn header(&self) -> Vec<u8> {
        let fields = [self.table.home().0.into(), self.table.serial(), self.size, self.batch];
        let fields = fields.map(u64::to_le_bytes);
        [fields.as_flattened(), &check(fields.as_flattened(), self.offset)].concat()
    }
}

/// The room that a copy of this `size`, with its trailer, takes in a pack.
pub(crate) fn room_for(size: u64) -> u64 {
    (HEADER_BYTES + size).next_multiple_of(BLOCK)
}

/// It covers the offset, so that a pack among a table's own bytes is not taken for records.
fn check(fields: &[u8], offset: u64) -> [u8; 8] {
    let hash = blake3::Hasher::new().update(fields).update(&offset.to_le_bytes()).finalize();
    hash.as_bytes().as_chunks().0[0]
}

/// Lists a pack's records. After a header that is damaged, it looks for the next in every block.
pub(crate) fn scan(pack: &File) -> io::Result<PackContents> {
    let len = pack.metadata()?.len();
    let (mut found, mut offset) = (PackContents { len, ..PackContents::default() }, 0);
    while offset < len {
        match found.note(unless_damaged(PackRecord::at(pack, offset))).flatten() {
            Some(record) if record.copy().end <= len => {
                found.records.push(record);
                offset = record.end();
            }
            _ => match next_data(pack, offset) {
                Some(data) if data >= offset + BLOCK => offset = data - data % BLOCK,
                Some(_) => {
                    found.garbage.push(offset);
                    offset += BLOCK;
                }
                None => break,
            },
        }
    }
    // Each batch is synced before the next is begun, so only the last can be half written. Home must
    // not be told of a copy that is, since it would count it.
    let last = found.records.last().map_or(0, |record| record.batch);
    for record in found.records.split_off(found.records.partition_point(|it| it.offset < last)) {
        if found.note(record.is_sound(pack)) {
            found.records.push(record);
        } else {
            found.garbage.push(record.offset);
        }
    }
    Ok(found)
}

/// The first byte from `offset` on that may take up room.
fn next_data(pack: &File, offset: u64) -> Option<u64> {
    match rustix::fs::seek(pack, rustix::fs::SeekFrom::Data(offset)) {
        Err(rustix::io::Errno::NXIO) => None,
        outcome => Some(outcome.unwrap_or(offset)),
    }
}

/// Gives the room of `hole` back to the file system. That needs no room itself.
#[cfg(target_os = "linux")]
pub(crate) fn punch(pack: &File, hole: Range<u64>) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(pack, flags, hole.start, hole.end - hole.start)?)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn punch(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

/// Reads the trailer of the saved copy that takes up `extent` of a file.
pub(crate) fn read_manifest(
    table: TableId,
    file: &File,
    extent: Range<u64>,
) -> io::Result<Manifest> {
    let size = extent.end - extent.start;
    let mut len = [0; 8];
    file.read_exact_at(&mut len, extent.end.saturating_sub(8))?;
    let len = u64::from_le_bytes(len);
    if size.checked_sub(len) != Some(Manifest::trailer_len(len)) {
        return Err(damage("its length is wrong"));
    }
    let mut trailer = vec![0; (size - len) as usize];
    file.read_exact_at(&mut trailer, extent.start + len)?;
    Manifest::from_trailer(table, &trailer).ok_or_else(|| damage("its checksum is wrong"))
}

pub(crate) fn damage(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}

/// Whether `error` shows that the bytes are wrong. One from the disk does not: the next read may succeed.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}

fn unless_damaged<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if is_damage(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}
