//! A snapshot's file: the state, a description with the names and sizes of its blobs, the state's length, and a checksum of all three.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use allback_consensus::Snapshot;
use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::codec;
use bytes::Bytes;

use super::blobs;
use super::files::{ReadError, SNAPSHOT, file, sync_dir};
use crate::error::{At, Error};

/// A snapshot is synced piece by piece, or the log's next sync could wait behind all of it.
const PIECE_BYTES: usize = 2 << 20;

/// Which snapshot is on the disk.
#[derive(Clone, Default)]
pub struct Stored {
    pub index: u64,
    pub blobs: BTreeSet<BlobId>,
}

impl Stored {
    pub fn of(snapshot: &Snapshot) -> Stored {
        let blobs = snapshot.blobs.iter().map(Blob::id).collect();
        Stored { index: snapshot.position.index, blobs }
    }
}

/// Saves a snapshot, and those of its blobs that the `last` did not have.
pub fn save(dir: &Path, snapshot: &Snapshot, last: &Stored) -> Result<Stored, Error> {
    let stored = Stored::of(snapshot);
    blobs::save(dir, &snapshot.blobs, &last.blobs)?;
    let path = file(dir, SNAPSHOT, snapshot.position.index);
    let write = || -> io::Result<()> {
        let mut file = File::create(&path)?;
        let mut checksum = crc32fast::Hasher::new();
        for (count, piece) in snapshot.data.chunks(PIECE_BYTES).enumerate() {
            if count > 0 {
                file.sync_data()?;
            }
            checksum.update(piece);
            file.write_all(piece)?;
        }
        let sizes = BTreeMap::from_iter(snapshot.blobs.iter().map(|it| (it.id(), it.size())));
        let mut end = codec::encode(&(snapshot, Vec::from_iter(sizes))).to_vec();
        end.extend((snapshot.data.len() as u64).to_le_bytes());
        checksum.update(&end);
        end.extend(checksum.finalize().to_le_bytes());
        file.write_all(&end)?;
        file.sync_data()
    };
    write().at(&path)?;
    sync_dir(dir).map(|()| stored)
}

/// Checks about `blob_bytes` of its blobs, and gives the others once more.
pub fn load(
    dir: &Path,
    index: u64,
    mut blob_bytes: u64,
) -> Result<(Snapshot, Vec<Blob>), ReadError> {
    let path = file(dir, SNAPSHOT, index);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes.at(&path)?,
    };
    let parsed = parse(&bytes.into()).filter(|(snapshot, _)| snapshot.position.index == index);
    let (mut snapshot, sizes) = parsed.ok_or(ReadError::Damaged(path))?;
    let mut unchecked = Vec::new();
    for (id, size) in sizes {
        if blob_bytes > 0 {
            snapshot.blobs.push(blobs::load(dir, id)?);
        } else {
            let blob = blobs::open(dir, id, size)?;
            snapshot.blobs.push(blob.clone());
            unchecked.push(blob);
        }
        blob_bytes = blob_bytes.saturating_sub(size as u64);
    }
    Ok((snapshot, unchecked))
}

fn parse(bytes: &Bytes) -> Option<(Snapshot, Vec<(BlobId, usize)>)> {
    let (checked, checksum) = bytes.split_last_chunk()?;
    if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) {
        return None;
    }
    let (rest, length) = checked.split_last_chunk()?;
    let (state, description) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
    let (mut snapshot, sizes): (Snapshot, _) = codec::decode(description).ok()?;
    snapshot.data = bytes.slice_ref(state);
    Some((snapshot, sizes))
}
