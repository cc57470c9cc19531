//! Notices that the disk is about to fill, while there is still room for the entries that end a job.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use allback_bank::Server;
use allback_protocol::link::Time;

use crate::{Error, Request};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The log of a bank with small state, and what a job can add until the leader has heard.
const RESERVE_BYTES: u64 = 512 << 20;
/// The next snapshot, and the log until that is saved, take this many times the state.
const RESERVE_STATES: u64 = 4;

pub(crate) struct Room {
    free_bytes: Arc<AtomicU64>,
    look_at: Time,
    is_short: bool,
}

impl Room {
    /// Watches the disk of `dir` on a thread of its own, since asking a disk can hang.
    pub fn watch(dir: PathBuf) -> Result<Room, Error> {
        let free_bytes = Arc::new(AtomicU64::new(u64::MAX));
        let shared = Arc::downgrade(&free_bytes);
        let watch = move || {
            while let Some(free_bytes) = shared.upgrade() {
                if let Ok(disk) = rustix::fs::statvfs(&dir) {
                    free_bytes.store(disk.f_bavail.saturating_mul(disk.f_frsize), Relaxed);
                }
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("room".into()).spawn(watch).map_err(Error::System)?;
        Ok(Room { free_bytes, look_at: Time::ZERO, is_short: false })
    }

    /// What to tell consensus, if the disk has become short of room or has ceased to be.
    pub fn poll(&mut self, server: &Server, now: Time) -> Option<Request> {
        if now < self.look_at {
            return None;
        }
        self.look_at = now + LOOK_EVERY;
        let (free, bank) = (self.free_bytes.load(Relaxed), server.bank());
        let reserve = RESERVE_BYTES + RESERVE_STATES * bank.bytes() as u64;
        let unsaved = || server.blobs().iter().map(|it| it.bytes_in_memory() as u64).sum::<u64>();
        let is_short = free < reserve + bank.blob_bytes() && free < reserve + unsaved();
        let is_news = std::mem::replace(&mut self.is_short, is_short) != is_short;
        if is_news && is_short {
            tracing::warn!("this replica's disk is nearly full: {} MiB are free", free >> 20);
        }
        is_news.then_some(Request::ShortOfRoom(is_short))
    }
}
