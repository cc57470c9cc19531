//! No task waits while a slot that could run it is idle, in any bank.
//!
//! A slot is not idle while it is kept for light jobs, or for a large task that is next in line, or while its worker
//! drains or is short of memory. It cannot run a type that its worker lacks, or for which that is doubted.
//!
//! A task does not count if it is sticky, reads a large table where that is, or has a large input that is not saved yet.
//! Nor does one that needs memory or a whole worker, that pauses between two tries, that keeps failing and has been
//! aimed at a worker, or whose job's window is shut.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::opening::Requirement;
use allback_protocol::{BankId, WorkerId};

use super::{Checker, VERDICT_LIMIT};

/// For so long a slot may be idle beside such tasks. A worker tells of them within a second, and the rest takes a few ticks.
const IDLE_LIMIT: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(70);

#[derive(Default)]
pub(super) struct Idleness {
    look_at: Time,
    /// Since when a worker has at every look had room for tasks that waited somewhere.
    since: BTreeMap<(WorkerId, Requirement), Time>,
    /// How many runs each had begun at the last look.
    runs: BTreeMap<WorkerId, u64>,
}

/// What one worker has, by its own state and not by its bank's.
pub(crate) struct WorkerView {
    pub id: WorkerId,
    pub idle_slots: usize,
    /// Whether a task that needs more than those, or the whole worker, is next in line. They are then idle only for tasks of one slot.
    pub is_gathering: bool,
    /// How many runs have begun on its machine.
    pub runs: u64,
    pub waiting: Vec<Requirement>,
}

impl Checker {
    /// Whether it is time for [`Checker::check_idle_slots`]. That is never while the cluster recovers from faults.
    pub fn is_idleness_due(&mut self) -> bool {
        let now = self.clock.now();
        if now < self.idleness.look_at {
            return false;
        }
        self.idleness.look_at = now + LOOK_INTERVAL;
        let is_calm = self.report.faults == 0 || self.since(Time::ZERO) > VERDICT_LIMIT;
        if !is_calm {
            self.idleness.since.clear();
        }
        is_calm && self.is_strict()
    }

    pub fn check_idle_slots(&mut self, workers: &[WorkerView], banks: usize) {
        let now = self.clock.now();
        let banks = (0..banks as u16).map(BankId).filter(|&bank| !self.is_out(bank));
        let queued = banks.flat_map(|bank| self.state.bank(bank).queued_stocks()).map(|it| it.of);
        let held = workers.iter().flat_map(|it| &it.waiting).copied();
        let waiting = BTreeSet::from_iter(queued.chain(held));
        let before = std::mem::take(&mut self.idleness.since);
        for &WorkerView { id, idle_slots, is_gathering, runs, .. } in workers {
            // Tasks that take no time leave the slots empty at every look, though each has had one since the last.
            let begun = runs - self.idleness.runs.insert(id, runs).unwrap_or(runs);
            let idle_slots = idle_slots.saturating_sub(begun as usize);
            // A line that waits though no run has a slot to leave is stuck.
            let widest =
                if is_gathering && self.has_runs(id) { idle_slots.min(1) } else { idle_slots };
            for &of in waiting.iter().filter(|of| of.slots() as usize <= widest) {
                if self.state.bank(id.bank).trusts(id, of.kind) {
                    let since = before.get(&(id, of)).copied().unwrap_or(now);
                    let waited = now - since;
                    assert!(
                        waited <= IDLE_LIMIT,
                        "idle: {id} had room for {waited:?} while tasks waited: {of:?}"
                    );
                    self.report.worst_idle = self.report.worst_idle.max(waited);
                    self.idleness.since.insert((id, of), since);
                }
            }
        }
    }
}
