//! Keeps slots for light jobs, as [the scheduler](allback_sched::reserve) has it.

use allback_protocol::JobId;
use allback_protocol::link::Time;
use allback_protocol::message::ToBank;

use super::Worker;
use crate::tasks::State;

/// The slots that heavy jobs may not have just now.
#[derive(Clone, Copy, Default)]
pub(super) struct KeptSlots {
    /// By runs of light jobs.
    pub taken: u32,
    /// Among those, the ones whose runs wait for bytes. A heavy job that used one meanwhile might keep it for hours.
    pub left: u32,
    pub vacant: u32,
    /// How many more are to be kept as soon as runs end.
    pub promised: u32,
}

impl KeptSlots {
    #[inline]
    pub fn of(worker: &Worker) -> KeptSlots {
        if worker.tasks.keeper.is_idle() || !worker.lifecycle.is_working() {
            return KeptSlots::default();
        }
        let asked = worker.tasks.keeper.asked(worker.all_slots());
        // The bank knows nothing of an abandoned run, and would take its slot for a vacant one.
        let taken = worker.tasks.keeper.running().saturating_sub(worker.tasks.abandoned());
        let taken = taken.min(asked).min(worker.begun());
        let free = worker.all_slots().saturating_sub(worker.begun());
        let is_light = |&at: &usize| {
            worker.tasks.keeper.is_light(worker.tasks[at].call.label.job)
                && worker.tasks[at].state != State::Abandoned
        };
        let left = (worker.waits.out().filter(is_light).count() as u32).min(taken).min(free);
        let vacant = (free - left).min(asked - taken);
        KeptSlots { taken, left, vacant, promised: asked - taken - vacant }
    }

    pub fn all(self) -> u32 {
        self.taken + self.vacant
    }

    /// How many only a light job's task could have now.
    pub fn free(self) -> u32 {
        self.left + self.vacant
    }
}

/// How many tasks of light jobs could start now, in kept slots or others.
#[inline]
pub(super) fn startable(worker: &Worker) -> usize {
    if worker.tasks.keeper.light().is_empty() {
        return 0;
    }
    let free = free_for_light(worker).min(worker.free_threads());
    worker.tasks.startable(waiting(worker, free).min(free))
}

/// Hands back the tasks that have waited for a slot which they may not get for hours.
pub(super) fn handle_timeout(worker: &mut Worker, now: Time) {
    if worker.tasks.keeper.is_idle() {
        return;
    }
    if heavy_jobs(worker).next().is_none() || worker.tasks.keeper.asked(u32::MAX) == 0 {
        worker.tasks.keeper.leave_one(false);
    }
    let are_stuck = are_stuck(worker);
    if let Some(starts) = worker.tasks.keeper.lose_patience(are_stuck, now) {
        let before = worker.tasks.queue().len();
        let mut free = free_for_light(worker);
        for job in Vec::from_iter(worker.tasks.light_jobs()) {
            // However fast they start here, the vacant slots elsewhere can have half of them.
            let waiting = worker.tasks.queue().count(job, None, usize::MAX);
            let staying = free + starts.min(waiting.div_ceil(2));
            worker.tasks.shedding().hand_back(job, waiting.saturating_sub(staying));
            free = free.saturating_sub(waiting);
        }
        if is_all_kept(worker) {
            for job in Vec::from_iter(heavy_jobs(worker)) {
                worker.tasks.shedding().hand_back(job, usize::MAX);
            }
            let has_any = heavy_jobs(worker).next().is_some();
            worker.tasks.keeper.leave_one(has_any);
        }
        worker.tasks.keeper.record_hand_back(before - worker.tasks.queue().len(), now);
    }
    report(worker, false, now);
}

#[inline]
pub(super) fn poll_timeout(worker: &Worker) -> Time {
    if worker.tasks.keeper.is_idle() {
        return Time::MAX;
    }
    worker.tasks.keeper.poll_timeout(KeptSlots::of(worker).all(), are_stuck(worker))
}

/// Whether a light job waits for the next commit, or a slot does that is no longer kept.
#[inline]
pub(super) fn has_news(worker: &Worker) -> bool {
    let is_released = || KeptSlots::of(worker).all() < worker.told.kept;
    worker.tasks.keeper.has_news()
        || is_released() && worker.free_slots() > worker.tasks.queue().len()
}

/// Tells the leader what it has yet to hear.
pub(super) fn report(worker: &mut Worker, is_committing: bool, now: Time) {
    let kept = KeptSlots::of(worker).all();
    if let Some(report) = worker.tasks.keeper.poll_report(kept, is_committing) {
        worker.session.send(&ToBank::Kept(report), now);
    }
}

fn are_stuck(worker: &Worker) -> bool {
    let free = free_for_light(worker);
    // Large tasks, and those that cannot leave, let others have a turn only while those wait here.
    worker.tasks.room().is_empty()
        && !worker.tasks.keeper.leaves_one()
        && (waiting(worker, free + 1) > free
            || is_all_kept(worker) && heavy_jobs(worker).next().is_some())
}

fn is_all_kept(worker: &Worker) -> bool {
    let kept = KeptSlots::of(worker);
    kept.all() + kept.left >= worker.all_slots().max(1)
}

fn free_for_light(worker: &Worker) -> usize {
    worker.open_slots().saturating_sub(worker.begun()) as usize
}

/// How many tasks of light jobs wait for nothing but a slot. It stops counting those of a job at `enough`.
fn waiting(worker: &Worker, enough: usize) -> usize {
    worker.tasks.light_jobs().map(|job| worker.tasks.queue().count(job, None, enough)).sum()
}

fn heavy_jobs(worker: &Worker) -> impl Iterator<Item = JobId> {
    worker.tasks.queue().jobs().filter(|&job| !worker.tasks.keeper.is_light(job))
}
