//! The promise of a save: a table counts as saved only with its copies on disks that exist, in more than one domain.

use std::collections::{BTreeMap, BTreeSet};

use allback_bank::Bank;
use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId};

use super::Checker;
use crate::Shape;

pub(super) struct Saves {
    copies: usize,
    /// For so long a home may not know of a disk's loss.
    trusts_silence_for: Time,
    /// The domain of each copy of each table that is not saved yet.
    made: BTreeMap<TableId, BTreeMap<DiskId, String>>,
    destroyed_at: BTreeMap<DiskId, Time>,
}

impl Saves {
    pub fn new(&Shape { copies, trusts_silence_for, .. }: &Shape) -> Saves {
        Saves { copies, trusts_silence_for, made: BTreeMap::new(), destroyed_at: BTreeMap::new() }
    }
}

impl Checker {
    /// A put has made a copy.
    pub fn copied(&mut self, table: TableId, to: &Disk) {
        if !self.state.ids().any(|bank| self.state.bank(bank).has_saved(table)) {
            self.saves.made.entry(table).or_default().insert(to.id, to.domain.clone());
        }
    }

    pub fn wiped(&mut self, disk: DiskId) {
        self.saves.destroyed_at.insert(disk, self.clock.now());
    }

    /// Looks at the tables that `bank` has just called saved.
    pub(super) fn check_saves(&mut self, bank: &Bank) {
        let (now, Saves { copies, trusts_silence_for, made, destroyed_at }) =
            (self.clock.now(), &mut self.saves);
        made.retain(|table, _| !self.freed.contains(table));
        for (table, mut disks) in made.extract_if(.., |&table, _| bank.has_saved(table)) {
            disks.retain(|it, _| {
                destroyed_at.get(it).is_none_or(|&at| now - at <= *trusts_silence_for)
            });
            let domains = BTreeSet::from_iter(disks.values());
            assert!(
                disks.len() >= *copies && domains.len() >= 2.min(*copies),
                "P7: table {table} was called saved with {} copies, in {domains:?}",
                disks.len()
            );
        }
    }
}
