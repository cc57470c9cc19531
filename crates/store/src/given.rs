//! The bytes that a put is given: in memory, or in a file that need not fit there.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::limits::MAX_TABLE_BYTES;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, linkat};
use tokio::runtime::Handle;

use crate::StoreError;
use crate::blocking::{blocking, joined, start_blocking};
use crate::drive::Drive;
use crate::manifest::{CHUNK_BYTES, Manifest};

/// The bytes of a table that is about to be put. Clones share them.
///
/// Whatever converts to [`Bytes`] converts to this, without a copy, and so does a
/// [`TableWriter`](crate::TableWriter). For a file, there is [`TableBytes::file`].
#[derive(Clone)]
pub struct TableBytes(pub(crate) Place);

#[derive(Clone)]
pub(crate) enum Place {
    Memory(Bytes),
    /// The user's file, its length when it was opened, and its hashes if they have been [taken](TableBytes::hashed).
    File(Arc<File>, u64, Option<Arc<Manifest>>),
    Spool(Arc<Spool>),
    /// A writer could not keep what it was given, for this reason.
    Spilled(Arc<io::Error>),
}

/// A nameless file that a writer has filled.
pub(crate) struct Spool {
    pub file: File,
    pub drive: Drive,
    pub manifest: Arc<Manifest>,
    /// A file that has lost its last name can get no other. So once it is lent, it keeps one, which that runtime deletes.
    name: Mutex<Option<(PathBuf, Handle)>>,
}

/// All that was written is lost when a spool's disk is given up, so this is longer than others wait.
pub(crate) const SPOOL_PATIENCE: Duration = Duration::from_secs(10);
/// No copy can begin before all is hashed, so a large table is hashed on this many threads.
const HASHERS: usize = 4;
const MIN_CHUNKS_PER_HASHER: usize = 16;

impl TableBytes {
    /// The bytes of a file, which are read a chunk at a time while they are saved.
    ///
    /// If they change before the put has returned, it gives [`StoreError::Unreadable`], or saves
    /// some mixture of old and new. Every copy is the same either way.
    pub fn file(path: impl AsRef<Path>) -> io::Result<TableBytes> {
        // Opening a pipe could wait for ever, and its length says nothing.
        if !std::fs::metadata(&path)?.is_file() {
            return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"));
        }
        let file = File::open(path)?;
        let len = file.metadata()?.len();
        // Those of `/proc` say that they are empty.
        if len == 0 && file.read_at(&mut [0], 0)? > 0 && file.metadata()?.len() == 0 {
            let why = "the file has more than its size says: read it, and put its bytes";
            return Err(io::Error::new(ErrorKind::InvalidInput, why));
        }
        Ok(TableBytes(Place::File(Arc::new(file), len, None)))
    }

    /// How many bytes there are.
    pub fn len(&self) -> u64 {
        match &self.0 {
            Place::Memory(bytes) => bytes.len() as u64,
            Place::File(_, len, _) => *len,
            Place::Spool(spool) => spool.manifest.len(),
            Place::Spilled(_) => 0,
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes, if they are in memory.
    pub fn in_memory(&self) -> Option<&Bytes> {
        if let Place::Memory(bytes) = &self.0 { Some(bytes) } else { None }
    }

    /// Whether they wait in a writer's file, and so take room on a disk.
    pub fn is_spooled(&self) -> bool {
        matches!(self.0, Place::Spool(_))
    }

    /// The same bytes in memory, where their giver can no longer change them. A writer has a file only for too many.
    pub(crate) fn snapshot(&self) -> Option<Bytes> {
        match &self.0 {
            // A few bytes may be part of a large buffer, which they must not keep.
            Place::Memory(bytes) if bytes.len() <= CHUNK_BYTES => {
                Some(Bytes::copy_from_slice(bytes))
            }
            Place::Memory(bytes) => Some(bytes.clone()),
            Place::File(file, len, _) => {
                let mut bytes = vec![0; *len as usize];
                file.read_exact_at(&mut bytes, 0).ok()?;
                Some(bytes.into())
            }
            Place::Spool(_) | Place::Spilled(_) => None,
        }
    }

    /// Refuses bytes that can never be saved.
    pub(crate) fn check(&self) -> Result<(), StoreError> {
        match &self.0 {
            Place::Spilled(cause) => Err(self.blame(cause)),
            _ if self.len() > MAX_TABLE_BYTES => Err(StoreError::TooLarge(self.len())),
            _ => Ok(()),
        }
    }

    /// Whose fault it is that these bytes cannot be read: the user's, or this node's.
    pub(crate) fn blame(&self, cause: &io::Error) -> StoreError {
        match self.0 {
            Place::Memory(_) | Place::File(..) => StoreError::Unreadable(cause.to_string()),
            _ if cause.kind() == ErrorKind::FileTooLarge => {
                StoreError::Unreadable(cause.to_string())
            }
            Place::Spool(_) | Place::Spilled(_) => StoreError::NoSpool(cause.to_string()),
        }
    }

    pub(crate) async fn manifest(&self) -> io::Result<Arc<Manifest>> {
        match &self.0 {
            Place::Spool(spool) => return Ok(spool.manifest.clone()),
            Place::File(.., Some(manifest)) => return Ok(manifest.clone()),
            _ => {}
        }
        let chunks = self.len().div_ceil(CHUNK_BYTES as u64) as usize;
        let share = chunks.div_ceil(HASHERS).max(MIN_CHUNKS_PER_HASHER);
        let start = |first| {
            let (bytes, indices) = (self.clone(), first..chunks.min(first + share));
            start_blocking(move || bytes.hashes(indices))
        };
        let mut hashes = Vec::with_capacity(chunks);
        for hasher in (0..chunks).step_by(share).map(start).collect::<Vec<_>>() {
            hashes.extend(joined(hasher.await).await?);
        }
        Ok(Arc::new(Manifest::try_from((self.len(), hashes)).expect("each chunk was hashed")))
    }

    /// The same bytes. If they are a file's, no put of them saves what that has later.
    pub fn hashed(self) -> Result<TableBytes, StoreError> {
        let Place::File(file, len, None) = &self.0 else { return Ok(self) };
        self.check()?;
        let hashes = self.hashes(0..len.div_ceil(CHUNK_BYTES as u64) as usize);
        let manifest = Manifest::try_from((*len, hashes.map_err(|cause| self.blame(&cause))?));
        let manifest = Arc::new(manifest.expect("each chunk was hashed"));
        Ok(TableBytes(Place::File(file.clone(), *len, Some(manifest))))
    }

    fn hashes(&self, chunks: Range<usize>) -> io::Result<Vec<[u8; 32]>> {
        chunks.map(|index| Ok(*blake3::hash(&self.read(index)?).as_bytes())).collect()
    }

    /// A chunk that matches `manifest`, which must be of these bytes.
    pub(crate) async fn chunk(&self, manifest: &Arc<Manifest>, index: usize) -> io::Result<Bytes> {
        let (bytes, manifest) = (self.clone(), manifest.clone());
        let checked = move || match bytes.read(index)? {
            chunk if manifest.matches(index, &chunk) => Ok(chunk),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "the file has changed")),
        };
        match &self.0 {
            Place::Memory(_) | Place::Spilled(_) => self.read(index),
            Place::File(..) => blocking(checked).await,
            Place::Spool(spool) => spool.drive.read_within(SPOOL_PATIENCE, checked).await,
        }
    }

    fn read(&self, index: usize) -> io::Result<Bytes> {
        let range = index * CHUNK_BYTES..(self.len() as usize).min((index + 1) * CHUNK_BYTES);
        let file = match &self.0 {
            Place::Memory(bytes) => return Ok(bytes.slice(range)),
            Place::File(file, ..) => file,
            Place::Spool(spool) => &spool.file,
            Place::Spilled(_) => return Err(ErrorKind::NotFound.into()),
        };
        let mut chunk = vec![0; range.len()];
        file.read_exact_at(&mut chunk, range.start as u64)?;
        Ok(chunk.into())
    }
}

impl Spool {
    pub fn new(file: File, drive: Drive, manifest: Manifest) -> Spool {
        Spool { file, drive, manifest: Arc::new(manifest), name: Mutex::default() }
    }

    /// Lends the file to the draft of a copy at `path`, on its own disk. Each copy ends with its own table's checksum,
    /// so this fails until the last borrower is deleted.
    pub fn lend(&self, path: &Path) -> io::Result<File> {
        let (mut name, file) = (self.name.lock(), self.file.try_clone()?);
        let link = |path: &Path| {
            let own = format!("/proc/self/fd/{}", file.as_raw_fd());
            linkat(CWD, own, CWD, path, AtFlags::SYMLINK_FOLLOW)
        };
        if name.is_none() {
            let own = path.with_file_name(format!("spool.draft-{:x}", fastrand::u64(..)));
            link(&own)?;
            *name = Some((own, Handle::current()));
        } else if file.metadata()?.nlink() > 1 {
            return Err(ErrorKind::AlreadyExists.into());
        }
        link(path)?;
        Ok(file)
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        if let Some((path, runtime)) = self.name.get_mut().take() {
            let _within = runtime.enter();
            self.drive.detach(|| drop(std::fs::remove_file(path)));
        }
    }
}

impl<B: Into<Bytes>> From<B> for TableBytes {
    fn from(bytes: B) -> TableBytes {
        TableBytes(Place::Memory(bytes.into()))
    }
}
