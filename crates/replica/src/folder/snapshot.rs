//! A snapshot's file: the state, a description with the names of its blobs, the state's length, and a checksum of all three.

use std::collections::BTreeSet;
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
        let mut end = codec::encode(&(snapshot, &stored.blobs)).to_vec();
        end.extend((snapshot.data.len() as u64).to_le_bytes());
        checksum.update(&end);
        end.extend(checksum.finalize().to_le_bytes());
        file.write_all(&end)?;
        file.sync_data()
    };
    write().at(&path)?;
    sync_dir(dir).map(|()| stored)
}

pub fn load(dir: &Path, index: u64) -> Result<Snapshot, ReadError> {
    let path = file(dir, SNAPSHOT, index);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes.at(&path)?,
    };
    let parsed = parse(&bytes.into()).filter(|(snapshot, _)| snapshot.position.index == index);
    let (mut snapshot, ids) = parsed.ok_or(ReadError::Damaged(path))?;
    snapshot.blobs = ids.into_iter().map(|id| blobs::load(dir, id)).collect::<Result<_, _>>()?;
    Ok(snapshot)
}

fn parse(bytes: &Bytes) -> Option<(Snapshot, Vec<BlobId>)> {
    let (checked, checksum) = bytes.split_last_chunk()?;
    if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) {
        return None;
    }
    let (rest, length) = checked.split_last_chunk()?;
    let (state, description) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
    // One from before there were blobs is not damaged, and must not be set aside as if it were.
    let without_blobs = |_| codec::decode(description).map(|snapshot| (snapshot, Vec::new()));
    let (mut snapshot, ids): (Snapshot, _) =
        codec::decode(description).or_else(without_blobs).ok()?;
    snapshot.data = bytes.slice_ref(state);
    Some((snapshot, ids))
}
