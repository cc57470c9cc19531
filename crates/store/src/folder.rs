//! A worker's data folder. Whatever touches a file here blocks, and must go through its [`Drive`].
//!
//! ```text
//! lock                     held for as long as a worker uses the folder
//! disk-ID.v2  cluster-ID   empty: a name cannot be half written
//! damaged-0.17             empty: that copy was found to have wrong bytes, or a bad sector
//! tables/0.17              a saved copy: the table's bytes, then its manifest
//! tables/0.17.draft-N      a copy that is not saved yet
//! tables/pack-N            many small copies
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use allback_net::FolderLock;
use allback_protocol::tables::{Digest, DiskId};
use allback_protocol::{ClusterId, Restoration, TableId};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::buffer::spare_capacity;
use rustix::io::{Errno, pread};
use tokio::sync::OnceCell;

use crate::StoreError;
use crate::direct::Direct;
use crate::drive::{Drive, check_room};
use crate::given::Spool;
use crate::manifest::{CHUNK_BYTES, Chunk, Manifest};
use crate::pack::{damage, is_damage, read_manifest, room_for};
use crate::packs::{Location, Packs};
use crate::proof;
use crate::standing::{Expected, Standing};

pub(crate) struct Folder {
    pub id: DiskId,
    pub drive: Drive,
    pub packs: Arc<Packs>,
    root: PathBuf,
    tables: PathBuf,
    budget: u64,
    /// The most that it could hold: its budget, or its file system's size.
    pub size: u64,
    /// The size of each copy that has a file of its own. Never locked during a system call.
    saved: Mutex<FxHashMap<TableId, u64>>,
    saved_bytes: AtomicU64,
    unsaved_bytes: AtomicU64,
    /// Never locked during a system call.
    standing: Mutex<Standing>,
    /// Locked while a copy's name is given or taken, so that the wrong copy is never deleted.
    names: Mutex<()>,
    /// The files of surplus copies that have yet to be deleted. Never locked during a system call.
    doomed: Mutex<FxHashSet<TableId>>,
    dedicated: OnceCell<()>,
    _lock: FolderLock,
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

/// A saved copy, open for reading. One that fails is [set aside](crate::standing).
pub(crate) struct SavedCopy {
    pub manifest: Arc<Manifest>,
    folder: Arc<Folder>,
    table: TableId,
    file: File,
    direct: OnceLock<Direct>,
    packed: Option<Location>,
}

/// Raise this whenever the layout of a copy or a pack changes. Otherwise all would be taken for damaged.
const VERSION: u32 = 2;

const DAMAGED: &str = "damaged-";

/// A table of this size has a file of its own. Making and deleting that costs little beside its bytes.
pub(crate) const OWN_FILE_BYTES: u64 = 1 << 20;

/// Nothing reads ahead, so a read must be large enough to keep a disk busy.
pub(crate) const CHUNKS_PER_READ: usize = 8;

impl Folder {
    /// Opens or makes a data folder, and says which cluster it belongs to.
    pub fn open(root: &Path, budget: u64) -> Result<(Folder, Option<ClusterId>), StoreError> {
        let failed = |cause| StoreError::Folder { path: root.into(), cause };
        allback_net::make_private(root).map_err(failed)?;
        fs::create_dir_all(root.join("tables")).map_err(failed)?;
        match FolderLock::take(&root.join("lock")) {
            Ok(lock) => Folder::scan(root, budget, lock).map_err(failed),
            Err(TryLockError::WouldBlock) => Err(StoreError::FolderInUse(root.into())),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }

    /// Makes the folder belong to `cluster` for good. That must come before its first copy.
    pub async fn dedicate(self: &Arc<Self>, cluster: ClusterId) -> io::Result<()> {
        let folder = self.clone();
        let mark = move || {
            let marker = |cluster| folder.root.join(format!("cluster-{cluster}"));
            if fs::exists(marker(cluster.provisional()))? {
                fs::rename(marker(cluster.provisional()), marker(cluster))?;
            }
            File::create(marker(cluster))?;
            File::open(&folder.root)?.sync_all()?;
            // The folder may be new, and so may any above it. Those need not be readable, nor on a disk.
            let root = folder.root.canonicalize()?;
            let mut above =
                root.ancestors().skip(1).map(|it| File::open(it).map(|it| it.sync_all()));
            let parent = above.next().and_then(Result::ok).unwrap_or(Ok(()));
            above.for_each(drop);
            parent
        };
        self.dedicated.get_or_try_init(|| self.drive.write(mark)).await.copied()
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Whether it has a copy that it has no reason to doubt.
    pub fn contains(&self, table: TableId) -> bool {
        self.has_bytes(table) && !self.standing.lock().is_aside(table)
    }

    /// The same, but counting a copy that is set aside.
    pub fn has_bytes(&self, table: TableId) -> bool {
        self.has_file(table) || self.packs.find(table).is_some()
    }

    /// The tables that it [contains](Folder::contains).
    pub fn tables(&self) -> Vec<TableId> {
        let mut tables = self.packs.tables();
        tables.extend(self.saved.lock().keys());
        let standing = self.standing.lock();
        tables.retain(|&table| !standing.is_aside(table));
        tables
    }

    /// The tables whose copies are set aside.
    pub fn aside(&self) -> Vec<TableId> {
        self.standing.lock().aside()
    }

    /// Those of them that are to be tried again now.
    pub fn take_due(&self) -> Vec<TableId> {
        self.standing.lock().take_due()
    }

    /// How often this process has set a copy aside.
    pub fn failures(&self) -> u64 {
        self.standing.lock().failures()
    }

    /// The tables of which it remembers anything until they are freed, with or without a copy.
    pub fn remembered(&self) -> Vec<TableId> {
        self.standing.lock().tables()
    }

    pub fn expected(&self, table: TableId) -> Option<Expected> {
        self.standing.lock().expected(table)
    }

    /// From now on it saves and opens only these bytes as `table`. It fails if others are confirmed.
    pub fn expect(&self, table: TableId, digest: Digest, is_vouched: bool) -> io::Result<()> {
        self.standing.lock().expect(table, Expected { digest, is_confirmed: false, is_vouched });
        self.check_digest(table, digest)
    }

    /// The same for good. Says whether its copy has yet to be held against that.
    pub fn confirm(&self, table: TableId, digest: Digest) -> bool {
        self.standing
            .lock()
            .expect(table, Expected { digest, is_confirmed: true, is_vouched: true })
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
        let room = self.reserve(table, manifest.len())?;
        room.folder.check_digest(table, manifest.digest(table))?;
        bytes.extend(manifest.trailer(table));
        room.folder.packs.save(table, bytes).await?;
        room.folder.clear_aside(table);
        Ok(())
    }

    /// Starts a copy of `len` bytes, if there is room for it.
    pub fn partial(self: Arc<Self>, table: TableId, len: u64) -> io::Result<PartialCopy> {
        let path = self.draft_path(table);
        let room = self.reserve(table, len)?;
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

    /// Starts a copy in the nameless file of `spool`, which has its bytes already, so that it needs no more room.
    pub fn partial_in(self: Arc<Self>, table: TableId, spool: &Spool) -> io::Result<PartialCopy> {
        let path = self.draft_path(table);
        let room = self.reserve(table, spool.manifest.len())?;
        let file = spool.lend(&path)?;
        let direct = Direct::open(&file, true);
        Ok(PartialCopy { room, table, path, file, direct, is_named: false.into() })
    }

    /// Opens a saved copy, unless the disk hangs.
    pub async fn read(self: Arc<Self>, table: TableId) -> io::Result<Arc<SavedCopy>> {
        let drive = self.drive.clone();
        let open = move || {
            let packed = self.packs.find(table);
            let (file, manifest) =
                self.open_copy(table, packed).map_err(|it| self.judge(table, packed, it))?;
            let (manifest, direct) = (Arc::new(manifest), OnceLock::new());
            Ok(Arc::new(SavedCopy { manifest, folder: self, table, file, direct, packed }))
        };
        drive.read(open).await
    }

    /// Reads all of a copy. If that succeeds, the copy is no longer set aside.
    pub async fn verify(self: &Arc<Self>, table: TableId) -> io::Result<()> {
        let copy = self.clone().read(table).await?;
        let chunks = copy.manifest.chunks();
        if let Some(at) = copy.packed {
            let (copy, blocks) = (copy.clone(), room_for(at.record.size));
            let uncache = move || {
                copy.uncache(at.record.offset, NonZeroU64::new(blocks));
                Ok(())
            };
            self.drive.read(uncache).await?;
        }
        for first in (0..chunks).step_by(CHUNKS_PER_READ) {
            copy.read_all(first..chunks.min(first + CHUNKS_PER_READ)).await?;
        }
        if self.clear_aside(table) {
            tracing::info!("the copy of table {table} is sound after all");
        }
        Ok(())
    }

    /// Reads the start of a copy from the disk itself. It also fails if any other call to that disk hangs.
    pub async fn sample(self: &Arc<Self>, table: TableId) -> io::Result<()> {
        self.drive.check()?;
        let copy = self.clone().read(table).await?;
        let read = move || {
            copy.uncache(0, None);
            (0..copy.manifest.chunks().min(1)).try_for_each(|at| copy.chunks(at..at + 1).map(drop))
        };
        self.drive.read(read).await
    }

    /// Fails if the folder cannot even be opened, as when its disk has died or was unmounted.
    pub fn probe(&self) -> io::Result<()> {
        match File::open(self.root.join("lock")).map(drop) {
            Err(error) if error.kind() == ErrorKind::NotFound => File::open(&self.tables).map(drop),
            Err(error) if is_want_of_means(&error) => Ok(()),
            outcome => outcome,
        }
    }

    /// Whether the kernel refuses all writes, as it does after an error in the journal. The flags of the
    /// mount do not always show that.
    pub fn is_read_only(&self) -> bool {
        let opened = File::options().write(true).open(self.root.join("lock"));
        opened.is_err_and(|error| error.kind() == ErrorKind::ReadOnlyFilesystem)
    }

    /// Deletes the copies of tables that have been freed, in the background.
    pub fn free(self: Arc<Self>, tables: Vec<TableId>) {
        self.standing.lock().forget(&tables);
        self.delete_all(tables);
    }

    /// Deletes those copies of `tables` that are set aside, now that other disks have taken their place.
    pub fn discard(self: Arc<Self>, mut tables: Vec<TableId>) {
        tables.retain(|&table| self.standing.lock().is_aside(table));
        self.delete_all(tables);
    }

    /// Deletes sound copies. Their tables live on and may come here again, so it forgets them at once.
    pub fn shed(self: Arc<Self>, mut tables: Vec<TableId>) {
        tables.retain(|&table| self.contains(table));
        self.packs.free(&tables);
        tables.retain(|&table| self.forget_file(table));
        self.doomed.lock().extend(&tables);
        self.drive.clone().delete_each(&tables, move |table| {
            let _file = File::open(self.path(table));
            let _names = self.names.lock();
            let is_doomed = self.doomed.lock().remove(&table);
            if is_doomed && let Err(error) = fs::remove_file(self.path(table)) {
                tracing::warn!("cannot delete a surplus copy of table {table}: {error}");
            }
        });
    }

    /// Says whether it had one.
    fn forget_file(&self, table: TableId) -> bool {
        let size = self.saved.lock().remove(&table);
        size.inspect(|&size| _ = self.saved_bytes.fetch_sub(size, Relaxed)).is_some()
    }

    fn delete_all(self: Arc<Self>, mut tables: Vec<TableId>) {
        self.packs.free(&tables);
        // A file stays aside until it has gone, which on a dead disk is never.
        let packed = tables.extract_if(.., |table| !self.has_file(*table));
        packed.for_each(|table| _ = self.clear_aside(table));
        // Once a disk that hangs has recovered, the next audit has these freed again.
        if self.drive.check().is_ok() {
            self.drive.clone().delete_each(&tables, move |table| self.delete(table));
        }
    }

    fn has_file(&self, table: TableId) -> bool {
        self.saved.lock().contains_key(&table)
    }

    fn reserve(self: Arc<Self>, table: TableId, len: u64) -> io::Result<Reservation> {
        let size = len + Manifest::trailer_len(len);
        let size = if len < OWN_FILE_BYTES { room_for(size) } else { size };
        let partials = self.unsaved_bytes.fetch_add(size, Relaxed) + size;
        // A copy that is set aside must not keep out the one that replaces it.
        let packed = self.packs.find(table).map(|at| room_for(at.record.size));
        let replaced = packed.or(self.saved.lock().get(&table).copied()).unwrap_or(0);
        let room = Reservation { folder: self, size };
        if room.folder.saved_bytes() + partials > room.folder.budget.saturating_add(replaced) {
            return Err(io::Error::new(ErrorKind::QuotaExceeded, "its disk budget is used up"));
        }
        Ok(room)
    }

    fn open_copy(&self, table: TableId, packed: Option<Location>) -> io::Result<(File, Manifest)> {
        let (file, extent) = match packed {
            Some(at) => (self.packs.open(at)?, at.record.copy()),
            None => {
                let file = File::open(self.path(table))?;
                let len = file.metadata()?.len();
                (file, 0..len)
            }
        };
        let manifest = read_manifest(table, &file, extent)?;
        self.check_digest(table, manifest.digest(table)).map(|()| (file, manifest))
    }

    fn check_digest(&self, table: TableId, digest: Digest) -> io::Result<()> {
        match self.expected(table) {
            Some(expected) if expected.digest != digest => Err(damage("the table has other bytes")),
            _ => Ok(()),
        }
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

    fn scan(root: &Path, budget: u64, lock: FolderLock) -> io::Result<(Folder, Option<ClusterId>)> {
        let id = find_disk(root)?.unwrap_or_else(|| DiskId(random_id()));
        let tables = root.join("tables");
        let mut saved = FxHashMap::default();
        for entry in fs::read_dir(&tables)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(table) = TableId::parse(&name) {
                // One that cannot be read is set aside later, and must not keep the others from being served.
                saved.insert(table, entry.metadata().map_or(0, |file| file.len()));
            } else if name.contains(".draft-") {
                _ = fs::remove_file(entry.path());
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
        let space = rustix::fs::statvfs(root)?;
        let folder = Folder {
            id,
            drive,
            packs,
            root: root.into(),
            tables,
            budget,
            size: budget.min(space.f_blocks.saturating_mul(space.f_frsize)),
            saved_bytes: saved.values().sum::<u64>().into(),
            saved: Mutex::new(saved),
            unsaved_bytes: 0.into(),
            standing: Mutex::default(),
            names: Mutex::new(()),
            doomed: Mutex::default(),
            dedicated: OnceCell::new(),
            _lock: lock,
        };
        folder.recall_damage()?;
        Ok((folder, cluster))
    }

    /// Sets aside again what an earlier process found damaged. To report such a copy would undo its table's write-off.
    /// One that was replaced just before a crash is soon found to be sound.
    fn recall_damage(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.root)?.flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            match name.strip_prefix(DAMAGED).and_then(TableId::parse) {
                Some(table) if self.has_bytes(table) => _ = self.standing.lock().set_aside(table),
                Some(_) => _ = fs::remove_file(entry.path()),
                None => {}
            }
        }
        Ok(())
    }

    /// The copy has proved sound, or has been replaced or deleted. Says whether it was set aside.
    fn clear_aside(&self, table: TableId) -> bool {
        let was_aside = self.standing.lock().clear(table);
        if was_aside {
            let marker = self.damage_marker(table);
            self.drive.detach(|| drop(fs::remove_file(marker)));
        }
        was_aside
    }

    fn damage_marker(&self, table: TableId) -> PathBuf {
        self.root.join(format!("{DAMAGED}{table}"))
    }

    fn path(&self, table: TableId) -> PathBuf {
        self.tables.join(table.to_string())
    }

    fn draft_path(&self, table: TableId) -> PathBuf {
        self.tables.join(format!("{table}.draft-{:x}", fastrand::u64(..)))
    }

    fn unlink(&self, table: TableId) {
        match fs::remove_file(self.path(table)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!("cannot delete table {table}, and will try again: {error}");
            }
            _ => {
                self.forget_file(table);
                self.clear_aside(table);
            }
        }
    }

    /// Sets aside a copy that has given `error`, unless it has just been moved or freed. This blocks.
    fn judge(&self, table: TableId, packed: Option<Location>, error: io::Error) -> io::Error {
        if !self.has_bytes(table) {
            // It may have been freed while it was being set aside.
            self.clear_aside(table);
            return error;
        } else if is_want_of_means(&error) || self.packs.find(table) != packed {
            return error;
        }
        // Other errors are not noted: a restart may well follow their repair, and must bring all copies back.
        // Nor can a disk that fails as a whole take a note.
        if is_damage(&error) || Errno::from_io_error(&error) == Some(Errno::IO) {
            _ = File::create(self.damage_marker(table));
        }
        if self.standing.lock().set_aside(table) {
            tracing::warn!("setting the copy of table {table} aside until it is replaced: {error}");
            // One read that fails is enough to find all that a cut or missing pack has lost.
            for neighbour in packed.map(|at| self.packs.cut_off(at)).unwrap_or_default() {
                self.standing.lock().set_aside(neighbour);
            }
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
        folder.check_digest(self.table, manifest.digest(self.table))?;
        fs::rename(&self.path, folder.path(self.table))?;
        folder.doomed.lock().remove(&self.table);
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
        // Other bytes of the same table may have been small enough for a pack.
        folder.packs.free(&[self.table]);
        folder.clear_aside(self.table);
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

    /// Has the kernel forget that part of its pack, if it is in one. Other copies are not read through the page cache.
    fn uncache(&self, start: u64, len: Option<NonZeroU64>) {
        #[cfg(target_os = "linux")]
        if self.packed.is_some() {
            _ = rustix::fs::fadvise(&self.file, start, len, rustix::fs::Advice::DontNeed);
        }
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
        self.folder.judge(self.table, self.packed, error)
    }
}

/// Whether this process has run out of files or memory, which says nothing of its disk.
fn is_want_of_means(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Makes a copy of a worker's folder belong to a restored cluster. Says whether it belonged to any.
pub fn restore_folder(root: &Path, restoration: Restoration) -> io::Result<bool> {
    let marker = |cluster| root.join(format!("cluster-{cluster}"));
    let cluster = find_marker(root, "cluster-")?.map(ClusterId);
    let Some(old) = cluster.filter(|&cluster| marker(cluster).is_file()) else { return Ok(false) };
    fs::rename(marker(old), marker(restoration.cluster(old))).map(|()| true)
}

/// Whether `path` is among what a worker keeps in its folder `root`. Tasks may have left other things there.
pub fn is_part_of_folder(root: &Path, path: &Path) -> bool {
    let name = path.strip_prefix(root).unwrap_or(path).to_string_lossy();
    path.starts_with(root.join("tables"))
        || ["disk-", "cluster-", DAMAGED].iter().any(|marker| name.starts_with(marker))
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

#[cfg(test)]
fn unrelated_lock() -> FolderLock {
    FolderLock::take(tempfile::NamedTempFile::new().unwrap().path()).unwrap()
}

#[tokio::test]
async fn a_damaged_copy_stays_aside_through_a_restart_until_it_proves_sound() {
    let (dir, bytes) = (tempfile::tempdir().unwrap(), vec![7; 1000]);
    let table = TableId::new(allback_protocol::BankId::FIRST, 17);
    let save = |byte| {
        let copy = [vec![byte; bytes.len()], Manifest::of(&bytes).trailer(table)].concat();
        fs::write(dir.path().join("tables/0.17"), copy).unwrap();
    };
    // A lock on the folder would outlive it for a moment, on the drive's threads.
    let open = || Arc::new(Folder::scan(dir.path(), 0, unrelated_lock()).unwrap().0);
    fs::create_dir(dir.path().join("tables")).unwrap();
    File::create(dir.path().join("cluster-1")).unwrap();
    save(8);
    assert!(open().verify(table).await.is_err());
    let folder = open();
    assert_eq!((folder.tables(), folder.aside()), (vec![], vec![table]));
    save(7);
    folder.verify(table).await.unwrap();
    assert_eq!(folder.tables(), [table]);
}

#[test]
fn a_bad_sector_keeps_a_copy_aside_through_a_restart_and_a_wrong_permission_does_not() {
    let table = TableId::new(allback_protocol::BankId::FIRST, 17);
    for (error, aside) in [(Errno::IO, vec![table]), (Errno::ACCESS, vec![])] {
        let dir = tempfile::tempdir().unwrap();
        let open = || Folder::scan(dir.path(), 0, unrelated_lock()).unwrap().0;
        fs::create_dir(dir.path().join("tables")).unwrap();
        for name in ["cluster-1", "tables/0.17"] {
            File::create(dir.path().join(name)).unwrap();
        }
        open().judge(table, None, error.into());
        assert_eq!(open().aside(), aside);
    }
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
