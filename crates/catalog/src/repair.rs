//! Replaces the copies on disks that stay away.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::tables::DiskId;

use crate::roster::{Keeper, Roster};
use crate::{Catalog, Record};

/// Decides which tables need another copy, and when their turn comes.
pub(crate) struct Repairs {
    copies: usize,
    /// When each disk that a record names was first found without a live worker, and for how long
    /// earlier leaders had waited for it by then.
    absent_since: BTreeMap<DiskId, (Time, Time)>,
    has_inherited: bool,
    /// The absent disks that no record has named in this sweep so far.
    unnamed: BTreeSet<DiskId>,
    /// Tables in need, those with the fewest live copies first.
    queue: BTreeSet<(usize, TableId)>,
    /// Repairs that were ordered, and when to give each up.
    ordered: BTreeMap<TableId, Time>,
    /// When the rate cap allows the next repair.
    next_turn: Time,
}

/// Most absent disks come back. Copying all that they hold would turn a short cut into a storm.
const GRACE: Time = Time::from_secs(45);
/// The grace when a table is down to its last live copy.
const LAST_COPY_GRACE: Time = Time::from_secs(5);
/// The rate cap of one bank.
const BYTES_PER_SECOND: f64 = 100e6;
/// What even the smallest table counts as, for its connection and its fsyncs.
const MIN_BYTES: u64 = 200_000;

impl Repairs {
    pub fn new(copies: usize, now: Time) -> Repairs {
        let (absent_since, unnamed, queue, ordered) = Default::default();
        Repairs {
            copies,
            absent_since,
            has_inherited: false,
            unnamed,
            queue,
            ordered,
            next_turn: now,
        }
    }

    /// Takes over the graces that were running when this term began.
    pub fn inherit(&mut self, catalog: &Catalog, now: Time) {
        if !std::mem::replace(&mut self.has_inherited, true) {
            self.absent_since.extend(catalog.absences.iter().map(|&(id, gone)| (id, (now, gone))));
        }
    }

    /// What the next leader should inherit. It stops changing once every grace is over.
    pub fn absences(&self, now: Time) -> Vec<(DiskId, Time)> {
        self.absent_since.iter().map(|(&id, &since)| (id, absence(since, now))).collect()
    }

    /// Queues `table` if it needs a copy.
    pub fn inspect(&mut self, table: TableId, record: &Record, roster: &Roster, now: Time) {
        if let Some(live) = self.in_need(record, roster, now) {
            self.queue.insert((live.len(), table));
        }
    }

    /// Forgets what a whole sweep of the catalog had no use for.
    pub fn end_sweep(&mut self, roster: &Roster, now: Time) {
        let unnamed = &self.unnamed;
        self.absent_since.retain(|&id, _| !unnamed.contains(&id) && roster.by_disk(id).is_none());
        self.unnamed = self.absent_since.keys().copied().collect();
        self.ordered.retain(|_, deadline| now < *deadline);
    }

    /// The next table whose turn has come, and its live copies.
    pub fn next<'a>(
        &mut self,
        catalog: &Catalog,
        roster: &'a Roster,
        now: Time,
    ) -> Option<(TableId, Vec<&'a Keeper>)> {
        while self.next_turn <= now {
            let (_, table) = self.queue.pop_first()?;
            let Some(record) = catalog.get(table) else { continue };
            if let Some(live) = self.in_need(record, roster, now)
                && !self.ordered.contains_key(&table)
            {
                return Some((table, live));
            }
        }
        None
    }

    /// Charges a repair to the rate cap.
    pub fn order(&mut self, table: TableId, bytes: u64, now: Time) {
        let turn = Time::from_secs_f64(bytes.max(MIN_BYTES) as f64 / BYTES_PER_SECOND);
        self.next_turn = self.next_turn.max(now.saturating_sub(Time::from_millis(100))) + turn;
        self.ordered.insert(table, now + Time::from_secs(3) + 10 * turn);
    }

    pub fn remembered(&self) -> usize {
        self.absent_since.len() + self.queue.len() + self.ordered.len()
    }

    /// Notes that `table` has a new copy.
    pub fn finish(&mut self, table: TableId) {
        self.ordered.remove(&table);
    }

    /// The live copies of a table that has too few, and at least one to copy from.
    fn in_need<'a>(
        &mut self,
        record: &Record,
        roster: &'a Roster,
        now: Time,
    ) -> Option<Vec<&'a Keeper>> {
        record.digest?;
        let (mut live, mut absences) = (Vec::new(), Vec::new());
        for &disk in &record.disks {
            if let Some(keeper) = roster.by_disk(disk) {
                live.push(keeper);
            } else {
                self.unnamed.remove(&disk);
                absences.push(absence(
                    *self.absent_since.entry(disk).or_insert((now, Time::ZERO)),
                    now,
                ));
            }
        }
        let domains = live.iter().map(|(_, disk)| &disk.domain).collect::<BTreeSet<_>>().len();
        let grace = if domains > 1 { GRACE } else { LAST_COPY_GRACE };
        let expected_back = absences.into_iter().filter(|&absence| absence < grace).count();
        (domains > 0 && domains + expected_back < self.copies).then_some(live)
    }
}

fn absence((since, before): (Time, Time), now: Time) -> Time {
    GRACE.min(before + now.saturating_sub(since))
}
