//! Finds and ends all that descends from a process, whatever has become of its parents and its group.
//!
//! Such processes carry a **mark**: a huge number as their soft limit on file locks. Linux has not enforced
//! that limit since 2.4, but hands it down through `fork`, `exec`, `setsid` and `env -i`, and lets anyone
//! read it of their own processes. See journal/leftover-processes.md.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::mem::ManuallyDrop;
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{FlockOperation, MemfdFlags, fcntl_lock, memfd_create};
use rustix::process::{Pid, Signal, getpid, kill_process};

use super::companion;
use super::mark::{mark_of, set_mark, unmark};

/// The low bits of a mark number one worker's broods. The others are drawn at random for that worker.
const SERIALS: u64 = (1 << 24) - 1;
/// All of the machine's processes are asked for their marks no more often than this.
const CENSUS_INTERVAL: Duration = Duration::from_millis(250);

/// A command's process and all of its descendants. They are killed when this is dropped, or the worker ends.
#[derive(Debug)]
pub struct Brood(u64);

impl Brood {
    /// That of a command which has yet to be started.
    pub fn of(command: &mut Command) -> Brood {
        let mark = next_mark();
        give_mark(command, Some(mark));
        Brood(mark)
    }

    /// That of a process which runs already, but has started no other.
    pub fn adopt(pid: u32) -> Brood {
        let mark = next_mark();
        // If that fails, `own_mark` has said so already.
        _ = Pid::from_raw(pid as i32).map(|pid| set_mark(Some(pid), Some(mark)));
        Brood(mark)
    }
}

fn next_mark() -> u64 {
    static STARTED: AtomicU64 = AtomicU64::new(0);
    own_mark() + 1 + STARTED.fetch_add(1, Relaxed) % SERIALS
}

impl Drop for Brood {
    fn drop(&mut self) {
        sweep(self.0..=self.0);
    }
}

static OWN_MARK: OnceLock<u64> = OnceLock::new();

/// The first time, marks this process, and starts the one that sweeps up after it.
pub(super) fn own_mark() -> u64 {
    *OWN_MARK.get_or_init(|| {
        let mark = (RandomState::new().hash_one(()) >> 2 | 1 << 62) & !SERIALS;
        // Only root could raise a hard limit on locks, so that is no reason to turn the machine down.
        if let Err(cause) = set_mark(None, Some(mark)).and_then(|()| start_sweeper(mark)) {
            tracing::warn!("what tasks start may outlive this worker; see `ulimit -Hx`: {cause}");
        }
        mark
    })
}

fn start_sweeper(mark: u64) -> io::Result<()> {
    // Unlike a pipe's end, such a lock does not live on in a child that a task has forked.
    let life = ManuallyDrop::new(memfd_create("life", MemfdFlags::CLOEXEC)?);
    let lock = || rustix::io::retry_on_intr(|| fcntl_lock(&*life, FlockOperation::LockExclusive));
    lock()?;
    let sweep_up = || _ = lock().map(|()| sweep(mark..=mark + SERIALS));
    // SAFETY: both steps make only system calls.
    unsafe { companion::start(c"sweeper", &[life.as_raw_fd()], sweep_up) }
}

/// Kills all that this process has started. It is about to become `command`, which the sweeper must spare.
pub(crate) fn end_broods_before(command: &mut Command) {
    sweep(own_mark()..=own_mark() + SERIALS);
    give_mark(command, None);
}

fn give_mark(command: &mut Command, mark: Option<u64>) {
    // SAFETY: it is one system call. If that fails, `own_mark` has said so already.
    unsafe { command.pre_exec(move || set_mark(None, mark).or(Ok(()))) };
}

/// Kills all other processes with these marks, and those that they start meanwhile.
fn sweep(marks: RangeInclusive<u64>) {
    let (own, mut has_found) = (getpid(), true);
    while std::mem::take(&mut has_found) {
        companion::for_each_number(c"/proc", |number, _| {
            let Some(pid) = Pid::from_raw(number).filter(|&pid| pid != own) else { return };
            if marks.contains(&mark_of(pid)) && kill_process(pid, Signal::KILL).is_ok() {
                // It can start no other now, but would be found again for as long as it is a zombie.
                has_found |= unmark(Some(pid));
            }
        });
    }
}

/// The processes that have the mark of `pid`, if that is a brood's. The youngest may be missing.
pub(crate) fn kin(pid: u32) -> Vec<u32> {
    type Census = BTreeSet<(u64, i32)>;
    static LAST: Mutex<Option<(Instant, Census)>> = Mutex::new(None);
    let mark_of = |number| Pid::from_raw(number).map_or(0, mark_of);
    let Some(&own) = OWN_MARK.get() else { return Vec::new() };
    let (marks, mark) = (own + 1..=own + SERIALS, mark_of(pid as i32));
    if !marks.contains(&mark) {
        return Vec::new();
    }
    let mut last = LAST.lock();
    last.take_if(|(taken, _)| taken.elapsed() >= CENSUS_INTERVAL);
    let (_, census) = last.get_or_insert_with(|| {
        let mut census = Census::new();
        companion::for_each_number(c"/proc", |number, _| {
            census.extend(Some((mark_of(number), number)).filter(|it| marks.contains(&it.0)));
        });
        (Instant::now(), census)
    });
    let listed = census.range((mark, 0)..(mark + 1, 0)).map(|&(_, number)| number);
    listed.filter(|&number| mark_of(number) == mark).map(|number| number as u32).collect()
}
