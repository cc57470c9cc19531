//! What it shows of a task that its run is stopped for memory.
//!
//! Nothing can tell for sure whose memory a process holds: a run's, what earlier runs have left behind, or the worker's
//! own. So no guess about that ever blames a task. **A task has outgrown a worker only if it passed the limit as the
//! first and only run of a new process.** If a lone run passes it in a used process, the worker restarts to try that.

use super::{Ledger, mib, reserved};

/// What the end of a run shows of its task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding {
    /// How much it had taken.
    pub taken_mib: u32,
    /// How much to keep free for its next run.
    pub reserved_mib: u32,
    /// Why there was no more for it.
    pub cause: Cause,
}

/// Why a run lacked memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Other runs may have had it, on this worker or on another of its machine.
    Neighbours,
    /// It was alone, but earlier runs may have left something in the process.
    Leftovers,
    /// It does not fit in the worker's limit, which is so many MiB.
    Outgrown(u32),
    /// It was alone, but its machine gave out below the limit, or it had panicked. Either may be the machine's fault,
    /// so this is an error like any other, which only [tries elsewhere](crate::retry) can lay to the task.
    Error,
}

impl Ledger {
    /// What it shows that this run is stopped now.
    pub fn finding(&self, at: usize) -> Option<Finding> {
        let (run, limit) = (self.runs.get(&at)?, self.limit?);
        let is_over_limit = self.used > limit;
        // Other workers' tasks will end. Only what is always taken on the machine counts against this one.
        let has_had_all = is_over_limit || self.lessons.roomiest.is_some_and(|it| self.used >= it);
        let cause = if self.runs.len() > 1 || !has_had_all {
            Cause::Neighbours
        } else if self.started > 1 {
            Cause::Leftovers
        } else if is_over_limit && !self.has_panicked {
            Cause::Outgrown(mib(limit))
        } else {
            Cause::Error
        };
        let was_too_little = if run.peak > reserved(run.needs) { 2 } else { 1 };
        let guess = (run.peak + run.peak / 4).max(self.lessons.of(run.work).most);
        let least = if cause == Cause::Neighbours { 1 } else { limit };
        let reserved_mib = mib(guess.max(was_too_little * reserved(run.needs)).max(least));
        Some(Finding { taken_mib: mib(run.taken), reserved_mib, cause })
    }

    /// What it would show if the kernel killed this run now for lack of memory.
    pub fn finding_of_a_kill(&self, at: usize) -> Option<Finding> {
        let (run, finding) = (self.runs.get(&at)?, self.finding(at)?);
        if run.needs.stops == 0 {
            return Some(Finding { cause: Cause::Neighbours, ..finding });
        }
        // The limit is too high for this machine, so no reservation within it would keep the neighbours out.
        let cause = if self.runs.len() == 1 { Cause::Error } else { Cause::Neighbours };
        Some(Finding { reserved_mib: u32::MAX, cause, ..finding })
    }

    /// The run that has taken most, if that is much.
    pub fn largest(&self) -> Option<usize> {
        let (&at, run) = self.runs.iter().max_by_key(|(_, run)| run.taken)?;
        (run.taken >= super::notable(self.limit?)).then_some(at)
    }
}
