//! A worker's temporary folders, which another worker removes if this one is killed.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{StatVfsMountFlags, fstatvfs};
use tempfile::TempDir;

/// How the name of a folder begins in which a worker has unpacked a program.
pub const FOLDER_PREFIX: &str = "allback-program-";
/// A folder that is younger than this may not be locked yet.
const NEW_FOR: Duration = Duration::from_secs(15);

/// Dropping it removes the folder, even if that has been made read-only.
pub(crate) struct Scratch {
    folder: TempDir,
    /// Tells other workers that the folder is not left over from a crash.
    lock: File,
}

impl Scratch {
    pub fn new_in(place: &Path) -> io::Result<Scratch> {
        let private = Permissions::from_mode(0o700);
        let mut builder = tempfile::Builder::new();
        let folder = builder.prefix(FOLDER_PREFIX).permissions(private).tempdir_in(place)?;
        let lock = File::open(&folder)?;
        // Where there are no locks, nobody can take one in order to remove the folder either.
        _ = lock.try_lock();
        Ok(Scratch { folder, lock })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn is_mounted_noexec(&self) -> bool {
        fstatvfs(&self.lock).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::NOEXEC))
    }

    /// Removes those in `place` whose workers are gone.
    pub fn remove_left_over(place: &Path) {
        for entry in fs::read_dir(place).into_iter().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(FOLDER_PREFIX.as_bytes()) {
                _ = remove_if_left_over(&entry.path());
            }
        }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = set_modes(self.path(), &|_| 0o700);
    }
}

/// Gives a folder and all those in it the modes that `mode` has for them.
pub(crate) fn set_modes(folder: &Path, mode: &dyn Fn(&Path) -> u32) -> io::Result<()> {
    fs::set_permissions(folder, Permissions::from_mode(0o700))?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            set_modes(&entry.path(), mode)?;
        }
    }
    fs::set_permissions(folder, Permissions::from_mode(mode(folder)))
}

fn remove_if_left_over(path: &Path) -> io::Result<()> {
    // Other users may put anything here, and to open a FIFO would wait for ever.
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let folder = File::options().read(true).custom_flags(flags).open(path)?;
    let is_old = folder.metadata()?.modified()?.elapsed().is_ok_and(|age| age > NEW_FOR);
    if !is_old || folder.try_lock().is_err() {
        return Ok(());
    }
    set_modes(path, &|_| 0o700).and_then(|()| fs::remove_dir_all(path))
}

#[test]
fn a_fifo_among_the_programs_is_not_waited_for() {
    let folder = tempfile::tempdir().unwrap();
    let fifo = folder.path().join(FOLDER_PREFIX);
    assert!(std::process::Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let (sender, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(remove_if_left_over(&fifo)));
    assert!(outcome.recv_timeout(Duration::from_secs(30)).unwrap().is_err());
}
