//! The one test of whether a table is saved: on enough live disks, in enough failure domains.
//!
//! Only a table's home knows which disks are live, so only it can tell. A table gets its digest in no other way,
//! and puts, escrows, flushes and results all wait for that. A copy is given up only on the same evidence.

use allback_protocol::tables::{Condition, Disk, DiskId};
use serde::{Deserialize, Serialize};

use crate::disk_list::DiskList;
use crate::placement::Placement;

/// Shows that a table's copies have passed the test. Nothing but the test makes one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved(Vec<DiskId>);

/// Why a put's copies have not passed.
pub(crate) enum Lack<'a> {
    /// They may yet, without another copy: home has not heard from all of their workers.
    Word,
    /// Only these count, and they are too few.
    Copies(Vec<&'a Disk>),
}

impl Saved {
    /// Tests the copies on `disks` for a put.
    ///
    /// A leaving disk counts, since it stays until its copy is replaced. So does one at a bank that is away, of which
    /// only the putter can know that it is live.
    pub(crate) fn for_put<'a>(
        disks: &[DiskId],
        placement: Placement,
        list: &'a DiskList,
    ) -> Result<Saved, Lack<'a>> {
        let (mut live, mut silent) = (Vec::new(), Vec::new());
        for (worker, disk) in disks.iter().filter_map(|&disk| list.by_disk(disk)) {
            match list.condition(*worker) {
                _ if live.contains(&disk) || silent.contains(&disk) => {}
                Condition::GivenUp | Condition::ReadOnly => {}
                Condition::Sound => live.push(disk),
                _ if list.is_away(disk.id) => live.push(disk),
                Condition::Silent => silent.push(disk),
                Condition::HungUp => {}
            }
        }
        if let Some(saved) = Saved::test(&live, placement, list) {
            return Ok(saved);
        }
        // A silent worker is soon heard or fenced. If it is only busy, another copy would add to that.
        silent.extend(&live);
        let may_pass = !placement.is_informed || Saved::test(&silent, placement, list).is_some();
        Err(if may_pass { Lack::Word } else { Lack::Copies(live) })
    }

    /// Tests whether the copies on `disks` let any other go. Only [reliable](DiskList::reliable_among) ones count.
    pub(crate) fn to_last(
        disks: &[DiskId],
        placement: Placement,
        list: &DiskList,
    ) -> Option<Saved> {
        Saved::test(&list.reliable_among(disks), placement, list)
    }

    /// The same for a copy that could as well stay. It does so unless the others are as safe without it.
    pub(crate) fn to_spare(
        disks: &[DiskId],
        placement: Placement,
        list: &DiskList,
    ) -> Option<Saved> {
        let is_spread = !placement.lacks_a_machine(list, &list.reliable_among(disks));
        Saved::to_last(disks, placement, list).filter(|_| placement.is_informed && is_spread)
    }

    /// The disks that counted.
    pub fn disks(&self) -> &[DiskId] {
        &self.0
    }

    fn test(live: &[&Disk], placement: Placement, list: &DiskList) -> Option<Saved> {
        let need = placement.need_of_put(list, live);
        let is_met = need.count(live.iter().copied()) >= need.copies;
        is_met.then(|| Saved(live.iter().map(|disk| disk.id).collect()))
    }
}
