//! The [volumes](Volume) that the books refer to. A snapshot names them, and does not contain them.

use std::collections::hash_map::Entry;

use allback_protocol::volume::{Volume, VolumeId};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Volumes {
    /// How often each was added and not removed. Two jobs may well make the same bytes.
    uses: FxHashMap<VolumeId, u32>,
    /// Their size, each counted once.
    bytes: u64,
    #[serde(skip)]
    by_id: FxHashMap<VolumeId, Volume>,
}

/// A snapshot came without a volume that it names.
#[derive(Debug, thiserror::Error)]
#[error("a snapshot lacks its volume {0}")]
pub struct MissingVolume(VolumeId);

impl Volumes {
    pub fn add(&mut self, bytes: Vec<u8>) -> VolumeId {
        let (len, volume) = (bytes.len() as u64, Volume::new(bytes.into()));
        let id = volume.id();
        *self.uses.entry(id).or_default() += 1;
        if let Entry::Vacant(entry) = self.by_id.entry(id) {
            self.bytes += len;
            entry.insert(volume);
        }
        id
    }

    /// Keeping the bytes keeps them in memory, if that is where they are.
    pub fn read(&self, id: VolumeId) -> Bytes {
        self.by_id[&id].all_bytes()
    }

    /// The same, for one who will touch only a few pages.
    pub fn consult(&self, id: VolumeId) -> Bytes {
        self.by_id[&id].bytes()
    }

    pub fn read_ahead(&self, id: VolumeId, part: std::ops::Range<usize>) {
        self.by_id[&id].read_ahead(part);
    }

    /// Undoes one [`Volumes::add`].
    pub fn remove(&mut self, id: VolumeId) {
        let uses = self.uses.get_mut(&id).expect("a volume is removed no more often than added");
        *uses -= 1;
        if *uses == 0 {
            self.bytes -= self.consult(id).len() as u64;
            self.uses.remove(&id);
            self.by_id.remove(&id);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// What must go with a snapshot that is taken now, in order of id.
    pub fn all(&self) -> Vec<Volume> {
        let mut all: Vec<_> = self.by_id.values().cloned().collect();
        all.sort_unstable_by_key(Volume::id);
        all
    }

    /// Takes what came with the snapshot that this was decoded from.
    pub fn attach(&mut self, volumes: Vec<Volume>) -> Result<(), MissingVolume> {
        let named = volumes.into_iter().filter(|volume| self.uses.contains_key(&volume.id()));
        self.by_id = named.map(|volume| (volume.id(), volume)).collect();
        let missing = self.uses.keys().find(|id| !self.by_id.contains_key(id));
        missing.map_or(Ok(()), |&id| Err(MissingVolume(id)))
    }
}
