//! When the worker commits, and what it says besides its tasks.

use allback_protocol::commit::{Commit, Request, WorkerDemand};
use allback_protocol::link::Time;
use allback_protocol::summary::QueueSummary;
use allback_sched::tuning::{MAX_SUMMARY_DEPTH, SUMMARY_INTERVAL};
use allback_sched::{News, Shed};

use super::{Event, KeptSlots, Outcome, Stage, Told, Worker, backlog, reserve};

use crate::ticket::Ticket;

/// A worker with more held tasks than this asks for no others in their place.
const MAX_HELD: usize = 1024;

/// Makes a worker's next commit.
pub(super) struct Committer<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    #[inline]
    pub(super) fn committer(&mut self) -> Committer<'_> {
        Committer { worker: self }
    }

    /// When the next commit is due.
    pub fn commit_at(&self) -> Time {
        if self.lifecycle.stage() == Stage::Ended || !self.session.is_ready() {
            return Time::MAX;
        }
        let for_news = self.news().map(|news| self.policy.commit_at(&news, &self.situation()));
        for_news.unwrap_or_else(|| self.tasks.meter.due_at())
    }

    /// What a commit would say now, if anything.
    fn news(&self) -> Option<News> {
        let (changes, queue) = (self.tasks.changes(), self.tasks.queue());
        let has_caller = self.requests.has_ready()
            || self.tasks.tables.wants_any()
            || self.can_leave()
            || self.tasks.is_staging()
            || !changes.offers.is_empty();
        let has_less = self.load() < self.told.load;
        let has_any = has_caller
            || !changes.is_empty()
            || self.can_drop
            || self.reserved_ids.len() != self.told.reserved_ids
            || self.borrower.cleared() != self.told.cleared
            || self.session.is_link_new()
            || has_less
            || self.keep.is_some()
            || reserve::has_news(self)
            || self.demand_changed();
        has_any.then(|| News {
            has_caller,
            is_pressing: changes.is_pressing()
                || reserve::has_news(self)
                || changes.onward.keys().any(|&job| self.tasks.has_used_up_window(job)),
            has_sent: changes.is_awaited(),
            has_finished: has_less || !changes.finished.is_empty(),
            has_members: changes.is_heeded,
            has_born: !changes.born.is_empty(),
            is_one_job: queue.jobs().len() == 1
                && !changes.reports.is_empty()
                && changes.reports.keys().all(|&(account, _)| queue.jobs().eq([account])),
            told_spare: self.told.load > self.told.demand.width as usize,
            was_fed: self.was_fed,
        })
    }

    fn demand(&self) -> WorkerDemand {
        self.timing.demand(self.width(), self.policy.horizon(&self.situation()))
    }

    /// How many tasks run here, or wait for a slot, but for those in kept slots.
    fn load(&self) -> usize {
        let running = self.tasks.running() - self.tasks.abandoned() - KeptSlots::of(self).taken;
        running as usize + self.tasks.queue().len()
    }

    fn demand_changed(&self) -> bool {
        let (now, told) = (self.demand(), self.told.demand);
        now.width != told.width || now.want < told.want / 2
    }
}

impl Committer<'_> {
    /// Others are short of work, and the bank wants no more tasks to run or wait here than `keep`.
    pub(super) fn handle_shed(&mut self, keep: u32, now: Time) {
        self.worker.keep = Some(keep);
        if self.worker.policy.sheds_at_once(&self.worker.situation()) {
            self.shed(now);
        }
    }

    fn shed(&mut self, now: Time) {
        let Some(keep) = self.worker.keep.take() else { return };
        let asked = self.worker.load().saturating_sub(keep as usize).min(self.worker.spare());
        let (policy, here) = self.worker.consult();
        let Shed { tasks, even_keyed } = policy.shed(asked, &here, now);
        if self.worker.tasks.shedding().shed(tasks, even_keyed).is_some() {
            self.worker.readers().poll_takers(now);
        }
        self.worker.loans().settle_loans(now);
    }

    pub(super) fn commit(&mut self, now: Time) {
        self.shed(now);
        reserve::report(self.worker, true, now);
        let mut commit = Commit {
            demand: self.worker.demand(),
            summary: self.summary(now),
            is_draining: !self.worker.lifecycle.is_working(),
            leaving: self.worker.can_leave(),
            cleared: self.worker.borrower.cleared(),
            taken_back: self.worker.lender.take_counts(),
            slot_us: self.worker.tasks.meter.take_for_commit(now),
            hindrances: self.worker.backoff.take_hindrances(),
            outgrowths: std::mem::take(&mut self.worker.outgrowths),
            reserved_ids: self.worker.reserved_ids.len(),
            requests: self.take_requests(),
            ..Commit::default()
        };
        for (ticket, results) in self.worker.tasks.stopping().withdraw_unwanted() {
            self.worker.waits.remove_sender(ticket);
            self.worker.events.push_back(Event::Answered(ticket, Outcome::Unwanted(results)));
        }
        self.worker.tasks.shedding().shed_shut();
        self.worker.readers().poll_takers(now);
        self.worker.tasks.shedding().spill(commit.demand);
        commit.backlogs = backlog::take_news(self.worker, now);
        let Commit { demand, cleared, reserved_ids, .. } = commit;
        let kept = KeptSlots::of(self.worker).all();
        self.worker.told = Told { demand, kept, load: self.worker.load(), reserved_ids, cleared };
        commit.extra_load = self.extra_load() + self.worker.tasks.room().waiting_for_slots() as i32;
        let cut = self.worker.tasks.cutter().cut(commit);
        self.worker.requests.await_flushes(cut.flushes);
        (self.worker.was_fed, self.worker.can_drop) = (false, false);
        let (policy, here) = self.worker.consult();
        policy.record_commit(&here, now);
        self.worker.bank_stats.record_commit(now);
        self.worker.session.commit(cut.encoded, now);
    }

    fn take_requests(&mut self) -> Vec<Request> {
        for table in self.worker.tasks.tables.take_wanted() {
            // These keep no handle. One that waited for a bank that is down would keep its epoch too.
            self.worker.requests.add(Ticket::OWN, Request::KeepBorrowed(table), Default::default());
        }
        self.worker.requests.take_for_commit()
    }

    /// How far that is from the number of tasks that the bank will have here after this commit.
    fn extra_load(&self) -> i32 {
        let stuck = self.worker.tasks.holds().len().saturating_sub(MAX_HELD);
        (self.worker.load() + stuck) as i32 - self.worker.tasks.outside_speculations() as i32
    }

    /// What waits here, if it is time to say so.
    fn summary(&mut self, now: Time) -> Option<QueueSummary> {
        // The last word before a silence must be that nothing waits.
        if now < self.worker.summary_at && !self.worker.tasks.queue().is_empty() {
            return None;
        }
        self.worker.summary_at = now + SUMMARY_INTERVAL;

        let WorkerDemand { width, want } =
            self.worker.timing.demand(self.worker.width(), 3 * SUMMARY_INTERVAL);
        Some(
            self.worker
                .tasks
                .starting()
                .summarize((want - width).clamp(1, MAX_SUMMARY_DEPTH.max(width))),
        )
    }
}
