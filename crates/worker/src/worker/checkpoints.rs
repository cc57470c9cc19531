//! Runs that save their progress, and that are asked to go on elsewhere.

use allback_protocol::commit::{ChildrenDigest, Request};
use allback_protocol::link::Time;
use allback_protocol::window::Pause;

use super::waiting::Sends;
use super::{Event, Outcome, Stage, Worker};
use crate::tasks::{Checkpoint, Staging, Step, Then};
use crate::{Call, Effects, Handles, Run, Ticket};

/// Effects larger than this are staged in parts first, which takes one more commit.
const STAGE_BYTES: usize = 64 << 10;

/// The checkpoints of a worker's runs.
pub struct Checkpoints<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The checkpoints of a worker's runs.
    #[inline]
    pub fn checkpoints(&mut self) -> Checkpoints<'_> {
        Checkpoints { worker: self }
    }
}

impl Checkpoints<'_> {
    /// Has `effects` count, and `heir` take the place of the task of `run`, which must be no part of a burst.
    ///
    /// The caller has taken that task's mark away in `effects`. The run must wait for the answer.
    pub fn save(&mut self, run: &Run, mut effects: Effects, heir: Call, now: Time) -> Ticket {
        let (at, ticket) = (run.0, self.worker.requests.new_ticket());
        if self.worker.is_abandoned(run) {
            self.worker.bank_link().refuse_flushes(vec![ticket]);
            return ticket;
        }
        self.worker.waits.add_sender(run, ticket, Sends::Progress);
        let tasks = &mut self.worker.tasks;
        tasks.rule_out_escrow(at);
        if !effects.is_empty() {
            tasks.marks.finish(at, &mut effects);
            tasks.windows.end_run(at);
            // The task that its limit names would do again what now counts.
            tasks.stopwatch.stop(at);
        }
        effects.marks.own += heir.mark;
        let (mut children, mut emitted) = Default::default();
        // Results in the finishing commit would overtake those that went ahead.
        if effects.bytes() > STAGE_BYTES || effects.has_sent_ahead {
            children = std::mem::take(&mut effects.children).into();
            emitted = std::mem::take(&mut effects.emitted).into();
        }
        let then = Then::Checkpoint(Box::new(Checkpoint { heir, effects, ticket }));
        tasks.speculating().claim(at, now);
        let staging = Staging { parent: at, children, emitted, then };
        tasks.holding().take_step(at, Step::Stage(staging), now);
        self.worker.loans().settle_loans(now);
        ticket
    }

    /// The pool of the task of `run`, if this worker has its type.
    pub fn pool_of(&self, run: &Run) -> &str {
        let tasks = &self.worker.tasks;
        tasks.types().pool_of(tasks[run.0].call.label.kind)
    }

    /// The version under which an earlier run of the same task has flushed, if any has.
    pub fn flushed_before(&self, run: &Run) -> Option<u32> {
        self.worker.tasks[run.0].failure.flushed_as
    }

    /// Makes a [`Request::CheckFlush`] for the task of `run`.
    pub fn check_flush(
        &mut self,
        run: &Run,
        name: u64,
        digest: ChildrenDigest,
        is_second: bool,
    ) -> Ticket {
        let ticket = self.worker.requests.new_ticket();
        if self.worker.is_abandoned(run) {
            self.worker.bank_link().refuse_flushes(vec![ticket]);
        } else if let Some(task) = self.worker.tasks[run.0].id {
            let request = Request::CheckFlush { task, name, digest, is_second };
            self.worker.bank_link().ask(ticket, request, Handles::new());
        } else {
            // A task that its bank does not know has taken no checkpoint.
            self.worker.events.push_back(Event::Answered(ticket, Outcome::Ok));
        }
        ticket
    }

    /// Whether `run` should save its progress, and go on elsewhere or later.
    pub fn must_leave(&self, run: &Run) -> bool {
        let pause = self.worker.tasks.windows.news().pause(self.worker.tasks[run.0].call.label.job);
        self.worker.lifecycle.stage() >= Stage::Draining
            || pause == Some(Pause::Draining)
            || self.worker.tasks[run.0].failure.was_told_to_leave
    }

    /// `run` has heard so, and it stays so. A task that counts on its next checkpoint to end the run would
    /// otherwise return from it, and be taken to have finished.
    pub fn note_told_to_leave(&mut self, run: &Run) {
        self.worker.tasks.reporting().note_told_to_leave(run.0);
    }

    /// The bank has a checkpoint of `run`. If that [must leave](Checkpoints::must_leave), this says so, and the
    /// run must not finish. Its task goes back without blame, unless the next commit has no room for that.
    pub fn leave_if_due(&mut self, run: &Run, now: Time) -> bool {
        let is_due = self.must_leave(run);
        if is_due && !self.worker.is_abandoned(run) && self.worker.tasks.can_part(run.0) {
            let task = self.worker.tasks.stopping().part_from_run(run.0);
            self.worker.tasks.shedding().give_up(task);
            self.worker.loans().settle_loans(now);
        }
        is_due
    }
}
