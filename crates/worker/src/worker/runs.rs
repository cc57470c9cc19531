//! A task's run, from its start to its end. The threads that run tasks call this.

use allback_protocol::limits;
use allback_protocol::link::Time;
use allback_protocol::size::Needs;
use allback_protocol::standing::Blame;
use allback_sched::{Occupancy, Outlets, Situation};

use super::{KeptSlots, Worker, reserve};
use crate::tasks::State;
use crate::tasks::Step;
use crate::{Call, Effects, Run};

impl Worker {
    /// How many tasks could start now.
    pub fn startable(&self, now: Time) -> usize {
        if !self.session.has_lease(now) {
            0
        } else if self.can_start_large(now) {
            1
        } else {
            let of_any_job = self.tasks.startable(self.free_slots().min(self.free_threads()));
            of_any_job.max(reserve::startable(self))
        }
    }

    pub(super) fn can_start_large(&self, now: Time) -> bool {
        let others = |needs: Needs| Occupancy {
            has_memory: self.tasks.memory.has_room_for(u64::from(needs.reserved_mib) << 20),
            runs: self.tasks.running(),
            in_slots: self.tasks.running().saturating_sub(self.slots.waiting()),
            has_small: self.tasks.startable(1) > 0,
        };
        self.tasks.room().can_start(others, now) && self.lifecycle.is_working()
    }

    /// How many more threads could usefully be busy.
    pub fn free_threads(&self) -> usize {
        self.timing.threads().saturating_sub(self.on_threads()) as usize
    }

    /// Whether tasks have lately held their threads for only microseconds.
    pub fn has_tiny_tasks(&self) -> bool {
        self.timing.is_tiny()
    }

    /// Whether some thread is busy with a task, and is expected to be done in microseconds.
    pub fn has_brisk_thread(&self) -> bool {
        self.timing.is_tiny() && self.on_threads() > 0
    }

    /// Starts the next task, if one can start.
    pub fn start(&mut self, now: Time) -> Option<Run> {
        (self.startable(now) > 0).then(|| self.start_next(now))?
    }

    pub(super) fn start_next(&mut self, now: Time) -> Option<Run> {
        self.timing.record_start(now);
        if self.can_start_large(now) {
            return self.tasks.starting().start_large(now);
        }
        let Situation { width, running, free_slots, workers, .. } = self.situation();
        let is_kept = reserve::startable(self) > 0 && KeptSlots::of(self).free() > 0;
        let (policy, tasks, bank) = (&mut self.policy, &self.timing, &self.bank_stats);
        self.tasks.starting().start(
            |job, queue| {
                policy.pick(
                    job,
                    &Situation { queue, tasks, bank, width, running, free_slots, workers },
                )
            },
            is_kept,
            now,
        )
    }

    /// What `run` is to run.
    pub fn call(&self, run: &Run) -> &Call {
        &self.tasks[run.0].call
    }

    /// What is running, and since when. It may read all of the worker's tasks.
    pub fn runs(&self) -> impl Iterator<Item = (&Call, Time)> {
        self.tasks.runs()
    }

    /// Whether `run` runs alone, because its task may have crashed a worker before.
    pub fn is_suspect(&self, run: &Run) -> bool {
        self.tasks.room().needs(run.0).is_suspect
    }

    /// How many earlier runs of its task were stopped through no fault of that task's.
    pub fn hindered_runs(&self, run: &Run) -> u8 {
        self.tasks[run.0].hindered
    }

    /// Whether `run` is in a loan, a claim or a hold. It may then turn out to be in vain, though its
    /// worker stays live.
    pub fn is_speculative(&self, run: &Run) -> bool {
        self.tasks[run.0].speculation.is_some() || self.is_abandoned(run)
    }

    /// Whether a thread may run the children of its task by itself, and report them as one run.
    pub fn allows_burst(&self) -> bool {
        self.timing.is_brisk()
            && self.tasks.room().is_empty()
            && self.free_slots() <= self.tasks.queue().len()
    }

    /// The task ran to completion. This empties `effects`.
    pub fn finish(&mut self, run: Run, effects: &mut Effects, now: Time) {
        self.tasks.marks.finish(run.0, effects);
        let is_suspect = self.is_suspect(&run);
        self.tasks.stopping().stop_meter(&run, now);
        if let Some((at, since)) = self.tasks.stopping().stop(run, Some(now)) {
            let lasted = now.saturating_sub(since);
            self.timing.record(
                lasted,
                effects.took.map_or(lasted, |took| took.min(lasted)),
                effects.tally.finished,
            );
            self.tasks.reporting().note_success(at, effects.tally.finished, lasted);
            if self.tasks[at].is_reader {
                let each = lasted.div_f64(effects.tally.finished.max(1) as f64);
                let label = self.tasks[at].call.label;
                self.tasks.read_stats.time(&label, each);
            }
            self.readers().untie(&mut effects.children);
            found_families(&mut effects.children, None);
            let outlets = if effects.children.is_empty() {
                Outlets::NONE
            } else {
                let label = self.tasks[at].call.label;
                self.loans().outlets(&label, &effects.children, now)
            };
            if is_suspect && effects.tables().any(|table| !table.is_settled()) {
                // It may be suspected in place of a child, which can be blamed only once it is logged.
                self.tasks.finishing().stage(at, effects, now);
            } else {
                self.tasks.finishing().finish_or_stage(at, effects, outlets, now);
            }
        }
        effects.clear();
        self.loans().settle_loans(now);
    }

    /// Like [`Worker::finish`], but one more child, `next`, is running in the same slot already. It must
    /// be from [`Effects::take_child`].
    pub fn hand_over(&mut self, run: Run, effects: &mut Effects, mut next: Call, now: Time) -> Run {
        if self.is_abandoned(&run) {
            effects.clear();
            return run;
        }
        self.tasks.marks.finish(run.0, effects);
        self.tasks.stopping().stop_meter(&run, now);
        let (at, since) = self.tasks.stopping().stop(run, Some(now)).expect("it is not abandoned");
        let lasted = now.saturating_sub(since);
        self.timing.record(lasted, lasted, effects.tally.finished);
        self.tasks.reporting().note_success(at, effects.tally.finished, lasted);
        self.timing.record_start(now);
        found_families(&mut effects.children, Some(&mut next));
        let run = self.tasks.finishing().hand_over(at, effects, next, now);
        effects.clear();
        self.loans().settle_loans(now);
        run
    }

    /// The run has failed. Its bank decides when and where the task runs again, if at all.
    pub fn fail(&mut self, run: Run, blame: Blame, mut error: String, now: Time) {
        self.tasks.stopping().stop_meter(&run, now);
        if let Some((at, since)) = self.tasks.stopping().stop(run, None) {
            self.tasks.reporting().note_failure(at, now.saturating_sub(since));
            limits::shorten(&mut error);
            self.tasks.holding().take_step(at, Step::Fail(blame, error), now);
        }
        self.loans().settle_loans(now);
    }

    /// Whether the task's job or scope is ending early, so that nothing it does will count.
    pub fn is_abandoned(&self, run: &Run) -> bool {
        self.tasks[run.0].state == State::Abandoned
    }

    /// Whether that is because it was late on this worker, and its task has gone to another.
    pub fn was_late(&self, run: &Run) -> bool {
        self.tasks[run.0].failure.was_late
    }

    /// Rises whenever a run has been abandoned, or may have to be for a [lost stub](crate::Stubs::watch_stub).
    pub fn abandonments(&self) -> u64 {
        self.tasks.abandonments()
    }
}

/// Divides a run's family among its `children`, and the one that may be `running` already.
fn found_families(children: &mut [Call], running: Option<&mut Call>) {
    let count = children.len() + usize::from(running.is_some());
    for (nth, Call { label, .. }) in children.iter_mut().chain(running).enumerate() {
        label.family = label.family.of_child(nth, count);
    }
}
