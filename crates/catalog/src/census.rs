//! How many tables may be short of copies, between two looks at them all.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::WorkerId;
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId, Redundancy};

use crate::disk_list::DiskList;
use crate::placement::Placement;

/// More than a cluster has. But a record may name any disks, since a client is believed about its own tables.
const MAX_LOST_DISKS: usize = 16 << 10;
/// For so long a domain that has gone is taken to be restarting, and tables without a copy there are short.
const DOMAIN_MEMORY: Time = Time::from_secs(600);

/// What a table must have so as not to be short: the most domains that the cluster has lately had, and until when.
#[derive(Default)]
pub(crate) struct Standard(usize, Time);

impl Standard {
    pub fn watch(&mut self, placement: Placement, list: &DiskList, now: Time) {
        let domains = placement.need(list, &[]).domains;
        if placement.is_informed && (domains >= self.0 || now >= self.1) {
            *self = Standard(domains, now + DOMAIN_MEMORY);
        }
    }

    pub fn need(&self, placement: Placement, list: &DiskList) -> Redundancy {
        let need = placement.need(list, &[]);
        Redundancy { domains: need.domains.max(self.0), ..need }
    }
}

/// What a sweep has counted. With millions of tables the next is a minute away, and operators go by a
/// zero to stop the next worker.
#[derive(Default)]
pub(crate) struct Census {
    /// How many tables were short.
    pub short: u64,
    /// How many of those had no copy at all.
    pub lost: u64,
    /// The disks that those were on, unless they are written off.
    pub lost_disks: BTreeSet<DiskId>,
    /// How many of the others have a copy with each worker. Its disk may come back with another, and without those.
    relying: BTreeMap<WorkerId, u64>,
    /// How many of the others were in so many domains. They are short as soon as the cluster has more.
    spreads: BTreeMap<usize, u64>,
    /// How many removed banks' tables were there when the sweep began. It may have missed those of later ones.
    pub banks_inherited: usize,
}

impl Census {
    /// One that has looked at none of so many `tables`.
    pub fn of_unseen(tables: u64) -> Census {
        Census { short: tables, ..Census::default() }
    }

    /// Counts a saved table that has copies on these `disks`. Says whether it is short.
    pub fn count(&mut self, need: Redundancy, disks: &[&Disk]) -> bool {
        let is_short = need.count(disks.iter().copied()) < need.copies;
        let domains = Redundancy::full(need.copies).count(disks.iter().copied());
        *if is_short { &mut self.short } else { self.spreads.entry(domains).or_default() } += 1;
        is_short
    }

    /// Notes that a table without a copy waits for these `disks`.
    pub fn miss(&mut self, disks: impl Iterator<Item = DiskId>) {
        let room = MAX_LOST_DISKS - self.lost_disks.len();
        self.lost_disks.extend(disks.take(room));
    }

    /// Notes that one more table counts on the disk of `worker`.
    pub fn rely_on(&mut self, worker: WorkerId) {
        *self.relying.entry(worker).or_default() += 1;
    }

    /// Those that were short, and those that have lost a copy since, or `need` more domains now.
    pub fn at_most(&self, need: Redundancy, disk_list: &DiskList) -> u64 {
        let gone = self.relying.iter().filter(|(worker, _)| !disk_list.keeps_its_disk(**worker));
        let narrow = self.spreads.range(..need.domains).map(|(_, tables)| tables);
        self.short + gone.map(|(_, tables)| tables).chain(narrow).sum::<u64>()
    }
}
