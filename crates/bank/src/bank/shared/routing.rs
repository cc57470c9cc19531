//! Takes steps to their graphs, gives the graphs their turns, and carries out what they decide.

use allback_protocol::limits::Limit;
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;
use allback_protocol::task::Place;
use allback_protocol::{JobId, ScopeId};

use super::FEWEST_UNITS;
use super::graph::Deeds;
use super::message::GraphMessage;
use super::shortcuts::ScopesView;
use super::step::Step;
use crate::bank::Bank;
use crate::bank::accounts::lemmas::Lemmas;
use crate::bank::accounts::scopes::Scope;
use crate::bank::accounts::task_report::{Failure, TaskReport};
use crate::bank::budget::Budget;
use crate::bank::tasks::marks;
use crate::bank::tasks::task::Task;

/// Lifting a scope takes about as long as dropping this many tasks. A wait is only passed on, and faster
/// than a graph takes it. So waits pile up in their job's graph, which then starts no more goals.
const LIFT_UNITS: usize = 4;
/// An account that closes may let a graph go on, which need not wait for the next entry.
const MOST_TURNS: usize = 2;
/// For each of its units an entry may free so much of the graphs. That takes few steps, but time all the same.
pub(super) const FREED_BYTES_PER_UNIT: usize = 512;

/// What the graphs may do in one entry.
struct Turn {
    budget: Budget,
    freeable_bytes: usize,
    /// Lemmas may have to be read from the disk, so the leader limits their lookups as it does for seen
    /// keys.
    most_lookups: u64,
}

impl Turn {
    fn is_over(&self, lemmas: &Lemmas) -> bool {
        self.budget.is_spent() || self.freeable_bytes == 0 || lemmas.lookups() >= self.most_lookups
    }
}

impl Bank {
    pub(crate) fn handle_graph_message(&mut self, message: GraphMessage) {
        match message {
            GraphMessage::ForScope(step) => self.shared.route(step),
            GraphMessage::ForGraph(step) => self.take_step(step),
            GraphMessage::Cancel(part) => self.cancel_part(part),
            GraphMessage::Unwanted(part) => self.shared.unwanted.push(part),
            GraphMessage::Errand(scope, errand) => ScopesView!(self).run_errand(scope, errand),
            GraphMessage::Recall(labels) => {
                for label in labels {
                    match self.parts.take_untried(&label) {
                        Some(task) => self.park(task),
                        None => self.shared.recalled.push(label),
                    }
                }
            }
        }
    }

    /// Sends a recalled goal back to its graph, unless an earlier run may have left something behind.
    pub(crate) fn park(&mut self, task: Task) {
        match task.is_untried() {
            true => self.tell_graph(Step::Unstarted { task }),
            false => self.place_here(Place::Anywhere, task),
        }
    }

    /// Sends on their way as many steps as one entry may.
    pub(crate) fn route_steps(&mut self, budget: &mut Budget) {
        // A flood of steps must not keep the branch that makes them from being cancelled.
        let for_unwanted = Budget::new(budget.left());
        while !budget.is_spent()
            && let Some(step) = self.shared.unrouted.pop()
        {
            let is_lift = matches!(step, Step::Lift { .. });
            budget.spend(if is_lift { LIFT_UNITS } else { 1 }, step.bytes());
            self.lift_scope_of(step);
        }
        self.cancel_in_unwanted(for_unwanted);
    }

    fn cancel_in_unwanted(&mut self, mut budget: Budget) {
        while !budget.is_spent()
            && let Some(&outer) = self.shared.unwanted.last()
        {
            budget.spend(1, 0);
            if let Some(part) = self.scopes.take_lifted_from(outer) {
                self.cancel(part);
                ScopesView!(self).announce_unwanted(part);
                self.channels.is_credit_urgent = true;
            } else {
                self.shared.unwanted.pop();
            }
        }
    }

    /// Gives each busy graph a turn, as far as the budget goes.
    pub(crate) fn advance_graphs(&mut self, budget: &mut Budget) {
        let units = budget.left().max(FEWEST_UNITS);
        let turn = &mut Turn {
            budget: Budget::new(units),
            freeable_bytes: units * FREED_BYTES_PER_UNIT,
            most_lookups: self.lemmas.lookups()
                + u64::from(self.lookups().1).max(FEWEST_UNITS as u64),
        };
        for _ in 0..self.shared.busy.len() {
            let is_over = turn.is_over(&self.lemmas);
            let Some(job) = self.shared.busy.pop_front_if(|_| !is_over) else { break };
            self.advance_graph(job, turn);
        }
        // The other limits begin anew with each turn, so an entry must have few of those.
        budget.spend((units - turn.budget.left()).max(self.budget().left() / MOST_TURNS), 0);
        while let Some(job) = self.shared.overflowing_job(&self.parts, self.rules.shared_bytes) {
            self.fail_graph(job, Limit::SharedGoals);
        }
    }

    /// Sends a step to the graph, once the scope that its task is in has been lifted.
    fn lift_scope_of(&mut self, step: Step) {
        let Some(task) = step.task() else { return self.tell_graph(step) };
        let Some(scope) = task.scope() else { return self.tell_graph(step) };
        if self.cancelled.covers(&task.label()) {
            return self.drop_step(step);
        }
        if !self.scopes.contains(scope) && !self.directory.answers_for(scope) {
            return ScopesView!(self).send_graph_message(
                scope.home(),
                Lane::Work,
                GraphMessage::ForScope(step),
            );
        }
        if ScopesView!(self).lift(scope) { self.tell_graph(step) } else { self.drop_step(step) }
    }

    fn drop_step(&mut self, step: Step) {
        match step {
            Step::Lift { scope, continuation } => {
                let job = self.abandon(continuation);
                // The graph will drop the part. A branch that waits now and then would be far ahead by the time it says so.
                if !self.cancelled.contains(&job.account()) {
                    self.cancel_part(scope);
                    ScopesView!(self).announce_unwanted(scope);
                    self.channels.is_credit_urgent = true;
                }
                self.tell_graph(Step::Orphan { scope, job });
            }
            Step::Wait { task, .. } => self.drop_task(task),
            Step::Idle { task } => task.discard(&mut self.ledger),
            step => self.tell_graph(step),
        }
    }

    /// The scope that a step's task is in has been lifted, so to discard the step misleads nobody.
    pub(crate) fn tell_graph(&mut self, step: Step) {
        // Even the successor of a home uses the channel, or this could overtake steps that are parked in it.
        match step.job().home() {
            home if home == self.id => self.take_step(step),
            home => {
                ScopesView!(self).send_graph_message(home, Lane::Work, GraphMessage::ForGraph(step))
            }
        }
    }

    fn take_step(&mut self, step: Step) {
        let job = step.job();
        if self.cancelled.contains(&job) {
            step.discard(&mut self.ledger);
        } else if self.jobs.contains(job) {
            // Not by this entry's budget: the graph keeps its window, however busy the bank is now.
            let units = (self.rules.work_per_entry as usize).max(FEWEST_UNITS);
            self.shared.push(&mut self.parts, job, step, units);
        } else {
            // Nothing would tell this bank when a job of clean-ups has ended.
            let error = "a clean-up task cannot wait for a goal".to_string();
            let failure = matches!(step, Step::Wait { .. }).then_some(Failure { errors: 0, error });
            let job = match step {
                // Its scope would otherwise miss the task's mark, and blame the runtime.
                Step::Wait { task, .. } | Step::Lift { continuation: task, .. } => {
                    self.abandon(task)
                }
                step => step.into_job(&mut self.ledger),
            };
            self.send_home(TaskReport { failure, ..TaskReport::empty(job) });
        }
    }

    fn advance_graph(&mut self, job: JobId, turn: &mut Turn) {
        let mut deeds = Deeds {
            job,
            ledger: &mut self.ledger,
            lemmas: &mut self.lemmas,
            keeps_lemmas: self.jobs.get(job).is_some_and(|job| job.keeps_lemmas()),
            has_added_lemmas: false,
            most_lookups: turn.most_lookups,
            budget: &mut turn.budget,
            freeable_bytes: &mut turn.freeable_bytes,
            parts: &mut self.parts,
            started: Vec::new(),
            requeued: Vec::new(),
            recalled: Vec::new(),
            cancelled: Vec::new(),
            unwanted: Vec::new(),
            has_overflowed: false,
            tally: Default::default(),
            marks: Default::default(),
            left: Vec::new(),
        };
        self.shared.advance(&mut deeds, self.rules.shared_bytes, self.events.unix_ms);
        let Deeds { started, requeued, recalled, cancelled, has_overflowed, tally, .. } = deeds;
        let Deeds { unwanted, has_added_lemmas, marks, left, .. } = deeds;
        self.jobs.add_marks(job, marks);
        left.into_iter().for_each(|(part, sum)| self.send_home(marks::report(part, sum)));
        for mut task in started {
            if let Some(id) = task.scope() {
                let part = Scope::part(&mut task, self.events.now(), &mut self.ledger);
                ScopesView!(self).keep_scope(id, part);
            }
            self.place_here(Place::Anywhere, task);
        }
        requeued.into_iter().for_each(|task| self.place_here(Place::Anywhere, task));
        ScopesView!(self).recall(recalled);
        cancelled.into_iter().for_each(|part| self.cancel_part(part));
        unwanted.into_iter().for_each(|part| ScopesView!(self).announce_unwanted(part));
        self.jobs.count_shared(job, tally);
        if has_overflowed {
            self.fail_graph(job, Limit::ScopeResults);
        } else if has_added_lemmas && self.lemmas.is_over_limit(job, &self.rules) {
            self.fail_graph(job, Limit::Lemmas);
        }
    }

    fn cancel_part(&mut self, part: ScopeId) {
        if self.scopes.contains(part) {
            self.cancel(part);
        } else if !self.directory.answers_for(part) {
            ScopesView!(self).send_graph_message(
                part.home(),
                Lane::Credit,
                GraphMessage::Cancel(part),
            );
        }
    }

    fn fail_graph(&mut self, job: JobId, limit: Limit) {
        self.end_early(job, Verdict::Failed { reason: format!("the job went {limit}") });
        self.shared.end(&mut self.parts, job);
    }
}
