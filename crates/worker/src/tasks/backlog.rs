//! Counts the tasks that lack a slot, and sends them to the idle slots that the bank has found for them.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::opening::{Backlog, MAX_LISTED, Opening, Requirement};
use allback_protocol::task::{Kind, Place};

use super::{State, Tasks};

/// A task that keeps failing waits so long for the worker that it was aimed at, and may then go to an idle slot. The
/// run in its way may be waiting for it. A try there need not count, so this also bounds how many are made in vain.
const AIMED_PATIENCE: Time = Time::from_secs(10);

impl Tasks {
    /// How many tasks [`Tasks::backlogs`] looks at.
    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// Lets go of the tasks that keep failing, and have waited here for too long.
    pub fn loosen_aimed(&mut self, now: Time) {
        let waiting = self.held.iter_mut().filter(|(_, task)| task.state == State::Waiting);
        for failure in waiting.map(|(_, task)| &mut task.failure).filter(|it| it.keeps_failing) {
            failure.may_move = now >= *failure.waits_since.get_or_insert(now) + AIMED_PATIENCE;
        }
    }

    /// All that wait for a slot.
    pub fn backlogs(&self) -> Vec<Backlog> {
        let (mut seen, large) = (BTreeMap::<_, (u32, u32)>::new(), self.large_that_stay());
        for (at, task) in self.held.iter().filter(|(_, task)| task.state == State::Waiting) {
            let counts =
                seen.entry((task.call.label.kind, task.call.label.extra_slots)).or_default();
            counts.0 += 1;
            counts.1 += u32::from(self.is_movable(at) && !large.contains(&at));
        }
        let backlog = |((kind, extra_slots), (tasks, movable))| Backlog {
            of: Requirement { kind: self.listed(kind), extra_slots },
            tasks,
            movable,
        };
        seen.into_iter().take(MAX_LISTED).map(backlog).collect()
    }

    /// Passes on waiting tasks, however often they have been shed. No more than `spare` small ones lack a slot here.
    pub fn fill(&mut self, Opening { of, tasks, to }: Opening, spare: usize) {
        let kinds = [of.kind, of.kind.in_json()];
        let suits = |tasks: &Tasks, at: usize| {
            let label = &tasks[at].call.label;
            label.extra_slots == of.extra_slots
                && kinds.contains(&label.kind.without_results())
                && tasks.is_movable(at)
        };
        let mut going = Vec::new();
        if of.extra_slots > 0 {
            let (line, staying) = (self.room.line().map(|it| it.0), self.large_that_stay());
            going.extend(line.filter(|&at| suits(self, at) && !staying.contains(&at)));
            going.drain(..going.len().saturating_sub(tasks as usize));
            going = self.room.release(|at| going.contains(&at));
        } else {
            let mut kept = Vec::new();
            while going.len() < spare.min(tasks as usize)
                && let Some(at) = self.queue.pop_last()
            {
                if suits(self, at) { going.push(at) } else { kept.push(at) }
            }
            kept.into_iter().rev().for_each(|at| self.queue.push(&self.held[at].call.label, at));
        }
        going.into_iter().for_each(|at| self.shedding().pass_to(at, Place::With(to)));
    }

    /// Whether a waiting task would do as well elsewhere, and could be there soon.
    fn is_movable(&self, at: usize) -> bool {
        let task = &self.held[at];
        let is_unsaved =
            || task.id.is_none() && self.tables.unsaved_tables.has_bulky(&task.call.tables);
        // A try counts only where its bank has aimed it, so a bad task that kept moving would never be given up.
        let is_bound = task.is_sticky || task.failure.keeps_failing && !task.failure.may_move;
        !is_bound && !self.reads_here(at) && !is_unsaved()
    }

    /// Those that need memory, or a whole worker. An idle slot says nothing of either.
    fn large_that_stay(&self) -> Vec<usize> {
        self.room.line().filter(|(_, needs)| !needs.is_only_wide()).map(|(at, _)| at).collect()
    }

    /// The kind by which the bank knows a task.
    fn listed(&self, kind: Kind) -> Kind {
        self.types.of_delivered(kind).map_or(kind.without_results(), |(listed, _)| listed)
    }
}
