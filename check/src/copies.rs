//! What takes up room in a worker's `tables` folder, read as `docs/tables.md` describes it.
//!
//! It shares no code with the store. The store's tests and the end-to-end tests use it too.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// A file of its own, or a part of a pack.
pub struct Found {
    /// A table's id for a saved copy, and that with `.draft` and more for one that is not whole.
    pub name: String,
    /// Whether it is a part of a pack that does not say whose it is.
    pub is_nameless: bool,
    pub file: PathBuf,
    pub offset: u64,
}

const BLOCK: u64 = 4096;
const HEADER: u64 = 40;

impl Found {
    /// Where the table's bytes begin in its file.
    #[allow(dead_code, reason = "only the store's tests read the bytes")]
    pub fn start(&self) -> u64 {
        if self.file.ends_with(&self.name) { 0 } else { self.offset + HEADER }
    }
}

/// All that a file holds, which is never nothing. Of a pack, only holes are left out.
pub fn in_file(file: PathBuf) -> Vec<Found> {
    let file_name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let part = |name, is_nameless, offset| Found { name, is_nameless, file: file.clone(), offset };
    let mut found = Vec::new();
    if let Some(pack) = file_name.starts_with("pack-").then(|| File::open(&file).ok()).flatten() {
        let len = pack.metadata().map_or(0, |it| it.len());
        let (mut next, mut nameless_until) = (0, None);
        while let Some(offset) = next_block(&pack, next).filter(|&offset| offset < len) {
            if let Some((table, end)) = record(&pack, offset) {
                found.push(part(if end <= len { table } else { table + ".draft" }, false, offset));
                next = end.next_multiple_of(BLOCK);
            } else {
                next = offset + BLOCK;
                if nameless_until.replace(next) != Some(offset) {
                    found.push(part(format!("{file_name}@{offset}"), true, offset));
                }
            }
        }
    }
    if found.is_empty() {
        found.push(part(file_name, false, 0));
    }
    found
}

/// The first block from `offset` on that is no hole.
fn next_block(pack: &File, offset: u64) -> Option<u64> {
    // SAFETY: lseek touches no memory.
    let data = unsafe { libc::lseek(pack.as_raw_fd(), offset as _, libc::SEEK_DATA) };
    u64::try_from(data).ok().map(|data| data - data % BLOCK)
}

/// The table whose record begins at `offset`, and where that ends.
fn record(pack: &File, offset: u64) -> Option<(String, u64)> {
    let mut header = [0; HEADER as usize];
    pack.read_exact_at(&mut header, offset).ok()?;
    let hash = blake3::hash(&[&header[..32], &offset.to_le_bytes()].concat());
    let [home, serial, size] = [0, 1, 2].map(|n| u64::from_le_bytes(header.as_chunks().0[n]));
    (header[32..] == hash.as_bytes()[..8])
        .then(|| (format!("{home}.{serial}"), offset + HEADER + size))
}
