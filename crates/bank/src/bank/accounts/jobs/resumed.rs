//! What a job keeps of having been [resumed](crate::bank::resume).

use allback_protocol::JobId;
use allback_protocol::tables::Likeness;
use serde::{Deserialize, Serialize};

/// What a job keeps of having been resumed, so that a repeat of that finds it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Resumed {
    pub copy: u64,
    pub is_whole: bool,
    /// The suspended job whose name it has taken. That is deleted once this is whole, or else gets its name back.
    #[serde(default)]
    pub replaces: Option<JobId>,
    /// That of the program which it was resumed with, until it is given another.
    #[serde(default)]
    pub program: Option<Likeness>,
    /// The most that a task in its copy was known to need. The worker that has so much may be the last to join.
    #[serde(default)]
    pub memory_mib: u32,
}
