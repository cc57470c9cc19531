//! Holds the frontier against the leader's limits, and against the room on every replica's disk.

use super::proposals::Proposals;
use super::{ServerState, Settings};
use crate::command::{Command, Shortage};

#[derive(Default)]
pub(super) struct FrontierWatch {
    /// The least that the state has had on disk since some replica was found short of room.
    least_blob_bytes: Option<u64>,
}

impl FrontierWatch {
    /// The work of each tick.
    pub fn tend(&mut self, state: &ServerState, proposals: &mut Proposals) {
        let Settings { frontier_mb, frontier_disk_mb, spill_above, .. } = state.config.settings;
        let bank = &state.bank;
        if bank.queues.spill_above() != spill_above {
            proposals.push(&Command::SpillAbove(spill_above));
        }
        let mut fail = |job, shortage| proposals.push(&Command::Overflow { job, shortage });
        if let Some(job) = bank.frontier().job_over_memory_limit((frontier_mb as usize) << 20) {
            fail(job, Shortage::Memory { limit_mb: frontier_mb });
        }
        if let Some(job) = bank.frontier().job_over_disk_limit((frontier_disk_mb as usize) << 20) {
            fail(job, Shortage::Disk { limit_mb: frontier_disk_mb });
        }
        let short = state.replicas.iter().find(|it| it.voter && it.is_short_of_room);
        // Tasks that move to another queue leave the disk and come back, which is no growth.
        let is_steady = !bank.queues.has_displaced();
        if self.has_grown(short.filter(|_| is_steady).map(|_| bank.blob_bytes()))
            && let Some((replica, job)) = short.zip(bank.job_that_fills_the_disk())
        {
            fail(job, Shortage::Room { replica: &replica.address });
        }
    }

    /// A frontier that only shrinks does no harm, whatever else has filled the disk.
    fn has_grown(&mut self, bytes: Option<u64>) -> bool {
        let least = self.least_blob_bytes.or(bytes);
        self.least_blob_bytes = bytes.min(least);
        bytes > least
    }
}
