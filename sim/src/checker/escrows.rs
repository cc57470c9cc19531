//! The promise of early puts: a table that could be lost with its putter is named only inside an escrow.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Weak;

use allback_bank::Bank;
use allback_protocol::link::Time;
use allback_protocol::{EscrowId, TableId, WorkerId};

use super::Checker;

#[derive(Default)]
pub(super) struct Escrows {
    stayers: BTreeSet<WorkerId>,
    given_up: BTreeSet<TableId>,
    /// Each with the promise that would be broken.
    must_not_be_firm: BTreeMap<EscrowId, String>,
}

impl Checker {
    /// A put has returned before its save.
    pub fn put_early(&mut self, table: TableId) {
        self.clock.trace(format_args!("table {table} is put early"));
        self.report.early_puts += 1;
        self.unsaved.push(table);
    }

    /// A worker or client has `table` where no void would take it back.
    pub fn accepted(&self, holder: Option<WorkerId>, table: TableId) {
        let is_safe = !self.unsaved.contains(&table) || self.is_lost(table.home());
        let why = format_args!("escrow: table {table} was accepted before it was saved");
        self.demand(is_safe || !self.is_live(holder), why);
    }

    /// A worker has its lease and takes tasks, or no longer.
    pub fn stays(&mut self, worker: Option<WorkerId>, stays: bool) {
        worker.inspect(|it| match stays {
            true => _ = self.escrows.stayers.insert(*it),
            false => _ = self.escrows.stayers.remove(it),
        });
    }

    /// A worker that is leaving finishes its saves first, and takes no task meanwhile. That is a fault until `then`,
    /// but only if no other worker is there.
    pub fn drains_until(&mut self, then: Time) {
        if !self.escrows.stayers.iter().any(|&it| self.is_live(Some(it))) {
            self.healed_at = self.healed_at.map(|at| at.max(then));
        }
    }

    /// A save is given up. A worker that has its table, or gets it later, has cause to leave.
    pub fn gave_up(&mut self, table: TableId) {
        self.report.given_up_saves += 1;
        self.escrows.given_up.insert(table);
        let holders = self.holds.get(&table).into_iter().flatten().filter_map(Weak::upgrade);
        self.leavers.extend(holders.filter_map(|it| *it));
    }

    pub(super) fn note_holder(&mut self, holder: Option<WorkerId>, table: TableId) {
        self.leavers.extend(holder.filter(|_| self.escrows.given_up.contains(&table)));
    }

    /// A run in `escrow` has done what is right only if that is never firm.
    pub(super) fn demand_void(&mut self, escrow: EscrowId, why: String) {
        let is_firm = self.state.ids().any(|bank| self.state.bank(bank).knows_firm(escrow));
        self.demand(!is_firm, format_args!("{why}"));
        self.escrows.must_not_be_firm.insert(escrow, why);
    }

    pub(super) fn note_saves(&mut self, bank: &Bank) {
        for (&escrow, why) in &self.escrows.must_not_be_firm {
            self.demand(!bank.knows_firm(escrow), format_args!("{why}"));
        }
        self.unsaved.retain(|&table| !bank.has_saved(table) && !self.freed.contains(&table));
    }

    /// Reads the banks' own counts of escrows.
    pub fn count_escrows(&mut self) {
        let totals = Vec::from_iter(self.state.ids().map(|id| self.state.bank(id).totals()));
        self.report.opened_escrows = totals.iter().map(|it| it.escrows_opened).sum();
        self.report.firm_escrows = totals.iter().map(|it| it.escrows_firm).sum();
        self.report.paid_escrows = totals.iter().map(|it| it.escrows_paid).sum();
        self.report.void_escrows = totals.iter().map(|it| it.escrows_void).sum();
    }
}
