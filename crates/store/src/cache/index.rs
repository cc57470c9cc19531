//! The small file through which a machine's workers tell each other what they have cached.
//!
//! It is in memory, so using it never waits for a disk. Anyone may damage or delete it: each member
//! writes its part again within seconds.
//!
//! ```text
//! /dev/shm/allback-UID/CLUSTER    `crowded_until`, a checksum, and the `Machine`
//! ```

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::Duration;

use allback_protocol::codec::{decode, encode};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::files::descriptor_path;
use super::machine::{Badge, Machine, Uptime};

#[derive(Default)]
pub(super) struct Index {
    /// Without it this node is alone, and has the whole budget to itself.
    shared: Option<Shared>,
    /// What stands in for the file when there is none, or it cannot be used.
    alone: Mutex<Machine>,
}

struct Shared {
    path: PathBuf,
    badge: Badge,
    _badge_file: File,
}

/// Nobody needs the lock for this long, so its holder has been paused.
const STUCK: Duration = Duration::from_secs(1);
/// An index that nobody has written for this long was left by workers that were killed.
const ABANDONED: Duration = Duration::from_secs(600);
const MAX_BYTES: u64 = 64 << 20;

pub(crate) fn uptime() -> Uptime {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    Uptime::new(now.tv_sec as u64, now.tv_nsec as u32)
}

impl Index {
    /// The index that this user's processes know by `name`.
    pub fn join(name: &str) -> Index {
        let shared = Shared::join(name).inspect_err(warn_alone).ok();
        Index { shared, alone: Mutex::default() }
    }

    pub fn badge(&self) -> Badge {
        self.shared.as_ref().map(|shared| shared.badge).unwrap_or_default()
    }

    /// Whether somebody wants room now. This costs the same however large the index is.
    pub fn is_crowded(&self) -> bool {
        let read = |shared: &Shared| {
            let mut millis = [0; 8];
            File::open(&shared.path).ok()?.read_exact_at(&mut millis, 0).ok()?;
            Some(Uptime::from_millis(u64::from_le_bytes(millis)))
        };
        let until = self.shared.as_ref().and_then(read);
        uptime() < until.unwrap_or_else(|| self.alone.lock().crowded_until)
    }

    /// Reads it without waiting. It may name members that have died, or be caught half written.
    pub fn glance(&self) -> Option<Machine> {
        read(&File::open(&self.shared.as_ref()?.path).ok()?)
    }

    /// Changes it while nobody else does. Members that have died are left out first.
    pub async fn update<R>(&self, change: impl FnOnce(&mut Machine) -> R) -> R {
        let locked = match &self.shared {
            Some(shared) => shared.lock().await.inspect_err(warn_alone).ok(),
            None => None,
        };
        let Some((file, mut machine)) = locked else { return change(&mut self.alone.lock()) };
        machine.members.retain(|member| member.badge.is_alive());
        let result = change(&mut machine);
        let _ = write(&file, &machine).inspect_err(warn_alone);
        // A child process that is being started has the file open too, so closing would not do.
        let _ = file.unlock();
        result
    }
}

impl Shared {
    fn join(name: &str) -> io::Result<Shared> {
        let user = rustix::process::geteuid().as_raw();
        let folder = PathBuf::from(format!("/dev/shm/allback-{user}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        if fs::symlink_metadata(&folder)?.uid() != user {
            return Err(io::Error::other(format!("{} is another user's", folder.display())));
        }
        for entry in fs::read_dir(&folder)?.flatten() {
            let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            if age() > Some(ABANDONED) {
                let _ = fs::remove_file(entry.path());
            }
        }
        let file = tempfile::tempfile_in(&folder)?;
        let (pid, fd, inode) = (std::process::id(), file.as_raw_fd(), file.metadata()?.ino());
        let badge = Badge { pid, fd, inode };
        if !badge.is_alive() {
            return Err(io::Error::other("/proc does not show this process's files"));
        }
        Ok(Shared { path: folder.join(name.replace('/', "-")), badge, _badge_file: file })
    }

    async fn lock(&self) -> io::Result<(File, Machine)> {
        let (mut began, mut rescued) = (Instant::now(), None);
        loop {
            let file = open(&self.path)?;
            match file.try_lock() {
                Ok(()) if file.metadata()?.nlink() == 0 => {}
                Ok(()) => {
                    let machine = read(&file).or(rescued).unwrap_or_default();
                    return Ok((file, machine));
                }
                // The paused holder keeps the old file, and the others carry on with a new one.
                Err(TryLockError::WouldBlock) if began.elapsed() > STUCK => {
                    (began, rescued) = (Instant::now(), read(&file));
                    let _ = fs::remove_file(&self.path);
                }
                Err(TryLockError::WouldBlock) => sleep(Duration::from_millis(1)).await,
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
    }
}

impl Drop for Shared {
    /// The last to leave takes the file away.
    fn drop(&mut self) {
        let is_other = |badge: Badge| badge != self.badge && badge.is_alive();
        if let Ok(file) = File::open(&self.path)
            && file.try_lock().is_ok()
            && read(&file).is_none_or(|it| !it.members.iter().any(|it| is_other(it.badge)))
        {
            let _ = fs::remove_file(&self.path);
        }
    }
}

impl Badge {
    pub fn is_alive(self) -> bool {
        fs::metadata(descriptor_path(self.pid, self.fd)).is_ok_and(|file| file.ino() == self.inode)
    }
}

fn open(path: &Path) -> io::Result<File> {
    let open = || File::options().read(true).write(true).create(true).truncate(false).open(path);
    open().or_else(|_| {
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
        open()
    })
}

fn read(file: &File) -> Option<Machine> {
    let mut bytes = Vec::with_capacity(16 << 10);
    file.take(MAX_BYTES).read_to_end(&mut bytes).ok()?;
    let (checksum, body) = bytes.get(8..)?.split_first_chunk::<32>()?;
    (blake3::hash(body) == *checksum).then(|| decode(body).ok())?
}

fn write(file: &File, machine: &Machine) -> io::Result<()> {
    let (body, crowded) = (encode(machine), machine.crowded_until.as_millis() as u64);
    let bytes = [&crowded.to_le_bytes()[..], blake3::hash(&body).as_bytes(), &body].concat();
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

fn warn_alone(error: &io::Error) {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| tracing::warn!("cannot share a cache with this machine's workers: {error}"));
}
