//! Runs the system calls of one disk, and notices when they hang.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::blocking::blocking;

/// The way to a disk. A system call cannot be cancelled, so a disk that hangs keeps the threads that
/// called it. This bounds how many, and lets everybody else find out without trying.
#[derive(Clone)]
pub(crate) struct Drive {
    /// Reads have turns of their own: a disk that takes no writes can often still be read.
    reads: Arc<Semaphore>,
    writes: Arc<Semaphore>,
    /// So have deletions, or a put would wait behind thousands.
    deletions: Arc<Semaphore>,
    calls: Calls,
    pace: Arc<Mutex<Pace>>,
    /// Since when the disk has failed every probe.
    failing_since: Arc<Mutex<Option<Instant>>>,
    /// Since when every probe has found it read-only.
    read_only_since: Arc<Mutex<Option<Instant>>>,
}

/// How a disk's reads are getting on.
#[derive(Default)]
struct Pace {
    last_ended: Option<Instant>,
    /// How long the slowest of the recent ones took, and when it ended.
    slowest: Option<(Duration, Instant)>,
}

/// When each call in progress began, and a number to tell them apart.
type Calls = Arc<Mutex<BTreeSet<(Instant, u64)>>>;

/// Of each kind. The blocking pool has more threads than all kinds together.
pub(crate) const TURNS: usize = 8;
const DELETION_STINT: Duration = Duration::from_millis(50);
/// No call moves more than a few tens of megabytes, so a sound disk is far quicker than this.
pub(crate) const HUNG_AFTER: Duration = Duration::from_secs(2);
/// A disk that has hung or failed for this long is taken to have lost its copies, so that they are made anew.
/// If it recovers, the next audit reports them again.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(15);
/// For how long one slow read makes its disk seem slow, and not hung.
const PACE_MEMORY: Duration = Duration::from_secs(30);

impl Drive {
    pub fn new() -> Drive {
        let turns = || Arc::new(Semaphore::new(TURNS));
        let (reads, writes, deletions) = (turns(), turns(), turns());
        let (calls, pace, failing_since, read_only_since) = Default::default();
        Drive { reads, writes, deletions, calls, pace, failing_since, read_only_since }
    }

    /// Reads, but fails with `TimedOut` if the disk seems to hang. Another has the same bytes.
    ///
    /// To wait behind reads that end is no sign of that, and nor is to be as slow as they were.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.read_within(HUNG_AFTER, work).await
    }

    /// Like [`Drive::read`], for bytes that deserve more patience.
    pub async fn read_within<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (asked, began) = (Instant::now(), Arc::new(OnceLock::new()));
        let (pace, start) = (self.pace.clone(), began.clone());
        let timed = move || {
            let (began, outcome) = (start.get_or_init(Instant::now), work());
            pace.lock().note(began.elapsed());
            outcome
        };
        let (mut call, mut wait) = (pin!(self.call(&self.reads, timed)), patience);
        while !wait.is_zero() {
            if let Ok(outcome) = timeout(wait, &mut call).await {
                return outcome;
            }
            let pace = self.pace.lock();
            let since = began.get().copied().or(pace.last_ended).map_or(asked, |at| at.max(asked));
            wait = patience.max(4 * pace.slowest()).saturating_sub(since.elapsed());
        }
        Err(hung())
    }

    /// Writes, however long that takes. The disk may only be slow, and the only one left.
    pub async fn write<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.call(&self.writes, work).await
    }

    /// Does some of the work of giving room back.
    pub async fn delete<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.call(&self.deletions, work).await
    }

    /// Deletes each of `files` in the background. Several threads do so at once, since a disk may take
    /// a millisecond to confirm each, and each thread deletes many before it makes way.
    pub fn delete_each<T: Copy + Send + 'static>(
        &self,
        files: &[T],
        delete: impl Fn(T) + Clone + Send + 'static,
    ) {
        for some in files.chunks(files.len().div_ceil(TURNS).max(1)) {
            let (drive, delete, mut left) = (self.clone(), delete.clone(), some.to_vec());
            tokio::spawn(async move {
                while !left.is_empty() {
                    let delete = delete.clone();
                    let stint = move || {
                        let end = Instant::now() + DELETION_STINT;
                        while let Some(file) = left.pop() {
                            delete(file);
                            if Instant::now() >= end {
                                break;
                            }
                        }
                        left
                    };
                    left = drive.delete(stint).await;
                }
            });
        }
    }

    /// Writes in the background, unless the store is stopping.
    pub fn detach(&self, work: impl FnOnce() + Send + 'static) {
        let drive = self.clone();
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(async move { drive.write(work).await });
        }
    }

    /// For how long the oldest call in progress has taken, if that is too long.
    pub fn hung_for(&self) -> Option<Duration> {
        let oldest = self.calls.lock().first().map(|(began, _)| began.elapsed());
        oldest.filter(|&age| age >= HUNG_AFTER)
    }

    /// Notes what a probe has just found: that the disk fails, or else whether it is read-only.
    pub fn note_probe(&self, is_read_only: &io::Result<bool>) {
        for (since, holds) in [
            (&self.failing_since, is_read_only.is_err()),
            (&self.read_only_since, matches!(is_read_only, Ok(true))),
        ] {
            let mut since = since.lock();
            *since = holds.then(|| since.unwrap_or_else(Instant::now));
        }
    }

    /// Whether it has been read-only for as long as a failing disk is waited for.
    pub fn stays_read_only(&self) -> bool {
        self.read_only_since.lock().is_some_and(|since| since.elapsed() >= GIVEN_UP_AFTER)
    }

    pub fn is_failing(&self) -> bool {
        self.failing_since.lock().is_some()
    }

    /// Whether its copies no longer count.
    pub fn is_given_up(&self) -> bool {
        let failing_for = self.failing_since.lock().map(|since| since.elapsed());
        self.hung_for().max(failing_for).is_some_and(|time| time >= GIVEN_UP_AFTER)
    }

    /// Fails with `TimedOut` while the disk hangs.
    pub fn check(&self) -> io::Result<()> {
        self.hung_for().map_or(Ok(()), |_| Err(hung()))
    }

    async fn call<T: Send + 'static>(
        &self,
        turns: &Arc<Semaphore>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        static NUMBERS: AtomicU64 = AtomicU64::new(0);
        let (turn, calls) = (turns.clone().acquire_owned().await, self.calls.clone());
        blocking(move || {
            let call = (Instant::now(), NUMBERS.fetch_add(1, Relaxed));
            calls.lock().insert(call);
            let outcome = work();
            calls.lock().remove(&call);
            drop(turn);
            outcome
        })
        .await
    }
}

impl Pace {
    fn note(&mut self, taken: Duration) {
        let now = Instant::now();
        self.last_ended = Some(now);
        // A read that took longer has hung, and says nothing of the next.
        if (self.slowest()..GIVEN_UP_AFTER).contains(&taken) {
            self.slowest = Some((taken, now));
        }
    }

    fn slowest(&self) -> Duration {
        self.slowest.filter(|(_, at)| at.elapsed() < PACE_MEMORY).map_or(Duration::ZERO, |it| it.0)
    }
}

/// Fails unless `bytes` more in `file` leave some room for whatever shares its disk, such as a bank's log.
pub(crate) fn check_room(file: &File, bytes: u64) -> io::Result<()> {
    let space = rustix::fs::fstatvfs(file)?;
    let spare = (space.f_blocks * space.f_frsize / 20).min(1 << 30);
    if space.f_bavail * space.f_frsize < bytes + spare {
        return Err(io::Error::new(ErrorKind::StorageFull, "its disk is nearly full"));
    }
    Ok(())
}

/// Whether it is the disk that has no room, and not a budget.
pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    error.kind() == ErrorKind::StorageFull
}

pub(crate) fn hung() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "its disk does not answer")
}

#[tokio::test]
async fn a_read_waits_behind_others_for_as_long_as_they_end() {
    let (drive, patience) = (Drive::new(), Duration::from_secs(1));
    let work = || {
        std::thread::sleep(Duration::from_millis(20));
        Ok(())
    };
    let reads = (0..75 * TURNS).map(|_| drive.read_within(patience, work));
    futures_util::future::try_join_all(reads).await.unwrap();
}
