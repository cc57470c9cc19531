//! How a run keeps within its job's window: what does not fit is sent ahead, and the run waits for it.
//!
//! Otherwise it would travel after the run's end, with no task running, and the verdict would be late.

use allback_protocol::slot_time::Cause;
use allback_worker::{Call, Emitted, IN_SLOT_PATIENCE, Made, Outcome, WaitsFor};
use tokio::sync::oneshot;

use crate::Error;
use crate::run_state::Context;

impl Context {
    /// Sends the run's children ahead, unless it may keep them.
    #[inline]
    pub(super) fn fit_children(&mut self) -> Result<(), Error> {
        if self.spending.must_ask_for_children() { ask_for_children(self) } else { Ok(()) }
    }

    /// The same for its results, which have so many `bytes`.
    #[cold]
    pub(super) fn fit_results(&mut self, bytes: usize) -> Result<(), Error> {
        if may_keep(self, Made::Results, bytes) {
            return Ok(());
        }
        self.settle()?;
        self.effects.has_sent_ahead = true;
        let results = std::mem::take(&mut self.effects.emitted);
        if let Outcome::Unwanted(results) = send_ahead(self, Vec::new(), results)? {
            self.effects.emitted = results;
        }
        self.spending.keep_results(&self.effects.emitted);
        Ok(())
    }

    /// Waits until the bank has taken some of this run's effects. While its job's window is shut that may take
    /// any time, so it soon leaves its slot to other jobs.
    pub(super) fn await_bank(
        &mut self,
        mut answer: oneshot::Receiver<Outcome>,
    ) -> Result<Outcome, Error> {
        let _waiting = self.begin_wait(Cause::Bank);
        self.off_the_clock(|cx| {
            let soon = cx.identity.await_answer_within(&mut answer, IN_SLOT_PATIENCE);
            match cx.watch(soon)? {
                Some(outcome) => Ok(outcome),
                None => {
                    cx.leave_slot_for(WaitsFor::Bank, |node, _, _| node.await_answer(&mut answer))
                }
            }
        })
    }
}

/// An offer or a checkpoint leaves at once, whatever the window. So its run waits afterwards, if that is used up.
pub(super) fn wait_after_offers(cx: &mut Context) -> Result<(), Error> {
    if cx.identity.with(|state, _| state.worker.sending().has_used_up_window(cx.label.job)) {
        cx.settle()?;
        send_ahead(cx, Vec::new(), Vec::new())?;
    }
    Ok(())
}

#[cold]
fn ask_for_children(cx: &mut Context) -> Result<(), Error> {
    if cx.spending.keeps_members() {
        return Ok(());
    }
    let (made, bytes) = cx.spending.ask_for_children();
    if !may_keep(cx, made, bytes) {
        cx.settle()?;
        cx.effects.has_sent_ahead = true;
        let children = cx.take_children_to_send();
        cx.spending.note_children_sent(children.len());
        send_ahead(cx, children, Vec::new())?;
    }
    Ok(())
}

fn may_keep(cx: &Context, made: Made, bytes: usize) -> bool {
    cx.with_own_run(|worker, run, _| worker.sending().may_keep(run, made, bytes))
}

fn send_ahead(
    cx: &mut Context,
    children: Vec<Call>,
    results: Vec<Emitted>,
) -> Result<Outcome, Error> {
    let answer = cx.identity.begin_asking(|worker, now| {
        let mut burst = cx.burst.lock();
        let run = burst.single_out(worker, now);
        worker.sending().send_ahead(run, children, results, now)
    });
    cx.await_bank(answer)
}
