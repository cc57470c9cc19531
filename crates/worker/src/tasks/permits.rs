//! Keeps a capped job within the permits that its bank has given this worker.
//!
//! The job's runs, and its large tasks that wait, never take more slots than it has permits here. Those are given up only in a
//! commit, and only if no run is on them. So the bank never counts fewer than are in use.
//!
//! Nobody has to ask for permits back. They serve for one **tenure**, and then return with the tasks that wait for them. So
//! the bank soon sees to a lower limit, to better tasks, and to those that only another worker can run.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::settings::{Briefing, Cap, PermitsHeld};

use super::Tasks;

/// A slot idles for a round trip to the bank after each, which is a few hundredths of this.
const TENURE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Permits {
    caps: BTreeMap<JobId, Cap>,
    /// Each job with permits here, or of whose permits the bank has yet to hear.
    by_job: BTreeMap<JobId, Bundle>,
    /// The worker's slots.
    slots: u32,
}

/// One job's permits.
struct Bundle {
    permits: u32,
    tenure: Tenure,
    /// Whether the bank has heard of all that has happened to them.
    is_told: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    /// It begins with the next start. On a worker that is busy with long tasks, it would otherwise be over before that.
    Unused,
    Until(Time),
    Over,
}

impl Permits {
    pub fn new(slots: u32) -> Permits {
        Permits { slots, ..Permits::default() }
    }

    /// Whether no job is capped.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.caps.is_empty()
    }

    pub fn remembered(&self) -> usize {
        self.caps.len() + self.by_job.len()
    }

    #[inline]
    pub fn note_start(&mut self, job: JobId, now: Time) {
        if let Some(bundle) = self.by_job.get_mut(&job).filter(|it| it.tenure == Tenure::Unused) {
            bundle.tenure = Tenure::Until(now + TENURE);
        }
    }

    /// On how many permits tasks of `job` may start.
    fn usable(&self, job: JobId) -> u32 {
        self.by_job.get(&job).filter(|it| it.tenure != Tenure::Over).map_or(0, |it| it.permits)
    }
}

/// How the capped jobs stand on a worker.
#[derive(Clone, Copy)]
pub(crate) struct Capped<'a> {
    tasks: &'a Tasks,
}

/// Takes news of jobs' settings, and takes and gives up permits.
pub(crate) struct Permitting<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn capped(&self) -> Capped<'_> {
        Capped { tasks: self }
    }

    #[inline]
    pub fn permitting(&mut self) -> Permitting<'_> {
        Permitting { tasks: self }
    }
}

impl Capped<'_> {
    #[inline]
    pub fn contains(self, job: JobId) -> bool {
        self.tasks.permits.caps.contains_key(&job)
    }

    /// How many more small tasks of `job` may start.
    #[inline]
    pub fn room(self, job: JobId) -> usize {
        match self.contains(job) {
            true => self.tasks.permits.usable(job).saturating_sub(self.in_use(job)) as usize,
            false => usize::MAX,
        }
    }

    /// How many tasks wait for a permit and not for a slot. If the bank counted those, it would leave slots idle.
    #[inline]
    pub fn stock(self) -> usize {
        if self.tasks.permits.is_empty() {
            return 0;
        }
        self.waiting().map(|job| self.stock_of(job)).sum()
    }

    /// Whether a commit would free permits or tasks, or say what the bank waits to hear.
    #[inline]
    pub fn has_news(self) -> bool {
        let Permits { caps, by_job, .. } = &self.tasks.permits;
        let is_due = |(&job, it): (&JobId, &Bundle)| {
            it.tenure == Tenure::Over && !it.is_told || self.needed(job) < it.permits
        };
        !caps.is_empty()
            && (by_job.iter().any(is_due) || self.waiting().any(|job| self.to_give_up(job) > 0))
    }

    /// When the next tenure ends.
    #[inline]
    pub fn poll_timeout(self) -> Time {
        let end = |it: &Bundle| if let Tenure::Until(end) = it.tenure { end } else { Time::MAX };
        self.tasks.permits.by_job.values().map(end).min().unwrap_or(Time::MAX)
    }

    fn waiting(self) -> impl Iterator<Item = JobId> {
        self.tasks.queue.jobs().filter(move |&job| self.contains(job))
    }

    /// A run that is abandoned, or waits for something, still counts.
    fn in_use(self, job: JobId) -> u32 {
        let large =
            self.tasks.room.claims().filter(|&(at, _)| self.tasks[at].call.label.job == job);
        self.tasks.turns.runs(job) + large.map(|(_, slots)| slots).sum::<u32>()
    }

    /// How many permits are worth keeping.
    fn needed(self, job: JobId) -> u32 {
        let (in_use, room) = (self.in_use(job), self.room(job));
        let next = self.tasks.queue.count(job, None, room).min(room) as u32;
        (in_use + next).min(self.tasks.permits.slots).max(in_use)
    }

    fn stock_of(self, job: JobId) -> usize {
        if self.tasks.permits.usable(job) >= self.tasks.permits.slots {
            return 0;
        }
        self.tasks.queue.count(job, None, usize::MAX).saturating_sub(self.room(job))
    }

    fn to_give_up(self, job: JobId) -> usize {
        match self.tasks.permits.usable(job) {
            0 => self.tasks.queue.count(job, None, usize::MAX),
            _ if self.tasks.permits.caps[&job].is_dry => self.stock_of(job).div_ceil(2),
            _ => 0,
        }
    }
}

impl Permitting<'_> {
    /// Takes the bank's word on some jobs. If that `is_whole`, all others have the default settings, or have ended.
    pub fn brief(&mut self, jobs: Vec<(JobId, Option<Briefing>)>, is_whole: bool) {
        let Tasks { turns, permits, .. } = &*self.tasks;
        let known = turns.staked().chain(permits.caps.keys().copied());
        let mut all = BTreeMap::from_iter(known.take_while(|_| is_whole).map(|job| (job, None)));
        all.extend(jobs);
        for (job, briefing) in all {
            self.tasks.turns.set_stake(job, briefing.map(|it| it.stake).unwrap_or_default());
            self.set_cap(job, briefing.and_then(|it| it.cap));
        }
    }

    fn set_cap(&mut self, job: JobId, cap: Option<Cap>) {
        let Tasks { permits, room, held, .. } = &mut *self.tasks;
        let Some(cap) = cap else {
            permits.caps.remove(&job);
            permits.by_job.remove(&job);
            return;
        };
        if permits.caps.insert(job, cap).is_some_and(|old| old.updates == cap.updates) {
            return;
        }
        for at in room.release(|at| held[at].call.label.job == job) {
            self.tasks.shedding().give_up(at);
        }
        // Runs from before the job was capped count too, so that none starts elsewhere until enough of them have ended.
        let permits = self.tasks.capped().in_use(job);
        let bundle = Bundle { permits, tenure: Tenure::Over, is_told: false };
        self.tasks.permits.by_job.insert(job, bundle);
    }

    /// Takes the permits that have come with a task of `job`.
    pub fn receive(&mut self, job: JobId, more: u32) {
        let Permits { caps, by_job, .. } = &mut self.tasks.permits;
        if caps.contains_key(&job) {
            let permits = by_job.get(&job).map_or(0, |it| it.permits).saturating_add(more);
            by_job.insert(job, Bundle { permits, tenure: Tenure::Unused, is_told: false });
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        for bundle in self.tasks.permits.by_job.values_mut() {
            if matches!(bundle.tenure, Tenure::Until(end) if end <= now) {
                bundle.tenure = Tenure::Over;
            }
        }
    }

    /// Gives up the tasks and permits that are of no use here, for a commit that follows so many `deliveries`.
    pub fn settle(&mut self, deliveries: u64) -> Vec<PermitsHeld> {
        if self.tasks.permits.is_empty() {
            return Vec::new();
        }
        for job in Vec::from_iter(self.tasks.capped().waiting()) {
            for _ in 0..self.tasks.capped().to_give_up(job) {
                let at = self.tasks.queue.pop_last_of(job).expect("it was just counted");
                self.tasks.shedding().give_up(at);
            }
        }
        let mut news = Vec::new();
        for job in Vec::from_iter(self.tasks.permits.by_job.keys().copied()) {
            let permits = self.tasks.capped().needed(job);
            let Permits { caps, by_job, .. } = &mut self.tasks.permits;
            let old = by_job.remove(&job).expect("it was just listed");
            if !old.is_told || permits != old.permits {
                news.push(PermitsHeld { job, updates: caps[&job].updates, deliveries, permits });
            }
            by_job.extend((permits > 0).then_some((job, Bundle { permits, is_told: true, ..old })));
        }
        news
    }
}
