//! How much of the bank's time a graph may spend on finding out what is no longer wanted, or has risen.
//!
//! Each withdrawn wait may call for a walk through the whole graph, and so may each better one. Without a
//! limit, a job's time would grow with the square of its size. The time is that of the log, so every replica
//! comes to the same.

use serde::{Deserialize, Serialize};

/// In so many milliseconds a graph earns a step for each unit of work that one entry may do. That is
/// about a fifth of a core.
const MS_PER_ENTRY: i64 = 10;
/// It can save up for so long, which is more than most graphs ever need at once.
const MOST_SAVED_MS: i64 = 300;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Allowance {
    steps_per_ms: i64,
    /// What was begun is finished, so this may be a debt.
    steps: i64,
    unix_ms: u64,
}

impl Allowance {
    pub fn new(units_per_entry: usize) -> Allowance {
        let steps_per_ms = units_per_entry as i64 / MS_PER_ENTRY;
        Allowance { steps_per_ms, steps: steps_per_ms * MOST_SAVED_MS, unix_ms: 0 }
    }

    pub fn is_spent(&self) -> bool {
        self.steps <= 0
    }

    pub fn spend_step(&mut self) {
        self.steps -= 1;
    }

    /// The time since the last call earns steps only if it `counts`. A new leader's clock may be behind.
    pub fn note_time(&mut self, unix_ms: u64, counts: bool) {
        let passed = unix_ms.saturating_sub(std::mem::replace(&mut self.unix_ms, unix_ms));
        let earned = self.steps_per_ms.saturating_mul(if counts { passed as i64 } else { 0 });
        self.steps = self.steps.saturating_add(earned).min(self.steps_per_ms * MOST_SAVED_MS);
    }
}
