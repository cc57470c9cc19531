//! Replaces the copies on disks that are leaving, or stay away.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId, Urgency};
use allback_protocol::{TableId, WorkerId};
use fastrand::Rng;

use crate::absences::Absences;
use crate::disk_list::{DiskList, DiskOwner};
use crate::placement::Placement;
use crate::{Catalog, Record};

/// Decides which tables need another copy, from where to where, and when their turn comes.
///
/// There is no rate. Each disk takes part in only so many repairs at once, so a repair goes as fast
/// as all the disks and links together allow, and a slow disk is given less of it.
#[derive(Default)]
pub(crate) struct Repairs {
    absences: Absences,
    has_inherited: bool,
    search: Search,
    /// Tables in need, those with the fewest copies that count first.
    queue: BTreeSet<(usize, TableId)>,
    orders: BTreeMap<TableId, RepairOrder>,
}

/// A repair that is under way.
#[derive(Clone)]
pub(crate) struct RepairOrder {
    pub source: WorkerId,
    pub from: DiskId,
    pub to: DiskOwner,
    pub urgency: Urgency,
    /// What it takes of each of the two disks' [`WINDOW`].
    weight: u64,
    /// The order or its answer may be lost, so it is repeated.
    repeat_at: Time,
    give_up_at: Time,
}

/// The live copies of a table that needs another.
struct Live<'a> {
    counted: Vec<&'a DiskOwner>,
    leaving: Vec<&'a DiskOwner>,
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
/// The same while a worker waits to leave. Its notice is short, so its small tables go many at a time.
const MIN_LEAVING_WEIGHT: u64 = WINDOW / 256;
const REPEAT: Time = Time::from_secs(1);
/// A repair whose source has not said for this long that it goes on is tried between other disks. The source
/// itself gives up one that makes no progress, so a repair that is only slow takes as long as it needs.
const PATIENCE: Time = Time::from_secs(5);
/// These three bound what one timeout costs the leader.
const RECORDS_PER_TIMEOUT: usize = 4096;
const TURNS_PER_TIMEOUT: usize = 2048;
const ORDERS_PER_TIMEOUT: usize = 1024;

impl Repairs {
    /// Follows the disk list and the graces, and looks for the tables that they leave in need.
    pub fn watch(
        &mut self,
        catalog: &Catalog,
        placement: Placement,
        disk_list: &mut DiskList,
        now: Time,
    ) {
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
            if !is_whole || record.disks.len() < placement.copies {
                self.inspect(table, record, placement, disk_list);
            }
        }
        self.search.reached.take_if(|_| records.next().is_none());
    }

    /// Queues `table` if it needs a copy.
    pub fn inspect(
        &mut self,
        table: TableId,
        record: &Record,
        placement: Placement,
        disk_list: &DiskList,
    ) {
        if let Some(live) = self.in_need(record, placement, disk_list) {
            self.queue.insert((live.counted.len(), table));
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
        placement: Placement,
        disk_list: &mut DiskList,
        rng: &mut Rng,
        now: Time,
    ) -> Vec<(TableId, RepairOrder)> {
        self.call_off(catalog, placement, disk_list, now);
        if !self.queue.is_empty() {
            self.start(catalog, placement, disk_list, rng, now);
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
    fn call_off(
        &mut self,
        catalog: &Catalog,
        placement: Placement,
        disk_list: &mut DiskList,
        now: Time,
    ) {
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
            self.inspect(table, record, placement, disk_list);
        }
    }

    /// Orders the neediest repairs for which two disks are free.
    fn start(
        &mut self,
        catalog: &Catalog,
        placement: Placement,
        disk_list: &DiskList,
        rng: &mut Rng,
        now: Time,
    ) {
        let mut load = RepairLoad::default();
        self.orders.values().for_each(|order| load.add(order));
        let (mut passed, most) = (Unbounded, self.orders.len() + ORDERS_PER_TIMEOUT);
        for _ in 0..TURNS_PER_TIMEOUT {
            let next = self.queue.range((passed, Unbounded)).next();
            let Some(&turn @ (_, table)) = next.filter(|_| self.orders.len() < most) else { break };
            passed = Excluded(turn);
            let record = catalog.get(table).filter(|_| !self.orders.contains_key(&table));
            let Some((record, live)) =
                record.and_then(|it| Some((it, self.in_need(it, placement, disk_list)?)))
            else {
                self.queue.remove(&turn);
                continue;
            };
            // A last copy does not wait for the repairs of tables that are better off.
            let window = WINDOW * (3 - live.counted.len().min(2) as u64);
            let is_free = |disk: &Disk| load.of(disk) < window;
            let cost = |(_, disk): &&&DiskOwner| {
                (!is_free(disk), disk_list.is_shunned(disk.id), load.of(disk), rng.u8(..))
            };
            let sources = live.counted.iter().chain(&live.leaving);
            let Some((source, from)) = sources.min_by_key(cost).filter(|it| is_free(&it.1)) else {
                continue;
            };
            let disks = live.disks();
            let suits = |disk: &Disk| {
                disk_list.by_disk(disk.id).is_some_and(|it| live.counts(it, disk_list))
            };
            let Some(to) = placement.next(disk_list, &disks, rng, |it| is_free(it) && suits(it))
            else {
                if placement.next(disk_list, &disks, rng, suits).is_none() {
                    // No failure domain is left for it. A disk that comes has it looked at again.
                    self.queue.remove(&turn);
                }
                continue;
            };
            let least = if live.leaving.is_empty() { MIN_WEIGHT } else { MIN_LEAVING_WEIGHT };
            let order = RepairOrder {
                source: *source,
                from: from.id,
                to: to.clone(),
                urgency: live.urgency(),
                weight: record.bytes().clamp(least, WINDOW),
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
        placement: Placement,
        disk_list: &'a DiskList,
    ) -> Option<Live<'a>> {
        record.digest?;
        let (mut counted, mut leaving, mut expected_back) = (Vec::new(), Vec::new(), 0);
        for &disk in &record.disks {
            match disk_list.by_disk(disk) {
                Some(owner) if disk_list.is_leaving(owner.0) => leaving.push(owner),
                Some(owner) => counted.push(owner),
                None => expected_back += usize::from(self.absences.is_expected_back(disk)),
            }
        }
        let mut live = Live { counted: Vec::new(), leaving };
        counted.retain(|owner| live.counts(owner, disk_list));
        live.counted = counted;
        let disks = live.disks();
        // There is no grace while a worker waits to leave, or if the next loss may be the table's.
        let has_grace =
            live.leaving.is_empty() && disks.iter().any(|it| it.domain != disks[0].domain);
        let copies = placement.need(disk_list, &disks).count(disks.iter().copied());
        let has_source = !disks.is_empty() || !live.leaving.is_empty();
        let expected = if has_grace { copies + expected_back } else { copies };
        (has_source && expected < placement.copies).then_some(live)
    }
}

impl<'a> Live<'a> {
    fn disks(&self) -> Vec<&'a Disk> {
        self.counted.iter().map(|(_, disk)| disk).collect()
    }

    fn urgency(&self) -> Urgency {
        match (&self.counted[..], &self.leaving[..]) {
            (_, []) => Urgency::Routine,
            ([], _) => Urgency::Rescue,
            _ => Urgency::HandOver,
        }
    }

    /// Whether a copy counts there. One at a bank that is away may be gone, so no worker leaves on its strength.
    fn counts(&self, (worker, disk): &DiskOwner, disk_list: &DiskList) -> bool {
        if self.leaving.is_empty() {
            !disk_list.is_leaving(*worker)
        } else {
            disk_list.stays(disk.id)
        }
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
