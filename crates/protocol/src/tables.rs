//! What workers and a table's home say to each other about its bytes.
//!
//! These messages may be lost, repeated or late. Each is safe to handle twice, and whoever wants
//! an answer asks again.

use serde::{Deserialize, Serialize};

use crate::TableId;
use crate::link::Address;

/// Names a worker's data folder. Unlike the worker's identity, it outlives fences and restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// A disk, and how to reach it for as long as its worker runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    /// Which disk it is.
    pub id: DiskId,
    /// Where its worker serves table bytes.
    pub address: Address,
    /// Its failure domain: disks with the same label may be lost together.
    pub domain: String,
}

/// How much table data a node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The saved copies on its disk.
    pub saved_bytes: u64,
    /// What counts against its memory budget now.
    pub memory_bytes: u64,
    /// The most that ever did.
    pub peak_memory_bytes: u64,
    /// What it has fetched from other nodes since it started.
    pub fetched_bytes: u64,
    /// Its memory budget.
    pub budget_bytes: u64,
}

/// From a worker or client to a table's home.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCatalog {
    /// Asks which of these tables have closed.
    Audit(Vec<TableId>),
}

/// From a table's home to a worker or client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromCatalog {
    /// These tables' accounts have closed: delete every copy.
    Free(Vec<TableId>),
}
