//! The tasks at a bank that no worker holds.
//!
//! Each job keeps its own in its [part](super::job_part). A ready queue only gives turns to the jobs that have
//! tasks of one [class](super::queues), or that are [set aside](super::set_aside) together.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::JobId;
use allback_protocol::settings::Stake;
use allback_protocol::task::Label;
use serde::{Deserialize, Serialize};

use super::child_batch::ChildBatch;
use super::deferred::Budget;
use super::job_part::JobParts;
use super::levels::{End, Level};
use super::task::Task;
use super::task_queue::TaskQueue;
use super::turns::Turns;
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
    /// How often a job has entered the turns of any.
    #[serde(default)]
    entered: u64,
    /// Those that are not the default.
    #[serde(default)]
    stakes: BTreeMap<JobId, Stake>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Roster {
    jobs: BTreeSet<JobId>,
    turns: Turns,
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
        let Roster { jobs, turns, tasks } = roster.get_mut();
        let stake = || self.stakes.get(&job).copied().unwrap_or_default();
        *tasks = *tasks + now - before;
        if *tasks == 0 {
            roster.remove();
        } else if before == 0 {
            jobs.insert(job);
            self.entered += 1;
            turns.enter(job, stake(), self.entered);
        } else if now == 0 {
            jobs.remove(&job);
            turns.leave(job, stake());
        }
    }

    pub fn stake(&self, job: JobId) -> Stake {
        self.stakes.get(&job).copied().unwrap_or_default()
    }

    /// Sets the stake of a job that has tasks in these `queues`.
    pub fn set_stake(
        &mut self,
        job: JobId,
        stake: Stake,
        queues: impl Iterator<Item = ReadyQueue>,
    ) {
        let old = self.stakes.remove(&job).unwrap_or_default();
        self.stakes.extend((stake != Stake::default()).then_some((job, stake)));
        for queue in queues.take_while(|_| old != stake) {
            let Some(Roster { turns, .. }) = self.by_queue.get_mut(&queue) else { continue };
            turns.leave(job, old);
            self.entered += 1;
            turns.enter(job, stake, self.entered);
        }
    }

    pub fn remembered(&self) -> usize {
        self.stakes.len()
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

    /// The jobs of each owner that may have a turn.
    pub fn by_owner(self, parts: &JobParts) -> impl Iterator<Item = impl Iterator<Item = JobId>> {
        self.roster(parts).into_iter().flat_map(|roster| roster.turns.by_owner())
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
            it.push_children((level(label), label.escrow), children, members)
        });
    }

    /// Takes any job's next task, even if that may not run now.
    pub(super) fn pop_next(self, parts: &mut JobParts) -> Option<Task> {
        self.pop_in_turn(parts, |parts, job| self.pop(parts, job, End::Next))
    }

    pub(super) fn pop_next_of(self, parts: &mut JobParts, job: JobId) -> Option<Task> {
        self.of(parts, job)?;
        self.pop(parts, job, End::Next)
    }

    /// Takes the task that a worker should have next.
    pub(super) fn pop_ready(self, parts: &mut JobParts, windows: &Windows) -> Option<Task> {
        self.pop_in_turn(parts, |parts, job| self.pop_ready_of(parts, windows, job))
    }

    /// The same for one job, out of turn.
    pub(super) fn pop_ready_of(
        self,
        parts: &mut JobParts,
        windows: &Windows,
        job: JobId,
    ) -> Option<Task> {
        (!windows.is_shut(job)).then(|| self.pop(parts, job, End::Next))?
    }

    /// Takes the task that another bank should have next.
    pub(super) fn pop_spare(self, parts: &mut JobParts, windows: &Windows) -> Option<Task> {
        self.pop_in_turn(parts, |parts, job| {
            (!windows.is_shut(job)).then(|| self.pop(parts, job, End::Spare))?
        })
    }

    /// Undoes [`ReadyQueue::pop_ready`], so that the task's job has the next turn again.
    pub(super) fn put_back(self, parts: &mut JobParts, task: Task) {
        let (job, stake) = (task.job(), parts.stake(task.job()));
        self.push(parts, task);
        let roster = parts.rosters.by_queue.get_mut(&self).expect("it has just got a task");
        roster.turns.put_first(job, stake.owner);
    }

    /// See [`TaskQueue::pop_to_move`]. One job moves at a time, or each would have a blob in memory.
    pub(super) fn pop_to_move(self, parts: &mut JobParts, budget: &mut Budget) -> Option<Task> {
        let job = self.next_to_move(parts)?;
        parts.change_queue(job, self, |tasks, members| tasks.pop_to_move(budget, members))
    }

    pub(super) fn next_to_move(self, parts: &JobParts) -> Option<JobId> {
        self.roster(parts)?.jobs.iter().rev().copied().find(|&job| !parts.is_fixed(job))
    }

    /// The position of the last of some queues that are to be emptied, but for those that must wait for a cut.
    pub(super) fn next_to_empty(queues: &[ReadyQueue], parts: &JobParts) -> Option<usize> {
        queues.iter().rposition(|it| it.is_empty(parts) || it.next_to_move(parts).is_some())
    }

    /// Takes a task with this label, unless an earlier run of it may have left something behind.
    pub(super) fn take_untried(self, parts: &mut JobParts, label: &Label) -> Option<Task> {
        self.pop_if(parts, label.job, End::Of(level(label)), Task::is_untried)
    }

    /// Takes a job's task out of turn, if it `suits`. If not, the job keeps its place in the turns, which it would
    /// lose if its only task were taken and then pushed.
    pub(super) fn pop_if(
        self,
        parts: &mut JobParts,
        job: JobId,
        end: End,
        suits: impl FnOnce(&Task) -> bool,
    ) -> Option<Task> {
        parts.change_queue(job, self, |tasks, members| {
            let task = tasks.pop(end, members)?;
            if suits(&task) {
                return Some(task);
            }
            tasks.push(task, members);
            None
        })
    }

    /// The same for its next task, but that the job has had a turn if it gets one.
    pub(super) fn pop_as_turn(
        self,
        parts: &mut JobParts,
        job: JobId,
        suits: impl FnOnce(&Task) -> bool,
    ) -> Option<Task> {
        self.pop_if(parts, job, End::Next, suits).inspect(|_| self.end_turn(parts, job))
    }

    /// Has `job` wait for its next turn.
    pub(super) fn end_turn(self, parts: &mut JobParts, job: JobId) {
        let stake = parts.stake(job);
        parts.rosters.by_queue.entry(self).and_modify(|roster| roster.turns.serve(job, stake));
    }

    fn roster(self, parts: &JobParts) -> Option<&Roster> {
        parts.rosters.by_queue.get(&self)
    }

    fn pop(self, parts: &mut JobParts, job: JobId, end: End) -> Option<Task> {
        parts.change_queue(job, self, |tasks, members| tasks.pop(end, members))
    }

    /// Gives each job its turn, until `pop` finds a task.
    fn pop_in_turn(
        self,
        parts: &mut JobParts,
        pop: impl Fn(&mut JobParts, JobId) -> Option<Task>,
    ) -> Option<Task> {
        if let Some(job) = self.roster(parts)?.turns.only() {
            return pop(parts, job);
        }
        let serve = |parts: &mut JobParts, job| {
            self.end_turn(parts, job);
            pop(parts, job)
        };
        let first = self.roster(parts)?.turns.iter().next()?;
        serve(parts, first).or_else(|| {
            let others = self.roster(parts)?.turns.iter().filter(|&job| job != first);
            Vec::from_iter(others).into_iter().find_map(|job| serve(parts, job))
        })
    }
}

fn level(label: &Label) -> Level {
    ((label.priority, label.depth), label.scope)
}
