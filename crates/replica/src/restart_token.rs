//! Keeps a replica's [`RestartToken`] in shared memory, which outlives a process but not the machine.
//!
//! No backup or image of a disk has a copy of it, so it shows whether the data folder was rolled back.
//! To be without it is always safe: the replica then catches up before it votes.

use std::fs::{self, DirBuilder, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use allback_consensus::RestartToken;
use allback_protocol::codec;

use crate::error::{At, Error};

pub(crate) const SHARED_MEMORY: &str = "/dev/shm";
/// A restart token is written with one call within one page, so no kill can leave half of it.
const FILE_BYTES: usize = 128;
/// The restart tokens of replicas that have not run for this long are deleted.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

/// The restart token of the replica with one folder and address. It is locked, so one process has it at
/// a time.
pub(crate) struct TokenFile {
    path: PathBuf,
    file: File,
    stored: Option<RestartToken>,
}

impl TokenFile {
    pub fn open(dir: &Path, address: &str) -> io::Result<TokenFile> {
        let tokens = private_folder()?;
        let mut name = DefaultHasher::new();
        (dir.canonicalize()?, address).hash(&mut name);
        let path = tokens.join(format!("mark-{:016x}", name.finish()));
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.try_lock()?;
        let bytes = fs::read(&path)?;
        let stored = codec::decode_each(&bytes).next().and_then(Result::ok);
        if bytes.len() < FILE_BYTES {
            // So that a full memory shows now, when the replica can still do without.
            file.write_all_at(&[0; FILE_BYTES], 0)?;
        }
        // Where many replicas have come and gone this takes seconds, and one with notice may be waiting for this one.
        let others = fs::read_dir(tokens)?.flatten();
        let sweep = move || others.for_each(|other| _ = delete_if_abandoned(&other.path()));
        _ = std::thread::Builder::new().name("old tokens".into()).spawn(sweep);
        Ok(TokenFile { path, file, stored })
    }

    /// What this process or, at first, the one before it has stored.
    pub fn stored(&self) -> Option<RestartToken> {
        self.stored
    }

    pub fn remove(self) -> io::Result<()> {
        fs::remove_file(self.path)
    }

    pub fn store(&mut self, token: RestartToken) -> Result<(), Error> {
        if self.stored.replace(token) == Some(token) {
            return Ok(());
        }
        self.file.write_all_at(&codec::encode(&token), 0).at(&self.path)
    }
}

/// A folder in memory that only this user can write to.
fn private_folder() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let path = Path::new(SHARED_MEMORY).join(format!("allback-marks-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    let found = fs::symlink_metadata(&path)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("others can write to {}", path.display())));
    }
    ensure_in_memory(&path).map(|()| path)
}

pub(crate) fn ensure_in_memory(path: &Path) -> io::Result<()> {
    if rustix::fs::statfs(path)?.f_type as u64 != libc::TMPFS_MAGIC as u64 {
        return Err(io::Error::other(format!("{} is not in memory", path.display())));
    }
    Ok(())
}

fn delete_if_abandoned(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.modified()?.elapsed().is_ok_and(|age| age > KEPT_FOR) {
        let file = File::open(path)?;
        file.try_lock()?;
        fs::remove_file(path)?;
    }
    Ok(())
}
