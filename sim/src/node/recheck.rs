//! A simulated run's part in rechecking. Its digest says only whether it has lied, so the coins of its children go on
//! showing whose effects have counted.

use allback_protocol::task::Label;
use allback_worker::Part;

use super::thread::Stop;
use super::{Identity, State};
use crate::{Health, Step, TaskNo, ms};

/// A run of a rechecked job that has not opted out.
#[derive(Clone, Copy)]
pub(super) struct Rechecking {
    is_drawn: bool,
    lies: bool,
}

impl Identity {
    /// Begins a run of this `task`, or of a search's, and says whether it is to lie.
    pub(super) fn begin_recheck(
        &self,
        slot: usize,
        label: &Label,
        task: Option<TaskNo>,
    ) -> Result<bool, Stop> {
        if !label.family.is_rechecked() {
            return Ok(false);
        }
        let steps = task.and_then(|it| self.shared.checker().program.steps(it));
        let opts_out = steps.is_some_and(|steps| steps.iter().any(needs_to_opt_out));
        let State { worker, bursts, wants_driver, .. } = &mut *self.state();
        let run = bursts[slot].single_out(worker, self.now());
        let part = worker.rechecks().begin(run);
        if part == Part::Barred {
            self.shared.checker().report.turned_away += 1;
            return Err(Stop::Hindered);
        }
        if opts_out {
            *wants_driver = true;
            if !worker.rechecks().opt_out(run) {
                worker.end_as_witness(run, self.now());
                return Err(Stop::Hindered);
            }
        }
        let is_drawn = part == Part::Drawn && !opts_out;
        let is_liar = self.shared.health.borrow().get(&self.machine) == Some(&Health::Lying);
        if is_liar {
            self.shared.checker().liar_runs(self.machine, task, is_drawn);
        }
        let lies = is_liar && task.is_some();
        bursts[slot].rechecking = (!opts_out).then_some(Rechecking { is_drawn, lies });
        Ok(lies)
    }

    /// Whether the run may make anything count before its end.
    pub(super) fn is_unchecked(&self, slot: usize) -> bool {
        self.state().bursts[slot].rechecking.is_none()
    }

    /// The run has set itself a limit. It ends here if a witness has gone over the same.
    pub(super) async fn follow_witness_over_limit(&self, slot: usize) -> Result<(), Stop> {
        loop {
            let is_over = {
                let State { worker, bursts, wants_driver, .. } = &mut *self.state();
                let (run, rechecking) = (bursts[slot].run(), bursts[slot].rechecking);
                if !rechecking.is_some_and(|it| it.is_drawn)
                    || !worker.rechecks().should_exceed(run)
                {
                    return Ok(());
                }
                *wants_driver = true;
                worker.time_limits().exceed(run, self.now())
            };
            if is_over {
                return Err(Stop::Hindered);
            }
            self.sleep(ms(1)).await;
        }
    }

    /// The run has returned. Says whether its effects will count.
    pub(super) fn conclude_recheck(&self, slot: usize) -> bool {
        let State { worker, bursts, .. } = &mut *self.state();
        let drawn = bursts[slot].rechecking.take().filter(|it| it.is_drawn);
        drawn.is_none_or(|it| {
            let counts = worker.rechecks().conclude(bursts[slot].run(), it.lies.into());
            self.shared.checker().report.witnesses += u64::from(!counts);
            counts
        })
    }
}

fn needs_to_opt_out(step: &Step) -> bool {
    use Step::{AwaitBound, Checkpoint, Flush, Offer, PutObject};
    matches!(step, Flush | Checkpoint | Offer { .. } | AwaitBound { .. } | PutObject)
}
