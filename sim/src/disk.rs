//! A worker's disk, which outlives its processes.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::tables::{self, DiskId, Trouble};

use crate::network::address;
use crate::{Machine, ms};

pub(crate) struct Disk {
    pub id: DiskId,
    pub tables: BTreeSet<TableId>,
    /// Whether its worker runs and is not paused.
    pub is_served: bool,
    /// When that was last so.
    pub served_until: Time,
    /// How long a repair to it takes, and when each that has begun ends.
    pub repair_time: Time,
    pub arriving: BTreeMap<TableId, Time>,
    /// How long a put's copy to it takes.
    pub put_time: Time,
    /// When it last confirmed each copy, by the world's clock.
    pub taken: BTreeMap<TableId, Time>,
    /// The round in which it has offered its copies, until its next audit.
    pub round: Option<u64>,
    /// Whether it takes no more copies until its worker starts again.
    pub is_closed: bool,
    pub domain: String,
    /// How many copies it has room for.
    pub room: usize,
    pub crowding: Crowding,
    /// When it took the place of one that was lost.
    pub replaced_at: Option<Time>,
    machine: Machine,
}

/// What has happened to a small disk since its last audit.
#[derive(Default)]
pub(crate) struct Crowding {
    pub has_refused: bool,
    pub is_demanded: bool,
    pub has_told_of_demand: bool,
}

impl Disk {
    pub fn new(machine: Machine, id: u64, domain: String) -> Disk {
        Disk {
            id: DiskId(id),
            tables: BTreeSet::new(),
            is_served: false,
            served_until: Time::ZERO,
            repair_time: Time::ZERO,
            arriving: BTreeMap::new(),
            put_time: Time::ZERO,
            taken: BTreeMap::new(),
            round: None,
            is_closed: false,
            domain,
            room: usize::MAX,
            crowding: Crowding::default(),
            replaced_at: None,
            machine,
        }
    }

    /// An empty one in its place.
    pub fn replacement(&self, id: u64, now: Time) -> Disk {
        let blank = Disk::new(self.machine, id, self.domain.clone());
        Disk { room: self.room, replaced_at: Some(now), ..blank }
    }

    pub fn has_room(&self) -> bool {
        self.tables.len() < self.room
    }

    pub fn take(&mut self, table: TableId, now: Time) -> Result<(), Trouble> {
        if !self.has_room() && !self.tables.contains(&table) {
            self.crowding.has_refused = true;
            return Err(Trouble::Full);
        }
        self.tables.insert(table);
        self.taken.insert(table, now);
        Ok(())
    }

    /// Whether word of its copy can no longer be on its way home.
    pub fn is_old(&self, table: TableId, now: Time) -> bool {
        self.taken.get(&table).is_none_or(|&at| now >= at + ms(5600))
    }

    pub fn profile(&self) -> tables::Disk {
        tables::Disk { id: self.id, address: address(self.machine), domain: self.domain.clone() }
    }
}
