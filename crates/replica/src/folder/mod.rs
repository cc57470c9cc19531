//! A replica's data folder: a log in numbered segments, and the snapshot that it follows.
//!
//! The log alone says which snapshot counts, so a file that it does not name yet, or any more, is
//! only litter. Every record repeats all that is not an entry, so old segments can simply go.

mod segment;
mod snapshot;

use std::collections::VecDeque;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use allback_consensus::{Append, Saved, Snapshot, Write};
use allback_protocol::{BankId, codec};
use serde::{Deserialize, Serialize};

use crate::error::{At, Error};
use segment::Segment;

/// A data folder, locked against other processes until this is dropped.
pub struct Folder {
    dir: PathBuf,
    /// The next record, without entries.
    record: Record,
    segment: Segment,
    /// The number of each segment, and the highest index in it. The last is being written.
    segments: VecDeque<(u64, u64)>,
    /// Saves a snapshot or deletes files, which must not hold up the log. It returns the index of
    /// the snapshot that it saved.
    chore: Option<JoinHandle<Result<Option<u64>, Error>>>,
    /// A snapshot that is waiting for that.
    unsaved: Option<Snapshot>,
    has_litter: bool,
    _lock: File,
}

const SEGMENT_BYTES: u64 = 16 << 20;
/// Writes that queued up are joined into one record, up to about this size.
const RECORD_BYTES: usize = 8 << 20;
const LOG: &str = "log-";
const SNAPSHOT: &str = "snapshot-";
const SET_ASIDE: &str = "damaged-";

/// What one sync adds to the log.
#[derive(Serialize, Deserialize)]
struct Record {
    bank: BankId,
    /// How much of the segment before this one is log, so that a lost end shows.
    previous_bytes: u64,
    /// The index of the snapshot that counts, or 0.
    snapshot: u64,
    /// Whether all earlier entries are void.
    starts_afresh: bool,
    append: Append,
}

/// What reading a folder found.
#[derive(Default)]
struct Found {
    saved: Saved,
    bank: Option<BankId>,
    segments: VecDeque<(u64, u64)>,
    last_bytes: u64,
}

enum ReadError {
    /// The file is not as it was written.
    Damaged(PathBuf),
    Failed(Error),
}

impl Folder {
    /// Locks a folder and reads it.
    ///
    /// No part of a damaged log is used. Its files are set aside in a subfolder, and the replica
    /// starts blank. Only the very last record may be broken, as a power loss leaves it.
    pub fn open(dir: &Path, bank: BankId) -> Result<(Folder, Saved), Error> {
        let lock = lock(dir)?;
        let found = match read(dir) {
            Ok(found) => found,
            Err(ReadError::Failed(error)) => return Err(error),
            Err(ReadError::Damaged(file)) => {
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
        let Found { saved, mut segments, last_bytes, .. } = found;
        if let Some(found) = found.bank.filter(|&found| found != bank && !saved.is_blank()) {
            return Err(Error::OtherBank { dir: dir.into(), found, wanted: bank });
        }
        let number = segments.back().map_or(1, |(number, _)| number + 1);
        segments.push_back((number, 0));
        let mut folder = Folder {
            dir: dir.into(),
            record: Record {
                bank,
                previous_bytes: last_bytes,
                snapshot: saved.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index),
                starts_afresh: false,
                append: Append { term: saved.term, commit: saved.commit, entries: Vec::new() },
            },
            segment: Segment::create(&file(dir, LOG, number), number)?,
            segments,
            chore: None,
            unsaved: None,
            has_litter: true,
            _lock: lock,
        };
        sync_dir(dir)?;
        // On a full disk, sweeping first may be what lets the replica start.
        folder.litter()?.iter().try_for_each(|path| fs::remove_file(path).at(path))?;
        folder.sync_record()?;
        Ok((folder, saved))
    }

    /// Makes writes durable, with one sync if they are small. After an error, drop the folder: a
    /// sync that failed cannot be retried.
    pub fn write(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<(), Error> {
        let mut must_sync = self.collect_chore()?;
        for write in writes {
            if self.record.append.entries.iter().map(|e| e.data.len()).sum::<usize>() > RECORD_BYTES
            {
                self.sync_record()?;
            }
            must_sync |= !matches!(write, Write::Compact(_));
            match write {
                Write::Append(append) => self.record.append.extend(append),
                Write::Install(snapshot) => self.install(&snapshot)?,
                Write::Compact(snapshot) => self.unsaved = Some(snapshot),
            }
        }
        if must_sync {
            self.sync_record()?;
        }
        self.start_chore()
    }

    /// Whether a damaged log was ever set aside here.
    pub(crate) fn has_set_aside(&self) -> Result<bool, Error> {
        Ok(!numbers(&self.dir, SET_ASIDE)?.is_empty())
    }

    fn install(&mut self, snapshot: &Snapshot) -> Result<(), Error> {
        // A sweep that is under way was planned before this file existed, and leaves it alone.
        snapshot::save(&self.dir, snapshot)?;
        self.record.snapshot = snapshot.position.index;
        self.record.starts_afresh = true;
        self.record.append.entries.clear();
        self.segments.iter_mut().for_each(|(_, last_index)| *last_index = 0);
        self.has_litter = true;
        Ok(())
    }

    fn sync_record(&mut self) -> Result<(), Error> {
        if self.segment.bytes() >= SEGMENT_BYTES {
            let number = self.segment.number() + 1;
            self.record.previous_bytes = self.segment.bytes();
            self.segment = Segment::create(&file(&self.dir, LOG, number), number)?;
            self.segments.push_back((number, 0));
            sync_dir(&self.dir)?;
        }
        self.segment.append(&self.record)?;
        note_last_index(&mut self.segments, &self.record.append);
        self.record.append.entries.clear();
        self.record.starts_afresh = false;
        Ok(())
    }

    /// Returns whether a snapshot has been saved that the log should now name.
    fn collect_chore(&mut self) -> Result<bool, Error> {
        let Some(chore) = self.chore.take_if(|chore| chore.is_finished()) else { return Ok(false) };
        let Some(index) = chore.join().expect("a chore does not panic")? else { return Ok(false) };
        self.record.snapshot = self.record.snapshot.max(index);
        self.has_litter = true;
        Ok(true)
    }

    fn start_chore(&mut self) -> Result<(), Error> {
        if self.chore.is_some() || !(self.has_litter || self.unsaved.is_some()) {
            return Ok(());
        }
        let (dir, litter) = (self.dir.clone(), self.litter()?);
        let snapshot = self.unsaved.take().filter(|s| s.position.index > self.record.snapshot);
        let chore = move || {
            litter.iter().try_for_each(|path| fs::remove_file(path).at(path))?;
            let Some(snapshot) = snapshot else { return Ok(None) };
            snapshot::save(&dir, &snapshot).map(|()| Some(snapshot.position.index))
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
        Ok(logs.chain(snapshots.map(|index| file(&self.dir, SNAPSHOT, index))).collect())
    }
}

impl Drop for Folder {
    /// Keeps the lock until nothing touches the folder any more.
    fn drop(&mut self) {
        self.chore.take().map(JoinHandle::join);
    }
}

impl From<Error> for ReadError {
    fn from(error: Error) -> Self {
        ReadError::Failed(error)
    }
}

fn read(dir: &Path) -> Result<Found, ReadError> {
    let mut logs = numbers(dir, LOG)?;
    // A crash may undo some deletions and not others. If a gap is more than that, entries will
    // turn out to be missing.
    let gap = logs.windows(2).rposition(|pair| pair[0] + 1 != pair[1]);
    logs.drain(..gap.map_or(0, |before| before + 1));

    let (mut found, mut snapshot_index) = (Found::default(), 0);
    for &number in &logs {
        let path = file(dir, LOG, number);
        let (records, bytes) = segment::read(&path, number)?;
        if records.is_empty() && logs.last() == Some(&number) && (logs.len() > 1 || number == 1) {
            // The crash came while it was being started.
            fs::remove_file(&path).at(&path)?;
            break;
        }
        let damaged = || ReadError::Damaged(path.clone());
        let records = records.iter().map(|record| codec::decode(record).map_err(|_| damaged()));
        let records: Vec<Record> = records.collect::<Result<_, _>>()?;
        let first = records.first().ok_or_else(damaged)?;
        if !found.segments.is_empty() && first.previous_bytes != found.last_bytes {
            return Err(ReadError::Damaged(file(dir, LOG, number - 1)));
        }
        found.segments.push_back((number, 0));
        found.last_bytes = bytes;
        for record in records {
            if record.starts_afresh {
                found.saved.entries.clear();
                found.segments.iter_mut().for_each(|(_, last_index)| *last_index = 0);
            }
            (found.bank, snapshot_index) = (Some(record.bank), record.snapshot);
            note_last_index(&mut found.segments, &record.append);
            found.saved.apply(Write::Append(record.append));
        }
    }
    if snapshot_index > 0 {
        found.saved.apply(Write::Compact(snapshot::load(dir, snapshot_index)?));
    }
    let is_orphan = found.segments.is_empty() && !numbers(dir, SNAPSHOT)?.is_empty();
    if is_orphan || !found.saved.is_whole() {
        return Err(ReadError::Damaged(dir.join(format!("{LOG}*"))));
    }
    Ok(found)
}

fn note_last_index(segments: &mut VecDeque<(u64, u64)>, append: &Append) {
    if let Some(((_, last_index), entry)) = segments.back_mut().zip(append.entries.last()) {
        *last_index = entry.position.index.max(*last_index);
    }
}

fn lock(dir: &Path) -> Result<File, Error> {
    fs::create_dir_all(dir).at(dir)?;
    // Without this, a power loss could take the whole of a new folder.
    dir.canonicalize().at(dir)?.ancestors().skip(1).for_each(|parent| _ = sync_dir(parent));
    let path = dir.join("lock");
    let file = File::create(&path).at(&path)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Error::InUse(dir.into())),
        Err(TryLockError::Error(cause)) => Err(cause).at(&path),
    }
}

/// Moves the log and its snapshots into a new subfolder. The newest segment goes last, so that
/// what a crash leaves behind is never taken for a complete, older log.
fn set_aside(dir: &Path) -> Result<PathBuf, Error> {
    let kept = file(dir, SET_ASIDE, numbers(dir, SET_ASIDE)?.last().map_or(1, |last| last + 1));
    fs::create_dir(&kept).at(&kept)?;
    for prefix in [SNAPSHOT, LOG] {
        for number in numbers(dir, prefix)? {
            let path = file(dir, prefix, number);
            fs::rename(&path, file(&kept, prefix, number)).at(&path)?;
        }
    }
    sync_dir(&kept)?;
    Ok(kept)
}

fn file(dir: &Path, prefix: &str, number: u64) -> PathBuf {
    dir.join(format!("{prefix}{number:012}"))
}

/// The numbers of the files whose names start with `prefix`, in order.
fn numbers(dir: &Path, prefix: &str) -> Result<Vec<u64>, Error> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir).at(dir)? {
        let name = entry.at(dir)?.file_name();
        numbers
            .extend(name.to_str().and_then(|name| name.strip_prefix(prefix)?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

fn sync_dir(dir: &Path) -> Result<(), Error> {
    File::open(dir).and_then(|dir| dir.sync_all()).at(dir)
}
