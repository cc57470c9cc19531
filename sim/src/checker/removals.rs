//! What an operator's removals excuse, and what they do not.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::membership::Removal;
use allback_protocol::{BankId, TableId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Checker;
use crate::TaskNo;

#[derive(Default)]
pub(super) struct Removals {
    stages: BTreeMap<BankId, Removal>,
    /// The tables that had a copy on a disk that was written off.
    damaged: FxHashSet<TableId>,
    /// For each job's first task, how many write-offs were complete before it was first submitted.
    write_offs_before: FxHashMap<TaskNo, usize>,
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

    pub fn has_removals(&self) -> bool {
        !self.removals.stages.is_empty()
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

    /// P5's clock stands while a recount waits for the lost bank to miss the others, and for no longer than it may.
    pub(super) fn wait_of_a_recount(&self) -> Duration {
        if self.losses() > self.write_offs() { self.parting } else { Duration::ZERO }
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

    /// A client is about to submit the job that begins with `root`.
    pub fn submitting(&mut self, root: TaskNo) {
        let write_offs = self.write_offs();
        self.removals.write_offs_before.entry(root).or_insert(write_offs);
    }

    /// A job cannot have had work at a bank that was written off before it began.
    pub(super) fn may_have_lost_work(&self, root: TaskNo) -> bool {
        self.losses() > self.removals.write_offs_before[&root]
    }

    /// How many banks have been declared lost.
    pub(super) fn losses(&self) -> usize {
        self.removals.stages.values().filter(|stage| stage.is_loss()).count()
    }

    /// For how many of those the count is complete.
    pub(super) fn write_offs(&self) -> usize {
        self.removals.stages.values().filter(|&&stage| stage == Removal::WrittenOff).count()
    }

    pub(super) fn removal_reached(&mut self, bank: BankId, stage: Removal) {
        let (now, wait) = (self.clock.now(), self.wait_of_a_recount());
        self.removals.stages.insert(bank, stage);
        if self.wait_of_a_recount() < wait {
            self.healed_at = self.healed_at.map(|it| now.min(it + wait));
        }
        self.report.retired += u64::from(stage == Removal::Retired);
        self.report.written_off += u64::from(stage == Removal::WrittenOff);
        if stage == Removal::Recounting {
            self.wrote_off();
            self.release_contents_at(bank);
        }
    }
}
