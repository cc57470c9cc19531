//! Tasks finish, together with their children, results and counts.

use allback_protocol::link::Time;
use allback_protocol::size::Needs;
use allback_protocol::task::{Members, Place, Tally};
use allback_sched::Outlets;

use super::speculative::CLAIM_BYTES;
use super::{Held, Run, Staging, State, Step, Tasks, Then, work};
use crate::changes::RANGE_BYTES;
use crate::speculation::SpeculationId;
use crate::{Call, Effects, Emitted, Handle};

/// Effects larger than this are staged at the bank in parts.
pub(super) const STAGE_BYTES: usize = 512 << 10;

/// Puts a run's effects into the changes that it belongs to.
pub(crate) struct Finishing<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn finishing(&mut self) -> Finishing<'_> {
        Finishing { tasks: self }
    }
}

impl Finishing<'_> {
    /// Finishes `held[at]`, and takes on a child that its thread is running already.
    pub fn hand_over(&mut self, at: usize, effects: &mut Effects, next: Call, now: Time) -> Run {
        self.tasks.speculating().make_room_for(at, effects, Some(&next), now);
        self.tasks.holding().hold_for(at, effects.tables().chain(&next.tables), now);
        self.tasks.running += 1;
        self.tasks.keeper.start(next.label.job);
        self.tasks.turns.start(next.label.job);
        let run =
            Run(self.tasks.bear(next, State::Running { since: now }, self.speculation_after(at)));
        self.tasks.memory.start(
            run.0,
            work(&self.tasks.held[run.0].call.label),
            Needs::default(),
            now,
        );
        self.tasks.meter.start(run.0, &self.tasks.held[run.0].call.label, now);
        self.finish(at, effects, Outlets::NONE);
        run
    }

    /// Finishes a task in the next commit, or in a later one if its effects are large.
    pub fn finish_or_stage(&mut self, at: usize, effects: &mut Effects, to: Outlets, now: Time) {
        if self.tasks.is_frozen(at) {
            std::hint::cold_path();
            self.tasks.speculating().claim(at, now);
            return self.stage(at, effects, now);
        }
        self.tasks.speculating().make_room_for(at, effects, None, now);
        let fits = match self.tasks.speculation_of(at) {
            Some(speculation) => speculation.changes.bytes + effects.bytes() <= CLAIM_BYTES,
            None => effects.bytes() <= STAGE_BYTES && !self.tasks.changes.is_full(),
        };
        // Results in the finishing commit would overtake those that went ahead.
        let fits = fits && (!effects.has_sent_ahead || effects.emitted.is_empty());
        if fits && !self.tasks.holds.has_postponed(at) {
            self.tasks.holding().hold_for(at, effects.tables(), now);
            self.finish(at, effects, to);
        } else {
            self.stage(at, effects, now);
        }
    }

    /// Finishes a task once its effects have gone to the bank in parts. It must not be on loan.
    pub fn stage(&mut self, at: usize, effects: &mut Effects, now: Time) {
        let mut rest = std::mem::take(effects);
        let (children, emitted) =
            (std::mem::take(&mut rest.children), std::mem::take(&mut rest.emitted));
        let (children, emitted) = (children.into(), emitted.into());
        let staging = Staging { parent: at, children, emitted, then: Then::Finish(rest) };
        if !staging.children.is_empty() || !staging.emitted.is_empty() {
            self.tasks.windows.note_prolific(self.tasks.held[at].call.label.job);
        }
        self.tasks.holding().take_step(at, Step::Stage(staging), now);
    }

    /// A task and its effects go into the same commit. That is what makes counts exact.
    pub fn finish(&mut self, at: usize, effects: &mut Effects, mut outlets: Outlets) {
        if effects.has_sent_ahead {
            self.tasks.changes.confirmed.extend(self.tasks.held[at].id);
        }
        if !effects.children.is_empty() || !effects.emitted.is_empty() {
            self.tasks.windows.note_prolific(self.tasks.held[at].call.label.job);
        }
        let Held { call: Call { label, .. }, moved, .. } = self.tasks.held[at];
        if label.family.is_rechecked() {
            let speculation = self.speculation_after(at);
            self.tasks.rechecks().note_finish(at, speculation, effects.tally.finished);
        }
        let (speculation, is_logged) = self.end(at);
        // The members of a new scope go to the bank with its continuation: only a bank can open it.
        let mut members = 0_u32;
        let is_shut = self.tasks.windows.news().holds_back(label.job);
        for child in effects.children.drain(..) {
            let is_free = members == 0 && !is_shut && self.tasks.types.contains(child.label.kind);
            // Only a bank knows which worker has room for a large task.
            let is_free =
                is_free && child.label.extra_slots == 0 && !self.tasks.is_barred(&child.label);
            match child.place {
                Place::Anywhere if is_free && outlets.room > 0 => {
                    outlets.room -= 1;
                    let label = child.label;
                    let at = self.tasks.bear(child, State::Waiting, speculation);
                    self.tasks.queue.push(&label, at);
                }
                Place::Anywhere | Place::Key(_) | Place::Away(_) if is_free && outlets.lends => {
                    let at = self.tasks.bear(child, State::Placing, speculation);
                    self.tasks.placing.push(at);
                }
                place => {
                    members = members.saturating_sub(1);
                    if let Place::After(Members { count: more, .. }) = place {
                        members = members.max(more);
                    }
                    self.tasks.send(child, speculation);
                }
            }
        }
        effects.emitted.iter().for_each(|result| self.tasks.name(&result.tables, speculation));
        let changes = self.tasks.changes_in(speculation);
        let mut tally = effects.tally;
        // At a checkpoint the task counts as still running.
        if tally.finished > 0 {
            tally.merge(Tally {
                logged: is_logged.into(),
                moved: moved.into(),
                ..Tally::default()
            });
        }
        let marks = changes.add_marks(&label, effects.marks);
        changes.count(label.route_of_counts(), marks, tally, &effects.counters);
        if effects.cancels || !effects.emitted.is_empty() {
            let bytes = effects.emitted.iter().map(Emitted::bytes).sum::<usize>();
            changes.bytes += bytes + RANGE_BYTES * usize::from(effects.cancels);
            changes.add_onward(label.job, bytes);
            changes.is_heeded |= effects.cancels;
            let report = changes.report(label.route_of_results());
            let start = report.outputs.len();
            report.outputs.extend(effects.emitted.drain(..).map(Emitted::into_output));
            report.of_cancellers.extend(effects.cancels.then_some(start..report.outputs.len()));
            report.cancels = report.cancels.or(effects.cancels.then_some(report.outputs.len()));
        }
    }

    /// Takes an offer of the run in `held[at]`, or gives it back while the next commit is full or its job is frozen.
    pub fn offer(&mut self, at: usize, offer: Emitted, now: Time) -> Result<(), Emitted> {
        if !self.tasks.has_room_at(at) || self.tasks.is_frozen(at) {
            return Err(offer);
        }
        if offer.tables.iter().all(Handle::is_settled) {
            let mut effects = Effects { emitted: vec![offer], ..Effects::default() };
            self.tasks.speculating().make_room_for(at, &effects, None, now);
            effects.emitted.drain(..).for_each(|offer| self.add_offer(at, offer));
            self.tasks.touched.extend(self.tasks.held[at].speculation);
        } else {
            self.tasks.holding().take_step(at, Step::Offer(offer), now);
        }
        // A loan would keep it here until its term is over.
        self.tasks.speculating().claim(at, now);
        Ok(())
    }

    /// Adds an offer of the task in `held[at]` to the changes that it belongs to.
    pub fn add_offer(&mut self, at: usize, offer: Emitted) {
        let (job, speculation) =
            (self.tasks.held[at].call.label.job, self.tasks.held[at].speculation);
        self.tasks.name(&offer.tables, speculation);
        self.tasks.changes_in(speculation).offer(job, offer.into_output());
    }

    /// Ends a task, unless it is held. Says where its effects go, and whether a logged task has ended.
    #[inline]
    pub fn end(&mut self, at: usize) -> (Option<SpeculationId>, bool) {
        let speculation = self.speculation_after(at);
        (
            speculation,
            speculation == self.tasks.held[at].speculation && self.tasks.retire(at).id.is_some(),
        )
    }

    #[inline]
    fn speculation_after(&self, at: usize) -> Option<SpeculationId> {
        if let State::Held(no) = self.tasks.held[at].state {
            Some(no)
        } else {
            self.tasks.held[at].speculation
        }
    }

    /// Finishes a task that is over its limit, with the one to run instead as its only effect.
    pub fn time_out(&mut self, at: usize, now: Time) {
        self.tasks.rechecks().note_time_out(at);
        if let Some((blame, description)) = self.tasks.rechecks().objection(at) {
            let task = self.tasks.stopping().part_from_run(at);
            return self.tasks.holding().take_step(task, Step::Fail(blame, description), now);
        }
        let (label, mut effects) = (self.tasks.held[at].call.label, Effects::default());
        effects.children.extend(self.tasks.stopwatch.instead(at).cloned());
        effects.marks = self.tasks.marks.instead(at);
        effects.count_task(label.depth, self.tasks.held[at].call.mark);
        effects.tally.replaced = 1;
        let task = self.tasks.stopping().part_from_run(at);
        self.finish_or_stage(task, &mut effects, Outlets::NONE, now);
    }
}
