//! Measures for how long each job has had this worker's slots. `journal/cost.md` has the reasons.
//!
//! It knows nothing of what comes of a run, so one that fails or is abandoned costs like any other. Each
//! microsecond is handed out once: to a commit, or to the return of a loan.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::task::Label;
use rustc_hash::FxHashMap;

/// A worker that has something to tell commits at least this often, so its death loses no more than this of each run.
const INTERVAL: Duration = Duration::from_secs(1);

/// Runs are named by their place in `Tasks::held`.
#[derive(Default)]
pub(crate) struct Meter {
    runs: FxHashMap<usize, Metered>,
    /// Those that have started ahead of their slots, oldest first.
    ahead: VecDeque<usize>,
    /// What no commit has told yet.
    untold: BTreeMap<JobId, Duration>,
    due_at: Option<Time>,
}

struct Metered {
    job: JobId,
    extra_slots: u16,
    /// A run lacks its first slot while it is ahead, or waits for table bytes.
    has_first_slot: bool,
    read_at: Time,
    /// What it had cost by then.
    cost: Duration,
}

impl Metered {
    /// What it has cost since it was last read.
    fn read(&mut self, now: Time) -> Duration {
        let time = now.saturating_sub(self.read_at);
        self.read_at += time;
        let cost = time * (u32::from(self.extra_slots) + u32::from(self.has_first_slot));
        self.cost += cost;
        cost
    }
}

impl Meter {
    pub fn start(&mut self, at: usize, &Label { job, extra_slots, .. }: &Label, now: Time) {
        let cost = Duration::ZERO;
        self.runs
            .insert(at, Metered { job, extra_slots, has_first_slot: true, read_at: now, cost });
        self.due_at.get_or_insert_with(|| now + INTERVAL);
    }

    /// A run has freed its first slot, or has taken one again.
    pub fn set_seated(&mut self, at: usize, is_seated: bool, now: Time) {
        if let Some(run) = self.runs.get_mut(&at) {
            *self.untold.entry(run.job).or_default() += run.read(now);
            run.has_first_slot = is_seated;
            self.ahead.retain(|&other| other != at);
        }
    }

    /// A run that has just started has no slot yet.
    pub fn put_ahead(&mut self, at: usize, now: Time) {
        self.set_seated(at, false, now);
        self.ahead.push_back(at);
    }

    /// Only so many runs are still `ahead`. A thread that swaps takes the oldest, and does not say so.
    pub fn seat_all_but(&mut self, ahead: u32, now: Time) {
        while self.ahead.len() > ahead as usize
            && let Some(at) = self.ahead.pop_front()
        {
            self.set_seated(at, true, now);
        }
    }

    /// Ends a run, and gives its whole cost. What is left of that goes to the `loan` that it is part of, or else to the next commit.
    pub fn stop(&mut self, at: usize, loan: Option<&mut Duration>, now: Time) -> Duration {
        let Some(mut run) = self.runs.remove(&at) else { return Duration::ZERO };
        if !run.has_first_slot {
            self.ahead.retain(|&other| other != at);
        }
        *loan.unwrap_or_else(|| self.untold.entry(run.job).or_default()) += run.read(now);
        run.cost
    }

    /// Has the next commit tell of what a loan has cost.
    pub fn add(&mut self, job: JobId, cost: Duration, now: Time) {
        if !cost.is_zero() {
            *self.untold.entry(job).or_default() += cost;
            self.due_at.get_or_insert_with(|| now + INTERVAL);
        }
    }

    /// What each job has cost since the last call, with the runs that go on.
    pub fn take_for_commit(&mut self, now: Time) -> Vec<(JobId, u64)> {
        for run in self.runs.values_mut() {
            *self.untold.entry(run.job).or_default() += run.read(now);
        }
        self.due_at = (!self.runs.is_empty()).then_some(now + INTERVAL);
        let costs = std::mem::take(&mut self.untold).into_iter();
        costs.map(|(job, cost)| (job, cost.as_micros() as u64)).filter(|&(_, us)| us > 0).collect()
    }

    /// When a commit is due for this alone.
    pub fn due_at(&self) -> Time {
        self.due_at.unwrap_or(Time::MAX)
    }

    pub fn remembered(&self) -> usize {
        self.runs.len() + self.ahead.len() + self.untold.len()
    }
}

#[test]
fn a_run_costs_only_while_it_has_its_slot() {
    let job = JobId::new(allback_protocol::BankId::FIRST, 0);
    let (mut meter, at) = (Meter::default(), Time::from_micros);
    for run in 0..3 {
        let metered =
            Metered { job, extra_slots: 0, has_first_slot: true, read_at: at(0), cost: at(0) };
        meter.runs.insert(run, metered);
    }
    (1..3).for_each(|run| meter.put_ahead(run, at(0)));
    meter.seat_all_but(1, at(10));
    meter.stop(0, None, at(10));
    assert_eq!(meter.take_for_commit(at(15)), [(job, 15)], "they have had one slot between them");
    meter.stop(2, None, at(20));
    meter.set_seated(1, false, at(20));
    meter.set_seated(1, true, at(90));
    meter.stop(1, None, at(92));
    assert_eq!(meter.take_for_commit(at(100)), [(job, 5 + 2)]);
    assert_eq!((meter.remembered(), meter.due_at()), (0, Time::MAX));
}
