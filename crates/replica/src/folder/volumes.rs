//! The files of a snapshot's volumes, each named by its hash. Later snapshots share them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use allback_protocol::volume::{Volume, VolumeId};
use bytes::Bytes;
use memmap2::{Advice, Mmap};

use super::files::{ReadError, VOLUMES, sync_dir};
use crate::error::{At, Error};

/// Makes sure that a volume has a file, and frees its memory. The file may not be durable yet.
pub fn write(dir: &Path, volume: &Volume) -> Result<(), Error> {
    let path = file(dir, volume.id());
    let write = || -> io::Result<()> {
        // What a crash leaves half written is swept before anything comes here again.
        if !fs::exists(&path)? {
            fs::create_dir_all(dir.join(VOLUMES))?;
            fs::write(&path, volume.all_bytes())?;
        } else if volume.is_in_file() {
            return Ok(());
        }
        volume.move_to_file(for_lookups(map(&path)?)?, read_ahead);
        Ok(())
    };
    write().at(&path)
}

/// Makes `volumes` durable. Those that are `saved` are so already.
pub fn save(dir: &Path, volumes: &[Volume], saved: &BTreeSet<VolumeId>) -> Result<(), Error> {
    // All are written before any is synced, so that their memory is free however long that takes.
    volumes.iter().try_for_each(|volume| write(dir, volume))?;
    for volume in volumes.iter().filter(|volume| !saved.contains(&volume.id())) {
        let path = file(dir, volume.id());
        File::open(&path).and_then(|file| file.sync_data()).at(&path)?;
    }
    if volumes.is_empty() { Ok(()) } else { sync_dir(&dir.join(VOLUMES)) }
}

/// Reads a volume once, to check it, and leaves it on the disk.
pub fn load(dir: &Path, id: VolumeId) -> Result<Volume, ReadError> {
    let path = file(dir, id);
    let volume = match map(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        mapping => Some(Volume::new(Bytes::from_owner(mapping.at(&path)?))),
    };
    let volume = volume.filter(|it| it.id() == id).ok_or(ReadError::Damaged(path.clone()))?;
    volume.move_to_file(map(&path).and_then(for_lookups).at(&path)?, read_ahead);
    Ok(volume)
}

/// The files of all volumes but those that are `kept`.
pub fn others(dir: &Path, kept: &BTreeSet<VolumeId>) -> Result<Vec<PathBuf>, Error> {
    let folder = dir.join(VOLUMES);
    let entries = match fs::read_dir(&folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.at(&folder)?,
    };
    let kept: BTreeSet<_> = kept.iter().map(|&id| file(dir, id)).collect();
    let paths = entries.map(|entry| Ok(entry.at(&folder)?.path()));
    paths.filter(|path| !path.as_ref().is_ok_and(|path| kept.contains(path))).collect()
}

fn file(dir: &Path, id: VolumeId) -> PathBuf {
    dir.join(VOLUMES).join(id.to_string())
}

fn map(path: &Path) -> io::Result<Mmap> {
    // SAFETY: the folder is locked, and a volume's file is never changed once it is written.
    unsafe { Mmap::map(&File::open(path)?) }
}

/// Reading ahead of a lookup would push out what other lookups need.
fn for_lookups(mapping: Mmap) -> io::Result<Bytes> {
    mapping.advise(Advice::Random)?;
    Ok(Bytes::from_owner(mapping))
}

fn read_ahead(mapping: &[u8]) {
    // The kernel may do no more than this for one call.
    for piece in mapping.chunks(128 << 10) {
        // SAFETY: this advice changes no memory.
        unsafe {
            libc::madvise(piece.as_ptr().cast_mut().cast(), piece.len(), libc::MADV_WILLNEED)
        };
    }
}
