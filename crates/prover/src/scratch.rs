//! Workers' temporary folders. The last worker that has one removes it, or another does if that one is killed.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{io, process, thread};

use parking_lot::Mutex;
use rustix::fs::{StatVfsMountFlags, fstatvfs};

use crate::claim;
use crate::wire::WIRES;

/// How the name of a folder begins in which a worker has unpacked a program.
pub const FOLDER_PREFIX: &str = "allback-program-";
/// A folder that is younger than this may not be locked yet.
const NEW_FOR: Duration = Duration::from_secs(15);

/// In a worker: its process, and all of its folders.
static OF_WORKER: OnceLock<(u32, Mutex<Vec<Weak<Held>>>)> = OnceLock::new();

/// Dropping it removes the folder, even if that has been made read-only, unless another has it too.
pub(crate) struct Scratch(Arc<Held>);

struct Held {
    path: PathBuf,
    /// Its shared lock tells other workers that the folder is in use.
    lock: File,
}

impl Scratch {
    /// The one at `path`, on a local disk. It is empty unless another worker has it.
    pub fn shared(path: &Path) -> io::Result<Scratch> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        // Others may be making or removing it at the same time.
        for _ in 0..1000 {
            let is_new = match DirBuilder::new().mode(0o700).create(path) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                made => made.is_ok(),
            };
            let held = match open_folder(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                lock => Held { path: path.into(), lock: lock? },
            };
            if !held.is_users() {
                return Err(io::Error::other("another user of this machine has that folder"));
            }
            claim::ensure_not_anothers(&held.lock)?;
            let is_filled = !is_new && fs::read_dir(path).is_ok_and(|mut it| it.next().is_some());
            if is_filled && held.lock.try_lock().is_ok() {
                // Nobody has watched it meanwhile, and a crash of the machine may have emptied its files.
                held.discard();
                continue;
            }
            match held.lock.try_lock_shared() {
                Ok(()) if held.is_in_place() => return Ok(Scratch::hold(held)),
                Err(TryLockError::Error(error)) => return Err(error),
                _ => thread::sleep(Duration::from_millis(2)),
            }
        }
        Err(io::Error::other("another worker is slow to remove that folder"))
    }

    /// Keeps other machines away from it, for as long as this worker [renews](Scratch::renew_claims) that.
    pub fn claim(&self) -> io::Result<()> {
        claim::make(&self.0.lock)
    }

    pub fn renew_claims() {
        of_worker().iter().for_each(|it| claim::renew(&it.lock));
    }

    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// Whether its path still leads to it.
    pub fn is_in_place(&self) -> bool {
        self.0.is_in_place()
    }

    pub fn is_mounted_noexec(&self) -> bool {
        fstatvfs(&self.0.lock).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::NOEXEC))
    }

    /// Removes it even if others have it, since it is damaged.
    pub fn discard(&self) {
        self.0.discard();
    }

    /// In a worker: has its folders removed as it exits. The threads that have them may outlive its `main`.
    pub fn remove_at_exit() {
        extern "C" fn release_all() {
            of_worker().iter().for_each(|it| it.release());
        }
        if OF_WORKER.set((process::id(), Mutex::default())).is_ok() {
            // SAFETY: the handler takes no arguments, and does not unwind.
            unsafe { libc::atexit(release_all) };
        }
    }

    /// Removes those in `place` whose workers are gone.
    pub fn remove_left_over(place: &Path) {
        remove_unused(place, NEW_FOR);
    }

    fn hold(held: Held) -> Scratch {
        let held = Arc::new(held);
        if let Some((_, all)) = OF_WORKER.get() {
            let mut all = all.lock();
            all.retain(|it| it.strong_count() > 0);
            all.push(Arc::downgrade(&held));
        }
        Scratch(held)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.0.release();
    }
}

impl Held {
    /// Another user could change what is in theirs, or swap a part of it for a link while it is removed.
    fn is_users(&self) -> bool {
        // SAFETY: geteuid touches no memory.
        self.lock.metadata().is_ok_and(|it| it.uid() == unsafe { libc::geteuid() })
    }

    fn is_in_place(&self) -> bool {
        let id = |it: io::Result<fs::Metadata>| it.map(|it| (it.dev(), it.ino())).ok();
        id(self.path.symlink_metadata()).is_some_and(|it| Some(it) == id(self.lock.metadata()))
    }

    fn release(&self) {
        _ = self.lock.unlock();
        if !matches!(self.lock.try_lock(), Err(TryLockError::WouldBlock)) {
            self.discard();
        }
    }

    /// It is renamed first, so that nobody finds half of it, and its name is free at once.
    fn discard(&self) {
        let Ok(about) = self.lock.metadata() else { return };
        let aside = self.path.with_extension(about.ino().to_string());
        if self.is_in_place() && claim::ensure_not_anothers(&self.lock).is_ok() {
            let is_aside = fs::rename(&self.path, &aside).is_ok();
            _ = remove_all(if is_aside { &aside } else { &self.path });
        }
    }
}

/// A forked child has none.
fn of_worker() -> Vec<Arc<Held>> {
    let own = OF_WORKER.get().filter(|(pid, _)| *pid == process::id());
    own.map_or(Vec::new(), |(_, all)| all.lock().iter().filter_map(Weak::upgrade).collect())
}

/// Even if it has been made read-only.
pub(crate) fn remove_all(folder: &Path) -> io::Result<()> {
    open_up(folder).and_then(|()| fs::remove_dir_all(folder))
}

fn open_up(folder: &Path) -> io::Result<()> {
    fs::set_permissions(folder, Permissions::from_mode(0o700))?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            open_up(&entry.path())?;
        }
    }
    Ok(())
}

fn open_folder(path: &Path) -> io::Result<File> {
    // Other users may put anything here, and to open a FIFO would wait for ever.
    File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(path)
}

/// Removes the copies of programs and the temporary files that no worker of this machine has. It is for whoever has killed its workers, and
/// starts no more that would do so.
pub fn remove_unused_copies() {
    [crate::copy::place(), WIRES.into()].iter().for_each(|it| remove_unused(it, Duration::ZERO));
    crate::temporary::remove_left_over();
}

fn remove_unused(place: &Path, least_age: Duration) {
    for entry in fs::read_dir(place).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(FOLDER_PREFIX) {
            _ = remove_if_left_over(&entry.path(), least_age);
        }
    }
}

pub(crate) fn remove_if_left_over(path: &Path, least_age: Duration) -> io::Result<()> {
    let held = Held { path: path.into(), lock: open_folder(path)? };
    let is_old = held.lock.metadata()?.modified()?.elapsed().is_ok_and(|age| age > least_age);
    if is_old && held.is_users() && held.lock.try_lock().is_ok() {
        held.discard();
    }
    Ok(())
}

#[test]
fn a_shared_folder_lasts_until_its_last_user_and_one_that_was_left_over_is_not_trusted() {
    let place = tempfile::tempdir().unwrap();
    let path = place.path().join(FOLDER_PREFIX);
    fs::create_dir_all(path.join("torn")).unwrap();
    let first = Scratch::shared(&path).unwrap();
    assert!(!path.join("torn").exists());
    fs::write(path.join("whole"), "").unwrap();
    let second = Scratch::shared(&path).unwrap();
    drop(first);
    assert!(path.join("whole").exists());
    drop(second);
    assert_eq!(fs::read_dir(place.path()).unwrap().count(), 0);
}

#[test]
fn another_machines_folder_is_neither_used_nor_removed_until_its_claim_has_lapsed() {
    let place = tempfile::tempdir().unwrap();
    let path = place.path().join(FOLDER_PREFIX);
    let (file, claim) = (path.join("file"), path.join(claim::NAME));
    fs::create_dir_all(&file).unwrap();
    std::os::unix::fs::symlink("another machine", &claim).unwrap();
    let date = |when: &str| {
        let mut touch = std::process::Command::new("touch");
        assert!(touch.args(["-hd", when]).arg(&claim).status().unwrap().success());
    };
    date("1 hour");
    File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    remove_unused(place.path(), Duration::ZERO);
    assert!(Scratch::shared(&path).is_err() && file.exists());
    date("1 hour ago");
    Scratch::shared(&path).unwrap().claim().unwrap();
    assert!(!file.exists());
}

#[test]
fn a_fifo_among_the_programs_is_not_waited_for() {
    let folder = tempfile::tempdir().unwrap();
    let fifo = folder.path().join(FOLDER_PREFIX);
    assert!(std::process::Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let (sender, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(remove_if_left_over(&fifo, NEW_FOR)));
    assert!(outcome.recv_timeout(Duration::from_secs(30)).unwrap().is_err());
}

#[test]
fn another_users_folder_is_neither_used_nor_removed() {
    let place = tempfile::tempdir().unwrap();
    let (path, link) = (place.path().join(FOLDER_PREFIX), place.path().join("link"));
    fs::create_dir_all(path.join("planted")).unwrap();
    std::os::unix::fs::symlink(&path, &link).unwrap();
    assert!(Scratch::shared(&link).is_err());
    // Only root can give a folder away.
    if std::os::unix::fs::chown(&path, Some(65534), None).is_ok() {
        assert!(Scratch::shared(&path).is_err());
        remove_if_left_over(&path, Duration::ZERO).unwrap();
    }
    assert!(path.join("planted").exists());
}
