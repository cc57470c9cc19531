//! Tasks that offer to their job's bounds, and read them.

use allback_protocol::{JobId, codec};
use allback_worker::{Emitted, Handles};

use super::{Identity, State};
use crate::checker::bounds::{JITTER, bound, cost};

impl Identity {
    pub(super) async fn offer(
        &self,
        slot: usize,
        job: JobId,
        is_max: bool,
        cost: i64,
        tables: Handles,
    ) {
        let cost = cost + self.shared.rng().i64(0..=JITTER);
        self.shared.checker().offered(job, is_max, cost);
        let (payload, bound) = (codec::encode(&cost).into(), Some(bound(is_max, cost).into()));
        let mut offer = Some(Emitted { tables, payload, bound });
        self.until(|State { worker, bursts, .. }| {
            let run = bursts[slot].single_out(worker, self.now());
            offer = worker.sending().offer(run, offer.take()?, self.now()).err();
            offer.is_none().then_some(())
        })
        .await
    }

    /// The best cost that this worker knows of.
    pub(super) fn best(&self, state: &State, job: JobId, is_max: bool) -> Option<i64> {
        let best = cost(state.worker.bounds().get(job, &bound(is_max, 0).name)?.score);
        self.shared.checker().saw_bound(job, is_max, best);
        Some(best)
    }

    /// Waits until an offer of `cost` shows here, or a better one. For P5, that is no work.
    pub(super) async fn await_bound(&self, slot: usize, job: JobId, is_max: bool, cost: i64) {
        let since = self.shared.now();
        self.until(|state| {
            let best = self.best(state, job, is_max).filter(|&best| best <= cost + JITTER);
            best.inspect(|&best| self.shared.checker().awaited_bound(job, is_max, best, since));
            (best.is_some() || state.worker.is_abandoned(state.bursts[slot].run())).then_some(())
        })
        .await
    }
}
