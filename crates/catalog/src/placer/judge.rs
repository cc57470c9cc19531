//! Whether a table can do without disks that are about to go.
//!
//! A worker's exit code 0 and the success of `drain --wait` both let an operator wipe a disk, so both go by this alone.

use std::collections::BTreeSet;

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId, Redundancy};

use super::Placer;
use crate::Record;
use crate::disk_list::DiskList;
use crate::samples::Recency;

/// Disks that are about to go.
pub(super) struct Parting<'a> {
    /// Neither these count, nor any disk whose worker is leaving, down or unwell.
    pub disks: &'a BTreeSet<DiskId>,
    /// A copy that stays must have been written or read whole since then.
    pub noticed: Time,
    /// When the disks that stay must have shown that they work.
    pub sampled: Recency,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Finding {
    /// The table has fewer copies than the disks that stay could give it.
    Short,
    /// It has as many as they can, but more disks may be about to join.
    TooEarly,
    /// It has its copies, but on a disk that has yet to answer for a [sample](crate::samples).
    Unsampled,
    /// Its copies have yet to be [read whole](crate::proofs).
    Unproven,
    /// It can do without them.
    Safe,
}

/// Whether disks may be about to join, since some have just come or begun to go. When a fleet is replaced, the old
/// workers must not leave just before their successors come, or as soon as the first has a copy of everything.
#[derive(Default)]
pub(super) struct Growth {
    disks: usize,
    until: Option<Time>,
}

const MORE_MAY_JOIN: Time = Time::from_secs(2);

impl Growth {
    pub fn watch(&mut self, list: &DiskList, now: Time) {
        let disks = list.staying().values().sum();
        if disks != std::mem::replace(&mut self.disks, disks) {
            self.until = Some(now + MORE_MAY_JOIN);
        }
        self.until.take_if(|until| now >= *until);
    }
}

impl Placer {
    /// Also asks for the evidence that is missing, so judge the table again later.
    pub(super) fn judge(
        &mut self,
        table: TableId,
        record: &Record,
        parting: &Parting,
        now: Time,
    ) -> Finding {
        let Placer { samples, proofs, disk_list: list, placement, growth, .. } = self;
        let full = Redundancy::full(placement.copies);
        let may_do_with_less = placement.is_informed && growth.until.is_none();
        let suffice = |disks: &[&Disk]| {
            full.count(disks.iter().copied()) >= full.copies
                || may_do_with_less && placement.is_served_by(list, disks)
        };
        let owner = |disk: &Disk| list.by_disk(disk.id).expect("it stays").0;
        let mut keepers = list.reliable_among(&record.disks);
        keepers.retain(|disk| !parting.disks.contains(&disk.id));
        if !suffice(&keepers) {
            let is_served = placement.is_served_by(list, &keepers);
            return if is_served { Finding::TooEarly } else { Finding::Short };
        }
        let mut are_sound = |disks: &[&Disk]| {
            let owners = disks.iter().map(|disk| owner(disk)).collect();
            proofs.suffice(table, owners, placement.copies, parting.noticed)
        };
        // So that the copies are read while the samples are.
        are_sound(&keepers);
        keepers.retain(|disk| samples.has_worked(owner(disk), table, parting.sampled, now));
        match suffice(&keepers) {
            false => Finding::Unsampled,
            true if are_sound(&keepers) => Finding::Safe,
            true => Finding::Unproven,
        }
    }
}
