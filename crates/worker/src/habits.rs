//! Which tasks map the large tables that they carry, and so cost a fetch to move.
//!
//! Most tasks only pass their references on. Nothing but their runs can tell the two apart.

use std::time::Duration;

use allback_protocol::task::{Kind, LARGE_TABLE_BYTES, Label};
use allback_protocol::{JobId, TableId};

/// What lately ran on this worker, by job and type of task. The last to run comes last.
#[derive(Default)]
pub(crate) struct Habits(Vec<((JobId, Kind), Habit)>);

#[derive(Clone, Copy, Default)]
struct Habit {
    runs: u32,
    /// What part of the last runs mapped a large table.
    mapping: f32,
    /// The last such table, and its size.
    table: Option<(TableId, u64)>,
    /// The longest that a run has waited for that table here. Waits for earlier tables fade.
    waited: Duration,
    /// The logarithm of how many seconds they took, so that a run that lost its core counts for little.
    log_run_s: Option<f32>,
}

/// What tasks do with their large tables.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Use {
    Unknown,
    PassOn,
    /// With the table that they mapped last, and how long another machine would take to fetch it.
    Map(TableId, Duration),
}

/// One reader's best pace over a network of a gigabit or more, checked and under TLS.
const FETCH_BYTES_PER_S: f64 = 150e6;
const MAX_HABITS: usize = 32;
/// After so many runs in which it mapped nothing, a type is trusted with any number of tasks.
pub(crate) const ENOUGH_RUNS: u32 = 8;

impl Habits {
    /// Notes the largest table that a run has mapped, or is waiting to.
    pub fn note(&mut self, label: &Label, largest: Option<(TableId, u64)>) {
        let (habit, large) =
            (self.entry(label), largest.filter(|&(_, len)| len >= LARGE_TABLE_BYTES));
        habit.runs = habit.runs.saturating_add(1);
        habit.mapping += (f32::from(large.is_some()) - habit.mapping) / habit.runs.min(16) as f32;
        if large.is_some() && large != habit.table {
            (habit.table, habit.waited) = (large, habit.waited / 2);
        }
    }

    /// Notes how long a run waited for bytes.
    pub fn time_wait(&mut self, label: &Label, waited: Duration) {
        let habit = self.entry(label);
        habit.waited = habit.waited.max(waited);
    }

    /// Notes how long a run took, without its wait for bytes.
    pub fn time(&mut self, label: &Label, run: Duration) {
        let (habit, log) = (self.entry(label), run.as_secs_f32().max(1e-9).ln());
        habit.log_run_s = Some(habit.log_run_s.map_or(log, |mean| mean + (log - mean) / 16.0));
    }

    /// How long tasks with this label take, if any has finished.
    pub fn run(&self, label: &Label) -> Option<Duration> {
        self.get(label).log_run_s.map(|log| Duration::from_secs_f32(log.exp()))
    }

    /// What tasks with this label do. To say that they map nothing takes at least `runs` runs.
    pub fn of(&self, label: &Label, runs: u32) -> Use {
        match self.get(label) {
            Habit { mapping: 0.25.., table: Some((table, len)), waited, .. } => {
                let least = Duration::from_secs_f64(len as f64 / FETCH_BYTES_PER_S);
                // A longer wait was for something else than the transfer, such as a worker that was away.
                Use::Map(table, waited.clamp(least, 10 * least))
            }
            habit if habit.runs >= runs.max(1) => Use::PassOn,
            _ => Use::Unknown,
        }
    }

    fn get(&self, label: &Label) -> Habit {
        let known = self.0.iter().rev().find(|(key, _)| *key == (label.job, label.kind));
        known.map(|(_, habit)| *habit).unwrap_or_default()
    }

    fn entry(&mut self, label: &Label) -> &mut Habit {
        let key = (label.job, label.kind);
        match self.0.iter().rposition(|(other, _)| *other == key) {
            Some(at) => self.0[at..].rotate_left(1),
            None => {
                self.0.drain(..usize::from(self.0.len() == MAX_HABITS));
                self.0.push((key, Habit::default()));
            }
        }
        &mut self.0.last_mut().expect("it was just put there").1
    }
}
