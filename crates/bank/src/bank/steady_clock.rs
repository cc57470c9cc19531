//! A bank's own time, which never jumps.
//!
//! One leader's clock is steady, but the next one's may be hours off. That would end every task's tries at once,
//! or have it pause for hours. So only the time between two entries of the same leader counts.

use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SteadyClock {
    now_ms: u64,
    /// What the present leader's clock last said.
    unix_ms: Option<u64>,
}

impl SteadyClock {
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    pub(super) fn advance_to(&mut self, unix_ms: u64) {
        self.now_ms += self.unix_ms.replace(unix_ms).map_or(0, |last| unix_ms.saturating_sub(last));
    }

    pub(super) fn change_leader(&mut self) {
        self.unix_ms = None;
    }
}
