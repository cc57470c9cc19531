//! Which copies are in which pack, and where there is room to give back. It touches no file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use allback_protocol::TableId;
use rustc_hash::FxHashMap;

use crate::pack::{BLOCK, PackRecord, room_for};

/// Where a small copy is. No two copies ever have the same while a worker runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Location {
    pub pack: PackId,
    pub record: PackRecord,
}

/// They ascend, so of two records of a table the later is known.
pub(crate) type PackId = u64;

#[derive(Default)]
pub(super) struct PackIndex {
    tables: FxHashMap<TableId, Location>,
    packs: BTreeMap<PackId, PackFile>,
    /// For each pack, offsets at which there is room to give back.
    garbage: BTreeMap<PackId, BTreeSet<u64>>,
    /// The packs that may have records which are not known yet, so that their gaps are no garbage.
    unread: BTreeSet<PackId>,
    /// The pack that takes the next batch. One that an earlier process wrote never does.
    open: Option<PackId>,
    /// The pack that is taking a batch, and must not be deleted even if it seems empty.
    busy: Option<PackId>,
    next: PackId,
    saved_bytes: u64,
}

#[derive(Default)]
struct PackFile {
    /// The live records, by offset.
    records: BTreeMap<u64, PackRecord>,
    len: u64,
}

/// A pack or a batch that has reached this size takes no more.
pub(super) const PACK_BYTES: u64 = 16 << 20;
/// About what a disk can read and write again in the time that it takes to punch one hole.
const BYTES_PER_HOLE: u64 = 32 << 10;

impl PackIndex {
    /// Learns of a pack that an earlier process wrote. They must come in ascending order.
    pub fn adopt(&mut self, pack: PackId) {
        self.packs.insert(pack, PackFile::default());
        self.unread.insert(pack);
        self.next = pack + 1;
    }

    /// Notes that all of such a pack has been read, and where it has `garbage`.
    pub fn note_read(&mut self, pack: PackId, len: u64, garbage: Vec<u64>) {
        self.pack(pack).len = len.next_multiple_of(BLOCK);
        self.unread.remove(&pack);
        garbage.into_iter().for_each(|offset| self.note_garbage(pack, offset));
    }

    pub fn unread(&self) -> Vec<PackId> {
        self.unread.iter().copied().collect()
    }

    /// Forgets a pack that has been deleted.
    pub fn forget(&mut self, pack: PackId) {
        self.packs.remove(&pack);
    }

    pub fn find(&self, table: TableId) -> Option<Location> {
        self.tables.get(&table).copied()
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.tables.keys().copied().collect()
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes
    }

    pub fn packs_with_garbage(&self) -> Vec<PackId> {
        self.garbage.keys().copied().filter(|pack| !self.unread.contains(pack)).collect()
    }

    pub fn holds(&self, at: Location) -> bool {
        self.find(at.record.table) == Some(at)
    }

    pub fn insert(&mut self, at @ Location { pack, record }: Location) {
        self.remove(record.table);
        self.tables.insert(record.table, at);
        self.pack(pack).records.insert(record.offset, record);
        self.saved_bytes += room_for(record.size);
    }

    pub fn remove(&mut self, table: TableId) {
        if let Some(Location { pack, record }) = self.tables.remove(&table) {
            self.pack(pack).records.remove(&record.offset);
            self.saved_bytes -= room_for(record.size);
            self.note_garbage(pack, record.offset);
        }
    }

    /// Gives up its own room if very many copies have gone.
    pub fn shrink(&mut self) {
        if self.tables.capacity() > 4 * self.tables.len().max(16 << 10) {
            self.tables.shrink_to_fit();
        }
    }

    /// The tables whose copies do not end within the first `len` bytes of a pack.
    pub fn beyond(&self, pack: PackId, len: u64) -> Vec<TableId> {
        let records = self.packs.get(&pack).into_iter().flat_map(|it| it.records.values().rev());
        records.take_while(|it| it.copy().end > len).map(|it| it.table).collect()
    }

    pub fn note_garbage(&mut self, pack: PackId, offset: u64) {
        self.garbage.entry(pack).or_default().insert(offset);
    }

    fn pack(&mut self, pack: PackId) -> &mut PackFile {
        self.packs.get_mut(&pack).expect("a pack is forgotten only once nothing refers to it")
    }

    /// Says where the next batch goes.
    pub fn begin_batch(&mut self) -> (PackId, u64) {
        let pack = *self.open.get_or_insert(self.next);
        self.next = self.next.max(pack + 1);
        self.busy = Some(pack);
        (pack, self.packs.entry(pack).or_default().len)
    }

    pub fn end_batch(&mut self, pack: PackId, len: u64, is_written: bool) {
        self.pack(pack).len = len;
        self.busy = None;
        self.open.take_if(|_| !is_written || len >= PACK_BYTES);
    }

    /// Has a pack take no more batches, and lists its live records.
    pub fn close(&mut self, pack: PackId) -> Vec<PackRecord> {
        self.open.take_if(|open| *open == pack);
        self.pack(pack).records.values().copied().collect()
    }

    /// The gaps between a pack's live records that have garbage in them.
    fn holes(&self, pack: PackId) -> Vec<Range<u64>> {
        let (PackFile { records, len }, mut holes) = (&self.packs[&pack], Vec::<Range<u64>>::new());
        for &offset in self.garbage.get(&pack).into_iter().flatten() {
            if holes.last().is_none_or(|hole| hole.end <= offset) {
                let start = records.range(..offset).next_back().map_or(0, |(_, it)| it.end());
                holes.push(start..records.range(offset..).next().map_or(*len, |(&next, _)| next));
            }
        }
        holes.retain(|hole| !hole.is_empty());
        holes
    }

    /// This also gathers the last few copies of many packs into one. Those in the open pack are young,
    /// and most will soon be freed too.
    pub fn is_worth_emptying(&self, pack: PackId) -> bool {
        let live: u64 = self.packs[&pack].records.values().map(|it| it.end() - it.offset).sum();
        let holes = self.holes(pack).len() as u64;
        self.open != Some(pack) && (1..=holes * BYTES_PER_HOLE).contains(&live)
    }

    /// The holes to punch, and whether the whole pack may go instead.
    pub fn take_garbage(&mut self, pack: PackId) -> (Vec<Range<u64>>, bool) {
        let holes = self.holes(pack);
        self.garbage.remove(&pack);
        let is_empty = self.packs[&pack].records.is_empty() && self.busy != Some(pack);
        if is_empty {
            self.close(pack);
        }
        (holes, is_empty)
    }
}
