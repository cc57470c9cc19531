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
    /// Whether it takes no more copies until its worker starts again.
    pub is_closed: bool,
    pub domain: String,
    machine: Machine,
}

impl Disk {
    pub fn new(machine: Machine, id: u64, domain: String) -> Disk {
        Disk {
            id: DiskId(id),
            tables: BTreeSet::new(),
            is_served: false,
            is_closed: false,
            domain,
            machine,
        }
    }

    pub fn profile(&self) -> tables::Disk {
        tables::Disk { id: self.id, address: address(self.machine), domain: self.domain.clone() }
    }
}
