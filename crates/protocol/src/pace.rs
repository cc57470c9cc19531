//! At once when it is rare, in larger and rarer batches when it is not.

use std::time::Duration;

use crate::link::Time;

/// Lets something happen once per interval on average, and sooner after a quiet spell.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How much unused time may be saved up.
    savings: Duration,
    ready_at: Time,
}

impl Pace {
    /// A pace that saves up at most `savings` of quiet time.
    pub const fn new(savings: Duration) -> Self {
        Pace { savings, ready_at: Time::ZERO }
    }

    /// When it may happen next.
    pub fn ready_at(&self) -> Time {
        self.ready_at
    }

    /// Notes that it happened, and used up `interval`.
    pub fn spend(&mut self, interval: Duration, now: Time) {
        self.ready_at = self.ready_at.max(now.saturating_sub(self.savings)) + interval;
    }
}
