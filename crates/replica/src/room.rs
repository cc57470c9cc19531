//! Notices that the disk is about to fill, while there is still room for the entries that end a job.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use allback_bank::Server;
use allback_protocol::link::Time;

use crate::error::At;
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

pub(crate) struct Room {
    file_system: (String, u64),
    free_bytes: Arc<AtomicU64>,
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
        let free_bytes = Arc::new(AtomicU64::new(u64::MAX));
        let shared = Arc::downgrade(&free_bytes);
        let watch = move || {
            while let Some(free_bytes) = shared.upgrade() {
                if let Some(free) = free_bytes_at(&dir) {
                    free_bytes.store(free, Relaxed);
                }
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("room".into()).spawn(watch).map_err(Error::System)?;
        Ok(Room {
            file_system,
            free_bytes,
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
        let (free, bank) = (self.free_bytes.load(Relaxed), server.bank());
        let state = bank.bytes() as u64;
        if self.has_shed(state) {
            return Some(Request::HastenSnapshot);
        }
        let reserve = RESERVE_BYTES + RESERVE_STATES * state;
        let unsaved = || server.blobs().iter().map(|it| it.unsaved_bytes() as u64).sum::<u64>();
        let is_short = free < reserve + bank.blob_bytes() && free < reserve + unsaved();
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
        let (file_system, free_bytes) = (self.file_system.clone(), self.free_bytes.load(Relaxed));
        Space { file_system, needed_bytes: 2 * state, free_bytes }
    }

    /// Whether the state has lost much since this last said so, now that it takes so many `bytes`.
    fn has_shed(&mut self, bytes: u64) -> bool {
        let much = if self.is_short { SHED_BYTES_IF_SHORT } else { SHED_BYTES };
        let has_shed = bytes < self.most_state / 2 && self.most_state - bytes > much;
        self.most_state = if has_shed { bytes } else { self.most_state.max(bytes) };
        has_shed
    }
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
