//! The one copy of each table that a node has in memory.
//!
//! Even a table on the node's own disk is read into memory of its own, and checked on the way.
//! Mapping the file would let later damage reach readers unchecked, or kill them with `SIGBUS`.

use std::ops::{Deref, Range};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use allback_protocol::TableId;
use bytes::Bytes;
use lru::LruCache;
use memmap2::{MmapMut, MmapRaw};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::watch;

use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::memory_file::MemoryFile;

/// A table's bytes, read-only and page-aligned, shared by every reader on this node.
///
/// They stay valid for as long as this does, even after a free or a fence, and count against the
/// node's memory budget until then.
#[derive(Clone)]
pub struct Mapped(Arc<Cached>);

pub(crate) struct Cache {
    pub budget: u64,
    pub peak_bytes: AtomicU64,
    /// Includes copies that have left the cache and are still mapped.
    pub used_bytes: Arc<AtomicU64>,
    as_files: bool,
    copies: Mutex<LruCache<TableId, Arc<Cached>, FxBuildHasher>>,
}

/// A copy in memory, which may still be filling. It is not evicted while anyone holds it.
pub(crate) struct Cached {
    memory: MmapRaw,
    file: Option<MemoryFile>,
    manifest: OnceLock<Arc<Manifest>>,
    progress: watch::Receiver<Progress>,
    /// Last, so that the budget is given back after the memory.
    _charge: Charge,
}

/// What a node that wants a table has to do.
pub(crate) enum Claim<'a> {
    /// Wait for this copy, which is whole or being filled.
    Wait(Arc<Cached>),
    /// Fill a new copy.
    Fill(Filler<'a>),
}

/// The sole right to write a copy. Dropping it early abandons the copy.
pub(crate) struct Filler<'a> {
    cache: &'a Cache,
    table: TableId,
    copy: Arc<Cached>,
    progress: watch::Sender<Progress>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// This prefix is checked, and is never written again.
    bytes: usize,
    whole: bool,
}

struct Charge(Arc<AtomicU64>, u64);

/// Each copy is a mapping, and Linux allows a process 65,530 by default.
const MAX_COPIES: usize = 16_384;

impl Mapped {
    /// A read-only file of these very bytes, for this user's other processes to map for as long as
    /// this lives. There is one only under [`Options::as_files`](crate::Options::as_files).
    pub fn path(&self) -> Option<PathBuf> {
        self.0.file.as_ref().map(MemoryFile::path)
    }
}

impl Cache {
    pub fn new(budget: u64, as_files: bool) -> Cache {
        let copies = Mutex::new(LruCache::unbounded_with_hasher(FxBuildHasher));
        Cache { budget, peak_bytes: 0.into(), used_bytes: Arc::default(), as_files, copies }
    }

    pub fn get(&self, table: TableId) -> Option<Arc<Cached>> {
        self.copies.lock().get(&table).cloned()
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.copies.lock().iter().map(|(&table, _)| table).collect()
    }

    pub fn remove(&self, table: TableId) -> Option<Arc<Cached>> {
        self.copies.lock().pop(&table)
    }

    /// Finds a table's copy or makes room for one, unless too much is in use.
    ///
    /// Only the store's own thread calls this, so nobody else can take the room meanwhile.
    pub fn claim(&self, table: TableId, len: u64) -> io::Result<Claim<'_>> {
        if let Some(copy) = self.get(table) {
            return Ok(Claim::Wait(copy));
        }
        drop(self.evict(len)?);
        let (memory, file) = if self.as_files {
            MemoryFile::create(table, len).map(|(memory, file)| (memory, Some(file)))?
        } else {
            (MmapRaw::from(MmapMut::map_anon(len as usize)?), None)
        };
        #[cfg(target_os = "linux")]
        if len >= 4 << 20 {
            let _ = memory.advise(memmap2::Advice::HugePage);
        }
        self.peak_bytes.fetch_max(self.used_bytes.fetch_add(len, Relaxed) + len, Relaxed);
        let _charge = Charge(self.used_bytes.clone(), len);
        let (progress, watcher) = watch::channel(Progress::default());
        let copy = Arc::new(Cached {
            memory,
            file,
            manifest: OnceLock::new(),
            progress: watcher,
            _charge,
        });
        self.copies.lock().put(table, copy.clone());
        Ok(Claim::Fill(Filler { cache: self, table, copy, progress }))
    }

    /// Takes out the idle copies that were used longest ago, to be unmapped once the lock is released.
    fn evict(&self, wanted: u64) -> io::Result<Vec<Arc<Cached>>> {
        let mut copies = self.copies.lock();
        let mut excess = (self.used_bytes.load(Relaxed) + wanted).saturating_sub(self.budget);
        let mut victims = Vec::new();
        for (&table, copy) in copies.iter().rev().filter(|(_, copy)| Arc::strong_count(copy) == 1) {
            if excess == 0 && copies.len() - victims.len() < MAX_COPIES {
                break;
            }
            excess = excess.saturating_sub(copy.len());
            victims.push(table);
        }
        if excess > 0 {
            return Err(io::Error::other("tables in use fill this node's memory budget"));
        }
        Ok(victims.iter().filter_map(|table| copies.pop(table)).collect())
    }
}

impl Cached {
    pub fn len(&self) -> u64 {
        self.memory.len() as u64
    }

    pub fn try_map(self: Arc<Self>) -> Option<Mapped> {
        let whole = self.progress.borrow().whole;
        whole.then(|| Mapped(self))
    }

    /// Waits until it is whole. This and the other waits give `None` if it is abandoned first.
    pub async fn map(self: Arc<Self>) -> Option<Mapped> {
        self.wait(|progress| progress.whole).await?;
        Some(Mapped(self))
    }

    pub async fn manifest(&self) -> Option<Arc<Manifest>> {
        self.wait(|_| self.manifest.get().is_some()).await?;
        self.manifest.get().cloned()
    }

    pub async fn chunk(self: &Arc<Self>, range: Range<usize>) -> Option<Bytes> {
        self.wait(|progress| progress.bytes >= range.end).await?;
        Some(Bytes::from_owner(Prefix(self.clone(), range.end)).slice(range))
    }

    async fn wait(&self, reached: impl FnMut(&Progress) -> bool) -> Option<()> {
        self.progress.clone().wait_for(reached).await.ok().map(drop)
    }
}

impl Filler<'_> {
    pub fn len(&self) -> u64 {
        self.copy.len()
    }

    /// The chunk to append next.
    pub fn next_chunk(&self) -> usize {
        self.progress.borrow().bytes.div_ceil(CHUNK_BYTES)
    }

    pub fn set_manifest(&self, manifest: &Arc<Manifest>) {
        self.copy.manifest.get_or_init(|| manifest.clone());
        self.progress.send_modify(|_| ());
    }

    /// Appends a chunk that has been checked.
    pub fn append(&mut self, chunk: &[u8]) {
        let (memory, start) = (&self.copy.memory, self.progress.borrow().bytes);
        assert!(start + chunk.len() <= memory.len());
        // SAFETY: the range is inside the mapping and past the prefix that others may read, and
        // there is one filler for each copy.
        unsafe { memory.as_mut_ptr().add(start).copy_from(chunk.as_ptr(), chunk.len()) };
        self.progress.send_modify(|progress| progress.bytes += chunk.len());
    }

    pub fn finish(self) -> Mapped {
        let memory = &self.copy.memory;
        assert_eq!(self.progress.borrow().bytes, memory.len());
        // A second line of defence, for readers in other languages: the copy is sound without it.
        // SAFETY: this is our own mapping, and its only writer ends here.
        let _ = unsafe {
            let read_only = rustix::mm::MprotectFlags::READ;
            rustix::mm::mprotect(memory.as_mut_ptr().cast(), memory.len(), read_only)
        };
        self.progress.send_modify(|progress| progress.whole = true);
        Mapped(self.copy.clone())
    }
}

impl Drop for Filler<'_> {
    fn drop(&mut self) {
        let mut copies = self.cache.copies.lock();
        let ours = copies.peek(&self.table).is_some_and(|copy| Arc::ptr_eq(copy, &self.copy));
        if ours && !self.progress.borrow().whole {
            copies.pop(&self.table);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// The first so many bytes of a copy, which have been filled.
struct Prefix(Arc<Cached>, usize);

impl AsRef<[u8]> for Prefix {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the filler has published this prefix, and never writes to it again.
        unsafe { std::slice::from_raw_parts(self.0.memory.as_ptr(), self.1) }
    }
}

impl Deref for Mapped {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: a `Mapped` is made only of a whole copy, which nobody writes to any more.
        unsafe { std::slice::from_raw_parts(self.0.memory.as_ptr(), self.0.memory.len()) }
    }
}

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for Mapped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Mapped({} bytes)", self.len())
    }
}
