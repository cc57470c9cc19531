//! Decides when to give up on tasks that have outgrown every worker.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::size::Class;

use super::proposals::Proposals;
use crate::Bank;
use crate::command::Command;

/// A larger worker may only be restarting, or its bank may have yet to tell of it.
const PATIENCE: Duration = Duration::from_secs(2);

/// Since when each class has been without a worker.
#[derive(Default)]
pub(super) struct Outgrown(BTreeMap<Class, Time>);

impl Outgrown {
    /// Call it once a tick.
    pub fn tend(&mut self, bank: &Bank, proposals: &mut Proposals, now: Time) {
        let since = |class| (class, self.0.get(&class).copied().unwrap_or(now));
        self.0 = bank.outgrown().map(since).collect();
        for (&class, _) in self.0.iter().filter(|(_, since)| now >= **since + PATIENCE) {
            proposals.push(&Command::FailOutgrown(class));
        }
    }
}
