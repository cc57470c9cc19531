//! A replica whose links answer may still be of no use: heartbeats wait for neither its state
//! machine nor its disk. No safety rests on any of this.

use std::time::Duration;

use super::Consensus;
use crate::wire::{Fitness, Presence};

/// How long a disk may stand still before its replica is behind. A leader cannot apply what it has
/// not saved, so it had better leave the bank to its followers.
pub const DISK_PATIENCE: Duration = Duration::from_millis(2500);
/// After this long, the others are to name it as missing, and to give its seat to a spare.
const HUNG_AFTER: Duration = Duration::from_secs(10);
/// In bytes a second.
const SLOWEST_DISK: usize = 2_000_000;

impl Consensus {
    /// Says whether the state machine is seconds behind its outputs, as when it replays the log or
    /// is stuck. While it is, this replica is not healthy, and leads only if no other can.
    pub fn set_behind(&mut self, is_behind: bool) {
        if std::mem::replace(&mut self.is_behind, is_behind) != is_behind {
            (self.is_dirty, self.is_stirred) = (true, true);
        }
    }

    pub(super) fn fitness(&self) -> Fitness {
        // A learner may take long to save its first snapshot. If that cost it its turn, it would need another.
        let saving = if self.is_voter() { 0 } else { self.snapshots.bytes() / SLOWEST_DISK };
        let patience = self.disk.patience(HUNG_AFTER) + Duration::from_secs(saving as u64);
        if self.disk_stands_still_for(patience) {
            Fitness::Hung
        } else if self.is_behind || self.disk_stands_still_for(DISK_PATIENCE) {
            Fitness::Behind
        } else {
            Fitness::Fit
        }
    }

    pub(super) fn disk_stands_still_for(&self, time: Duration) -> bool {
        !self.disk.is_idle() && self.clock.now >= self.disk.moved_at + time
    }

    /// Whether another replica should stand for election in the place of this one.
    pub(super) fn has_fitter_rival(&self) -> bool {
        self.is_behind && self.peers.present().any(|it| it.is_electable && it.is_fit())
    }
}

impl Presence {
    pub(super) fn is_fit(&self) -> bool {
        self.fitness == Fitness::Fit
    }
}
