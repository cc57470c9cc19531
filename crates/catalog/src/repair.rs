//! Replaces the copies on disks that are leaving, or stay away.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use allback_protocol::link::Time;
use allback_protocol::tables::{Condition, Copies, Disk, DiskId, Urgency};
use allback_protocol::{TableId, WorkerId};
use fastrand::Rng;

use crate::disk_list::{DiskList, DiskOwner};
use crate::placement::Placement;
use crate::races::{self, Races};
use crate::refusals::Refusals;
use crate::{Catalog, Record};

/// Decides which tables need another copy, from where to where, and when their turn comes.
///
/// There is no rate. Each disk takes part in only so many repairs at once, so a repair goes as fast
/// as all the disks and links together allow, and a slow disk is given less of it.
#[derive(Default)]
pub(crate) struct Repairs {
    search: Search,
    queue: BTreeSet<Turn>,
    /// How far the queue has been looked through, if it is too long for one timeout.
    passed: Option<Turn>,
    /// By the disk that is to get the copy.
    orders: BTreeMap<(TableId, DiskId), RepairOrder>,
    /// The disks from which a repair has just failed, and until when others are preferred as sources.
    doubted: BTreeMap<DiskId, Time>,
    /// How the last repair to each disk went, if that was lately.
    paces: BTreeMap<DiskId, Pace>,
    pub refusals: Refusals,
    races: Races,
    /// The table whose copy is to be raced at this timeout, if two disks are free.
    to_race: Option<TableId>,
    /// When orders were last given.
    now: Time,
}

/// A table in need. Those with the fewest copies that count go first, and then those with the fewest on their way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    counted: usize,
    ordered: usize,
    table: TableId,
}

/// A repair of so many bytes took so long, and ended then.
struct Pace {
    bytes: u64,
    took: Time,
    ended: Time,
    /// How many repairs in a row, up to that one, have not lagged.
    streak: usize,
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
    bytes: u64,
    began: Time,
    /// The order or its answer may be lost, so it is repeated.
    repeat_at: Time,
    give_up_at: Time,
    has_failed: bool,
    /// Until then, its table gets no other order.
    patience: Option<Time>,
    /// How long it would still take, when its source last said how far it had come.
    left: Option<Time>,
    /// Whether it goes on only while it is well ahead of its table's other orders.
    is_challenger: bool,
    /// Whether its source hears nothing from its target. It may yet go on, but nothing waits for it.
    is_unheard: bool,
    /// Whether it was given because all its table's other orders were unheard.
    is_stand_in: bool,
    /// Whether it [moves](crate::moves) a copy. Moves have a window of their own, since the repairs that wait for
    /// their room would fill a common one.
    is_move: bool,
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
pub(crate) const WINDOW: u64 = 64 << 20;
/// Each repair takes a connection and fsyncs, so at first only this many small tables fit in a window. Each one
/// that has not lagged makes room for one more.
const FEWEST_AT_ONCE: usize = 8;
/// A notice is short, so the small tables of a worker that waits to leave go this many at a time from the start.
const MOST_AT_ONCE: usize = 256;
/// Every timeout looks at every order, so windows do not widen while there are this many.
const MANY_ORDERS: usize = 1024;
const REPEAT: Time = Time::from_secs(1);
/// A repair whose source has not said for this long that it goes on is tried between other disks. The source
/// itself gives up one that makes no progress, so a repair that is only slow takes as long as it needs.
const PATIENCE: Time = Time::from_secs(5);
/// A hand-over that takes this much longer than its bytes would at a good pace lags. Its table's next copy
/// then begins beside it, or one slow successor could use up the notice.
const LAG: Time = Time::from_secs(1);
const GOOD_BYTES_PER_MS: u64 = 100_000;
/// A larger table gets such a spare only if another disk has been twice as quick. Where all successors are behind
/// one narrow link, each spare would slow the first copies down.
const CHEAP_BYTES: u64 = 1 << 20;
/// So does any table, while more than this is under way.
const CHEAP_BYTES_IN_ALL: u64 = 8 << 20;
const PACE_MEMORY: Time = Time::from_secs(30);
const DOUBTED_FOR: Time = Time::from_secs(5);
/// These three bound what one timeout costs the leader.
const RECORDS_PER_TIMEOUT: usize = 4096;
const TURNS_PER_TIMEOUT: usize = 2048;
const ORDERS_PER_TIMEOUT: usize = 1024;

impl Repairs {
    /// Follows the disk list, and looks for the tables that it leaves in need.
    pub fn watch(&mut self, catalog: &Catalog, placement: Placement, disk_list: &mut DiskList) {
        self.search.is_due |= disk_list.take_has_changed();
        if self.search.reached.is_none() && !std::mem::take(&mut self.search.is_due) {
            return;
        }
        let mut records = catalog.after(self.search.reached);
        for (table, record) in records.by_ref().take(RECORDS_PER_TIMEOUT) {
            self.search.reached = Some(table);
            let is_whole = record.disks.iter().all(|&disk| disk_list.is_sound(disk));
            if !is_whole || record.disks.len() < placement.copies {
                self.inspect(table, record, placement, disk_list);
            }
        }
        self.search.reached.take_if(|_| records.next().is_none());
    }

    /// Notes that a disk's condition has changed.
    pub fn search_again(&mut self) {
        self.search.is_due = true;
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
            let ordered = self.heard_orders(table).count();
            self.queue.insert(Turn { counted: live.counted.len(), ordered, table });
        }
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
        self.now = now;
        if self.orders.is_empty() {
            self.races = Races::default();
        }
        self.paces.retain(|_, pace| now < pace.ended + PACE_MEMORY);
        let under_way: u64 =
            self.orders.values().filter(|it| !it.is_unheard).map(|it| it.bytes).sum();
        let lagging = self.orders.iter_mut().filter_map(|(&(table, to), order)| {
            let is_quicker = |(&disk, pace): (&DiskId, &Pace)| {
                let would_take = pace.took.as_secs_f64() * order.bytes as f64 / pace.bytes as f64;
                disk != to && (now - order.began).as_secs_f64() > 2.0 * would_take
            };
            order.patience.filter(|&until| until <= now)?;
            let is_cheap = order.bytes <= CHEAP_BYTES && under_way <= CHEAP_BYTES_IN_ALL;
            let wants_a_spare = is_cheap || self.paces.iter().any(is_quicker);
            order.patience = (!wants_a_spare).then_some(now + LAG);
            catalog.get(table).filter(|_| wants_a_spare).map(|record| (table, record))
        });
        for (table, record) in lagging.collect::<Vec<_>>() {
            self.inspect(table, record, placement, disk_list);
        }
        self.to_race = self.slow_rescue(catalog, disk_list, rng, now);
        if let Some((table, record)) = self.to_race.and_then(|it| Some((it, catalog.get(it)?))) {
            self.inspect(table, record, placement, disk_list);
        }
        if !self.queue.is_empty() {
            self.start(catalog, placement, disk_list, rng, now);
        }
        let due = self.orders.iter_mut().filter(|(_, order)| order.repeat_at <= now);
        let send = |(&(table, _), order): (&(TableId, DiskId), &mut RepairOrder)| {
            order.repeat_at = now + REPEAT;
            (table, order.clone())
        };
        due.map(send).collect()
    }

    /// Notes that these `copies` are on record. A source may answer a routine order with a copy that an
    /// earlier leader had ordered to another disk. Gives the workers to which this one has ordered them.
    pub fn finish(&mut self, copies: &Copies) -> Vec<WorkerId> {
        let mut targets = Vec::new();
        let is_done = |(_, to): &(_, DiskId), order: &mut RepairOrder| {
            copies.disks.contains(to) || order.urgency == Urgency::Routine
        };
        let done = self.orders.extract_if(orders_of(copies.table), is_done);
        for ((_, to), order) in done.filter(|((_, to), _)| copies.disks.contains(to)) {
            let (bytes, took) = (order.bytes.max(1), self.now.saturating_sub(order.began));
            let before = self.paces.get(&to).map_or(0, |pace| pace.streak);
            let streak = if took < lags_after(bytes) { before + 1 } else { 0 };
            self.paces.insert(to, Pace { bytes, took, ended: self.now, streak });
            targets.push(order.to.0);
        }
        targets
    }

    /// Notes that `source` is still copying `table`.
    pub fn prolong(&mut self, table: TableId, source: WorkerId, now: Time) {
        let orders = self.orders.range_mut(orders_of(table)).map(|(_, order)| order);
        for order in orders.filter(|order| order.source == source && !order.has_failed) {
            order.give_up_at = now + PATIENCE;
        }
    }

    /// Notes that so many bytes of `table` have been `sent` to that disk.
    pub fn note_headway(&mut self, table: TableId, to: DiskId, sent: u64, now: Time) {
        if let Some(order) = self.orders.get_mut(&(table, to)) {
            order.left = Some(races::time_left(order.bytes, sent, now - order.began));
            order.is_unheard = false;
        }
    }

    /// Notes that `source` hears nothing from the disk `to`. Says whether it has an order to copy `table` there.
    pub fn note_unheard(&mut self, table: TableId, source: WorkerId, to: DiskId) -> bool {
        let order = self.orders.get_mut(&(table, to)).filter(|it| it.source == source);
        order.map(|it| (it.is_unheard, it.left) = (true, None)).is_some()
    }

    /// Drops that order if it has lost a race, or the one that it stands in for goes on after all. Says whether it has.
    pub fn end_if_outrun(&mut self, table: TableId, to: DiskId, now: Time) -> bool {
        let own = self.orders.get(&(table, to)).filter(|it| it.is_challenger || it.is_stand_in);
        let Some(&RepairOrder { left: Some(left), began, is_challenger, .. }) = own else {
            return false;
        };
        let rivals = self.orders.range(orders_of(table)).filter(|(_, it)| it.began < began);
        let best = rivals.filter_map(|(_, it)| it.left).min();
        let has_lost =
            |best| if is_challenger { self.races.judge(to, left, best, now) } else { left >= best };
        best.is_some_and(has_lost) && self.orders.remove(&(table, to)).is_some()
    }

    /// Notes that the copy of `table` to the disk `to` has failed.
    pub fn fail(&mut self, table: TableId, to: DiskId) {
        if let Some(order) = self.orders.get_mut(&(table, to)) {
            order.has_failed = true;
            // Not at once, or a cluster whose disks are all full would do little else.
            order.give_up_at = order.give_up_at.min(order.repeat_at - REPEAT / 2);
        }
    }

    /// The same if that disk is full.
    pub fn note_no_room(
        &mut self,
        table: TableId,
        to: DiskId,
        disk_list: &mut DiskList,
        now: Time,
    ) {
        self.fail(table, to);
        let Some(order) = self.orders.get_mut(&(table, to)) else { return };
        self.refusals.note(to, order.bytes, now);
        // The next disk is tried at once, unless it has come to those that have just failed.
        if !disk_list.is_shunned(to) {
            order.give_up_at = now;
        }
        disk_list.shun(to, now);
    }

    pub fn has_order(&self, table: TableId) -> bool {
        self.orders.range(orders_of(table)).next().is_some()
    }

    /// Orders the new copy of a move, and returns its weight.
    pub fn order_move(
        &mut self,
        table: TableId,
        record: &Record,
        source: &DiskOwner,
        to: &DiskOwner,
        now: Time,
    ) -> u64 {
        let order = self.new_order(record, source, to, Urgency::Routine, now);
        let weight = order.weight;
        self.orders.insert((table, to.1.id), RepairOrder { is_move: true, ..order });
        weight
    }

    /// The weight of the moves that each disk takes part in.
    pub fn load_of_moves(&self) -> BTreeMap<DiskId, u64> {
        let mut load = RepairLoad::default();
        self.orders.values().filter(|it| it.is_move).for_each(|it| load.add(it, false, self.now));
        load.disks
    }

    /// Whether a copy of `table` is being made, and has not failed.
    pub fn is_under_way(&self, table: TableId) -> bool {
        self.orders.range(orders_of(table)).any(|(_, order)| !order.has_failed)
    }

    pub fn remembered(&self) -> usize {
        self.queue.len() + self.orders.len()
    }

    /// Drops the orders that will come to nothing, and queues their tables again.
    fn call_off(
        &mut self,
        catalog: &Catalog,
        placement: Placement,
        disk_list: &mut DiskList,
        now: Time,
    ) {
        self.doubted.retain(|_, until| now < *until);
        let is_void = |&(table, _): &(TableId, DiskId), order: &mut RepairOrder| {
            let works = |worker| {
                disk_list.by_worker(worker).is_some() && disk_list.condition(worker).is_readable()
            };
            let would_count = works(order.to.0) && !disk_list.is_leaving(order.to.0);
            let is_late = order.give_up_at <= now;
            is_late || !works(order.source) || !would_count || !catalog.contains(table)
        };
        for ((table, to), order) in self.orders.extract_if(.., is_void).collect::<Vec<_>>() {
            let Some(record) = catalog.get(table) else { continue };
            if order.give_up_at <= now {
                // Either end may be at fault. If the source were shunned, broken disks would soon
                // look no worse than the sound ones that had tried to send to them.
                self.doubted.insert(order.from, now + DOUBTED_FOR);
                disk_list.shun(to, now);
                self.paces.entry(to).and_modify(|pace| pace.streak = 0);
            }
            self.inspect(table, record, placement, disk_list);
        }
    }

    /// Draws a table that only leaving disks have, and whose copies are all slow. Races begin one at a time.
    fn slow_rescue(
        &self,
        catalog: &Catalog,
        disk_list: &DiskList,
        rng: &mut Rng,
        now: Time,
    ) -> Option<TableId> {
        if self.orders.values().any(|it| it.is_challenger && it.left.is_none()) {
            return None;
        }
        let is_slow = |it: &RepairOrder| {
            it.patience.is_some() && it.left.is_some_and(|left| self.races.is_due(left, now))
        };
        let heard = self.orders.iter().filter(|(_, it)| !it.is_unheard);
        let tables = heard.map(|(&(table, _), _)| table).filter(|&table| {
            self.heard_orders(table).all(is_slow)
                && catalog
                    .get(table)
                    .is_some_and(|it| disk_list.reliable_among(&it.disks).is_empty())
        });
        rng.choice(Vec::from_iter(tables))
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
        for (&(table, _), order) in self.orders.iter().filter(|(_, it)| !it.is_move) {
            let is_first = self.heard_orders(table).all(|it| it.began >= order.began)
                && catalog
                    .get(table)
                    .is_some_and(|it| disk_list.reliable_among(&it.disks).is_empty());
            load.add(order, is_first, now);
        }
        let most = self.orders.len() + ORDERS_PER_TIMEOUT;
        for turn @ Turn { table, .. } in self.next_turns() {
            if self.orders.len() == most {
                break;
            }
            let need = catalog.get(table).and_then(|record| {
                let live = self.in_need(record, placement, disk_list)?;
                // A leaving worker lists these again and again, and a draw that finds no disk is dear.
                if !live.leaving.is_empty() && placement.is_served_by(disk_list, &live.disks()) {
                    return None;
                }
                Some((record, self.disks_beside_next(table, &live, placement, disk_list)?, live))
            });
            let Some((record, disks, live)) = need else {
                self.queue.remove(&turn);
                continue;
            };
            // A last copy does not wait for the repairs of tables that are better off.
            let window = WINDOW * (3 - live.counted.len().min(2) as u64);
            let is_free = |disk: &Disk| load.of(disk) - load.unheard_by(disk) < window;
            let cost = |(_, disk): &&&DiskOwner| {
                let is_doubted = self.doubted.contains_key(&disk.id)
                    || disk_list.is_shunned(disk.id)
                    || self.orders.range(orders_of(table)).any(|(_, it)| it.from == disk.id);
                (!is_free(disk), is_doubted, load.of(disk), rng.u8(..))
            };
            let sources = live.counted.iter().chain(&live.leaving);
            let Some(source @ (_, from)) = sources.min_by_key(cost).filter(|it| is_free(&it.1))
            else {
                continue;
            };
            let urgency = live.urgency();
            let suits = |disk: &Disk| {
                disk_list.by_disk(disk.id).is_some_and(|it| live.counts(it, disk_list))
            };
            let would_count = placement.would_count(disk_list, &disks);
            let may_help = |disk: &Disk| suits(disk) && would_count(disk);
            self.refusals.forgive_if_none_is_left(disk_list, record.bytes(), may_help);
            let full = self.refusals.all_full(disk_list, record.bytes(), may_help);
            self.refusals.demand_room(full.into_iter(), &disks);
            // Orders to a slow disk last longest, and would in the end take all of their source's window.
            let has_turn = |to: &Disk| {
                is_free(to)
                    && self.refusals.may_take(to, record.bytes())
                    && !self.orders.contains_key(&(table, to.id))
                    && (urgency == Urgency::Routine || load.between(from, to, urgency) < window / 3)
            };
            let is_challenger = self.to_race.take_if(|it| *it == table).is_some();
            let is_first = disks.is_empty();
            let may_win = |to: &Disk| match is_challenger {
                true => !self.races.has_lost(to.id),
                false => {
                    is_first || !load.would_delay_first_copies(from, to, urgency, self.streak(to))
                }
            };
            let fits = |it: &Disk| has_turn(it) && may_win(it) && suits(it);
            let is_spare = urgency == Urgency::Rescue && !is_first;
            let to = match is_spare {
                true => self.target_of_spare(&disks, placement, disk_list, rng, fits),
                false => placement.next(disk_list, &disks, rng, fits),
            };
            let Some(to) = to else {
                if !is_spare && placement.next(disk_list, &disks, rng, suits).is_none() {
                    // No failure domain is left for it. A disk that comes has it looked at again.
                    self.queue.remove(&turn);
                }
                continue;
            };
            let order = RepairOrder {
                is_challenger,
                is_stand_in: self.has_order(table) && self.heard_orders(table).next().is_none(),
                ..self.new_order(record, source, to, urgency, now)
            };
            load.add(&order, is_first, now);
            self.orders.insert((table, to.1.id), order);
            self.queue.remove(&turn);
        }
    }

    fn new_order(
        &self,
        record: &Record,
        (source, from): &DiskOwner,
        to: &DiskOwner,
        urgency: Urgency,
        now: Time,
    ) -> RepairOrder {
        let at_once = match urgency {
            Urgency::Routine if self.orders.len() >= MANY_ORDERS => FEWEST_AT_ONCE,
            Urgency::Routine => MOST_AT_ONCE.min(FEWEST_AT_ONCE + self.streak(&to.1)),
            Urgency::HandOver | Urgency::Rescue => MOST_AT_ONCE,
        };
        RepairOrder {
            source: *source,
            from: from.id,
            to: to.clone(),
            urgency,
            weight: record.bytes().clamp(WINDOW / at_once as u64, WINDOW),
            bytes: record.bytes(),
            began: now,
            repeat_at: now,
            give_up_at: now + PATIENCE,
            has_failed: false,
            left: None,
            is_challenger: false,
            is_unheard: false,
            is_stand_in: false,
            is_move: false,
            patience: Some(now + lags_after(record.bytes())),
        }
    }

    /// Where else a table goes that only leaving disks have, and whose copies to these `disks` all lag.
    ///
    /// Any one copy saves it. So a disk that keeps up will do, whatever its domain, and however many have been tried.
    fn target_of_spare<'a>(
        &self,
        disks: &[&Disk],
        placement: Placement,
        disk_list: &'a DiskList,
        rng: &mut Rng,
        fits: impl Fn(&Disk) -> bool,
    ) -> Option<&'a DiskOwner> {
        let keeps_up = |it: &Disk| self.streak(it) > 0 && fits(it);
        let may_try_any = disks.len() < placement.copies.max(2);
        (placement.next(disk_list, disks, rng, keeps_up))
            .or_else(|| placement.next(disk_list, &[], rng, keeps_up))
            .or_else(|| may_try_any.then(|| placement.next(disk_list, disks, rng, &fits))?)
    }

    fn streak(&self, disk: &Disk) -> usize {
        self.paces.get(&disk.id).map_or(0, |pace| pace.streak)
    }

    fn heard_orders(&self, table: TableId) -> impl Iterator<Item = &RepairOrder> {
        self.orders.range(orders_of(table)).map(|(_, order)| order).filter(|it| !it.is_unheard)
    }

    /// The head of the queue, and the next stretch of the rest. Those at the head may all wait for one disk.
    fn next_turns(&mut self) -> Vec<Turn> {
        let mut turns = Vec::from_iter(self.queue.iter().copied().take(TURNS_PER_TIMEOUT / 2));
        let passed = self.passed.max(turns.last().copied()).map_or(Unbounded, Excluded);
        turns.extend(self.queue.range((passed, Unbounded)).take(TURNS_PER_TIMEOUT / 2));
        self.passed = turns.get(TURNS_PER_TIMEOUT - 1).copied();
        turns
    }

    /// The disks that have or are getting a copy that counts, unless the next must wait for those.
    fn disks_beside_next<'a>(
        &self,
        table: TableId,
        live: &Live<'a>,
        placement: Placement,
        disk_list: &'a DiskList,
    ) -> Option<Vec<&'a Disk>> {
        let mut disks = live.disks();
        for (&(_, to), order) in self.orders.range(orders_of(table)) {
            if order.is_unheard && !live.leaving.is_empty() {
                continue;
            }
            disks.extend(disk_list.by_disk(to).map(|(_, disk)| disk));
            if live.leaving.is_empty()
                || order.patience.is_some() && self.to_race != Some(table)
                || !live.counted.is_empty() && disks.len() >= placement.copies.max(2)
            {
                return None;
            }
        }
        Some(disks)
    }

    /// The sound copies of a table that has too few, and at least one to copy from.
    fn in_need<'a>(
        &self,
        record: &Record,
        placement: Placement,
        disk_list: &'a DiskList,
    ) -> Option<Live<'a>> {
        record.digest?;
        let (mut counted, mut leaving, mut expected_back) = (Vec::new(), Vec::new(), 0);
        for &disk in &record.disks {
            match disk_list.by_disk(disk).map(|owner| (owner, disk_list.condition(owner.0))) {
                Some((owner, Condition::Sound)) if disk_list.is_leaving(owner.0) => {
                    leaving.push(owner)
                }
                Some((owner, Condition::ReadOnly)) => leaving.push(owner),
                Some((owner, Condition::Sound)) => counted.push(owner),
                Some((_, Condition::Silent)) => expected_back += 1,
                Some((_, Condition::HungUp | Condition::GivenUp)) | None => {}
            }
        }
        let mut live = Live { counted: Vec::new(), leaving };
        counted.retain(|owner| live.counts(owner, disk_list));
        live.counted = counted;
        let disks = live.disks();
        // A silent worker may only be busy. But not even that is waited for while a worker waits to leave, or if
        // the next loss may be the table's.
        let may_wait =
            live.leaving.is_empty() && disks.iter().any(|it| it.domain != disks[0].domain);
        let most = placement.copies - usize::from(placement.lacks_a_machine(disk_list, &disks));
        let copies = placement.need(disk_list, &disks).count(disks.iter().copied()).min(most);
        let has_source = !disks.is_empty() || !live.leaving.is_empty();
        let expected = if may_wait { copies + expected_back } else { copies };
        (has_source && expected < placement.copies).then_some(live)
    }
}

fn lags_after(bytes: u64) -> Time {
    LAG + Time::from_millis(bytes / GOOD_BYTES_PER_MS)
}

/// The keys that the orders of `table` can have.
fn orders_of(table: TableId) -> RangeInclusive<(TableId, DiskId)> {
    (table, DiskId(0))..=(table, DiskId(u64::MAX))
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
        if disk_list.condition(*worker) != Condition::Sound {
            false
        } else if self.leaving.is_empty() {
            !disk_list.is_leaving(*worker)
        } else {
            disk_list.stays(disk.id)
        }
    }
}

/// The weight of the repairs that each disk takes part in.
#[derive(Default)]
struct RepairLoad {
    disks: BTreeMap<DiskId, u64>,
    pairs: BTreeMap<(DiskId, DiskId, Urgency), u64>,
    /// The sources from which a table's first copy lags, by its target.
    lagging: BTreeMap<DiskId, BTreeSet<DiskId>>,
    /// How many other copies go to each target.
    further: BTreeMap<DiskId, usize>,
    /// The part of each source's weight that goes to targets which it does not hear.
    unheard: BTreeMap<DiskId, u64>,
}

impl RepairLoad {
    /// An order `is_first` if it is the oldest of a table that only leaving disks have.
    fn add(&mut self, order: &RepairOrder, is_first: bool, now: Time) {
        if order.is_unheard {
            *self.unheard.entry(order.from).or_default() += order.weight;
        } else if !is_first {
            *self.further.entry(order.to.1.id).or_default() += 1;
        } else if now >= order.began + lags_after(order.bytes) {
            self.lagging.entry(order.to.1.id).or_default().insert(order.from);
        }
        for disk in [order.from, order.to.1.id] {
            *self.disks.entry(disk).or_default() += order.weight;
        }
        *self.pairs.entry((order.from, order.to.1.id, order.urgency)).or_default() += order.weight;
    }

    /// Whether a spare or a second copy would take from a link on which first copies lag. Their source may be at
    /// fault, so a spare from another may go, and so may one second copy at a time.
    ///
    /// Nothing says which targets share a link. So while any first copy lags, each takes only one more at a time
    /// than its `streak`: a free link soon carries many, and a crowded one does not.
    fn would_delay_first_copies(
        &self,
        from: &Disk,
        to: &Disk,
        urgency: Urgency,
        streak: usize,
    ) -> bool {
        let further = self.further.get(&to.id).copied().unwrap_or(0);
        !self.lagging.is_empty() && further > streak
            || self.lagging.get(&to.id).is_some_and(|sources| match urgency {
                Urgency::Rescue => sources.contains(&from.id),
                Urgency::HandOver | Urgency::Routine => further > 0,
            })
    }

    fn of(&self, disk: &Disk) -> u64 {
        self.disks.get(&disk.id).copied().unwrap_or(0)
    }

    fn unheard_by(&self, disk: &Disk) -> u64 {
        self.unheard.get(&disk.id).copied().unwrap_or(0)
    }

    fn between(&self, from: &Disk, to: &Disk, urgency: Urgency) -> u64 {
        self.pairs.get(&(from.id, to.id, urgency)).copied().unwrap_or(0)
    }
}

#[test]
fn no_disk_is_drawn_for_a_hand_over_that_the_disks_which_stay_cannot_improve() {
    use allback_protocol::tables::{Digest, Likeness};

    let bank = allback_protocol::BankId::FIRST;
    let (worker, table) = (|serial| WorkerId { bank, serial }, TableId::new(bank, 0));
    let disk =
        |n: u32| Disk { id: DiskId(n.into()), address: format!("m{n}:1"), domain: n.to_string() };
    let (mut list, mut catalog) = (DiskList::default(), Catalog::default());
    list.replace(bank, Vec::from_iter((0..3).map(|n| (worker(n), disk(n)))));
    list.note_leaving(worker(0));
    let digest = Digest { len: 1, checksum: [0; 32], likeness: Likeness([0; 16]) };
    catalog.open(table);
    let disks = Vec::from_iter((0..3).map(DiskId));

    let (mut repairs, mut rng) = (Repairs::default(), Rng::with_seed(1));
    let placement = Placement { bank, copies: 3, is_informed: true };
    let saved = crate::Saved::for_put(&disks, placement, &list).ok().unwrap();
    catalog.apply(crate::Change::Saved(table, digest, saved));
    repairs.inspect(table, catalog.get(table).unwrap(), placement, &list);
    repairs.orders(&catalog, placement, &mut list, &mut rng, Time::ZERO);
    assert_eq!((rng, repairs.queue.len()), (Rng::with_seed(1), 0));
}
