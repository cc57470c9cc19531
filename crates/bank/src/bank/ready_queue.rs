//! The tasks at a bank that no worker holds.
//!
//! Each job keeps its own in its [part](super::job_part). A ready queue only gives turns to the jobs that have
//! tasks of one [class](super::queues), or that are [set aside](super::set_aside) together.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::JobId;
use allback_protocol::task::Label;
use serde::{Deserialize, Serialize};

use super::child_batch::ChildBatch;
use super::deferred::Budget;
use super::job_part::JobParts;
use super::levels::{End, Level};
use super::task::Task;
use super::task_queue::TaskQueue;
use super::windows::Windows;

/// Names a queue. All of its tasks can thus be given another purpose in one step, however many jobs they are of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ReadyQueue(u64);

/// Who has tasks in each queue.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Rosters {
    /// None is empty.
    by_queue: BTreeMap<ReadyQueue, Roster>,
    /// How many queues there have been.
    made: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Roster {
    jobs: BTreeSet<JobId>,
    /// The job that was served last.
    turn: Option<JobId>,
    tasks: usize,
}

impl Rosters {
    /// Notes that `job` had so many tasks in `queue` `before`, and has so many `now`.
    pub fn note(&mut self, queue: ReadyQueue, job: JobId, before: usize, now: usize) {
        let mut roster = match self.by_queue.entry(queue) {
            _ if before == now => return,
            Entry::Occupied(roster) => roster,
            vacant => vacant.insert_entry(Roster::default()),
        };
        let Roster { jobs, tasks, .. } = roster.get_mut();
        *tasks = *tasks + now - before;
        if *tasks == 0 {
            roster.remove();
        } else if before == 0 {
            jobs.insert(job);
        } else if now == 0 {
            jobs.remove(&job);
        }
    }
}

impl ReadyQueue {
    pub(super) fn new(parts: &mut JobParts) -> ReadyQueue {
        parts.rosters.made += 1;
        ReadyQueue(parts.rosters.made)
    }

    pub fn len(self, parts: &JobParts) -> usize {
        self.roster(parts).map_or(0, |roster| roster.tasks)
    }

    pub fn is_empty(self, parts: &JobParts) -> bool {
        self.roster(parts).is_none()
    }

    /// How many tasks may be handed out.
    pub fn ready(self, parts: &JobParts, windows: &Windows) -> usize {
        let held = windows.news().held_back().filter_map(|job| self.of(parts, job));
        self.len(parts).saturating_sub(held.map(TaskQueue::len).sum())
    }

    /// The tasks of `job`, if it has any here.
    pub fn of(self, parts: &JobParts, job: JobId) -> Option<&TaskQueue> {
        parts.get(job)?.queue(self).filter(|tasks| tasks.len() > 0)
    }

    /// The jobs that have tasks here, in order, and those tasks.
    pub fn jobs(self, parts: &JobParts) -> impl Iterator<Item = (JobId, &TaskQueue)> + Clone {
        let jobs = self.roster(parts).into_iter().flat_map(|roster| &roster.jobs);
        jobs.filter_map(move |&job| Some((job, self.of(parts, job)?)))
    }

    /// Whether a task with this label is in memory.
    pub(super) fn has(self, parts: &JobParts, label: &Label) -> bool {
        self.of(parts, label.job).is_some_and(|tasks| tasks.levels().has(level(label)))
    }

    pub(super) fn push(self, parts: &mut JobParts, task: Task) {
        parts.change_queue(task.job(), self, |tasks, members| tasks.push(task, members));
    }

    /// Adds children that all have this label, without unpacking them.
    pub(super) fn push_children(self, parts: &mut JobParts, label: &Label, children: ChildBatch) {
        parts.change_queue(label.job, self, |it, members| {
            it.push_children(level(label), children, members)
        });
    }

    pub(super) fn pop_next(self, parts: &mut JobParts) -> Option<Task> {
        self.pop_in_turn(parts, End::Next, |_| true)
    }

    pub(super) fn pop_next_of(self, parts: &mut JobParts, job: JobId) -> Option<Task> {
        self.of(parts, job)?;
        self.pop(parts, job, End::Next)
    }

    /// Takes the task that a worker should have next.
    pub(super) fn pop_ready(self, parts: &mut JobParts, windows: &Windows) -> Option<Task> {
        self.pop_in_turn(parts, End::Next, |job| !windows.is_shut(job))
    }

    /// Takes the task that another bank should have next.
    pub(super) fn pop_spare(self, parts: &mut JobParts, windows: &Windows) -> Option<Task> {
        self.pop_in_turn(parts, End::Spare, |job| !windows.is_shut(job))
    }

    /// Undoes [`ReadyQueue::pop_ready`], so that the task's job has the next turn again.
    pub(super) fn put_back(self, parts: &mut JobParts, task: Task) {
        let job = task.job();
        self.push(parts, task);
        let roster = parts.rosters.by_queue.get_mut(&self).expect("it has just got a task");
        roster.turn = roster.jobs.range(..job).next_back().copied();
    }

    /// Gives the turn to a job that depends on a new worker's `serial`. Workers that each last for only one task would
    /// otherwise all get the same job first. Multiples of the golden ratio spread evenly, whatever serials are skipped.
    pub(super) fn deal_anew(self, parts: &mut JobParts, serial: u64) {
        let Some(Roster { jobs, turn, .. }) = parts.rosters.by_queue.get_mut(&self) else { return };
        let fraction = serial.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        *turn = jobs.iter().nth(((fraction * jobs.len() as u64) >> 32) as usize).copied();
    }

    /// See [`TaskQueue::pop_to_move`]. One job moves at a time, or each would have a blob in memory.
    pub(super) fn pop_to_move(self, parts: &mut JobParts, budget: &mut Budget) -> Option<Task> {
        let job = *self.roster(parts)?.jobs.last()?;
        parts.change_queue(job, self, |tasks, members| tasks.pop_to_move(budget, members))
    }

    /// Takes a task with this label, unless an earlier run of it may have left something behind.
    pub(super) fn take_untried(self, parts: &mut JobParts, label: &Label) -> Option<Task> {
        let task = self.pop(parts, label.job, End::Of(level(label)))?;
        if !task.is_untried() {
            self.push(parts, task);
            return None;
        }
        Some(task)
    }

    fn roster(self, parts: &JobParts) -> Option<&Roster> {
        parts.rosters.by_queue.get(&self)
    }

    fn pop(self, parts: &mut JobParts, job: JobId, end: End) -> Option<Task> {
        parts.change_queue(job, self, |tasks, members| tasks.pop(end, members))
    }

    fn pop_in_turn(
        self,
        parts: &mut JobParts,
        end: End,
        may_go: impl Fn(JobId) -> bool,
    ) -> Option<Task> {
        (0..self.roster(parts)?.jobs.len()).find_map(|_| {
            let Roster { jobs, turn, .. } = parts.rosters.by_queue.get_mut(&self)?;
            let later = turn.and_then(|turn| jobs.range((Excluded(turn), Unbounded)).next());
            *turn = later.or(jobs.first()).copied();
            let job = turn.filter(|&job| may_go(job))?;
            self.pop(parts, job, end)
        })
    }
}

fn level(label: &Label) -> Level {
    ((label.priority, label.depth), label.scope)
}
