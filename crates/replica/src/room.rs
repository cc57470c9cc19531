//! Notices that the disk is about to fill, while there is still room for the entries that end a job.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use allback_bank::Server;
use allback_consensus::DiskRoom;
use allback_protocol::link::Time;

use crate::{Error, Request};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The log of a bank with small state, and what a job can add until the leader has heard.
const RESERVE_BYTES: u64 = 512 << 20;
/// The next snapshot, and a log of the usual length until that is saved, take this many times the state. Such a log
/// only saves the replica work, so no job is failed to keep room for it.
const AMPLE_STATES: u64 = 4;
/// When the state has lost so much, and half of itself, a snapshot is worth the files that it frees.
const SHED_BYTES: u64 = 256 << 20;
/// The same on a disk that is short of room, where the next job would else begin beside the files of the last.
const SHED_BYTES_IF_SHORT: u64 = 16 << 20;

pub(crate) struct Room {
    free_bytes: Arc<AtomicU64>,
    look_at: Time,
    left: DiskRoom,
    /// The most that the state has taken since a snapshot was last hastened for that.
    most_state: u64,
}

impl Room {
    /// Watches the disk of `dir` on a thread of its own, since asking a disk can hang.
    pub fn watch(dir: PathBuf) -> Result<Room, Error> {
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
        Ok(Room { free_bytes, look_at: Time::ZERO, left: DiskRoom::Ample, most_state: 0 })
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
        let unsaved = || server.blobs().iter().map(|it| it.unsaved_bytes() as u64).sum::<u64>();
        // To count what is unsaved takes a look at every blob.
        let left = match judge(free, state, bank.blob_bytes()) {
            DiskRoom::Ample => DiskRoom::Ample,
            _ => judge(free, state, unsaved()),
        };
        if left > self.left.max(DiskRoom::Tight) {
            tracing::warn!("this replica's disk is nearly full: {} MiB are free", free >> 20);
        }
        (std::mem::replace(&mut self.left, left) != left).then_some(Request::Room(left))
    }

    /// How much more room a stop needs: for the portable state, and for the log that is made of that.
    pub fn lacks_for_stop(&self, server: &Server) -> u64 {
        let state = server.bank().bytes() as u64 + server.bank().blob_bytes();
        (2 * state).saturating_sub(self.free_bytes.load(Relaxed))
    }

    /// Whether the state has lost much since this last said so, now that it takes so many `bytes`.
    fn has_shed(&mut self, bytes: u64) -> bool {
        let much = if self.left == DiskRoom::Ample { SHED_BYTES } else { SHED_BYTES_IF_SHORT };
        let has_shed = bytes < self.most_state / 2 && self.most_state - bytes > much;
        self.most_state = if has_shed { bytes } else { self.most_state.max(bytes) };
        has_shed
    }
}

/// How a disk stands with so many bytes `free`, for a `state` of that size in memory and so many in `unsaved` blobs.
fn judge(free: u64, state: u64, unsaved: u64) -> DiskRoom {
    let has_room_for = |states: u64| free >= RESERVE_BYTES + unsaved + states * state;
    if has_room_for(AMPLE_STATES) {
        DiskRoom::Ample
    } else if has_room_for(1) {
        DiskRoom::Tight
    } else if free >= RESERVE_BYTES.min(state) {
        DiskRoom::Short
    } else {
        DiskRoom::Out
    }
}

/// What is free on the disk of `dir`, if that says.
pub(crate) fn free_bytes_at(dir: &Path) -> Option<u64> {
    rustix::fs::statvfs(dir).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

#[test]
fn a_disk_is_short_only_once_the_next_snapshot_would_eat_into_the_reserve() {
    use DiskRoom::*;
    let with = |unsaved: u64| move |free: u64| judge(free << 20, 900 << 20, unsaved << 20);
    assert_eq!([5000, 3880, 1500, 1400, 500].map(with(0)), [Ample, Tight, Tight, Short, Out]);
    assert_eq!([5000, 2400].map(with(1000)), [Tight, Short]);
}

#[test]
fn a_snapshot_is_hastened_once_each_time_that_a_large_state_halves() {
    let mut room = Room::watch(std::env::temp_dir()).unwrap();
    let mut has_shed = |mb: u64| room.has_shed(mb << 20);
    assert_eq!([200, 0, 2000, 1100, 1900].map(&mut has_shed), [false; 5]);
    assert_eq!([900, 900, 10, 0].map(&mut has_shed), [true, false, true, false]);
    room.left = DiskRoom::Tight;
    assert_eq!([100, 0, 10, 0].map(|mb| room.has_shed(mb << 20)), [false, true, false, false]);
}
