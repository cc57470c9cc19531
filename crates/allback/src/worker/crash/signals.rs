//! Catches the ways in which code can end its process, and holds the thread that does.
//!
//! Most of this runs in a signal handler, perhaps with the allocator's lock held. So it allocates
//! nothing, and takes no lock.

use std::cell::Cell;
use std::io::{self, Write};
use std::marker::PhantomData;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{mem, ptr, thread};

use allback_worker::CRASH_PATIENCE;
use libc::{c_int, c_void, siginfo_t};

use crate::node::Identity;
use crate::worker::burst::BurstLock;

/// A stack overflow nests two handlers, which is too much for the stack that Rust gives them.
const HANDLER_STACK_BYTES: usize = 128 << 10;

const SIGNALS: [(c_int, &str); 6] = [
    (libc::SIGABRT, "an abort (SIGABRT)"),
    (libc::SIGSEGV, "a segmentation fault (SIGSEGV)"),
    (libc::SIGBUS, "a bus error (SIGBUS)"),
    (libc::SIGILL, "an illegal instruction (SIGILL)"),
    (libc::SIGFPE, "an arithmetic fault (SIGFPE)"),
    (libc::SIGTRAP, "a trap (SIGTRAP)"),
];

/// The first crash of this process.
#[derive(Clone, Copy)]
pub(super) struct Crash {
    pub cause: &'static str,
    pub culprit: Culprit,
    /// The signal to die of, if no thread waits in a handler to do so.
    pending: Option<c_int>,
}

#[derive(Clone, Copy)]
pub(super) enum Culprit {
    Task(Runner),
    /// Another thread, by its id.
    Thread(i32),
    /// The process sent the signal to itself as a whole, which does not show from which thread.
    Unknown,
}

/// A thread that runs tasks, by the addresses of what it works with.
#[derive(Clone, Copy)]
pub(super) struct Runner {
    pub identity: usize,
    burst: usize,
}

impl Runner {
    /// # Safety
    /// The thread must not end while the burst is in use.
    pub unsafe fn burst(&self) -> &BurstLock {
        // SAFETY: the `TaskThread` borrows the burst.
        unsafe { &*ptr::with_exposed_provenance(self.burst) }
    }
}

struct Installed {
    /// A child that was forked inherits the handlers, and its end is no crash of the worker.
    pid: u32,
    earlier: [libc::sigaction; SIGNALS.len()],
    /// The handler writes to the first, which wakes whoever reads the second.
    alarm: (UnixStream, UnixStream),
}

static INSTALLED: OnceLock<Installed> = OnceLock::new();
static WITNESSES: AtomicUsize = AtomicUsize::new(0);
static HAS_CRASHED: AtomicBool = AtomicBool::new(false);
static CRASH: OnceLock<Crash> = OnceLock::new();
static IS_RELEASED: AtomicBool = AtomicBool::new(false);

// They have no destructors, so they still work during `exit`.
thread_local! {
    static RUNNER: Cell<Option<Runner>> = const { Cell::new(None) };
    static IS_WITNESS: Cell<bool> = const { Cell::new(false) };
    /// Whether the handler that was there before ours is looking at a segmentation fault.
    static IS_IN_FAULT: Cell<bool> = const { Cell::new(false) };
}

/// While this lives, its thread will report a crash.
pub(super) struct Duty(());

impl Drop for Duty {
    fn drop(&mut self) {
        WITNESSES.fetch_sub(1, SeqCst);
        IS_WITNESS.set(false);
    }
}

/// Gives a socket that becomes readable at the first crash.
pub(super) fn install() -> io::Result<(UnixStream, Duty)> {
    let alarm = UnixStream::pair()?;
    alarm.1.set_nonblocking(true)?;
    let earlier = SIGNALS.map(|(signal, _)| action_for(signal));
    if INSTALLED.set(Installed { pid: std::process::id(), earlier, alarm }).is_ok() {
        // SAFETY: all zeros is a valid `sigaction`, and both handlers do only what a handler may.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = on_signal as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            SIGNALS
                .iter()
                .for_each(|&(signal, _)| _ = libc::sigaction(signal, &action, ptr::null_mut()));
            libc::atexit(on_exit);
        }
        #[cfg(all(target_env = "gnu", not(target_feature = "crt-static")))]
        quick_exits::install();
    }
    let alarm = INSTALLED.wait().alarm.1.try_clone()?;
    WITNESSES.fetch_add(1, SeqCst);
    IS_WITNESS.set(true);
    Ok((alarm, Duty(())))
}

pub(super) fn crash() -> Option<Crash> {
    CRASH.get().copied()
}

/// Stops the calling thread for good if the process has crashed: no more of its work should count.
#[inline]
pub(crate) fn halt_if_crashed() {
    while HAS_CRASHED.load(Relaxed) {
        thread::park();
    }
}

/// If the process has crashed, lets it die and never returns.
pub(super) fn release() {
    if let Some(crash) = crash() {
        IS_RELEASED.store(true, SeqCst);
        crash.pending.inspect(|&signal| die_of(signal));
        halt_if_crashed();
    }
}

/// While this lives, a crash of the calling thread is laid to the task that it runs.
pub(crate) struct TaskThread<'a> {
    earlier_stack: libc::stack_t,
    _stack: Vec<u8>,
    _burst: PhantomData<&'a BurstLock>,
}

impl<'a> TaskThread<'a> {
    pub fn enter(identity: &Arc<Identity>, burst: &'a BurstLock) -> Self {
        let (identity, burst) =
            (Arc::as_ptr(identity).addr(), ptr::from_ref(burst).expose_provenance());
        RUNNER.set(Some(Runner { identity, burst }));
        let mut stack = Vec::<u8>::with_capacity(HANDLER_STACK_BYTES);
        let ours = libc::stack_t {
            ss_sp: stack.as_mut_ptr().cast(),
            ss_flags: 0,
            ss_size: stack.capacity(),
        };
        let mut earlier_stack = ours;
        // SAFETY: the memory stays until `drop` has put the earlier stack back.
        unsafe { libc::sigaltstack(&ours, &mut earlier_stack) };
        TaskThread { earlier_stack, _stack: stack, _burst: PhantomData }
    }
}

impl Drop for TaskThread<'_> {
    fn drop(&mut self) {
        RUNNER.set(None);
        // SAFETY: whoever set the earlier stack keeps it until the thread ends.
        unsafe { libc::sigaltstack(&self.earlier_stack, ptr::null_mut()) };
    }
}

/// Has a task's end of the process count as its crash. Call it just before one that cannot be caught: a system call
/// of your own, or `_exit` in a program that is linked statically or has this crate in a shared library.
pub fn report_exit() {
    let culprit = this_thread();
    // The main thread ends the process as a matter of course.
    if !matches!(culprit, Culprit::Thread(id) if id as u32 == std::process::id()) {
        report(Crash { cause: "a call of exit", culprit, pending: None });
    }
}

/// These take the place of the C library's, which run no handler. A bank could not tell them from a SIGKILL.
#[cfg(all(target_env = "gnu", not(target_feature = "crt-static")))]
mod quick_exits {
    use libc::c_int;

    // SAFETY: it does what the library's does. In a forked child it reports nothing, and takes no lock.
    #[unsafe(no_mangle)]
    extern "C" fn _exit(code: c_int) -> ! {
        super::report_exit();
        loop {
            // SAFETY: the call touches no memory.
            unsafe { libc::syscall(libc::SYS_exit_group, code) };
        }
    }

    // SAFETY: the same.
    #[unsafe(no_mangle)]
    extern "C" fn _Exit(code: c_int) -> ! {
        _exit(code)
    }

    unsafe extern "C" {
        fn __cxa_at_quick_exit(handler: extern "C" fn(), library: *const u8) -> c_int;
    }

    pub fn install() {
        // SAFETY: the handler takes no arguments, and does not unwind.
        unsafe { __cxa_at_quick_exit(super::on_exit, std::ptr::null()) };
    }
}

extern "C" fn on_exit() {
    report_exit();
}

extern "C" fn on_signal(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let index = SIGNALS.iter().position(|&(known, _)| known == signal);
    let (Some(index), Some(installed)) = (index, INSTALLED.get()) else { return die_of(signal) };
    // Rust's own handler aborts when it finds that a fault is a stack overflow.
    let is_overflow = IS_IN_FAULT.replace(signal == libc::SIGSEGV);
    let cause = if is_overflow { "a stack overflow" } else { SIGNALS[index].1 };
    let is_mended = ask_earlier_handler(&installed.earlier[index], signal, info, context);
    IS_IN_FAULT.set(false);
    if is_mended {
        return;
    }
    // SAFETY: the kernel passes a valid `info`. A signal that it did not raise itself has a sender.
    let (code, sender) = unsafe { ((*info).si_code, (*info).si_pid() as u32) };
    if code > 0 || code == libc::SI_TKILL && sender == installed.pid {
        report(Crash { cause, culprit: this_thread(), pending: None });
    } else if sender == installed.pid {
        // It may have interrupted any thread, even the driver, so this one must carry on.
        if raise_alarm(Crash { cause, culprit: Culprit::Unknown, pending: Some(signal) }) {
            return;
        }
    }
    die_of(signal);
}

/// Says whether the process is meant to live: some runtimes cause faults on purpose, and handle them.
fn ask_earlier_handler(
    earlier: &libc::sigaction,
    signal: c_int,
    info: *mut siginfo_t,
    context: *mut c_void,
) -> bool {
    type WithInfo = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
    let (handler, before) = (earlier.sa_sigaction, action_for(signal).sa_sigaction);
    if [libc::SIG_DFL, libc::SIG_IGN].contains(&handler) {
        return false;
    }
    // SAFETY: it was installed as a handler of this signal, and its flags say of which type.
    unsafe {
        match earlier.sa_flags & libc::SA_SIGINFO {
            0 => mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal),
            _ => mem::transmute::<usize, WithInfo>(handler)(signal, info, context),
        }
    }
    // A handler that gives up uninstalls itself, so that the fault kills when it comes again.
    signal != libc::SIGABRT && action_for(signal).sa_sigaction == before
}

/// Returns once the bank has been told, or cannot be.
fn report(crash: Crash) {
    if IS_WITNESS.get() || !raise_alarm(crash) {
        return;
    }
    let nap = Duration::from_millis(1);
    for _ in 0..CRASH_PATIENCE.as_millis() {
        if IS_RELEASED.load(SeqCst) {
            return;
        }
        thread::sleep(nap);
    }
}

/// Says whether anybody is there to hear it.
fn raise_alarm(crash: Crash) -> bool {
    let installed = INSTALLED.get().filter(|installed| installed.pid == std::process::id());
    let Some(installed) = installed.filter(|_| WITNESSES.load(SeqCst) > 0) else { return false };
    if !HAS_CRASHED.swap(true, SeqCst) {
        // Only one thread ever comes here, so this does not block.
        _ = CRASH.set(crash);
        _ = (&installed.alarm.0).write(&[1]);
    }
    true
}

fn this_thread() -> Culprit {
    // SAFETY: gettid touches no memory.
    RUNNER.get().map_or_else(
        || Culprit::Thread(unsafe { libc::syscall(libc::SYS_gettid) } as i32),
        Culprit::Task,
    )
}

fn action_for(signal: c_int) -> libc::sigaction {
    // SAFETY: all zeros is a valid `sigaction`, and the call only writes to it.
    unsafe {
        let mut action = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action
    }
}

/// In a handler of that signal, the process ends as the handler returns.
fn die_of(signal: c_int) {
    // SAFETY: neither call touches memory.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
