//! Notices a path that leads through a placeholder which is a link. All of those lead to one more link, the **wire**,
//! whose time of access then changes. See journal/placeholders.md.

use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;
use std::{fs, io};

use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, RenameFlags, Timespec, Timestamps, fstat, renameat_with, utimensat,
};

use crate::scratch::Scratch;

/// Where wires are. A program's own folder may be on a disk that is mounted with `noatime`, or on NFS.
pub(crate) const WIRES: &str = "/dev/shm";
/// Where they are if that keeps no times of access, and one of these is in memory too. A disk would miss those
/// accesses that come while it is frozen for a snapshot.
const OTHER_WIRES: [&str; 4] = ["/run/lock", "/run", "/tmp", "/dev"];
const WIRE: &str = "left-behind";

/// Makes a placeholder that is a link, for the copy in `folder`.
pub(crate) fn link_to_wire(folder: &Path, link: &Path) -> io::Result<()> {
    symlink(wires_folder(WIRES, folder).join(WIRE), link).and_then(|()| arm(link, 0))
}

fn wires_folder(place: &str, copy: &Path) -> PathBuf {
    Path::new(place).join(format!("{}-wire", copy.file_name().unwrap_or_default().display()))
}

/// A link that leads to itself, so whoever follows it gets an error. The workers that share a copy share this too.
///
/// The first of them to see that it was followed arms it again, with a new **stamp** as its time of change. That tells
/// the others.
pub(crate) struct Wire {
    path: PathBuf,
    link: OwnedFd,
    /// The latest stamp whose use has been noted.
    noted: AtomicI64,
    _folder: Scratch,
    /// If it is not in [`WIRES`], the link there that leads to it, and that one's folder.
    lead: Option<(OwnedFd, Scratch)>,
}

impl Wire {
    pub fn of(copy: &Path) -> io::Result<Wire> {
        if let Some(wire) = Wire::at(&wires_folder(WIRES, copy))? {
            return Ok(wire);
        }
        let mut others = OTHER_WIRES
            .into_iter()
            .filter(|it| is_in_memory(it))
            .inspect(|it| Scratch::remove_left_over(it.as_ref()));
        let no_times = || io::Error::other("that is mounted with noatime");
        let wire =
            others.find_map(|it| Wire::at(&wires_folder(it, copy)).ok()?).ok_or_else(no_times)?;
        // The placeholders cannot lead here themselves, since a worker with other mounts may have made them.
        let folder = Scratch::shared(&wires_folder(WIRES, copy))?;
        let lead = folder.path().join(WIRE);
        _ = symlink(&wire.path, &lead);
        if fs::read_link(&lead)? != wire.path {
            return Err(no_times());
        }
        Ok(Wire { lead: Some((open_link(&lead)?, folder)), ..wire })
    }

    /// Gives none if that `folder` keeps no times of access.
    fn at(folder: &Path) -> io::Result<Option<Wire>> {
        let _folder = Scratch::shared(folder)?;
        let (path, drafts) = (_folder.path().join(WIRE), tempfile::tempdir_in(_folder.path())?);
        let draft = drafts.path().join(WIRE);
        symlink(WIRE, &draft).and_then(|()| arm(&draft, 0))?;
        _ = fs::metadata(&draft);
        if draft.symlink_metadata()?.atime() == 0 {
            return Ok(None);
        }
        arm(&draft, 0)?;
        // This fails if another worker has made it, and that one's then counts.
        _ = renameat_with(CWD, &draft, CWD, &path, RenameFlags::NOREPLACE);
        let link = open_link(&path)?;
        Ok(Some(Wire { path, link, noted: AtomicI64::new(0), _folder, lead: None }))
    }

    /// It fails if the wire has been deleted, since nobody can then tell that it was not followed.
    pub fn catch_up(&self, note_use: impl Fn()) -> io::Result<()> {
        let about = fstat(&self.link)?;
        let lead = self.lead.as_ref().map(|(link, _)| fstat(link)).transpose()?;
        if about.st_nlink == 0 || lead.is_some_and(|it| it.st_nlink == 0) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let mut stamp = about.st_mtime * NANOS + about.st_mtime_nsec as i64;
        if about.st_atime != 0 {
            stamp = SystemTime::UNIX_EPOCH.elapsed().map_or(1, |it| it.as_nanos() as i64);
            arm(&self.path, stamp)?;
        }
        if stamp != self.noted.load(SeqCst) {
            // In this order, or another thread could find the stamp known and the use not yet noted.
            note_use();
            self.noted.store(stamp, SeqCst);
        }
        Ok(())
    }
}

const NANOS: i64 = 1_000_000_000;
const TMPFS: rustix::fs::FsWord = 0x0102_1994;

pub(crate) fn is_in_memory(place: &str) -> bool {
    rustix::fs::statfs(place).is_ok_and(|it| it.f_type == TMPFS)
}

fn open_link(link: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(link, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}

/// With `relatime` too, the next access then changes its time.
fn arm(link: &Path, stamp: i64) -> io::Result<()> {
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: 0 },
        last_modification: Timespec { tv_sec: stamp / NANOS, tv_nsec: stamp % NANOS },
    };
    Ok(utimensat(CWD, link, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}
