//! The worker's side of its standing: what has succeeded here, and what its bank keeps it from.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::standing::{Blame, Late, MAX_SUCCESSES, Sort, Successes};
use allback_protocol::task::Label;
use allback_sched::tuning::MOST_MOVES;

use super::{State, Step, Tasks};

/// A late run has so much longer to return before its worker restarts. It is known to be slow, and not stuck.
const LATE_GRACE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Standing {
    barred: Vec<Sort>,
    /// Since the last commit. Most tasks are never logged, so the bank would not know otherwise.
    pub successes: Vec<Successes>,
}

/// What matters of a task only if it fails.
#[derive(Clone, Copy, Default)]
pub(crate) struct Failure {
    pub ran_ms: u32,
    /// Whether its run has named a task to take its place.
    pub is_replaceable: bool,
    /// As in [`Delivery`](allback_protocol::task::Delivery).
    pub is_given_up: bool,
    pub flushed_as: Option<u32>,
    pub puts_wait: bool,
    pub keeps_failing: bool,
    /// If so: since when it has been seen to wait here, and whether that is long enough to go to an idle slot.
    pub waits_since: Option<Time>,
    pub may_move: bool,
    /// Whether its run was abandoned for being late.
    pub was_late: bool,
    /// Whether its whole job was dropped while it ran.
    pub has_job_ended: bool,
    /// Whether its run has heard that it is to end at its next checkpoint.
    pub was_told_to_leave: bool,
}

/// Notes how runs have fared, for the bank to judge this worker by.
pub(crate) struct Reporting<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn reporting(&mut self) -> Reporting<'_> {
        Reporting { tasks: self }
    }

    /// Whether such a task must go to the bank, and not start here.
    #[inline]
    pub fn is_barred(&self, label: &Label) -> bool {
        self.standing.barred.iter().any(|&sort| sort == Sort::of(label.job, label.kind))
    }
}

impl Reporting<'_> {
    /// The run of the task in `held[at]` has failed after this `time`.
    pub fn note_failure(&mut self, at: usize, time: Duration) {
        self.tasks.held[at].failure.ran_ms = time.as_millis().try_into().unwrap_or(u32::MAX);
    }

    /// The run of the task in `held[at]` has named a task to take its place.
    pub fn note_replaceable(&mut self, at: usize) {
        self.tasks.held[at].failure.is_replaceable = true;
    }

    /// The run of the task in `held[at]` has heard that it is to end at its next checkpoint.
    pub fn note_told_to_leave(&mut self, at: usize) {
        self.tasks.held[at].failure.was_told_to_leave = true;
    }

    /// Learns all the sorts that are barred here, and gives up their tasks that wait.
    pub fn set_barred(&mut self, sorts: Vec<Sort>) {
        let has_more = sorts.iter().any(|sort| !self.tasks.standing.barred.contains(sort));
        self.tasks.standing.barred = sorts;
        if has_more {
            self.tasks.shedding().shed_those(|tasks, at| tasks.is_barred(&tasks[at].call.label));
        }
    }

    /// The run of the task in `held[at]` has finished so many `tasks` in this `time`.
    #[inline]
    pub fn note_success(&mut self, at: usize, tasks: u64, time: Duration) {
        let (Label { job, kind, .. }, all) =
            (self.tasks.held[at].call.label, &mut self.tasks.standing.successes);
        let tasks = tasks.try_into().unwrap_or(u32::MAX);
        let more = match self.tasks.held[at].is_sticky {
            true => Successes::sticky(job, kind, tasks),
            false => Successes::new(job, kind, tasks, time),
        };
        match all.iter().position(|it| (it.job, it.kind) == (job, kind)) {
            Some(known) => all[known].merge(more),
            None if all.len() < MAX_SUCCESSES => all.push(more),
            None => {}
        }
    }

    /// Abandons at `most` so many runs that are `late`, and hands their tasks back.
    pub fn give_up_late(&mut self, late: Late, most: usize, now: Time) {
        let after = Duration::from_millis(late.after_ms.into());
        let runs = self.tasks.held.iter().filter(|(_, task)| {
            matches!(task.state, State::Running { since } if now >= since + after)
                && (task.call.label.job, task.call.label.kind.without_results())
                    == (late.job, late.kind)
                && task.hindered < MOST_MOVES
        });
        for at in Vec::from_iter(runs.map(|(at, _)| at).take(most)) {
            // Handing one back may have ended the speculation that the next is in.
            if matches!(self.tasks.held[at].state, State::Running { .. }) && self.tasks.can_part(at)
            {
                self.move_elsewhere(at, Blame::Slowness, "its machine was slow".into(), now);
            }
        }
    }

    /// Abandons the run in `held[at]`, which its machine holds up, and hands its task back.
    pub fn move_elsewhere(&mut self, at: usize, blame: Blame, reason: String, now: Time) {
        self.tasks.held[at].failure.was_late = true;
        let task = self.tasks.stopping().part_from_run(at);
        self.tasks.stopwatch.abandon_with_grace(at, LATE_GRACE);
        self.tasks.holding().take_step(task, Step::Fail(blame, reason), now);
    }
}
