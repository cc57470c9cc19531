//! Holds a thread where it stands, in the handler of a signal.
//!
//! It may have any lock at that moment, even one that the worker itself needs. So a hold lapses unless the
//! driver renews it, which that cannot do while it waits for such a lock.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Once};
use std::time::Duration;
use std::{mem, ptr, thread};

use rustix::time::{ClockId, clock_gettime};

const TERM_MS: u64 = 100;

thread_local! {
    /// It has no destructor, so a handler may read it.
    static OWN: Cell<*const Brake> = const { Cell::new(ptr::null()) };
}

/// That of one thread.
pub(crate) struct Brake {
    pub thread: i32,
    until_ms: AtomicU64,
}

/// While this lives, the thread that made it can be held.
pub(crate) struct Fitted(pub Arc<Brake>);

impl Drop for Fitted {
    fn drop(&mut self) {
        OWN.set(ptr::null());
    }
}

impl Brake {
    /// Gives the calling thread one.
    pub fn fit() -> Fitted {
        let thread = rustix::thread::gettid().as_raw_pid();
        let brake = Arc::new(Brake { thread, until_ms: AtomicU64::new(0) });
        OWN.set(Arc::as_ptr(&brake));
        Fitted(brake)
    }

    pub fn is_on(&self) -> bool {
        now_ms() < self.until_ms.load(SeqCst)
    }

    pub(super) fn apply(&self) {
        static HANDLER: Once = Once::new();
        // Libraries that want a signal count up from the first.
        let signal = libc::SIGRTMAX() - 3;
        // SAFETY: all zeros is a valid `sigaction`, and the handler does only what a handler may.
        HANDLER.call_once(|| unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) =
                (stand_still as *const () as usize, libc::SA_RESTART);
            libc::sigaction(signal, &action, ptr::null_mut());
        });
        self.until_ms.store(now_ms() + TERM_MS, SeqCst);
        // SAFETY: tgkill touches no memory.
        unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), self.thread, signal) };
    }

    /// Call it on the driver's thread.
    pub(super) fn renew(&self) {
        let now = now_ms();
        _ = self
            .until_ms
            .try_update(SeqCst, SeqCst, |until| (now < until).then_some(now + TERM_MS));
    }

    pub(super) fn release(&self) {
        self.until_ms.store(0, SeqCst);
    }
}

extern "C" fn stand_still(_: libc::c_int) {
    // SAFETY: `Fitted` keeps the brake for as long as the pointer is set, and `errno` is this thread's own.
    unsafe {
        let errno = *libc::__errno_location();
        while OWN.get().as_ref().is_some_and(Brake::is_on) {
            thread::sleep(Duration::from_millis(1));
        }
        *libc::__errno_location() = errno;
    }
}

fn now_ms() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}

#[test]
fn a_hold_that_is_not_renewed_lapses() {
    let (fitted, began) = (Brake::fit(), now_ms());
    fitted.0.apply();
    assert!(now_ms() >= began + TERM_MS && !fitted.0.is_on());
}
