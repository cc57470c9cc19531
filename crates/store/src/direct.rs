//! Reading and writing large saved copies past the kernel's page cache.
//!
//! A saved copy is seldom read where it is written, and what is read often is in the [cache](crate::cache).
//! Going through the page cache would cost a copy and a fresh page for every 4 KiB, which takes longer
//! than the disk does (journal/slice.md), and would push out the memory that tasks have warmed.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;

use bytes::Bytes;

use crate::buffers::Buffer;

/// A second way into a file, where its system has one. What that refuses goes the usual way.
pub(crate) struct Direct(Option<File>);

/// Addresses, offsets and lengths must be multiples of the disk's block, which is at most this.
const BLOCK_BYTES: usize = 4096;

impl Direct {
    #[cfg(target_os = "linux")]
    pub fn open(file: &File, writes: bool) -> Direct {
        use std::os::{fd::AsRawFd, unix::fs::OpenOptionsExt};
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let mut options = File::options();
        Direct(options.read(!writes).write(writes).custom_flags(libc::O_DIRECT).open(path).ok())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn open(_: &File, _: bool) -> Direct {
        Direct(None)
    }

    /// Writes `parts` to `file`, one after another, from the start of a block.
    pub fn write(&self, file: &File, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let mut bytes = Buffer::new(parts.iter().map(|part| part.len()).sum())?;
        let mut rest = &mut bytes[..];
        parts.iter().try_for_each(|part| rest.write_all(part))?;
        let blocks = &bytes[..bytes.len() - bytes.len() % BLOCK_BYTES];
        let written = self.transfer(|direct| direct.write_at(blocks, offset))?;
        file.write_all_at(&bytes[written..], offset + written as u64)
    }

    /// Reads `len` bytes of `file`, from the start of a block.
    pub fn read(&self, file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut bytes = Buffer::new(len)?;
        let blocks = &mut bytes[..len - len % BLOCK_BYTES];
        let read = self.transfer(|direct| direct.read_at(blocks, offset))?;
        file.read_exact_at(&mut bytes[read..], offset + read as u64)?;
        Ok(Bytes::from_owner(bytes))
    }

    /// How many bytes `call` has moved.
    fn transfer(&self, call: impl FnOnce(&File) -> io::Result<usize>) -> io::Result<usize> {
        self.0.as_ref().map_or(Ok(0), call).or_else(|error| match error.kind() {
            ErrorKind::InvalidInput | ErrorKind::Interrupted => Ok(0),
            _ => Err(error),
        })
    }
}

#[test]
fn bytes_are_the_same_whichever_way_they_go() {
    let bytes = Vec::from_iter((0..3 * BLOCK_BYTES + 17).map(|n| (n % 251) as u8));
    for writes_directly in [true, false] {
        let file = tempfile::tempfile().unwrap();
        let writer = if writes_directly { Direct::open(&file, true) } else { Direct(None) };
        writer.write(&file, 0, &[&bytes[..100], &bytes[100..]]).unwrap();
        for reader in [Direct::open(&file, false), Direct(None)] {
            assert_eq!(reader.read(&file, 0, bytes.len()).unwrap(), bytes);
            assert_eq!(reader.read(&file, 5, BLOCK_BYTES).unwrap(), bytes[5..][..BLOCK_BYTES]);
            let too_long = reader.read(&file, 0, 8 * BLOCK_BYTES);
            assert_eq!(too_long.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        }
    }
}
