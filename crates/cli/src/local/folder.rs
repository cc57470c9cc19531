//! The folder that a local cluster lives in.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use allback_net::make_private;
use anyhow::{Context, Result, bail};
use tempfile::TempDir;

/// The file that tells other programs how to reach the cluster, for as long as it runs.
pub const DESCRIPTION: &str = "cluster.json";

/// A cluster's folder, locked against a second cluster.
pub struct Folder {
    pub path: PathBuf,
    _lock: File,
    _temporary: Option<TempDir>,
}

impl Folder {
    pub fn claim(dir: Option<&Path>) -> Result<Folder> {
        let (path, temporary) = match dir {
            Some(dir) => (std::path::absolute(dir)?, None),
            None => {
                // /tmp is often in memory, where fsync would cost nothing.
                let parent = PathBuf::from(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()));
                let temporary = TempDir::with_prefix_in("allback-", &parent)?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        let lock = make_private(&path).and_then(|()| File::create(path.join("up.lock")));
        let lock = lock.with_context(|| format!("cannot use {}", path.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("{} is in use by another cluster", path.display())
            }
            other => other.with_context(|| format!("cannot lock a file in {}", path.display()))?,
        }
        let _ = fs::remove_file(path.join(DESCRIPTION));
        Ok(Folder { path, _lock: lock, _temporary: temporary })
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.path.join(DESCRIPTION));
    }
}
