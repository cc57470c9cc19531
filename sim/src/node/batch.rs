//! Runs that do their first piece of work in a batch, which may fail as a whole.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allback_worker::RunKey;

use super::thread::Stop;
use super::{Identity, State};
use crate::{ms, one_in, pick};

/// A worker has so many more threads for the runs that are in batches.
pub(super) const THREADS: usize = 8;
/// For how long a batch waits for a slot.
const SLOT_PATIENCE: Duration = Duration::from_secs(1);

/// A run that waits for its batch.
pub(super) struct Member {
    run: RunKey,
    slot: usize,
    work: Duration,
    /// Once its batch has begun: how long that takes, and whether it fails.
    fate: Rc<Cell<Option<(Duration, bool)>>>,
}

impl Identity {
    /// Takes the place of a sleep for `work`.
    pub(super) async fn work_in_batch(&self, slot: usize, work: Duration) -> Result<(), Stop> {
        let (size, wait) = pick(&mut self.shared.rng(), &[(2, 0), (4, 5), (4, 5), (16, 40)]);
        let fate = Rc::new(Cell::new(None));
        if !self.join(slot, size, work, &fate) {
            self.sleep(work).await;
            return Ok(());
        }
        let has_begun = |_: &mut State| fate.get();
        let claim = |state: &mut State| {
            let run = state.bursts[slot].run();
            let is_over = fate.get().is_some() || state.worker.is_abandoned(run);
            if !is_over && state.worker.batching().claim(run, self.now()) {
                self.begin_batch(slot, state);
            }
            (is_over || fate.get().is_some()).then_some(())
        };
        if self.within(ms(wait), has_begun).await.is_none() {
            self.within(SLOT_PATIENCE, claim).await;
        }
        let Some((time, fails)) = fate.get() else {
            self.state().gathered.retain(|it| it.slot != slot);
            return Err(Stop::WithOthers);
        };
        self.sleep(time).await;
        if fails { Err(Stop::WithOthers) } else { Ok(()) }
    }

    /// Says whether the run may.
    fn join(
        &self,
        slot: usize,
        size: usize,
        work: Duration,
        fate: &Rc<Cell<Option<(Duration, bool)>>>,
    ) -> bool {
        let state = &mut *self.state();
        let run = state.bursts[slot].single_out(&mut state.worker, self.now());
        if !state.worker.batching().admits(run) {
            return false;
        }
        state.gathered.push(Member { run: run.key(), slot, work, fate: fate.clone() });
        (state.wants_driver, state.is_stirred) = (true, true);
        if state.gathered.len() >= size {
            self.begin_batch(slot, state);
        } else {
            state.worker.batching().wait(run, size as u32, self.now());
            state.bursts[slot].is_riding = true;
        }
        true
    }

    fn begin_batch(&self, slot: usize, state: &mut State) {
        let members = std::mem::take(&mut state.gathered);
        let others = Vec::from_iter(members.iter().filter(|it| it.slot != slot).map(|it| it.run));
        state.worker.batching().begin(state.bursts[slot].run(), &others, self.now());
        (state.bursts[slot].is_riding, state.wants_driver) = (false, true);
        self.check_slots(state);

        let time = members.iter().map(|it| it.work).max().unwrap_or_default();
        let fails = !others.is_empty() && one_in(&mut self.shared.rng(), 8);
        let report = &mut self.shared.checker().report;
        report.riders += others.len() as u64;
        report.failed_batches += u64::from(fails);
        members.iter().for_each(|it| it.fate.set(Some((time, fails))));
    }
}
