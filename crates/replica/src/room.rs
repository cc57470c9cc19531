//! Notices that the disk is about to fill, while there is still room for the entries that end a job.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use allback_bank::Server;
use allback_protocol::link::Time;

use crate::error::At;
use crate::folder::blob_files_bytes;
use crate::stop::Space;
use crate::{Error, Request};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The log of a bank with small state, and what a job can add until the leader has heard.
const RESERVE_BYTES: u64 = 512 << 20;
/// The next snapshot, and the log until that is saved, take this many times the state.
const RESERVE_STATES: u64 = 4;
/// When the state has lost so much, and half of itself, a snapshot is worth the files that it frees.
const SHED_BYTES: u64 = 256 << 20;
/// The same on a disk that is short of room, where the next job would else begin beside the files of the last.
const SHED_BYTES_IF_SHORT: u64 = 16 << 20;

/// The last look at the disk.
#[derive(Clone, Copy)]
struct Disk {
    free: u64,
    /// The size of all files of blobs, whether or not the state still has those.
    files: Option<u64>,
    /// That takes long to find out, so it is only done with less than this free.
    counts_below: u64,
}

pub(crate) struct Room {
    file_system: (String, u64),
    disk: Arc<Mutex<Disk>>,
    /// The least that has been in stale files since a snapshot was last hastened for those.
    least_stale: u64,
    look_at: Time,
    is_short: bool,
    is_out: bool,
    /// The most that the state has taken since a snapshot was last hastened for that.
    most_state: u64,
}

impl Room {
    /// Watches the disk of `dir` on a thread of its own, since asking a disk can hang.
    pub fn watch(dir: PathBuf) -> Result<Room, Error> {
        // Containers have host names of their own, but share the kernel that numbers the devices.
        let kernel = fs::read_to_string("/proc/sys/kernel/random/boot_id");
        let device = fs::metadata(&dir).at(&dir)?.dev();
        let file_system = (kernel.unwrap_or_else(|_| allback_net::host_name()), device);
        let disk =
            Arc::new(Mutex::new(Disk { free: u64::MAX, files: None, counts_below: RESERVE_BYTES }));
        let shared = Arc::downgrade(&disk);
        let watch = move || {
            while let Some(disk) = shared.upgrade() {
                if let Some(free) = free_bytes_at(&dir) {
                    let counts = free < lock(&disk).counts_below;
                    let files = counts.then(|| blob_files_bytes(&dir));
                    // Files that have gone meanwhile must count as one or the other.
                    let free = files.and_then(|_| free_bytes_at(&dir)).unwrap_or(free);
                    let mut disk = lock(&disk);
                    (disk.free, disk.files) = (free, files);
                }
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("room".into()).spawn(watch).map_err(Error::System)?;
        Ok(Room {
            file_system,
            disk,
            least_stale: 0,
            look_at: Time::ZERO,
            is_short: false,
            is_out: false,
            most_state: 0,
        })
    }

    /// What to tell consensus, if the disk stands otherwise than it did, or much of it could be freed.
    pub fn poll(&mut self, server: &Server, now: Time) -> Option<Request> {
        if now < self.look_at {
            return None;
        }
        self.look_at = now + LOOK_EVERY;
        let (disk, bank) = (*lock(&self.disk), server.bank());
        let free = disk.free;
        let state = bank.bytes() as u64;
        if self.has_shed(state) {
            return Some(Request::HastenSnapshot);
        }
        let reserve = RESERVE_BYTES + RESERVE_STATES * state;
        let unsaved = || server.blobs().iter().map(|it| it.unsaved_bytes() as u64).sum::<u64>();
        let unsaved = if free < reserve + bank.blob_bytes() { unsaved() } else { 0 };
        lock(&self.disk).counts_below = reserve + unsaved;
        // The files of a cut that was dropped, for one, stay until the next snapshot. No job must fail for those.
        let stale = disk.files.map(|it| (it + unsaved).saturating_sub(bank.blob_bytes()));
        if self.has_more_stale(stale.unwrap_or(0)) {
            return Some(Request::HastenSnapshot);
        }
        let is_short = lacks_room(free, stale, reserve, unsaved);
        let is_out = free < RESERVE_BYTES.min(state);
        let is_news = (is_short, is_out) != (self.is_short, self.is_out);
        if (is_short && !self.is_short) || (is_out && !self.is_out) {
            tracing::warn!("this replica's disk is nearly full: {} MiB are free", free >> 20);
        }
        (self.is_short, self.is_out) = (is_short, is_out);
        is_news.then_some(Request::Room { is_short, is_out })
    }

    /// A stop needs room for the portable state, and for the log that is made of that.
    pub fn for_stop(&self, server: &Server) -> Space {
        let state = server.bank().bytes() as u64 + server.bank().blob_bytes();
        let (file_system, free_bytes) = (self.file_system.clone(), lock(&self.disk).free);
        Space { file_system, needed_bytes: 2 * state, free_bytes }
    }

    /// Whether the state has lost much since this last said so, now that it takes so many `bytes`.
    fn has_shed(&mut self, bytes: u64) -> bool {
        let much = if self.is_short { SHED_BYTES_IF_SHORT } else { SHED_BYTES };
        let has_shed = bytes < self.most_state / 2 && self.most_state - bytes > much;
        self.most_state = if has_shed { bytes } else { self.most_state.max(bytes) };
        has_shed
    }

    fn has_more_stale(&mut self, bytes: u64) -> bool {
        let has_more = bytes > self.least_stale + SHED_BYTES_IF_SHORT;
        self.least_stale = if has_more { bytes } else { self.least_stale.min(bytes) };
        has_more
    }
}

/// `stale` files count as free, once it is known how large they are. But a snapshot must be written before they go.
fn lacks_room(free: u64, stale: Option<u64>, reserve: u64, unsaved: u64) -> bool {
    free.saturating_add(stale.unwrap_or(u64::MAX).min(reserve / 2)) < reserve + unsaved
}

fn lock(disk: &Mutex<Disk>) -> MutexGuard<'_, Disk> {
    disk.lock().expect("nothing panics while it has the lock")
}

/// What is free on the disk of `dir`, if that says.
pub(crate) fn free_bytes_at(dir: &Path) -> Option<u64> {
    rustix::fs::statvfs(dir).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

#[test]
fn a_snapshot_is_hastened_once_each_time_that_a_large_state_halves() {
    let mut room = Room::watch(std::env::temp_dir()).unwrap();
    let mut has_shed = |mb: u64| room.has_shed(mb << 20);
    assert_eq!([200, 0, 2000, 1100, 1900].map(&mut has_shed), [false; 5]);
    assert_eq!([900, 900, 10, 0].map(&mut has_shed), [true, false, true, false]);
    room.is_short = true;
    assert_eq!([100, 0, 10, 0].map(|mb| room.has_shed(mb << 20)), [false, true, false, false]);
}

#[test]
fn files_that_the_next_snapshot_frees_hasten_it_and_are_no_shortage() {
    let lacks = |free, stale| lacks_room(free, stale, 500, 100);
    assert!(!lacks(600, Some(0)) && lacks(599, Some(0)));
    assert!(!lacks(550, Some(400)) && !lacks(550, None));
    assert!(lacks(300, Some(4000)) && lacks(300, None), "that snapshot must have room");

    let mut room = Room::watch(std::env::temp_dir()).unwrap();
    let hastens = [5, 400, 400, 0, 100].map(|mb: u64| room.has_more_stale(mb << 20));
    assert_eq!(hastens, [false, true, false, false, true]);
}
