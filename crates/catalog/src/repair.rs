//! Replaces the copies on disks that stay away.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId};
use allback_protocol::{BankId, TableId, WorkerId};
use fastrand::Rng;

use crate::absences::Absences;
use crate::disk_list::{DiskList, DiskOwner};
use crate::{Catalog, Record};

/// Decides which tables need another copy, from where to where, and when their turn comes.
///
/// There is no rate. Each disk takes part in only so many repairs at once, so a repair goes as fast
/// as all the disks and links together allow, and a slow disk is given less of it.
pub(crate) struct Repairs {
    bank: BankId,
    copies: usize,
    absences: Absences,
    has_inherited: bool,
    search: Search,
    /// Tables in need, those with the fewest live copies first.
    queue: BTreeSet<(usize, TableId)>,
    orders: BTreeMap<TableId, RepairOrder>,
}

/// A repair that is under way.
#[derive(Clone)]
pub(crate) struct RepairOrder {
    pub source: WorkerId,
    pub from: DiskId,
    pub to: DiskOwner,
    /// What it takes of each of the two disks' [`WINDOW`].
    weight: u64,
    /// The order or its answer may be lost, so it is repeated.
    repeat_at: Time,
    give_up_at: Time,
}

/// A quick walk through the catalog, after a change that may have left tables in need.
#[derive(Default)]
struct Search {
    reached: Option<TableId>,
    /// Something has changed since the walk in progress, if any, began.
    is_due: bool,
}

/// A disk starts no repair while it sends or receives this many bytes of others.
const WINDOW: u64 = 64 << 20;
/// What even the smallest table counts as, for its connection and its fsyncs.
const MIN_WEIGHT: u64 = WINDOW / 8;
const REPEAT: Time = Time::from_secs(1);
/// A repair whose source has not said for this long that it goes on is tried between other disks. The source
/// itself gives up one that makes no progress, so a repair that is only slow takes as long as it needs.
const PATIENCE: Time = Time::from_secs(5);
/// These three bound what one timeout costs the leader.
const RECORDS_PER_TIMEOUT: usize = 4096;
const TURNS_PER_TIMEOUT: usize = 512;
const ORDERS_PER_TIMEOUT: usize = 128;

impl Repairs {
    pub fn new(bank: BankId, copies: usize) -> Repairs {
        let (absences, search, queue, orders) = Default::default();
        Repairs { bank, copies, absences, has_inherited: false, search, queue, orders }
    }

    /// Follows the disk list and the graces, and looks for the tables that they leave in need.
    pub fn watch(&mut self, catalog: &Catalog, disk_list: &mut DiskList, now: Time) {
        for turnover in disk_list.take_turnover() {
            self.absences.handle_turnover(turnover, now);
            self.search.is_due = true;
        }
        if !std::mem::replace(&mut self.has_inherited, true) {
            self.absences.inherit(&catalog.absences, disk_list, now);
        }
        self.search.is_due |= self.absences.advance(now);
        if self.search.reached.is_none() && !std::mem::take(&mut self.search.is_due) {
            return;
        }
        let mut records = catalog.after(self.search.reached);
        for (table, record) in records.by_ref().take(RECORDS_PER_TIMEOUT) {
            self.search.reached = Some(table);
            let is_whole = record.disks.iter().all(|&disk| disk_list.contains(disk));
            if !is_whole || record.disks.len() < self.copies {
                self.inspect(table, record, disk_list);
            }
        }
        self.search.reached.take_if(|_| records.next().is_none());
    }

    /// Queues `table` if it needs a copy.
    pub fn inspect(&mut self, table: TableId, record: &Record, disk_list: &DiskList) {
        if let Some(live) = self.in_need(record, disk_list) {
            self.queue.insert((live.len(), table));
        }
    }

    /// Notes that every record has been inspected, and returns what the next leader should inherit.
    pub fn end_sweep(&mut self) -> Vec<(DiskId, Time)> {
        self.absences.end_sweep();
        self.absences.bequest()
    }

    /// The orders to send now: new ones, and repeats of those that have no answer yet.
    pub fn orders(
        &mut self,
        catalog: &Catalog,
        disk_list: &mut DiskList,
        rng: &mut Rng,
        now: Time,
    ) -> Vec<(TableId, RepairOrder)> {
        self.call_off(catalog, disk_list, now);
        if !self.queue.is_empty() {
            self.start(catalog, disk_list, rng, now);
        }
        let due = self.orders.iter_mut().filter(|(_, order)| order.repeat_at <= now);
        let send = |(&table, order): (&TableId, &mut RepairOrder)| {
            order.repeat_at = now + REPEAT;
            (table, order.clone())
        };
        due.map(send).collect()
    }

    /// Notes that `table` has a new copy.
    pub fn finish(&mut self, table: TableId) {
        self.orders.remove(&table);
    }

    /// Notes that `source` is still copying `table`.
    pub fn prolong(&mut self, table: TableId, source: WorkerId, now: Time) {
        if let Some(order) = self.orders.get_mut(&table).filter(|order| order.source == source) {
            order.give_up_at = now + PATIENCE;
        }
    }

    /// Notes that the copy of `table` to the disk `to` has failed.
    pub fn fail(&mut self, table: TableId, to: DiskId) {
        if let Some(order) = self.orders.get_mut(&table).filter(|order| order.to.1.id == to) {
            // Not at once, or a cluster whose disks are all full would do little else.
            order.give_up_at = order.give_up_at.min(order.repeat_at - REPEAT / 2);
        }
    }

    pub fn remembered(&self) -> usize {
        self.absences.len() + self.queue.len() + self.orders.len()
    }

    /// Drops the orders that will come to nothing, and queues their tables again.
    fn call_off(&mut self, catalog: &Catalog, disk_list: &mut DiskList, now: Time) {
        let is_void = |&table: &TableId, order: &mut RepairOrder| {
            let is_gone = |worker| disk_list.by_worker(worker).is_none();
            let is_late = order.give_up_at <= now;
            is_late || is_gone(order.source) || is_gone(order.to.0) || !catalog.contains(table)
        };
        for (table, order) in self.orders.extract_if(.., is_void).collect::<Vec<_>>() {
            let Some(record) = catalog.get(table) else { continue };
            if order.give_up_at <= now {
                // Either end may be at fault, or the link between them.
                disk_list.shun(order.from, now);
                disk_list.shun(order.to.1.id, now);
            }
            self.inspect(table, record, disk_list);
        }
    }

    /// Orders the neediest repairs for which two disks are free.
    fn start(&mut self, catalog: &Catalog, disk_list: &DiskList, rng: &mut Rng, now: Time) {
        let mut load = RepairLoad::default();
        self.orders.values().for_each(|order| load.add(order));
        let (mut passed, most) = (Unbounded, self.orders.len() + ORDERS_PER_TIMEOUT);
        for _ in 0..TURNS_PER_TIMEOUT {
            let next = self.queue.range((passed, Unbounded)).next();
            let Some(&turn @ (_, table)) = next.filter(|_| self.orders.len() < most) else { break };
            passed = Excluded(turn);
            let record = catalog.get(table).filter(|_| !self.orders.contains_key(&table));
            let Some((record, live)) =
                record.and_then(|it| Some((it, self.in_need(it, disk_list)?)))
            else {
                self.queue.remove(&turn);
                continue;
            };
            // A last copy does not wait for the repairs of tables that are better off.
            let window = if live.len() == 1 { 2 * WINDOW } else { WINDOW };
            let is_free = |disk: &Disk| load.of(disk) < window;
            let suits = |disk: &Disk| live.iter().all(|(_, taken)| taken.domain != disk.domain);
            let cost = |(_, disk): &&&DiskOwner| {
                (!is_free(disk), disk_list.is_shunned(disk.id), load.of(disk), rng.u8(..))
            };
            let Some((source, from)) = live.iter().min_by_key(cost).filter(|it| is_free(&it.1))
            else {
                continue;
            };
            let Some(to) = disk_list.draw(self.bank, rng, |disk| is_free(disk) && suits(disk))
            else {
                if disk_list.draw(self.bank, rng, suits).is_none() {
                    // No failure domain is left for it. A disk that comes has it looked at again.
                    self.queue.remove(&turn);
                }
                continue;
            };
            let order = RepairOrder {
                source: *source,
                from: from.id,
                to: to.clone(),
                weight: record.bytes().clamp(MIN_WEIGHT, WINDOW),
                repeat_at: now,
                give_up_at: now + PATIENCE,
            };
            load.add(&order);
            self.orders.insert(table, order);
            self.queue.remove(&turn);
        }
    }

    /// The live copies of a table that has too few, and at least one to copy from.
    fn in_need<'a>(
        &mut self,
        record: &Record,
        disk_list: &'a DiskList,
    ) -> Option<Vec<&'a DiskOwner>> {
        record.digest?;
        let (mut live, mut expected_back) = (Vec::new(), 0);
        for &disk in &record.disks {
            match disk_list.by_disk(disk) {
                Some(owner) => live.push(owner),
                None => expected_back += usize::from(self.absences.is_expected_back(disk)),
            }
        }
        let domains = disk_list.domains(&record.disks);
        // With one copy left there is no grace: the next loss may be the table's.
        let counted = if domains > 1 { domains + expected_back } else { domains };
        (domains > 0 && counted < self.copies).then_some(live)
    }
}

/// The weight of the repairs that each disk takes part in.
#[derive(Default)]
struct RepairLoad(BTreeMap<DiskId, u64>);

impl RepairLoad {
    fn add(&mut self, order: &RepairOrder) {
        for disk in [order.from, order.to.1.id] {
            *self.0.entry(disk).or_default() += order.weight;
        }
    }

    fn of(&self, disk: &Disk) -> u64 {
        self.0.get(&disk.id).copied().unwrap_or(0)
    }
}
