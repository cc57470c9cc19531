//! The [blobs](Blob) that the state refers to. A snapshot names them, and does not contain them.

use std::collections::hash_map::Entry;

use allback_protocol::blob::{Blob, BlobId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Blobs {
    /// How often each was added and not removed. Two jobs may well make the same bytes.
    uses: FxHashMap<BlobId, u32>,
    /// Their size, each counted once.
    bytes: u64,
    #[serde(skip)]
    by_id: FxHashMap<BlobId, Blob>,
    /// The size of those that were made in this entry.
    pub(crate) new_bytes: u64,
}

/// A snapshot came without a blob that it names.
#[derive(Debug, thiserror::Error)]
#[error("a snapshot lacks its blob {0}")]
pub struct MissingBlob(BlobId);

impl Blobs {
    pub fn add(&mut self, bytes: Vec<u8>) -> BlobId {
        let (len, blob) = (bytes.len() as u64, Blob::new(bytes.into()));
        let id = blob.id();
        *self.uses.entry(id).or_default() += 1;
        if let Entry::Vacant(entry) = self.by_id.entry(id) {
            self.bytes += len;
            self.new_bytes += len;
            entry.insert(blob);
        }
        id
    }

    /// The same for the bytes of one that is here.
    pub fn add_again(&mut self, id: BlobId) {
        *self.uses.get_mut(&id).expect("it has been added") += 1;
    }

    /// Like [`Blobs::add`], for a blob that this entry has not made.
    pub fn adopt(&mut self, blob: &Blob) {
        *self.uses.entry(blob.id()).or_default() += 1;
        if self.by_id.insert(blob.id(), blob.clone()).is_none() {
            self.bytes += blob.size() as u64;
        }
    }

    /// One that was added.
    pub fn consult(&self, id: BlobId) -> &Blob {
        &self.by_id[&id]
    }

    /// Undoes one [`Blobs::add`], and gives the blob if that was the last.
    pub fn remove(&mut self, id: BlobId) -> Option<Blob> {
        let uses = self.uses.get_mut(&id).expect("a blob is removed no more often than added");
        *uses -= 1;
        if *uses > 0 {
            return None;
        }
        self.bytes -= self.consult(id).size() as u64;
        self.uses.remove(&id);
        self.by_id.remove(&id)
    }

    pub fn count(&self) -> usize {
        self.uses.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// What must go with a snapshot that is taken now, in order of id.
    pub fn all(&self) -> Vec<Blob> {
        let mut all: Vec<_> = self.by_id.values().cloned().collect();
        all.sort_unstable_by_key(Blob::id);
        all
    }

    /// Takes what came with the snapshot that this was decoded from.
    pub fn attach(&mut self, blobs: Vec<Blob>) -> Result<(), MissingBlob> {
        let named = blobs.into_iter().filter(|blob| self.uses.contains_key(&blob.id()));
        self.by_id = named.map(|blob| (blob.id(), blob)).collect();
        let missing = self.uses.keys().find(|id| !self.by_id.contains_key(id));
        missing.map_or(Ok(()), |&id| Err(MissingBlob(id)))
    }
}
