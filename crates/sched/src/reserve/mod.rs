//! Keeps slots free for small jobs while such jobs come, so that they do not wait behind long tasks.
//!
//! Nobody says which jobs are small. A job is **heavy** once it has wanted more than its fair share for a while, and
//! until then it is **light**. While there is a heavy job, one rule holds: *a light job's task never waits on a
//! worker*. It waits at the bank, whose leader passes it to a slot that is **kept** for light jobs. Any worker
//! that has such a task and no slot hands it back.
//!
//! No run is interrupted, so a slot that is given to a heavy job may be gone for hours. That is why some kept slots
//! stay **vacant** for as long as more light jobs are to be expected. None are for a job that is alone.
//!
//! The leader's side is a [`Reserve`], and a worker's is a [`Keeper`].

mod keeper;
mod seats;
mod shares;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::reserve::Runs;
use allback_protocol::summary::Pass;
use allback_protocol::{JobId, WorkerId};
use rustc_hash::FxHashMap;

pub use self::keeper::Keeper;
pub use self::seats::Seat;
pub use self::shares::Demand;
use self::shares::{Owner, Portion};
use crate::tuning::*;

/// The kept slots of some workers that can all run the same tasks.
#[derive(Default)]
pub struct Reserve {
    jobs: FxHashMap<JobId, Record>,
    /// The turn that each owner last had.
    owners: FxHashMap<u64, u64>,
    turns: u64,
    /// How long the runs of heavy jobs have lately taken.
    heavy_run: Option<Duration>,
    /// For how long there have been more tasks than slots.
    full_for: Duration,
    is_contended: bool,
    /// The last time at which a job that was within its share needed a kept slot.
    modest_at: Option<Time>,
    /// The same elsewhere.
    expected_at: Option<Time>,
    /// How many slots such jobs have lately used: on average, and at most.
    mean: f64,
    peak: f64,
    short_since: Option<Time>,
    planned_at: Time,
}

/// What is remembered of a job while it has tasks here.
#[derive(Default)]
struct Record {
    /// Rises while the job has its share and wants more, and otherwise falls.
    greed: Duration,
    is_heavy: bool,
    /// How many of its runs have ended.
    runs: u32,
    /// Whether it has had tasks waiting, or a run has ended, since it became heavy.
    has_more: bool,
    /// The turn since which it has waited.
    since: u64,
    /// How many of its runs in a row were brief, and how long those have lately taken.
    brief_runs: u32,
    run: Duration,
    is_present: bool,
}

impl Reserve {
    /// The jobs that are heavy on these workers.
    pub fn heavy(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().filter(|(_, record)| record.is_heavy).map(|(&job, _)| job)
    }

    /// Whether light jobs have anything to fear here. If not, their tasks are placed like any others.
    pub fn is_contended(&self) -> bool {
        self.is_contended
    }

    /// How many jobs and owners it remembers.
    pub fn remembered(&self) -> usize {
        self.jobs.len() + self.owners.len()
    }

    /// Learns how long some runs took.
    pub fn record(&mut self, Runs { job, count, longest }: Runs) {
        let Some(record) = self.jobs.get_mut(&job) else { return };
        record.runs = record.runs.saturating_add(count);
        let run = longest.min(RESERVE_LASTS.1);
        // One long run among many short ones is what a light job would wait behind, so this falls slowly.
        let follow =
            |old: Duration| if run > old { (old + run) / 2 } else { (15 * old + run) / 16 };
        if record.is_heavy {
            record.has_more = true;
            self.heavy_run = Some(self.heavy_run.map_or(run, follow));
        } else if run > BRIEF_RUN {
            record.brief_runs = 0;
        } else {
            (record.brief_runs, record.run) =
                (record.brief_runs.saturating_add(count), follow(record.run));
        }
    }

    /// Says which tasks to pass to which of the `seats`, and changes what is asked of those.
    ///
    /// `demands` has each job that has tasks on these workers, or waiting for them.
    pub fn plan(&mut self, demands: &mut [Demand], seats: &mut [Seat], now: Time) -> Vec<Pass> {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.planned_at, now));
        // A leader that has stalled knows nothing of the time between.
        let elapsed = elapsed.min(HEAVY_AFTER / 8);
        let slots = seats.iter().fold(0_u32, |sum, seat| sum.saturating_add(seat.slots));
        let least_vacant = slots.div_ceil(SLOTS_PER_VACANCY);
        let owners = shares::divide(demands, slots.saturating_sub(least_vacant).max(1));
        self.judge(&owners, slots, elapsed, now);
        let shared = slots.saturating_sub(self.held_by_former_light_jobs(&owners));
        // With the only one of those kept, the heavy jobs would stand still. Its worker shares it by time instead.
        self.is_contended &= shared > 1 || shared == slots;
        if !self.is_contended {
            (self.mean, self.peak, self.short_since, self.heavy_run) = Default::default();
            seats.iter_mut().for_each(|seat| (seat.asked, seat.kept) = (0, 0));
            return Vec::new();
        }

        let slack = self.slack(&owners, slots, elapsed, now);
        let (least, most) =
            if self.expects_more(now) { (least_vacant, least_vacant + slack) } else { (0, 0) };
        // However many owners of light jobs there are, the heavy ones must go on.
        let limit = shared.saturating_sub(shared.div_ceil(SLOTS_PER_HEAVY)).max(1);
        let room = |seats: &[Seat]| limit.saturating_sub(seats.iter().map(|it| it.taken).sum());
        let (passes, unserved) = self.grant(&owners, room(seats), most, seats);

        let least = if unserved > 0 { most } else { least };
        let [least, most] = [least, most].map(|it| it.saturating_add(unserved).min(room(seats)));
        let is_short = seats::vacant(seats) < least;
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
        seats::adjust(seats, least, most, now - self.short_since.unwrap_or(now));
        passes
    }

    /// Finds out which jobs are heavy.
    fn judge(&mut self, owners: &[Owner], slots: u32, elapsed: Duration, now: Time) {
        let (mut wanted, mut has_heavy) = (0, false);
        let jobs = owners.iter().flat_map(|owner| owner.jobs.iter().map(|job| (job, owner.floods)));
        for (&Portion { demand, share, .. }, floods) in jobs {
            // A new leader goes on from what the last one found.
            let record = self.jobs.entry(demand.job).or_insert(Record {
                greed: if demand.is_heavy { HEAVY_AFTER } else { Duration::ZERO },
                since: self.turns,
                ..Record::default()
            });
            // Time in which it has had no slot does not count, or waiting would make a job heavy.
            record.greed = if f64::from(demand.tasks) > share {
                let had = (f64::from(demand.running) / share).min(1.0);
                // Until it is heavy, small jobs would be sent to wait behind a job that has taken nearly every slot.
                let fills = demand.running >= slots - slots / 4;
                // Beside short runs it loses little by being heavy, and shares are then more exact.
                let is_safe = self.heavy_run.is_some_and(|run| run <= 2 * SOON_ENOUGH);
                let haste = if fills || is_safe { HEAVY_HASTE } else { 1 };
                (record.greed + haste * elapsed.mul_f64(had)).min(HEAVY_AFTER)
            } else {
                record.greed.saturating_sub(elapsed)
            };
            // In a flood, a job that may be on its only runs stays light, so that their slots are kept for the next.
            let may_be_ending = floods
                && !demand.is_heavy
                && demand.tasks <= demand.running
                && record.runs <= demand.running;
            record.is_heavy = record.greed == HEAVY_AFTER && !may_be_ending
                || record.is_heavy && !record.greed.is_zero();
            record.has_more = record.is_heavy && (record.has_more || demand.tasks > demand.running);
            record.is_present = true;
            has_heavy |= record.is_heavy && demand.is_heavy;
            wanted += u64::from(demand.tasks);
        }
        self.jobs.retain(|_, record| std::mem::take(&mut record.is_present));
        self.owners.retain(|key, _| owners.binary_search_by_key(key, |it| it.key).is_ok());

        self.full_for = match wanted > slots.into() {
            true => (self.full_for + elapsed).min(HEAVY_AFTER),
            false => self.full_for.saturating_sub(elapsed),
        };
        // The jobs of a flood may each be over before they are heavy.
        let is_flooded = self.full_for >= HEAVY_AFTER / 2 && owners.iter().any(|it| it.floods);
        self.is_contended = has_heavy || is_flooded && (owners.len() > 1 || self.expects_more(now));
    }

    /// The slots of the jobs that have become heavy only because their last runs go on, if other heavy jobs want more.
    /// Each was light when it got its slot. So a series of such jobs could have all, and yet pass for the heavy ones' part.
    fn held_by_former_light_jobs(&self, owners: &[Owner]) -> u32 {
        let jobs = owners.iter().flat_map(|owner| &owner.jobs).map(|it| it.demand);
        let (wanting, ending): (Vec<_>, Vec<_>) =
            jobs.filter(|it| it.is_heavy).partition(|it| self.jobs[&it.job].has_more);
        if wanting.is_empty() { 0 } else { ending.iter().map(|it| it.running).sum() }
    }

    /// Expects light jobs, because another bank has had one, or an earlier leader has had slots kept.
    pub fn expect_light_jobs(&mut self, now: Time) {
        self.expected_at = Some(now);
    }

    /// Whether a job within its share has needed a kept slot so lately that other banks may not have heard.
    pub fn has_had_light_jobs(&self, now: Time) -> bool {
        self.modest_at.is_some_and(|at| now < at + RESERVE_LASTS.0)
    }

    /// The longer it would take to get a slot back, the longer it is worth keeping.
    fn expects_more(&self, now: Time) -> bool {
        self.modest_at.max(self.expected_at).is_some_and(|at| now < at + self.memory())
    }

    fn memory(&self) -> Duration {
        (RESERVE_RUNS * self.heavy_run.unwrap_or(UNKNOWN_RUN))
            .clamp(RESERVE_LASTS.0, RESERVE_LASTS.1)
    }

    /// How many more slots may stay vacant that light jobs have used. Their need swings far faster than long runs end.
    fn slack(&mut self, owners: &[Owner], slots: u32, elapsed: Duration, now: Time) -> u32 {
        let light = owners.iter().flat_map(|owner| &owner.jobs).filter(|it| !it.demand.is_heavy);
        self.modest_at = light
            .clone()
            .find(|it| it.is_modest && it.demand.waiting > 0)
            .map(|_| now)
            .or(self.modest_at);
        let used: f64 = light.map(|it| f64::from(it.demand.running)).sum();
        let step = (SLACK_PACE * elapsed.div_duration_f64(self.memory())).min(1.0);
        self.mean += (used - self.mean) * step;
        self.peak = (self.peak + (used - self.peak) * step).max(used);
        let swing = (self.peak - used).min(SLACK_ROOTS * self.mean.sqrt());
        // No slot need stay vacant for what the ends of heavy runs will soon bring anyway.
        let soon =
            f64::from(slots) * SOON_ENOUGH.div_duration_f64(self.heavy_run.unwrap_or(UNKNOWN_RUN));
        (swing - soon).round() as u32
    }

    /// Gives at most `room` vacant slots to the owners that have the fewest. A flood or a wide job might
    /// take them all for hours, so they leave `spare` alone. Also says how many more slots the waiting tasks have a right to.
    fn grant(
        &mut self,
        owners: &[Owner],
        mut room: u32,
        spare: u32,
        seats: &mut [Seat],
    ) -> (Vec<Pass>, u32) {
        let mut lines = Vec::from_iter(owners.iter().map(|owner| self.line_of(owner)));
        let mut turns = BinaryHeap::from_iter(owners.iter().enumerate().map(|(nth, owner)| {
            Reverse((owner.running, self.owners.get(&owner.key).copied().unwrap_or(0), nth))
        }));
        let (mut passes, mut unserved, mut vacant) = (Vec::new(), 0, seats::vacant(seats));
        while let Some(Reverse((running, _, nth))) = turns.pop() {
            let (owner, line) = (&owners[nth], &mut lines[nth]);
            let due = owner.most.saturating_sub(running);
            let may_go = |(job, record): (&Portion, &Record)| {
                let is_narrow = job.is_modest && job.demand.tasks <= NARROW_JOB;
                let is_harmless = is_narrow || job.demand.running <= record.brief_runs;
                vacant > spare || running == 0 || !owner.floods && is_harmless
            };
            let mut jobs = line.iter().map(|job| (job, &self.jobs[&job.demand.job]));
            let next = (vacant.min(room).min(due) > 0).then(|| jobs.position(may_go)).flatten();
            let Some(mut job) = next.and_then(|at| line.remove(at)) else {
                unserved += line.iter().map(Portion::due).fold(0, u32::saturating_add).min(due);
                continue;
            };
            self.turns += 1;
            passes.push(self.pass(&mut job, seats::take(seats, self.turns)));
            line.extend((job.due() > 0).then_some(job));
            self.owners.insert(owner.key, self.turns);
            turns.push(Reverse((running + 1, self.turns, nth)));
            (vacant, room) = (vacant - 1, room - 1);
        }
        (passes, unserved)
    }

    /// An owner's light jobs that wait for slots, in the order of their turns.
    fn line_of(&self, owner: &Owner) -> VecDeque<Portion> {
        let mut line = Vec::from_iter(owner.jobs.iter().copied().filter(|job| job.due() > 0));
        line.sort_by_cached_key(|it| (it.demand.running, self.jobs[&it.demand.job].since));
        line.into()
    }

    /// The tasks of `job` for one slot. If they are many and tiny, one at a time would leave it idle between trips.
    fn pass(&mut self, job: &mut Portion, to: WorkerId) -> Pass {
        let record = self.jobs.get_mut(&job.demand.job).expect("every job has been judged");
        let in_time = PATIENCE.div_duration_f64(record.run) as u32;
        let tasks = (job.demand.waiting / job.most).min(record.brief_runs).min(in_time).max(1);
        record.since = self.turns;
        job.demand.running += 1;
        job.demand.waiting -= tasks;
        Pass { job: job.demand.job, above: None, tasks, to }
    }
}
