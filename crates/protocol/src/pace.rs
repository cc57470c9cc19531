//! At once when it is rare, in larger and rarer batches when it is not.

use std::time::Duration;

use crate::link::Time;

/// Lets something happen once per interval on average, and sooner after a quiet spell.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    ready_at: Time,
}

impl Pace {
    /// When it may happen next.
    pub fn ready_at(&self) -> Time {
        self.ready_at
    }

    /// Notes that it happened and used up `interval`, with at most `savings` of quiet time saved up.
    pub fn spend(&mut self, interval: Duration, savings: Duration, now: Time) {
        self.ready_at = self.ready_at.max(now.saturating_sub(savings)) + interval;
    }
}
