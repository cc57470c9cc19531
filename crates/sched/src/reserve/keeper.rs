//! A worker's side of the reserve: which of its free slots heavy jobs may not have, and what its leader should hear.

use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::reserve::{Keep, Kept, MAX_RUNS, Runs};

use crate::tuning::{PATIENCE, SUMMARY_INTERVAL};

/// The slots that one worker keeps for light jobs.
#[derive(Default)]
pub struct Keeper {
    order: Keep,
    /// How many runs the light jobs have.
    running: u32,
    /// Whether one slot is left to heavy jobs in any case, for tasks that can run nowhere else.
    leaves_one: bool,
    /// What the leader last heard, unless it has yet to be answered.
    told: Option<u32>,
    runs: Vec<Runs>,
    /// Whether the bank should hear of something without delay.
    has_news: bool,
    /// While tasks wait that should not: when to hand them back, and how many light ones have started meanwhile.
    patience: Option<(Time, usize)>,
}

impl Keeper {
    /// One that has been asked nothing.
    pub fn new() -> Keeper {
        Keeper { told: Some(0), ..Keeper::default() }
    }

    /// Takes an order. `runs_of` says how many runs a job has here.
    pub fn handle_order(&mut self, mut order: Keep, runs_of: impl Fn(JobId) -> u32) {
        order.light.sort_unstable();
        order.light.dedup();
        self.running = order.light.iter().map(|&job| runs_of(job)).sum();
        // The leader counts on fewer as soon as it has asked for fewer, or a job has become heavy, until it hears again.
        let has_lost_job = self.light().iter().any(|job| order.light.binary_search(job).is_err());
        self.told.take_if(|_| order.slots != self.order.slots || has_lost_job);
        self.order = order;
    }

    /// A new leader knows nothing of the kept slots. They stay kept until it has heard, or they would be lost for long.
    pub fn handle_new_link(&mut self) {
        self.told.take_if(|_| self.order != Keep::default());
    }

    /// Whether there is nothing to do, as for a job that is alone.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.order.slots == 0 && self.order.light.is_empty() && self.told == Some(0)
    }

    /// The light jobs, in order.
    #[inline]
    pub fn light(&self) -> &[JobId] {
        &self.order.light
    }

    /// Whether `job` is one.
    #[inline]
    pub fn is_light(&self, job: JobId) -> bool {
        self.order.light.binary_search(&job).is_ok()
    }

    /// How many of the worker's `slots` should be kept.
    #[inline]
    pub fn asked(&self, slots: u32) -> u32 {
        self.order.slots.min(slots.saturating_sub(self.leaves_one.into()))
    }

    /// How many runs the light jobs have.
    pub fn running(&self) -> u32 {
        self.running
    }

    /// A task of `job` has got a slot.
    #[inline]
    pub fn start(&mut self, job: JobId) {
        if self.is_light(job) {
            self.running += 1;
            self.patience.iter_mut().for_each(|(_, starts)| *starts += 1);
        }
    }

    /// It has left its slot. If it came to its end, it has `lasted` so long.
    #[inline]
    pub fn stop(&mut self, job: JobId, lasted: impl FnOnce() -> Option<Duration>) {
        if self.is_idle() {
            return;
        }
        if self.is_light(job) {
            (self.running, self.has_news) = (self.running - 1, true);
        }
        let Some(longest) = lasted() else { return };
        match self.runs.iter().position(|it| it.job == job) {
            Some(known) => {
                let runs = &mut self.runs[known];
                (runs.count, runs.longest) =
                    (runs.count.saturating_add(1), runs.longest.max(longest))
            }
            None if self.runs.len() < MAX_RUNS => self.runs.push(Runs { job, count: 1, longest }),
            None => {}
        }
    }

    /// Whether the next commit should not wait: the leader gives a slot to another task only once that is applied.
    #[inline]
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// What to tell the leader, if anything, now that so many slots are `kept`.
    pub fn poll_report(&mut self, kept: u32, is_committing: bool) -> Option<Kept> {
        let has_changed = self.told.replace(kept) != Some(kept);
        self.has_news &= !is_committing;
        let is_due = has_changed || is_committing && !self.runs.is_empty();
        is_due.then(|| Kept { slots: kept, runs: std::mem::take(&mut self.runs) })
    }

    /// If tasks `are_stuck` and have waited long enough, says how many of each light job may wait on.
    pub fn lose_patience(&mut self, are_stuck: bool, now: Time) -> Option<usize> {
        self.patience = are_stuck.then(|| self.patience.unwrap_or((now + PATIENCE, 0)));
        let (_, starts) = self.patience.filter(|&(until, _)| now >= until)?;
        self.patience = Some((now + PATIENCE, 0));
        Some(starts)
    }

    /// So many tasks were then handed back.
    pub fn record_hand_back(&mut self, tasks: usize, now: Time) {
        self.has_news |= tasks > 0;
        if tasks == 0 {
            self.patience = Some((now + SUMMARY_INTERVAL, 0));
        }
    }

    /// Says whether tasks of heavy jobs wait here that cannot leave.
    pub fn leave_one(&mut self, leaves_one: bool) {
        self.leaves_one = leaves_one;
    }

    /// Whether that is so.
    pub fn leaves_one(&self) -> bool {
        self.leaves_one
    }

    /// When something is next due.
    pub fn poll_timeout(&self, kept: u32, are_stuck: bool) -> Time {
        match self.patience {
            _ if self.told != Some(kept) => Time::ZERO,
            _ if !are_stuck => Time::MAX,
            patience => patience.map_or(Time::ZERO, |(until, _)| until),
        }
    }
}
