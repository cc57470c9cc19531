//! How many tasks to run at once and to hold, judged from how long they take.

use std::time::Duration;

use allback_protocol::commit::WorkerDemand;
use allback_protocol::link::Time;

use crate::tuning::*;

/// What a worker has learned from the tasks that it has run.
pub struct TaskStats {
    slots: u32,
    cores: u32,
    /// How long a task has lately held its thread, without outliers.
    task_s: f64,
    /// The recent mean time of a run, which may be several tasks.
    run_s: Option<f64>,
    /// Rises with each run that is too long to lend, and falls with each other one.
    long_runs: u32,
    /// Rises toward 1 when tasks step off their threads to wait, and falls when they do not.
    waiting: f64,
    /// How many runs have lately had a thread, or been about to get one, when one of them ended.
    threads_in_use: f64,
    last_start: Time,
    last_stall: Time,
}

impl TaskStats {
    /// For a worker with so many slots, whose tiny tasks should use so many cores.
    pub fn new(slots: u32, cores: u32) -> Self {
        let (last_start, last_stall) = Default::default();
        TaskStats {
            slots,
            cores: cores.max(1),
            task_s: 0.9 * TINY_S,
            run_s: None,
            long_runs: 0,
            waiting: 0.0,
            threads_in_use: 0.0,
            last_start,
            last_stall,
        }
    }

    /// A run of `tasks` tasks lasted `lasted`, of which it held a thread for `took`.
    pub fn record(&mut self, lasted: Duration, took: Duration, tasks: u64) {
        let (run_s, task_s) = (lasted.as_secs_f64(), took.as_secs_f64() / tasks.max(1) as f64);
        self.task_s += (task_s.min(OUTLIER_S) - self.task_s) / 256.0;
        self.run_s = Some(self.run_s.map_or(run_s, |mean| mean + (run_s - mean) / 32.0));
        self.waiting -= self.waiting / 64.0;
        let step = if lasted >= TOO_LONG_TO_LEND && tasks <= 1 { 1 } else { -1 };
        self.long_runs = self.long_runs.saturating_add_signed(step).min(4 * LONG_RUNS);
    }

    /// A run has ended while so many had a thread or had started ahead.
    pub fn record_threads(&mut self, threads: u32) {
        self.threads_in_use += (f64::from(threads) - self.threads_in_use) / 1024.0;
    }

    /// Whether many threads have long been busy with short runs. The cores then spend most of their time between tasks,
    /// so that to wake one more thread, here or elsewhere, delays a job more than a task's wait does.
    pub fn is_crowded(&self) -> bool {
        self.threads_in_use >= CROWD && self.run() < WORTH_A_BUSY_SLOT && !self.is_tiny()
    }

    /// Whether most runs have lately outlasted any loan.
    pub fn are_too_long_to_lend(&self) -> bool {
        self.long_runs >= LONG_RUNS
    }

    /// A run has begun, or gone on after a wait.
    pub fn record_start(&mut self, now: Time) {
        self.last_start = now;
    }

    /// When that last happened.
    pub fn last_start(&self) -> Time {
        self.last_start
    }

    /// A run has stepped off its thread to wait.
    pub fn record_wait(&mut self) {
        self.waiting += (1.0 - self.waiting) / 16.0;
    }

    /// Learns from what has not happened.
    pub fn handle_timeout(&mut self, running: u32, on_threads: u32, now: Time) {
        if running == 0 && now > self.last_start + MEMORY {
            *self =
                TaskStats { last_start: self.last_start, ..TaskStats::new(self.slots, self.cores) };
        } else if on_threads > 0 && self.is_tiny() && now >= self.stall_at() {
            self.task_s += TINY_S / 3.0;
            self.last_stall = now;
        }
    }

    /// When tasks that seemed tiny will have proved not to be, unless another starts.
    pub fn stall_at(&self) -> Time {
        self.last_start.max(self.last_stall)
            + if self.tasks_wait() { STALL_WHILE_WAITING } else { STALL }
    }

    /// Whether tasks hold their threads for only microseconds.
    pub fn is_tiny(&self) -> bool {
        self.task_s < TINY_S
    }

    /// Whether they also end in that time, and do not wait off their threads.
    pub fn is_brisk(&self) -> bool {
        self.is_tiny() && !self.tasks_wait()
    }

    /// How many tasks the worker may run at once.
    pub fn slots(&self) -> u32 {
        self.slots
    }

    /// Whether tasks tend to step off their threads to wait.
    pub fn tasks_wait(&self) -> bool {
        self.waiting > 0.25
    }

    /// How many threads should be busy at once.
    pub fn threads(&self) -> u32 {
        match self.run_s {
            _ if !self.is_tiny() => self.slots,
            // Waking a thread costs more than several tiny tasks, so as few as keep up with the slots.
            Some(run_s) if self.tasks_wait() => {
                let busy = f64::from(self.slots) * self.task_s / run_s;
                ((2.0 * busy) as u32).saturating_add(1).min(self.cores).min(self.slots)
            }
            _ => self.slots.min(self.cores),
        }
    }

    /// How many tasks should be ready for the next threads that finish, while `on_threads` are busy.
    pub fn runs_ahead(&self, on_threads: u32) -> u32 {
        match self.run_s {
            // Tiny tasks have bursts, and tasks that wait share a few threads which seldom meet.
            Some(run_s) if !self.is_tiny() && !self.tasks_wait() => {
                let ahead = if self.is_crowded() { AHEAD_IN_A_CROWD } else { AHEAD };
                (f64::from(on_threads) * (ahead.as_secs_f64() / run_s).min(1.0)) as u32
            }
            _ => 0,
        }
    }

    /// How many tasks should run at once, when `aside` of them have stepped off their threads.
    pub fn width(&self, aside: u32) -> u32 {
        if self.tasks_wait() || self.run_s.is_none() {
            self.slots
        } else {
            self.slots.min(self.threads() + aside)
        }
    }

    /// Enough to keep `width` slots busy for `horizon`.
    pub fn demand(&self, width: u32, horizon: Duration) -> WorkerDemand {
        let runs = self
            .run_s
            .map_or(0.0, |run_s| f64::from(width) * horizon.as_secs_f64() / run_s.max(1e-9));
        WorkerDemand { width, want: width + (runs.ceil() as u32).min(MAX_PREFETCH) }
    }

    /// How many tasks will probably start within `time`, if enough wait.
    pub fn starts_within(&self, time: Duration) -> usize {
        self.run_s.map_or(0, |run_s| {
            (f64::from(self.width(0)) * time.as_secs_f64() / run_s.max(1e-9)) as usize
        })
    }

    /// How long a run has lately lasted.
    pub fn run(&self) -> Duration {
        Duration::from_secs_f64(self.run_s.unwrap_or(0.0))
    }

    /// The usual time from one start to the next, while tasks wait.
    pub fn gap(&self) -> Duration {
        self.run() / self.width(0).max(1)
    }

    /// How long the last of `waiting` tasks will probably wait.
    pub fn wait(&self, waiting: usize, now: Time) -> Duration {
        let expected_s =
            self.run_s.unwrap_or(0.0) * waiting as f64 / f64::from(self.width(0).max(1));
        Duration::from_secs_f64(expected_s).max(now.saturating_sub(self.last_start))
    }
}

#[test]
fn only_many_short_runs_for_a_long_time_make_a_crowd() {
    let after = |runs, threads, run_us| {
        let (mut stats, run) = (TaskStats::new(64, 4), Duration::from_micros(run_us));
        for _ in 0..runs {
            stats.record(run, run, 1);
            stats.record_threads(threads);
        }
        (stats.is_crowded(), stats.runs_ahead(16))
    };
    assert_eq!(after(5000, 64, 1500), (true, 10));
    assert_eq!(after(100, 64, 1500), (false, 2));
    assert_eq!(after(5000, 8, 1500), (false, 2));
    assert_eq!(after(5000, 64, 10_000), (false, 0));
}
