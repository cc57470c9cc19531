//! Which copies are known to be sound, while a disk is about to go.
//!
//! A [sample](crate::samples) shows that a disk works, but any of its copies may be damaged where nobody has read.
//! A copy is **proven** once all of it has been written or read since the other disk's leaving was first heard of.
//! A hand-over proves the copies that it makes, so usually none has to be read.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::tables::DiskId;
use allback_protocol::{TableId, WorkerId};

#[derive(Default)]
pub(crate) struct Proofs {
    going: BTreeMap<DiskId, Going>,
    tables: BTreeMap<TableId, Proof>,
    /// The questions that leave at the next timeout.
    wanted: BTreeMap<WorkerId, Vec<TableId>>,
    now: Time,
}

/// When it was first and last asked whether a disk may go.
struct Going {
    since: Time,
    asked: Time,
}

#[derive(Default)]
struct Proof {
    asked: Option<Time>,
    /// By worker and not by disk, since anything may happen to a disk between two workers.
    sound: Vec<(WorkerId, Time)>,
}

const REPEAT: Time = Time::from_millis(900);
/// Workers and operators ask at least once a second. Whoever asks after this long begins anew.
const MEMORY: Time = Time::from_secs(10);

impl Proofs {
    /// Notes that `disk` is to go, and says since when.
    pub fn note_going(&mut self, disk: DiskId, now: Time) -> Time {
        self.now = now;
        let going = self.going.entry(disk).or_insert(Going { since: now, asked: now });
        going.asked = now;
        going.since
    }

    /// Notes that `worker` has just written or read all of its copy. Says whether anybody may be waiting for that.
    pub fn note_sound(&mut self, table: TableId, worker: WorkerId) -> bool {
        if self.going.is_empty() {
            return false;
        }
        let sound = &mut self.tables.entry(table).or_default().sound;
        sound.retain(|&(other, _)| other != worker);
        sound.push((worker, self.now));
        true
    }

    /// Whether the copies of these `keepers` have been proven `since` then. If not, they are asked to read them.
    ///
    /// One will do, since the others can be made anew from it. But if the table is left with fewer than its
    /// `copies`, it has none to spare, and all must be.
    pub fn suffice(
        &mut self,
        table: TableId,
        mut keepers: Vec<WorkerId>,
        copies: usize,
        since: Time,
    ) -> bool {
        let (proof, all) = (self.tables.entry(table).or_default(), keepers.len());
        keepers.retain(|&it| !proof.sound.iter().any(|&(worker, at)| worker == it && at >= since));
        let suffice = keepers.is_empty() || all >= copies && keepers.len() < all;
        if !suffice && proof.asked.is_none_or(|at| at < since || self.now >= at + REPEAT) {
            proof.asked = Some(self.now);
            keepers.into_iter().for_each(|it| self.wanted.entry(it).or_default().push(table));
        }
        suffice
    }

    /// Call it at each timeout.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.going.retain(|_, going| now < going.asked + MEMORY);
        if self.going.is_empty() {
            self.tables.clear();
        }
    }

    /// The copies that each worker is to read.
    pub fn take_wanted(&mut self) -> BTreeMap<WorkerId, Vec<TableId>> {
        std::mem::take(&mut self.wanted)
    }

    pub fn forget(&mut self, table: TableId) {
        self.tables.remove(&table);
    }
}
