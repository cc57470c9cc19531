//! What a run sends before it ends: offers to its job's bounds, flushes, and what goes ahead.
//!
//! An offer does not wait for its run to end. It goes into the changes that the run belongs to, ahead
//! of whatever else the run will make. So if the run counts, its offers have reached the bank.
//! One that names an unsettled table is postponed, and the end of its run with it.

use allback_protocol::commit::{Flush, ScopeEnd};
use allback_protocol::link::Time;

use super::waiting::Sends;
use super::{Event, Outcome, Worker};
use crate::marks::Marks;
use crate::tasks::{Staging, Step, Then};
use crate::{BoundsView, Call, Emitted, Made, Run, Ticket};

/// What runs hand to the bank before they end.
pub struct Sending<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// What runs hand to the bank before they end.
    #[inline]
    pub fn sending(&mut self) -> Sending<'_> {
        Sending { worker: self }
    }

    /// A way for one thread to read bounds.
    pub fn bounds(&self) -> BoundsView {
        self.bounds.view()
    }
}

impl Sending<'_> {
    /// Sends a result that names a bound to the job of `run`, whichever scope that is in.
    ///
    /// While the next commit is full or the job is being copied, it gives the offer back: try again soon.
    pub fn offer(&mut self, run: &Run, offer: Emitted, now: Time) -> Result<(), Emitted> {
        if !self.worker.is_abandoned(run) {
            self.worker.tasks.finishing().offer(run.0, offer, now)?;
            self.worker.loans().settle_loans(now);
        }
        Ok(())
    }

    /// Has the bank accept `children` now, unless an earlier run of the task flushed the same name.
    ///
    /// The run must wait for the answer.
    pub fn flush(&mut self, run: &Run, flush: Flush, children: Vec<Call>, now: Time) -> Ticket {
        self.worker.tasks.rule_out_escrow(run.0);
        let then = |ticket, marks: &mut Marks| Then::Flush(flush, marks.flush(run.0), ticket);
        self.stage_during(run, children, Vec::new(), then, now)
    }

    /// Whether a run may keep until its end all the `bytes` that it has `made` and not sent. If its
    /// window has no room for them, it must [send them ahead](Sending::send_ahead).
    pub fn may_keep(&mut self, run: &Run, made: Made, bytes: usize) -> bool {
        let (job, changes) = (self.worker.tasks[run.0].call.label.job, self.worker.tasks.changes());
        let next = if made == Made::Children { changes.bytes } else { changes.onward_of(job) };
        self.worker.tasks.windows.keep((run.0, job), made, bytes, next)
    }

    /// Whether `job` has made all that its window has room for.
    pub fn has_used_up_window(&self, job: allback_protocol::JobId) -> bool {
        self.worker.tasks.has_used_up_window(job)
    }

    /// Has the bank take these children, or else these results, now, so that little is left to send when the run ends.
    /// They count only if it finishes with effects that say so, and it must be no part of a burst.
    ///
    /// The run must wait for the answer. That does not come while its job's window is shut.
    pub fn send_ahead(
        &mut self,
        run: &Run,
        children: Vec<Call>,
        emitted: Vec<Emitted>,
        now: Time,
    ) -> Ticket {
        let then = |ticket, _: &mut Marks| Then::Resume(ticket, None);
        self.stage_during(run, children, emitted, then, now)
    }

    /// The same for the last `children` of a scope whose continuation has gone ahead. The run must not
    /// flush or finish with such a scope open.
    pub fn end_scope(
        &mut self,
        run: &Run,
        children: Vec<Call>,
        end: ScopeEnd,
        now: Time,
    ) -> Ticket {
        let then =
            |ticket, marks: &mut Marks| Then::Resume(ticket, Some(marks.end_scope(run.0, end)));
        self.stage_during(run, children, Vec::new(), then, now)
    }

    fn stage_during(
        &mut self,
        run: &Run,
        mut children: Vec<Call>,
        emitted: Vec<Emitted>,
        then: impl FnOnce(Ticket, &mut Marks) -> Then,
        now: Time,
    ) -> Ticket {
        let ticket = self.worker.requests.new_ticket();
        if self.worker.is_abandoned(run) {
            self.worker.events.push_back(Event::Answered(ticket, Outcome::Cancelled));
        } else {
            if !children.is_empty() {
                self.worker.tasks.windows.release(run.0, Made::Children);
            }
            self.worker.tasks.marks.send(run.0, &mut children);
            let then = then(ticket, &mut self.worker.tasks.marks);
            match then {
                Then::Flush(..) => self.worker.waits.add_sender(run, ticket, Sends::Progress),
                Then::Resume(_, None) => self.worker.waits.add_sender(run, ticket, Sends::Ahead),
                _ => {}
            }
            let (children, emitted) = (children.into(), emitted.into());
            let job = self.worker.tasks[run.0].call.label.job;
            self.worker.tasks.windows.note_prolific(job);
            self.worker.tasks.speculating().claim(run.0, now);
            let staging = Staging { parent: run.0, children, emitted, then };
            self.worker.tasks.holding().take_step(run.0, Step::Stage(staging), now);
            self.worker.loans().settle_loans(now);
        }
        ticket
    }
}
