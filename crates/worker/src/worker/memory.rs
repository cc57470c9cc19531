//! Runs that take too much memory. Whoever can measure them calls this.

use allback_protocol::commit::Hindrance;
use allback_protocol::link::Time;
use allback_protocol::size::Outgrowth;
use allback_protocol::standing::Blame;
use allback_protocol::task::Place;
use allback_sched::memory::{Cause, Finding, Ledger, Orders, Reading, RunId};

use super::{Stage, Worker};
use crate::stopwatch::Hold;
use crate::tasks::{State, Step};
use crate::{Call, Run};

/// Gives the name by which people know a task.
pub type Namer<'a> = &'a dyn Fn(&Call) -> String;

/// The memory of a worker's runs.
pub struct RunMemory<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The memory of a worker's runs.
    #[inline]
    pub fn run_memory(&mut self) -> RunMemory<'_> {
        RunMemory { worker: self }
    }
}

impl<'a> RunMemory<'a> {
    /// The name that readings have for `run`. A worker without a limit has none.
    pub fn run_id(&self, run: &Run) -> Option<RunId> {
        self.worker.tasks.memory.id(run.0)
    }

    /// Those of all runs, with when each began.
    pub fn run_ids(&self) -> impl Iterator<Item = (RunId, Time)> {
        self.worker.tasks.memory.runs()
    }

    /// Whether that run goes on, though nothing that it does will count.
    pub fn is_abandoned_run(&self, run: RunId) -> bool {
        self.worker.tasks.memory.id(run.at) == Some(run)
            && self.worker.tasks[run.at].state == State::Abandoned
    }

    /// Its books of its tasks' memory.
    pub fn ledger(self) -> &'a mut Ledger {
        &mut self.worker.tasks.memory
    }

    /// Takes a reading, and stops the run that must be stopped. The other orders are the caller's to follow.
    pub fn handle_reading(&mut self, reading: &Reading, name: Namer, now: Time) -> Orders {
        let were_held = Vec::from_iter(self.worker.tasks.memory.held());
        let orders = self.worker.tasks.read_memory(reading, now);
        // A run gets its time, so a hold must not count toward its limit.
        let released = were_held.into_iter().filter(|&at| orders.hold.iter().all(|it| it.at != at));
        released.for_each(|at| self.worker.tasks.stopwatch.resume(at, Hold::Memory, now));
        orders
            .hold
            .iter()
            .for_each(|run| self.worker.tasks.stopwatch.hold(run.at, Hold::Memory, now));
        if let Some(RunId { at, .. }) = orders.stop
            && let Some(finding) = self.worker.tasks.memory.finding(at)
        {
            self.outgrow(at, finding, "was stopped", name, now);
        }
        orders
    }

    /// The kernel has killed the process of `run` for lack of memory.
    pub fn handle_kill(&mut self, run: &Run, name: Namer, now: Time) {
        if let Some(finding) = self.worker.tasks.memory.finding_of_a_kill(run.0) {
            self.outgrow(run.0, finding, "was killed by the kernel", name, now);
        }
    }

    /// What the next process should report if this one is killed now: for lack of memory, or by anyone else.
    pub fn last_words(&self, name: Namer) -> Option<[Outgrowth; 2]> {
        let (memory, at) = (&self.worker.tasks.memory, self.worker.tasks.memory.largest()?);
        let by_anyone = Finding { cause: Cause::Neighbours, ..memory.finding(at)? };
        Some([
            self.outgrowth(
                at,
                memory.finding_of_a_kill(at)?,
                "had the kernel kill its worker",
                name,
            )?,
            self.outgrowth(at, by_anyone, "was running when its worker was killed", name)?,
        ])
    }

    /// What it has said, or has yet to say, of the last run that it stopped.
    pub fn last_outgrowth(&self) -> Option<&Outgrowth> {
        self.worker.last_outgrowth.as_ref()
    }

    fn outgrow(&mut self, at: usize, finding: Finding, what: &str, name: Namer, now: Time) {
        let State::Running { since } = self.worker.tasks[at].state else { return };
        if self.worker.lifecycle.stage() >= Stage::Leaving || !self.worker.tasks.can_part(at) {
            return;
        }
        let call = &self.worker.tasks[at].call;
        let (task, job, mib) = (name(call), call.label.job, finding.taken_mib);
        tracing::info!(task, %job, mib, "memory is short, and a run {what}");
        if matches!(finding.cause, Cause::Outgrown(_) | Cause::Error)
            && self.worker.tasks.stopwatch.instead(at).is_some()
        {
            self.worker.tasks.finishing().time_out(at, now);
        } else {
            self.worker.last_outgrowth = self.outgrowth(at, finding, what, name);
            self.worker.outgrowths.extend(self.worker.last_outgrowth.clone());
            self.worker.away_key = self.worker.away_key.wrapping_add(1);
            let reason = describe(&self.worker.tasks[at].call, finding, what, name);
            let step = match finding.cause {
                Cause::Neighbours | Cause::Outgrown(_) => {
                    Step::PassTo(Place::Away(self.worker.away_key))
                }
                Cause::Leftovers => Step::Fail(Blame::Leftovers, reason),
                Cause::Error => Step::Fail(Blame::Task, reason),
            };
            self.worker.tasks.reporting().note_failure(at, now.saturating_sub(since));
            let task = self.worker.tasks.stopping().part_from_run(at);
            self.worker.tasks.holding().take_step(task, step, now);
        }
        self.worker.loans().settle_loans(now);
    }

    /// Nothing can be said of a task that no bank knows yet. Its next run comes through one.
    fn outgrowth(&self, at: usize, finding: Finding, what: &str, name: Namer) -> Option<Outgrowth> {
        let (Finding { reserved_mib, cause, .. }, task) = (finding, self.worker.tasks[at].id?);
        Some(Outgrowth {
            task,
            reserved_mib,
            outgrown_mib: if let Cause::Outgrown(mib) = cause { Some(mib) } else { None },
            is_error: cause == Cause::Error,
            is_replaceable: self.worker.tasks[at].failure.is_replaceable,
            reason: Hindrance::new(
                task,
                describe(&self.worker.tasks[at].call, finding, what, name),
            )
            .reason,
        })
    }
}

fn describe(call: &Call, finding: Finding, what: &str, name: Namer) -> String {
    let (name, depth, mib) = (name(call), call.label.depth, finding.taken_mib);
    let alone =
        if finding.cause == Cause::Error { ". It does not fit even alone there" } else { "" };
    format!("task `{name}` at depth {depth} {what}, with {mib} MiB of memory{alone}")
}
