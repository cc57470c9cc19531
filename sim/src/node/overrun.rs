//! Tasks that have a time limit, and tasks that do not return.

use std::time::Duration;

use allback_protocol::JobId;
use allback_worker::Worker;

use super::Identity;
use crate::ms;

/// A worker restarts if an abandoned run goes on for this long.
pub(super) const STOP_TIMEOUT: Duration = Duration::from_millis(500);

impl Identity {
    /// Runs until it is abandoned, which must be within `limit`, and then for `lingers` more.
    pub(super) async fn overrun(
        &self,
        slot: usize,
        job: JobId,
        limit: Duration,
        lingers: Duration,
    ) {
        // It is told in steps, as the worker's stopwatch does not count its pauses either.
        let (step, mut left) = (ms(50), limit.saturating_add(ms(2000)));
        loop {
            self.shared.checker().busy_for(job, step);
            let is_abandoned = |state: &mut super::State| {
                state.worker.is_abandoned(state.bursts[slot].run()).then_some(())
            };
            if self.within(step, is_abandoned).await.is_some() {
                break;
            }
            // A time-out may have to wait for room in the next commit, and so for the bank.
            if self.shared.checker().is_healed() {
                left = left.saturating_sub(step);
            }
            let why = format_args!("limit: a run of job {job} went on beyond its {limit:?}");
            self.shared.checker().demand(!left.is_zero(), why);
        }
        self.shared.checker().report.overruns += 1;
        if lingers == Duration::MAX {
            std::future::pending().await
        }
        self.sleep(lingers).await;
    }

    /// Waits for the runtime, which does not count toward the run's limit.
    pub(super) async fn off_the_clock<T>(&self, slot: usize, wait: impl Future<Output = T>) -> T {
        let tell = |what: fn(&mut Worker, &_, _)| {
            let state = &mut *self.state();
            what(&mut state.worker, state.bursts[slot].run(), self.now());
        };
        tell(|worker, run, now| worker.time_limits().hold_limit(run, now));
        let result = wait.await;
        tell(|worker, run, now| worker.time_limits().resume_limit(run, now));
        result
    }
}
