//! What a worker has learned of its bank and of the cluster from its commits.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::message::Idleness;

use crate::tuning::{TERMS, TRIPS};

/// How long commits take, and what their receipts have said.
pub struct BankStats {
    committed_at: Time,
    /// How far apart the bank wants this worker's commits to be, on average.
    pub(crate) interval: Duration,
    /// How long a commit has lately taken until its receipt, and the least that one ever took.
    pub(crate) round: Duration,
    least_round: Option<Duration>,
    /// How many slots had no task when the bank last said.
    pub(crate) idle: Idleness,
}

impl Default for BankStats {
    fn default() -> Self {
        BankStats {
            committed_at: Time::ZERO,
            interval: Duration::ZERO,
            round: Duration::from_millis(2),
            least_round: None,
            idle: Idleness { cluster: 100, bank: 100 },
        }
    }
}

impl BankStats {
    /// A commit has been sent.
    pub fn record_commit(&mut self, now: Time) {
        self.committed_at = now;
    }

    /// When the last one was.
    pub fn committed_at(&self) -> Time {
        self.committed_at
    }

    /// Its receipt has come.
    pub fn record_receipt(&mut self, interval: Duration, now: Time) {
        self.interval = interval;
        let round = now.saturating_sub(self.committed_at).min(TERMS.1);
        self.round = (7 * self.round + round) / 8;
        self.least_round = Some(self.least_round.map_or(round, |least| least.min(round)));
    }

    /// The bank has said how busy the cluster is.
    pub fn record_idle(&mut self, idle: Idleness) {
        self.idle = idle;
    }

    /// A guess at how long a task takes to reach another worker through the banks.
    pub fn detour(&self) -> Duration {
        self.interval + 3 * self.round
    }

    /// A guess at a trip to another worker. A commit takes four trips, and a sync.
    pub fn trip(&self) -> Duration {
        (self.least_round.unwrap_or_default() / 8).clamp(TRIPS.0, TRIPS.1)
    }
}
