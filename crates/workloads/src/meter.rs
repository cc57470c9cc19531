//! Counts runs and busy time without the runtime's help.
//!
//! The runtime's counters count a task once, however often it ran. The meter counts every run, in
//! a mapped file in the worker's data folder, so the counts outlive a SIGKILL.

use std::cell::Cell;
use std::fs::{self, OpenOptions};
use std::io;
use std::ops::{Add, Sub};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use memmap2::MmapMut;
use parking_lot::Mutex;

/// What some workers have done since their folders were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    /// How many times a task started.
    pub runs: u64,
    /// The time that `search` tasks spent on their work.
    pub busy: Duration,
}

/// Makes this process count in `dir`, on top of what earlier processes counted there.
pub fn install(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let mut options = OpenOptions::new();
    let file = options.read(true).write(true).create(true).open(dir.join(FILE))?;
    file.set_len((ROWS * size_of::<Row>()) as u64)?;
    // SAFETY: nothing shrinks the file, and it is only written through the atomics below.
    let map = Box::leak(Box::new(unsafe { MmapMut::map_mut(&file)? }));
    // SAFETY: the mapping is page-aligned, long enough and never unmapped, and any bytes are a Row.
    let rows = unsafe { &*map.as_mut_ptr().cast::<[Row; ROWS]>() };
    let mut free = FREE_ROWS.lock();
    METER.set(rows).map_err(|_| io::Error::other("this process has a meter already"))?;
    free.extend(&rows[1..]);
    Ok(())
}

/// Adds up the meters in `dir` and the folders below it. `None` if there are none.
pub fn read(dir: &Path) -> io::Result<Option<Reading>> {
    match fs::read(dir.join(FILE)) {
        Ok(bytes) => return Ok(Some(add_rows(&bytes))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => return Err(error),
    }
    let mut readings = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            readings.extend(read(&entry.path())?);
        }
    }
    Ok(readings.into_iter().reduce(Add::add))
}

impl Add for Reading {
    type Output = Reading;

    fn add(self, other: Reading) -> Reading {
        Reading { runs: self.runs + other.runs, busy: self.busy + other.busy }
    }
}

impl Sub for Reading {
    type Output = Reading;

    /// Stops at zero, since a folder may have been wiped between two readings.
    fn sub(self, earlier: Reading) -> Reading {
        let runs = self.runs.saturating_sub(earlier.runs);
        Reading { runs, busy: self.busy.saturating_sub(earlier.busy) }
    }
}

#[inline]
pub(crate) fn count_run() {
    match OWN_ROW.get() {
        // Only this thread writes here, and a locked add would show in `uts`.
        Some(row) => row.runs.store(row.runs.load(Relaxed) + 1, Relaxed),
        None => count_run_without_row(),
    }
}

pub(crate) fn count_busy(time: Duration) {
    if let Some(rows) = METER.get() {
        let row = OWN_ROW.get().unwrap_or(&rows[0]);
        row.busy_ns.fetch_add(time.as_nanos() as u64, Relaxed);
    }
}

/// Its name in a worker's folder.
pub const FILE: &str = "meter";

/// Each thread has a row to itself until it ends. Those that come too late share the first.
const ROWS: usize = 256;

#[repr(C, align(64))]
struct Row {
    runs: AtomicU64,
    busy_ns: AtomicU64,
}

static METER: OnceLock<&[Row; ROWS]> = OnceLock::new();
static FREE_ROWS: Mutex<Vec<&Row>> = Mutex::new(Vec::new());

/// A thread's row, which another may have once the thread has ended.
struct Loan(Option<&'static Row>);

impl Drop for Loan {
    fn drop(&mut self) {
        OWN_ROW.set(None);
        FREE_ROWS.lock().extend(self.0);
    }
}

thread_local! {
    static OWN_ROW: Cell<Option<&'static Row>> = const { Cell::new(None) };
    /// Apart from `OWN_ROW`, which is quicker to reach for having no destructor.
    static LOAN: Loan = Loan(FREE_ROWS.lock().pop());
}

#[cold]
fn count_run_without_row() {
    if let Some(rows) = METER.get() {
        rows[0].runs.fetch_add(1, Relaxed);
        OWN_ROW.set(LOAN.with(|loan| loan.0));
    }
}

fn add_rows(bytes: &[u8]) -> Reading {
    let rows = bytes.chunks_exact(size_of::<Row>()).map(|row| {
        let word = |n: usize| u64::from_ne_bytes(row.as_chunks().0[n]);
        Reading { runs: word(0), busy: Duration::from_nanos(word(1)) }
    });
    rows.fold(Reading::default(), Add::add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_threads_than_rows_lose_no_count() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(read(dir.path()).unwrap(), None);
        install(&dir.path().join("worker-0")).unwrap();
        let all_alive = std::sync::Barrier::new(300);
        std::thread::scope(|scope| {
            for _ in 0..300 {
                scope.spawn(|| {
                    (0..10_000).for_each(|_| count_run());
                    count_busy(Duration::from_millis(10));
                    all_alive.wait();
                });
            }
        });
        let expected = Reading { runs: 3_000_000, busy: Duration::from_secs(3) };
        assert_eq!(read(dir.path()).unwrap(), Some(expected));
    }
}
