//! All that a bank knows of checkpoints: a task that finishes at one leaves its history to the task that it names.
//!
//! Otherwise a rerun would flush the same children again, a task that saves and then crashes would be tried for ever,
//! and a shared goal would pass for one that has not begun, and lose its results when it is recalled.

use std::collections::BTreeMap;

use allback_protocol::TaskId;

use super::task::{History, Task};

/// Those of one commit.
pub(super) struct Heirs {
    by_finished: BTreeMap<TaskId, TaskId>,
    histories: BTreeMap<TaskId, Box<History>>,
}

impl Heirs {
    pub fn new(heirs: Vec<(TaskId, TaskId)>) -> Heirs {
        Heirs { by_finished: heirs.into_iter().collect(), histories: BTreeMap::new() }
    }

    /// Takes the history of a task that has finished, if it has an heir.
    pub fn take_from(&mut self, id: TaskId, task: &mut Task) {
        if let Some(&heir) = self.by_finished.get(&id) {
            let mut history = task.history.take().unwrap_or_default();
            // Those describe the old payload.
            history.json_kind = None;
            history.flushed_as = 0;
            self.histories.insert(heir, history);
        }
    }

    /// Completes the task that is about to be logged as `id`.
    pub fn endow(&mut self, id: TaskId, task: Task) -> Task {
        Task { history: self.histories.remove(&id).or(task.history), ..task }
    }
}
