//! Decides when to give up on tasks that have outgrown every worker.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::size::Class;

use super::proposals::Proposals;
use allback_bank::Bank;
use allback_bank::Command;

/// A larger worker may only be restarting, or its bank may have yet to tell of it.
const PATIENCE: Duration = Duration::from_secs(2);
/// If the cluster or a resumed job has once had a worker that large, it may well come back.
const PATIENCE_FOR_A_RETURN: Duration = Duration::from_secs(600);

/// Since when each class has been without a worker.
#[derive(Default)]
pub(crate) struct Outgrown(BTreeMap<Class, Time>);

impl Outgrown {
    /// Call it once a tick.
    pub fn tend(&mut self, bank: &Bank, proposals: &mut Proposals, now: Time) {
        let since = |class| (class, self.0.get(&class).copied().unwrap_or(now));
        self.0 = bank.queues().outgrown().map(since).collect();
        for (&class, &since) in &self.0 {
            let is_overdue = now >= since + PATIENCE_FOR_A_RETURN;
            if now >= since + PATIENCE
                && !bank
                    .queues()
                    .hopeless_jobs(class, is_overdue, bank.parts(), bank.jobs())
                    .is_empty()
            {
                proposals.push(&Command::FailOutgrown { class, is_overdue });
            }
        }
    }
}
