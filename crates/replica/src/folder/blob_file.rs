//! Reads the file of a blob, and keeps the number of mappings within what the kernel allows.
//!
//! A bank may have more blobs than a process may have mappings or open files. So a file is opened for each
//! read. Only one that gets small reads, as lookups are, is mapped, and only while there are mappings to spare.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use allback_protocol::blob::Source;
use memmap2::{Advice, Mmap};
use once_cell::race::OnceBox;

/// Linux allows 65,530 by default, and the allocator and the threads need some too.
const MOST_MAPPINGS: usize = 48_000;
/// Beside a larger read than this, opening the file costs little.
const LOOKUP_BYTES: usize = 16 << 10;
/// The kernel may read no more than this ahead for one call.
const AHEAD_BYTES: usize = 128 << 10;

static MAPPINGS: AtomicUsize = AtomicUsize::new(0);
/// Who may still read each file. A snapshot that is being sent can outlast the folder's need for its blobs.
static READERS: Mutex<BTreeMap<PathBuf, Vec<Weak<BlobFile>>>> = Mutex::new(BTreeMap::new());

pub struct BlobFile {
    path: PathBuf,
    /// Not behind a lock, since a forked child may read it.
    mapping: OnceBox<Mapping>,
}

struct Mapping(Mmap);

impl BlobFile {
    /// It stays readable as long as its file is deleted only by [`remove`].
    pub fn at(path: &Path) -> Arc<BlobFile> {
        let file = Arc::new(BlobFile { path: path.into(), mapping: OnceBox::new() });
        let mut all = READERS.lock().expect("no holder panics");
        let readers = all.entry(path.into()).or_default();
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&file));
        file
    }

    /// One that cannot be opened again, and so must be mapped.
    pub fn nameless(file: &File) -> io::Result<Arc<BlobFile>> {
        let mapping = OnceBox::with_value(Mapping::of(file)?);
        Ok(Arc::new(BlobFile { path: PathBuf::new(), mapping }))
    }

    fn map(&self) -> io::Result<&Mapping> {
        self.mapping.get_or_try_init(|| Mapping::of(&File::open(&self.path)?))
    }

    fn read_unmapped(&self, offset: usize, into: &mut [u8]) -> io::Result<()> {
        if into.len() <= LOOKUP_BYTES
            && MAPPINGS.load(Relaxed) < MOST_MAPPINGS
            && let Ok(mapping) = self.map()
        {
            return mapping.read(offset, into);
        }
        // The file may have been mapped and removed just now.
        match (File::open(&self.path), self.mapping.get()) {
            (_, Some(mapping)) => mapping.read(offset, into),
            (file, None) => file?.read_exact_at(into, offset as u64),
        }
    }
}

impl Source for BlobFile {
    fn read(&self, offset: usize, into: &mut [u8]) -> io::Result<()> {
        match self.mapping.get() {
            Some(mapping) => mapping.read(offset, into),
            None => self.read_unmapped(offset, into).inspect_err(|error| {
                tracing::error!("cannot read {}: {error}", self.path.display());
            }),
        }
    }

    fn read_ahead(&self, part: Range<usize>) {
        let pieces =
            part.clone().step_by(AHEAD_BYTES).map(|at| (at, AHEAD_BYTES.min(part.end - at)));
        if let Some(Mapping(mapping)) = self.mapping.get() {
            pieces.for_each(|(at, len)| _ = mapping.advise_range(Advice::WillNeed, at, len));
        } else if let Ok(file) = File::open(&self.path) {
            for (at, len) in pieces {
                let (len, advice) = ((len as u64).try_into().ok(), rustix::fs::Advice::WillNeed);
                _ = rustix::fs::fadvise(&file, at as u64, len, advice);
            }
        }
    }
}

/// Deletes a file. Any blob that is still in it gets a mapping first.
pub fn remove(path: &Path) -> io::Result<()> {
    let readers = READERS.lock().expect("no holder panics").remove(path).unwrap_or_default();
    readers.iter().filter_map(Weak::upgrade).try_for_each(|reader| reader.map().map(drop))?;
    fs::remove_file(path)
}

impl Mapping {
    fn of(file: &File) -> io::Result<Box<Mapping>> {
        // SAFETY: the folder is locked, and a blob's file is never changed once it is written.
        let mapping = unsafe { Mmap::map(file) }?;
        // Reading ahead of a lookup would push out what other lookups need.
        mapping.advise(Advice::Random)?;
        MAPPINGS.fetch_add(1, Relaxed);
        Ok(Box::new(Mapping(mapping)))
    }

    fn read(&self, offset: usize, into: &mut [u8]) -> io::Result<()> {
        let bytes = self.0.get(offset..offset + into.len()).ok_or(io::ErrorKind::UnexpectedEof)?;
        into.copy_from_slice(bytes);
        Ok(())
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        MAPPINGS.fetch_sub(1, Relaxed);
    }
}

#[test]
fn a_file_is_mapped_only_for_a_lookup_or_to_outlast_its_name() {
    let dir = tempfile::tempdir().unwrap();
    let (path, bytes) = (dir.path().join("blob"), Vec::from_iter((0..100_000).map(|n| n as u8)));
    fs::write(&path, &bytes).unwrap();
    let is_mapped_after = |file: &BlobFile, len: usize| {
        let mut read = vec![0; len];
        file.read_ahead(7..7 + len);
        file.read(7, &mut read).unwrap();
        assert!(read == bytes[7..7 + len]);
        file.mapping.get().is_some()
    };
    let [looked_up, streamed] = [(); 2].map(|()| BlobFile::at(&path));
    assert!(is_mapped_after(&looked_up, 512) && !is_mapped_after(&streamed, 90_000));

    // These are more than the kernel would map.
    let many = Vec::from_iter(
        (0..70_000).map(|_| BlobFile { path: path.clone(), mapping: OnceBox::new() }),
    );
    assert!(many.iter().filter(|file| is_mapped_after(file, 512)).count() < MOST_MAPPINGS);
    drop(many);

    remove(&path).unwrap();
    assert!(!path.exists() && is_mapped_after(&streamed, 90_000));
}
