//! Which disks have had no room for a repair, and which of them are told to make some.
//!
//! A repair passes over the disks that have refused a table of its size, so it reaches one with room however many
//! are full. Once all have refused, it begins anew with them: each may have deleted something meanwhile.

use std::collections::BTreeMap;

use allback_protocol::WorkerId;
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId};

use crate::disk_list::{DiskList, DiskOwner};

#[derive(Default)]
pub(crate) struct Refusals {
    refused: BTreeMap<DiskId, Refusal>,
    /// The workers from which room is demanded, and when they were told, if they have been.
    demands: BTreeMap<WorkerId, Option<Time>>,
}

struct Refusal {
    /// The fewest that it has refused since it was last forgiven.
    bytes: u64,
    at: Time,
    /// Whether repairs try the disk again. Until one succeeds it still counts as full: otherwise the tables that
    /// only want a third copy could keep one that lacks a domain from ever finding all disks so.
    is_forgiven: bool,
}

/// Long enough for one table to try a thousand disks.
const MEMORY: Time = Time::from_secs(120);
const DEMAND_PAUSE: Time = Time::from_secs(1);

impl Refusals {
    pub fn note(&mut self, disk: DiskId, bytes: u64, now: Time) {
        let open = self.refused.get(&disk).filter(|it| !it.is_forgiven);
        let bytes = open.map_or(bytes, |it| it.bytes.min(bytes));
        self.refused.insert(disk, Refusal { bytes, at: now, is_forgiven: false });
    }

    /// Notes that `disk` has taken a copy of so many `bytes`.
    pub fn note_taken(&mut self, disk: DiskId, bytes: u64) {
        if self.refusal(disk, bytes).is_some() {
            self.refused.remove(&disk);
        }
    }

    pub fn may_take(&self, disk: &Disk, bytes: u64) -> bool {
        self.refusal(disk.id, bytes).is_none_or(|it| it.is_forgiven)
    }

    /// If no disk that `suits` is left to try, gives those that have refused another chance.
    pub fn forgive_if_none_is_left(
        &mut self,
        list: &DiskList,
        bytes: u64,
        suits: impl Fn(&Disk) -> bool,
    ) {
        let is_left = |it: &Disk| self.may_take(it, bytes) && !list.is_shunned(it.id) && suits(it);
        if !self.refused.is_empty() && !list.disks().any(is_left) {
            for (&disk, refusal) in self.refused.iter_mut().filter(|(_, it)| it.bytes <= bytes) {
                refusal.is_forgiven |= list.by_disk(disk).is_some_and(|(_, disk)| suits(disk));
            }
        }
    }

    /// The disks that `suit`, if all of them that work have refused so many `bytes`. Otherwise none.
    pub fn all_full<'a>(
        &self,
        list: &'a DiskList,
        bytes: u64,
        suits: impl Fn(&Disk) -> bool,
    ) -> Vec<&'a DiskOwner> {
        let is_full = |it: &Disk| self.refusal(it.id, bytes).is_some();
        let is_left = |it: &Disk| !is_full(it) && !list.is_shunned(it.id) && suits(it);
        if self.refused.is_empty() || list.disks().any(is_left) {
            return Vec::new();
        }
        let known = self.refused.keys().filter_map(|&disk| list.by_disk(disk));
        known.filter(|(_, disk)| is_full(disk) && suits(disk)).collect()
    }

    /// Demands room of those `full` disks that would give a table a domain beside these `others`.
    pub fn demand_room<'a>(&mut self, full: impl Iterator<Item = &'a DiskOwner>, others: &[&Disk]) {
        for (worker, _) in full.filter(|(_, disk)| others.iter().all(|it| it.domain != disk.domain))
        {
            self.demands.entry(*worker).or_default();
        }
    }

    /// Forgets what is old, and returns the workers that are now to be told to make room.
    pub fn tick(&mut self, now: Time) -> Vec<WorkerId> {
        self.refused.retain(|_, refusal| now < refusal.at + MEMORY);
        self.demands.retain(|_, told| told.is_none_or(|at| now < at + DEMAND_PAUSE));
        let due = self.demands.iter_mut().filter(|(_, told)| told.is_none());
        let tell = |(&worker, told): (&WorkerId, &mut Option<Time>)| {
            *told = Some(now);
            worker
        };
        due.map(tell).collect()
    }

    fn refusal(&self, disk: DiskId, bytes: u64) -> Option<&Refusal> {
        self.refused.get(&disk).filter(|it| it.bytes <= bytes)
    }
}
