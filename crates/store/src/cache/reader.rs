//! What one reader, such as a task, has mapped.

use std::fmt;
use std::fs::File;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use allback_protocol::JobId;
use allback_protocol::tables::Access;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::copy::{Cached, Charge, Locked};
use super::index::uptime;
use super::lock::Locks;
use super::machine::Uptime;

/// A table's bytes, read-only and page-aligned, shared by every reader on this machine.
///
/// They stay valid for as long as this does, even after a free or a fence, and take up room in the
/// cache until then.
#[derive(Clone)]
pub struct Mapped(Arc<Hold>);

/// Remembers what one run of a task has mapped, so that it never waits for room that it holds itself.
#[derive(Default)]
pub struct Reader {
    job: Option<JobId>,
    /// When it first mapped something. When room is short, the oldest reader goes first.
    since: Option<Uptime>,
    holds: Vec<Weak<Hold>>,
    largest: Option<Access>,
}

/// What a reader has in hand when it asks for more.
#[derive(Clone, Copy, Default)]
pub(crate) struct InHand {
    pub bytes: u64,
    /// When it began, if it holds anything.
    pub since: Option<Uptime>,
}

struct Hold {
    copy: Arc<Cached>,
    /// For a copy on disk, since no other can be damaged: who watches it, and by which number.
    watch: Option<(Arc<Watch>, u64)>,
    _locked: Option<Locked>,
}

/// A node's mappings of copies on disk, whose files a lock does not keep from being written. A run may read one that
/// another has made, and may keep what it has read for another. So once one has misled anybody, no run of the node
/// can be believed.
#[derive(Default)]
pub(crate) struct Watch {
    mappings: Mutex<FxHashMap<u64, Watched>>,
    /// How many there are, and ever were.
    count: AtomicUsize,
    made: AtomicU64,
    /// Whether runs may hand each other mappings even while they last.
    are_all_shared: AtomicBool,
    has_misled: AtomicBool,
    /// There are none if the disk is trusted.
    locks: Option<Arc<Locks>>,
}

struct Watched {
    copy: Arc<Cached>,
    has_outlived_its_run: bool,
}

impl Watch {
    pub(super) fn new(locks: Option<Arc<Locks>>) -> Watch {
        Watch { locks, ..Watch::default() }
    }

    /// Keeps its locks from taking memory that is needed.
    pub async fn tend_locks(&self) {
        if let Some(locks) = self.locks.clone() {
            locks.tend().await
        }
    }

    pub fn share_all(&self) {
        if !self.are_all_shared.load(Relaxed) {
            self.are_all_shared.store(true, Relaxed);
        }
    }

    #[inline]
    pub fn has_misled(&self) -> bool {
        self.has_misled.load(SeqCst)
    }

    /// Checks all that `reader` may have read, through its own mappings or through those of others.
    #[inline]
    pub fn check(&self, reader: &Reader) {
        if self.count.load(SeqCst) > 0 {
            self.check_mappings(reader);
        }
    }

    #[cold]
    fn check_mappings(&self, reader: &Reader) {
        let own = Vec::from_iter(reader.holds.iter().filter_map(Weak::upgrade));
        let are_all_shared = self.are_all_shared.load(Relaxed);
        let mut mappings = self.mappings.lock();
        for (_, number) in own.iter().filter_map(|hold| hold.watch.as_ref()) {
            mappings.get_mut(number).expect("its hold is alive").has_outlived_its_run = true;
        }
        let due = mappings.values().filter(|it| are_all_shared || it.has_outlived_its_run);
        let due = FxHashMap::from_iter(due.map(|it| (Arc::as_ptr(&it.copy), it.copy.clone())));
        drop(mappings);
        due.values().for_each(|copy| self.check_copy(copy));
    }

    fn check_copy(&self, copy: &Cached) {
        if copy.has_misled() {
            self.has_misled.store(true, SeqCst);
        }
    }

    fn add(self: &Arc<Self>, copy: Arc<Cached>, has_outlived_its_run: bool) -> (Arc<Watch>, u64) {
        let number = self.made.fetch_add(1, Relaxed);
        self.mappings.lock().insert(number, Watched { copy, has_outlived_its_run });
        self.count.fetch_add(1, SeqCst);
        (self.clone(), number)
    }
}

/// A copy on disk that another process has mapped. It does not keep that copy in the cache.
#[doc(hidden)]
#[derive(Clone)]
pub struct Lent {
    /// Of the copy's file.
    pub inode: u64,
    copy: Weak<Cached>,
    watch: Arc<Watch>,
}

impl Lent {
    /// Has the copy locked in memory and checked for every run, while the result lives. Once it has left the cache,
    /// nothing can tell whether its file is changed.
    pub fn watch(&self) -> Option<Mapped> {
        Hold::new(self.copy.upgrade()?, &self.watch, true).map(Mapped)
    }
}

impl Mapped {
    /// For a copy on disk: what to remember, if another process may keep a mapping of its [file](Mapped::path).
    #[doc(hidden)]
    pub fn lent(&self) -> Option<Lent> {
        let (Hold { copy, watch, .. }, inode) =
            (&*self.0, |file: &File| Some(file.metadata().ok()?.ino()));
        let watch = watch.as_ref()?.0.clone();
        Some(Lent { inode: inode(copy.file()?)?, copy: Arc::downgrade(copy), watch })
    }

    /// A read-only file of these very bytes, for this user's other processes to map for as long as
    /// this lives. A small table has one only under [`Options::as_files`](crate::Options::as_files),
    /// and no table has one that was fetched while the process was short of descriptors.
    pub fn path(&self) -> Option<PathBuf> {
        self.0.copy.path()
    }
}

impl Reader {
    /// Says for which job it reads. A machine's transfers are shared evenly between jobs.
    pub fn set_job(&mut self, job: JobId) {
        self.job = Some(job);
    }

    /// Whether it has mapped anything since it was made or cleared.
    #[inline]
    pub fn has_mapped(&self) -> bool {
        self.since.is_some()
    }

    /// The largest table that it has mapped, or has read and its machine could keep.
    pub fn largest(&self) -> Option<Access> {
        self.largest
    }

    /// Whether anything that it has mapped is still mapped.
    pub fn holds_any(&self) -> bool {
        self.holds.iter().any(|hold| hold.strong_count() > 0)
    }

    /// Makes it another reader.
    #[inline]
    pub fn clear(&mut self) {
        if self.largest.take().is_some() {
            self.holds.clear();
            self.since = None;
        }
    }

    pub(crate) fn note(&mut self, access: Access) {
        let rank = |access: Access| (access.len, access.is_mapped);
        if self.largest.is_none_or(|largest| rank(largest) < rank(access)) {
            self.largest = Some(access);
        }
    }

    /// Whether anything that it has mapped takes room that the machine's workers share.
    pub(crate) fn holds_shared(&self) -> bool {
        let mut holds = self.holds.iter().filter_map(Weak::upgrade);
        holds.any(|hold| matches!(hold.copy.charge, Charge::Shared(_)))
    }

    pub(crate) fn job(&self) -> Option<JobId> {
        self.job
    }

    /// Maps a copy, unless that turns out to be damaged. This may read the disk.
    pub(crate) fn hold(&mut self, copy: Arc<Cached>, watch: &Arc<Watch>) -> Option<Mapped> {
        let hold = Hold::new(copy, watch, false)?;
        self.note(Access { table: hold.copy.table, len: hold.copy.len(), is_mapped: true });
        if self.holds.len() == self.holds.capacity() {
            self.holds.retain(|hold| hold.strong_count() > 0);
            self.holds.reserve(self.holds.len());
        }
        self.holds.push(Arc::downgrade(&hold));
        self.since.get_or_insert_with(uptime);
        Some(Mapped(hold))
    }

    pub(crate) fn in_hand(&self) -> InHand {
        let holds = self.holds.iter().filter_map(Weak::upgrade);
        let lens: FxHashMap<_, _> = holds.map(|hold| (hold.copy.table, hold.copy.len())).collect();
        InHand { bytes: lens.values().sum(), since: self.since.filter(|_| !lens.is_empty()) }
    }
}

impl Hold {
    fn new(copy: Arc<Cached>, watch: &Arc<Watch>, has_outlived_its_run: bool) -> Option<Arc<Hold>> {
        let _locked = match &watch.locks {
            Some(locks) if copy.is_on_disk() => Some(locks.lock(&copy)?),
            _ => None,
        };
        if copy.is_damaged() {
            return None;
        }
        let watch = copy.is_on_disk().then(|| watch.add(copy.clone(), has_outlived_its_run));
        Some(Arc::new(Hold { copy, watch, _locked }))
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Some((watch, number)) = &self.watch {
            // It is watched until the verdict is in, since another run may end meanwhile.
            watch.check_copy(&self.copy);
            watch.mappings.lock().remove(number);
            watch.count.fetch_sub(1, SeqCst);
        }
    }
}

impl Deref for Mapped {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.copy.bytes()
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
