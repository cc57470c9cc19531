//! One cached copy, from the first chunk that is written to it until it is whole.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::Digest;
use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::files::{self, Aside, Backing, OnDisk};
use super::machine::Room;
use crate::blocking::blocking;
use crate::manifest::{CHUNK_BYTES, Manifest};

/// A copy, which may still be filling. It is not evicted while anyone holds it.
pub(crate) struct Cached {
    pub table: TableId,
    backing: Backing,
    /// Only the node that fills a copy has its manifest, and so only that one can serve it.
    manifest: OnceLock<Arc<Manifest>>,
    progress: watch::Receiver<FillProgress>,
    /// Set once it is whole.
    whole: OnceLock<Whole>,
    /// How many readers want it [locked](super::lock).
    lockers: AtomicUsize,
    /// Last, so that the budget is given back after the memory.
    pub(super) charge: Charge,
}

/// The sole right to write a copy.
pub(crate) struct Filler {
    copy: Arc<Cached>,
    progress: watch::Sender<FillProgress>,
    /// For a copy on disk.
    writer: Option<Arc<Aside<File>>>,
    /// The chunks that are neither written nor in a [`Span`], with the first ones last.
    untaken: Mutex<Vec<Range<usize>>>,
}

/// The sole right to write some chunks of a copy, in order. What is left of it when it is dropped
/// goes back to its filler, so another source can carry on there.
pub(crate) struct Span<'a> {
    filler: &'a Filler,
    chunks: Range<usize>,
}

/// While this lives, a copy on disk is [locked](super::lock) in memory, and has the table's bytes.
pub(super) struct Locked(Arc<Cached>);

/// Why a copy will never be whole.
#[derive(Clone, Debug)]
pub(crate) enum Setback {
    /// Another try may do better.
    Retry(String),
    /// This node cannot reach the copies.
    Stalled(String),
}

/// What a copy counts against.
pub(super) enum Charge {
    Small(#[allow(dead_code, reason = "it counts until it is dropped")] Counted),
    Shared(Arc<Room>),
}

/// Bytes that count against the memory budget for as long as this lives.
#[must_use]
pub struct Counted(Arc<AtomicU64>, u64);

#[derive(Default)]
struct FillProgress {
    /// This prefix is checked, and is never written again.
    bytes: usize,
    /// Where the chunks begin that have been written beyond the prefix.
    ahead: BTreeSet<usize>,
    setback: Option<Setback>,
}

struct Whole {
    digest: Digest,
    was_leased: bool,
    /// Whether its disk has been found to change or withhold it.
    is_spoilt: AtomicBool,
    was_refused_a_lock: AtomicBool,
}

/// A disk that takes longer than this over one chunk is taken to hang.
pub(super) const DISK_PATIENCE: Duration = Duration::from_secs(5);
const PAGES_AT_ONCE_BYTES: usize = 4 << 20;
const PAGE_GETTERS: usize = 2;

impl Cached {
    /// A copy that another process has filled.
    pub(super) fn adopted(room: Arc<Room>, backing: Backing, digest: Digest) -> Arc<Cached> {
        let Filler { copy, .. } = Filler::new(room.table, backing, None, Charge::Shared(room));
        copy.declare_whole(digest);
        copy
    }

    pub fn len(&self) -> u64 {
        self.backing.memory().len() as u64
    }

    pub fn is_whole(&self) -> bool {
        self.whole.get().is_some()
    }

    pub fn is_on_disk(&self) -> bool {
        self.on_disk().is_some()
    }

    /// Whether it is to get no more readers, since it could not be locked or somebody has tried to write to its
    /// file. This never waits for the disk.
    pub fn is_threatened(&self) -> bool {
        self.on_disk().zip(self.whole.get()).is_some_and(|(disk, whole)| {
            whole.was_refused_a_lock.load(Relaxed) || whole.was_leased && !disk.has_lease()
        })
    }

    /// Whether somebody has written to its file, or its disk is known to have failed it.
    pub fn is_damaged(&self) -> bool {
        let whole = self.on_disk().zip(self.whole.get());
        whole.is_some_and(|(disk, whole)| {
            whole.is_spoilt.load(Relaxed) || !disk.has_lease() && disk.check(whole.digest).is_err()
        })
    }

    /// Whether a reader may have seen other bytes than the table's, or none.
    pub(super) fn has_misled(&self) -> bool {
        if let Some((disk, whole)) = self.on_disk().zip(self.whole.get()) {
            disk.try_opening(self.table, &whole.is_spoilt);
        }
        self.is_damaged()
    }

    pub(super) fn has_lockers(&self) -> bool {
        self.lockers.load(SeqCst) > 0
    }

    /// Unlocks a copy on disk, unless a reader wants it locked.
    pub(super) fn unlock(&self) {
        if let Some(disk) = self.on_disk() {
            disk.unlock(|| self.has_lockers());
        }
    }

    /// Appends a `range` of its bytes to `out`, unless it is damaged, and says whether it has. This may read the disk.
    pub fn copy_out(&self, range: Range<usize>, out: &mut Vec<u8>) -> bool {
        let Some((disk, whole)) = self.on_disk().zip(self.whole.get()) else {
            out.extend_from_slice(&self.bytes()[range]);
            return true;
        };
        let (had, len) = (out.len(), range.len());
        disk.copy_out((self.table, whole.digest), range, out, &whole.is_spoilt);
        let is_whole = out.len() == had + len;
        if !is_whole {
            out.truncate(had);
        }
        is_whole
    }

    pub async fn filled(&self) -> Result<(), Setback> {
        self.wait(|_| self.is_whole()).await
    }

    /// Waits until the filler has the manifest. There is none, if another process filled it.
    pub async fn manifest(&self) -> Option<Arc<Manifest>> {
        self.wait(|_| self.manifest.get().is_some()).await.ok()?;
        self.manifest.get().cloned()
    }

    /// Waits for a chunk.
    pub async fn chunk(self: &Arc<Self>, index: usize) -> Option<Bytes> {
        let (manifest, copy) = (self.manifest.get()?.clone(), self.clone());
        let range = manifest.range(index);
        self.wait(|progress| progress.bytes >= range.end).await.ok()?;
        match self.is_on_disk() {
            true => {
                blocking(move || copy.on_disk()?.read(&manifest, index).ok()).await.map(Bytes::from)
            }
            false => Some(Bytes::from_owner(Filled(copy, range.end)).slice(range)),
        }
    }

    /// All its bytes, once it is whole.
    pub fn bytes(&self) -> &[u8] {
        assert!(self.is_whole());
        let memory = self.backing.memory();
        // SAFETY: nobody writes to a whole copy. `files` says what keeps other processes from it.
        unsafe { std::slice::from_raw_parts(memory.as_ptr(), memory.len()) }
    }

    pub(super) fn file(&self) -> Option<&File> {
        self.backing.file()
    }

    pub(super) fn path(&self) -> Option<PathBuf> {
        self.file().map(files::own_path)
    }

    /// Gets the pages of a `range` of a copy in memory. One call costs far less than a fault for each.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    fn populate(&self, range: Range<usize>) {
        #[cfg(target_os = "linux")]
        let _ = (self.backing.memory()).advise_range(
            memmap2::Advice::PopulateWrite,
            range.start,
            range.len(),
        );
    }

    fn on_disk(&self) -> Option<&OnDisk> {
        if let Backing::Disk(disk) = &self.backing { Some(disk) } else { None }
    }

    fn declare_whole(&self, digest: Digest) {
        let was_leased = self.on_disk().is_some_and(OnDisk::has_lease);
        let (is_spoilt, was_refused_a_lock) = Default::default();
        self.whole.get_or_init(|| Whole { digest, was_leased, is_spoilt, was_refused_a_lock });
    }

    async fn wait(&self, mut reached: impl FnMut(&FillProgress) -> bool) -> Result<(), Setback> {
        let mut progress = self.progress.clone();
        if progress.wait_for(&mut reached).await.is_ok() {
            return Ok(());
        }
        let setback = progress.borrow().setback.clone();
        Err(setback.unwrap_or_else(|| Setback::Retry("its fetch was given up".into())))
    }
}

impl Locked {
    /// Locks a whole copy on disk and checks it, unless either fails. This may read the disk.
    pub fn new(copy: &Arc<Cached>, has_memory: &dyn Fn() -> bool) -> Option<Locked> {
        let (disk, whole) = copy.on_disk().zip(copy.whole.get())?;
        // It is counted first, or the lock could be given up just after it was found to be there.
        copy.lockers.fetch_add(1, SeqCst);
        let locked = Locked(copy.clone());
        let is_locked = disk.lock((copy.table, whole.digest), &whole.is_spoilt, has_memory);
        whole.was_refused_a_lock.store(!is_locked, Relaxed);
        is_locked.then_some(locked)
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        self.0.lockers.fetch_sub(1, SeqCst);
    }
}

impl Filler {
    pub(super) fn new(
        table: TableId,
        backing: Backing,
        writer: Option<File>,
        charge: Charge,
    ) -> Self {
        let (sender, progress) = watch::channel(FillProgress::default());
        let (manifest, whole) = Default::default();
        let copy = Arc::new(Cached {
            table,
            backing,
            manifest,
            progress,
            whole,
            lockers: 0.into(),
            charge,
        });
        let chunks = 0..(copy.len() as usize).div_ceil(CHUNK_BYTES);
        let writer = writer.map(|file| Arc::new(Aside::new(file)));
        let untaken = Mutex::new(Vec::from_iter((!chunks.is_empty()).then_some(chunks)));
        Filler { copy, progress: sender, writer, untaken }
    }

    pub fn copy(&self) -> &Arc<Cached> {
        &self.copy
    }

    /// How many chunks have been written.
    pub fn written(&self) -> usize {
        let progress = self.progress.borrow();
        progress.bytes.div_ceil(CHUNK_BYTES) + progress.ahead.len()
    }

    /// Whether it has its manifest and all its chunks.
    pub fn is_full(&self) -> bool {
        self.copy.manifest.get().is_some() && self.progress.borrow().bytes as u64 == self.copy.len()
    }

    /// Takes the first chunks that nobody is writing: at most `most` of them, and perhaps none.
    pub fn take(&self, most: usize) -> Span<'_> {
        let mut untaken = self.untaken.lock();
        let first = untaken.pop().unwrap_or_default();
        let end = first.start + first.len().min(most);
        untaken.extend((end < first.end).then_some(end..first.end));
        Span { filler: self, chunks: first.start..end }
    }

    pub fn is_all_taken(&self) -> bool {
        self.untaken.lock().is_empty()
    }

    pub fn set_manifest(&self, manifest: &Arc<Manifest>) {
        self.copy.manifest.get_or_init(|| manifest.clone());
        self.progress.send_modify(|_| ());
    }

    /// Has other threads get the pages of a large copy in memory ahead of its bytes, since that is half of a
    /// fetch's work. It ends when it is dropped.
    pub async fn get_pages(&self) {
        let len = self.copy.len() as usize;
        let starts = (PAGES_AT_ONCE_BYTES..len).step_by(PAGES_AT_ONCE_BYTES);
        let starts = starts.filter(|_| !self.copy.is_on_disk());
        let get = |start| {
            let copy = self.copy.clone();
            blocking(move || copy.populate(start..len.min(start + PAGES_AT_ONCE_BYTES)))
        };
        stream::iter(starts).for_each_concurrent(PAGE_GETTERS, get).await
    }

    /// Lets readers have it.
    pub async fn finish(&mut self) -> io::Result<()> {
        if let Some(writer) = self.writer.take() {
            drop(writer);
            let (copy, (manifest, digest)) = (self.copy.clone(), self.contents());
            // It is read once more, from the disk itself if it is larger than memory.
            let patience = DISK_PATIENCE + Duration::from_secs(copy.len() / 10_000_000);
            let guard = move || copy.on_disk().map_or(Ok(()), |it| it.guard(&manifest, digest));
            on_disk(patience, guard).await?;
        }
        self.publish();
        Ok(())
    }

    pub fn abandon(self, setback: Setback) {
        self.progress.send_modify(|progress| progress.setback = Some(setback));
    }

    /// Writes all the chunks of a copy in memory, and lets readers have it.
    pub(super) fn fill_at_once<'a>(
        &mut self,
        manifest: &Arc<Manifest>,
        chunks: impl Iterator<Item = &'a [u8]>,
    ) {
        self.set_manifest(manifest);
        let mut span = self.take(usize::MAX);
        chunks.for_each(|chunk| span.append_in_memory(chunk));
        drop(span);
        self.publish();
    }

    fn publish(&mut self) {
        let (backing, (_, digest)) = (&self.copy.backing, self.contents());
        let memory = backing.memory();
        assert_eq!(self.progress.borrow().bytes, memory.len());
        // A second line of defence, for readers in other languages: the copy is sound without it.
        // SAFETY: this is our own mapping, and its only writer ends here.
        let _ = unsafe {
            let read_only = rustix::mm::MprotectFlags::READ;
            rustix::mm::mprotect(memory.as_mut_ptr().cast(), memory.len(), read_only)
        };
        if let Backing::Sealed(_, file) = backing {
            // Without its stamp it is only of no use to other processes.
            let _ = files::stamp(file, digest);
        }
        self.copy.declare_whole(digest);
        self.progress.send_modify(|_| ());
    }

    fn contents(&self) -> (Arc<Manifest>, Digest) {
        let manifest = self.copy.manifest.get().expect("its chunks were checked against one");
        (manifest.clone(), manifest.digest(self.copy.table))
    }
}

impl Span<'_> {
    /// The table's chunks that it has yet to be given.
    pub fn chunks(&self) -> Range<usize> {
        self.chunks.clone()
    }

    /// Writes its next chunk, which has been checked. Only a copy on disk can fail.
    pub async fn append(&mut self, chunk: Bytes) -> io::Result<()> {
        let Some(writer) = self.filler.writer.clone() else {
            self.append_in_memory(&chunk);
            return Ok(());
        };
        let start = self.offset() as u64;
        on_disk(DISK_PATIENCE, move || writer.write_all_at(&chunk, start)).await?;
        self.advance();
        Ok(())
    }

    fn append_in_memory(&mut self, chunk: &[u8]) {
        let (copy, start) = (&self.filler.copy, self.offset());
        let memory = copy.backing.memory();
        assert!(!copy.is_on_disk() && !self.chunks.is_empty());
        assert_eq!(chunk.len(), CHUNK_BYTES.min(memory.len() - start));
        copy.populate(start..start + chunk.len());
        // SAFETY: the range is inside the mapping and past the prefix that others may read, and
        // each chunk is in one span at a time.
        unsafe { memory.as_mut_ptr().add(start).copy_from(chunk.as_ptr(), chunk.len()) };
        self.advance();
    }

    fn offset(&self) -> usize {
        self.chunks.start * CHUNK_BYTES
    }

    fn advance(&mut self) {
        let (written, len) = (self.offset(), self.filler.copy.len() as usize);
        self.chunks.start += 1;
        self.filler.progress.send_if_modified(|FillProgress { bytes, ahead, .. }| {
            if written != *bytes {
                ahead.insert(written);
                return false;
            }
            *bytes = len.min(written + CHUNK_BYTES);
            while ahead.remove(bytes) {
                *bytes = len.min(*bytes + CHUNK_BYTES);
            }
            true
        });
    }
}

impl Drop for Span<'_> {
    fn drop(&mut self) {
        if !self.chunks.is_empty() {
            let mut untaken = self.filler.untaken.lock();
            let at = untaken.partition_point(|later| later.start > self.chunks.start);
            untaken.insert(at, self.chunks());
        }
    }
}

/// Does `work` on the blocking pool, but does not wait for a disk that hangs.
pub(super) async fn on_disk<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let hangs = |_| io::Error::new(ErrorKind::TimedOut, "the disk does not answer");
    timeout(patience, blocking(work)).await.map_err(hangs)?
}

impl Counted {
    pub(super) fn new(total: &Arc<AtomicU64>, bytes: u64) -> Counted {
        total.fetch_add(bytes, Relaxed);
        Counted(total.clone(), bytes)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// The first so many bytes of a copy in memory, which have been filled.
struct Filled(Arc<Cached>, usize);

impl AsRef<[u8]> for Filled {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the filler has published this prefix, and never writes to it again.
        unsafe { std::slice::from_raw_parts(self.0.backing.memory().as_ptr(), self.1) }
    }
}
