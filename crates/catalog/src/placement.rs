//! The one rule for where copies go, which puts, repairs and leaving workers all follow.
//!
//! A table wants its copies in as many failure domains as the cluster has, and never all in one. Those that share a
//! domain want machines of their own, and leave the room of a small domain to the tables that have no copy there.

use std::collections::BTreeSet;

use allback_protocol::BankId;
use allback_protocol::tables::{Disk, Redundancy};
use fastrand::Rng;

use crate::disk_list::{DiskList, DiskOwner};

#[derive(Clone, Copy)]
pub(crate) struct Placement {
    /// The tables' home, whose workers are preferred.
    pub bank: BankId,
    pub copies: usize,
    /// Whether the other banks have had the time to send their disk lists. Before that, a domain that
    /// is alive may look gone.
    pub is_informed: bool,
}

impl Placement {
    /// What a table needs that has copies on these `disks`. Their domains count even if they have gone:
    /// otherwise a put could end with one copy in a lost domain and all the others in a single one.
    pub fn need(self, list: &DiskList, disks: &[&Disk]) -> Redundancy {
        let (copies, staying) = (self.copies, list.staying());
        if staying.len() >= copies || !self.is_informed {
            return Redundancy::full(copies);
        }
        let others = disks.iter().map(|it| &it.domain).filter(|it| !staying.contains_key(*it));
        let domains = staying.len() + others.collect::<BTreeSet<_>>().len();
        Redundancy { copies, domains: domains.max(2).min(copies), machines: 0 }
    }

    /// The same for a put. A repair does the best that it can, but a put is not confirmed on fewer machines than
    /// there are, even if one is full or slow.
    pub fn need_of_put(self, list: &DiskList, disks: &[&Disk]) -> Redundancy {
        let need = self.need(list, disks);
        // If one machine's workers name several domains, no choice of disks may satisfy both.
        if need.domains == need.copies || list.has_a_machine_in_two_domains() {
            return need;
        }
        Redundancy { machines: list.machines().take(need.copies).count(), ..need }
    }

    /// Whether copies on these `disks` share a machine for want of domains, though there is another.
    pub fn lacks_a_machine(self, list: &DiskList, disks: &[&Disk]) -> bool {
        let need = self.need(list, disks);
        need.domains < need.copies && {
            let machines = BTreeSet::from_iter(disks.iter().map(|disk| disk.machine()));
            machines.len() < need.count(disks.iter().copied()).min(need.copies)
                && list.machines().any(|other| !machines.contains(other))
        }
    }

    /// Draws a disk that `suits`, and whose copy would count beside those on `disks`.
    pub fn next<'a>(
        self,
        list: &'a DiskList,
        disks: &[&Disk],
        rng: &mut Rng,
        suits: impl Fn(&Disk) -> bool,
    ) -> Option<&'a DiskOwner> {
        let would_count = self.would_count(list, disks);
        let mut apart_by = |place: fn(&Disk) -> &str, is_choosy: bool| {
            list.draw(self.bank, rng, |disk| {
                disks.iter().all(|other| place(other) != place(disk))
                    && !(is_choosy && (list.is_scarce(&disk.domain) || list.is_shunned(disk.id)))
                    && suits(disk)
                    && would_count(disk)
            })
        };
        let need = self.need(list, disks);
        match apart_by(|disk| &disk.domain, false) {
            None if need.domains < need.copies => apart_by(Disk::machine, true)
                .or_else(|| apart_by(Disk::machine, false))
                .or_else(|| apart_by(|disk| &disk.address, false)),
            found => found,
        }
    }

    /// Tells whether a copy on some disk would make a table safer than it is on these `disks`.
    pub fn would_count(self, list: &DiskList, disks: &[&Disk]) -> impl Fn(&Disk) -> bool {
        let (need, lacks_a_machine) = (self.need(list, disks), self.lacks_a_machine(list, disks));
        move |disk| {
            need.gains(disks.iter().copied(), disk)
                || lacks_a_machine && disks.iter().all(|it| it.machine() != disk.machine())
        }
    }

    /// Whether a table is as safe on these `disks` as all those that stay could make it.
    pub fn is_served_by(self, list: &DiskList, disks: &[&Disk]) -> bool {
        let (need, staying) = (self.need(list, &[]), list.staying());
        let room: usize = staying.values().take(need.copies).sum();
        let best = room.min(staying.len() + need.copies - need.domains);
        need.count(disks.iter().copied()) >= best.clamp(1, need.copies)
            && !self.lacks_a_machine(list, disks)
    }
}
