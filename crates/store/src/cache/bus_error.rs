//! Says why the process ends, if a mapped file can no longer be read.
//!
//! The kernel then sends `SIGBUS` in the middle of a task's own code. There is no right byte to give
//! that task, and no way to stop only its thread. So the worker exits, and its tasks run again.

use std::ops::Range;
use std::sync::OnceLock;

use memmap2::MmapRaw;
use parking_lot::Mutex;

/// While this lives, a bus error in its mapping is explained.
pub(super) struct Explained(Range<usize>);

static MAPPINGS: Mutex<Vec<Range<usize>>> = Mutex::new(Vec::new());
static EARLIER_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

const EXPLANATION: &str = "allback: a table that is cached on disk can no longer be read: the disk \
    has failed, or the file was cut short. This process exits, and its tasks will run again.\n";

impl Explained {
    pub fn new(memory: &MmapRaw) -> Explained {
        // SAFETY: all zeros is a valid `sigaction`, and the handler does only what a handler may.
        EARLIER_HANDLER.get_or_init(|| unsafe {
            let (mut action, mut earlier): (libc::sigaction, _) = std::mem::zeroed();
            action.sa_sigaction = explain as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            libc::sigaction(libc::SIGBUS, &action, &mut earlier);
            earlier
        });
        let addresses = memory.as_ptr().addr()..memory.as_ptr().addr() + memory.len();
        MAPPINGS.lock().push(addresses.clone());
        Explained(addresses)
    }
}

impl Drop for Explained {
    fn drop(&mut self) {
        MAPPINGS.lock().retain(|addresses| *addresses != self.0);
    }
}

extern "C" fn explain(signal: i32, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes a valid `info`, and these calls are safe in a signal handler.
    unsafe {
        let address = (*info).si_addr().addr();
        // Another thread may have the lock for a moment, and a handler must not sleep on it.
        let mappings = (0..10_000_000).find_map(|_| MAPPINGS.try_lock());
        if mappings.is_some_and(|all| all.iter().any(|addresses| addresses.contains(&address))) {
            libc::write(libc::STDERR_FILENO, EXPLANATION.as_ptr().cast(), EXPLANATION.len());
            // A worker takes a call of `_exit` for the crash of a task.
            libc::syscall(libc::SYS_exit_group, 1);
        }
        if let Some(earlier) = EARLIER_HANDLER.get() {
            libc::sigaction(signal, earlier, std::ptr::null_mut());
        }
        libc::raise(signal);
    }
}
