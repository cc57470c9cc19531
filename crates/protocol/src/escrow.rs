//! Escrows, as a worker and its bank tell each other of them.
//!
//! An **escrow** is an account for all that descends from a run whose large tables are not saved yet. What its
//! members count and emit waits there, and is dropped if those tables are lost with their putter.
//!
//! A worker cannot open an account. So such a run finishes without any effect of its own, and lists a copy of its task,
//! the **understudy**, before its children, as it would a scope's continuation. That runs only if the escrow is void.

use serde::{Deserialize, Deserializer, Serialize};

use crate::scope::Piece;
use crate::task::{Counters, Tally};
use crate::{TableId, WorkerId};

/// How a task is in its escrow. It takes one byte, since a larger label would slow every tiny task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Enclosure(u8);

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

impl Enclosure {
    /// That of a task in no escrow.
    pub const NONE: Enclosure = Enclosure(0);

    /// One with these two properties. A weight stops at 127.
    pub fn new(has_own_scope: bool, line_weight: u8) -> Enclosure {
        Enclosure(line_weight.min(u8::MAX >> 1) << 1 | u8::from(has_own_scope))
    }

    /// Whether the task's scope was opened inside the escrow.
    #[inline]
    pub fn has_own_scope(self) -> bool {
        self.0 & 1 == 1
    }

    /// The sum of the [weights](crate::task::Members::weight) of the escrow and those around it, out to the first that
    /// was opened in no open one.
    pub fn line_weight(self) -> u8 {
        self.0 >> 1
    }
}

impl<'de> Deserialize<'de> for Enclosure {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Enclosure, D::Error> {
        /// A bank that was stopped before lines had weights has stored only the flag.
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Stored {
            HasOwnScope(bool),
            Both(u8),
        }

        Ok(match from.is_human_readable() {
            false => Enclosure(u8::deserialize(from)?),
            true => match Stored::deserialize(from)? {
                Stored::HasOwnScope(has) => Enclosure::new(has, 0),
                Stored::Both(both) => Enclosure(both),
            },
        })
    }
}
