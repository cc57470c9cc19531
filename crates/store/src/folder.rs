//! A worker's data folder. Whatever touches a file here blocks, and must go through its [`Drive`].
//!
//! ```text
//! lock                     held for as long as a worker uses the folder
//! disk-ID  cluster-ID      empty: a name cannot be half written
//! tables/0.17              a saved copy: the table's bytes, then its manifest
//! tables/0.17.draft-N      a copy that is not saved yet
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use allback_protocol::tables::DiskId;
use allback_protocol::{ClusterId, Restoration, TableId};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::StoreError;
use crate::drive::Drive;
use crate::manifest::Manifest;

pub(crate) struct Folder {
    pub id: DiskId,
    pub drive: Drive,
    root: PathBuf,
    tables: PathBuf,
    budget: u64,
    /// The size of each saved copy's file. Never locked during a system call.
    saved: Mutex<FxHashMap<TableId, u64>>,
    saved_bytes: AtomicU64,
    draft_bytes: AtomicU64,
    /// Locked while a copy's name is given or taken, so that the wrong copy is never deleted.
    names: Mutex<()>,
    cluster_is_saved: Mutex<bool>,
    _lock: File,
}

/// A copy being written. Unless it is saved, dropping it leaves nothing behind.
pub(crate) struct Draft {
    folder: Arc<Folder>,
    table: TableId,
    path: PathBuf,
    file: File,
    size: u64,
    is_named: AtomicBool,
}

/// A saved copy, open for reading. One that proves damaged is deleted, and home then replaces it.
pub(crate) struct SavedCopy {
    pub manifest: Arc<Manifest>,
    folder: Arc<Folder>,
    table: TableId,
    file: File,
}

/// A smaller copy fits in the room that is always left.
const RESERVE_ABOVE: u64 = 1 << 20;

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

    /// Makes the folder belong to `cluster` for good.
    pub fn dedicate(&self, cluster: ClusterId) -> io::Result<()> {
        let mut is_saved = self.cluster_is_saved.lock();
        if !*is_saved {
            File::create(self.root.join(format!("cluster-{cluster}")))?;
            File::open(&self.root)?.sync_all()?;
            // The folder itself may be new. Its parent need not be readable.
            File::open(self.root.join("..")).map_or(Ok(()), |parent| parent.sync_all())?;
            *is_saved = true;
        }
        Ok(())
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn contains(&self, table: TableId) -> bool {
        self.saved.lock().contains_key(&table)
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.saved.lock().keys().copied().collect()
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes.load(Relaxed)
    }

    /// Starts a copy of `len` bytes, if there is room for it.
    pub fn draft(self: Arc<Self>, table: TableId, len: u64) -> io::Result<Draft> {
        let path = self.tables.join(format!("{table}.draft-{:x}", fastrand::u64(..)));
        let file = File::create_new(&path)?;
        let size = len + Manifest::trailer_len(len);
        let drafts = self.draft_bytes.fetch_add(size, Relaxed) + size;
        let draft = Draft { folder: self, table, path, file, size, is_named: false.into() };
        if draft.folder.saved_bytes() + drafts > draft.folder.budget {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk budget is used up"));
        }
        check_room(&draft.file, size)?;
        // Otherwise copies that begin together all count on the same room, and fail half way.
        #[cfg(target_os = "linux")]
        if size > RESERVE_ABOVE {
            use rustix::fs::{FallocateFlags, fallocate};
            match fallocate(&draft.file, FallocateFlags::KEEP_SIZE, 0, size) {
                Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(draft)
    }

    /// Opens a saved copy, unless the disk hangs.
    pub async fn read(self: Arc<Self>, table: TableId) -> io::Result<Arc<SavedCopy>> {
        let drive = self.drive.clone();
        let open = move || {
            let file = File::open(self.path(table)).map_err(|e| self.judge(table, None, e))?;
            let manifest =
                read_manifest(table, &file).map_err(|e| self.judge(table, Some(&file), e))?;
            Ok(Arc::new(SavedCopy { manifest: Arc::new(manifest), folder: self, table, file }))
        };
        drive.read(open).await
    }

    /// Deletes the copy of a table that has been freed.
    pub fn delete(&self, table: TableId) {
        // The slow part of deleting a large file is the last close, so that comes after the lock.
        let _file = File::open(self.path(table));
        let _names = self.names.lock();
        self.unlink(table);
    }

    fn scan(root: &Path, budget: u64, lock: File) -> io::Result<(Folder, Option<ClusterId>)> {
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
        if !saved.is_empty() {
            if cluster.is_none() {
                return Err(io::Error::other("it has tables, but no longer says of which cluster"));
            }
            // The last run may have died between naming a copy and syncing the name.
            File::open(&tables)?.sync_all()?;
        }
        let id = DiskId(find_marker(root, "disk-")?.unwrap_or_else(random_id));
        File::create(root.join(format!("disk-{id}")))?;
        let folder = Folder {
            id,
            drive: Drive::new(),
            root: root.into(),
            tables,
            budget,
            saved_bytes: saved.values().sum::<u64>().into(),
            saved: Mutex::new(saved),
            draft_bytes: 0.into(),
            names: Mutex::new(()),
            cluster_is_saved: Mutex::new(false),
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

    /// Deletes a copy if `error` shows it to be damaged. Running out of files or memory does not.
    fn judge(&self, table: TableId, file: Option<&File>, error: io::Error) -> io::Error {
        use ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        let damaged = matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
            || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error());
        let _names = self.names.lock();
        let read = file.and_then(|file| file.metadata().ok()).map(|file| file.ino());
        let replaced = fs::metadata(self.path(table)).is_ok_and(|now| Some(now.ino()) != read);
        if damaged && !replaced && self.contains(table) {
            tracing::warn!("dropping the damaged copy of table {table}: {error}");
            self.unlink(table);
        }
        error
    }
}

impl Draft {
    pub fn drive(&self) -> &Drive {
        &self.folder.drive
    }

    pub fn append(&self, chunk: &[u8]) -> io::Result<()> {
        (&self.file).write_all(chunk)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Makes the copy survive a power loss. A failed fsync is never repeated: the draft is dropped.
    pub fn save(&self, manifest: &Manifest) -> io::Result<()> {
        self.append(&manifest.trailer(self.table))?;
        self.sync()?;
        let folder = &self.folder;
        let names = folder.names.lock();
        fs::rename(&self.path, folder.path(self.table))?;
        drop(names);
        self.is_named.store(true, Relaxed);
        if let Err(error) = File::open(&folder.tables).and_then(|tables| tables.sync_all()) {
            let _names = folder.names.lock();
            if !folder.contains(self.table) {
                folder.unlink(self.table);
            }
            return Err(error);
        }
        folder.saved_bytes.fetch_add(self.size, Relaxed);
        let replaced = folder.saved.lock().insert(self.table, self.size);
        folder.saved_bytes.fetch_sub(replaced.unwrap_or(0), Relaxed);
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !*self.is_named.get_mut() {
            // This may be the store's own thread, which must never wait for a disk.
            let path = std::mem::take(&mut self.path);
            self.folder.drive.detach(|| drop(fs::remove_file(path)));
        }
        self.folder.draft_bytes.fetch_sub(self.size, Relaxed);
    }
}

impl SavedCopy {
    /// Reads and checks one chunk, unless the disk hangs.
    pub async fn read(self: &Arc<Self>, index: usize) -> io::Result<Bytes> {
        let copy = self.clone();
        self.folder.drive.read(move || copy.chunk(index).map(Bytes::from)).await
    }

    fn chunk(&self, index: usize) -> io::Result<Vec<u8>> {
        let range = self.manifest.range(index);
        let mut chunk = vec![0; range.len()];
        let error = match self.file.read_exact_at(&mut chunk, range.start as u64) {
            Ok(()) if self.manifest.matches(index, &chunk) => return Ok(chunk),
            Ok(()) => damage("a chunk does not match its hash"),
            Err(error) => error,
        };
        Err(self.folder.judge(self.table, Some(&self.file), error))
    }
}

/// Fails unless `bytes` more in `file` leave some room for whatever shares its disk, such as a bank's log.
pub(crate) fn check_room(file: &File, bytes: u64) -> io::Result<()> {
    let space = rustix::fs::fstatvfs(file)?;
    let spare = (space.f_blocks * space.f_frsize / 20).min(1 << 30);
    if space.f_bavail * space.f_frsize < bytes + spare {
        return Err(io::Error::new(ErrorKind::StorageFull, "its disk is nearly full"));
    }
    Ok(())
}

/// Makes a copy of a worker's folder belong to a restored cluster. Says whether it belonged to any.
pub fn restore_folder(root: &Path, restoration: Restoration) -> io::Result<bool> {
    let marker = |cluster| root.join(format!("cluster-{cluster}"));
    let cluster = find_marker(root, "cluster-")?.map(ClusterId);
    let Some(old) = cluster.filter(|&cluster| marker(cluster).is_file()) else { return Ok(false) };
    fs::rename(marker(old), marker(restoration.cluster(old))).map(|()| true)
}

fn read_manifest(table: TableId, file: &File) -> io::Result<Manifest> {
    let size = file.metadata()?.len();
    let mut len = [0; 8];
    file.read_exact_at(&mut len, size.saturating_sub(8))?;
    let len = u64::from_le_bytes(len);
    if size.checked_sub(len) != Some(Manifest::trailer_len(len)) {
        return Err(damage("its length is wrong"));
    }
    let mut trailer = vec![0; (size - len) as usize];
    file.read_exact_at(&mut trailer, len)?;
    Manifest::from_trailer(table, &trailer).ok_or_else(|| damage("its checksum is wrong"))
}

fn damage(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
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
