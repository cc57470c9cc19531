//! A replica's data folder: a log in numbered segments, the snapshot that it follows, and the
//! blobs of that.
//!
//! The log alone says which snapshot counts, so a file that it does not name yet, or any more, is
//! only litter. Every record repeats all that is not an entry, so old segments can simply go.

mod blob_file;
mod blobs;
mod end;
mod files;
mod past;
mod portable;
mod recovery;
mod releases;
mod restore;
mod scrub;
mod segment;
mod snapshot;

use std::collections::VecDeque;
use std::fs;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use allback_consensus::{Append, Past, Saved, Snapshot, Write};
use allback_protocol::BankId;
use allback_protocol::blob::DamagedBlob;

pub(crate) use self::blobs::files_bytes as blob_files_bytes;
pub use self::blobs::free_memory;
use self::end::{End, EndFile};
pub(crate) use self::files::log_files_bytes;
use self::files::{LOG, ReadError, SET_ASIDE, SNAPSHOT, file, lock, numbers, set_aside, sync_dir};
pub(crate) use self::portable::save as save_portable;
use self::recovery::{FORMAT, Found, Record, note_last_index};
pub use self::releases::check_banks;
pub use self::restore::restore_folder;
use self::scrub::Scrub;
use self::segment::Segment;
use self::snapshot::Stored;
use crate::error::{At, Error};
use crate::room::free_bytes_at;

/// A data folder, locked against other processes until this is dropped.
pub struct Folder {
    dir: PathBuf,
    /// The next record, without entries.
    record: Record,
    /// The snapshot that it names.
    stored: Stored,
    segment: Segment,
    end: EndFile,
    /// Until it has been, the log is only what was made of the portable state, if there is one.
    is_written: bool,
    /// The number of each segment, and the highest index in it. The last is being written.
    segments: VecDeque<(u64, u64)>,
    /// Saves a snapshot or deletes files, which must not hold up the log. It returns the
    /// snapshot that it saved.
    chore: Option<JoinHandle<Result<Option<Stored>, Error>>>,
    /// A snapshot that is waiting for that.
    unsaved: Option<Snapshot>,
    has_litter: bool,
    scrub: Option<Scrub>,
    _lock: allback_net::FolderLock,
}

/// How long the log may grow, beyond a few times the snapshot, while one snapshot waits for another.
const LONG_LOG_BYTES: u64 = 512 << 20;
/// How much memory blobs may take while they wait to be saved.
pub(crate) const MAX_NEW_BLOB_BYTES: usize = 384 << 20;
/// How much of its blobs may be unsaved while a snapshot waits for the last one.
const MAX_UNSAVED_BYTES: usize = 1 << 30;
const SEGMENT_BYTES: u64 = 16 << 20;
/// Writes that queued up are joined into one record, up to about this size.
const RECORD_BYTES: usize = 8 << 20;

impl Folder {
    /// Locks a folder and reads it.
    ///
    /// No part of a damaged log is used. Its files are set aside in a subfolder, and the replica
    /// starts blank. Only a last record that was never confirmed may be broken, as a crash leaves it.
    /// Damage in any but the first few blobs is found a little later, and is an error of [`Folder::write`].
    pub fn open(dir: &Path, bank: BankId) -> Result<(Folder, Saved), Error> {
        let lock = lock(dir)?;
        match portable::resume(dir) {
            Ok(()) => {}
            Err(ReadError::Failed(error)) => return Err(error),
            Err(ReadError::Damaged(file)) => {
                past::write(dir, Some(Past::Damaged))?;
                // The log beside it leads to the same barrier, or else the other replicas have the state.
                let kept = files::new_place_aside(dir)?.join(files::PORTABLE);
                fs::rename(&file, &kept).at(&file)?;
                tracing::error!(
                    "{} is damaged, and has been moved to {}",
                    file.display(),
                    kept.display()
                );
            }
        }
        let found = match recovery::read(dir, scrub::bytes_to_check(dir)) {
            Ok(found) => found,
            Err(ReadError::Failed(error)) => return Err(error),
            Err(ReadError::Damaged(file)) => {
                past::write(dir, Some(Past::Damaged))?;
                let kept = set_aside(dir)?;
                tracing::error!(
                    "{} is damaged or missing. The log has been moved to {}, and this replica \
                     starts with no data",
                    file.display(),
                    kept.display()
                );
                Found::default()
            }
        };
        scrub::note_checked(dir)?;
        let Found { mut saved, mut segments, end, previous_bytes, unchecked, .. } = found;
        saved.past = past::read(dir);
        if let Some(found) = found.bank.filter(|&found| found != bank && !saved.is_blank()) {
            return Err(Error::OtherBank { dir: dir.into(), found, wanted: bank });
        }
        // A log without this note counts as damaged, so it must be durable before the first segment.
        let end_file = EndFile::open(dir, end)?;
        sync_dir(dir)?;
        // A start that fails must leave nothing behind, since it may be repeated for days.
        let number = end.segment.max(1);
        if segments.is_empty() {
            segments.push_back((number, 0));
        }
        let mut folder = Folder {
            dir: dir.into(),
            record: Record {
                format: FORMAT,
                bank,
                previous_bytes,
                snapshot: saved.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index),
                starts_afresh: false,
                append: Append { term: saved.term, commit: saved.commit, entries: Vec::new() },
            },
            stored: saved.snapshot.as_ref().map(Stored::of).unwrap_or_default(),
            segment: Segment::open(&file(dir, LOG, number), number, end.bytes)?,
            end: end_file,
            is_written: false,
            segments,
            chore: None,
            unsaved: None,
            has_litter: true,
            scrub: (!unchecked.is_empty()).then(|| Scrub::start(dir, unchecked)).transpose()?,
            _lock: lock,
        };
        sync_dir(dir)?;
        // On a full disk, sweeping first may be what lets the replica start.
        folder.litter()?.iter().try_for_each(|path| blob_file::remove(path).at(path))?;
        if end.bytes == 0 {
            folder.sync_record()?;
        }
        Ok((folder, saved))
    }

    /// What a replica can say of a log that needs another release.
    pub(crate) fn outdated(dir: &Path, bank: BankId) -> Past {
        Past::Outdated { last_index: recovery::last_index(dir, bank).unwrap_or(0) }
    }

    /// Sets aside a log that needs another release, and opens the folder as a blank one.
    pub(crate) fn open_blank(dir: &Path, bank: BankId) -> Result<Folder, Error> {
        let kept = lock(dir).and_then(|_lock| {
            past::write(dir, Some(Folder::outdated(dir, bank)))?;
            set_aside(dir)
        })?;
        tracing::warn!(
            "this replica has missed a stop, and gets its state from the others. Its old log is in \
             {}, which can be deleted",
            kept.display()
        );
        Ok(Folder::open(dir, bank)?.0)
    }

    /// Locks a folder and reads its log, without opening it for a replica.
    pub(crate) fn inspect(dir: &Path) -> Result<(allback_net::FolderLock, BankId, Saved), Error> {
        if dir.join(files::PORTABLE).exists() {
            return Err(Error::NotSalvaged("its state has been saved already"));
        }
        fs::read_dir(dir).at(dir)?;
        let lock = lock(dir)?;
        match recovery::read(dir, 0) {
            Ok(Found { bank: Some(bank), saved, .. }) if !saved.is_blank() => {
                Ok((lock, bank, saved))
            }
            Ok(_) => Err(Error::NotSalvaged("it has no log")),
            Err(ReadError::Damaged(_)) => Err(Error::NotSalvaged("its log is damaged")),
            Err(ReadError::Failed(error)) => Err(error),
        }
    }

    /// Keeps the log of a locked folder from being replaced at the next start.
    pub(crate) fn set_log_aside(dir: &Path) -> Result<(), Error> {
        set_aside(dir).map(drop)
    }

    /// Whether some blobs are not yet known to be sound. Each [`write`](Self::write) looks again.
    pub fn is_checking(&self) -> bool {
        self.scrub.is_some()
    }

    /// Makes writes durable, as one record if they are small. After an error, drop the folder: a
    /// sync that failed cannot be retried.
    pub fn write(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<(), Error> {
        self.scrub.take_if(|it| it.is_finished()).map(Scrub::finish).transpose()?;
        let is_finished = self.chore.as_ref().is_some_and(JoinHandle::is_finished);
        let mut must_sync =
            (is_finished || self.is_far_behind() || self.is_too_long()) && self.finish_chore()?;
        for write in writes {
            if self.record.append.entries.iter().map(|e| e.data.len()).sum::<usize>() > RECORD_BYTES
            {
                self.sync_record()?;
            }
            let last = &self.record.append;
            must_sync |= match &write {
                Write::Append(it) => {
                    !it.entries.is_empty() || (it.term, it.commit) != (last.term, last.commit)
                }
                Write::Install(_) | Write::Probe => true,
                Write::Compact(_) | Write::Blob(_) | Write::Past(_) => false,
            };
            if let Write::Install(_) | Write::Blob(_) = write {
                // It may be about to delete a blob that would be taken for written.
                must_sync |= self.finish_chore()?;
            }
            match write {
                Write::Append(append) => self.record.append.extend(append),
                Write::Past(past) => past::write(&self.dir, past)?,
                Write::Probe => {}
                Write::Install(snapshot) => self.install(&snapshot)?,
                Write::Compact(snapshot) => self.line_up(snapshot),
                Write::Blob(blob) => blobs::write(&self.dir, &blob)?,
            }
        }
        if must_sync {
            self.sync_record()?;
        }
        self.start_chore()
    }

    /// Goes on in a new file, as happens by itself whenever one is full.
    pub fn start_segment(&mut self) -> Result<(), Error> {
        let number = self.segment.number() + 1;
        self.record.previous_bytes = self.segment.bytes();
        self.segment = Segment::open(&file(&self.dir, LOG, number), number, 0)?;
        self.segments.push_back((number, 0));
        sync_dir(&self.dir)?;
        self.sync_record()
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    /// Whether a damaged log was ever set aside here.
    pub(crate) fn has_set_aside(&self) -> Result<bool, Error> {
        Ok(!numbers(&self.dir, SET_ASIDE)?.is_empty())
    }

    /// Whether the log grows faster than snapshots replace it, as it can on a disk that it keeps busy.
    /// It must then wait too: a replica that starts reads all of it into memory.
    fn is_too_long(&self) -> bool {
        let log_bytes = self.segments.len() as u64 * SEGMENT_BYTES;
        self.unsaved
            .as_ref()
            .is_some_and(|it| log_bytes > LONG_LOG_BYTES + 4 * it.data.len() as u64)
    }

    /// Whether blobs are made faster than the disk takes them. The log must then wait for it, which
    /// slows whoever makes them.
    fn is_far_behind(&self) -> bool {
        let blobs = self.unsaved.iter().flat_map(|snapshot| &snapshot.blobs);
        blobs.map(|blob| blob.unsaved_bytes()).sum::<usize>() > MAX_UNSAVED_BYTES
    }

    /// Has a snapshot wait for its turn. On a slow disk that is long, and its blobs must not fill the memory.
    fn line_up(&mut self, snapshot: Snapshot) {
        if self.chore.is_some()
            && let Err(error) = free_memory(&self.dir, &snapshot.blobs, MAX_NEW_BLOB_BYTES)
        {
            tracing::warn!("cannot move tasks or keys out of memory: {error}");
        }
        self.unsaved = Some(snapshot);
    }

    fn install(&mut self, snapshot: &Snapshot) -> Result<(), Error> {
        self.stored = snapshot::save(&self.dir, snapshot, &self.stored)?;
        self.record.snapshot = snapshot.position.index;
        self.record.starts_afresh = true;
        self.record.append.entries.clear();
        self.segments.iter_mut().for_each(|(_, last_index)| *last_index = 0);
        self.has_litter = true;
        Ok(())
    }

    fn sync_record(&mut self) -> Result<(), Error> {
        if !self.is_written {
            portable::discard(&self.dir)?;
            self.is_written = true;
        }
        if self.segment.bytes() >= SEGMENT_BYTES {
            return self.start_segment();
        }
        self.segment.append(&self.record)?;
        self.end.note(End { segment: self.segment.number(), bytes: self.segment.bytes() })?;
        note_last_index(&mut self.segments, &self.record.append);
        self.record.append.entries.clear();
        self.record.starts_afresh = false;
        Ok(())
    }

    /// Waits for the chore. Returns whether it has saved a snapshot that the log should now name.
    fn finish_chore(&mut self) -> Result<bool, Error> {
        let Some(chore) = self.chore.take() else { return Ok(false) };
        let Some(stored) = chore.join().unwrap_or_else(|it| panic::resume_unwind(it))? else {
            return Ok(false);
        };
        (self.record.snapshot, self.stored) = (stored.index, stored);
        self.has_litter = true;
        Ok(true)
    }

    fn start_chore(&mut self) -> Result<(), Error> {
        if self.chore.is_some() || !(self.has_litter || self.unsaved.is_some()) {
            return Ok(());
        }
        let (dir, litter, last) = (self.dir.clone(), self.litter()?, self.stored.clone());
        let snapshot = self.unsaved.take().filter(|s| s.position.index > self.record.snapshot);
        let chore = move || {
            litter.iter().try_for_each(|path| blob_file::remove(path).at(path))?;
            let Some(snapshot) = snapshot else { return Ok(None) };
            // The log needs room meanwhile, and can do without this snapshot. A later one may be smaller.
            let size = snapshot.data.len() as u64;
            let unsaved: u64 = snapshot.blobs.iter().map(|it| it.unsaved_bytes() as u64).sum();
            if free_bytes_at(&dir).is_some_and(|free| free < size + size / 2 + unsaved) {
                tracing::warn!(
                    "this replica's disk has no room for a snapshot of {} MiB",
                    (size + unsaved) >> 20
                );
                return Ok(None);
            }
            snapshot::save(&dir, &snapshot, &last).map(Some)
        };
        let thread = std::thread::Builder::new().name("snapshot".into());
        self.chore = Some(thread.spawn(chore).map_err(Error::System)?);
        Ok(())
    }

    /// The files that the log, as it stands on disk, has no use for.
    fn litter(&mut self) -> Result<Vec<PathBuf>, Error> {
        self.has_litter = false;
        // The newest record says which snapshot counts, so keep the last segment that has any.
        let written = self.segments.len() - usize::from(self.segment.bytes() == 0);
        let old = self.segments.iter().take(written.saturating_sub(1));
        let covered = old.take_while(|(_, last_index)| *last_index <= self.record.snapshot).count();
        self.segments.drain(..covered);
        let logs = numbers(&self.dir, LOG)?.into_iter().filter(|&n| n < self.segments[0].0);
        let snapshots = numbers(&self.dir, SNAPSHOT)?.into_iter();
        let snapshots = snapshots.filter(|&index| index != self.record.snapshot);
        let logs = logs.map(|number| file(&self.dir, LOG, number));
        let snapshots = snapshots.map(|index| file(&self.dir, SNAPSHOT, index));
        Ok(logs.chain(snapshots).chain(blobs::others(&self.dir, &self.stored.blobs)?).collect())
    }
}

/// Runs what may read the blobs in `dir`. If one is damaged, that ends it with an error.
pub(crate) fn reading_blobs<T>(
    dir: &Path,
    work: impl FnOnce() -> Result<T, Error>,
) -> Result<T, Error> {
    panic::catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|cause| match cause.downcast_ref() {
        Some(&DamagedBlob(id)) => Err(scrub::damaged(dir, id)),
        None => panic::resume_unwind(cause),
    })
}

impl Drop for Folder {
    /// Keeps the lock until nothing touches the folder any more.
    fn drop(&mut self) {
        self.chore.take().map(JoinHandle::join);
        self.scrub.take().map(Scrub::finish);
    }
}

#[test]
fn the_blobs_of_a_snapshot_that_waits_for_a_slow_disk_do_not_fill_the_memory() {
    let dir = tempfile::tempdir().unwrap();
    let mut folder = Folder::open(dir.path(), BankId::FIRST).unwrap().0;
    let (_slow, saved) = std::sync::mpsc::channel::<()>();
    folder.chore = Some(std::thread::spawn(move || saved.recv().map_or(Ok(None), |()| Ok(None))));
    let [early, late] = [0, 1].map(|n| allback_protocol::blob::Blob::new(vec![n; 1 << 20].into()));
    // One blob stands for many.
    let blobs = [vec![early.clone(); MAX_NEW_BLOB_BYTES >> 20], vec![late.clone()]].concat();
    let mut snapshot: Snapshot = allback_protocol::codec::decode_first(&[0; 32]).unwrap().0;
    snapshot.blobs = blobs;
    folder.write([Write::Compact(snapshot)]).unwrap();
    assert!(!early.is_in_file() && late.is_in_file());
}
