//! Scopes, as a worker and its bank tell each other of them.
//!
//! A worker cannot open an account. So it lists a new scope among a task's children, continuation
//! first, and the bank opens it when it places them. Until then they are children like any others.

use serde::{Deserialize, Serialize};

/// The payload of a continuation whose scope has closed. Its kind [says so](crate::task::Kind::has_results).
///
/// The task's tables are those of `task`, then those of each result in turn.
#[derive(Debug, Serialize, Deserialize)]
pub struct Continuation<'a> {
    /// The continuation as it was spawned.
    #[serde(borrow)]
    pub task: Piece<'a>,
    /// What the scope's tasks emitted.
    #[serde(borrow)]
    pub results: Vec<Piece<'a>>,
    /// How the scope came to close.
    pub closing: Closing,
}

/// What a continuation is told besides the results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// Whether a task cancelled the scope, or a wait [decided](Role) it.
    pub was_cancelled: bool,
    /// How many of its waits were inside a ring, and so got no results.
    pub unresolved: u32,
    /// Whether the results rest on such a wait, its own or another's.
    pub is_provisional: bool,
}

/// What the outcome of a goal means to a scope that waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// The scope gets the goal's results, and goes on.
    Plain,
    /// One way among several. If the goal has a result, that cancels the rest of the scope.
    Alternative,
    /// One need among several. If the goal has no result or is unresolved, that cancels the rest of the
    /// scope, which then has no results at all.
    Premise,
}

/// One of the user's values.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece<'a> {
    /// How many tables it refers to.
    pub tables: usize,
    /// The value, encoded.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}
