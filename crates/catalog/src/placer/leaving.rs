//! When a worker may leave with its disk.
//!
//! A leaving disk's copy can be read, but does not count, so the ordinary repair replaces it. The worker
//! keeps listing its tables, and each is **released** once the disks that stay serve it.

use std::collections::BTreeSet;

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::Time;
use allback_protocol::tables::{DiskId, FromCatalog, Redundancy, Reliance};
use allback_protocol::{TableId, WorkerId};

use super::{Action, Placer};
use crate::disk_list::DiskList;
use crate::{Catalog, Change, Record};

/// Whether disks may be about to join, since some have just come or begun to go. When a fleet is replaced, the old
/// workers must not leave just before their successors come, or as soon as the first has a copy of everything.
#[derive(Default)]
pub(super) struct Growth {
    disks: usize,
    until: Option<Time>,
}

/// What a leaving worker is about to be told, and the last round in which it has asked.
#[derive(Default)]
pub(super) struct Releases {
    round: u32,
    tables: Vec<TableId>,
}

const MORE_MAY_JOIN: Time = Time::from_secs(2);
/// A put of which nothing has been heard for so long has lost its putter. One that lives reports its copies within a
/// lease of making the last, and has them checked if that has taken long.
const ABANDONED: Time = Time::from_secs(10);

impl Growth {
    pub fn watch(&mut self, list: &DiskList, now: Time) {
        let disks = list.staying().values().sum();
        if disks != std::mem::replace(&mut self.disks, disks) {
            self.until = Some(now + MORE_MAY_JOIN);
        }
        self.until.take_if(|until| now >= *until);
    }
}

impl Placer {
    /// What the tables would lose with these `disks`. It reads the whole catalog.
    pub fn reliance(&self, catalog: &Catalog, disks: &BTreeSet<DiskId>) -> Option<Reliance> {
        self.placement.is_informed.then_some(())?;
        let (list, mut reliance) = (&self.disk_list, Reliance::default());
        let records = catalog.after(None).map(|(_, record)| record);
        // Nothing says where a disk without a worker is. It may be on the same machine as these.
        let may_go = |&disk: &DiskId| {
            disks.contains(&disk) || !list.contains(disk) && !catalog.has_given_up_on(disk)
        };
        for record in records.filter(|it| it.disks.iter().any(may_go)) {
            let staying = list.reliable_among(&record.disks).into_iter();
            let (back, others): (Vec<_>, Vec<_>) = staying.partition(|it| disks.contains(&it.id));
            if !self.placement.is_served_by(list, &others) {
                let is_lost = !record.disks.iter().any(|&disk| list.contains(disk));
                reliance.short += 1;
                reliance.stranded += u64::from(is_lost || !back.is_empty());
            }
        }
        Some(reliance)
    }

    /// Notes that `from` is leaving, and releases or repairs each of its `tables`.
    pub(super) fn hand_over(
        &mut self,
        from: WorkerId,
        round: u32,
        tables: Vec<TableId>,
        catalog: &Catalog,
        now: Time,
    ) {
        let Some((_, disk)) = self.disk_list.by_worker(from) else { return };
        let releases = self.releases.entry(from).or_default();
        if round > releases.round {
            *releases = Releases { round, tables: Vec::new() };
        }
        // Nothing is released until every later leader is sure to know.
        let mut is_on_record = true;
        // A bank that it has moved from may still list the disk, which must not count under that name either.
        for worker in self.disk_list.workers_with(disk.id) {
            self.disk_list.note_leaving(worker);
            if !catalog.leaving.contains(&worker) {
                is_on_record = false;
                self.actions.push_back(Action::Propose(Change::Leaving(worker)));
            }
        }
        self.growth.watch(&self.disk_list, now);
        for table in tables {
            let may_go = match self.look_up(from, table, catalog) {
                None => catalog.is_orphan(table),
                // Its put may yet record this copy, so the worker stays for that, or for the free.
                Some(&Record { digest: None, is_reserved, .. }) => {
                    self.holders.entry(table).or_default().insert(from, now);
                    // Only a table with a reserved id can outlive its putter unsaved.
                    is_reserved && now >= *self.unplaced.entry(table).or_insert(now) + ABANDONED
                }
                Some(record) => {
                    self.repairs.inspect(table, record, self.placement, &self.disk_list);
                    self.is_safe(record)
                        || record.disks.is_empty() && catalog.has_given_up_on_table(table)
                }
            };
            if may_go && is_on_record {
                self.releases.entry(from).or_default().tables.push(table);
            }
        }
    }

    /// Releases a table whose record has changed, so that its holders need not wait until they ask again.
    pub(super) fn release_holders(&mut self, table: TableId, record: &Record, catalog: &Catalog) {
        if catalog.leaving.is_empty() || !self.is_safe(record) {
            return;
        }
        let holders = record.disks.iter().filter_map(|&disk| self.disk_list.by_disk(disk));
        for (worker, _) in holders.filter(|(worker, _)| catalog.leaving.contains(worker)) {
            self.releases.entry(*worker).and_modify(|it| it.tables.push(table));
        }
    }

    pub(super) fn send_releases(&mut self) {
        self.releases.retain(|&worker, _| self.disk_list.by_worker(worker).is_some());
        for (&worker, Releases { round, tables }) in &mut self.releases {
            let send =
                |part: &[_]| Action::Send(worker, FromCatalog::Released(*round, part.to_vec()));
            self.actions.extend(std::mem::take(tables).chunks(MAX_LISTED).map(send));
        }
    }

    fn is_safe(&self, record: &Record) -> bool {
        let staying = self.disk_list.reliable_among(&record.disks);
        let full = Redundancy::full(self.placement.copies);
        let may_do_with_less = self.placement.is_informed && self.growth.until.is_none();
        full.count(staying.iter().copied()) >= full.copies
            || may_do_with_less && self.placement.is_served_by(&self.disk_list, &staying)
    }
}
