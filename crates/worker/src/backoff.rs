//! Tasks whose runs are stopped again and again through no fault of their own, as when the kernel kills a
//! prover for its memory. They are never given up, but wait ever longer between tries, without a slot.

use std::time::Duration;

use allback_protocol::TaskId;
use allback_protocol::commit::{Hindrance, OFTEN_HINDERED};
use allback_protocol::link::Time;
use allback_protocol::task::Place;

use crate::tasks::Step;
use crate::tasks::Tasks;

const FIRST_WAIT: Duration = Duration::from_millis(250);
/// Once the trouble has ended, P5 allows 5 s in which no task runs. This must leave time to place it again.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct Backoff {
    /// When each task is to be handed back, and where it is held.
    waiting: Vec<(Time, usize, Hindrance)>,
    /// Those that were handed back since the last commit.
    handed_back: Vec<Hindrance>,
    /// Sends each task somewhere else: this worker is idle and hungry, and may well be what was wrong.
    away_key: u64,
}

impl Backoff {
    pub fn new(seed: u64) -> Backoff {
        Backoff { waiting: Vec::new(), handed_back: Vec::new(), away_key: seed }
    }

    /// The run of the task in `tasks[at]` was stopped for this `reason`.
    pub fn add(&mut self, tasks: &mut Tasks, at: usize, reason: String, now: Time) {
        // A task that no bank knows of has not run before, and its bank starts counting with its next run.
        let Some(task) = tasks[at].id else { return self.pass_on(tasks, at, now) };
        let doublings = tasks[at].hindered.checked_sub(OFTEN_HINDERED);
        let wait = doublings.map(|n| (FIRST_WAIT * (1 << n.min(8))).min(LONGEST_WAIT));
        self.waiting.push((now + wait.unwrap_or_default(), at, Hindrance::new(task, reason)));
        self.hand_back(tasks, now, now);
    }

    /// Hands back the tasks whose waits end by `until`.
    pub fn hand_back(&mut self, tasks: &mut Tasks, until: Time, now: Time) {
        let due: Vec<_> = self.waiting.extract_if(.., |(ends_at, ..)| *ends_at <= until).collect();
        for (_, at, hindrance) in due {
            // It may have been cancelled meanwhile, and another may have its place.
            if is_at(tasks, at, hindrance.task) {
                self.handed_back.push(hindrance);
                self.pass_on(tasks, at, now);
            }
        }
    }

    /// What the next commit is to say of them.
    pub fn take_hindrances(&mut self) -> Vec<Hindrance> {
        std::mem::take(&mut self.handed_back)
    }

    pub fn poll_timeout(&self) -> Time {
        self.waiting.iter().map(|(ends_at, ..)| *ends_at).min().unwrap_or(Time::MAX)
    }

    /// How many tasks wait.
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    fn pass_on(&mut self, tasks: &mut Tasks, at: usize, now: Time) {
        self.away_key = self.away_key.wrapping_add(1);
        tasks.take_step(at, Step::PassTo(Place::Away(self.away_key)), now);
    }
}

fn is_at(tasks: &Tasks, at: usize, id: TaskId) -> bool {
    tasks.get(at).is_some_and(|task| task.id == Some(id))
}
