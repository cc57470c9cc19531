//! Stretches of bytes that never change, kept in [blobs](Blobs) of which few are small.
//!
//! Each blob takes a file and a mapping, and Linux allows 65,530 mappings. Jobs that are kept may be many
//! more, so their small parts must share blobs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use allback_protocol::blob::{Blob, BlobId};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::blobs::Blobs;

/// The most blobs that are merged at once. Unless there is a reason to put that off, no more are ever small.
pub(crate) const MOST_SMALL: usize = 64;

/// Names a part for as long as it lasts, whichever blob it is moved to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct PartId(u64);

/// By default each part has a blob of its own.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Parts {
    pub blobs: Blobs,
    /// A blob is small if the parts that are left in it take less than this.
    small_bytes: usize,
    /// When there are so many small blobs, each new part has the oldest merged.
    most_small: usize,
    /// Each part's group, and where it is in that group's blob.
    places: FxHashMap<PartId, (u64, Range<usize>)>,
    groups: BTreeMap<u64, Group>,
    small_groups: BTreeSet<u64>,
    /// The last number that a part or a group was given.
    serial: u64,
}

/// The parts that are in one blob.
#[derive(Debug, Serialize, Deserialize)]
struct Group {
    blob: BlobId,
    parts: BTreeSet<PartId>,
    /// Their size. The rest of the blob belonged to parts that have been removed.
    bytes: usize,
}

/// Reads one part, in the ways of a [`Blob`].
pub(crate) struct Part<'a> {
    blob: &'a Blob,
    start: usize,
    size: usize,
}

impl Part<'_> {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn read(&self, range: Range<usize>) -> Bytes {
        self.blob.read(self.start + range.start..self.start + range.end)
    }

    pub fn read_all(&self) -> Bytes {
        self.blob.read_ahead(self.start..self.start + self.size);
        self.read(0..self.size)
    }

    pub fn read_array<const N: usize>(&self, start: usize) -> [u8; N] {
        self.blob.read_array(self.start + start)
    }

    pub fn decode_at<T: DeserializeOwned>(&self, start: usize) -> (T, usize) {
        self.blob.decode_at(self.start + start)
    }
}

impl Parts {
    /// Parts that share blobs, once `most_small` of those are under `small_bytes`.
    pub fn merged_below(small_bytes: usize, most_small: usize) -> Parts {
        Parts { small_bytes, most_small, ..Parts::default() }
    }

    pub fn add(&mut self, bytes: Vec<u8>) -> PartId {
        self.serial += 1;
        let (id, len) = (PartId(self.serial), bytes.len());
        self.add_group(bytes, vec![(id, 0..len)]);
        if self.small_groups.len() >= self.most_small.max(2) {
            self.merge_oldest();
        }
        id
    }

    pub fn consult(&self, id: PartId) -> Part<'_> {
        let (group, Range { start, end }) = self.places[&id];
        Part { blob: self.blobs.consult(self.groups[&group].blob), start, size: end - start }
    }

    pub fn remove(&mut self, id: PartId) {
        let (number, range) = self.places.remove(&id).expect("a part is removed once");
        let group = self.groups.get_mut(&number).expect("each part is in a group");
        group.parts.remove(&id);
        group.bytes -= range.len();
        if group.parts.is_empty() {
            self.blobs.remove(group.blob);
            self.groups.remove(&number);
            self.small_groups.remove(&number);
        } else if group.bytes < self.small_bytes {
            self.small_groups.insert(number);
        }
    }

    fn add_group(&mut self, bytes: Vec<u8>, parts: Vec<(PartId, Range<usize>)>) {
        self.serial += 1;
        let (number, len) = (self.serial, bytes.len());
        let ids = parts.iter().map(|&(id, _)| id).collect();
        self.places.extend(parts.into_iter().map(|(id, range)| (id, (number, range))));
        self.groups.insert(number, Group { blob: self.blobs.add(bytes), parts: ids, bytes: len });
        self.small_groups.extend((len < self.small_bytes).then_some(number));
    }

    /// It aims at twice what is small, so that the loss of one part does not have the rest copied again.
    /// It counts what it reads, most of which may be unused. But it takes two blobs, or they would get more.
    fn merge_oldest(&mut self) {
        let (mut bytes, mut parts, mut blobs, mut read) = (Vec::new(), Vec::new(), 0, 0);
        while (blobs < 2 || blobs < MOST_SMALL && read < 2 * self.small_bytes)
            && let Some(number) = self.small_groups.pop_first()
        {
            let group = self.groups.remove(&number).expect("it was listed");
            let old = self.blobs.consult(group.blob).read_all();
            (blobs, read) = (blobs + 1, read + old.len());
            for id in group.parts {
                let start = bytes.len();
                bytes.extend_from_slice(&old[self.places[&id].1.clone()]);
                parts.push((id, start..bytes.len()));
            }
            self.blobs.remove(group.blob);
        }
        bytes.shrink_to_fit();
        self.add_group(bytes, parts);
    }
}

#[test]
fn parts_keep_their_bytes_in_few_blobs_however_they_come_and_go() {
    const SMALL: usize = 1000;
    let (mut parts, mut rng) =
        (Parts::merged_below(SMALL, MOST_SMALL), fastrand::Rng::with_seed(0));
    let (mut kept, mut most_bytes) = (Vec::new(), 0);
    for round in 0..20_000 {
        // Many have the same bytes as others.
        let bytes = vec![rng.u8(..3); if rng.u8(..50) == 0 { 1500 } else { rng.usize(..100) }];
        kept.push((parts.add(bytes.clone()), bytes));
        while kept.len() > if round % 5000 == 4999 { 100 } else { 3000 } {
            let (id, bytes) = kept.swap_remove(rng.usize(..kept.len()));
            assert!(parts.consult(id).read_all() == bytes);
            parts.remove(id);
        }
        most_bytes = most_bytes.max(parts.groups.values().map(|group| group.bytes).sum());
        assert!(parts.groups.len() <= MOST_SMALL + most_bytes / SMALL);
    }
    kept.into_iter().for_each(|(id, _)| parts.remove(id));
    assert_eq!((parts.blobs.bytes(), parts.groups.len(), parts.small_groups.len()), (0, 0, 0));
}

#[test]
fn unused_bytes_go_a_few_blobs_at_a_time() {
    const SMALL: usize = 1000;
    for len in [10, SMALL] {
        let mut parts = Parts::merged_below(SMALL, MOST_SMALL);
        let ids = Vec::from_iter((0..50_000).map(|n| parts.add(format!("{n:10}").into_bytes())));
        (0..ids.len()).filter(|n| n % 100 > 0).for_each(|n| parts.remove(ids[n]));
        assert!(parts.blobs.bytes() > 400 * SMALL as u64);

        for n in 0..500 {
            let before = parts.blobs.bytes() as usize;
            parts.add(format!("{n:<len$}").into_bytes());
            let freed = (before + len).saturating_sub(parts.blobs.bytes() as usize);
            assert!(freed < 6 * SMALL, "one merge has read {freed} unused bytes");
        }
        let unused = parts.blobs.bytes() as usize - 500 * len;
        assert!(unused < 3 * MOST_SMALL * SMALL, "{unused} unused bytes have stayed");
    }
}
