//! A worker's data folder. Whatever touches a file here blocks, and must go through its [`Drive`].
//!
//! ```text
//! lock                     held for as long as a worker uses the folder
//! disk-ID.v2  cluster-ID   empty: a name cannot be half written
//! tables/0.17              a saved copy: the table's bytes, then its manifest
//! tables/0.17.draft-N      a copy that is not saved yet
//! tables/pack-N            many small copies
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use allback_protocol::tables::DiskId;
use allback_protocol::{ClusterId, Restoration, TableId};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::buffer::spare_capacity;
use rustix::io::{Errno, pread};
use tokio::sync::OnceCell;

use crate::StoreError;
use crate::direct::Direct;
use crate::drive::{Drive, check_room};
use crate::manifest::{CHUNK_BYTES, Chunk, Manifest};
use crate::pack::{damage, is_damage, read_manifest};
use crate::packs::{Location, Packs};
use crate::proof;

pub(crate) struct Folder {
    pub id: DiskId,
    pub drive: Drive,
    pub packs: Arc<Packs>,
    root: PathBuf,
    tables: PathBuf,
    budget: u64,
    /// The size of each copy that has a file of its own. Never locked during a system call.
    saved: Mutex<FxHashMap<TableId, u64>>,
    saved_bytes: AtomicU64,
    unsaved_bytes: AtomicU64,
    /// Locked while a copy's name is given or taken, so that the wrong copy is never deleted.
    names: Mutex<()>,
    dedicated: OnceCell<()>,
    _lock: File,
}

/// A copy being written. Unless it is saved, dropping it leaves nothing behind.
pub(crate) struct PartialCopy {
    room: Reservation,
    table: TableId,
    path: PathBuf,
    file: File,
    direct: Direct,
    is_named: AtomicBool,
}

/// The part of the disk budget that a copy has taken until it is saved.
struct Reservation {
    folder: Arc<Folder>,
    size: u64,
}

/// A saved copy, open for reading. One that proves damaged is deleted, and home then replaces it.
pub(crate) struct SavedCopy {
    pub manifest: Arc<Manifest>,
    folder: Arc<Folder>,
    table: TableId,
    file: File,
    direct: OnceLock<Direct>,
    packed: Option<Location>,
}

/// Raise this whenever the layout of a copy or a pack changes. Otherwise all would be deleted as damaged.
const VERSION: u32 = 2;

/// A table of this size has a file of its own. Making and deleting that costs little beside its bytes.
pub(crate) const OWN_FILE_BYTES: u64 = 1 << 20;

impl Folder {
    /// Opens or makes a data folder, and says which cluster it belongs to.
    pub fn open(root: &Path, budget: u64) -> Result<(Folder, Option<ClusterId>), StoreError> {
        let failed = |cause| StoreError::Folder { path: root.into(), cause };
        fs::create_dir_all(root.join("tables")).map_err(failed)?;
        let lock = File::create(root.join("lock")).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => Folder::scan(root, budget, lock).map_err(failed),
            Err(TryLockError::WouldBlock) => Err(StoreError::FolderInUse(root.into())),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }

    /// Makes the folder belong to `cluster` for good. That must come before its first copy.
    pub async fn dedicate(self: &Arc<Self>, cluster: ClusterId) -> io::Result<()> {
        let folder = self.clone();
        let mark = move || {
            File::create(folder.root.join(format!("cluster-{cluster}")))?;
            File::open(&folder.root)?.sync_all()?;
            // The folder itself may be new. Its parent need not be readable.
            File::open(folder.root.join("..")).map_or(Ok(()), |parent| parent.sync_all())
        };
        self.dedicated.get_or_try_init(|| self.drive.write(mark)).await.copied()
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn contains(&self, table: TableId) -> bool {
        self.has_file(table) || self.packs.find(table).is_some()
    }

    pub fn tables(&self) -> Vec<TableId> {
        let mut tables = self.packs.tables();
        tables.extend(self.saved.lock().keys());
        tables
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes.load(Relaxed) + self.packs.saved_bytes()
    }

    /// Saves a small table's bytes in a pack, if there is room for them.
    pub async fn pack(
        self: Arc<Self>,
        table: TableId,
        manifest: &Manifest,
        mut bytes: Vec<u8>,
    ) -> io::Result<()> {
        let room = self.reserve(manifest.len())?;
        bytes.extend(manifest.trailer(table));
        room.folder.packs.save(table, bytes).await
    }

    /// Starts a copy of `len` bytes, if there is room for it.
    pub fn partial(self: Arc<Self>, table: TableId, len: u64) -> io::Result<PartialCopy> {
        let path = self.tables.join(format!("{table}.draft-{:x}", fastrand::u64(..)));
        let room = self.reserve(len)?;
        let (file, size) = (File::create_new(&path)?, room.size);
        let direct = Direct::open(&file, true);
        let partial = PartialCopy { room, table, path, file, direct, is_named: false.into() };
        check_room(&partial.file, size)?;
        // Otherwise copies that begin together all count on the same room, and fail half way.
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags, fallocate};
            match fallocate(&partial.file, FallocateFlags::empty(), 0, size) {
                Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(partial)
    }

    /// Opens a saved copy, unless the disk hangs.
    pub async fn read(self: Arc<Self>, table: TableId) -> io::Result<Arc<SavedCopy>> {
        let drive = self.drive.clone();
        let open = move || {
            let packed = self.packs.find(table);
            let (file, manifest) = match packed {
                Some(at) => self.open_packed(at).inspect_err(|e| self.packs.judge(at, e))?,
                None => self.open_file(table)?,
            };
            let (manifest, direct) = (Arc::new(manifest), OnceLock::new());
            Ok(Arc::new(SavedCopy { manifest, folder: self, table, file, direct, packed }))
        };
        drive.read(open).await
    }

    /// Deletes the copies of tables that have been freed, in the background.
    pub fn free(self: Arc<Self>, mut tables: Vec<TableId>) {
        self.packs.free(&tables);
        // Once a disk that hangs has recovered, the next audit has these freed again.
        if self.drive.check().is_ok() {
            tables.retain(|&table| self.has_file(table));
            self.drive.clone().delete_each(&tables, move |table| self.delete(table));
        }
    }

    fn has_file(&self, table: TableId) -> bool {
        self.saved.lock().contains_key(&table)
    }

    fn reserve(self: Arc<Self>, len: u64) -> io::Result<Reservation> {
        let size = len + Manifest::trailer_len(len);
        let partials = self.unsaved_bytes.fetch_add(size, Relaxed) + size;
        let room = Reservation { folder: self, size };
        if room.folder.saved_bytes() + partials > room.folder.budget {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk budget is used up"));
        }
        Ok(room)
    }

    fn open_packed(&self, at: Location) -> io::Result<(File, Manifest)> {
        let file = self.packs.open(at)?;
        read_manifest(at.record.table, &file, at.record.copy()).map(|manifest| (file, manifest))
    }

    fn open_file(&self, table: TableId) -> io::Result<(File, Manifest)> {
        let file = File::open(self.path(table)).map_err(|e| self.judge(table, None, e))?;
        let manifest = file.metadata().and_then(|it| read_manifest(table, &file, 0..it.len()));
        manifest.map_err(|e| self.judge(table, Some(&file), e)).map(|manifest| (file, manifest))
    }

    fn delete(&self, table: TableId) {
        // An audit repeats the order for those that are still to be deleted.
        if !self.has_file(table) {
            return;
        }
        // The slow part of deleting a large file is the last close, so that comes after the lock.
        let _file = File::open(self.path(table));
        let _names = self.names.lock();
        self.unlink(table);
    }

    fn scan(root: &Path, budget: u64, lock: File) -> io::Result<(Folder, Option<ClusterId>)> {
        let id = find_disk(root)?.unwrap_or_else(|| DiskId(random_id()));
        let tables = root.join("tables");
        let mut saved = FxHashMap::default();
        for entry in fs::read_dir(&tables)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(table) = TableId::parse(&name) {
                saved.insert(table, entry.metadata()?.len());
            } else if name.contains(".draft-") {
                fs::remove_file(entry.path())?;
            }
        }
        let cluster = find_marker(root, "cluster-")?.map(ClusterId);
        let drive = Drive::new();
        let packs = Arc::new(Packs::scan(&tables, drive.clone())?);
        if !saved.is_empty() || packs.saved_bytes() > 0 {
            if cluster.is_none() {
                return Err(io::Error::other("it has tables, but no longer says of which cluster"));
            }
            // The last run may have died between naming a copy and syncing the name.
            File::open(&tables)?.sync_all()?;
        }
        File::create(root.join(format!("disk-{id}.v{VERSION}")))?;
        let folder = Folder {
            id,
            drive,
            packs,
            root: root.into(),
            tables,
            budget,
            saved_bytes: saved.values().sum::<u64>().into(),
            saved: Mutex::new(saved),
            unsaved_bytes: 0.into(),
            names: Mutex::new(()),
            dedicated: OnceCell::new(),
            _lock: lock,
        };
        Ok((folder, cluster))
    }

    fn path(&self, table: TableId) -> PathBuf {
        self.tables.join(table.to_string())
    }

    fn unlink(&self, table: TableId) {
        match fs::remove_file(self.path(table)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!("cannot delete table {table}, and will try again: {error}");
            }
            _ => {
                let size = self.saved.lock().remove(&table);
                self.saved_bytes.fetch_sub(size.unwrap_or(0), Relaxed);
            }
        }
    }

    /// Deletes a copy if `error` shows it to be damaged.
    fn judge(&self, table: TableId, file: Option<&File>, error: io::Error) -> io::Error {
        let _names = self.names.lock();
        let read = file.and_then(|file| file.metadata().ok()).map(|file| file.ino());
        let replaced = fs::metadata(self.path(table)).is_ok_and(|now| Some(now.ino()) != read);
        if is_damage(&error) && !replaced && self.has_file(table) {
            tracing::warn!("dropping the damaged copy of table {table}: {error}");
            self.unlink(table);
        }
        error
    }
}

impl PartialCopy {
    pub fn drive(&self) -> &Drive {
        &self.room.folder.drive
    }

    /// Writes those of `chunks` that are neighbours together.
    pub fn write(&self, mut chunks: Vec<Chunk>) -> io::Result<()> {
        chunks.sort_unstable_by_key(|(index, _)| *index);
        chunks.chunk_by(|a, b| a.0 + 1 == b.0).try_for_each(|run| {
            let parts = Vec::from_iter(run.iter().map(|(_, bytes)| &bytes[..]));
            self.direct.write(&self.file, (run[0].0 * CHUNK_BYTES) as u64, &parts)
        })
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Makes the copy survive a power loss. A failed fsync is never repeated: the partial copy is
    /// dropped.
    pub fn save(&self, manifest: &Manifest) -> io::Result<()> {
        self.file.write_all_at(&manifest.trailer(self.table), manifest.len())?;
        self.sync()?;
        let Reservation { folder, size } = &self.room;
        let names = folder.names.lock();
        fs::rename(&self.path, folder.path(self.table))?;
        drop(names);
        self.is_named.store(true, Relaxed);
        if let Err(error) = File::open(&folder.tables).and_then(|tables| tables.sync_all()) {
            let _names = folder.names.lock();
            if !folder.has_file(self.table) {
                folder.unlink(self.table);
            }
            return Err(error);
        }
        folder.saved_bytes.fetch_add(*size, Relaxed);
        let replaced = folder.saved.lock().insert(self.table, *size);
        folder.saved_bytes.fetch_sub(replaced.unwrap_or(0), Relaxed);
        Ok(())
    }
}

impl Drop for PartialCopy {
    fn drop(&mut self) {
        if !*self.is_named.get_mut() {
            // This may be the store's own thread, which must never wait for a disk.
            let path = std::mem::take(&mut self.path);
            self.drive().detach(|| drop(fs::remove_file(path)));
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.folder.unsaved_bytes.fetch_sub(self.size, Relaxed);
    }
}

impl SavedCopy {
    /// Reads and checks one chunk, unless the disk hangs.
    pub async fn read(self: &Arc<Self>, index: usize) -> io::Result<Bytes> {
        Ok(self.read_all(index..index + 1).await?.remove(0))
    }

    /// Reads and checks several chunks for the price of one change of thread.
    pub async fn read_all(self: &Arc<Self>, chunks: Range<usize>) -> io::Result<Vec<Bytes>> {
        let copy = self.clone();
        self.folder.drive.read(move || copy.chunks(chunks)).await
    }

    /// The bytes of each range with their [proof](crate::proof), unless the disk hangs.
    pub async fn prove(self: &Arc<Self>, ranges: Vec<Range<usize>>) -> io::Result<Vec<Vec<u8>>> {
        let copy = self.clone();
        // Checking the proof checks the whole chunk, so that is hashed only once.
        let prove = move |range: Range<usize>| {
            let chunk = copy.unchecked(range.start / CHUNK_BYTES)?;
            let proven = proof::prove_in(&chunk, &range).ok_or(ErrorKind::InvalidInput)?;
            copy.check(copy.manifest.is_proven(&range, &proven)).map(|()| proven)
        };
        self.folder.drive.read(move || ranges.into_iter().map(prove).collect()).await
    }

    fn chunks(&self, chunks: Range<usize>) -> io::Result<Vec<Bytes>> {
        let check =
            |index, chunk: Bytes| self.check(self.manifest.matches(index, &chunk)).map(|()| chunk);
        if self.packed.is_some() {
            return chunks.map(|index| check(index, self.unchecked(index)?.into())).collect();
        }
        let (start, end) = (chunks.start * CHUNK_BYTES, self.manifest.range(chunks.end - 1).end);
        let direct = self.direct.get_or_init(|| Direct::open(&self.file, false));
        let mut all =
            direct.read(&self.file, start as u64, end - start).map_err(|it| self.judge(it))?;
        chunks.map(|index| check(index, all.split_to(all.len().min(CHUNK_BYTES)))).collect()
    }

    /// Through the page cache, since the next small read may well be of the same chunk.
    fn unchecked(&self, index: usize) -> io::Result<Vec<u8>> {
        let range = self.manifest.range(index);
        let start = self.packed.map_or(0, |at| at.record.copy().start) + range.start as u64;
        // Into spare capacity, since clearing it first would take half as long as the read.
        let mut chunk = Vec::with_capacity(range.len());
        while chunk.len() < range.len() {
            let at = start + chunk.len() as u64;
            match pread(&self.file, spare_capacity(&mut chunk), at) {
                Ok(0) => return Err(self.judge(ErrorKind::UnexpectedEof.into())),
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(self.judge(error.into())),
            }
        }
        chunk.truncate(range.len());
        Ok(chunk)
    }

    fn check(&self, matches: bool) -> io::Result<()> {
        if matches { Ok(()) } else { Err(self.judge(damage("a chunk does not match its hash"))) }
    }

    fn judge(&self, error: io::Error) -> io::Error {
        let Some(at) = self.packed else {
            return self.folder.judge(self.table, Some(&self.file), error);
        };
        self.folder.packs.judge(at, &error);
        error
    }
}

/// Makes a copy of a worker's folder belong to a restored cluster. Says whether it belonged to any.
pub fn restore_folder(root: &Path, restoration: Restoration) -> io::Result<bool> {
    let marker = |cluster| root.join(format!("cluster-{cluster}"));
    let cluster = find_marker(root, "cluster-")?.map(ClusterId);
    let Some(old) = cluster.filter(|&cluster| marker(cluster).is_file()) else { return Ok(false) };
    fs::rename(marker(old), marker(restoration.cluster(old))).map(|()| true)
}

/// The folder's id, if it has one. It fails if another release has made the folder.
fn find_disk(root: &Path) -> io::Result<Option<DiskId>> {
    for entry in fs::read_dir(root)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let Some(marker) = name.strip_prefix("disk-") else { continue };
        let (id, version) = marker.split_once(".v").unwrap_or((marker, "1"));
        match u64::from_str_radix(id, 16) {
            Ok(id) if version == VERSION.to_string() => return Ok(Some(DiskId(id))),
            Ok(_) => {
                return Err(io::Error::other(format!(
                    "it is of version {version}, and this release reads only version {VERSION}. It \
                     was left as it is: run the release that made it, or use an empty folder"
                )));
            }
            Err(_) => {}
        }
    }
    Ok(None)
}

fn find_marker(root: &Path, prefix: &str) -> io::Result<Option<u64>> {
    let entries = fs::read_dir(root)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.iter().find_map(|entry| {
        u64::from_str_radix(entry.file_name().to_str()?.strip_prefix(prefix)?, 16).ok()
    }))
}

/// From the operating system's randomness: thousands of workers may start in the same instant.
fn random_id() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ())
}

#[test]
fn a_folder_of_another_version_is_refused_and_left_as_it_is() {
    for (marker, words) in [("disk-aa", "of version 1,"), ("disk-aa.v999", "of version 999,")] {
        let dir = tempfile::tempdir().unwrap();
        let partial = dir.path().join("tables/0.17.draft-1");
        fs::create_dir(partial.parent().unwrap()).unwrap();
        File::create(&partial).and_then(|_| File::create(dir.path().join(marker))).unwrap();
        let error = Folder::open(dir.path(), 0).err().unwrap().to_string();
        assert!(error.contains(words) && partial.exists(), "{error}");
    }
}
