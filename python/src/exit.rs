//! The end of the program. Python ends a thread that comes back to it too late by unwinding it, which
//! can crash in this library's frames.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use pyo3::ffi;
use pyo3::prelude::*;

/// The thread that ends the program, once it has begun to.
static ENDING: OnceLock<ThreadId> = OnceLock::new();
/// How many threads are in `detach`.
static DETACHED: AtomicUsize = AtomicUsize::new(0);

const PATIENCE: Duration = Duration::from_millis(500);

/// Like `Python::detach`, but a thread that would come back too late stays away.
pub(crate) fn detach<T: Send>(py: Python, work: impl FnOnce() -> T + Send) -> T {
    DETACHED.fetch_add(1, Relaxed);
    let outcome = py.detach(|| {
        let outcome = work();
        // SAFETY: this may be called at any time.
        if has_begun_elsewhere() && unsafe { ffi::Py_IsInitialized() } == 0 {
            loop {
                thread::park();
            }
        }
        outcome
    });
    DETACHED.fetch_sub(1, Relaxed);
    outcome
}

/// Whether another thread is ending the program.
pub(crate) fn has_begun_elsewhere() -> bool {
    ENDING.get().is_some_and(|it| *it != thread::current().id())
}

pub(crate) fn begin() {
    _ = ENDING.set(thread::current().id());
}

/// Gives other threads a moment to leave their calls, since one may be on its way back already.
pub(crate) fn await_calls(py: Python) {
    let began = Instant::now();
    while DETACHED.load(Relaxed) > 0 && began.elapsed() < PATIENCE {
        py.detach(|| thread::sleep(PATIENCE / 100));
    }
}
