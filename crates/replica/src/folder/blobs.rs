//! The files of a snapshot's blobs, each named by its hash. Later snapshots share them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use allback_protocol::blob::{Blob, BlobId};

use super::blob_file::{self, BlobFile};
use super::files::{BLOBS, ReadError, sync_dir};
use crate::error::{At, Error};

/// Makes sure that a blob has a file, and frees its memory. The file may not be durable yet.
pub fn write(dir: &Path, blob: &Blob) -> Result<(), Error> {
    let path = file(dir, blob.id());
    let write = || -> io::Result<()> {
        if !fs::exists(&path)? {
            fs::create_dir_all(dir.join(BLOBS))?;
            fs::write(&path, blob.to_file())?;
        } else if blob.unsaved_bytes() == 0 {
            return Ok(());
        } else if Blob::from_file(blob.id(), &fs::read(&path)?).is_none() {
            // Others may have the damaged file mapped, and a saved snapshot may name it.
            blob_file::remove(&path)?;
            fs::write(&path, blob.to_file())?;
            File::open(&path)?.sync_data()?;
        }
        blob.move_to_file(BlobFile::at(&path));
        Ok(())
    };
    write().at(&path)
}

/// Moves `blobs` to scratch files, until at most `most_bytes` of them are in memory.
///
/// Those have no names, so they are in the way of nothing that is being saved, and no crash leaves any.
pub fn free_memory(dir: &Path, blobs: &[Blob], most_bytes: usize) -> io::Result<()> {
    let mut bytes = 0;
    for blob in blobs.iter().filter(|blob| !blob.is_in_file()) {
        bytes += blob.size();
        if bytes > most_bytes {
            let mut options = File::options();
            let mut file =
                options.read(true).write(true).custom_flags(libc::O_TMPFILE).open(dir)?;
            file.write_all(&blob.to_file())?;
            blob.move_to_scratch(BlobFile::nameless(&file)?);
        }
    }
    Ok(())
}

/// Makes `blobs` durable. Those that are `saved` are so already.
pub fn save(dir: &Path, blobs: &[Blob], saved: &BTreeSet<BlobId>) -> Result<(), Error> {
    // All are written before any is synced, so that their memory is free however long that takes.
    blobs.iter().try_for_each(|blob| write(dir, blob))?;
    for blob in blobs.iter().filter(|blob| !saved.contains(&blob.id())) {
        let path = file(dir, blob.id());
        File::open(&path).and_then(|file| file.sync_data()).at(&path)?;
    }
    if blobs.is_empty() { Ok(()) } else { sync_dir(&dir.join(BLOBS)) }
}

/// The size of all the blobs that have files. Those add a checksum of 4 bytes to each 508.
pub(crate) fn files_bytes(dir: &Path) -> u64 {
    let files = fs::read_dir(dir.join(BLOBS)).into_iter().flatten().flatten();
    files.filter_map(|it| it.metadata().ok()).map(|it| it.len() - it.len() / 128).sum()
}

/// Reads a blob once, to check it, and leaves it on the disk.
pub fn load(dir: &Path, id: BlobId) -> Result<Blob, ReadError> {
    let path = file(dir, id);
    let blob = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        bytes => Blob::from_file(id, &bytes.at(&path)?),
    };
    let blob = blob.ok_or(ReadError::Damaged(path.clone()))?;
    blob.move_to_file(BlobFile::at(&path));
    Ok(blob)
}

/// The same without reading it. That its file is missing, or of another size, shows all the same.
pub fn open(dir: &Path, id: BlobId, size: usize) -> Result<Blob, ReadError> {
    let path = file(dir, id);
    let blob = match fs::metadata(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        found => Blob::in_file(id, size, BlobFile::at(&path), found.at(&path)?.len()),
    };
    blob.ok_or(ReadError::Damaged(path))
}

/// The files of all blobs but those that are `kept`. Whatever has another kind of name is not ours.
pub fn others(dir: &Path, kept: &BTreeSet<BlobId>) -> Result<Vec<PathBuf>, Error> {
    let folder = dir.join(BLOBS);
    let entries = match fs::read_dir(&folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.at(&folder)?,
    };
    let kept: BTreeSet<_> = kept.iter().map(|&id| file(dir, id)).collect();
    let mut others = Vec::new();
    for entry in entries {
        let entry = entry.at(&folder)?;
        let is_ours = entry.file_name().to_str().is_some_and(BlobId::is_name)
            && entry.file_type().is_ok_and(|it| it.is_file());
        others.extend(Some(entry.path()).filter(|path| is_ours && !kept.contains(path)));
    }
    Ok(others)
}

pub fn file(dir: &Path, id: BlobId) -> PathBuf {
    dir.join(BLOBS).join(id.to_string())
}

#[test]
fn a_blob_in_a_scratch_file_takes_no_memory_and_is_still_saved() {
    let dir = tempfile::tempdir().unwrap();
    let blobs = [1, 2, 3].map(|byte| Blob::new(vec![byte; 5000].into()));
    free_memory(dir.path(), &blobs, 5000).unwrap();
    assert_eq!(blobs.each_ref().map(Blob::is_in_file), [false, true, true]);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);

    // A crash has left a part of its own file.
    fs::create_dir(dir.path().join(BLOBS)).unwrap();
    fs::write(file(dir.path(), blobs[1].id()), [2; 100]).unwrap();
    save(dir.path(), &blobs, &BTreeSet::new()).unwrap();
    for blob in &blobs {
        assert!(load(dir.path(), blob.id()).is_ok_and(|it| it.read_all() == blob.read_all()));
        assert_eq!(blob.unsaved_bytes(), 0);
    }
}
