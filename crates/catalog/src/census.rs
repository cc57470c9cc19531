//! How many tables may be short of copies, between two looks at them all.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::WorkerId;
use allback_protocol::tables::DiskId;

use crate::disk_list::DiskList;

/// More than a cluster has. But a record may name any disks, since a client is believed about its own tables.
const MAX_LOST_DISKS: usize = 16 << 10;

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
    /// How many removed banks' tables were there when the sweep began. It may have missed those of later ones.
    pub banks_inherited: usize,
}

impl Census {
    /// One that has looked at none of so many `tables`.
    pub fn of_unseen(tables: u64) -> Census {
        Census { short: tables, ..Census::default() }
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

    /// Those that were short, and those that have lost a copy since.
    pub fn at_most(&self, disk_list: &DiskList) -> u64 {
        let gone = self.relying.iter().filter(|(worker, _)| !disk_list.keeps_its_disk(**worker));
        self.short + gone.map(|(_, tables)| tables).sum::<u64>()
    }
}
