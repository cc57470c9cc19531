//! How a table's bytes are checked.

use std::ops::Range;

use allback_protocol::TableId;
use allback_protocol::tables::{Digest, Likeness};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::proof;

/// Tables are checked, sent and passed on in pieces of this size.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

/// A chunk, and which one it is.
pub(crate) type Chunk = (usize, Bytes);

/// The hash of each chunk of a table.
///
/// Home keeps only the manifest's digest. Whoever has checked the manifest against that can check
/// each chunk as it comes, and so pass it on at once without ever spreading damage.
#[derive(Debug, Serialize, Deserialize)]
#[serde(try_from = "(u64, Vec<[u8; 32]>)")]
pub(crate) struct Manifest {
    len: u64,
    hashes: Vec<[u8; 32]>,
}

impl Manifest {
    pub fn of(bytes: &[u8]) -> Manifest {
        let hashes = bytes.chunks(CHUNK_BYTES).map(|chunk| blake3::hash(chunk).into()).collect();
        Manifest { len: bytes.len() as u64, hashes }
    }

    pub fn digest(&self, table: TableId) -> Digest {
        let hash = |hasher: &mut blake3::Hasher| {
            hasher.update(&self.len.to_le_bytes()).update(self.hashes.as_flattened());
            hasher.finalize().into()
        };
        let mut with_id = blake3::Hasher::new();
        with_id.update(&table.home().0.to_le_bytes()).update(&table.serial().to_le_bytes());
        let likeness = Likeness::of(hash(&mut blake3::Hasher::new()));
        Digest { len: self.len, checksum: hash(&mut with_id), likeness }
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn chunks(&self) -> usize {
        self.hashes.len()
    }

    /// Where chunk `index` lies in the table.
    pub fn range(&self, index: usize) -> Range<usize> {
        index * CHUNK_BYTES..(self.len as usize).min((index + 1) * CHUNK_BYTES)
    }

    pub fn matches(&self, index: usize, chunk: &[u8]) -> bool {
        chunk.len() == self.range(index).len() && blake3::hash(chunk) == self.hashes[index]
    }

    /// Whether `proven` is the table's bytes in `range`, and their [proof](crate::proof).
    pub fn is_proven(&self, range: &Range<usize>, proven: &[u8]) -> bool {
        let (index, start) = (range.start / CHUNK_BYTES, range.start % CHUNK_BYTES);
        let root = proof::root(proven, start..start + range.len(), self.range(index).len());
        root.is_some_and(|root| root == self.hashes[index])
    }

    /// What follows the table's bytes in its file: the chunks' hashes, the checksum and the length.
    pub fn trailer(&self, table: TableId) -> Vec<u8> {
        let checksum = self.digest(table).checksum;
        [self.hashes.as_flattened(), &checksum, &self.len.to_le_bytes()].concat()
    }

    /// The length of the trailer that follows `len` bytes.
    pub fn trailer_len(len: u64) -> u64 {
        len.div_ceil(CHUNK_BYTES as u64) * 32 + 32 + 8
    }

    /// Reads a trailer, unless it is damaged or another table's.
    pub fn from_trailer(table: TableId, trailer: &[u8]) -> Option<Manifest> {
        let (rest, len) = trailer.split_last_chunk()?;
        let ([hashes @ .., checksum], []) = rest.as_chunks() else { return None };
        let manifest = Manifest::try_from((u64::from_le_bytes(*len), hashes.to_vec())).ok()?;
        (manifest.digest(table).checksum == *checksum).then_some(manifest)
    }
}

impl TryFrom<(u64, Vec<[u8; 32]>)> for Manifest {
    type Error = &'static str;

    fn try_from((len, hashes): (u64, Vec<[u8; 32]>)) -> Result<Self, Self::Error> {
        let whole = len.div_ceil(CHUNK_BYTES as u64) == hashes.len() as u64;
        whole.then_some(Manifest { len, hashes }).ok_or("a manifest needs one hash for each chunk")
    }
}
