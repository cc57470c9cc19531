//! Runs that their machine holds up, as a dead file system does. The worker keeps its lease, so nothing else would move them.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::standing::Blame;
use allback_sched::memory::RunId;

use super::Worker;
use crate::Run;

/// A run may hang for so long, or for half as long as it has worked. That doubles with each run of its task that was
/// in vain, so a task gets to its end if what seems to hang is only slow.
const PATIENCE: Duration = Duration::from_secs(12);
const MOST_DOUBLINGS: u8 = 8;

impl Worker {
    /// Says that `run` has `hung` for so long in this `way`. If that is too long, its task goes to another worker.
    pub fn note_hang(&mut self, run: RunId, hung: Duration, way: &str, now: Time) {
        let at = run.at;
        if self.tasks.memory.id(at) != Some(run) || self.is_abandoned(&Run(at)) {
            return;
        }
        let worked = self.time_worked(&Run(at), now).saturating_sub(hung);
        let patience = PATIENCE * (1 << self.tasks[at].hindered.min(MOST_DOUBLINGS));
        if hung >= patience.max(worked / 2) && self.tasks.can_part(at) {
            let reason = format!("it has hung for {} s, {way}", hung.as_secs());
            self.tasks.reporting().move_elsewhere(at, Blame::Worker, reason, now);
            self.loans().settle_loans(now);
        }
    }
}
