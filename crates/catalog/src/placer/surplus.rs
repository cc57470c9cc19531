//! When a disk that lacks room may delete a sound copy (journal/surplus-copies.md).
//!
//! The copy goes off the record first, through the log. So no leaving worker is released on its strength, and no
//! other copy is deleted on it.

use allback_protocol::link::Time;
use allback_protocol::tables::{DiskId, FromCatalog};
use allback_protocol::{TableId, WorkerId};

use super::{Action, Placer};
use crate::{Catalog, Change, Record, Saved, Shedding};

impl Placer {
    /// Takes the offer of a disk from which room is demanded. What is not surplus may [move](crate::moves).
    pub(super) fn make_room(
        &mut self,
        worker: WorkerId,
        round: u64,
        tables: Vec<TableId>,
        catalog: &Catalog,
        now: Time,
    ) {
        let Some(owner) = self.disk_list.by_worker(worker).cloned() else { return };
        let records = tables.iter().filter_map(|&table| Some((table, catalog.get(table)?)));
        self.moves.note_offer(&owner, round, records, &self.disk_list, now);
        self.disk_list.note_cramped(owner.1.domain, now);
        self.take_offer(worker, round, tables, catalog);
    }

    /// Takes the offer of a disk that has refused a copy.
    pub(super) fn take_offer(
        &mut self,
        worker: WorkerId,
        round: u64,
        tables: Vec<TableId>,
        catalog: &Catalog,
    ) {
        self.moves.note_round(worker, round);
        self.shed(worker, round, tables, catalog);
    }

    /// Has the old copy of `table` deleted, if the one that has just been recorded takes its place.
    pub(super) fn finish_move(&mut self, table: TableId, catalog: &Catalog) {
        if let Some((worker, round)) = self.moves.offerer(table) {
            self.shed(worker, round, vec![table], catalog);
        }
    }

    /// Takes the disk of `worker` off the records of those `tables` that can do without it.
    fn shed(&mut self, worker: WorkerId, round: u64, tables: Vec<TableId>, catalog: &Catalog) {
        let Some(disk) = self.disk_list.by_worker(worker).map(|(_, disk)| disk.id) else { return };
        let with_keepers = |table| {
            let record = catalog.get(table).filter(|record| record.disks.contains(&disk))?;
            Some((table, self.keepers(record, disk)?))
        };
        let tables = Vec::from_iter(tables.into_iter().filter_map(with_keepers));
        if !tables.is_empty() {
            let shedding = Shedding { worker, disk, round, tables };
            self.actions.push_back(Action::Propose(Change::Shed(shedding)));
        }
    }

    /// Lets the worker delete what is off the record, and has another look at what other disks were quicker to shed.
    pub(super) fn finish_shedding(&mut self, shedding: &Shedding, catalog: &Catalog) {
        let &Shedding { worker, disk, round, ref tables } = shedding;
        let (mut surplus, mut overtaken) = (Vec::new(), Vec::new());
        for &(table, _) in tables {
            let Some(record) = catalog.get(table) else { continue };
            if record.disks.contains(&disk) {
                overtaken.push(table);
            } else if self.keepers(record, disk).is_some() {
                surplus.push(table);
            } else {
                self.repairs.inspect(table, record, self.placement, &self.disk_list);
            }
        }
        if !surplus.is_empty() {
            self.actions.push_back(Action::Send(worker, FromCatalog::Surplus(round, surplus)));
        }
        self.shed(worker, round, overtaken, catalog);
    }

    /// The disks beside `disk` that a table can rely on, if they are all that it needs.
    pub(super) fn keepers(&self, record: &Record, disk: DiskId) -> Option<Vec<DiskId>> {
        let others = Vec::from_iter(record.disks.iter().copied().filter(|&other| other != disk));
        Saved::to_spare(&others, self.placement, &self.disk_list).map(|it| it.disks().to_vec())
    }
}
