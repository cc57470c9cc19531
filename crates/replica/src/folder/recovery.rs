//! The records of the log, and how a replica that starts reads them back.

use std::collections::VecDeque;
use std::fs;
use std::path::Path;

use allback_consensus::{Append, Saved, Write};
use allback_protocol::blob::Blob;
use allback_protocol::{BankId, codec};
use serde::{Deserialize, Serialize};

use super::end::{self, End};
use super::files::{END, LOG, ReadError, SNAPSHOT, file, numbers};
use super::{segment, snapshot};
use crate::LOGIC;
use crate::error::{At, Error};

/// Every record begins so, inside its checksum. So damage is never taken for other logic, nor other logic
/// for damage. Before there was a hash, the number was a version from 2 to 8, and version 1 had none.
pub const FORMAT: ([u8; 7], u64) = (*b"allback", LOGIC);

/// What one sync adds to the log. Later releases read it too, to see [how far a log went](last_index).
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// This and the next field come first in every release.
    pub format: ([u8; 7], u64),
    pub bank: BankId,
    /// How much of the segment before this one is log, so that a lost end shows.
    pub previous_bytes: u64,
    /// The index of the snapshot that counts, or 0.
    pub snapshot: u64,
    /// Whether all earlier entries are void.
    pub starts_afresh: bool,
    pub append: Append,
}

/// What reading a folder found.
#[derive(Default)]
pub struct Found {
    pub saved: Saved,
    pub bank: Option<BankId>,
    pub segments: VecDeque<(u64, u64)>,
    pub end: End,
    /// What the records of the last segment say of the one before.
    pub previous_bytes: u64,
    /// The snapshot's blobs that have not been read.
    pub unchecked: Vec<Blob>,
}

/// Reads all but the blobs, and of those about `blob_bytes`.
pub fn read(dir: &Path, blob_bytes: u64) -> Result<Found, ReadError> {
    let mut logs = numbers(dir, LOG)?;
    // A crash may undo some deletions and not others. If a gap is more than that, entries will
    // turn out to be missing.
    let gap = logs.windows(2).rposition(|pair| pair[0] + 1 != pair[1]);
    logs.drain(..gap.map_or(0, |before| before + 1));

    let (mut found, mut snapshot_index) = (Found::default(), 0);
    let noted = end::read(dir)?;
    for &number in &logs {
        let path = file(dir, LOG, number);
        let (records, bytes) = segment::read(&path, number)?;
        let is_unused = noted.is_some_and(|end| end.segment < number);
        if records.is_empty() && logs.last() == Some(&number) && is_unused {
            // The crash came while it was being started.
            fs::remove_file(&path).at(&path)?;
            break;
        }
        if let Some(found) = records.iter().map(|it| logic_of(it)).find(|&it| it != LOGIC) {
            return Err(Error::OtherVersion { dir: dir.into(), found, wanted: LOGIC }.into());
        }
        let damaged = || ReadError::Damaged(path.clone());
        let records = records.iter().map(|record| codec::decode(record).map_err(|_| damaged()));
        let records: Vec<Record> = records.collect::<Result<_, _>>()?;
        let first = records.first().ok_or_else(damaged)?;
        if !found.segments.is_empty() && first.previous_bytes != found.end.bytes {
            return Err(ReadError::Damaged(file(dir, LOG, number - 1)));
        }
        found.segments.push_back((number, 0));
        (found.end, found.previous_bytes) = (End { segment: number, bytes }, first.previous_bytes);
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
    match noted {
        Some(end) if end > found.end => {
            return Err(ReadError::Damaged(file(dir, LOG, end.segment)));
        }
        None if !logs.is_empty() => return Err(ReadError::Damaged(dir.join(END))),
        _ => {}
    }
    if snapshot_index > 0 {
        let (snapshot, unchecked) = snapshot::load(dir, snapshot_index, blob_bytes)?;
        found.saved.apply(Write::Compact(snapshot));
        found.unchecked = unchecked;
    }
    let is_orphan = found.segments.is_empty() && !numbers(dir, SNAPSHOT)?.is_empty();
    if is_orphan || !found.saved.is_whole() {
        return Err(ReadError::Damaged(dir.join(format!("{LOG}*"))));
    }
    Ok(found)
}

/// The bank and the logic of the log, if it begins with a sound record. It changes nothing, and reads little.
pub fn peek(dir: &Path) -> Option<(BankId, u64)> {
    let &number = numbers(dir, LOG).ok()?.first()?;
    let (records, _) = segment::read(&file(dir, LOG, number), number).ok()?;
    let record = records.first()?;
    let start = codec::decode_first::<(([u8; 7], u64), BankId)>(record);
    Some((start.map_or(BankId::FIRST, |((_, bank), _)| bank), logic_of(record)))
}

/// The highest index in a log that any release has written for `bank`, if it can be read. It changes nothing.
pub fn last_index(dir: &Path, bank: BankId) -> Option<u64> {
    let mut last = 0;
    for number in numbers(dir, LOG).ok()? {
        for record in segment::read(&file(dir, LOG, number), number).ok()?.0 {
            let record = codec::decode(&record).ok().filter(|it: &Record| it.bank == bank)?;
            let indexes = record.append.entries.iter().map(|entry| entry.position.index);
            last = indexes.fold(last.max(record.snapshot), u64::max);
        }
    }
    Some(last)
}

fn logic_of(record: &[u8]) -> u64 {
    match codec::decode_first::<([u8; 7], u64)>(record) {
        Ok(((name, version), _)) if name == FORMAT.0 => version,
        _ => 1,
    }
}

pub fn note_last_index(segments: &mut VecDeque<(u64, u64)>, append: &Append) {
    if let Some(((_, last_index), entry)) = segments.back_mut().zip(append.entries.last()) {
        *last_index = entry.position.index.max(*last_index);
    }
}

#[test]
fn a_log_of_another_version_is_refused_and_left_as_it_is() {
    let later = codec::encode(&(FORMAT.0, 9_u32)).to_vec();
    for (record, version) in [(vec![0, 0, 0, 0, 1, 0, 0], 1), (later, 9)] {
        let dir = tempfile::tempdir().unwrap();
        let path = file(dir.path(), LOG, 1);
        let mut bytes = [0; 8];
        bytes[..record.len()].copy_from_slice(&record);
        segment::Segment::open(&path, 1, 0).unwrap().append(&bytes).unwrap();
        let error = super::Folder::open(dir.path(), BankId::FIRST).err().unwrap();
        assert!(matches!(error, Error::OtherVersion { found, .. } if found == version), "{error}");
        assert!(path.exists());
    }
}
