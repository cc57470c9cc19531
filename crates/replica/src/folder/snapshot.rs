//! A snapshot's file: the state, a description, the state's length, and a checksum of all three.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use allback_consensus::Snapshot;
use allback_protocol::codec;
use bytes::Bytes;

use super::files::{ReadError, SNAPSHOT, file, sync_dir};
use crate::error::{At, Error};

/// A snapshot is synced piece by piece, or the log's next sync could wait behind all of it.
const PIECE_BYTES: usize = 2 << 20;

pub fn save(dir: &Path, snapshot: &Snapshot) -> Result<(), Error> {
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
        let mut end = codec::encode(snapshot).to_vec();
        end.extend((snapshot.data.len() as u64).to_le_bytes());
        checksum.update(&end);
        end.extend(checksum.finalize().to_le_bytes());
        file.write_all(&end)?;
        file.sync_data()
    };
    write().at(&path)?;
    sync_dir(dir)
}

pub fn load(dir: &Path, index: u64) -> Result<Snapshot, ReadError> {
    let path = file(dir, SNAPSHOT, index);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes.at(&path)?,
    };
    parse(&bytes.into()).filter(|s| s.position.index == index).ok_or(ReadError::Damaged(path))
}

fn parse(bytes: &Bytes) -> Option<Snapshot> {
    let (checked, checksum) = bytes.split_last_chunk()?;
    if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) {
        return None;
    }
    let (rest, length) = checked.split_last_chunk()?;
    let (state, description) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
    let mut snapshot: Snapshot = codec::decode(description).ok()?;
    snapshot.data = bytes.slice_ref(state);
    Some(snapshot)
}
