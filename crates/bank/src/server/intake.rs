//! Lets workers join only as fast as the leader keeps up. The others wait on the links that they have.
//!
//! Each join is work for every replica, and is news for every other worker. Thousands at once would have
//! the leader neglect those that it has.

use std::time::Duration;

use allback_protocol::message::Profile;

use super::TICK;

/// So many may join at once.
const BURST: u32 = 256;
/// So many more may for each tick that comes on time.
const PER_TICK: u32 = 32;
/// A leader that is always late must still let in the worker that a job waits for.
const PER_LATE_TICK: u32 = 1;

#[derive(Default)]
pub(super) struct Intake {
    /// How much of the burst is used up.
    spent: u32,
}

impl Intake {
    pub fn handle_tick(&mut self, listened: Duration) {
        let more = if listened < 2 * TICK { PER_TICK } else { PER_LATE_TICK };
        self.spent = self.spent.saturating_sub(more);
    }

    /// A client costs next to nothing, and may be an operator who has come to help.
    pub fn has_room_for(&self, profile: &Profile) -> bool {
        self.spent < BURST || profile.is_client()
    }

    pub fn count(&mut self, profile: &Profile) {
        self.spent += u32::from(!profile.is_client());
    }
}
