//! Replaces the copies on disks that are leaving, or stay away.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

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
    /// Tables in need, by their [safety](Live::safety).
    queue: BTreeSet<(usize, TableId)>,
    /// By the disk that is to get the copy. A table's second copy is ordered without waiting for word of its first,
    /// which on starved machines would take half of a worker's notice.
    orders: BTreeMap<(TableId, DiskId), RepairOrder>,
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

/// The live copies of a table that needs another, and the disks that are about to get one.
struct Live<'a> {
    counted: Vec<&'a DiskOwner>,
    leaving: Vec<&'a DiskOwner>,
    coming: Vec<&'a DiskOwner>,
    is_being_rescued: bool,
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
/// A copy goes to the best of so many disks, drawn at random.
const CHOICES: usize = 4;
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
        if let Some(live) = self.in_need(table, record, placement, disk_list) {
            self.queue.insert((live.safety(), table));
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
        let send = |(&(table, _), order): (&(TableId, _), &mut RepairOrder)| {
            order.repeat_at = now + REPEAT;
            (table, order.clone())
        };
        due.map(send).collect()
    }

    /// Notes that `table` has a new copy on `disk`.
    pub fn finish(&mut self, table: TableId, disk: DiskId) {
        self.orders.remove(&(table, disk));
    }

    /// Notes that `source` is still copying `table`.
    pub fn prolong(&mut self, table: TableId, source: WorkerId, now: Time) {
        for (_, order) in self.orders.range_mut(all_of(table)).filter(|it| it.1.source == source) {
            order.give_up_at = now + PATIENCE;
        }
    }

    /// Notes that the copy of `table` to the disk `to` has failed.
    pub fn fail(&mut self, table: TableId, to: DiskId) {
        if let Some(order) = self.orders.get_mut(&(table, to)) {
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
        let is_void = |&(table, _): &(TableId, _), order: &mut RepairOrder| {
            let is_gone = |worker| disk_list.by_worker(worker).is_none();
            let is_late = order.give_up_at <= now;
            let will_not_count = is_gone(order.to.0) || disk_list.is_leaving(order.to.0);
            is_late || is_gone(order.source) || will_not_count || !catalog.contains(table)
        };
        for ((table, _), order) in self.orders.extract_if(.., is_void).collect::<Vec<_>>() {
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
            let record = catalog.get(table);
            let Some((record, live)) =
                record.and_then(|it| Some((it, self.in_need(table, it, placement, disk_list)?)))
            else {
                self.queue.remove(&turn);
                continue;
            };
            // A last copy does not wait for the repairs of tables that are better off.
            let disks = live.disks();
            let window = WINDOW * (3 - live.safety().min(2) as u64);
            let is_free = |disk: &Disk| load.of(disk) < window;
            let cost = |(_, disk): &&&DiskOwner| {
                (!is_free(disk), disk_list.is_shunned(disk.id), load.of(disk), rng.u8(..))
            };
            let sources = live.counted.iter().chain(&live.leaving);
            let Some((source, from)) = sources.min_by_key(cost).filter(|it| is_free(&it.1)) else {
                continue;
            };
            let suits = |disk: &Disk| {
                disk_list.by_disk(disk.id).is_some_and(|it| live.counts(it, disk_list))
            };
            let draw = |nth: usize| {
                // A home may have few workers that stay, and a notice is too short to wait for those.
                let is_far = nth >= CHOICES / 2 && !live.leaving.is_empty();
                let bank = is_far.then(|| disk_list.draw_bank(rng)).flatten();
                let placement = Placement { bank: bank.unwrap_or(placement.bank), ..placement };
                placement.next(disk_list, &disks, rng, |it| is_free(it) && suits(it))
            };
            // The later a worker has joined, the emptier its disk. And where a fleet is replaced, or machines have a time
            // limit, an older one would only have to hand the copy over again.
            let cost = |(worker, disk): &&DiskOwner| {
                (load.of(disk), worker.bank != placement.bank, Reverse(worker.serial))
            };
            let choices = (0..CHOICES).map_while(draw);
            let Some(to) = choices.min_by_key(cost) else {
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
                urgency: live.urgency(record.bytes()),
                weight: record.bytes().clamp(least, WINDOW),
                repeat_at: now,
                give_up_at: now + PATIENCE,
            };
            load.add(&order);
            self.orders.insert((table, to.1.id), order);
            self.queue.remove(&turn);
            self.inspect(table, record, placement, disk_list);
        }
    }

    /// The live copies of a table that has too few, and at least one to copy from.
    fn in_need<'a>(
        &mut self,
        table: TableId,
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
                None if self.absences.is_expected_back(disk, record.bytes()) => expected_back += 1,
                None => {}
            }
        }
        let ordered = self.orders.range(all_of(table));
        let is_being_rescued = ordered.clone().any(|(_, it)| it.urgency == Urgency::Rescue);
        let mut live = Live { counted: Vec::new(), leaving, coming: Vec::new(), is_being_rescued };
        counted.retain(|owner| live.counts(owner, disk_list));
        live.counted = counted;
        // There is no grace while a worker waits to leave, or if the next loss may be the table's.
        let has_grace = live.leaving.is_empty()
            && live.counted.iter().any(|it| it.1.domain != live.counted[0].1.domain);
        let ordered =
            ordered.map(|(&(_, disk), _)| disk).filter(|disk| !record.disks.contains(disk));
        live.coming.extend(ordered.filter_map(|disk| disk_list.by_disk(disk)));
        let disks = live.disks();
        let copies = placement.need(disk_list, &disks).count(disks.iter().copied());
        let has_source = !live.counted.is_empty() || !live.leaving.is_empty();
        let expected = if has_grace { copies + expected_back } else { copies };
        (has_source && expected < placement.copies).then_some(live)
    }
}

/// The keys that the orders of `table` can have.
fn all_of(table: TableId) -> RangeInclusive<(TableId, DiskId)> {
    (table, DiskId(0))..=(table, DiskId(u64::MAX))
}

impl<'a> Live<'a> {
    fn disks(&self) -> Vec<&'a Disk> {
        self.counted.iter().chain(&self.coming).map(|(_, disk)| disk).collect()
    }

    /// How many copies it can rely on. A hand-over that is only ordered is none, since it may wait its turn for longer
    /// than the table has.
    fn safety(&self) -> usize {
        let are_in_time = self.is_being_rescued || self.leaving.is_empty();
        self.counted.len() + if are_in_time { self.coming.len() } else { 0 }
    }

    fn urgency(&self, bytes: u64) -> Urgency {
        match (&self.counted[..], &self.leaving[..]) {
            // No disk is known to be going, and puts would wait for as long as a large table takes.
            ([_], []) if bytes > MIN_WEIGHT => Urgency::Routine,
            ([], _) | ([_], []) if !self.is_being_rescued => Urgency::Rescue,
            (_, []) => Urgency::Routine,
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
