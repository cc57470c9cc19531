//! The order in which tasks wait, on a worker and at a bank alike.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use serde::{Deserialize, Serialize};

use crate::task::Label;
use crate::{JobId, ScopeId};

/// Waiting tasks. Jobs take turns; within a job it is highest priority first, then deepest first.
///
/// Deepest first keeps the frontier small and the longest chain moving. Tasks are given away from
/// the other end, since shallow ones tend to have the most work below them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Queue<T> {
    jobs: BTreeMap<JobId, Levels<T>>,
    /// The job that was served last.
    turn: Option<JobId>,
    len: usize,
    /// An emptied level, kept so that a chain does not allocate at every step.
    #[serde(skip, default = "VecDeque::new")]
    spare: VecDeque<T>,
}

/// One job's tasks by priority, depth and scope. No level is empty.
type Levels<T> = BTreeMap<(i32, u32, Option<ScopeId>), VecDeque<T>>;

#[derive(Clone, Copy)]
enum End {
    Next,
    Last,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue { jobs: BTreeMap::new(), turn: None, len: 0, spare: VecDeque::new() }
    }
}

impl<T> Queue<T> {
    /// Adds a task.
    pub fn push(&mut self, label: &Label, task: T) {
        let level = self.jobs.entry(label.job).or_default().entry((
            label.priority,
            label.depth,
            label.scope,
        ));
        level.or_insert_with(|| std::mem::take(&mut self.spare)).push_back(task);
        self.len += 1;
    }

    /// Takes the task that should run next.
    pub fn pop_next(&mut self) -> Option<T> {
        self.pop(End::Next)
    }

    /// Takes the task that is best given away.
    pub fn pop_last(&mut self) -> Option<T> {
        self.pop(End::Last)
    }

    /// Takes every task of `job`.
    pub fn remove_job(&mut self, job: JobId) -> impl Iterator<Item = T> + use<T> {
        let levels = self.jobs.remove(&job).unwrap_or_default();
        self.len -= levels.values().map(VecDeque::len).sum::<usize>();
        levels.into_values().flatten()
    }

    /// Takes every task whose scope is one of `scopes`.
    pub fn remove_scopes(&mut self, scopes: impl Fn(ScopeId) -> bool) -> Vec<T> {
        let mut removed = Vec::new();
        self.jobs.retain(|_, levels| {
            let levels_of_scopes = levels.extract_if(.., |level, _| level.2.is_some_and(&scopes));
            removed.extend(levels_of_scopes.flat_map(|(_, tasks)| tasks));
            !levels.is_empty()
        });
        self.len -= removed.len();
        removed
    }

    /// Every task.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.jobs.values().flat_map(|levels| levels.values().flatten())
    }

    /// How many tasks wait.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether none waits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn pop(&mut self, end: End) -> Option<T> {
        let later = self.turn.and_then(|turn| self.jobs.range((Excluded(turn), Unbounded)).next());
        let job = *later.or(self.jobs.first_key_value())?.0;
        self.turn = Some(job);
        let levels = self.jobs.get_mut(&job)?;
        let mut level = match end {
            End::Next => levels.last_entry()?,
            End::Last => levels.first_entry()?,
        };
        let task = match end {
            End::Next => level.get_mut().pop_back(),
            End::Last => level.get_mut().pop_front(),
        };
        if level.get().is_empty() {
            self.spare = level.remove();
            self.spare.shrink_to(16);
            if levels.is_empty() {
                self.jobs.remove(&job);
            }
        }
        self.len -= 1;
        task
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BankId;
    use crate::task::Kind;

    fn queue(tasks: &[(u64, i32, u32)]) -> Queue<(u64, i32, u32)> {
        let mut queue = Queue::default();
        for &(job, priority, depth) in tasks {
            let label = Label {
                job: JobId::new(BankId::FIRST, job),
                scope: None,
                kind: Kind(0),
                depth,
                priority,
            };
            queue.push(&label, (job, priority, depth));
        }
        queue
    }

    #[test]
    fn priority_comes_before_depth_and_shallow_tasks_are_given_away() {
        let mut queue = queue(&[(0, 0, 5), (0, 0, 9), (0, 1, 2), (0, 0, 1)]);
        assert_eq!(queue.pop_next(), Some((0, 1, 2)));
        assert_eq!(queue.pop_last(), Some((0, 0, 1)));
        assert_eq!(queue.pop_next(), Some((0, 0, 9)));
        assert_eq!(queue.len(), 1);
    }

    #[test]
    fn a_deep_job_does_not_starve_a_shallow_one() {
        let mut queue = queue(&[(0, 0, 99), (0, 0, 98), (0, 0, 97), (1, 0, 0), (1, 0, 0)]);
        let jobs: Vec<_> = std::iter::from_fn(|| queue.pop_next()).map(|task| task.0).collect();
        assert_eq!(jobs, [0, 1, 0, 1, 0]);
    }
}
