//! What a run knows of large tables that may not be saved yet. `worker/escrow.rs` has the rule that keeps them safe.

use allback_protocol::TableId;
use allback_worker::Handle;

use crate::node::EarlySave;

/// What a run knows of the doubtful tables that it may meet.
#[derive(Default)]
pub(crate) struct Doubts {
    /// Whether any of the rest has been touched. Every tiny task looks at this alone.
    pub has_any: bool,
    /// Those that came with its task, in order, while that is in an escrow which may be void.
    pub inputs: Vec<TableId>,
    /// The saves of its own early puts.
    pub saves: Vec<EarlySave>,
    /// Whether it can open no escrow any more.
    pub is_final: bool,
    /// Whether the one that it is in is known to be firm.
    pub is_firm: bool,
}

impl Doubts {
    #[inline]
    pub fn clear(&mut self) {
        if self.has_any {
            self.inputs.clear();
            self.saves.clear();
            (self.has_any, self.is_final, self.is_firm) = (false, false, false);
        }
    }

    /// Takes the tables of a task that is in an escrow, before its code has them.
    pub fn note_inputs(&mut self, tables: &[Handle]) {
        tables.iter().for_each(Handle::doubt);
        self.inputs.extend(tables.iter().filter(|it| it.is_doubtful()).map(Handle::table));
        self.inputs.sort_unstable();
        self.has_any |= !self.inputs.is_empty();
    }

    pub fn may_put_early(&self) -> bool {
        !self.is_final
    }

    pub fn note_put(&mut self, save: EarlySave) {
        self.saves.retain(|it| !it.is_needless());
        self.saves.push(save);
        self.has_any = true;
    }

    pub fn save_of(&self, table: &Handle) -> Option<&EarlySave> {
        table.is_doubtful().then(|| self.saves.iter().find(|it| it.table == table.table()))?
    }
}
