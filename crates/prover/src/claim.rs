//! A **claim** says which machine has a copy, in case several share the folder that it lies in.
//!
//! Neither a lock nor a [watch](crate::watch) reaches another machine. So only one uses the copy, and the others leave it
//! alone for as long as that one renews its claim. See journal/bugs/copy-on-a-shared-folder.md.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{
    AtFlags, Timespec, Timestamps, UTIME_NOW, readlinkat, statat, symlinkat, utimensat,
};
use rustix::io::Errno;

/// It is a link, since that is made together with its text, and by only one of those who try.
pub(crate) const NAME: &str = "machine";
/// A machine that has restarted is another, and must not wait long for its own folders.
const LASTS: Duration = Duration::from_secs(15);

pub(crate) fn make(folder: &File) -> io::Result<()> {
    match symlinkat(own_text(folder), folder, NAME) {
        Err(Errno::EXIST) if is_anothers(folder) => Err(refusal()),
        Err(Errno::EXIST) => Ok(()),
        made => Ok(made?),
    }
}

/// It does nothing for a folder without a claim.
pub(crate) fn renew(folder: &File) {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    _ = utimensat(folder, NAME, &times, AtFlags::SYMLINK_NOFOLLOW);
}

/// Fails if another machine has a claim that has not lapsed.
pub(crate) fn ensure_not_anothers(folder: &File) -> io::Result<()> {
    let holds = statat(folder, NAME, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(|about| {
        let renewed_at = UNIX_EPOCH + Duration::from_secs(about.st_mtime.max(0) as u64);
        !renewed_at.elapsed().is_ok_and(|age| age > LASTS)
    });
    if holds && is_anothers(folder) { Err(refusal()) } else { Ok(()) }
}

fn is_anothers(folder: &File) -> bool {
    readlinkat(folder, NAME, []).is_ok_and(|it| it.as_bytes() != own_text(folder).as_bytes())
}

/// Locks and watches hold within one kernel and one of its file systems.
fn own_text(folder: &File) -> String {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    format!("{}-{}", boot.trim(), folder.metadata().map_or(0, |it| it.dev()))
}

fn refusal() -> io::Error {
    io::Error::other(
        "another machine has that folder: \
         submit with ALLBACK_PROGRAM_DIR set to a place on each machine's own disk",
    )
}
