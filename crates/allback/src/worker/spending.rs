//! How much of its [limits](crate::limits) a run has used up.

use allback_protocol::limits::{
    Limit, MAX_FLUSHES, MAX_JOB_RESULTS_BYTES, MAX_KEPT_TABLES, result_bytes,
};
use allback_worker::{CHILDREN_AHEAD_BYTES, Emitted, should_send_ahead};

use crate::Error;

/// Once a run has sent so much ahead, the members of its open scopes stay until those are filled. They may yet be
/// undone, and until then each replica would log them, and keep them in its memory and its snapshots.
const TENTATIVE_BYTES: u32 = 32 << 20;

/// What one run has made so far. Every tiny task starts with a new one, so it is kept small.
#[derive(Clone, Copy, Default)]
pub(super) struct Spending {
    /// The size of its children since its last flush, but for those that are still packed.
    pub children_bytes: usize,
    /// How much of that it has sent ahead.
    sent_children_bytes: u32,
    /// How many children that is.
    pub sent_children: u32,
    /// How many scopes it is filling.
    pub open_scopes: u16,
    /// Whether their members go ahead however many they are.
    pub fills_every_scope: bool,
    /// Whether it has a time limit.
    pub has_limit: bool,
    /// Whether it has found no room for results ahead. It then sends no more, since all that it has
    /// gathered would go at once when there is a little.
    pub keeps_results: bool,
    results_bytes: u32,
    /// How many of those it has sent ahead.
    sent_bytes: u32,
    flushes: u32,
    tables: u32,
    /// When it first waited for a put, in nanoseconds since 1970, or else zero.
    pub puts_since: u64,
}

impl Spending {
    pub fn emit(&mut self, result: &Emitted) -> Result<(), Error> {
        let bytes =
            self.results_bytes as usize + result_bytes(&result.payload, result.tables.len());
        if bytes > MAX_JOB_RESULTS_BYTES {
            return Err(Error::OverLimit(Limit::JobResults));
        }
        self.results_bytes = bytes as u32;
        Ok(())
    }

    /// Whether it is time to send results ahead. If so, they count as sent.
    pub fn take_results_to_send(&mut self, last: usize, room: impl FnOnce() -> usize) -> bool {
        let unsent = self.results_bytes.saturating_sub(self.sent_bytes);
        let is_time = !self.keeps_results
            && should_send_ahead(unsent as usize, last, self.sent_bytes as usize, room);
        if is_time {
            self.sent_bytes = self.results_bytes;
        }
        is_time
    }

    /// Whether it is time to send children ahead, once it has so many bytes `more`.
    pub fn has_children_to_send(&self, more: usize) -> bool {
        let is_void = self.sent_bytes == u32::MAX;
        self.children_bytes + more >= self.sent_children_bytes as usize + CHILDREN_AHEAD_BYTES
            && !is_void
    }

    /// Whether its children wait for the end of its outermost scope instead.
    pub fn keeps_members(&self) -> bool {
        self.open_scopes > 0
            && self.sent_children_bytes >= TENTATIVE_BYTES
            && !self.fills_every_scope
    }

    pub fn note_children_sent(&mut self, children: usize) {
        self.sent_children_bytes = self.children_bytes as u32;
        self.sent_children += children as u32;
    }

    /// Only its first so many `children` are left, which have so many `bytes`.
    pub fn keep_children(&mut self, children: usize, bytes: usize) {
        self.children_bytes = bytes;
        self.sent_children_bytes = self.sent_children_bytes.min(bytes as u32);
        self.sent_children = self.sent_children.min(children as u32);
    }

    /// The effects so far are void. Any that went ahead would count again if more followed them.
    pub fn send_no_more(&mut self) {
        self.sent_bytes = u32::MAX;
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        if self.flushes as usize == MAX_FLUSHES {
            return Err(Error::OverLimit(Limit::Flushes));
        }
        self.flushes += 1;
        Ok(())
    }

    /// It has put so many tables, or taken them out of another.
    pub fn get_tables(&mut self, tables: usize) {
        self.tables = self.tables.saturating_add(tables as u32);
    }

    /// Whether it may have room on the disks for more than the table that it is putting.
    pub fn has_other_tables(&self) -> bool {
        self.tables > 1
    }

    /// Whether it may be this run's own fault that its worker keeps too many tables. If not, blaming
    /// it would let one job fail another.
    pub fn has_hoarded(&self) -> bool {
        self.tables as usize >= MAX_KEPT_TABLES / 2
    }
}
