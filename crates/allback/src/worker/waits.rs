//! A run's thread notes what it waits for, where the [sampler](super::sampler) can see it. It reads the clock only
//! while a job is traced.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use allback_protocol::link::Time;
use allback_protocol::slot_time::Cause;
use allback_protocol::trace::{MAX_SPANS, take_shortest};
use allback_worker::NotedWait;

use crate::run_state::Context;
use crate::run_state::burst::BurstLock;
use crate::run_state::gauges::Gauges;
use crate::run_state::waits::Wait;

/// A call that took less has not waited.
const LEAST_WAIT: Duration = Duration::from_micros(50);

/// The wait lasts until this is dropped.
pub(super) struct Waiting(Arc<BurstLock>);

impl Context {
    /// Puts the time from now on down to `cause`, unless it is part of a wait that has begun already.
    #[must_use]
    pub(super) fn begin_wait(&self, cause: Cause) -> Option<Waiting> {
        let waits = &mut self.burst.lock().waits;
        if waits.current.is_some() {
            return None;
        }
        let since = self.gauges.is_traced.load(Relaxed).then(Instant::now);
        waits.current = Some(Wait { job: self.label.job, cause, since });
        Some(Waiting(self.burst.clone()))
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let burst = &mut *self.0.lock();
        if let Some(wait @ Wait { since: Some(since), .. }) = burst.waits.current.take()
            && since.elapsed() >= LEAST_WAIT
            && let Some(run) = &burst.run
        {
            let ended = &mut burst.waits.ended;
            ended.push((run.key(), wait, Instant::now()));
            if ended.len() >= 2 * MAX_SPANS {
                take_shortest(ended, MAX_SPANS, |(_, wait, until)| {
                    wait.since.map_or(0, |since| (*until - since).as_micros() as u64)
                });
            }
        }
    }
}

/// Takes every thread's waits for a trace. The worker's clock shows `now` at `instant`. One that began before
/// the trace is timed from now on.
pub(super) fn take_all(gauges: &Gauges, instant: Instant, now: Time) -> Vec<NotedWait> {
    let time = |at: Instant| now.saturating_sub(instant.saturating_duration_since(at));
    let noted = |run, Wait { job, cause, since }, until: Option<Instant>| NotedWait {
        run,
        job,
        cause,
        since: since.map_or(now, time),
        until: until.map(time),
    };
    let mut all = Vec::new();
    for burst in gauges.bursts.lock().iter() {
        let burst = &mut *burst.lock();
        let ended = std::mem::take(&mut burst.waits.ended).into_iter();
        all.extend(ended.map(|(run, wait, until)| noted(run, wait, Some(until))));
        if let Some((wait, run)) = burst.waits.current.as_mut().zip(burst.run.as_ref()) {
            wait.since.get_or_insert(instant);
            all.push(noted(run.key(), *wait, None));
        }
    }
    all
}
