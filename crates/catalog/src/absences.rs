//! How long to wait for disks whose workers are gone.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::link::Time;
use allback_protocol::tables::DiskId;

use crate::disk_list::{DiskList, Turnover};

/// The disks without a live worker, and how much is left of each one's grace.
#[derive(Default)]
pub(crate) struct Absences {
    disks: BTreeMap<DiskId, Absence>,
    /// The absent disks that no record has named in this sweep so far.
    unnamed: BTreeSet<DiskId>,
    /// The last new disk of each failure domain that got one lately, and when.
    newcomers: BTreeMap<String, (DiskId, Time)>,
    counted_until: Time,
}

#[derive(Default)]
struct Absence {
    /// It stops growing at the grace.
    waited: Time,
    /// Known only if the disk left in this term.
    domain: Option<String>,
}

/// Most absent disks are back after a restart. Copying all that they hold would be wasted.
const GRACE: Time = Time::from_secs(10);
/// Tables of up to this size get none. A needless copy of one costs milliseconds, and each second of waiting is one in
/// which its other disks may go.
const SMALL_BYTES: u64 = 8 << 20;
/// A replacement may join this long before the worker that it replaces is fenced.
const HEAD_START: Time = Time::from_secs(5);
/// Records may name any disks, since a client is believed about its own tables. Once so many are absent, a
/// record adds none. That is more than a cluster has, and keeps the bequest small enough for an entry.
const MAX_ABSENCES: usize = 16 << 10;

impl Absences {
    /// Carries on the graces that an earlier leader had begun.
    pub fn inherit(&mut self, absences: &[(DiskId, Time)], disk_list: &DiskList, now: Time) {
        let absent = absences.iter().filter(|&&(disk, _)| disk_list.by_disk(disk).is_none());
        self.disks.extend(absent.map(|&(disk, waited)| (disk, Absence { waited, domain: None })));
        self.counted_until = now;
    }

    /// What the next leader should inherit. It stops changing once every grace is over.
    pub fn bequest(&self) -> Vec<(DiskId, Time)> {
        self.disks.iter().map(|(&disk, absence)| (disk, absence.waited)).collect()
    }

    /// Counts the time that has passed, and says whether a grace has ended.
    pub fn advance(&mut self, now: Time) -> bool {
        let passed = now.saturating_sub(std::mem::replace(&mut self.counted_until, now));
        self.newcomers.retain(|_, (_, since)| now < *since + HEAD_START);
        let mut has_ended = false;
        for (&disk, absence) in self.disks.iter_mut().filter(|(_, it)| it.waited < GRACE) {
            // A new disk in the place of an old one shows that the old one is not coming back.
            let newcomer = absence.domain.as_ref().and_then(|domain| self.newcomers.get(domain));
            let is_replaced = newcomer.is_some_and(|&(newcomer, _)| newcomer != disk);
            absence.waited = if is_replaced { GRACE } else { GRACE.min(absence.waited + passed) };
            has_ended |= absence.waited == GRACE;
        }
        has_ended
    }

    pub fn handle_turnover(&mut self, turnover: Turnover, now: Time) {
        match turnover {
            Turnover::Left { disk, had_notice } => {
                self.unnamed.remove(&disk.id);
                let waited = if had_notice { GRACE } else { Time::ZERO };
                self.disks.insert(disk.id, Absence { waited, domain: Some(disk.domain) });
            }
            Turnover::Listed(disk) => drop(self.disks.remove(&disk)),
            Turnover::Came(disk) => {
                if self.disks.remove(&disk.id).is_none() {
                    self.newcomers.insert(disk.domain, (disk.id, now));
                }
            }
        }
    }

    /// Whether an absent disk, which the record of a table of so many `bytes` names, is still within its grace.
    pub fn is_expected_back(&mut self, disk: DiskId, bytes: u64) -> bool {
        self.unnamed.remove(&disk);
        let has_room = self.disks.len() < MAX_ABSENCES || self.disks.contains_key(&disk);
        has_room && self.disks.entry(disk).or_default().waited < GRACE && bytes > SMALL_BYTES
    }

    /// Forgets the disks that a whole sweep of the catalog had no use for.
    pub fn end_sweep(&mut self) {
        // Within its grace a disk is kept even so, or its return would look like a replacement.
        let unnamed = &self.unnamed;
        self.disks.retain(|disk, absence| absence.waited < GRACE || !unnamed.contains(disk));
        self.unnamed = self.disks.keys().copied().collect();
    }

    pub fn len(&self) -> usize {
        self.disks.len()
    }
}

#[test]
fn records_of_made_up_disks_leave_a_bequest_that_fits_in_an_entry() {
    let mut absences = Absences::default();
    assert!(absences.is_expected_back(DiskId(0), u64::MAX));
    (1..100_000).for_each(|disk| _ = absences.is_expected_back(DiskId(disk), u64::MAX));
    assert!(allback_protocol::codec::encode(&absences.bequest()).len() < 256 << 10);
    assert!(absences.is_expected_back(DiskId(0), u64::MAX));
}
