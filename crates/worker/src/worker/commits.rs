//! When the worker commits, and what it says besides its tasks.

use std::time::Duration;

use allback_protocol::codec;
use allback_protocol::commit::{Appetite, Commit, Request};
use allback_protocol::link::Time;
use allback_protocol::shelf::Shelf;
use allback_sched::News;
use bytes::Bytes;

use super::{Stage, Told, Worker};
use crate::held_cut::HeldCut;
use crate::tasks::Tasks;
use crate::ticket::Ticket;

/// How often a commit says what waits here. A shelf should last for two or three such intervals.
const SHELF_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SHELF_DEPTH: u32 = 128;
/// One commit takes no more requests after this much.
const REQUESTS_BYTES: usize = 1 << 20;
/// How many tasks may wait on a worker at a commit, unless it is hungrier. The rest wait at its bank.
const MAX_WAITING: usize = 16 << 10;

impl Worker {
    /// When the next commit is due.
    pub fn commit_at(&self) -> Time {
        if self.stage == Stage::Ended || !self.uplink.is_ready() {
            return Time::MAX;
        }
        self.news().map_or(Time::MAX, |news| self.policy.commit_at(&news, &self.situation()))
    }

    /// What a commit would say now, if anything.
    fn news(&self) -> Option<News> {
        let Tasks { changes, staging, queue, tables, .. } = &self.tasks;
        let can_cut = self.held_cut.is_none();
        let has_caller = !self.requests.is_empty()
            || tables.wants_any()
            || self.can_leave() && (can_cut || self.is_stuck)
            || self.held_cut.as_ref().is_some_and(HeldCut::is_ready)
            || can_cut && !(staging.is_empty() && changes.offers.is_empty());
        let has_any = has_caller
            || can_cut && (!changes.is_empty() || self.can_drop || tables.has_unsettled())
            || self.blanks.len() != self.told.blanks
            || !self.saved.is_empty()
            || self.cleared > self.told.cleared
            || self.was_welcomed
            || self.appetite_changed();
        has_any.then(|| News {
            has_caller,
            is_pressing: can_cut && changes.is_pressing(),
            has_sent: can_cut && changes.is_awaited(),
            has_finished: can_cut && !changes.finished.is_empty(),
            has_born: can_cut && !changes.born.is_empty(),
            is_one_job: changes.reports.len() == 1
                && queue.jobs().eq(changes.reports.keys().copied()),
            told_spare: self.told.had_spare,
            was_fed: self.was_fed,
        })
    }

    pub(super) fn commit(&mut self, now: Time) {
        let mut commit = Commit {
            appetite: self.appetite(),
            shelf: self.shelf(now),
            leaving: self.can_leave(),
            cleared: self.cleared,
            blanks: self.blanks.len(),
            saved: std::mem::take(&mut self.saved),
            ..Commit::default()
        };
        self.awaited.saved = commit.saved.iter().map(|copies| copies.table).collect();
        let mut room = REQUESTS_BYTES;
        self.add_requests(&mut commit, &mut room);
        self.tasks.spill(MAX_WAITING.max(4 * commit.appetite.want as usize));
        let Commit { appetite, cleared, blanks, .. } = commit;
        self.told = Told { appetite, had_spare: self.spare() > 0, blanks, cleared };
        let (commit, flushes) = self.add_cut(commit, room, now);
        self.awaited.flushes = flushes;
        (self.was_fed, self.was_welcomed) = (false, false);
        let (policy, here) = self.consult();
        policy.record_commit(&here, now);
        self.bank_stats.record_commit(now);
        self.uplink.commit(commit, now);
    }

    /// Notes how far the cut that waits has come. If it is stuck, the worker leaves without it.
    pub(super) fn tend_held_cut(&mut self, now: Time) {
        let Some(cut) = &mut self.held_cut else { return };
        cut.note_progress(self.tasks.tables.count_awaited(), self.uplink.has_lease(now), now);
        self.is_wary |= cut.is_stuck(now);
        if cut.is_stuck(now) || self.tasks.tables.awaits_lost_stub() {
            self.leave_without_cut();
        }
    }

    /// Encodes `commit` with a cut, if one can go. Also names the flushes that its receipt will acknowledge.
    fn add_cut(
        &mut self,
        mut commit: Commit<'static>,
        mut room: usize,
        now: Time,
    ) -> (Bytes, Vec<Ticket>) {
        if let Some(cut) = self.held_cut.take_if(|cut| cut.is_ready()) {
            return cut.release(commit, |table| self.tasks.tables.is_kept(table));
        }
        if self.held_cut.is_none() {
            let cut = self.tasks.cut(&mut commit, now);
            self.can_drop = false;
            if !cut.must_wait {
                return (cut.encoded, cut.flushes);
            }
            self.held_cut = Some(HeldCut::new(cut.encoded, cut.flushes, commit.leaving, now));
            self.tend_tables(now);
            self.add_requests(&mut commit, &mut room);
        }
        // Leaving before the cut would lose its work, and with it the blame for a crash.
        commit.leaving &= self.is_stuck;
        // A commit that says nothing of tasks leaves the bank with the last cut, which is still sound.
        (codec::encode(&commit), Vec::new())
    }

    fn add_requests(&mut self, commit: &mut Commit, room: &mut usize) {
        for handle in self.tasks.tables.take_wanted() {
            let request = Request::KeepBorrowed(handle.table());
            self.requests.push_back((Ticket::OWN, request, [handle].into_iter().collect()));
        }
        while *room > 0
            && let Some((ticket, request, tables)) = self.requests.pop_front()
        {
            *room = room.saturating_sub(1024 + request.payload_bytes() + 20 * tables.len());
            commit.requests.push(request.clone());
            self.awaited.requests.push((ticket, request, tables));
        }
    }

    fn appetite(&self) -> Appetite {
        self.timing.appetite(self.width(), self.policy.horizon(&self.situation()))
    }

    /// What waits here, if it is time to say so.
    fn shelf(&mut self, now: Time) -> Option<Shelf> {
        // The last word before a silence must be that nothing waits.
        if now < self.shelf_at && !self.tasks.queue.is_empty() {
            return None;
        }
        self.shelf_at = now + SHELF_INTERVAL;
        self.tasks.turns.retain(self.tasks.queue.jobs());
        let Appetite { width, want } = self.timing.appetite(self.width(), 3 * SHELF_INTERVAL);
        Some(self.tasks.queue.shelf((want - width).clamp(1, MAX_SHELF_DEPTH.max(width))))
    }

    fn appetite_changed(&self) -> bool {
        let (now, told) = (self.appetite(), self.told.appetite);
        now.width != told.width || now.want < told.want / 2
    }
}
