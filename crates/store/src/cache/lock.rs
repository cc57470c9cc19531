//! Keeps the pages of a copy on disk in memory while it is mapped.
//!
//! A page that the kernel drops is read from the disk again when it is next touched, and nothing can check it
//! before its reader sees it. So a copy is locked first and checked then. Every process that maps its file,
//! such as a prover, gets those very pages.
//!
//! A lock is never given up under a reader, and a copy that cannot be locked is not mapped. Its readers get one
//! in memory instead, within the budget.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::mm::{MlockFlags, mlock_with};
use rustix::process::Resource::Memlock;
use rustix::process::{Rlimit, getrlimit, setrlimit};
use tokio::sync::Notify;

use super::copy::{Cached, Locked};
use super::index::uptime;
use super::machine::Uptime;
use super::spare;
use crate::blocking::blocking;

/// A node's copies that may be locked.
pub(super) struct Locks {
    /// By their addresses, each with when it was last seen to have a reader.
    copies: Mutex<FxHashMap<usize, (Weak<Cached>, Uptime)>>,
    added: Notify,
    refused_at: Mutex<Option<Uptime>>,
    /// Says how much more the machine can afford to have locked.
    left: fn() -> u64,
}

/// Other workers may be locking too, so it looks again what is left after each so many bytes.
const STEP_BYTES: usize = 16 << 20;
/// In bytes a second. It looks what is left before tasks could have taken that at this rate.
const FASTEST_GROWTH: f64 = 10e9;
const SHORTEST_NAP: Duration = Duration::from_millis(5);
const LONGEST_NAP: Duration = Duration::from_millis(500);
/// For so long after a refusal, readers get no new copy on disk. It is longer than a reader waits for room,
/// or one that holds other tables would try again for ever and never give those up.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(3);

impl Default for Locks {
    fn default() -> Locks {
        let (copies, added, refused_at) = Default::default();
        Locks { copies, added, refused_at, left: spare::memory_to_lock }
    }
}

impl Locks {
    /// Locks a `copy` on disk and checks it, unless either fails. This may read the disk.
    pub fn lock(&self, copy: &Arc<Cached>) -> Option<Locked> {
        let has_memory = || {
            (self.left)() > 0 || {
                self.unlock_idle(true);
                (self.left)() > 0
            }
        };
        let Some(locked) = Locked::new(copy, &has_memory) else {
            if !copy.is_damaged() {
                *self.refused_at.lock() = Some(uptime());
            }
            return None;
        };
        let entry = (Arc::downgrade(copy), uptime());
        if self.copies.lock().insert(Arc::as_ptr(copy).addr(), entry).is_none() {
            self.added.notify_one();
        }
        Some(locked)
    }

    pub fn was_refused_lately(&self) -> bool {
        self.refused_at.lock().is_some_and(|at| uptime() < at + PAUSE_AFTER_REFUSAL)
    }

    /// Whether a new copy of `len` bytes is likely to get its lock.
    pub fn has_room(&self, len: u64) -> bool {
        !self.was_refused_lately() && len <= (self.left)()
    }

    /// Unlocks the copies that have no reader: after a while, or as soon as memory is short.
    pub async fn tend(self: Arc<Self>) {
        loop {
            if self.copies.lock().is_empty() {
                self.added.notified().await;
            }
            let locks = self.clone();
            let look = move || {
                let left = (locks.left)();
                locks.unlock_idle(left == 0);
                Duration::from_secs_f64(left as f64 / FASTEST_GROWTH)
            };
            tokio::time::sleep(blocking(look).await.clamp(SHORTEST_NAP, LONGEST_NAP)).await;
        }
    }

    fn unlock_idle(&self, is_short: bool) {
        let (now, mut due) = (uptime(), Vec::new());
        self.copies.lock().retain(|_, (copy, read_at)| {
            let Some(copy) = copy.upgrade() else { return false };
            if copy.has_lockers() {
                *read_at = now;
            } else if is_short || now > *read_at + linger(copy.len()) {
                due.push(copy);
                return false;
            }
            true
        });
        // That takes time for each page, during which others must be able to map.
        due.iter().for_each(|copy| copy.unlock());
    }
}

/// How long a copy stays locked without a reader. To lock it again means to hash all of it, which takes a few
/// hundredths of this.
fn linger(len: u64) -> Duration {
    Duration::from_secs((1 + len / 50_000_000).min(30))
}

/// Raises this process's limit on locked memory as far as it may go, and gives how many bytes of copies it may lock.
pub(super) fn allow_much() -> u64 {
    let maximum = getrlimit(Memlock).maximum;
    let _ = setrlimit(Memlock, Rlimit { current: maximum, maximum });
    // Only the kernel knows whether the limit binds this process: root in a user namespace has the capability
    // that lifts it, to no effect.
    let may_lock = |len: u64| {
        let memory = MmapOptions::new().len(len as usize).no_reserve_swap().map_anon();
        // SAFETY: the range is that of the mapping. Its pages are never touched, so they take no memory.
        memory.is_ok_and(|mut it| unsafe {
            mlock_with(it.as_mut_ptr().cast(), it.len(), MlockFlags::ONFAULT).is_ok()
        })
    };
    match getrlimit(Memlock).current {
        _ if !may_lock(1) => 0,
        // The kernel counts whole pages.
        Some(limit) if !may_lock(limit + 1) => limit - limit / 16,
        _ => u64::MAX,
    }
}

/// Reads all of `memory` in and locks it, for as long as that is allowed and the machine `has_memory`.
/// It fails if the disk withholds a page.
pub(super) fn lock(memory: &MmapRaw, has_memory: &dyn Fn() -> bool) -> io::Result<bool> {
    for at in (0..memory.len()).step_by(STEP_BYTES) {
        let len = STEP_BYTES.min(memory.len() - at);
        read_in(memory, at, len)?;
        // SAFETY: the range is inside the mapping.
        if !has_memory() || unsafe { libc::mlock(memory.as_ptr().add(at).cast(), len) } != 0 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// `mlock` would do this too, but it tries a page that cannot be read again for ever.
fn read_in(memory: &MmapRaw, at: usize, len: usize) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if let Err(error) = memory.advise_range(memmap2::Advice::PopulateRead, at, len)
        && error.raw_os_error() == Some(libc::EFAULT)
    {
        return Err(io::Error::other("a page of it cannot be read"));
    }
    Ok(())
}

pub(super) fn unlock(memory: &MmapRaw) {
    // Its pages are only free to go then, so a failure harms no reader.
    _ = memory.unlock();
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_lock_is_given_up_only_when_it_has_no_reader_and_a_copy_without_one_is_not_mapped() {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::SeqCst;

    use crate::manifest::{CHUNK_BYTES, Manifest};

    static LEFT: AtomicU64 = AtomicU64::new(1);
    let (folder, bytes) = (tempfile::tempdir().unwrap(), [7; CHUNK_BYTES]);
    let cache_dir = Some(folder.path().into());
    let options = crate::Options { memory_budget: 0, cache_dir, ..Default::default() };
    let cache = super::Cache::new(&options, crate::Role::Disk).unwrap();
    let mut filler = super::claim_now(&cache, 0, bytes.len() as u64).await.unwrap();
    let copy = filler.copy().clone();
    filler.set_manifest(&Manifest::of(&bytes).into());
    filler.take(1).append(bytes.to_vec().into()).await.unwrap();
    filler.finish().await.unwrap();
    // The kernel refuses this for pages that are locked.
    // SAFETY: the pages of a shared mapping come back when they are touched.
    let is_locked =
        || unsafe { libc::madvise(copy.bytes().as_ptr() as _, 1, libc::MADV_DONTNEED) } != 0;
    let is_given_up = async || {
        while is_locked() {
            tokio::time::sleep(SHORTEST_NAP).await;
        }
    };
    let locks = Arc::new(Locks { left: || LEFT.load(SeqCst), ..Locks::default() });
    tokio::spawn(locks.clone().tend());
    for left in [1, 0] {
        let locked = locks.lock(&copy).unwrap();
        LEFT.store(left, SeqCst);
        locks.unlock_idle(true);
        copy.unlock();
        assert!(is_locked());
        drop(locked);
        tokio::time::timeout(Duration::from_secs(30), is_given_up()).await.unwrap();
    }
    assert!(locks.lock(&copy).is_none() && !is_locked());
    assert!(cache.get(copy.table).is_none() && locks.was_refused_lately());
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn an_idle_copy_in_memory_makes_way_for_a_lock() {
    use super::{Claim, InHand, Need, Wanted};

    let (folder, bytes) = (tempfile::tempdir().unwrap(), vec![7; 4 << 20]);
    let (cache_dir, cache_name) = (Some(folder.path().into()), Some(fastrand::u64(..).to_string()));
    let options =
        crate::Options { memory_budget: 32 << 20, cache_dir, cache_name, ..Default::default() };
    let mut cache = super::Cache::new(&options, crate::Role::Disk).unwrap();
    cache.locks = Some(Arc::new(Locks { left: || 0, ..Locks::default() }));
    cache.budget.disk = 1 << 30;
    let mut filler = super::claim_now(&cache, 0, bytes.len() as u64).await.unwrap();
    let (idle, manifest) = (filler.copy().table, Arc::new(crate::manifest::Manifest::of(&bytes)));
    filler.set_manifest(&manifest);
    for chunk in bytes.chunks(crate::manifest::CHUNK_BYTES) {
        filler.take(1).append(chunk.to_vec().into()).await.unwrap();
    }
    let outcome = filler.finish().await;
    assert!(outcome.is_ok());
    cache.settle(filler, Ok(())).await;
    assert_eq!(cache.tables(), [idle]);

    let table = allback_protocol::TableId::new(idle.home(), 1);
    let wanted = Wanted { table, len: 64 << 20, job: None };
    let claim = cache.claim(wanted, manifest.digest(table), InHand::default(), Need::Now).await;
    assert!(matches!(claim, Claim::NoRoom(_)));
    assert_eq!(cache.tables(), []);
}
