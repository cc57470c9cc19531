//! Escrows, as a worker and its bank tell each other of them.
//!
//! An **escrow** is an account for all that descends from a run whose large tables are not saved yet. What its
//! members count and emit waits there, and is dropped if those tables are lost with their putter.
//!
//! A worker cannot open an account. So such a run finishes without any effect of its own, and lists a copy of its task,
//! the **understudy**, before its children, as it would a scope's continuation. That runs only if the escrow is void.

use serde::{Deserialize, Serialize};

use crate::scope::Piece;
use crate::task::{Counters, Tally};
use crate::{TableId, WorkerId};

/// The payload of an understudy, until its escrow is opened. It says what the putter's run has done.
///
/// The understudy's tables are those of `task`, then those of each result in turn.
#[derive(Debug, Serialize, Deserialize)]
pub struct Deposit<'a> {
    /// Who has the only bytes of the tables.
    pub putter: WorkerId,
    /// Those that are not saved yet. The deposit holds no share of them.
    pub unsaved: Vec<TableId>,
    /// The task that has run.
    #[serde(borrow)]
    pub task: Piece<'a>,
    /// What the runtime has counted for it.
    pub tally: Tally,
    /// What it has counted.
    pub counters: Counters,
    /// What it has emitted.
    #[serde(borrow)]
    pub results: Vec<Piece<'a>>,
    /// Whether it has cancelled its scope.
    pub cancels: bool,
}
