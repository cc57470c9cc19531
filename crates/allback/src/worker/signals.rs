//! The signals that give a worker notice, and how they outlast its restart.
//!
//! A new program has no handlers, so a signal would kill it before it had handed over its tables. But a signal that
//! is blocked stays pending through an `exec`. So they are blocked from before it until there are handlers again.

use std::ffi::c_int;
use std::io;
use std::mem::MaybeUninit;
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::time::{Duration, Instant};

use tokio::signal::unix::{Signal, SignalKind, signal};

const NUMBERS: [c_int; 2] = [libc::SIGTERM, libc::SIGINT];
/// Signals within this time are one. A service manager signals a whole group of processes, of which
/// the worker's parent may pass its own on.
const ECHO: Duration = Duration::from_secs(1);

/// Whether a signal has come that [`Signals::next`] has yet to return for.
static IS_UNHEARD: AtomicBool = AtomicBool::new(false);
/// The thread that is about to replace the process, or 0.
static SURVIVOR: AtomicI32 = AtomicI32::new(0);

pub(super) struct Signals {
    streams: [Signal; 2],
    first_at: Option<Instant>,
}

impl Signals {
    pub fn catch() -> io::Result<Signals> {
        let streams = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        note_from_now_on();
        if IS_UNHEARD.load(SeqCst) {
            signal_hook::low_level::raise(libc::SIGTERM)?;
        }
        Ok(Signals { streams, first_at: None })
    }

    pub fn has_any_come(&self) -> bool {
        self.first_at.is_some()
    }

    pub async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.streams;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        IS_UNHEARD.store(false, SeqCst);
        self.first_at.get_or_insert_with(Instant::now);
    }

    /// To stop the service of a worker that an operator is draining must not cut that short.
    pub async fn second(&mut self) {
        self.next().await;
        while self.first_at.is_some_and(|at| at.elapsed() < ECHO) {
            self.next().await;
        }
    }
}

/// Keeps an unheard signal, and any that comes from now on, for the program that this thread is about to execute.
pub(super) fn hold_for_restart() {
    mask(libc::SIG_BLOCK);
    SURVIVOR.store(rustix::thread::gettid().as_raw_pid(), SeqCst);
    if IS_UNHEARD.load(SeqCst) {
        note();
    }
}

/// Undoes [`hold_for_restart`], in the process that has restarted.
pub(super) fn release() {
    note_from_now_on();
    mask(libc::SIG_UNBLOCK);
}

fn note_from_now_on() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        for number in NUMBERS {
            // SAFETY: `note` uses only atomics and system calls.
            unsafe { signal_hook::low_level::register(number, note) }.expect("both can be caught");
        }
    });
}

/// The other threads still take signals, and what they note ends with them. So they pass each to the survivor.
fn note() {
    IS_UNHEARD.store(true, SeqCst);
    if let thread @ 1.. = SURVIVOR.load(SeqCst) {
        // SAFETY: neither call touches memory.
        unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, libc::SIGTERM) };
    }
}

/// Blocks or unblocks the signals in this thread.
fn mask(how: c_int) {
    let mut set = MaybeUninit::uninit();
    // SAFETY: the calls write only to that local, which the first one initializes.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        for number in NUMBERS {
            libc::sigaddset(set.as_mut_ptr(), number);
        }
        libc::pthread_sigmask(how, set.as_ptr(), std::ptr::null_mut());
    }
}
