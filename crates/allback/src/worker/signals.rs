//! The signals that give a worker notice, and how they outlast its restart.
//!
//! A new program has no handlers, so a signal would kill it before it had handed over its tables. But a signal that
//! is blocked stays pending through an `exec`. So they are blocked from before it until there are handlers again.
//!
//! A block holds for one thread only, and the `exec` could end another just as that has caught a signal. So all the
//! others are halted first, each once it has noted what it has caught.

use std::ffi::c_int;
use std::io;
use std::mem::{self, MaybeUninit};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};
use std::{ptr, thread};

use tokio::signal::unix::{Signal, SignalKind, signal};

const NUMBERS: [c_int; 2] = [libc::SIGTERM, libc::SIGINT];
/// Signals within this time are one. A service manager signals a whole group of processes, of which
/// the worker's parent may pass its own on.
const ECHO: Duration = Duration::from_secs(1);
/// How long threads get to halt. One that blocks every signal never does, and catches none either.
const HALT_WITHIN: Duration = Duration::from_secs(5);

/// Whether a signal has come that [`Signals::next`] has yet to return for.
static IS_UNHEARD: AtomicBool = AtomicBool::new(false);
/// How many threads stand in [`halt`].
static HALTED: AtomicUsize = AtomicUsize::new(0);
/// Whether they may go on, since the `exec` has failed.
static IS_HALT_OVER: AtomicBool = AtomicBool::new(false);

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

/// Becomes `command`, and keeps an unheard signal for that, and any that comes later. Returns only if it cannot.
pub(super) fn exec_holding(mut command: Command) -> io::Error {
    let hold = || {
        mask(libc::SIG_BLOCK);
        halt_other_threads();
        if IS_UNHEARD.load(SeqCst) {
            signal_hook::low_level::raise(libc::SIGTERM)?;
        }
        Ok(())
    };
    // SAFETY: it takes no lock and allocates nothing. Nor does the rest of the `exec`, so halted threads cannot block that.
    let error = unsafe { command.pre_exec(hold) }.exec();
    IS_HALT_OVER.store(true, SeqCst);
    error
}

fn halt_other_threads() {
    // The next is the brake's.
    let signal = libc::SIGRTMAX() - 4;
    change_action(signal, |action| {
        (action.sa_sigaction, action.sa_flags) = (halt as *const () as usize, libc::SA_RESTART);
    });
    let (own, began) = (rustix::thread::gettid().as_raw_pid(), Instant::now());
    while began.elapsed() < HALT_WITHIN {
        // Those that had halted before the listing neither end during it, nor start a thread that it misses.
        let (halted, mut listed) = (HALTED.load(SeqCst), 0);
        crate::process::for_each_number(c"/proc/self/task", |thread, _| {
            if thread != own {
                listed += 1;
                // SAFETY: neither call touches memory.
                unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, signal) };
            }
        });
        if listed <= halted {
            return;
        }
        // Each round queues a signal for every thread, so they must be few.
        thread::sleep(began.elapsed().max(Duration::from_millis(1)));
    }
}

/// It returns only if the `exec` has failed. It also does so untold in the end, since the way back from that may
/// need a lock which this thread holds.
extern "C" fn halt(_: c_int) {
    HALTED.fetch_add(1, SeqCst);
    let began = Instant::now();
    while !IS_HALT_OVER.load(SeqCst) && began.elapsed() < 4 * HALT_WITHIN {
        thread::sleep(Duration::from_millis(100));
    }
    IS_HALT_OVER.store(true, SeqCst);
}

/// It runs before `main`. Threads and processes that a program starts ahead of its worker, such as the first
/// prover, would otherwise inherit the block, and no SIGTERM would ever end them or their children.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = release_after_restart;

extern "C" fn release_after_restart() {
    if super::restart::former_post().is_some() {
        note_from_now_on();
        mask(libc::SIG_UNBLOCK);
    }
}

fn note_from_now_on() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        for number in NUMBERS {
            let note = || IS_UNHEARD.store(true, SeqCst);
            // SAFETY: `note` uses only an atomic.
            unsafe { signal_hook::low_level::register(number, note) }.expect("both can be caught");
            change_action(number, |_| {});
        }
    });
}

/// Also has the handler run to its end before its thread takes any other signal.
fn change_action(signal: c_int, change: fn(&mut libc::sigaction)) {
    // SAFETY: all zeros is a valid `sigaction`, and the calls write only to that local.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        change(&mut action);
        libc::sigfillset(&mut action.sa_mask);
        libc::sigaction(signal, &action, ptr::null_mut());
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
        libc::pthread_sigmask(how, set.as_ptr(), ptr::null_mut());
    }
}

#[test]
fn halted_threads_go_on_once_the_exec_has_failed() {
    const IS_ALONE: &str = "HALTS_ITS_OWN_PROCESS";
    if std::env::var_os(IS_ALONE).is_some() {
        exec_holding(Command::new("/no/such/program"));
        return assert!(HALTED.load(SeqCst) > 0);
    }
    let name = "worker::signals::halted_threads_go_on_once_the_exec_has_failed";
    let (mut alone, began) = (Command::new(std::env::current_exe().unwrap()), Instant::now());
    let ran = alone.args(["--exact", name, "--test-threads=2"]).env(IS_ALONE, "").output().unwrap();
    assert!(String::from_utf8_lossy(&ran.stdout).contains("ok. 1 passed"), "{ran:?}");
    assert!(began.elapsed() < 4 * HALT_WITHIN, "they were not told");
}
