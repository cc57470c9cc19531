//! Moves copies out of a failure domain that has no room for a table which lacks it (journal/settling.md).
//!
//! A move only adds a copy in another domain. The old one is then surplus, and goes as
//! [any such copy](crate::Shedding) does, so its table is never less safe than before.
//!
//! Copies cannot go to and fro. Only a table that lacks a domain causes moves, and a move never does. They lead out of
//! the domains that are [cramped](DiskList::is_cramped), and between two of those only from the smaller to the larger.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId};
use allback_protocol::{TableId, WorkerId};
use fastrand::Rng;

use crate::disk_list::{DiskList, DiskOwner};
use crate::placement::Placement;
use crate::repair::{Repairs, WINDOW};
use crate::{Catalog, Record, Saved};

#[derive(Default)]
pub(crate) struct Moves {
    /// The workers that are making room: the last round of each, and until when its copies are moved.
    offers: BTreeMap<WorkerId, (u64, Time)>,
    /// Whose copy of each table is to move. Two disks must not both have theirs replaced by one new copy.
    tables: BTreeMap<TableId, WorkerId>,
    /// The same tables, in the order of their next turns.
    turns: VecDeque<TableId>,
}

/// A copy that might move, and the copies on whose strength it would.
struct Move<'a> {
    from: &'a Disk,
    others: Vec<&'a Disk>,
}

/// A disk repeats its offer sooner than this, for as long as room is demanded of it.
const OFFER_MEMORY: Time = Time::from_secs(10);
/// This bounds what one timeout costs the leader.
const TURNS_PER_TIMEOUT: usize = 128;

impl Moves {
    /// Notes that `worker` is making room, and has offered these `tables` in that `round`.
    pub fn note_offer<'a>(
        &mut self,
        (worker, disk): &DiskOwner,
        round: u64,
        tables: impl Iterator<Item = (TableId, &'a Record)>,
        list: &DiskList,
        now: Time,
    ) {
        self.offers.insert(*worker, (round, now + OFFER_MEMORY));
        for (table, record) in tables {
            if !self.tables.contains_key(&table) && Move::of(record, disk.id, list).is_some() {
                self.tables.insert(table, *worker);
                self.turns.push_back(table);
            }
        }
    }

    /// Notes that `worker` deletes copies only in this `round` now.
    pub fn note_round(&mut self, worker: WorkerId, round: u64) {
        self.offers.entry(worker).and_modify(|offer| offer.0 = round);
    }

    /// The worker whose copy of `table` is to move, and its round.
    pub fn offerer(&self, table: TableId) -> Option<(WorkerId, u64)> {
        let worker = *self.tables.get(&table)?;
        Some((worker, self.offers.get(&worker)?.0))
    }

    /// Orders the new copies for which two disks are free, and forgets the moves that are over or cannot be made.
    pub fn advance(
        &mut self,
        repairs: &mut Repairs,
        catalog: &Catalog,
        placement: Placement,
        list: &DiskList,
        rng: &mut Rng,
        now: Time,
    ) {
        self.offers.retain(|_, (_, until)| now < *until);
        if self.turns.is_empty() {
            return;
        }
        let mut turns = Vec::from_iter(self.turns.drain(..self.turns.len().min(TURNS_PER_TIMEOUT)));
        // Otherwise a few tables that fit nowhere could always go first, and fill their source's window.
        rng.shuffle(&mut turns);
        let mut load = repairs.load_of_moves();
        for table in turns {
            let disk = self.offerer(table).and_then(|(worker, _)| list.by_worker(worker));
            let is_wanted = catalog.get(table).zip(disk).is_some_and(|(record, (_, disk))| {
                let Some(it) = Move::of(record, disk.id, list) else { return false };
                let suits =
                    |to: &Disk| !record.disks.contains(&to.id) && it.may_go_to(to, placement, list);
                let is_free = |disk: &Disk| load.get(&disk.id).is_none_or(|&it| it < WINDOW);
                if it.is_over(None, placement, list) {
                    return false;
                } else if repairs.has_order(table) || !is_free(it.source()) {
                    return true;
                }
                repairs.refusals.forgive_if_none_is_left(list, record.bytes(), suits);
                let has_room = |to: &Disk| repairs.refusals.may_take(to, record.bytes());
                let fits = |to: &Disk| is_free(to) && has_room(to) && suits(to);
                let Some(to) = list.draw(placement.bank, rng, fits) else {
                    return list.disks().any(suits);
                };
                let source = list.by_disk(it.source().id).expect("it is reliable");
                let weight = repairs.order_move(table, record, source, to, now);
                [source, to].iter().for_each(|it| *load.entry(it.1.id).or_default() += weight);
                true
            });
            match is_wanted {
                true => self.turns.push_back(table),
                false => _ = self.tables.remove(&table),
            }
        }
    }

    pub fn remembered(&self) -> usize {
        self.tables.len()
    }
}

impl<'a> Move<'a> {
    /// That of the copy on `disk`, unless it is plain that the table needs it in that very domain.
    fn of(record: &Record, disk: DiskId, list: &'a DiskList) -> Option<Move<'a>> {
        let mut others = list.reliable_among(&record.disks);
        let from = others.swap_remove(others.iter().position(|it| it.id == disk)?);
        let is_unused = |domain: &String| {
            *domain != from.domain && others.iter().all(|it| it.domain != *domain)
        };
        let has_unused_domain = list.staying().keys().any(is_unused);
        Some(Move { from, others }).filter(|it| has_unused_domain || it.twin().is_some())
    }

    /// Another copy in the same domain.
    fn twin(&self) -> Option<&'a Disk> {
        self.others.iter().copied().find(|it| it.domain == self.from.domain)
    }

    /// The copy that will be the last in its domain is read whole on the way. If it is damaged, nothing is deleted.
    fn source(&self) -> &'a Disk {
        self.twin().unwrap_or(self.from)
    }

    fn may_go_to(&self, to: &Disk, placement: Placement, list: &DiskList) -> bool {
        let is_larger = || list.disks_in(&to.domain) > list.disks_in(&self.from.domain);
        to.domain != self.from.domain
            && (!list.is_cramped(&to.domain) || self.twin().is_some() && is_larger())
            && self.is_over(Some(to), placement, list)
    }

    /// Whether the old copy is surplus, beside the others and a `new` one.
    fn is_over(&self, new: Option<&Disk>, placement: Placement, list: &DiskList) -> bool {
        let disks = Vec::from_iter(self.others.iter().copied().chain(new).map(|disk| disk.id));
        Saved::to_spare(&disks, placement, list).is_some()
    }
}
