//! Tells the bank which tasks lack a slot here, in commits that are due anyway. One is each second while a task runs.

use allback_protocol::link::Time;
use allback_protocol::opening::{Backlog, Opening};
use allback_protocol::size::Needs;
use allback_sched::tuning::CENSUS_INTERVALS;

use super::Worker;

/// What the bank was last told, and when the tasks may next be counted.
#[derive(Default)]
pub(super) struct Census {
    told: Vec<Backlog>,
    due_at: Time,
}

impl Worker {
    /// How many slots a new task of any job could have now.
    pub fn idle_slots(&self) -> usize {
        self.free_slots().saturating_sub(self.tasks.queue().len())
    }

    /// Whether the first of its large tasks needs more slots than are idle, or all runs to end. Small tasks may pass it, but no large one.
    pub fn is_gathering_slots(&self) -> bool {
        let room = self.tasks.room();
        let is_wider = |(_, needs): (_, Needs)| needs.least.slots() as usize > self.idle_slots();
        room.line().next().is_some_and(is_wider)
            || room.is_wanted_whole() && self.tasks.running() > 0
    }

    /// The tasks that lack a slot. It looks at every task.
    pub fn backlogs(&self) -> Vec<Backlog> {
        if has_any(self) { self.tasks.backlogs() } else { Vec::new() }
    }
}

/// What a commit should say.
pub(super) fn take_news(worker: &mut Worker, now: Time) -> Option<Vec<Backlog>> {
    if has_any(worker) {
        if now < worker.census.due_at {
            return None;
        }
        let (least, per_task) = CENSUS_INTERVALS;
        worker.census.due_at = now + least.max(per_task * worker.tasks.len() as u32);
        worker.tasks.loosen_aimed(now);
    }
    let backlogs = worker.backlogs();
    (backlogs != worker.census.told).then(|| {
        worker.census.told.clone_from(&backlogs);
        backlogs
    })
}

/// Another worker has idle slots.
pub(super) fn fill(worker: &mut Worker, opening: Opening, now: Time) {
    if opening.of.extra_slots == 0 || !worker.can_start_large(now) {
        worker.tasks.fill(opening, worker.spare());
        worker.census.due_at = now;
        worker.loans().settle_loans(now);
    }
}

fn has_any(worker: &Worker) -> bool {
    worker.spare() > 0 || worker.tasks.room().line().next().is_some()
}
