//! Holds the frontier against the leader's limits, and against the room on every replica's disk.

use super::proposals::Proposals;
use super::{ServerState, Settings};
use crate::command::{Command, Shortage};

/// A smaller frontier is not what has filled a disk.
const LARGE_BYTES: usize = 64 << 20;
/// The size of the tasks in memory wavers with each that comes or goes. Up to so much is no growth.
const WAVER_BYTES: u64 = 16 << 20;
/// The most that a job may grow into the room of a cut that was dropped, until the replica says that it has that back.
const REGAINED_BYTES: u64 = 128 << 20;

#[derive(Default)]
pub(super) struct FrontierWatch {
    /// The most that cuts have taken, since some replica was found short of room.
    of_cuts: u64,
    /// Of what the state has on disk, since some replica was found short of room.
    on_disk: Growth,
    /// Of the tasks in memory, which are in the log and the snapshots, since one was found out of room.
    in_memory: Growth,
}

/// The least that a size has been while it was watched.
#[derive(Default)]
struct Growth(Option<u64>);

impl FrontierWatch {
    /// The work of each tick.
    pub fn tend(&mut self, state: &ServerState, proposals: &mut Proposals) {
        let Settings { frontier_mb, frontier_disk_mb, spill_above, .. } = state.config.settings;
        let bank = &state.bank;
        if bank.queues.spill_above() != spill_above {
            proposals.push(&Command::SpillAbove(spill_above));
        }
        let crowded = bank.frontier().crowded_jobs((frontier_mb as usize) << 20);
        if crowded != bank.windows.news().crowded {
            proposals.push(&Command::Crowded(crowded));
        }
        let short = state.replicas.iter().find(|it| it.voter && it.is_short_of_room);
        let of_cuts = bank.suspensions.blobs().bytes();
        self.of_cuts = short.map_or(0, |_| self.of_cuts.max(of_cuts));
        if short.is_some() && of_cuts > LARGE_BYTES as u64 {
            return proposals.push(&Command::DropCuts);
        }
        let mut fail = |job, shortage| proposals.push(&Command::Overflow { job, shortage });
        if let Some(job) = bank.frontier().job_over_memory_limit((frontier_mb as usize) << 20) {
            fail(job, Shortage::Memory { limit_mb: frontier_mb });
        }
        if let Some(job) = bank.frontier().job_over_disk_limit((frontier_disk_mb as usize) << 20) {
            fail(job, Shortage::Disk { limit_mb: frontier_disk_mb });
        }

        // Tasks that move to another queue leave the disk and come back, which is no growth.
        let is_steady = !bank.queues.has_displaced();
        if self.on_disk.has_grown(
            short.filter(|_| is_steady).map(|_| bank.blob_bytes() - of_cuts),
            self.of_cuts.min(REGAINED_BYTES),
        ) && let Some((replica, job)) = short.zip(bank.job_that_fills_the_disk())
        {
            fail(job, Shortage::Room { replica: &replica.address });
        }
        let out = state.replicas.iter().find(|it| it.voter && it.is_out_of_room);
        if self.in_memory.has_grown(out.map(|_| bank.frontier().bytes() as u64), WAVER_BYTES)
            && let Some((replica, job)) =
                out.zip(bank.frontier().job_over_memory_limit(LARGE_BYTES))
        {
            fail(job, Shortage::Room { replica: &replica.address });
        }
    }
}

impl Growth {
    /// A frontier that only shrinks does no harm, whatever else has filled the disk.
    fn has_grown(&mut self, bytes: Option<u64>, slack: u64) -> bool {
        let least = self.0.or(bytes);
        self.0 = bytes.min(least);
        bytes > least.map(|it| it + slack)
    }
}

#[test]
fn tasks_in_memory_that_waver_have_not_grown_but_those_that_creep_up_have() {
    let mut growth = Growth::default();
    let mut has_grown = |mb: Option<u64>| growth.has_grown(mb.map(|it| it << 20), WAVER_BYTES);
    assert_eq!([100, 101, 90, 95, 105].map(Some).map(&mut has_grown), [false; 5]);
    assert!(has_grown(Some(110)));
    assert!(!has_grown(None) && !has_grown(Some(200)), "each shortage is judged by itself");
}
