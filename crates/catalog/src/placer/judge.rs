//! Whether a table can do without disks that are about to go.
//!
//! A worker's exit code 0 and the success of `drain --wait` both let an operator wipe a disk, so both go by this alone.
//! The table must be [saved](Saved) without them. Only a cluster that shrinks to fewer disks than copies does with less,
//! and never with one failure domain.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::TableId;
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId};

use super::Placer;
use crate::disk_list::DiskList;
use crate::samples::Recency;
use crate::{Record, Saved};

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
    /// The table has fewer copies than the disks that stay could give it, or has them in one domain.
    Short,
    /// It has as many as they can, but more disks may be about to join or to come back.
    TooEarly,
    /// It has its copies, but on a disk that has yet to answer for a [sample](crate::samples).
    Unsampled,
    /// Its copies have yet to be [read whole](crate::proofs).
    Unproven,
    /// It can do without them.
    Safe,
}

/// The disks that do not stay now, but soon may. A table is not left with less than those could give it.
#[derive(Default)]
pub(super) struct Growth {
    disks: usize,
    /// Some have just come or begun to go. When a fleet is replaced, the old workers must not leave just before
    /// their successors come, or as soon as the first has a copy of everything.
    until: Option<Time>,
    /// The domain of each disk that has fallen out of touch without notice, and until when it is expected back.
    absent: BTreeMap<DiskId, (String, Time)>,
}

const MORE_MAY_JOIN: Time = Time::from_secs(2);
/// Enough for a restart. It is less than a worker's default time to leave, since a dead machine never comes back.
const MAY_COME_BACK: Time = Time::from_secs(20);

impl Growth {
    pub fn watch(&mut self, list: &DiskList, now: Time) {
        let disks = list.staying().values().sum();
        if disks != std::mem::replace(&mut self.disks, disks) {
            self.until = Some(now + MORE_MAY_JOIN);
        }
        self.until.take_if(|until| now >= *until);
    }

    /// Call it at each timeout.
    pub fn watch_absences(&mut self, list: &DiskList, now: Time) {
        self.absent.retain(|&disk, (_, until)| now < *until && !list.contains(disk));
        let absent =
            list.out_of_touch().map(|it| (it.id, (it.domain.clone(), now + MAY_COME_BACK)));
        self.absent.extend(absent);
    }

    /// Whether a table with these `disks` lacks a copy or a domain that an absent disk could give it.
    fn awaits_a_return(&self, disks: &[&Disk], copies: usize) -> bool {
        let domains = domains_of(disks);
        let would_add =
            |(domain, _): &(String, _)| disks.len() < copies || !domains.contains(&**domain);
        domains.len() < copies && self.absent.values().any(would_add)
    }
}

fn domains_of<'a>(disks: &[&'a Disk]) -> BTreeSet<&'a str> {
    disks.iter().map(|disk| disk.domain.as_str()).collect()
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
        let is_saved = |disks: &[&Disk]| {
            let ids = Vec::from_iter(disks.iter().map(|disk| disk.id));
            Saved::to_last(&ids, *placement, list).is_some()
        };
        let is_served = |disks: &[&Disk]| {
            domains_of(disks).len() >= placement.copies.min(2)
                && placement.is_served_by(list, disks)
        };
        // A new leader knows nothing of the disks at a bank that is away.
        let may_do_with_less =
            placement.is_informed && growth.until.is_none() && !list.lacks_a_list();
        let suffice = |disks: &[&Disk]| {
            (is_saved(disks) || may_do_with_less && is_served(disks))
                && !growth.awaits_a_return(disks, placement.copies)
        };
        let owner = |disk: &Disk| list.by_disk(disk.id).expect("it stays").0;
        let mut keepers = list.reliable_among(&record.disks);
        keepers.retain(|disk| !parting.disks.contains(&disk.id));
        if !suffice(&keepers) {
            return if is_served(&keepers) { Finding::TooEarly } else { Finding::Short };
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
