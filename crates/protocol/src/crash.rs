//! What a worker tells its bank as its process crashes.
//!
//! A bank that only stops hearing a worker cannot tell a crash from a failed machine, and so blames
//! nobody. The dying process knows more, and says it in a last commit. Like any commit, that logs
//! every live task, so it can name one that the bank had never heard of.

use serde::{Deserialize, Serialize};

use crate::TaskId;

/// The evidence of one crash.
#[derive(Debug, Serialize, Deserialize)]
pub struct Crash {
    /// What ended the process, such as `SIGSEGV`.
    pub cause: String,
    /// The tasks that may have done it. From now on each of them runs alone.
    pub suspects: Vec<TaskId>,
    /// The other tasks that were running. One of them may have damaged a suspect's memory, or used it all up.
    pub bystanders: Vec<TaskId>,
    /// Whether the one suspect ran alone, and nothing but its code can have done it.
    pub is_proven: bool,
}
