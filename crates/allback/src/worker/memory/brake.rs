//! Holds a thread where it stands, in the handler of a signal.
//!
//! The signal comes from a timer of the thread's own processor time, which the kernel looks at only on the
//! thread's way back to its code. One that was sent outright would end a `poll` or a read with `EINTR`.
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
    /// A process may be out of timers, and then signals its threads outright.
    timer: Option<Timer>,
}

/// Signals the thread that made it, when that has computed.
struct Timer(libc::timer_t);

// SAFETY: it is only the name by which the whole process knows the timer.
unsafe impl Send for Timer {}
// SAFETY: the same.
unsafe impl Sync for Timer {}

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
        let timer = Timer::new(thread);
        let brake = Arc::new(Brake { thread, until_ms: AtomicU64::new(0), timer });
        OWN.set(Arc::as_ptr(&brake));
        Fitted(brake)
    }

    pub fn is_on(&self) -> bool {
        now_ms() < self.until_ms.load(SeqCst)
    }

    /// The thread stands still from the first tick of the kernel's clock that finds it running.
    pub(super) fn apply(&self) {
        static HANDLER: Once = Once::new();
        // SAFETY: all zeros is a valid `sigaction`, and the handler does only what a handler may.
        HANDLER.call_once(|| unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) =
                (stand_still as *const () as usize, libc::SA_RESTART);
            libc::sigaction(signal(), &action, ptr::null_mut());
        });
        self.until_ms.store(now_ms() + TERM_MS, SeqCst);
        if !self.timer.as_ref().is_some_and(Timer::start) {
            // SAFETY: tgkill touches no memory.
            unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), self.thread, signal()) };
        }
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

impl Timer {
    fn new(thread: i32) -> Option<Timer> {
        // SAFETY: all zeros is a valid `sigevent`, and the call writes only to `id`.
        unsafe {
            let (mut event, mut id): (libc::sigevent, _) = (mem::zeroed(), ptr::null_mut());
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, signal());
            event.sigev_notify_thread_id = thread;
            (libc::timer_create(libc::CLOCK_THREAD_CPUTIME_ID, &mut event, &mut id) == 0)
                .then(|| Timer(id))
        }
    }

    /// Has it go off once, as soon as it can. Says whether it will.
    fn start(&self) -> bool {
        // SAFETY: all zeros is a valid `itimerspec`, and the call only reads it.
        unsafe {
            let mut soon: libc::itimerspec = mem::zeroed();
            soon.it_value.tv_nsec = 1;
            libc::timer_settime(self.0, 0, &soon, ptr::null_mut()) == 0
        }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: nothing else deletes it.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// Libraries that want a signal count up from the first.
fn signal() -> libc::c_int {
    libc::SIGRTMAX() - 3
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
fn a_thread_that_computes_is_held_until_its_hold_lapses() {
    let (fitted, began) = (Brake::fit(), clock_gettime(ClockId::ThreadCPUTime));
    fitted.0.apply();
    while fitted.0.is_on() {}
    let computed = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - began).unwrap();
    assert!(computed < Duration::from_millis(TERM_MS / 2), "{computed:?}");
}

#[test]
fn a_hold_interrupts_no_read_with_a_timeout() {
    use std::io::{ErrorKind, Read};

    let (mut socket, _other) = std::os::unix::net::UnixStream::pair().unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    let (fitted, is_over) = (Brake::fit(), std::sync::atomic::AtomicBool::new(false));
    let errors = thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(SeqCst) {
                fitted.0.apply();
                thread::sleep(Duration::from_millis(1));
                fitted.0.release();
                thread::sleep(Duration::from_millis(5));
            }
        });
        let errors = [(); 10].map(|()| socket.read(&mut [0]).unwrap_err().kind());
        is_over.store(true, SeqCst);
        errors
    });
    assert_eq!(errors, [ErrorKind::WouldBlock; 10]);
}
