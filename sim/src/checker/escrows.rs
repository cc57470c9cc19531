//! The promise of early puts: a table that could be lost with its putter is named only inside an escrow.

use allback_bank::Bank;
use allback_protocol::link::Time;
use allback_protocol::{TableId, WorkerId};

use super::Checker;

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

    /// A worker that is leaving finishes its saves first, and takes no task meanwhile. Its drain is a fault until `then`.
    pub fn drains_until(&mut self, then: Time) {
        self.healed_at = self.healed_at.map(|at| at.max(then));
    }

    pub(super) fn note_saves(&mut self, bank: &Bank) {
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
