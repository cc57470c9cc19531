//! Waiting tasks leave: for the bank, or for another worker.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use allback_protocol::commit::WorkerDemand;
use allback_protocol::mark::Mark;
use allback_protocol::summary::Pass;
use allback_protocol::task::{Label, Place};
use allback_protocol::{JobId, TableId, TaskId};

use super::{Held, State, Tasks};
use crate::Call;

/// So many readers are passed over in search of tasks to shed. A queue with more has little else.
const MAX_PASSED_OVER: usize = 64;

/// A task that has been shed so often, and has always come back, stays until the bank [names](Tasks::fill) an idle slot. It
/// loses its place in the queue each time, and so is the next to be shed, while no other worker may have room for it either.
const MOST_SHEDS: usize = 3;
const REMEMBERED_SHEDS: usize = 64;

/// The marks of the tasks that were shed last.
#[derive(Default)]
pub(crate) struct LatestSheds(VecDeque<Mark>);

impl LatestSheds {
    /// Says whether this task may be shed once more, and counts that if so.
    fn admit(&mut self, mark: Mark) -> bool {
        let may = self.0.iter().filter(|&&it| it == mark).count() < MOST_SHEDS;
        if may {
            self.0.truncate(REMEMBERED_SHEDS - 1);
            self.0.push_front(mark);
        }
        may
    }
}

/// Chooses waiting tasks to give up or pass on.
pub(crate) struct Shedding<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn shedding(&mut self) -> Shedding<'_> {
        Shedding { tasks: self }
    }
}

impl Shedding<'_> {
    /// Hands a task straight back to the bank that has just delivered it.
    pub fn refuse(&mut self, id: TaskId) {
        self.tasks.changes.given_up.push(id);
    }

    /// Hands a task that is not running or queued back to the bank.
    pub fn give_up(&mut self, at: usize) {
        let Held { call, id, speculation, .. } = self.tasks.remove(at);
        match id {
            Some(id) => self.tasks.changes.given_up.push(id),
            None => self.tasks.send(call, speculation),
        }
    }

    /// Gives up at most `tasks` waiting tasks. Those here for their key go only if `swamped`.
    ///
    /// It passes over sticky tasks and the readers of tables that are here, and gives the label of one that is
    /// [tied](Tasks::is_tied).
    pub fn shed(&mut self, mut tasks: usize, swamped: bool) -> Option<Label> {
        let (mut kept, mut tied) = (Vec::new(), None);
        // Beside a sticky backlog it may be asked for ever, and a job that was left no task here would never have a turn.
        let leaves_one = self.tasks.queue.jobs().len() > 1
            && self.tasks.held.iter().any(|(_, task)| task.is_sticky);
        while tasks > 0
            && kept.len() < MAX_PASSED_OVER
            && let Some(at) = self.tasks.queue.pop_last()
        {
            let (is_tied, reads_here) = (self.tasks.is_tied(at), self.tasks.reads_here(at));
            let task = &mut self.tasks.held[at];
            let is_last = leaves_one && self.tasks.queue.best_of(task.call.label.job).is_none();
            if reads_here || task.is_sticky || is_last {
                tied = tied.or(is_tied.then_some(task.call.label));
                kept.push(at);
                continue;
            } else if task.keyed && !swamped {
                kept.push(at);
                break;
            } else if task.id.is_none()
                && self.tasks.tables.unsaved_tables.has_bulky(&task.call.tables)
            {
                // The bank could take it only after the save, which would feed no idle slot for seconds.
                task.state = State::Placing;
                self.tasks.placing.push(at);
            } else if task.id.is_none() || self.tasks.latest_sheds.admit(task.call.mark) {
                self.give_up(at);
            } else {
                kept.push(at);
                continue;
            }
            tasks -= 1;
        }
        kept.into_iter()
            .rev()
            .for_each(|at| self.tasks.queue.push(&self.tasks.held[at].call.label, at));
        tied
    }

    /// Gives up the waiting tasks of the jobs whose windows are shut, or the bank would send no others in their place.
    /// Tied ones stay for as long as their job makes nothing here, since the bank would scatter them.
    pub fn shed_shut(&mut self) {
        for job in Vec::from_iter(self.tasks.windows.news().held_back()) {
            let windows = &self.tasks.windows;
            let keeps_tied = !windows.is_prolific(job) && windows.news().pause(job).is_none();
            while let Some(at) = self.tasks.queue.pop_worst_of(job) {
                if keeps_tied && self.tasks.is_tied(at) {
                    self.tasks.queue.push(&self.tasks.held[at].call.label, at);
                    break;
                }
                self.give_up(at);
            }
        }
    }

    /// Gives up the sticky tasks that wait. A newcomer may have taken their keys, and they may be hours of work.
    pub fn shed_sticky(&mut self) {
        if self.tasks.held.iter().any(|(_, task)| task.is_sticky) {
            self.shed_those(|tasks, at| tasks[at].is_sticky);
        }
    }

    /// Gives up each waiting task that `must_go`.
    pub fn shed_those(&mut self, must_go: impl Fn(&Tasks, usize) -> bool) {
        let mut kept = Vec::new();
        while let Some(at) = self.tasks.queue.pop_next() {
            if must_go(self.tasks, at) { self.give_up(at) } else { kept.push(at) }
        }
        kept.into_iter()
            .rev()
            .for_each(|at| self.tasks.queue.push(&self.tasks.held[at].call.label, at));
    }

    /// Gives up at most so many waiting `tasks` of `job`, of those that would do as well on any other worker.
    pub fn hand_back(&mut self, job: JobId, mut tasks: usize) {
        let mut kept = Vec::new();
        while tasks > 0
            && kept.len() < MAX_PASSED_OVER
            && let Some(at) = self.tasks.queue.pop_last_of(job)
        {
            let Held { id, call, failure, is_sticky, .. } = &self.tasks.held[at];
            let is_bulky = id.is_none() && self.tasks.tables.unsaved_tables.has_bulky(&call.tables);
            // A try counts only where its bank has aimed it, so a bad task that kept moving would never be given up.
            if self.tasks.is_tied(at) || *is_sticky || is_bulky || failure.keeps_failing {
                kept.push(at);
            } else {
                self.give_up(at);
                tasks -= 1;
            }
        }
        kept.into_iter().for_each(|at| self.tasks.queue.push(&self.tasks.held[at].call.label, at));
    }

    /// Gives up the large tasks that wait.
    pub fn shed_large(&mut self) {
        self.tasks.room.release(|_| true).into_iter().for_each(|at| self.give_up(at));
    }

    /// Gives the bank what is too much to wait here, by number or by size.
    pub fn spill(&mut self, demand: WorkerDemand) {
        self.spill_by_number(demand.most_waiting());
        // Weighing looks at every task, so a fair part of them should be new.
        if let Some(most) = self.tasks.windows.news().waiting_bytes
            && self.tasks.unweighed_bytes > most / 4
        {
            self.tasks.unweighed_bytes = 0;
            self.spill_by_size(most, demand.least_waiting());
        }
    }

    /// Gives the bank what waits here beyond `most` tasks: the worst of the job that has the most.
    ///
    /// A bank keeps a worker's tasks unpacked, and takes them all back in the entry that fences it.
    /// Millions of them would cost it gigabytes, and stall it for seconds.
    pub(super) fn spill_by_number(&mut self, most: usize) {
        if self.tasks.queue.len() <= most {
            return;
        }
        let size = |job| (self.tasks.queue.count(job, None, usize::MAX), job);
        let mut sizes: BinaryHeap<_> = self.tasks.queue.jobs().map(size).collect();
        for _ in most..self.tasks.queue.len() {
            let mut largest = sizes.peek_mut().expect("tasks wait");
            largest.0 -= 1;
            let at = self.tasks.queue.pop_worst_of(largest.1).expect("it was counted");
            self.give_up(at);
        }
    }

    /// The same beyond `most` bytes, but `least` tasks stay.
    fn spill_by_size(&mut self, most: usize, least: usize) {
        let mut by_job = BTreeMap::<JobId, usize>::new();
        for (_, task) in self.tasks.held.iter().filter(|(_, it)| it.state == State::Waiting) {
            *by_job.entry(task.call.label.job).or_default() += task.call.frontier_bytes();
        }
        let mut total: usize = by_job.values().sum();
        let mut sizes = BinaryHeap::from_iter(by_job.into_iter().map(|(job, bytes)| (bytes, job)));
        while total > most
            && self.tasks.queue.len() > least
            && let Some((of_job, job)) = sizes.pop()
        {
            // Tasks of several slots wait outside the queue.
            let Some(at) = self.tasks.queue.pop_worst_of(job) else { continue };
            let bytes = self.tasks.held[at].call.frontier_bytes().min(of_job);
            total -= bytes;
            sizes.push((of_job - bytes, job));
            self.give_up(at);
        }
    }

    /// Passes waiting tasks to another worker, but keeps half of those that it asks for.
    pub fn pass(&mut self, Pass { job, above, tasks, to }: Pass) {
        let tasks = tasks as usize;
        for _ in 0..tasks.min(self.tasks.queue.count(job, above, 2 * tasks) / 2) {
            let at = self.tasks.queue.pop_last_of(job).expect("it was just counted");
            if self.tasks.is_tied(at) || self.tasks[at].is_sticky {
                return self.tasks.queue.push(&self.tasks.held[at].call.label, at);
            }
            self.pass_to(at, Place::With(to));
        }
    }

    /// Passes on up to `most` waiting tasks of `job` that are `wanted`, looking at no more than `looks`.
    pub fn deal(
        &mut self,
        job: JobId,
        (mut most, looks): (usize, usize),
        place: Place,
        wanted: impl Fn(&Tasks, usize) -> bool,
    ) {
        let mut kept = Vec::new();
        for _ in 0..looks {
            let Some(at) = self.tasks.queue.pop_last_of(job) else { break };
            if wanted(self.tasks, at) {
                self.pass_to(at, place);
                most -= 1;
            } else {
                kept.push(at);
            }
            if most == 0 {
                break;
            }
        }
        kept.into_iter().for_each(|at| self.tasks.queue.push(&self.tasks.held[at].call.label, at));
    }

    /// Gives up all that waits here. Tied tasks go to the `place` for their table, and so stay together.
    pub fn shed_all(&mut self, mut place: impl FnMut(Option<TableId>) -> Place) {
        while let Some(at) = self.tasks.queue.pop_last() {
            match self.tasks.is_tied(at) {
                true => self.pass_to(
                    at,
                    place(self.tasks.read_stats.table_of(&self.tasks[at].call.tables)),
                ),
                false => self.give_up(at),
            }
        }
    }

    /// Gives back the shared goal with this label, if it still waits here.
    pub fn recall(&mut self, label: &Label) {
        if let Some(at) = self.tasks.queue.pop_labelled(label) {
            self.pass_to(at, Place::Parked);
        }
    }

    /// Has the bank place a task that is not running or queued.
    pub fn pass_to(&mut self, at: usize, place: Place) {
        let Held { call, id, speculation, .. } = self.tasks.remove(at);
        match id {
            Some(id) => self.tasks.changes.passed.push((id, place)),
            None => self.tasks.send(Call { place, ..call }, speculation),
        }
    }
}
