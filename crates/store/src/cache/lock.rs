//! Keeps the pages of a copy on disk in memory while it is mapped.
//!
//! A page that the kernel drops is read from the disk again when it is next touched, and nothing can check it
//! before its reader sees it. So a copy is locked first and checked then. Every process that maps its file,
//! such as a prover, gets those very pages.
//!
//! Those pages are beyond the budget, so tasks may need their memory. Every lock is given up once that runs short.

use std::io;
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use memmap2::MmapRaw;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::Resource::Memlock;
use rustix::process::{Rlimit, getrlimit, setrlimit};
use tokio::sync::Notify;

use super::copy::{Cached, Locked};
use super::spare;
use crate::blocking::blocking;

/// A node's copies that may be locked.
#[derive(Default)]
pub(super) struct Locks {
    /// By their addresses.
    copies: Mutex<FxHashMap<usize, Weak<Cached>>>,
    added: Notify,
}

/// Other workers may be locking too, so it looks again what is left after each so many bytes.
const STEP_BYTES: usize = 16 << 20;
/// In bytes a second. It looks what is left before tasks could have taken that at this rate.
const FASTEST_GROWTH: f64 = 10e9;
const SHORTEST_NAP: Duration = Duration::from_millis(5);
const LONGEST_NAP: Duration = Duration::from_millis(500);

impl Locks {
    /// Locks a `copy` on disk, if it can, and then checks it. This may read the disk.
    pub fn lock(&self, copy: &Arc<Cached>) -> Option<Locked> {
        let (locked, address) = (Locked::new(copy)?, Arc::as_ptr(copy).addr());
        if self.copies.lock().insert(address, Arc::downgrade(copy)).is_none() {
            self.unlock(false);
            self.added.notify_one();
        }
        copy.lock().then_some(locked)
    }

    /// Unlocks what has no reader, and everything whenever no more memory is `left` to lock.
    ///
    /// That takes time for each page, so no reader does it, whose task may have a limit.
    pub async fn tend(self: Arc<Self>, left: fn() -> u64) {
        loop {
            if self.copies.try_lock().is_some_and(|it| it.is_empty()) {
                self.added.notified().await;
            }
            let locks = self.clone();
            let look = move || {
                let left = left();
                locks.unlock(left == 0);
                Duration::from_secs_f64(left as f64 / FASTEST_GROWTH)
            };
            tokio::time::sleep(blocking(look).await.clamp(SHORTEST_NAP, LONGEST_NAP)).await;
        }
    }

    fn unlock(&self, is_short: bool) {
        self.copies.lock().retain(|_, copy| copy.upgrade().is_some_and(|it| it.unlock(is_short)));
    }
}

/// Raises this process's limit on locked memory as far as it may go.
pub(super) fn allow_much() {
    let maximum = getrlimit(Memlock).maximum;
    let _ = setrlimit(Memlock, Rlimit { current: maximum, maximum });
}

/// Reads all of `memory` in and locks it, unless that is refused or would leave the machine too little.
/// It fails if the disk withholds a page.
pub(super) fn lock(memory: &MmapRaw) -> io::Result<bool> {
    let mut read = Ok(());
    let is_locked = (0..memory.len()).step_by(STEP_BYTES).all(|at| {
        let rest = memory.len() - at;
        if rest as u64 > spare::memory_to_lock() {
            return false;
        }
        read = read_in(memory, at, rest.min(STEP_BYTES));
        read.is_ok() && lock_step(memory, at, rest.min(STEP_BYTES))
    });
    if !is_locked {
        unlock(memory);
    }
    read.map(|()| is_locked)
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

fn lock_step(memory: &MmapRaw, at: usize, len: usize) -> bool {
    static WARNED: Once = Once::new();
    // SAFETY: the range is inside the mapping.
    let is_locked = unsafe { libc::mlock(memory.as_ptr().add(at).cast(), len) } == 0;
    if !is_locked {
        let error = io::Error::last_os_error();
        WARNED.call_once(|| {
            tracing::warn!(
                "cannot lock a table that is cached on disk, so it is checked only after it is read: {error}; \
                 raise `ulimit -l` or --memory-budget"
            )
        });
    }
    is_locked
}

pub(super) fn unlock(memory: &MmapRaw) {
    // Its pages are only free to go then, so a failure harms no reader.
    _ = memory.unlock();
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_lock_is_given_up_when_it_has_no_reader_and_when_memory_runs_short() {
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
    let locks = Arc::new(Locks::default());
    tokio::spawn(locks.clone().tend(|| LEFT.load(SeqCst)));
    for is_short in [false, true] {
        let locked = locks.lock(&copy).unwrap();
        tokio::time::sleep(4 * SHORTEST_NAP).await;
        assert!(is_locked());
        let _reader = is_short.then_some(locked).inspect(|_| LEFT.store(0, SeqCst));
        tokio::time::timeout(Duration::from_secs(30), is_given_up()).await.unwrap();
    }
}
