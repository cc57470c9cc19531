//! The names in a data folder, and what is done to its files as wholes.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use super::blobs;
use crate::error::{At, Error};

pub const LOG: &str = "log-";
pub const END: &str = "end-of-log";
pub const SNAPSHOT: &str = "snapshot-";
pub const SET_ASIDE: &str = "damaged-";
pub const BLOBS: &str = "volumes";
pub const SUSPECT: &str = "check-volumes";
pub const PORTABLE: &str = "portable-state";
pub const RESUMING: &str = "resuming";

pub enum ReadError {
    /// The file is not as it was written.
    Damaged(PathBuf),
    Failed(Error),
}

impl From<Error> for ReadError {
    fn from(error: Error) -> Self {
        ReadError::Failed(error)
    }
}

pub fn lock(dir: &Path) -> Result<allback_net::FolderLock, Error> {
    allback_net::make_private(dir).at(dir)?;
    // Without this, a power loss could take the whole of a new folder.
    dir.canonicalize().at(dir)?.ancestors().skip(1).for_each(|parent| _ = sync_dir(parent));
    let path = dir.join("lock");
    match allback_net::FolderLock::take(&path) {
        Ok(lock) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(Error::InUse(dir.into())),
        Err(TryLockError::Error(cause)) => Err(cause).at(&path),
    }
}

/// Moves the log and its snapshots into a new subfolder.
pub fn set_aside(dir: &Path) -> Result<PathBuf, Error> {
    let kept = new_place_aside(dir)?;
    move_log(dir, &kept).map(|()| kept)
}

/// Makes a subfolder for files that cannot be used.
pub fn new_place_aside(dir: &Path) -> Result<PathBuf, Error> {
    let kept = file(dir, SET_ASIDE, numbers(dir, SET_ASIDE)?.last().map_or(1, |last| last + 1));
    fs::create_dir(&kept).at(&kept).map(|()| kept)
}

/// Moves the log, its snapshots and their blobs to another folder, durably.
pub fn move_log(from: &Path, to: &Path) -> Result<(), Error> {
    for path in of_log(from)? {
        let moved = to.join(path.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(moved.parent().expect("it is in `to`")).at(to)?;
        fs::rename(&path, moved).at(&path)?;
    }
    if to.join(BLOBS).exists() {
        sync_dir(&to.join(BLOBS))?;
    }
    sync_dir(to)
}

/// The files of the log, of its snapshots and of their blobs. The note of its end comes first, so that
/// what a crash leaves of them is never taken for a complete, older log.
pub fn of_log(dir: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut paths = Vec::from_iter(Some(dir.join(END)).filter(|it| it.exists()));
    paths.extend(blobs::others(dir, &BTreeSet::new())?);
    for prefix in [SNAPSHOT, LOG] {
        paths.extend(numbers(dir, prefix)?.into_iter().map(|number| file(dir, prefix, number)));
    }
    Ok(paths)
}

/// The size of the log and its snapshots, without their blobs.
pub(crate) fn log_files_bytes(dir: &Path) -> u64 {
    let of = |prefix| numbers(dir, prefix).into_iter().flatten().map(move |n| file(dir, prefix, n));
    of(LOG).chain(of(SNAPSHOT)).filter_map(|path| Some(path.metadata().ok()?.len())).sum()
}

pub fn file(dir: &Path, prefix: &str, number: u64) -> PathBuf {
    dir.join(format!("{prefix}{number:012}"))
}

/// The numbers of the files whose names start with `prefix`, in order.
pub fn numbers(dir: &Path, prefix: &str) -> Result<Vec<u64>, Error> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir).at(dir)? {
        let name = entry.at(dir)?.file_name();
        let number = name.to_str().and_then(|name| name.strip_prefix(prefix)?.parse().ok());
        // A name that is spelled otherwise is not ours.
        numbers.extend(number.filter(|&number| file(dir, prefix, number).ends_with(&name)));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

pub fn sync_dir(dir: &Path) -> Result<(), Error> {
    File::open(dir).and_then(|dir| dir.sync_all()).at(dir)
}
