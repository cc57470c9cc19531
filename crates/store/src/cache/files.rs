//! The memory or the file behind a cached copy.
//!
//! No file has a name. Other processes open it through `/proc`, and it is gone as soon as its last
//! holder drops it or dies. A whole file has its table's checksum as its modification time, its
//! **stamp**: that tells it from any other file, and any write spoils it.
//!
//! A file in memory is sealed, so that not even root can change it. A file on disk cannot be sealed.
//! Its holders take a **lease** instead, so that the kernel holds up whoever opens it for writing
//! until they have let go.
//!
//! A process that is short of descriptors keeps only the mapping of a file on disk. Nobody can open that, so it needs no guard.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::ops::{Deref, Range};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use allback_protocol::TableId;
use allback_protocol::tables::Digest;
use memmap2::{MmapMut, MmapOptions, MmapRaw};
use parking_lot::Mutex;

use super::Counted;
use super::bus_error::Explained;
use super::lock;
use super::machine::{Offer, Tier};
use crate::manifest::{CHUNK_BYTES, Manifest};

static PRIVATE_BYTES: LazyLock<Arc<AtomicU64>> = LazyLock::new(Arc::default);

/// How much of this process's own memory holds tables: cached copies, and those that wait for their save.
pub fn private_bytes() -> u64 {
    PRIVATE_BYTES.load(Relaxed)
}

/// Adds to that, until the result is dropped.
pub(crate) fn count_private(bytes: u64) -> Counted {
    Counted::new(&PRIVATE_BYTES, bytes)
}

pub(super) enum Backing {
    /// Memory that only this process sees.
    Private(MmapRaw, #[expect(dead_code, reason = "it counts until it is dropped")] Counted),
    Sealed(MmapRaw, File),
    Disk(OnDisk),
}

pub(super) struct OnDisk(Aside<MappedFile>);

struct MappedFile {
    _explained: Explained,
    memory: MmapRaw,
    file: Option<File>,
    /// One who has adopted a copy works it out from the file.
    manifest: Mutex<Option<Arc<Manifest>>>,
    /// Whether it is locked in memory, and has been checked since.
    is_locked: Mutex<bool>,
}

/// Is dropped on a thread of its own, since letting go of a file takes as long as its disk likes.
pub(super) struct Aside<T: Send + 'static> {
    value: Option<T>,
}

/// The folder for copies that do not fit in memory.
#[derive(Clone)]
pub(super) struct Overflow(pub PathBuf);

pub(super) fn descriptor_path(pid: u32, fd: i32) -> PathBuf {
    format!("/proc/{pid}/fd/{fd}").into()
}

pub(super) fn own_path(file: &File) -> PathBuf {
    descriptor_path(std::process::id(), file.as_raw_fd())
}

/// Raises this process's limit on open files as far as it may go, since each mapped table is one, and gives it.
pub(super) fn allow_many() -> u64 {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Nofile).maximum;
    let _ = setrlimit(Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Nofile).current.unwrap_or(u64::MAX)
}

impl Backing {
    pub fn private(len: u64) -> io::Result<Backing> {
        Ok(Backing::Private(
            MmapMut::map_anon(len as usize)?.into(),
            Counted::new(&PRIVATE_BYTES, len),
        ))
    }

    /// A file in memory, and the only mapping through which it can ever be written.
    pub fn sealed(table: TableId, len: u64) -> io::Result<Backing> {
        let file = os::memory_file(&format!("table-{table}"))?;
        file.set_len(len)?;
        let memory = MmapRaw::map_raw(&file)?;
        os::seal(&file)?;
        Ok(Backing::Sealed(memory, file))
    }

    /// Opens another process's copy, if it proves to be of the table that has `digest`.
    pub fn adopt(offer: &Offer, digest: Digest) -> io::Result<Backing> {
        // The descriptor may be anything by now, such as a pipe that opening would disturb.
        let path = descriptor_path(offer.pid, offer.fd);
        check_stamp(&fs::metadata(&path)?, offer.room.len, digest)?;
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
        let is_sealed = os::is_sealed(&file);
        if !is_sealed {
            os::take_lease(&file)?;
        }
        check_stamp(&file.metadata()?, offer.room.len, digest)?;
        match is_sealed {
            true => Ok(Backing::Sealed(MmapOptions::new().map_raw_read_only(&file)?, file)),
            false => OnDisk::map(file, true).map(Backing::Disk),
        }
    }

    pub fn memory(&self) -> &MmapRaw {
        match self {
            Backing::Private(memory, _) | Backing::Sealed(memory, _) => memory,
            Backing::Disk(disk) => &disk.0.memory,
        }
    }

    pub fn file(&self) -> Option<&File> {
        match self {
            Backing::Private(..) => None,
            Backing::Sealed(_, file) => Some(file),
            Backing::Disk(disk) => disk.file(),
        }
    }

    pub fn tier(&self) -> Tier {
        if matches!(self, Backing::Disk(_)) { Tier::Disk } else { Tier::Memory }
    }
}

impl OnDisk {
    fn map(file: File, keeps_file: bool) -> io::Result<OnDisk> {
        let memory = MmapOptions::new().map_raw_read_only(&file)?;
        let _explained = Explained::new(&memory);
        let (file, (manifest, is_locked)) = (keeps_file.then_some(file), Default::default());
        Ok(OnDisk(Aside::new(MappedFile { _explained, memory, file, manifest, is_locked })))
    }

    fn file(&self) -> Option<&File> {
        self.0.file.as_ref()
    }

    /// Reads and checks one chunk.
    pub fn read(&self, manifest: &Manifest, index: usize) -> io::Result<Vec<u8>> {
        let mut chunk = vec![0; manifest.range(index).len()];
        self.0.read_exact_at(&mut chunk, (index * CHUNK_BYTES) as u64)?;
        manifest.matches(index, &chunk).then_some(chunk).ok_or_else(damaged)
    }

    /// Appends a `range` of its bytes to `out`, each from the very buffer that was checked. Notes that it
    /// `is_spoilt` if that fails.
    pub fn copy_out(
        &self,
        of: (TableId, Digest),
        range: Range<usize>,
        out: &mut Vec<u8>,
        is_spoilt: &AtomicBool,
    ) {
        let Some(manifest) = self.judge(of.0, is_spoilt, || self.manifest(of)) else { return };
        for index in range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) {
            let Some(chunk) = self.judge(of.0, is_spoilt, || self.read(&manifest, index)) else {
                return;
            };
            let start = index * CHUNK_BYTES;
            let end = chunk.len().min(range.end - start);
            out.extend_from_slice(&chunk[range.start.saturating_sub(start)..end]);
        }
    }

    /// Keeps it in memory while the machine `has_memory`, and says whether it now has the table's pages there.
    /// Notes that it `is_spoilt` if it got others.
    pub fn lock(
        &self,
        of: (TableId, Digest),
        is_spoilt: &AtomicBool,
        has_memory: &dyn Fn() -> bool,
    ) -> bool {
        let mut is_locked = self.0.is_locked.lock();
        if !*is_locked {
            let lock = || match lock::lock(&self.0.memory, has_memory)? {
                true => self.check_bytes(of).map(|()| true),
                false => Ok(false),
            };
            *is_locked = self.judge(of.0, is_spoilt, lock) == Some(true);
            if !*is_locked {
                lock::unlock(&self.0.memory);
            }
        }
        *is_locked
    }

    /// Lets its pages go, unless it `is_wanted`. No reader can find it locked between that question and the unlock.
    pub fn unlock(&self, is_wanted: impl FnOnce() -> bool) {
        let mut is_locked = self.0.is_locked.lock();
        if !is_wanted() {
            lock::unlock(&self.0.memory);
            *is_locked = false;
        }
    }

    /// The hashes of the table's chunks. To work those out checks all of the file.
    fn manifest(&self, (table, digest): (TableId, Digest)) -> io::Result<Arc<Manifest>> {
        let (mut known, len) = (self.0.manifest.lock(), self.0.memory.len());
        if known.is_none() {
            let hash = |start: usize| {
                let mut chunk = vec![0; CHUNK_BYTES.min(len - start)];
                self.0.read_exact_at(&mut chunk, start as u64)?;
                Ok(*blake3::hash(&chunk).as_bytes())
            };
            let hashes = (0..len).step_by(CHUNK_BYTES).map(hash).collect::<io::Result<_>>()?;
            let manifest = Manifest::try_from((digest.len, hashes));
            *known = manifest.ok().filter(|it| it.digest(table) == digest).map(Arc::new);
        }
        known.clone().ok_or_else(damaged)
    }

    fn check_bytes(&self, of: (TableId, Digest)) -> io::Result<()> {
        let known = self.0.manifest.lock().clone();
        known.map_or_else(|| self.manifest(of).map(drop), |it| self.check_chunks(&it))
    }

    fn check_chunks(&self, manifest: &Manifest) -> io::Result<()> {
        (0..manifest.chunks()).try_for_each(|index| self.read(manifest, index).map(drop))
    }

    /// Guards a file whose writer has been closed, and checks that it holds what was written.
    pub fn guard(&self, manifest: &Arc<Manifest>, digest: Digest) -> io::Result<()> {
        *self.0.manifest.lock() = Some(manifest.clone());
        let Some(file) = self.file() else { return self.check_chunks(manifest) };
        // The writer takes a moment to close, above all while a child process is being started.
        let is_held_up = || {
            let is_held_up = os::take_lease(file).is_err();
            std::thread::sleep(Duration::from_millis(if is_held_up { 2 } else { 0 }));
            is_held_up
        };
        if (0..1000).all(|_| is_held_up()) {
            return Err(damaged());
        }
        stamp(file, digest)?;
        self.check_chunks(manifest)?;
        self.check(digest)
    }

    /// Notes that it `is_spoilt` if its disk lets nobody open it. A reader in another process opens it anew, and
    /// that failure must not be charged to its task.
    pub fn try_opening(&self, table: TableId, is_spoilt: &AtomicBool) {
        let failure = self.file().and_then(|file| os::reader(file).err());
        let failure = failure.filter(|error| error.raw_os_error() == Some(libc::EIO));
        self.judge(table, is_spoilt, || failure.map_or(Ok(()), Err));
    }

    /// Gives what a `check` finds, unless the copy `is_spoilt`, as it is once any has failed.
    fn judge<T>(
        &self,
        table: TableId,
        is_spoilt: &AtomicBool,
        check: impl FnOnce() -> io::Result<T>,
    ) -> Option<T> {
        let outcome = (!is_spoilt.load(Relaxed)).then(check)?;
        if let Err(error) = &outcome {
            tracing::warn!("dropping the copy of table {table} that is cached on disk: {error}");
            is_spoilt.store(true, Relaxed);
            // Without its stamp, no other worker adopts it.
            _ = self.file().map(|file| file.set_modified(SystemTime::now()));
        }
        outcome.ok()
    }

    /// Fails if anyone has written to it since it was stamped.
    pub fn check(&self, digest: Digest) -> io::Result<()> {
        let Some(file) = self.file() else { return Ok(()) };
        check_stamp(&file.metadata()?, self.0.memory.len() as u64, digest)
    }

    /// Whether nobody is waiting to write to it. A file system without leases always says no.
    pub fn has_lease(&self) -> bool {
        self.file().is_some_and(os::has_lease)
    }
}

impl FileExt for MappedFile {
    fn read_at(&self, out: &mut [u8], offset: u64) -> io::Result<usize> {
        if let Some(file) = &self.file {
            return file.read_at(out, offset);
        }
        // The kernel copies from the mapping for us, so that an error of the disk fails a call and not the process.
        let start = self.memory.len().min(offset as usize);
        let len = out.len().min(self.memory.len() - start);
        let Ok(scratch) = os::memory_file("chunk") else {
            return os::read_own(self.memory.as_ptr().wrapping_add(start), &mut out[..len]);
        };
        // SAFETY: the range is inside the mapping, and is only read.
        match unsafe {
            libc::write(scratch.as_raw_fd(), self.memory.as_ptr().add(start).cast(), len)
        } {
            ..0 => Err(io::Error::last_os_error()),
            _ => scratch.read_at(out, 0),
        }
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl<T: Send> Aside<T> {
    pub fn new(value: T) -> Self {
        Aside { value: Some(value) }
    }
}

impl<T: Send> Deref for Aside<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("it is taken only when this is dropped")
    }
}

impl<T: Send> Drop for Aside<T> {
    fn drop(&mut self) {
        let value = self.value.take();
        let _ = std::thread::Builder::new().name("table-close".into()).spawn(|| drop(value));
    }
}

impl Overflow {
    /// The most that it could hold if nothing else were on its disk.
    pub fn capacity(&self) -> u64 {
        space(&self.0).map_or(0, |(capacity, _)| capacity)
    }

    /// How much more it could hold now.
    pub fn free(&self) -> io::Result<u64> {
        Ok(space(&self.0)?.1)
    }

    /// A file with room for `len` bytes, and its writer. Unless it `keeps_file`, only the writer takes a descriptor.
    pub fn create(&self, len: u64, keeps_file: bool) -> io::Result<(Backing, File)> {
        if self.free()? < len {
            return Err(io::Error::new(ErrorKind::StorageFull, "the disk is nearly full"));
        }
        let writer = tempfile::tempfile_in(&self.0)?;
        match rustix::fs::fallocate(&writer, rustix::fs::FallocateFlags::empty(), 0, len) {
            Err(rustix::io::Errno::NOSPC) => return Err(ErrorKind::StorageFull.into()),
            _ => writer.set_len(len)?,
        }
        writer.set_permissions(Permissions::from_mode(0o400))?;
        Ok((Backing::Disk(OnDisk::map(os::reader(&writer)?, keeps_file)?), writer))
    }
}

/// How much a disk holds in all and has free, less some room for whatever shares it.
fn space(folder: &Path) -> io::Result<(u64, u64)> {
    let space = rustix::fs::statvfs(folder)?;
    let (all, free) = (space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize);
    let spare = (all / 20).min(1 << 30);
    Ok((all - spare, free.saturating_sub(spare)))
}

pub(super) fn stamp(file: &File, digest: Digest) -> io::Result<()> {
    file.set_modified(stamp_of(digest))
}

/// A moment before the year 2000, which no write will have.
fn stamp_of(digest: Digest) -> SystemTime {
    let nanos =
        u64::from_le_bytes(digest.checksum.as_chunks().0[0]) % (946_684_800 * 1_000_000_000);
    SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos)
}

fn check_stamp(file: &fs::Metadata, len: u64, digest: Digest) -> io::Result<()> {
    let is_sound = file.is_file() && file.len() == len && is_stamp(file.modified()?, digest);
    is_sound.then_some(()).ok_or_else(damaged)
}

/// A file system cuts a time down to what it can keep, which may be only every other second.
fn is_stamp(time: SystemTime, digest: Digest) -> bool {
    let nanos =
        |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).map(|it| it.as_nanos());
    let (Ok(time), Ok(stamp)) = (nanos(time), nanos(stamp_of(digest))) else { return false };
    let mut steps = (0..=9).map(|digits| 10_u128.pow(digits)).chain([2_000_000_000]);
    steps.any(|step| time == stamp - stamp % step)
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "a cached file was changed")
}

#[cfg(target_os = "linux")]
mod os {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};

    use super::*;

    const SEALS: SealFlags =
        SealFlags::FUTURE_WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);
    const F_SETSIG: i32 = 10;

    pub fn memory_file(name: &str) -> io::Result<File> {
        Ok(memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?.into())
    }

    /// Copies from this process's memory, which takes no descriptor. Some sandboxes forbid it.
    pub fn read_own(from: *const u8, out: &mut [u8]) -> io::Result<usize> {
        let [to, from] = [out.as_mut_ptr(), from.cast_mut()]
            .map(|at| libc::iovec { iov_base: at.cast(), iov_len: out.len() });
        // SAFETY: the kernel writes only to `out`, and fails the call if it cannot read.
        let len = unsafe { libc::process_vm_readv(libc::getpid(), &to, 1, &from, 1, 0) };
        usize::try_from(len).map_err(|_| io::Error::last_os_error())
    }

    pub fn seal(file: &File) -> io::Result<()> {
        Ok(fcntl_add_seals(file, SEALS)?)
    }

    pub fn is_sealed(file: &File) -> bool {
        fcntl_get_seals(file).is_ok_and(|seals| seals.contains(SEALS))
    }

    pub fn reader(writer: &File) -> io::Result<File> {
        File::open(own_path(writer))
    }

    /// Fails if the file is open for writing, but not if its file system has no leases.
    pub fn take_lease(file: &File) -> io::Result<()> {
        // The kernel signals when a writer comes. Its usual signal would end the process.
        // SAFETY: these calls touch no memory.
        let has_failed = unsafe {
            libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) < 0
                || libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) < 0
        };
        let error = io::Error::last_os_error();
        if has_failed && error.kind() == ErrorKind::WouldBlock { Err(error) } else { Ok(()) }
    }

    pub fn has_lease(file: &File) -> bool {
        // SAFETY: the call touches no memory.
        unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETLEASE) == libc::F_RDLCK }
    }
}

/// Elsewhere nobody can open these files, so they need no guard.
#[cfg(not(target_os = "linux"))]
mod os {
    use super::*;

    pub fn memory_file(_: &str) -> io::Result<File> {
        tempfile::tempfile()
    }

    pub fn read_own(_: *const u8, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::Unsupported.into())
    }

    pub fn seal(_: &File) -> io::Result<()> {
        Ok(())
    }

    pub fn is_sealed(_: &File) -> bool {
        false
    }

    pub fn reader(writer: &File) -> io::Result<File> {
        writer.try_clone()
    }

    pub fn take_lease(_: &File) -> io::Result<()> {
        Ok(())
    }

    pub fn has_lease(_: &File) -> bool {
        false
    }
}

#[test]
fn a_stamp_is_known_on_a_file_system_that_keeps_whole_seconds() {
    let digest = Manifest::of(&[7]).digest(TableId::new(allback_protocol::BankId::FIRST, 0));
    let seconds = stamp_of(digest).duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs();
    let file = tempfile::tempfile().unwrap();
    file.set_len(1).unwrap();
    for (seconds, is_sound) in [(seconds, true), (seconds + 1, false), (seconds - 2, false)] {
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
        assert_eq!(check_stamp(&file.metadata().unwrap(), 1, digest).is_ok(), is_sound);
    }
}

/// A sound copy that keeps no descriptor, with its writer and its table.
#[cfg(all(test, target_os = "linux"))]
fn copy_without_a_file() -> (OnDisk, File, (TableId, Digest)) {
    let (table, bytes) = (TableId::new(allback_protocol::BankId::FIRST, 0), [7; 10_000]);
    let writer = tempfile::tempfile().unwrap();
    writer.write_all_at(&bytes, 0).unwrap();
    let copy = OnDisk::map(writer.try_clone().unwrap(), false).unwrap();
    (copy, writer, (table, Manifest::of(&bytes).digest(table)))
}

#[test]
#[cfg(target_os = "linux")]
fn a_copy_with_a_page_that_cannot_be_read_is_spoilt_before_it_is_locked() {
    let ((copy, writer, of), is_spoilt) = (copy_without_a_file(), AtomicBool::new(false));
    writer.set_len(0).unwrap();
    assert!(!copy.lock(of, &is_spoilt, &|| true) && is_spoilt.into_inner());
}

#[test]
#[cfg(target_os = "linux")]
fn a_want_of_descriptors_spoils_no_copy() {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    // The limit is that of the whole process.
    const ALONE: &str = "ALLBACK_TEST_IS_ALONE";
    if std::env::var_os(ALONE).is_none() {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        let outcome = alone.arg("a_want_of_descriptors_spoils").env(ALONE, "1").output().unwrap();
        let said = String::from_utf8_lossy(&outcome.stdout);
        return assert!(outcome.status.success() && said.contains("1 passed"), "{said}");
    }
    let ((copy, _, of), is_spoilt) = (copy_without_a_file(), AtomicBool::new(false));
    setrlimit(Nofile, Rlimit { current: Some(0), ..getrlimit(Nofile) }).unwrap();
    copy.try_opening(of.0, &is_spoilt);
    assert!(copy.lock(of, &is_spoilt, &|| true));
    assert!(!is_spoilt.into_inner());
}
