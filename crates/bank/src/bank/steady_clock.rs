//! A bank's own time, which never jumps.
//!
//! One leader's clock is steady, but the next one's may be hours off. That would end every task's tries at once,
//! or have it pause for hours. So only the time between two entries of the same leader counts.

use serde::{Deserialize, Serialize};

use super::events::Events;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SteadyClock {
    now_ms: u64,
    /// What the present leader's clock last said.
    unix_ms: Option<u64>,
    /// How far that leader's wall clock is ahead of it.
    #[serde(default)]
    ahead_ms: i64,
}

impl SteadyClock {
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    pub(crate) fn advance_to(&mut self, unix_ms: u64) {
        self.now_ms += self.unix_ms.replace(unix_ms).map_or(0, |last| unix_ms.saturating_sub(last));
    }

    pub(crate) fn change_leader(&mut self) {
        (self.unix_ms, self.ahead_ms) = (None, 0);
    }

    pub(crate) fn set(&mut self, ahead_ms: i64) {
        self.ahead_ms = ahead_ms;
    }

    /// The leader's wall clock, by which deadlines go. It jumps when it is set.
    pub(crate) fn wall_ms(&self, events: &Events) -> u64 {
        events.unix_ms.saturating_add_signed(self.ahead_ms)
    }
}
