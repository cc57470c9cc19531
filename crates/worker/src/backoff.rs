//! Tasks whose runs got nowhere in their slots.
//!
//! A task whose run was [unseated](crate::WaitingRuns::unseat_runs) **rests**, for as long as others of its job get nowhere
//! in this worker's slots. So all the job's other tasks have a turn first, and one of those may be what it waits for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use allback_protocol::commit::Hindrance;
use allback_protocol::link::Time;
use allback_protocol::standing::Blame;
use allback_protocol::task::Place;
use allback_protocol::{JobId, TaskId, WorkerId};

use crate::tasks::Step;
use crate::tasks::Tasks;

/// Once the trouble has ended, P5 allows 5 s in which no task runs. This must leave time to place it again.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// Resting tasks go back in batches that double. This is long enough to see whether the last batch gets anywhere.
const BATCH_INTERVAL: Duration = Duration::from_millis(400);

/// The tasks of one job that rest.
#[derive(Default)]
struct Resting {
    tasks: VecDeque<(usize, Hindrance)>,
    until: Time,
    batch: usize,
}

#[derive(Default)]
pub(crate) struct Backoff {
    resting: BTreeMap<JobId, Resting>,
    /// Those that were handed back since the last commit.
    handed_back: Vec<Hindrance>,
}

impl Backoff {
    /// The run of the task in `tasks[at]` was unseated for this `reason`.
    pub fn rest(&mut self, tasks: &mut Tasks, at: usize, reason: String, now: Time) {
        let Some(task) = tasks[at].id else {
            return tasks.holding().take_step(at, Step::Fail(Blame::Nobody, reason), now);
        };
        let job = tasks[at].call.label.job;
        self.resting.entry(job).or_default().tasks.push_back((at, Hindrance::new(task, reason)));
        self.prolong_rest(job, now);
    }

    /// A run of `job` is getting nowhere in its slot. Says whether any of its tasks rest.
    pub fn prolong_rest(&mut self, job: JobId, now: Time) -> bool {
        let Some(resting) = self.resting.get_mut(&job) else { return false };
        (resting.until, resting.batch) = (now + LONGEST_WAIT, 1);
        true
    }

    /// Ends the rests that are over. Their tasks come back `to` this worker, which so learns how they fare. They
    /// still go by its bank, which drops what their last runs have sent ahead. A worker that takes no tasks ends all rests.
    pub fn end_rests(&mut self, tasks: &mut Tasks, to: Option<WorkerId>, now: Time) {
        self.resting.retain(|_, resting| {
            if to.is_some() && now < resting.until {
                return true;
            }
            // Those that were cancelled meanwhile must not fill batches, in whose time no task would run.
            resting.tasks.retain(|(at, hindrance)| is_at(tasks, *at, hindrance.task));
            let (place, most) = match to {
                Some(me) => (Place::With(me), resting.batch.min(resting.tasks.len())),
                None => (Place::Anywhere, resting.tasks.len()),
            };
            for (at, hindrance) in resting.tasks.drain(..most) {
                self.handed_back.push(hindrance);
                tasks.holding().take_step(at, Step::PassTo(place), now);
            }
            (resting.until, resting.batch) = (now + BATCH_INTERVAL, 2 * most);
            !resting.tasks.is_empty()
        });
    }

    /// What the next commit is to say of them.
    pub fn take_hindrances(&mut self) -> Vec<Hindrance> {
        std::mem::take(&mut self.handed_back)
    }

    pub fn poll_timeout(&self) -> Time {
        self.resting.values().map(|resting| resting.until).min().unwrap_or(Time::MAX)
    }
}

fn is_at(tasks: &Tasks, at: usize, id: TaskId) -> bool {
    tasks.get(at).is_some_and(|task| task.id == Some(id))
}
