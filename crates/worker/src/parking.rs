//! New tasks that would be lent, but for a [draft](crate::drafts) that is too large to travel with them.
//!
//! Once it is saved they can go. That is far sooner than through the banks, which would have to wait
//! for the same save first.

use std::time::Duration;

use allback_protocol::link::Time;

use crate::tasks::{State, Tasks};

/// Cuts are put off for no longer than this. A task that has been logged can no longer be lent.
const MAX_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Parking {
    /// Where they are held. One that was cancelled meanwhile is still listed.
    parked: Vec<usize>,
    /// When it was last empty.
    since: Time,
}

impl Parking {
    pub fn park(&mut self, tasks: &mut Tasks, at: usize, now: Time) {
        if self.parked.is_empty() {
            self.since = now;
        }
        let task = &mut tasks.held[at];
        task.state = State::Parked;
        task.call.tables.iter().for_each(|table| tasks.tables.drafts.save(table, now));
        self.parked.push(at);
    }

    /// Has those placed again whose tables are saved.
    pub fn release(&mut self, tasks: &mut Tasks) {
        self.parked.retain(|&at| {
            let task = tasks.held.get_mut(at).filter(|task| task.state == State::Parked);
            let Some(task) = task else { return false };
            let waits = task.call.tables.iter().any(|table| table.draft().is_some());
            if !waits {
                task.state = State::Placing;
                tasks.placing.push(at);
            }
            waits
        });
    }

    /// No cut should be made before this.
    pub fn cut_at(&self) -> Time {
        if self.parked.is_empty() { Time::ZERO } else { self.since + MAX_DELAY }
    }
}
