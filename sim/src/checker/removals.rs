//! What an operator's removals excuse, and what they do not.

use std::collections::BTreeMap;

use allback_protocol::membership::Removal;
use allback_protocol::{BankId, TableId};
use rustc_hash::FxHashSet;

use super::Checker;

#[derive(Default)]
pub(super) struct Removals {
    stages: BTreeMap<BankId, Removal>,
    /// The tables that had a copy on a disk that was written off.
    damaged: FxHashSet<TableId>,
}

impl Checker {
    /// Whether the first bank has declared `bank` lost. All of its identities ended then.
    pub fn is_lost(&self, bank: BankId) -> bool {
        self.removals.stages.get(&bank).is_some_and(|stage| stage.is_loss())
    }

    /// Whether the cluster goes on without `bank`.
    pub fn is_out(&self, bank: BankId) -> bool {
        self.removals.stages.get(&bank).is_some_and(|stage| stage.is_out())
    }

    pub fn unfinished_removal(&self) -> Option<String> {
        let unfinished = self.removals.stages.iter().find(|(_, stage)| !stage.is_complete());
        unfinished.map(|(bank, stage)| format!("bank {bank} {stage}"))
    }

    /// A disk with these tables is gone, and will be written off.
    pub fn disk_destroyed(&mut self, tables: impl IntoIterator<Item = TableId>) {
        self.removals.damaged.extend(tables);
    }

    /// A loss is a fault until an operator has written it off.
    pub fn wrote_off(&mut self) {
        self.healed_at = self.healed_at.map(|_| self.clock.now());
    }

    /// A user was told that `table` is lost.
    pub fn told_of_loss(&mut self, table: TableId) {
        self.report.lost_reads += 1;
        self.called_lost(table);
    }

    /// Home has said that `table` is lost, perhaps only to a save in the background.
    pub fn called_lost(&self, table: TableId) {
        let is_fair = self.is_lost(table.home()) || self.removals.damaged.contains(&table);
        self.demand(is_fair, format_args!("P7: table {table} was called lost without cause"));
    }

    pub(super) fn has_lost_a_bank(&self) -> bool {
        self.removals.stages.values().any(|stage| stage.is_loss())
    }

    pub(super) fn removal_reached(&mut self, bank: BankId, stage: Removal) {
        self.removals.stages.insert(bank, stage);
        self.report.retired += u64::from(stage == Removal::Retired);
        self.report.written_off += u64::from(stage == Removal::WrittenOff);
        if stage == Removal::Recounting {
            self.wrote_off();
            self.release_contents_at(bank);
        }
    }
}
