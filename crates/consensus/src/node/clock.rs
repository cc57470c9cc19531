//! A replica's own time.

use std::time::Duration;

use allback_protocol::link::Time;

/// The time between heartbeats.
pub const TICK: Duration = Duration::from_millis(100);

/// Counts only the time for which the replica was running, so that after a pause, or on a starved
/// machine, it does not blame the others for its own deafness.
pub struct Clock {
    pub now: Time,
    pub outside: Time,
    pub tick_at: Time,
}

impl Clock {
    pub fn advance(&mut self, outside: Time) {
        self.now += outside.saturating_sub(self.outside).min(TICK * 3 / 2);
        self.outside = self.outside.max(outside);
    }
}
