//! A worker's disk, which outlives its processes.

use std::collections::BTreeSet;

use allback_protocol::TableId;
use allback_protocol::tables::{self, DiskId};

use crate::Machine;
use crate::network::address;

pub(crate) struct Disk {
    pub id: DiskId,
    pub tables: BTreeSet<TableId>,
    /// Whether its worker runs and is not paused.
    pub is_served: bool,
    machine: Machine,
}

impl Disk {
    pub fn new(machine: Machine, id: u64) -> Disk {
        Disk { id: DiskId(id), tables: BTreeSet::new(), is_served: false, machine }
    }

    pub fn profile(&self) -> tables::Disk {
        tables::Disk { id: self.id, address: address(self.machine), domain: address(self.machine) }
    }
}
