//! The order in which tasks wait on a worker. A bank keeps the same.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::pack::{MAX_LOOSE, Pile};
use crate::summary::{JobSummary, MAX_JOBS, QueueSummary};
use crate::task::{Family, Label};
use crate::{JobId, ScopeId};

/// Waiting tasks. Jobs take turns; within a job it is highest priority first, then deepest first.
///
/// Deepest first keeps the frontier small. Of the highest priority,
/// the shallowest are given away, since they tend to have the most work below them.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "T: Serialize + DeserializeOwned")]
pub struct Queue<T> {
    jobs: BTreeMap<JobId, Levels<T>>,
    /// The job that was served last.
    turn: Option<JobId>,
    len: usize,
    /// Whether each family has levels of its own. Only a worker chooses among them.
    by_family: bool,
    /// An emptied level, kept so that a chain does not allocate at every step.
    #[serde(skip, default = "Pile::default")]
    spare: Pile<T>,
}

/// A queue this long keeps only a few tasks of each level unpacked. With thousands of priorities it
/// would otherwise take three times the memory, and all its levels would grow in the same moment.
const HUGE: usize = 1 << 18;
const MAX_LOOSE_IF_HUGE: usize = 32;

/// One job's tasks. No level is empty.
type Levels<T> = BTreeMap<Level, Pile<T>>;

/// What the tasks of a job that wait together have in common. The greatest level comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in a label")]
pub struct Level {
    pub priority: i32,
    pub depth: u32,
    pub scope: Option<ScopeId>,
    pub family: Family,
}

/// Which of a job's tasks to take.
#[derive(Clone, Copy)]
pub enum End {
    /// The newest of the deepest of the highest priority.
    Next,
    /// The oldest of the shallowest of the highest priority.
    Last,
    /// The oldest of the shallowest of the lowest priority.
    Worst,
    /// The newest of this level.
    Newest(Level),
    /// The oldest of this level.
    Oldest(Level),
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue {
            jobs: BTreeMap::new(),
            turn: None,
            len: 0,
            by_family: false,
            spare: Pile::default(),
        }
    }
}

impl<T: Serialize + DeserializeOwned> Queue<T> {
    /// An empty queue that keeps families apart.
    pub fn by_family() -> Self {
        Queue { by_family: true, ..Queue::default() }
    }

    /// Adds a task.
    pub fn push(&mut self, label: &Label, task: T) {
        let most_loose = if self.len < HUGE { MAX_LOOSE } else { MAX_LOOSE_IF_HUGE };
        self.level(label).push(task, most_loose);
        self.len += 1;
    }

    /// Takes the task that should run next.
    pub fn pop_next(&mut self) -> Option<T> {
        let job = self.take_turn()?;
        self.pop(job, End::Next)
    }

    /// Takes the task of `job` that should run next.
    pub fn pop_next_of(&mut self, job: JobId) -> Option<T> {
        self.pop(job, End::Next)
    }

    /// Takes the task that is best given away.
    pub fn pop_last(&mut self) -> Option<T> {
        let job = self.take_turn()?;
        self.pop(job, End::Last)
    }

    /// Takes the task of `job` that is best given away.
    pub fn pop_last_of(&mut self, job: JobId) -> Option<T> {
        self.pop(job, End::Last)
    }

    /// Takes the task of `job` that would wait longest: the shallowest of the lowest priority.
    pub fn pop_worst_of(&mut self, job: JobId) -> Option<T> {
        self.pop(job, End::Worst)
    }

    /// Takes a task of the same job, priority, depth and scope as `label`.
    pub fn pop_labelled(&mut self, label: &Label) -> Option<T> {
        self.pop(label.job, End::Newest(self.level_of(label)))
    }

    /// The jobs that have tasks here, in order.
    pub fn jobs(&self) -> impl ExactSizeIterator<Item = JobId> {
        self.jobs.keys().copied()
    }

    /// The priority and depth of the task of `job` that should run next.
    pub fn best_of(&self, job: JobId) -> Option<(i32, u32)> {
        self.best_first(job).next().map(|(level, _)| (level.priority, level.depth))
    }

    /// Each level of `job` with the number of its tasks, from the best to the worst.
    pub fn best_first(
        &self,
        job: JobId,
    ) -> impl DoubleEndedIterator<Item = (Level, usize)> + Clone {
        let levels = self.jobs.get(&job).into_iter().flatten().rev();
        levels.map(|(&level, tasks)| (level, tasks.len()))
    }

    /// Whether the tasks of some job differ in priority.
    pub fn is_ranked(&self) -> bool {
        let priority = |level: Option<(&Level, _)>| level.map(|(level, _)| level.priority);
        self.jobs.values().any(|it| priority(it.first_key_value()) != priority(it.last_key_value()))
    }

    /// How many tasks of `job` have a priority over `above`. It stops counting at `enough`.
    pub fn count(&self, job: JobId, above: Option<i32>, enough: usize) -> usize {
        let mut tasks = 0;
        for (Level { priority, .. }, more) in self.best_first(job) {
            if tasks >= enough || Some(priority) <= above {
                break;
            }
            tasks += more;
        }
        tasks
    }

    /// A summary of this `depth`.
    pub fn summary(&self, depth: u32) -> QueueSummary {
        let stock = |job| {
            let (mut tasks, mut floor) = (0, 0);
            for (Level { priority, .. }, more) in self.best_first(job) {
                if tasks < depth as usize {
                    floor = priority;
                } else if tasks >= 16 * depth as usize {
                    break;
                }
                tasks += more;
            }
            JobSummary { job, tasks: tasks.try_into().unwrap_or(u32::MAX), floor }
        };
        QueueSummary { depth, stocks: self.jobs().take(MAX_JOBS).map(stock).collect() }
    }

    /// Drops every task of `job`.
    pub fn remove_job(&mut self, job: JobId) {
        let levels = self.jobs.remove(&job).unwrap_or_default();
        self.len -= levels.values().map(Pile::len).sum::<usize>();
    }

    /// Takes at most `most` of the tasks whose scope is one of `scopes`.
    pub fn take_of_scopes(&mut self, scopes: impl Fn(ScopeId) -> bool, most: usize) -> Vec<T> {
        let mut taken = Vec::new();
        self.jobs.retain(|_, levels| {
            // There may be millions of levels, so the search ends as soon as it has enough.
            let mut found = levels.extract_if(.., |level, _| level.scope.is_some_and(&scopes));
            let mut rest = None;
            while taken.len() < most
                && let Some((level, mut tasks)) = found.next()
            {
                taken.extend(std::iter::from_fn(|| tasks.pop_newest()).take(most - taken.len()));
                rest = (!tasks.is_empty()).then_some((level, tasks));
            }
            drop(found);
            levels.extend(rest);
            !levels.is_empty()
        });
        self.len -= taken.len();
        taken
    }

    /// Drops the tasks that are not to be kept. It reads all, so it is for what is rare.
    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.jobs.retain(|_, levels| {
            levels.retain(|_, tasks| {
                let all = Vec::from_iter(std::iter::from_fn(|| tasks.pop_newest()));
                self.len -= all.len();
                all.into_iter().rev().filter(&keep).for_each(|it| tasks.push(it, MAX_LOOSE));
                self.len += tasks.len();
                !tasks.is_empty()
            });
            !levels.is_empty()
        });
    }

    /// Shows `visit` every task.
    pub fn visit(&self, mut visit: impl FnMut(&T)) {
        self.jobs.values().flat_map(Levels::values).for_each(|level| level.visit(&mut visit));
    }

    /// How many tasks wait.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether none waits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn level_of(&self, &Label { priority, depth, scope, family, .. }: &Label) -> Level {
        Level {
            priority,
            depth,
            scope,
            family: if self.by_family { family } else { Family::FIRST },
        }
    }

    /// Where a task waits.
    fn level(&mut self, label: &Label) -> &mut Pile<T> {
        let level = self.level_of(label);
        let level = self.jobs.entry(label.job).or_default().entry(level);
        level.or_insert_with(|| std::mem::take(&mut self.spare))
    }

    /// Names each job that has tasks here in turn.
    pub fn take_turn(&mut self) -> Option<JobId> {
        let later = self.turn.and_then(|turn| self.jobs.range((Excluded(turn), Unbounded)).next());
        let job = *later.or(self.jobs.first_key_value())?.0;
        self.turn = Some(job);
        self.turn
    }

    /// Takes a task of `job`. It finds one if there is one, unless `end` names an empty level.
    pub fn pop(&mut self, job: JobId, end: End) -> Option<T> {
        let levels = self.jobs.get_mut(&job)?;
        let mut level = match end {
            End::Next => levels.last_entry()?,
            End::Worst => levels.first_entry()?,
            End::Newest(level) | End::Oldest(level) => match levels.entry(level) {
                Entry::Occupied(level) => level,
                Entry::Vacant(_) => return None,
            },
            End::Last => {
                let best =
                    Level { priority: levels.last_key_value()?.0.priority, ..Level::default() };
                let (&shallowest, _) = levels.range(best..).next().or(levels.last_key_value())?;
                let Entry::Occupied(level) = levels.entry(shallowest) else { return None };
                level
            }
        };
        let task = match end {
            End::Next | End::Newest(_) => level.get_mut().pop_newest(),
            End::Last | End::Oldest(_) | End::Worst => level.get_mut().pop_old(),
        };
        if level.get().is_empty() {
            self.spare = level.remove();
            self.spare.shrink();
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

    fn label(job: u64, priority: i32, depth: u32) -> Label {
        let job = JobId::new(BankId::FIRST, job);
        Label { depth, priority, ..Label::first(job, Kind(0)) }
    }

    fn queue(tasks: &[(u64, i32, u32)]) -> Queue<(u64, i32, u32)> {
        let mut queue = Queue::default();
        for &(job, priority, depth) in tasks {
            queue.push(&label(job, priority, depth), (job, priority, depth));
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
    fn an_idle_worker_is_not_given_the_worst_task() {
        let mut queue = queue(&[(0, -1, 0), (0, 1, 9), (0, 1, 4)]);
        assert_eq!(queue.pop_last(), Some((0, 1, 4)));
    }

    #[test]
    fn a_deep_job_does_not_starve_a_shallow_one() {
        let mut queue = queue(&[(0, 0, 99), (0, 0, 98), (0, 0, 97), (1, 0, 0), (1, 0, 0)]);
        let jobs: Vec<_> = std::iter::from_fn(|| queue.pop_next()).map(|task| task.0).collect();
        assert_eq!(jobs, [0, 1, 0, 1, 0]);
    }
}

#[test]
fn members_of_many_scopes_are_taken_without_a_look_at_the_rest() {
    let account = |serial| JobId::new(crate::BankId::FIRST, serial);
    let (mut queue, looks) = (Queue::default(), std::cell::Cell::new(0));
    for task in 0..3000 {
        let (job, scope, family) = (account(0), Some(account(1 + task / 3)), Family::default());
        let label = Label { scope, family, ..Label::first(job, crate::task::Kind(0)) };
        queue.push(&label, task);
    }
    let is_cancelled = |_| {
        looks.set(looks.get() + 1);
        true
    };
    let mut taken = Vec::from_iter((0..30).flat_map(|_| queue.take_of_scopes(is_cancelled, 100)));
    taken.sort_unstable();
    assert!(taken.into_iter().eq(0..3000) && queue.is_empty());
    assert!(looks.get() < 1100, "{} looks", looks.get());
}
