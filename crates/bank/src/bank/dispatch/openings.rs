//! Which tasks an idle slot could have, and their way to one that the leader has [found](allback_sched::pairing).

use allback_protocol::opening::{MAX_LISTED, Opening, Requirement};
use allback_protocol::size::{Class, Size};
use allback_protocol::task::{Kind, Place};
use allback_protocol::{TaskId, WorkerId};
use allback_sched::pairing::Stock;
use allback_sched::tuning::OPENING_LASTS;
use serde::{Deserialize, Serialize};

use super::census::{SAMPLE, by_kind};
use crate::bank::Bank;
use crate::bank::budget::Budget;
use crate::bank::queue::queues::Queues;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;
use crate::bank::workers::identities::Identity;
use crate::bank::workers::windows::Windows;

/// So many of those that a worker has yet to count are looked at.
const LATEST_DELIVERIES: u64 = 8;

/// The openings that stand, each with the time at which it lapses. A task that keeps going between a worker and the bank
/// may be at neither when it is asked for, so it is taken as it comes by.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Openings(Vec<(Opening, u64)>);

impl Openings {
    fn add(&mut self, opening: Opening, now_ms: u64) {
        self.0.retain(|(it, _)| (it.of, it.to) != (opening.of, opening.to));
        if opening.tasks > 0 && self.0.len() < MAX_LISTED {
            self.0.push((opening, now_ms + OPENING_LASTS.as_millis() as u64));
        }
    }

    pub fn lapse(&mut self, now_ms: u64) {
        self.0.retain(|&(_, until_ms)| now_ms < until_ms);
    }

    /// Where a task goes that the worker `from` has given back.
    pub fn place_for(&mut self, task: &Task, from: WorkerId) -> Place {
        let suits =
            |it: &&mut Opening| it.tasks > 0 && it.to != from && requirement(task) == Some(it.of);
        self.0.iter_mut().map(|it| &mut it.0).find(suits).map_or(Place::Anywhere, |opening| {
            opening.tasks -= 1;
            Place::With(opening.to)
        })
    }
}

impl Identity {
    /// The tasks that wait on it and could leave. It tells of new deliveries only with its next commit.
    pub fn stocks(&self, worker: WorkerId) -> impl Iterator<Item = Stock> {
        let told: u64 = self.backlogs.iter().map(|it| u64::from(it.tasks)).sum();
        let untold =
            u64::from(self.load().tasks.saturating_sub(self.demand.width)).saturating_sub(told);
        let latest = (0..self.tasks.delivered()).rev().take(untold.min(LATEST_DELIVERIES) as usize);
        let latest = latest.filter_map(|nth| self.tasks.get(&TaskId::delivered(nth)));
        let latest =
            latest.filter(|task| !task.is_reader).filter_map(requirement).map(|of| (of, 1));
        let counted =
            self.backlogs.iter().filter(|it| it.movable > 0).map(|it| (it.of, it.movable));
        counted.chain(latest).map(move |(of, tasks)| Stock { at: Some(worker), of, tasks })
    }
}

impl Bank {
    /// Whether `worker` knows this type, and its standing does not keep it from any such task.
    pub fn trusts(&self, worker: WorkerId, kind: Kind) -> bool {
        let identity = self.identities.live.get(&worker);
        identity.is_some_and(|it| it.profile.types.contains(kind) && !it.standing.doubts(kind))
    }
}

/// Passes on queued tasks, and has the rest of the opening stand. Beyond the first, they are no larger than `budget` allows.
pub(crate) fn fill(bank: &mut Bank, opening: Opening, budget: &mut Budget) {
    let Opening { of, tasks, to } = opening;
    let size = (of.extra_slots > 0).then_some(Size { extra_slots: of.extra_slots, memory_mib: 0 });
    let (mut going, mut kept) = (Vec::new(), Vec::new());
    if let Some(queue) =
        bank.queues.of_class(Class { kind: of.kind, size, shunned: Default::default() })
    {
        let mut looks = Budget::new(bank.rules.work_per_entry as usize);
        while going.len() < tasks as usize
            && (going.is_empty() || !budget.is_spent())
            && (kept.len() < SAMPLE && !looks.is_spent())
            && let Some(task) = queue.pop_spare(&mut bank.parts, &bank.windows)
        {
            let suits = requirement(&task) == Some(of);
            let (list, budget) =
                if suits { (&mut going, &mut *budget) } else { (&mut kept, &mut looks) };
            budget.spend(0, task.payload.len());
            list.push(task);
        }
        kept.into_iter().rev().for_each(|task| queue.push(&mut bank.parts, task));
    }
    let rest = Opening { tasks: tasks - going.len() as u32, ..opening };
    bank.openings.add(rest, bank.clock.now_ms());
    going.into_iter().for_each(|task| bank.place(Place::With(to), task));
}

/// What a task requires, if an idle slot that meets this is all that it needs.
fn requirement(task: &Task) -> Option<Requirement> {
    let is_plain = task.sticks_to().is_none() && (!task.is_large() || task.needs().is_only_wide());
    let extra_slots = task.needs().least.extra_slots;
    is_plain.then(|| Requirement { kind: task.kind.without_results(), extra_slots })
}

/// Unless such tasks need memory too, or another host.
fn extra_slots_of(class: Class) -> Option<u16> {
    Some(class)
        .filter(|it| it.shunned.is_empty())?
        .size
        .map_or(Some(0), |it| (it.memory_mib == 0 && it.extra_slots > 0).then_some(it.extra_slots))
}

impl Queues {
    /// The tasks in the self that wait for nothing but slots. Those in the common one are divided by a sample.
    pub fn queued_stocks(&self, parts: &JobParts, windows: &Windows) -> Vec<Stock> {
        let stock = |kind: Kind, extra_slots, tasks: usize| Stock {
            at: None,
            of: Requirement { kind: kind.without_results(), extra_slots },
            tasks: tasks.try_into().unwrap_or(u32::MAX),
        };
        let mut stocks = Vec::new();
        for (class, queue) in self.by_class() {
            if let Some(extra_slots) = extra_slots_of(class) {
                stocks.push(stock(class.kind, extra_slots, queue.ready(parts, windows)));
            }
        }
        let jobs = self.common().jobs(parts).filter(|&(job, _)| !windows.is_shut(job)).take(SAMPLE);
        let sharers = jobs.clone().count();
        let kinds = jobs.flat_map(|(_, tasks)| by_kind(tasks, sharers));
        stocks.extend(kinds.map(|(kind, tasks)| stock(kind, 0, tasks.ceil() as usize)));
        stocks.retain(|stock| stock.tasks > 0);
        stocks
    }

    /// Whether all the queued tasks that are counted for this requirement need more, since they have crashed or were stopped for
    /// their memory. It reads them all, so it is for tests.
    pub fn has_only_needier(&self, of: Requirement, parts: &JobParts) -> bool {
        let mut has_plain = of.extra_slots == 0;
        let is_counted = |class: Class| {
            class.kind.without_results() == of.kind && extra_slots_of(class) == Some(of.extra_slots)
        };
        let queues = self.by_class().filter(|&(class, _)| is_counted(class));
        for (_, tasks) in queues.flat_map(|(_, queue)| queue.jobs(parts)) {
            has_plain |= tasks.len() > tasks.holdings().len();
            for stack in tasks.levels().stacks() {
                stack.tasks().visit(|task| has_plain |= task.needs().is_only_wide());
            }
        }
        !has_plain
    }
}
