//! Keeps tasks that map a large table on the machines that have it.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::task::{Label, Place};
use allback_protocol::{TableId, WorkerId};

use super::Worker;
use crate::Call;
use crate::habits::{ENOUGH_RUNS, Use};
use crate::spread::Backlog;

/// What a fetch is taken to cost, until a run shows which table it maps.
const UNKNOWN_FETCH: Duration = Duration::from_secs(3);

impl Worker {
    /// Notes the largest table that a run has mapped, or is waiting to, with its size.
    pub fn note_mapped(&mut self, label: &Label, largest: Option<(TableId, u64)>) {
        self.tasks.habits.note(label, largest);
    }

    /// Learns which other workers share its cache.
    pub fn set_neighbours(&mut self, neighbours: Vec<WorkerId>) {
        self.spread.neighbours = neighbours;
    }

    /// Makes ordinary keyed tasks of the children that will only pass their large tables on. The more
    /// of them there are, the more runs it takes to believe that.
    pub(super) fn untie(&self, children: &mut [Call]) {
        let runs = children.len().min(ENOUGH_RUNS as usize) as u32;
        for child in children {
            if let Place::Reader(key) = child.place
                && self.tasks.habits.of(&child.label, runs) == Use::PassOn
            {
                child.place = Place::Key(key);
            }
        }
    }

    /// Others are short of work, and readers with this `label` wait here. Deals out those that are
    /// better off elsewhere.
    pub(super) fn deal_readers(&mut self, label: Label, now: Time) {
        let (table, fetch) = match self.tasks.habits.of(&label, 1) {
            Use::Map(table, fetch) => (Some(table), fetch),
            _ => (None, UNKNOWN_FETCH),
        };
        // Until one has ended, they take at least this long. Waiting for bytes is not being swamped.
        let so_far = (!self.absent.is_fetching() && self.tasks.running > 0)
            .then(|| now.saturating_sub(self.timing.last_start()));
        let Some(run) = self.tasks.habits.run(&label).or(so_far) else { return };
        let tasks = self.tasks.queue.count(label.job, None, self.spare()).min(self.spare());
        let backlog = Backlog { tasks, run, width: self.timing.width(0), table, fetch };
        let places = match self.spread.is_everywhere(table, self.fleet.len()) {
            true if backlog.is_worth_moving() => vec![Place::Anywhere; tasks.div_ceil(2)],
            _ => self.spread.deal(backlog, now),
        };
        for place in places {
            let Some(at) = self.tasks.queue.pop_last_of(label.job) else { return };
            self.tasks.pass_to(at, place);
        }
    }

    /// Gives up all that waits here. The readers stay together.
    pub(super) fn shed_all(&mut self) {
        while let Some(at) = self.tasks.queue.pop_last() {
            match self.tasks.is_tied(at) {
                true => self.tasks.pass_to(at, self.spread.heir()),
                false => self.tasks.give_up(at),
            }
        }
    }
}
