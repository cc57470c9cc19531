//! What a run remembers in order to compare its effects with those of another run.

use std::cell::Cell;

use allback_protocol::TableId;
use allback_worker::Handle;
use rustc_hash::{FxHashMap, FxHashSet};

use super::sent::Sent;

/// What a run remembers of its own flushes.
#[derive(Default)]
pub(crate) struct Flushes {
    /// The bank would take a second use of one for a rerun's, and drop its children.
    /// Each is kept with how many came before it.
    pub names: FxHashMap<u64, usize>,
    /// How many of those came before its last checkpoint.
    pub saved: usize,
    /// The [version](crate::NewProgram::run_as) of the code that gives those names, or zero.
    pub version: u32,
    pub sent: Sent,
    /// Marks the tables that this run has put, once it has put any.
    pub putter: Option<u64>,
    /// It is here since it digests the same, and so costs a tiny task nothing.
    pub rechecking: Option<Rechecking>,
}

impl Flushes {
    pub fn note_checkpoint(&mut self) {
        // The heir's own type says which version may run it.
        (self.version, self.sent, self.saved) = (0, Sent::default(), self.names.len());
    }

    /// Ends the scope whose continuation went ahead as the child `at`.
    pub fn end_scope(&mut self, at: usize, is_filled: bool) {
        self.sent.end_scope(at as u64, is_filled);
    }
}

/// What a run has until it opts out.
#[derive(Default)]
pub(crate) struct Rechecking {
    pub has_read_a_bound: bool,
    /// The tables that came with its task, and those that it has found in them. Every run has the same ones.
    /// One that is not drawn needs them too, since it may keep a table for one that is.
    pub given: FxHashSet<TableId>,
    /// The rest matters only if so.
    pub is_drawn: bool,
    /// The sum of the digests of its results.
    pub results: u64,
    /// Whether a table has had to stand for its id, which no other host's would equal. An earlier run has kept it,
    /// and its save had only just ended.
    pub has_unknown_bytes: Cell<bool>,
    /// Whether it has used a kept table whose digest has the id of one inside, which would get this host outvoted.
    pub has_incomparable_table: Cell<bool>,
}

impl Rechecking {
    /// Whether `table` stands for what it holds, if a task of this worker has put it. Whether this run has or an
    /// earlier one has [kept](Context::kept) it may differ from host to host.
    pub fn goes_by_content(&self, table: &Handle) -> bool {
        !self.given.contains(&table.table())
    }
}
