//! The worker's side of its standing: what has succeeded here, and what its bank keeps it from.

use std::time::Duration;

use allback_protocol::standing::{MAX_SUCCESSES, Sort, Successes};
use allback_protocol::task::Label;

use super::Tasks;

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
}

impl Tasks {
    /// The run of the task in `held[at]` has failed after this `time`.
    pub fn note_failure(&mut self, at: usize, time: Duration) {
        self.held[at].failure.ran_ms = time.as_millis().try_into().unwrap_or(u32::MAX);
    }

    /// The run of the task in `held[at]` has named a task to take its place.
    pub fn note_replaceable(&mut self, at: usize) {
        self.held[at].failure.is_replaceable = true;
    }

    /// Whether such a task must go to the bank, and not start here.
    #[inline]
    pub fn is_barred(&self, label: &Label) -> bool {
        self.standing.barred.iter().any(|&sort| sort == Sort::of(label.job, label.kind))
    }

    /// Learns all the sorts that are barred here, and gives up their tasks that wait.
    pub fn set_barred(&mut self, sorts: Vec<Sort>) {
        let has_more = sorts.iter().any(|sort| !self.standing.barred.contains(sort));
        self.standing.barred = sorts;
        let mut kept = Vec::new();
        while has_more && let Some(at) = self.queue.pop_next() {
            if self.is_barred(&self.held[at].call.label) { self.give_up(at) } else { kept.push(at) }
        }
        kept.into_iter().rev().for_each(|at| self.queue.push(&self.held[at].call.label, at));
    }

    /// The run of the task in `held[at]` has finished so many `tasks`.
    #[inline]
    pub fn note_success(&mut self, at: usize, tasks: u64) {
        let (Label { job, kind, .. }, all) =
            (self.held[at].call.label, &mut self.standing.successes);
        let tasks = tasks.try_into().unwrap_or(u32::MAX);
        match all.iter().position(|it| (it.job, it.kind) == (job, kind)) {
            Some(known) => all[known].tasks = all[known].tasks.saturating_add(tasks),
            None if all.len() < MAX_SUCCESSES => all.push(Successes { job, kind, tasks }),
            None => {}
        }
    }
}
