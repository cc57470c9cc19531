//! Notices that the disk is about to fill, while there is still room for the entries that end a job.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use allback_protocol::limits::LEAST_FREE_BYTES;
use allback_protocol::link::Time;
use allback_server::Server;

use crate::error::At;
use crate::folder::{blob_files_bytes, log_files_bytes};
use crate::stop::Space;
use crate::{Error, Request};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The log of a bank with small state, and what a job can add until the leader has heard.
const RESERVE_BYTES: u64 = 512 << 20;
/// The next snapshot, and the log until that is saved, take this many times its size.
const RESERVE_SNAPSHOTS: u64 = 2;
/// When the state has lost so much, and half of itself, a snapshot is worth the files that it frees.
const SHED_BYTES: u64 = 256 << 20;
/// The same on a disk that is short of room, where the next job would else begin beside the files of the last.
const SHED_BYTES_IF_SHORT: u64 = 16 << 20;

/// The last look at the disk.
#[derive(Clone, Copy)]
struct Disk {
    free: u64,
    files: Option<Sizes>,
    /// That takes long to find out, so it is only done with less than this free.
    counts_below: u64,
}

/// What the state takes, or what its files do, which may have much that it has lost.
#[derive(Clone, Copy)]
struct Sizes {
    /// On the disk, that is the log and its snapshot.
    memory: u64,
    blobs: u64,
}

/// How a disk stands.
struct Standing {
    /// About what the next snapshot frees.
    stale: u64,
    /// What is free beyond the reserve.
    spare: u64,
    is_short: bool,
    is_out: bool,
}

pub(crate) struct Room {
    file_system: (String, u64),
    disk: Arc<Mutex<Disk>>,
    /// The least that has been in stale files since a snapshot was last hastened for those.
    least_stale: u64,
    look_at: Time,
    spare_bytes: u64,
    is_short: bool,
    is_out: bool,
    /// The most that the state has taken since a snapshot was last hastened for that.
    most_state: u64,
    /// The same for its blobs.
    most_blobs: u64,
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
                    let files = counts.then(|| Sizes {
                        memory: log_files_bytes(&dir),
                        blobs: blob_files_bytes(&dir),
                    });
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
            spare_bytes: 0,
            is_short: false,
            is_out: false,
            most_state: 0,
            most_blobs: 0,
        })
    }

    /// What to tell consensus, if the disk stands otherwise than it did, or much of it could be freed.
    pub fn poll(&mut self, server: &Server, now: Time) -> Option<Request> {
        if now < self.look_at {
            return None;
        }
        let (disk, bank) = (*lock(&self.disk), server.bank());
        let sizes = Sizes { memory: bank.bytes() as u64, blobs: bank.blob_bytes() };
        let unsaved = || server.blobs().iter().map(|it| it.unsaved_bytes() as u64).sum();
        self.judge(disk, sizes, unsaved, now)
    }

    fn judge(
        &mut self,
        disk: Disk,
        sizes: Sizes,
        unsaved: impl FnOnce() -> u64,
        now: Time,
    ) -> Option<Request> {
        let (free, state) = (disk.free, sizes.memory);
        if self.has_shed(state) {
            return Some(Request::HastenSnapshot);
        }
        let near = 2 * (RESERVE_BYTES + RESERVE_SNAPSHOTS * state);
        let unsaved = if free < near + sizes.blobs { unsaved() } else { 0 };
        let Standing { stale, spare, is_short, is_out } = disk.standing(sizes, unsaved);
        lock(&self.disk).counts_below = near + unsaved;
        let has_lost_blobs = disk.files.is_some() && self.has_lost_blobs(sizes);
        if self.has_more_stale(stale, state) || has_lost_blobs {
            return Some(Request::HastenSnapshot);
        }
        self.look_at = now + if disk.files.is_some() { LOOK_EVERY / 4 } else { LOOK_EVERY };
        // Only its first bits are told, so that it is seldom news.
        let unit = (spare / 8).next_power_of_two();
        let spare_bytes = spare / unit * unit;
        let is_news =
            (is_short, is_out, spare_bytes) != (self.is_short, self.is_out, self.spare_bytes);
        if (is_short && !self.is_short) || (is_out && !self.is_out) {
            tracing::warn!("this replica's disk is nearly full: {} MiB are free", free >> 20);
        }
        (self.is_short, self.is_out, self.spare_bytes) = (is_short, is_out, spare_bytes);
        is_news.then_some(Request::Room { is_short, is_out, spare_bytes })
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

    /// The stale files need not grow by that, since an earlier snapshot may free as much at the same time.
    fn has_lost_blobs(&mut self, state: Sizes) -> bool {
        let has_lost = self.most_blobs > state.blobs + SHED_BYTES_IF_SHORT.max(state.memory / 2);
        self.most_blobs = if has_lost { state.blobs } else { self.most_blobs.max(state.blobs) };
        has_lost
    }

    /// Whether so many stale `bytes` are worth another snapshot of the `state`.
    fn has_more_stale(&mut self, bytes: u64, state: u64) -> bool {
        let has_more = bytes > self.least_stale + SHED_BYTES_IF_SHORT.max(state / 2);
        self.least_stale = if has_more { bytes } else { self.least_stale.min(bytes) };
        has_more
    }
}

impl Disk {
    /// So many bytes of the `state`'s blobs are `unsaved`.
    fn standing(self, state: Sizes, unsaved: u64) -> Standing {
        let files =
            self.files.unwrap_or(Sizes { blobs: state.blobs.saturating_sub(unsaved), ..state });
        // Much of the state takes several times more in memory than written out, and all of it came by the log.
        let snapshots = RESERVE_SNAPSHOTS * state.memory.min(files.memory);
        let stale = (files.blobs + unsaved).saturating_sub(state.blobs)
            + files.memory.saturating_sub(state.memory);
        let reserve = RESERVE_BYTES + snapshots;
        // A job that fails takes its part of the snapshot with it, so a large one need not fit.
        let is_out = self.free < unsaved + RESERVE_BYTES.min(LEAST_FREE_BYTES as u64 + snapshots);
        // No job must fail for stale files. But a snapshot has to be written before they go.
        let is_short = self.free.saturating_add(stale.min(reserve / 2)) < reserve + unsaved;
        let spare = self.free.saturating_sub(reserve + unsaved);
        Standing { stale, spare, is_short: is_short || is_out, is_out }
    }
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
    let lacks = |free: u64, stale: u64| {
        let files = Some(Sizes { memory: 0, blobs: stale << 20 });
        let disk = Disk { free: free << 20, files, counts_below: 0 };
        disk.standing(Sizes { memory: 0, blobs: 88 << 20 }, 88 << 20).is_short
    };
    assert!(!lacks(600, 0) && lacks(599, 0) && !lacks(550, 400));
    assert!(lacks(300, 4000), "that snapshot must have room");

    let mut room = Room::watch(std::env::temp_dir()).unwrap();
    let hastens = [5, 400, 400, 0, 100].map(|mb: u64| room.has_more_stale(mb << 20, 0));
    assert_eq!(hastens, [false, true, false, false, true]);
}

#[test]
fn the_reserve_goes_by_what_the_state_takes_on_the_disk() {
    let is_short = |free: u64, written: u64| {
        let files = Some(Sizes { memory: written << 20, blobs: 0 });
        let disk = Disk { free: free << 20, files, counts_below: 0 };
        disk.standing(Sizes { memory: 900 << 20, blobs: 0 }, 0).is_short
    };
    assert!(!is_short(3800, 200) && !is_short(1000, 200) && is_short(2000, 900));
}

#[test]
fn blobs_that_go_hasten_one_snapshot_whatever_the_stale_files_do() {
    let mut room = Room::watch(std::env::temp_dir()).unwrap();
    let has_lost = |mb: u64| room.has_lost_blobs(Sizes { memory: 0, blobs: mb << 20 });
    assert_eq!([190, 180, 143, 143, 200].map(has_lost), [false, false, true, false, false]);
}

#[test]
fn a_job_that_goes_just_as_a_snapshot_frees_the_log_hastens_another() {
    let mut room = Room::watch(std::env::temp_dir()).unwrap();
    let hastens = |(log_mb, blobs_mb): (u64, u64)| {
        let files = Some(Sizes { memory: log_mb << 20, blobs: 190 << 20 });
        let disk = Disk { free: 900 << 20, files, counts_below: 0 };
        let request =
            room.judge(disk, Sizes { memory: 0, blobs: blobs_mb << 20 }, || 0, Time::ZERO);
        matches!(request, Some(Request::HastenSnapshot))
    };
    assert_eq!([(50, 190), (50, 190), (0, 143), (0, 143)].map(hastens), [true, false, true, false]);
}
