//! What the server's thread and the consensus thread share: each runs an I/O-free core in turns.

use std::pin::Pin;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use allback_protocol::status::Stall;
use rustix::time::ClockId;
use tokio::runtime::Runtime;
use tokio::time::Sleep;

use crate::Error;

/// A timer for the timeouts of an I/O-free core.
pub struct Alarm {
    started: Instant,
    sleep: Pin<Box<Sleep>>,
}

impl Alarm {
    pub fn new(started: Instant) -> Alarm {
        Alarm { started, sleep: Box::pin(tokio::time::sleep_until(started.into())) }
    }

    /// Waits until `time` after the start. Tokio's timers round up to a millisecond, which a time
    /// that has come already must not pay.
    pub async fn at(&mut self, time: Duration) {
        let deadline = self.started + time.min(self.started.elapsed() + Duration::from_secs(3600));
        if deadline <= Instant::now() {
            return tokio::task::yield_now().await;
        }
        if self.sleep.deadline() != deadline.into() {
            self.sleep.as_mut().reset(deadline.into());
        }
        self.sleep.as_mut().await;
        allback_net::catch_up(deadline).await;
    }

    /// The same for a `time` on another `clock`.
    pub async fn by(&mut self, clock: Uptime, time: Duration) {
        // In whole milliseconds, or each call would move the timer.
        let slept = clock.elapsed().saturating_sub(self.started.elapsed()).as_millis();
        self.at(time.saturating_sub(Duration::from_millis(slept as u64))).await
    }
}

/// The time since a start. Unlike an [`Instant`], it runs on while the machine is suspended, so a bank
/// knows afterwards that it was down and may have been written off.
#[derive(Clone, Copy)]
pub struct Uptime(Duration);

impl Uptime {
    pub fn start() -> Uptime {
        Uptime(read(ClockId::Boottime))
    }

    pub fn elapsed(self) -> Duration {
        read(ClockId::Boottime) - self.0
    }
}

/// Times a turn, by the clock and by what the thread computed.
pub struct Stopwatch {
    began: Instant,
    computed: Duration,
}

impl Stopwatch {
    pub fn start() -> Stopwatch {
        Stopwatch { began: Instant::now(), computed: computed() }
    }

    pub fn stop(self) -> Stall {
        let ms = self.began.elapsed().as_millis() as u32;
        // Nearly all turns are too short to be worth a second system call.
        let cpu_ms = if ms == 0 { 0 } else { (computed() - self.computed).as_millis() as u32 };
        Stall { ms, cpu_ms }
    }
}

/// Notices that this thread has had to wait for the pages of a mapped file.
#[derive(Default)]
pub struct PageFaults(libc::c_long);

impl PageFaults {
    /// Whether it has since the last call.
    pub fn have_risen(&mut self) -> bool {
        // SAFETY: it is plain numbers, and the call writes nowhere else.
        let usage = unsafe {
            let mut usage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
            usage
        };
        std::mem::replace(&mut self.0, usage.ru_majflt) < usage.ru_majflt
    }
}

/// For how long this thread has had a core.
fn computed() -> Duration {
    read(ClockId::ThreadCPUTime)
}

fn read(clock: ClockId) -> Duration {
    rustix::time::clock_gettime(clock).try_into().expect("it is not negative")
}

/// Between two turns it lets every link read. By default only 61 would, so a leader with thousands of workers and
/// long turns would need over a lease to get round, and fence those whose pings lie unread in its own sockets.
pub fn runtime() -> Result<Runtime, Error> {
    const MOST_LINKS: u32 = 16 << 10;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.event_interval(MOST_LINKS).max_io_events_per_tick(MOST_LINKS as usize);
    builder.enable_all().build().map_err(Error::System)
}

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>, Error> {
    thread::Builder::new().name(name.into()).spawn(work).map_err(Error::System)
}

/// Ends a turn. After a long one the links must get theirs, even if more work is waiting.
pub async fn end(began: Instant) {
    if began.elapsed() > Duration::from_micros(100) {
        tokio::task::yield_now().await;
    }
}

/// Leaves the links unread for `time`, or until consensus has something urgent. What arrives meanwhile
/// then costs one wake-up, which on a virtual machine is dearer than a commit is to apply.
pub async fn nap(time: Duration) {
    // The links send what this turn has queued only while it yields.
    tokio::task::yield_now().await;
    thread::park_timeout(time);
    // The first lets the runtime see which sockets are ready, and the second lets their links read.
    tokio::task::yield_now().await;
    tokio::task::yield_now().await;
}

#[test]
fn every_link_is_read_between_two_turns() {
    use std::io::Write;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    const LINKS: usize = 400;
    runtime().unwrap().block_on(async {
        let (read, mut callers) = (Arc::new(AtomicUsize::new(0)), Vec::new());
        for _ in 0..LINKS {
            let (caller, link) = std::os::unix::net::UnixStream::pair().unwrap();
            link.set_nonblocking(true).unwrap();
            let (link, read) = (tokio::net::UnixStream::from_std(link).unwrap(), read.clone());
            tokio::spawn(async move { link.readable().await.map(|()| read.fetch_add(1, SeqCst)) });
            callers.push(caller);
        }
        tokio::task::yield_now().await;
        callers.iter_mut().for_each(|caller| caller.write_all(b"ping").unwrap());
        nap(Duration::ZERO).await;
        assert_eq!(read.load(SeqCst), LINKS);
    });
}
