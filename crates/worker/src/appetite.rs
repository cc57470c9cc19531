//! How many tasks to run at once and to hold, judged from how long they take.

use std::time::Duration;

use allback_protocol::commit::Appetite;
use allback_protocol::link::Time;

/// Tasks shorter than this cannot be waiting for anything, so slots beyond the cores only hinder.
const TINY_S: f64 = 25e-6;
/// No one task counts for more than this toward that: it may just have lost its core.
const OUTLIER_S: f64 = 500e-6;
/// If no tiny task starts for this long, they were not so tiny.
const STALL: Duration = Duration::from_millis(2);
/// What was learned of earlier tasks says nothing after this long.
const MEMORY: Duration = Duration::from_millis(500);
const MAX_PREFETCH: u32 = 2048;

pub(crate) struct Timing {
    slots: u32,
    cores: u32,
    /// The recent mean time of a task, without outliers.
    task_s: f64,
    /// The recent mean time of a run, which may be several tasks.
    run_s: Option<f64>,
    pub last_start: Time,
    last_stall: Time,
}

impl Timing {
    pub fn new(slots: u32, cores: u32) -> Self {
        let (last_start, last_stall) = Default::default();
        Timing {
            slots,
            cores: cores.max(1),
            task_s: 2.0 * TINY_S,
            run_s: None,
            last_start,
            last_stall,
        }
    }

    pub fn record(&mut self, took: Duration, tasks: u64) {
        let run_s = took.as_secs_f64();
        self.task_s += ((run_s / tasks.max(1) as f64).min(OUTLIER_S) - self.task_s) / 256.0;
        self.run_s = Some(self.run_s.map_or(run_s, |mean| mean + (run_s - mean) / 32.0));
    }

    /// Learns from what has not happened.
    pub fn handle_timeout(&mut self, busy: bool, now: Time) {
        if !busy && now > self.last_start + MEMORY {
            *self = Timing { last_start: self.last_start, ..Timing::new(self.slots, self.cores) };
        } else if busy && self.is_tiny() && now >= self.stall_at() {
            self.task_s += TINY_S / 3.0;
            self.last_stall = now;
        }
    }

    pub fn stall_at(&self) -> Time {
        self.last_start.max(self.last_stall) + STALL
    }

    pub fn is_tiny(&self) -> bool {
        self.task_s < TINY_S
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    /// How many tasks should run at once.
    pub fn width(&self) -> u32 {
        if self.is_tiny() { self.slots.min(self.cores) } else { self.slots }
    }

    /// Enough to keep `width` slots busy for `horizon`.
    pub fn appetite(&self, width: u32, horizon: Duration) -> Appetite {
        let runs = self
            .run_s
            .map_or(0.0, |run_s| f64::from(width) * horizon.as_secs_f64() / run_s.max(1e-9));
        Appetite { width, want: width + (runs.ceil() as u32).min(MAX_PREFETCH) }
    }

    /// How long the last of `waiting` tasks will probably wait.
    pub fn wait(&self, waiting: usize, now: Time) -> Duration {
        let expected_s =
            self.run_s.unwrap_or(0.0) * waiting as f64 / f64::from(self.width().max(1));
        Duration::from_secs_f64(expected_s).max(now.saturating_sub(self.last_start))
    }
}
