//! The tasks at a bank that no worker holds.

use std::ops::Deref;

use allback_protocol::queue::Queue;
use allback_protocol::task::Label;
use allback_protocol::{JobId, ScopeId};
use serde::{Deserialize, Serialize};

use super::brood::Brood;
use super::footprints::Footprints;
use super::task::Task;

/// A [`Queue`] that knows how much memory each job takes in it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Surplus {
    queue: Queue<Task>,
    footprints: Footprints,
}

impl Surplus {
    pub(super) fn footprints(&self) -> &Footprints {
        &self.footprints
    }

    pub(super) fn push(&mut self, label: &Label, task: Task) {
        self.footprints.add(task.footprint());
        self.queue.push(label, task);
    }

    /// Adds children that all have this label, without unpacking them.
    pub(super) fn push_brood(&mut self, label: &Label, brood: Brood) {
        brood.footprint().inspect(|&footprint| self.footprints.add(footprint));
        self.queue.push_pack(label, brood.tasks);
    }

    pub(super) fn pop_next(&mut self) -> Option<Task> {
        self.take(Queue::pop_next)
    }

    pub(super) fn pop_next_of(&mut self, job: JobId) -> Option<Task> {
        self.take(|queue| queue.pop_next_of(job))
    }

    pub(super) fn pop_last(&mut self) -> Option<Task> {
        self.take(Queue::pop_last)
    }

    pub(super) fn take_of_scopes(
        &mut self,
        scopes: impl Fn(ScopeId) -> bool,
        most: usize,
    ) -> Vec<Task> {
        let tasks = self.queue.take_of_scopes(scopes, most);
        tasks.iter().for_each(|task| self.footprints.remove(task.footprint()));
        tasks
    }

    fn take(&mut self, pop: impl FnOnce(&mut Queue<Task>) -> Option<Task>) -> Option<Task> {
        pop(&mut self.queue).inspect(|task| self.footprints.remove(task.footprint()))
    }
}

impl Deref for Surplus {
    type Target = Queue<Task>;

    fn deref(&self) -> &Queue<Task> {
        &self.queue
    }
}
