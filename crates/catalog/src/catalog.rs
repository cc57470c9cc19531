//! The replicated list of open tables.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use allback_protocol::limits::MAX_SAVED_DISKS;
use allback_protocol::link::Time;
use allback_protocol::membership::WrittenOff;
use allback_protocol::tables::{Copies, Digest, DiskId};
use allback_protocol::{BankId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Saved;

/// The open tables of one home, and where their saved copies are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    records: BTreeMap<TableId, Record>,
    /// The last table opened. Serials ascend, so an earlier one that has no record has closed.
    newest: Option<TableId>,
    bytes: u64,
    /// How many of the records are reserved id.
    reserved_ids: usize,
    /// Nothing reads this. Stored states have it, and a field that is not known would keep them from opening.
    absences: Vec<(DiskId, Time)>,
    /// The removed banks for whose tables this catalog answers too.
    inherited: BTreeSet<BankId>,
    /// Open accounts whose records were lost with their home.
    orphans: BTreeSet<TableId>,
    /// Lost homes of which any table may be an orphan, since those are not all known yet.
    unsettled: BTreeSet<BankId>,
    /// Without the disks and tables that have come back since.
    written_off: WrittenOff,
    /// The workers whose copies can be read, but do not count. If a new leader forgot one that had
    /// been released, it could release the others on the strength of that one's copies.
    #[serde(default)]
    pub(crate) leaving: BTreeSet<WorkerId>,
}

/// What is known about one open table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// What its bytes match, once it has been [saved](Saved).
    pub digest: Option<Digest>,
    /// The disks that have a copy, whether or not their workers are running.
    pub disks: Vec<DiskId>,
    /// Whether it was opened in advance, and nothing has been saved in it. It may never be.
    pub is_reserved: bool,
    /// Whether its put has returned, and its putter has then failed to save it.
    #[serde(default)]
    pub is_given_up: bool,
}

/// A change to the catalog, on its way through the bank's log. Applying it twice is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A put has saved this table, with these bytes.
    Saved(TableId, Digest, Saved),
    /// This disk turned out to be there, even if it was written off, and to have these tables.
    Found(DiskId, Vec<TableId>),
    /// This disk no longer has these tables.
    Lost(DiskId, Vec<TableId>),
    /// This worker is leaving, and its disk may go with it.
    Leaving(WorkerId),
    /// These leaving workers have gone.
    Left(Vec<WorkerId>),
    /// A disk that lacks room is to do without some copies.
    Shed(Shedding),
    /// The putter of this table will never save it.
    GivenUp(TableId),
    /// A table that was saved has these copies too.
    Copied(Copies),
}

/// The copies that a disk has offered to delete, and that their tables do not need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shedding {
    pub(crate) worker: WorkerId,
    pub(crate) disk: DiskId,
    pub(crate) round: u64,
    /// Each with the other disks that must still be on its record. Or else all might go on each other's strength.
    pub(crate) tables: Vec<(TableId, Vec<DiskId>)>,
}

impl Catalog {
    /// Notes that a table's account has opened.
    pub fn open(&mut self, table: TableId) {
        self.records.entry(table).or_default();
        // An operator may have mistyped an id.
        self.end_write_off(table);
        self.newest = self.newest.max(Some(table));
    }

    /// The same for a reserved id, which does not count as a table until it is saved.
    pub fn reserve_id(&mut self, table: TableId) {
        self.adopt(table, Some(Record { is_reserved: true, ..Record::default() }));
        self.open(table);
    }

    /// Notes that an account has closed, and returns its record if it was a table's.
    pub fn close(&mut self, table: TableId) -> Option<Record> {
        self.orphans.remove(&table);
        let record = self.records.remove(&table)?;
        self.bytes = self.bytes.wrapping_sub(record.bytes());
        self.reserved_ids -= usize::from(record.is_reserved);
        Some(record)
    }

    /// Applies a change, except to tables that have closed meanwhile.
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Saved(table, digest, saved) => {
                let Some(record) = self.records.get_mut(&table) else { return };
                if record.digest.is_none() {
                    self.written_off.tables.remove(&table);
                    record.digest = Some(digest);
                    self.bytes = self.bytes.wrapping_add(digest.len);
                    self.reserved_ids -= usize::from(std::mem::take(&mut record.is_reserved));
                }
                record.add_copies(digest, saved.disks());
            }
            Change::Copied(Copies { table, digest, disks }) => {
                self.update(vec![table], |record| record.add_copies(digest, &disks));
            }
            Change::GivenUp(table) => {
                self.update(vec![table], |record| record.is_given_up |= record.digest.is_none());
            }
            Change::Leaving(worker) => _ = self.leaving.insert(worker),
            Change::Left(workers) => workers.iter().for_each(|it| _ = self.leaving.remove(it)),
            Change::Found(disk, tables) => {
                self.written_off.disks.remove(&disk);
                tables.iter().for_each(|&table| self.end_write_off(table));
                self.update(tables, |record| record.add(disk));
            }
            Change::Shed(Shedding { disk, tables, .. }) => {
                for (table, keepers) in tables {
                    self.update(vec![table], |record| {
                        if keepers.iter().all(|keeper| record.disks.contains(keeper)) {
                            record.disks.retain(|&other| other != disk);
                        }
                    });
                }
            }
            Change::Lost(disk, tables) => {
                self.update(tables, |record| record.disks.retain(|&other| other != disk));
            }
        }
    }

    /// The record of an open table.
    pub fn get(&self, table: TableId) -> Option<&Record> {
        self.records.get(&table)
    }

    /// Whether `table` is open.
    pub fn contains(&self, table: TableId) -> bool {
        self.records.contains_key(&table)
    }

    /// Whether `table` has certainly closed. A catalog that lags may not have seen it open yet, so
    /// this is not the opposite of [`Catalog::contains`].
    pub fn has_closed(&self, table: TableId) -> bool {
        let seen = |newest: TableId| newest.home() == table.home() && table <= newest;
        let is_known = self.newest.is_some_and(seen) || self.inherited.contains(&table.home());
        is_known && !self.contains(table) && !self.is_orphan(table)
    }

    /// Takes over an account of a removed bank. Without a record, its bytes cannot be found again.
    pub fn adopt(&mut self, table: TableId, record: Option<Record>) {
        match record {
            Some(record) => {
                self.bytes = self.bytes.wrapping_add(record.bytes());
                self.reserved_ids += usize::from(record.is_reserved);
                self.records.insert(table, record);
            }
            None => _ = self.orphans.insert(table),
        }
    }

    /// Notes that every open table of `bank` has been adopted, so that its others have closed.
    pub fn inherit(&mut self, bank: BankId) {
        self.unsettled.remove(&bank);
        self.inherited.insert(bank);
    }

    pub(crate) fn banks_inherited(&self) -> usize {
        self.inherited.len()
    }

    /// Until `bank` is [inherited](Catalog::inherit), takes each of its tables that has no record for
    /// an orphan.
    pub fn presume_orphans(&mut self, bank: BankId) {
        self.unsettled.insert(bank);
    }

    /// Whether `table` is open, but its record and contents were lost with its home.
    pub fn is_orphan(&self, table: TableId) -> bool {
        self.orphans.contains(&table)
            || self.unsettled.contains(&table.home()) && !self.contains(table)
    }

    /// Notes that an operator has given up on these.
    pub fn write_off(&mut self, disks: impl Iterator<Item = DiskId>, tables: &BTreeSet<TableId>) {
        self.written_off.disks.extend(disks);
        self.written_off.tables.extend(tables);
    }

    /// Whether `disk` is written off, and has not been seen here since.
    pub fn has_given_up_on(&self, disk: DiskId) -> bool {
        self.written_off.disks.contains(&disk)
    }

    /// Whether `table` itself is written off, and no copy of it has been seen since.
    pub fn has_given_up_on_table(&self, table: TableId) -> bool {
        self.written_off.tables.contains(&table)
    }

    /// Has readers wait for `table` again, like any other.
    pub fn end_write_off(&mut self, table: TableId) {
        self.written_off.tables.remove(&table);
    }

    /// Whether readers are to give up on `table` when none of its copies is in reach.
    pub(crate) fn is_written_off(&self, table: TableId, record: &Record) -> bool {
        let WrittenOff { disks, tables } = &self.written_off;
        tables.contains(&table)
            || !record.disks.is_empty() && record.disks.iter().all(|disk| disks.contains(disk))
    }

    /// How many tables are open, not counting reserved ids.
    pub fn len(&self) -> usize {
        self.records.len() - self.reserved_ids
    }

    /// How many reserved ids are open.
    pub fn reserved_ids(&self) -> usize {
        self.reserved_ids
    }

    /// Whether no table is open.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The size of the open tables, counting each once.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The open tables after `table`, or all of them, oldest first.
    pub fn after(&self, table: Option<TableId>) -> impl Iterator<Item = (TableId, &Record)> {
        let start = table.map_or(Bound::Unbounded, Bound::Excluded);
        self.records.range((start, Bound::Unbounded)).map(|(&table, record)| (table, record))
    }

    fn update(&mut self, tables: Vec<TableId>, mut update: impl FnMut(&mut Record)) {
        for table in tables {
            self.records.get_mut(&table).map(&mut update);
        }
    }
}

impl Record {
    /// The table's size: zero until it is saved.
    pub fn bytes(&self) -> u64 {
        self.digest.map_or(0, |digest| digest.len)
    }

    pub(crate) fn covers(&self, copies: &Copies) -> bool {
        self.digest == Some(copies.digest) && copies.disks.iter().all(|d| self.disks.contains(d))
    }

    fn add_copies(&mut self, digest: Digest, disks: &[DiskId]) {
        if self.digest == Some(digest) {
            disks.iter().for_each(|&disk| self.add(disk));
        }
    }

    fn add(&mut self, disk: DiskId) {
        if !self.disks.contains(&disk) {
            // Only a client that makes disks up gets this far. The first copies stay, and so do repairs.
            if self.disks.len() == 2 * MAX_SAVED_DISKS {
                self.disks.remove(MAX_SAVED_DISKS);
            }
            self.disks.push(disk);
        }
    }
}
