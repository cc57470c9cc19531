//! A task's run, from its start to its end. The threads that run tasks call this.

use allback_protocol::commit::ScopeEnd;
use allback_protocol::limits;
use allback_protocol::link::Time;
use allback_protocol::size::Needs;
use allback_protocol::standing::Blame;
use allback_sched::{Occupancy, Outlets, Situation};

use super::{Event, Outcome, Worker};
use crate::marks::Marks;
use crate::tasks::Step;
use crate::tasks::{Staging, State, Then};
use crate::ticket::Ticket;
use crate::{Call, Effects, Emitted, Made, Run};

impl Worker {
    /// How many tasks could start now.
    pub fn startable(&self, now: Time) -> usize {
        if !self.session.has_lease(now) {
            0
        } else if self.can_start_large(now) {
            1
        } else {
            self.tasks.startable(self.free_slots().min(self.free_threads()))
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

    /// A running task waits for something, and needs no core until [`Worker::step_back`].
    pub fn step_aside(&mut self) {
        self.slots.step_aside();
        self.timing.record_wait();
    }

    /// A task that stepped aside runs on.
    pub fn step_back(&mut self, now: Time) {
        self.slots.step_back();
        self.timing.record_start(now);
    }

    /// Starts the next task, if one can start.
    pub fn start(&mut self, now: Time) -> Option<Run> {
        (self.startable(now) > 0).then(|| self.start_next(now))?
    }

    pub(super) fn start_next(&mut self, now: Time) -> Option<Run> {
        self.timing.record_start(now);
        if self.can_start_large(now) {
            return self.tasks.start_large(now);
        }
        let Situation { width, running, free_slots, workers, .. } = self.situation();
        let (policy, tasks, bank) = (&mut self.policy, &self.timing, &self.bank_stats);
        self.tasks.start(
            |job, queue| {
                policy.pick(
                    job,
                    &Situation { queue, tasks, bank, width, running, free_slots, workers },
                )
            },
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
        if let Some((at, since)) = self.tasks.stop(run, Some(now)) {
            let lasted = now.saturating_sub(since);
            self.timing.record(
                lasted,
                effects.took.map_or(lasted, |took| took.min(lasted)),
                effects.tally.finished,
            );
            self.tasks.note_success(at, effects.tally.finished, lasted);
            if self.tasks[at].is_reader {
                let each = lasted.div_f64(effects.tally.finished.max(1) as f64);
                let label = self.tasks[at].call.label;
                self.tasks.read_stats.time(&label, each);
            }
            self.untie(&mut effects.children);
            found_families(&mut effects.children, None);
            let outlets = if effects.children.is_empty() {
                Outlets::NONE
            } else {
                let label = self.tasks[at].call.label;
                self.outlets(&label, &effects.children, now)
            };
            if is_suspect && effects.tables().any(|table| !table.is_settled()) {
                // It may be suspected in place of a child, which can be blamed only once it is logged.
                self.tasks.stage(at, effects, now);
            } else {
                self.tasks.finish_or_stage(at, effects, outlets, now);
            }
        }
        effects.clear();
        self.settle_loans(now);
    }

    /// Like [`Worker::finish`], but one more child, `next`, is running in the same slot already. It must
    /// be from [`Effects::take_child`].
    pub fn hand_over(&mut self, run: Run, effects: &mut Effects, mut next: Call, now: Time) -> Run {
        if self.is_abandoned(&run) {
            effects.clear();
            return run;
        }
        self.tasks.marks.finish(run.0, effects);
        let (at, since) = self.tasks.stop(run, Some(now)).expect("it is not abandoned");
        let lasted = now.saturating_sub(since);
        self.timing.record(lasted, lasted, effects.tally.finished);
        self.tasks.note_success(at, effects.tally.finished, lasted);
        self.timing.record_start(now);
        found_families(&mut effects.children, Some(&mut next));
        let run = self.tasks.hand_over(at, effects, next, now);
        effects.clear();
        self.settle_loans(now);
        run
    }

    /// The run has failed. Its bank decides when and where the task runs again, if at all.
    pub fn fail(&mut self, run: Run, blame: Blame, mut error: String, now: Time) {
        if let Some((at, since)) = self.tasks.stop(run, None) {
            self.tasks.note_failure(at, now.saturating_sub(since));
            limits::shorten(&mut error);
            self.tasks.take_step(at, Step::Fail(blame, error), now);
        }
        self.settle_loans(now);
    }

    /// Whether the task's job or scope is ending early, so that nothing it does will count.
    pub fn is_abandoned(&self, run: &Run) -> bool {
        self.tasks[run.0].state == State::Abandoned
    }

    /// Whether that is because it was late on this worker, and its task has gone to another.
    pub fn was_late(&self, run: &Run) -> bool {
        self.tasks[run.0].failure.was_late
    }

    /// Rises whenever a run has been abandoned, or may have to be for a [lost stub](Worker::watch_stub).
    pub fn abandonments(&self) -> u64 {
        self.tasks.abandonments()
    }

    /// Has the bank accept `children` now, unless an earlier run of the task flushed this `name`.
    ///
    /// The run must wait for the answer.
    pub fn flush(&mut self, run: &Run, name: u64, children: Vec<Call>, now: Time) -> Ticket {
        let then = |ticket, marks: &mut Marks| Then::Flush(name, marks.flush(run.0), ticket);
        self.stage_during(run, children, Vec::new(), then, now)
    }

    /// Whether a run may keep until its end all the `bytes` that it has `made` and not sent. If its
    /// window has no room for them, it must [send them ahead](Worker::send_ahead).
    pub fn may_keep(&mut self, run: &Run, made: Made, bytes: usize) -> bool {
        let (job, changes) = (self.tasks[run.0].call.label.job, self.tasks.changes());
        let next = if made == Made::Children { changes.bytes } else { changes.onward_of(job) };
        self.tasks.windows.keep((run.0, job), made, bytes, next)
    }

    /// Whether `job` has made all that its window has room for.
    pub fn has_used_up_window(&self, job: allback_protocol::JobId) -> bool {
        self.tasks.has_used_up_window(job)
    }

    /// Has the bank take these children, or else these results, now, so that little is left to send when the run ends.
    /// They count only if it finishes with effects that say so, and it must be no part of a burst.
    ///
    /// The run must wait for the answer. That does not come while its job's window is shut.
    pub fn send_ahead(
        &mut self,
        run: &Run,
        children: Vec<Call>,
        emitted: Vec<Emitted>,
        now: Time,
    ) -> Ticket {
        let then = |ticket, _: &mut Marks| Then::Resume(ticket, None);
        let ticket = self.stage_during(run, children, emitted, then, now);
        self.waits.add_sender(run, ticket);
        ticket
    }

    /// The same for the last `children` of a scope whose continuation has gone ahead. The run must not
    /// flush or finish with such a scope open.
    pub fn end_scope(
        &mut self,
        run: &Run,
        children: Vec<Call>,
        end: ScopeEnd,
        now: Time,
    ) -> Ticket {
        let then =
            |ticket, marks: &mut Marks| Then::Resume(ticket, Some(marks.end_scope(run.0, end)));
        self.stage_during(run, children, Vec::new(), then, now)
    }

    fn stage_during(
        &mut self,
        run: &Run,
        mut children: Vec<Call>,
        emitted: Vec<Emitted>,
        then: impl FnOnce(Ticket, &mut Marks) -> Then,
        now: Time,
    ) -> Ticket {
        let ticket = self.requests.new_ticket();
        if self.is_abandoned(run) {
            self.events.push_back(Event::Answered(ticket, Outcome::Cancelled));
        } else {
            if !children.is_empty() {
                self.tasks.windows.release(run.0, Made::Children);
            }
            self.tasks.marks.send(run.0, &mut children);
            let then = then(ticket, &mut self.tasks.marks);
            let (children, emitted) = (children.into(), emitted.into());
            let job = self.tasks[run.0].call.label.job;
            self.tasks.windows.note_prolific(job);
            self.tasks.claim(run.0, now);
            let staging = Staging { parent: run.0, children, emitted, then };
            self.tasks.take_step(run.0, Step::Stage(staging), now);
            self.settle_loans(now);
        }
        ticket
    }
}

/// Divides a run's family among its `children`, and the one that may be `running` already.
fn found_families(children: &mut [Call], running: Option<&mut Call>) {
    let count = children.len() + usize::from(running.is_some());
    for (nth, Call { label, .. }) in children.iter_mut().chain(running).enumerate() {
        label.family = label.family.of_child(nth, count);
    }
}
