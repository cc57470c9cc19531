//! Notices that a disk has given back other bytes than a cached copy had.
//!
//! The kernel may drop any page of a copy on disk and read it in again, and nobody is told. So each chunk is
//! mapped a second time when it is checked, in a **witness** that no reader touches. The kernel takes a page
//! that it drops out of every mapping, and puts it back only in the one that asks for it. A chunk of which
//! the witness has every page is thus still the very memory that was checked, and any other is checked anew.
//!
//! That is done once a copy is [locked](super::lock), before its reader sees it. One that is too large for that
//! can only be checked afterwards, which misses a page that was wrong only for a while.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::Digest;
use memmap2::{MmapOptions, MmapRaw};

use crate::manifest::{CHUNK_BYTES, Manifest};

pub(super) struct Witness {
    memory: MmapRaw,
    /// One who has adopted a copy works it out from the file.
    manifest: Option<Arc<Manifest>>,
    /// Whether the last check of all of it ended with some of it out of memory again.
    outgrows_memory: bool,
    /// Whether it has mapped pages only while the copy was locked. At any other time a fault may have swept in
    /// a neighbour that had just come back.
    is_exact: bool,
}

/// What a reader may have seen of a copy.
#[derive(Clone, Copy)]
pub(super) enum Sight {
    /// All of it.
    All,
    /// Any, during so long.
    Mapped(Duration),
}

/// In bytes a second. To check what has left memory takes a read of the disk. For a copy that outgrows memory,
/// that is done only for a reader that has had the time to read it all at this rate. Otherwise each short task
/// would read the whole table.
const FASTEST_DISK: f64 = 2e9;

impl Witness {
    pub fn new(file: &File) -> io::Result<Witness> {
        let memory = MmapOptions::new().map_raw_read_only(file)?;
        Ok(Witness { memory, manifest: None, outgrows_memory: false, is_exact: false })
    }

    /// Checks all of a `file` that has just been filled.
    pub fn check_new(&mut self, file: &impl FileExt, manifest: &Arc<Manifest>) -> io::Result<()> {
        self.manifest = Some(manifest.clone());
        (0..manifest.chunks()).try_for_each(|index| self.check_chunk(file, manifest, index))?;
        self.outgrows_memory = !self.dropped(self.chunks()).is_empty();
        Ok(())
    }

    /// The hashes of the chunks of `table`. To work those out checks all of the `file`.
    pub fn manifest(
        &mut self,
        file: &impl FileExt,
        (table, digest): (TableId, Digest),
    ) -> io::Result<Arc<Manifest>> {
        if self.manifest.is_none() {
            let hashes =
                self.chunks().map(|index| Ok(*blake3::hash(&self.read(file, index)?).as_bytes()));
            let manifest = Manifest::try_from((digest.len, hashes.collect::<io::Result<_>>()?));
            self.manifest = manifest.ok().filter(|it| it.digest(table) == digest).map(Arc::new);
        }
        self.manifest.clone().ok_or_else(changed)
    }

    /// Fails unless all pages of a `file` that is locked in memory are those of the table.
    pub fn check_locked(&mut self, file: &impl FileExt, of: (TableId, Digest)) -> io::Result<()> {
        let due = match (&self.manifest, self.is_exact) {
            (None, _) => Vec::new(),
            (Some(_), true) => self.dropped(self.chunks()),
            (Some(_), false) => self.chunks().collect(),
        };
        let manifest = self.manifest(file, of)?;
        due.into_iter().try_for_each(|index| self.check_chunk(file, &manifest, index))?;
        (self.is_exact, self.outgrows_memory) = (true, false);
        Ok(())
    }

    /// Fails if what a reader has `seen` may not have been the bytes of the table.
    pub fn check(
        &mut self,
        file: &impl FileExt,
        of: (TableId, Digest),
        seen: Sight,
    ) -> io::Result<()> {
        let Some(manifest) = self.manifest.clone() else {
            return self.manifest(file, of).map(drop);
        };
        let dropped = self.dropped(self.chunks());
        let is_thorough = match seen {
            Sight::All => true,
            Sight::Mapped(time) => {
                !self.outgrows_memory
                    || (dropped.len() * CHUNK_BYTES) as f64 <= time.as_secs_f64() * FASTEST_DISK
            }
        };
        let (due, left): (Vec<_>, Vec<_>) =
            (dropped.into_iter()).partition(|&it| is_thorough || self.is_in_memory(it));
        self.is_exact &= due.is_empty();
        due.iter().try_for_each(|&index| self.check_chunk(file, &manifest, index))?;
        let still = if due.is_empty() { left.clone() } else { self.dropped(self.chunks()) };
        if is_thorough {
            self.outgrows_memory = !still.is_empty();
        }
        // A fault maps the neighbours of its page too.
        let mut swept_in = left.into_iter().filter(|index| still.binary_search(index).is_err());
        swept_in.try_for_each(|index| compare(&manifest, index, &self.bytes(file, index)?))
    }

    fn check_chunk(
        &self,
        file: &impl FileExt,
        manifest: &Manifest,
        index: usize,
    ) -> io::Result<()> {
        compare(manifest, index, &self.read(file, index)?)
    }

    /// Has the kernel read a chunk through the witness, which maps the very pages that it reads.
    fn read(&self, file: &impl FileExt, index: usize) -> io::Result<Vec<u8>> {
        // That must not be what waits for the disk, since no thread could map memory meanwhile.
        let mut chunk = self.bytes(file, index)?;
        if let Ok(memory) = File::open("/proc/self/mem") {
            let at = self.memory.as_ptr().addr() + self.range(index).start;
            // A page that it fails to map counts as dropped.
            _ = memory.read_exact_at(&mut chunk, at as u64);
        }
        Ok(chunk)
    }

    /// Not through the mapping, where an error of the disk would end the process.
    fn bytes(&self, file: &impl FileExt, index: usize) -> io::Result<Vec<u8>> {
        let mut chunk = vec![0; self.range(index).len()];
        file.read_exact_at(&mut chunk, self.range(index).start as u64).map(|()| chunk)
    }

    /// Those of `chunks` of which it lacks a page. On a system that does not tell, that is all of them.
    fn dropped(&self, chunks: Range<usize>) -> Vec<usize> {
        const PRESENT: u64 = 1 << 63;
        const CHUNKS_PER_LOOK: usize = 256;
        let (page, mut dropped) = (rustix::param::page_size(), Vec::new());
        let Ok(map) = File::open("/proc/self/pagemap") else { return chunks.collect() };
        for first in chunks.clone().step_by(CHUNKS_PER_LOOK) {
            let last = chunks.end.min(first + CHUNKS_PER_LOOK) - 1;
            let (start, end) = (self.range(first).start, self.range(last).end);
            let mut entries = vec![0; (end - start).div_ceil(page) * 8];
            let at = (self.memory.as_ptr().addr() + start) / page * 8;
            // If that fails, they all count as dropped.
            _ = map.read_exact_at(&mut entries, at as u64);
            let lacks =
                |pages: &[[u8; 8]]| pages.iter().any(|it| u64::from_ne_bytes(*it) & PRESENT == 0);
            let each = (first..).zip(entries.as_chunks().0.chunks(CHUNK_BYTES / page));
            dropped.extend(each.filter(|(_, pages)| lacks(pages)).map(|(index, _)| index));
        }
        dropped
    }

    /// Whether the kernel has any page of a chunk.
    fn is_in_memory(&self, index: usize) -> bool {
        let range = self.range(index);
        let mut pages = vec![0_u8; range.len().div_ceil(rustix::param::page_size())];
        // SAFETY: the range is inside the mapping, and there is a byte for each of its pages.
        let has_failed = unsafe {
            let start = self.memory.as_mut_ptr().add(range.start);
            libc::mincore(start.cast(), range.len(), pages.as_mut_ptr().cast()) != 0
        };
        has_failed || pages.iter().any(|page| page & 1 != 0)
    }

    fn chunks(&self) -> Range<usize> {
        0..self.memory.len().div_ceil(CHUNK_BYTES)
    }

    fn range(&self, index: usize) -> Range<usize> {
        index * CHUNK_BYTES..self.memory.len().min((index + 1) * CHUNK_BYTES)
    }
}

fn compare(manifest: &Manifest, index: usize, chunk: &[u8]) -> io::Result<()> {
    manifest.matches(index, chunk).then_some(()).ok_or_else(changed)
}

fn changed() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "a cached file has other bytes than were written to it")
}

#[test]
#[cfg(target_os = "linux")]
fn a_page_that_comes_back_changed_is_noticed_by_whoever_may_have_seen_it() {
    let (table, bytes) =
        (TableId::new(allback_protocol::BankId::FIRST, 0), vec![7; 40 * CHUNK_BYTES + 5]);
    let manifest = Arc::new(Manifest::of(&bytes));
    let (of, at) = ((table, manifest.digest(table)), 20 * CHUNK_BYTES);
    for seen in [Sight::All, Sight::Mapped(Duration::ZERO)] {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&bytes, 0).unwrap();
        let (mut filler, mut adopter) =
            (Witness::new(&file).unwrap(), Witness::new(&file).unwrap());
        filler.check_new(&file, &manifest).unwrap();
        filler.check(&file, of, seen).unwrap();
        // As the kernel does when it drops a page.
        let dont_need = memmap2::UncheckedAdvice::DontNeed;
        // SAFETY: nothing refers to the witness's bytes.
        unsafe { filler.memory.unchecked_advise_range(dont_need, at, 1).unwrap() };
        file.write_all_at(&[8], at as u64).unwrap();
        assert!(filler.check(&file, of, seen).is_err());
        assert!(adopter.check(&file, of, seen).is_err());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_wrong_page_that_has_left_memory_again_is_noticed_however_short_the_run() {
    let (table, bytes) =
        (TableId::new(allback_protocol::BankId::FIRST, 0), vec![7; 8 * CHUNK_BYTES]);
    let manifest = Arc::new(Manifest::of(&bytes));
    let of = (table, manifest.digest(table));
    let file = tempfile::tempfile().unwrap();
    file.write_all_at(&bytes, 0).unwrap();
    let mut witness = Witness::new(&file).unwrap();
    witness.check_new(&file, &manifest).unwrap();
    assert_eq!(witness.dropped(witness.chunks()), []);
    for is_wrong in [false, true] {
        // SAFETY: nothing refers to the witness's bytes.
        unsafe { witness.memory.unchecked_advise(memmap2::UncheckedAdvice::DontNeed).unwrap() };
        file.write_all_at(&[7 + u8::from(is_wrong)], 5 * CHUNK_BYTES as u64).unwrap();
        file.sync_data().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        assert_eq!(witness.check(&file, of, Sight::Mapped(Duration::ZERO)).is_err(), is_wrong);
    }
}
