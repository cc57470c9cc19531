//! Holds the frontier against the leader's limits, and the whole state against the room on every replica's disk.

use super::proposals::Proposals;
use super::room::{Disks, RoomWatch};
use super::{ServerState, Settings};
use allback_bank::{Command, Shortage};

/// While a disk is short of room, runs send no more ahead than under this limit on the frontier.
const SHORT_LIMIT_BYTES: usize = 64 << 20;

/// The work of each tick.
pub(crate) fn tend(room: &mut RoomWatch, state: &ServerState, proposals: &mut Proposals) {
    let Settings { frontier_mb, frontier_disk_mb, spill_above, .. } = state.config.settings;
    let (bank, limit) = (&state.bank, (frontier_mb as usize) << 20);
    if bank.queues().spill_above() != spill_above {
        proposals.push(&Command::SpillAbove(spill_above));
    }
    let frontier_limit = spill_above.map(|_| limit);
    if bank.queues().frontier_limit() != frontier_limit {
        proposals.push(&Command::FrontierLimit(frontier_limit));
    }
    let disks = Disks::of(&state.replicas);
    let crowded =
        bank.frontier().crowded_jobs(disks.map_or(limit, |_| limit.min(SHORT_LIMIT_BYTES)));
    if crowded != bank.windows().news().crowded {
        proposals.push(&Command::Crowded(crowded));
    }
    let response = room.respond(disks, bank);
    if response.refuses_jobs != bank.jobs().are_refused() {
        proposals.push(&Command::RefuseJobs(response.refuses_jobs));
    }
    if response.drops_cuts {
        proposals.push(&Command::DropCuts);
    }

    let mut fail = |job, shortage| proposals.push(&Command::Overflow { job, shortage });
    if let Some(job) = bank.frontier().job_over_memory_limit(limit) {
        fail(job, Shortage::Memory { limit_mb: frontier_mb });
    }
    if let Some(job) = bank.frontier().job_over_disk_limit((frontier_disk_mb as usize) << 20) {
        fail(job, Shortage::Disk { limit_mb: frontier_disk_mb });
    }
    if let Some(Disks { fullest: replica, .. }) = disks {
        response.fails.into_iter().for_each(|job| fail(job, Shortage::Room { replica }));
    }
}
