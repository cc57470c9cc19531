//! What one reader, such as a task, has mapped.

use std::fmt;
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use allback_protocol::JobId;
use allback_protocol::tables::Access;
use rustc_hash::FxHashMap;

use super::copy::Cached;
use super::index::uptime;
use super::machine::Uptime;
use super::witness::Sight;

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
    /// Made when it first maps a copy on disk, since no other can be damaged.
    saw_damage: Option<Arc<AtomicBool>>,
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
    /// For a copy on disk: its reader's flag, and since when it has been mapped.
    watch: Option<(Arc<AtomicBool>, Uptime)>,
}

impl Mapped {
    /// A read-only file of these very bytes, for this user's other processes to map for as long as
    /// this lives. A small table has one only under [`Options::as_files`](crate::Options::as_files).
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

    /// Whether a file was changed while it had it mapped. Nothing that it made may count then.
    #[inline]
    pub fn saw_damage(&self) -> bool {
        self.saw_damage.as_ref().is_some_and(|saw_damage| {
            let mut holds = self.holds.iter().filter_map(Weak::upgrade);
            holds.any(|hold| hold.has_misled()) || saw_damage.load(Relaxed)
        })
    }

    /// Makes it another reader.
    #[inline]
    pub fn clear(&mut self) {
        if self.largest.take().is_some() {
            self.holds.clear();
            (self.since, self.saw_damage) = (None, None);
        }
    }

    pub(crate) fn note(&mut self, access: Access) {
        let rank = |access: Access| (access.len, access.is_mapped);
        if self.largest.is_none_or(|largest| rank(largest) < rank(access)) {
            self.largest = Some(access);
        }
    }

    pub(crate) fn job(&self) -> Option<JobId> {
        self.job
    }

    pub(crate) fn hold(&mut self, copy: Arc<Cached>) -> Mapped {
        let watch =
            copy.is_on_disk().then(|| (self.saw_damage.get_or_insert_default().clone(), uptime()));
        self.note(Access { table: copy.table, len: copy.len(), is_mapped: true });
        let hold = Arc::new(Hold { copy, watch });
        if self.holds.len() == self.holds.capacity() {
            self.holds.retain(|hold| hold.strong_count() > 0);
            self.holds.reserve(self.holds.len());
        }
        self.holds.push(Arc::downgrade(&hold));
        self.since.get_or_insert_with(uptime);
        Mapped(hold)
    }

    pub(crate) fn in_hand(&self) -> InHand {
        let holds = self.holds.iter().filter_map(Weak::upgrade);
        let lens: FxHashMap<_, _> = holds.map(|hold| (hold.copy.table, hold.copy.len())).collect();
        InHand { bytes: lens.values().sum(), since: self.since.filter(|_| !lens.is_empty()) }
    }
}

impl Hold {
    fn has_misled(&self) -> bool {
        self.watch
            .as_ref()
            .is_some_and(|(_, since)| self.copy.has_misled(Sight::Mapped(uptime() - *since)))
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Some((saw_damage, _)) = self.watch.as_ref().filter(|_| self.has_misled()) {
            saw_damage.store(true, Relaxed);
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
