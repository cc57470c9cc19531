//! Runs end, or are abandoned: their slots come free only when their threads return.

use allback_protocol::AccountId;
use allback_protocol::link::Time;

use super::{Held, Run, Staging, State, Tasks, is_in};
use crate::call::{self, Call, Emitted, Payload};
use crate::changes::Cancelled;
use crate::ticket::Ticket;

/// Ends runs, and parts tasks from those that will not count.
pub(crate) struct Stopping<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn stopping(&mut self) -> Stopping<'_> {
        Stopping { tasks: self }
    }
}

impl Stopping<'_> {
    /// Has the runs that wait for bytes look whether they are still wanted.
    pub fn alert_waiting_runs(&mut self) {
        self.tasks.abandonments += 1;
    }

    /// Takes out the results that were to go ahead to homes which have since become full.
    pub fn withdraw_unwanted(&mut self) -> Vec<(Ticket, Vec<Emitted>)> {
        let mut unwanted = Vec::new();
        self.tasks.staging.retain_mut(|Staging { parent, emitted, then, .. }| {
            let (job, news) = (self.tasks.held[*parent].call.label.job, self.tasks.windows.news());
            // Some may have set out already, and the run must wait for those.
            let is_full = news.is_full(job) && !news.is_shut(job);
            let can_keep = then.last_effects().is_none() && !emitted.is_empty();
            let ticket = then.ticket().filter(|_| is_full && can_keep);
            unwanted.extend(ticket.map(|ticket| (ticket, std::mem::take(emitted).into())));
            ticket.is_none()
        });
        unwanted
    }

    /// Drops what such a run waits to stage, if its task [can then be parted](Tasks::can_part) from it, and gives
    /// the ticket. The task must go back to its bank unfinished, which drops the rest.
    pub fn withdraw_held_up(&mut self, at: usize) -> Option<Ticket> {
        if !self.tasks.is_held_up(at) || !self.tasks.has_room_at(at) {
            return None;
        }
        match self.tasks.staging.iter().position(|it| it.parent == at) {
            Some(position) => self.tasks.staging.remove(position)?.then.ticket(),
            None => self.tasks.holds.withdraw_staging(at)?.then.ticket(),
        }
    }

    /// Charges a run's job for the rest of its time. Call it before [`Stopping::stop`].
    pub fn stop_meter(&mut self, &Run(at): &Run, now: Time) {
        let Tasks { held, speculations, meter, queue, turns, .. } = &mut *self.tasks;
        let loan =
            held[at].speculation.map(|no| &mut speculations[no]).filter(|it| it.is_on_loan());
        let cost = meter.stop(at, loan.map(|loan| &mut loan.cost), now);
        // However the run ends, or jobs whose runs all fail would have every turn.
        let job = held[at].call.label.job;
        if queue.jobs().any(|rival| rival != job) && !cost.is_zero() {
            turns.charge(job, cost);
        }
    }

    /// Frees the run's slot. Gives the task and when it started, unless it was abandoned.
    pub fn stop(&mut self, Run(at): Run, now: Option<Time>) -> Option<(usize, Time)> {
        self.tasks.running -= 1;
        self.tasks.marks.stop(at);
        self.tasks.windows.end_run(at);
        self.tasks.memory.stop(at, now.is_some() && self.tasks.held[at].state != State::Abandoned);
        self.tasks.room.stop(at, now);
        self.tasks.stopwatch.stop(at);
        let Held { call, state, .. } = &self.tasks.held[at];
        self.tasks.turns.stop(call.label.job);
        self.tasks.keeper.stop(call.label.job, || match *state {
            State::Running { since } => Some(now?.saturating_sub(since)),
            _ => None,
        });
        if let State::Running { since } =
            std::mem::replace(&mut self.tasks.held[at].state, State::Ending)
        {
            return Some((at, since));
        }
        self.tasks.abandoned -= 1;
        self.tasks.orphans.remove(&at);
        self.tasks.held.remove(at);
        None
    }

    /// Gives the bank back every task of these jobs and scopes, which are in order, and names the
    /// flushes that were waiting.
    pub fn drop_cancelled(&mut self, cancelled: &[AccountId]) -> Vec<Ticket> {
        cancelled.iter().for_each(|&job| self.tasks.queue.remove_job(job));
        self.tasks
            .queue
            .take_of_scopes(|scope| cancelled.binary_search(&scope).is_ok(), usize::MAX);
        let is_void = |it: &Held| it.call.label.escrow.is_some_and(|it| cancelled.contains(&it));
        if self.tasks.held.iter().any(|(_, task)| is_void(task)) {
            self.tasks.queue.retain(|&at| !is_void(&self.tasks.held[at]));
        }
        let dropped =
            self.tasks.speculations.select(|speculation| is_in(&speculation.label, cancelled));
        let mut flushes = self.tasks.speculating().drop_speculations(dropped);
        let is_dropped = |at: usize| is_in(&self.tasks.held[at].call.label, cancelled);
        self.tasks.changes.erred.retain(|&(at, ..)| !is_dropped(at));
        self.tasks.room.release(is_dropped);
        self.tasks.staging.retain(|staging| {
            flushes.extend(staging.then.ticket().filter(|_| is_dropped(staging.parent)));
            !is_dropped(staging.parent)
        });
        for at in self
            .tasks
            .held
            .iter()
            .map(|(at, _)| at)
            .filter(|&at| is_dropped(at))
            .collect::<Vec<_>>()
        {
            let task = &mut self.tasks.held[at];
            task.failure.has_job_ended |= cancelled.binary_search(&task.call.label.job).is_ok();
            if task.state == State::Abandoned {
                self.tasks.orphans.remove(&at);
                continue;
            }
            let was_lent = matches!(task.state, State::Lent(_));
            match task.id.take() {
                Some(id) if task.call.tables.is_empty() => self.tasks.changes.given_up.push(id),
                Some(id) => {
                    let tables = task.call.tables.clone();
                    self.tasks.changes.cancelled.push_back(Cancelled { id, tables, was_lent });
                }
                // The next commit had room for this task, and so has room for its tables.
                None => {
                    self.tasks.changes.unbear(&task.call);
                    if was_lent {
                        self.tasks.changes.hold_back(call::ids(&task.call.tables));
                    }
                }
            }
            self.abandon(at);
        }
        flushes.extend(self.tasks.holding().forget_dropped_holds());
        flushes
    }

    /// Forgets a task that no changes speak of any more. If it is running, it keeps its slot meanwhile.
    pub fn abandon(&mut self, at: usize) {
        if let State::Running { .. } = self.tasks.held[at].state {
            self.tasks.held[at].state = State::Abandoned;
            self.tasks.abandoned += 1;
            self.tasks.abandonments += 1;
            self.tasks.stopwatch.abandon(at);
        } else {
            self.tasks.held.remove(at);
        }
    }

    /// Abandons the run in `held[at]`, but not its task. The run knows its place, so it is the task
    /// that moves to another, which this gives.
    pub fn part_from_run(&mut self, at: usize) -> usize {
        let Held { call: Call { label, mark, place, .. }, state, speculation, id, .. } =
            self.tasks.held[at];
        let call = Call { label, mark, place, tables: Default::default(), payload: Payload::new() };
        let run = Held { call, id: None, state, speculation: None, ..self.tasks.held[at] };
        let task = std::mem::replace(&mut self.tasks.held[at], run);
        self.abandon(at);
        let moved_to = self.tasks.held.insert(Held { state: State::Ending, ..task });
        self.tasks.changes_in(speculation).born.extend(id.is_none().then_some(moved_to));
        self.tasks.holds.follow_move(at, moved_to);
        if let Some(first) = speculation.map(|no| &mut self.tasks.speculations[no].first)
            && *first == Some(at)
        {
            *first = Some(moved_to);
        }
        moved_to
    }
}
