//! The small file through which a machine's workers tell each other what they have cached.
//!
//! It is in memory, so using it never waits for a disk. Anyone may damage or delete it: the next member
//! to use it writes back what it last saw there, and each writes its own part again within seconds.
//!
//! ```text
//! /dev/shm/allback-UID/CLUSTER    a checksum, and the `Machine` with its length
//! ```

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::time::Duration;

use allback_protocol::codec::{decode, encode};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio::time::{Instant, sleep};

use super::files::{descriptor_path, own_path};
use super::machine::{Badge, Machine, Uptime};

#[derive(Default)]
pub(super) struct CacheIndex {
    /// Without it this node is alone, and has the whole budget to itself.
    shared: Option<SharedFile>,
    /// What was last seen in the file. It stands in when there is none, or it cannot be used.
    latest: Mutex<(Checksum, Arc<Machine>)>,
}

type Checksum = [u8; 32];

struct SharedFile {
    folder: PathBuf,
    name: String,
    badge: Badge,
    _badge_file: File,
}

/// No one member needs the lock for this long, so its holder has been paused.
const STUCK: Duration = Duration::from_secs(1);
/// An index that nobody has written for this long was left by workers that were killed.
const ABANDONED: Duration = Duration::from_secs(600);
/// Those who wait for the lock try less and less often, or they would starve its holder.
const LOCK_RETRY: RangeInclusive<Duration> = Duration::from_millis(1)..=Duration::from_millis(100);
/// At how many members an update looks, to see whether they have died.
const LOOKS: usize = 8;
const MAX_BYTES: usize = 64 << 20;
const HEADER_BYTES: usize = 32 + 4;

pub(crate) fn uptime() -> Uptime {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    Uptime::new(now.tv_sec as u64, now.tv_nsec as u32)
}

impl CacheIndex {
    /// The index that this user's processes know by `name`.
    pub fn join(name: &str) -> CacheIndex {
        let shared = SharedFile::join(name).inspect_err(warn_alone).ok();
        CacheIndex { shared, latest: Mutex::default() }
    }

    pub fn badge(&self) -> Badge {
        self.shared.as_ref().map(|shared| shared.badge).unwrap_or_default()
    }

    /// Reads it without waiting, and at little cost if it has not changed. It may name members that
    /// have died.
    pub fn glance(&self) -> Arc<Machine> {
        let file = self.shared.as_ref().and_then(|shared| shared.at(|it| File::open(it)).ok());
        self.refresh(file.as_ref())
    }

    /// Changes it while nobody else does. Members that have died are left out first.
    ///
    /// If this process is paused meanwhile, the others go on without it. Then `change` has acted on
    /// an old index, so what it gave is dropped and it runs again.
    pub async fn update<R>(&self, mut change: impl FnMut(&mut Machine) -> R) -> R {
        let dead = self.find_dead();
        loop {
            let file = match &self.shared {
                Some(shared) => shared.lock().await.inspect_err(warn_alone).ok(),
                None => None,
            };
            let mut machine = Machine::clone(&self.refresh(file.as_ref()));
            let Some(file) = file else {
                machine.members.retain(|member| member.badge == self.badge());
                let result = change(&mut machine);
                *self.latest.lock() = (Checksum::default(), Arc::new(machine));
                return result;
            };
            machine.members.retain(|member| !dead.contains(&member.badge));
            let result = change(&mut machine);
            let checksum = write(&file, &machine).inspect_err(warn_alone).unwrap_or_default();
            let was_replaced = file.metadata().is_ok_and(|file| file.nlink() == 0);
            // A child process that is being started has the file open too, so closing would not do.
            let _ = file.unlock();
            if !was_replaced {
                *self.latest.lock() = (checksum, Arc::new(machine));
                return result;
            }
        }
    }

    /// Each look is a system call, so it is made outside the lock, and only at those that others wait
    /// for and a few more. If every member looked at every other, that would take a crowded machine's cores.
    fn find_dead(&self) -> Vec<Badge> {
        let machine = self.glance();
        let is_drawn = || fastrand::usize(..machine.members.len()) < LOOKS;
        let members = machine.members.iter().filter(|member| member.is_awaited() || is_drawn());
        members.map(|member| member.badge).filter(|badge| !badge.is_alive()).collect()
    }

    fn refresh(&self, file: Option<&File>) -> Arc<Machine> {
        let mut latest = self.latest.lock();
        if let Some(file) = file
            && read_header(file).is_some_and(|(checksum, _)| checksum != latest.0)
            && let Some((checksum, machine)) = read(file)
        {
            *latest = (checksum, Arc::new(machine));
        }
        latest.1.clone()
    }
}

impl SharedFile {
    fn join(name: &str) -> io::Result<SharedFile> {
        let user = rustix::process::geteuid().as_raw();
        let folder = PathBuf::from(format!("/dev/shm/allback-{user}"));
        SharedFile::join_in(folder, name)
    }

    fn join_in(folder: PathBuf, name: &str) -> io::Result<SharedFile> {
        let opened = open_own(&folder)?;
        for entry in fs::read_dir(own_path(&opened))?.flatten() {
            let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            if age() > Some(ABANDONED) {
                let _ = fs::remove_file(entry.path());
            }
        }
        let file = tempfile::tempfile_in(own_path(&opened))?;
        let (pid, fd, inode) = (std::process::id(), file.as_raw_fd(), file.metadata()?.ino());
        let badge = Badge { pid, fd, inode };
        if !badge.is_alive() {
            return Err(io::Error::other("/proc does not show this process's files"));
        }
        Ok(SharedFile { folder, name: name.replace('/', "-"), badge, _badge_file: file })
    }

    /// Gives `act` the file's path, through a folder that is this user's whatever happens to its name.
    fn at<R>(&self, act: impl FnOnce(&Path) -> io::Result<R>) -> io::Result<R> {
        let folder = open_own(&self.folder)?;
        act(&own_path(&folder).join(&self.name))
    }

    async fn lock(&self) -> io::Result<File> {
        let (mut seen, mut since, mut pause) = (None, Instant::now(), *LOCK_RETRY.start());
        loop {
            let file = self.at(open)?;
            match file.try_lock() {
                Ok(()) if file.metadata()?.nlink() == 0 => continue,
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error),
            }
            // Each holder writes, so an index that changes has many users and no paused one.
            let state = Some((file.metadata()?.ino(), read_header(&file)));
            if std::mem::replace(&mut seen, state) != state {
                since = Instant::now();
            } else if since.elapsed() > STUCK {
                self.replace()?;
            }
            sleep(pause.mul_f32(0.5 + fastrand::f32() / 2.0)).await;
            pause = (2 * pause).min(*LOCK_RETRY.end());
        }
    }

    /// Leaves a paused holder with the old file. The new one is complete before anybody sees it,
    /// since whoever found an empty index would take the whole budget to be free.
    fn replace(&self) -> io::Result<()> {
        self.at(|path| {
            let mut copy = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            copy.write_all(&fs::read(path).unwrap_or_default())?;
            copy.persist(path).map(drop).map_err(io::Error::from)
        })
    }
}

impl Drop for SharedFile {
    /// The last to leave takes the file away.
    fn drop(&mut self) {
        let is_other = |badge: Badge| badge != self.badge && badge.is_alive();
        if let Ok(file) = self.at(|it| File::open(it))
            && file.try_lock().is_ok()
            && read(&file).is_none_or(|(_, it)| !it.members.iter().any(|it| is_other(it.badge)))
        {
            let _ = self.at(|it| fs::remove_file(it));
        }
    }
}

impl Badge {
    pub fn is_alive(self) -> bool {
        fs::metadata(descriptor_path(self.pid, self.fd)).is_ok_and(|file| file.ino() == self.inode)
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Opens or makes a folder that only this user can write to. It is checked each time: logind and Slurm
/// remove such folders, and another user could then make one with links to this user's files.
fn open_own(path: &Path) -> io::Result<File> {
    let flags = (OFlags::DIRECTORY | OFlags::NOFOLLOW).bits() as i32;
    let open = || File::options().read(true).custom_flags(flags).open(path);
    let folder = open().or_else(|_| {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        open()
    })?;
    let found = folder.metadata()?;
    if found.uid() != rustix::process::geteuid().as_raw() || found.mode() & 0o022 != 0 {
        return Err(io::Error::other(format!("another user can write to {}", path.display())));
    }
    Ok(folder)
}

fn read_header(file: &File) -> Option<(Checksum, usize)> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header, 0).ok()?;
    let (checksum, len) = header.split_first_chunk()?;
    Some((*checksum, u32::from_le_bytes(len.try_into().ok()?) as usize))
}

fn read(file: &File) -> Option<(Checksum, Machine)> {
    let (checksum, len) = read_header(file).filter(|&(_, len)| len <= MAX_BYTES)?;
    let mut body = vec![0; len];
    file.read_exact_at(&mut body, HEADER_BYTES as u64).ok()?;
    (blake3::hash(&body) == checksum).then(|| Some((checksum, decode(&body).ok()?)))?
}

/// It is one system call, so a member that is paused never leaves the file half written.
fn write(file: &File, machine: &Machine) -> io::Result<Checksum> {
    let body = encode(machine);
    let checksum = *blake3::hash(&body).as_bytes();
    file.write_all_at(&[&checksum[..], &(body.len() as u32).to_le_bytes(), &body].concat(), 0)?;
    Ok(checksum)
}

fn warn_alone(error: &io::Error) {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| tracing::warn!("cannot share a cache with this machine's workers: {error}"));
}

#[tokio::test]
async fn a_folder_that_is_made_anew_for_others_to_write_to_is_not_used() {
    use std::os::unix::fs::{PermissionsExt, symlink};

    let top = tempfile::tempdir().unwrap();
    let (folder, precious) = (top.path().join("shared"), top.path().join("precious"));
    let shared = SharedFile::join_in(folder.clone(), "index").ok();
    let index = CacheIndex { shared, latest: Mutex::default() };
    index.update(|_| ()).await;
    assert!(folder.join("index").exists());

    fs::write(&precious, "precious").unwrap();
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
    symlink(&precious, folder.join("index")).unwrap();
    index.update(|_| ()).await;
    assert_eq!(fs::read(&precious).unwrap(), b"precious");
}
