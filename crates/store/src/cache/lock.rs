//! Keeps the pages of a copy on disk in memory while it is mapped.
//!
//! A page that the kernel drops is read from the disk again when it is next touched, and nothing can check it
//! before its reader sees it. So a copy is locked first and checked then. Every process that maps its file,
//! such as a prover, gets those very pages.

use memmap2::{MmapMut, MmapRaw};
use rustix::process::Resource::Memlock;
use rustix::process::{Rlimit, getrlimit, setrlimit};

use super::spare;

/// Other workers may be locking too, so it looks again what is left after each so many bytes.
const STEP_BYTES: usize = 16 << 20;

/// Raises this process's limit on locked memory as far as it may go, and gives it.
pub(super) fn allow_much() -> u64 {
    let maximum = getrlimit(Memlock).maximum;
    let _ = setrlimit(Memlock, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Memlock).current.unwrap_or(u64::MAX);
    if is_exempt_from(limit) { u64::MAX } else { limit }
}

/// A privileged process is. To try takes no memory, since none of it is touched.
#[cfg(target_os = "linux")]
fn is_exempt_from(limit: u64) -> bool {
    let Ok(more) = MmapMut::map_anon((limit as usize).saturating_add(STEP_BYTES)) else {
        return false;
    };
    let when_touched = rustix::mm::MlockFlags::ONFAULT;
    // SAFETY: the range is a mapping of our own.
    unsafe { rustix::mm::mlock_with(more.as_ptr().cast_mut().cast(), more.len(), when_touched) }
        .is_ok()
}

#[cfg(not(target_os = "linux"))]
fn is_exempt_from(_: u64) -> bool {
    false
}

/// Reads all of `memory` in and locks it, unless that is refused or would leave the machine too little.
pub(super) fn lock(memory: &MmapRaw) -> bool {
    let is_locked = (0..memory.len()).step_by(STEP_BYTES).all(|at| {
        let rest = memory.len() - at;
        // SAFETY: the range is inside the mapping, and a page that cannot be read only fails the call.
        rest as u64 <= spare::memory_to_lock()
            && unsafe { libc::mlock(memory.as_ptr().add(at).cast(), rest.min(STEP_BYTES)) } == 0
    });
    if !is_locked {
        unlock(memory);
    }
    is_locked
}

pub(super) fn unlock(memory: &MmapRaw) {
    // Its pages are only free to go then, so a failure harms no reader.
    _ = memory.unlock();
}
