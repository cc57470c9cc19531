//! A worker that is alive and unwell: its storage or its tasks fail for a while, or are slow.
//!
//! No file system does either on demand, so this program has its own `pread64` and `pwrite64`, which
//! the runtime's files then use. They change no byte.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use crate::record;

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    /// Every read of a saved copy gives EIO.
    Unreadable,
    /// Saved copies are read and written at the 2 MB/s that P5 asks of a disk.
    Slow,
    /// Every step of a job errs.
    Broken,
    /// Every step aborts its process.
    Fatal,
    /// Every step takes 30 times as long.
    Crawling,
}

static IS_UNREADABLE: AtomicBool = AtomicBool::new(false);
static IS_SLOW: AtomicBool = AtomicBool::new(false);
static WAS_MET: AtomicBool = AtomicBool::new(false);
const MET: &str = "/run/allback-check-trouble-met";

impl Trouble {
    /// Gives these workers the trouble while `meanwhile` runs.
    pub fn during(self, nodes: &[String], meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        nodes.iter().try_for_each(|node| fs::write(self.flag(node), ""))?;
        meanwhile()?;
        nodes.iter().try_for_each(|node| fs::remove_file(self.flag(node)))?;
        ensure!(fs::exists(MET)?, "no worker has met its trouble");
        Ok(())
    }

    /// Whether this worker has the trouble at this very moment.
    pub fn strikes(self) -> bool {
        let is_on =
            fs::exists(self.flag(record::node().trim_end_matches(record::PROVER))).unwrap_or(false);
        if is_on {
            fs::write(MET, "").ok();
        }
        is_on
    }

    fn flag(self, node: &str) -> String {
        format!("/run/{node}.{self:?}")
    }
}

/// Follows what the rig says of this worker's storage.
pub fn follow() {
    loop {
        for (trouble, is_on) in [(Trouble::Unreadable, &IS_UNREADABLE), (Trouble::Slow, &IS_SLOW)] {
            is_on.store(fs::exists(trouble.flag(record::node())).unwrap_or(false), Relaxed);
        }
        if WAS_MET.swap(false, Relaxed) {
            fs::write(MET, "").ok();
        }
        sleep(Duration::from_millis(100));
    }
}

fn meets(trouble: &AtomicBool, fd: i32) -> bool {
    let path = || fs::read_link(format!("/proc/self/fd/{fd}")).unwrap_or_default();
    let is_met = trouble.load(Relaxed) && path().to_string_lossy().contains("/data/tables/");
    if is_met {
        WAS_MET.store(true, Relaxed);
    }
    is_met
}

fn take_time(fd: i32, len: usize) {
    static DISK: Mutex<()> = Mutex::new(());
    if meets(&IS_SLOW, fd) {
        let _turn = DISK.lock();
        sleep(Duration::from_micros(len as u64 / 2) * u32::from(IS_SLOW.load(Relaxed)));
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(fd: i32, to: *mut libc::c_void, len: usize, at: i64) -> isize {
    if meets(&IS_UNREADABLE, fd) {
        // SAFETY: this is the calling thread's own `errno`.
        unsafe { *libc::__errno_location() = libc::EIO };
        return -1;
    }
    take_time(fd, len);
    // SAFETY: the caller vouches for the buffer, as it would to the C library.
    unsafe { libc::syscall(libc::SYS_pread64, fd, to, len, at) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(fd: i32, from: *const libc::c_void, len: usize, at: i64) -> isize {
    take_time(fd, len);
    // SAFETY: as above.
    unsafe { libc::syscall(libc::SYS_pwrite64, fd, from, len, at) as isize }
}
