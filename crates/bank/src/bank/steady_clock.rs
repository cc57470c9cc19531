//! A bank's own time, which never jumps.
//!
//! One leader's clock is steady, but the next one's may be hours off. That would end every task's tries at once,
//! or have it pause for hours. So only the time between two entries of the same leader counts.

use allback_sched::tuning::SPANS_MS;
use serde::{Deserialize, Serialize};

use super::Bank;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SteadyClock {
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

    pub(super) fn advance_to(&mut self, unix_ms: u64) {
        self.now_ms += self.unix_ms.replace(unix_ms).map_or(0, |last| unix_ms.saturating_sub(last));
    }

    pub(super) fn change_leader(&mut self) {
        (self.unix_ms, self.ahead_ms) = (None, 0);
    }

    pub(super) fn set(&mut self, ahead_ms: i64) {
        self.ahead_ms = ahead_ms;
    }
}

impl Bank {
    /// The leader's wall clock, by which deadlines go. It jumps when it is set.
    pub(super) fn wall_ms(&self) -> u64 {
        self.events.unix_ms.saturating_add_signed(self.clock.ahead_ms)
    }

    /// In how many milliseconds the bank needs an entry, to end a pause or a spell.
    pub(crate) fn wakes_in_ms(&self) -> Option<u64> {
        let now_ms = self.clock.now_ms();
        let ends = self.queues.set_aside.due_at().into_iter().chain(self.standings.review_at());
        let ends = ends.chain(self.queues.sticky.due_at_ms());
        let ends = ends.chain(self.suspensions.due_at(now_ms));
        let ends = ends.chain(self.loads.first_due().map(|(at_ms, _)| at_ms));
        let ends = ends.chain(self.loads.first_hold_ends());
        // The time since the last entry goes with its leader, and a job of long tasks would pass for new.
        let young = self.jobs.least_age_ms(now_ms).filter(|&age_ms| age_ms < 2 * SPANS_MS.1);
        let tick = young.map(|age_ms| (age_ms / 64).max(250));
        ends.map(|at| at.saturating_sub(now_ms))
            .chain(tick)
            .chain(super::settings::wakes_in_ms(self))
            .min()
    }
}
