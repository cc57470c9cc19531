//! Proves to a Slurm allocation that a folder is its cluster's.
//!
//! An allocation finds the secrets by their paths. An earlier task may have moved a folder and left a
//! copy of what it saw, so that the copy would be covered and the secrets bare. It cannot copy a file that it never sees.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};
use rustix::fs::{Mode, OFlags, openat};

/// Random bytes, which no task is shown.
pub const FILE: &str = "seal";
const BYTES: u64 = 32;

/// A folder, and the hash of those bytes.
#[derive(Clone)]
pub struct Seal {
    pub dir: PathBuf,
    hash: blake3::Hash,
}

impl Seal {
    /// It keeps the bytes that `dir` has, since allocations of an earlier process may be taken over.
    pub fn put_on(dir: &Path) -> io::Result<Seal> {
        let mut bytes = read(File::open(dir)?).unwrap_or_default();
        if bytes.len() as u64 != BYTES {
            bytes.resize(BYTES as usize, 0);
            File::open("/dev/urandom")?.read_exact(&mut bytes)?;
            _ = fs::remove_file(dir.join(FILE));
            File::create_new(dir.join(FILE))?.write_all(&bytes)?;
        }
        Ok(Seal { dir: dir.into(), hash: blake3::hash(&bytes) })
    }

    /// Holds on to the folder, if it is still the one that was sealed.
    pub fn open(&self) -> anyhow::Result<OwnedFd> {
        let dir = self.dir.display();
        let folder =
            super::shield::open_folder(&self.dir).with_context(|| format!("cannot use {dir}"))?;
        ensure!(
            read(&folder).is_ok_and(|bytes| blake3::hash(&bytes) == self.hash),
            "a folder of the cluster has been moved, and {dir} is another"
        );
        Ok(folder)
    }
}

/// A task could make a link to the true file, so none is followed.
fn read(folder: impl AsFd) -> io::Result<Vec<u8>> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut bytes = Vec::new();
    File::from(openat(folder, FILE, flags, Mode::empty())?).take(BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

impl std::fmt::Display for Seal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.hash, self.dir.display())
    }
}

impl FromStr for Seal {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Seal, Self::Err> {
        let (hash, dir) = text.split_once(':').unwrap_or_default();
        Ok(Seal { dir: dir.into(), hash: hash.parse()? })
    }
}
