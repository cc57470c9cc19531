//! Keeps a second process out of a data folder.

use std::fs::{File, TryLockError};
use std::path::Path;

/// A lock on a file, which ends when this is dropped.
#[derive(Debug)]
pub struct FolderLock(File);

impl FolderLock {
    /// Makes the file at `path` if it is missing, and locks it without waiting.
    pub fn take(path: &Path) -> Result<FolderLock, TryLockError> {
        let file = File::create(path).map_err(TryLockError::Error)?;
        file.try_lock().map(|()| FolderLock(file))
    }
}

impl Drop for FolderLock {
    /// Closing is not enough: a child that another thread has just forked has the file open too.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

#[test]
fn a_childs_copy_of_the_file_does_not_keep_the_lock() {
    let dir = tempfile::tempdir().unwrap();
    let take = || FolderLock::take(&dir.path().join("lock"));
    let first = take().unwrap();
    let _inherited = first.0.try_clone().unwrap();
    assert!(matches!(take(), Err(TryLockError::WouldBlock)));
    drop(first);
    take().unwrap();
}
