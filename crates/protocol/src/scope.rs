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
    /// Whether one of them cancelled the scope.
    pub was_cancelled: bool,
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
