//! How much of its [limits](crate::limits) a run has used up.

use allback_protocol::limits::{Limit, MAX_JOB_RESULTS_BYTES, MAX_KEPT_TABLES, result_bytes};
use allback_protocol::origins;
use allback_worker::{Emitted, Handle, Made, WINDOW_STEP_BYTES};

use crate::Error;

/// Once a run has sent so much ahead, the members of its open scopes stay until those are filled. They may yet be
/// undone, and until then each replica would log them, and keep them in its memory and its snapshots.
const TENTATIVE_BYTES: u32 = 32 << 20;

/// What one run has made so far. Every tiny task starts with a new one, so it is kept small.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spending {
    /// The size of its children since its last flush, but for those that are still packed.
    pub children_bytes: usize,
    /// How much of that it has sent ahead.
    sent_children_bytes: u32,
    /// How many children that is.
    pub sent_children: u32,
    /// The size of its children when it last asked whether it may keep them.
    asked_children_bytes: u32,
    /// Whether any child that it has not sent is a unique task or a wait.
    pub has_goals: bool,
    /// How many scopes it is filling.
    pub open_scopes: u16,
    /// Whether their members go ahead however many they are.
    pub fills_every_scope: bool,
    /// Whether it has a time limit.
    pub has_limit: bool,
    /// Whether it has joined a batch, and so may have no slot.
    pub is_batched: bool,
    /// Whether that has failed as a whole, so that nobody knows who is to blame.
    pub has_failed_with_others: bool,
    /// Whether it has emitted since its last checkpoint.
    pub has_emitted: bool,
    results_bytes: u32,
    /// How many of those it has not sent ahead.
    unsent_results_bytes: u32,
    /// The size of its offers, which may wrap.
    offers_bytes: u32,
    tables: u32,
    /// When it first waited for a put, in nanoseconds since 1970, or else zero.
    pub puts_since: u64,
}

impl Spending {
    /// Counts a result. If it is time to ask whether the run may keep its results, gives their size.
    pub fn emit(&mut self, result: &Emitted) -> Result<Option<usize>, Error> {
        let bytes = self.results_bytes as usize + size(result);
        if bytes > MAX_JOB_RESULTS_BYTES {
            return Err(Error::OverLimit(Limit::JobResults));
        }
        (self.results_bytes, self.has_emitted) = (bytes as u32, true);
        let is_time = passes_step(&mut self.unsent_results_bytes, size(result));
        Ok(is_time.then_some(self.unsent_results_bytes as usize))
    }

    /// It has sent ahead all results but these.
    pub fn keep_results(&mut self, results: &[Emitted]) {
        self.unsent_results_bytes = results.iter().map(size).sum::<usize>() as u32;
    }

    /// Counts an offer, and says whether it is time to look at the job's window.
    pub fn offer(&mut self, offer: &Emitted) -> bool {
        passes_step(&mut self.offers_bytes, size(offer))
    }

    /// Whether it is time to ask whether the run may keep its children.
    #[inline]
    pub fn must_ask_for_children(&self) -> bool {
        self.children_bytes >= self.asked_children_bytes as usize + WINDOW_STEP_BYTES
    }

    /// Gives the children that it has not sent, and their size, in order to ask that.
    pub fn ask_for_children(&mut self) -> (Made, usize) {
        self.asked_children_bytes = self.children_bytes as u32;
        let made = if self.has_goals { Made::Goals } else { Made::Children };
        (made, self.children_bytes - self.sent_children_bytes as usize)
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
        (self.asked_children_bytes, self.has_goals) = (self.sent_children_bytes, false);
    }

    /// Only its first so many `children` are left, which have so many `bytes`.
    pub fn keep_children(&mut self, children: usize, bytes: usize) {
        self.children_bytes = bytes;
        self.sent_children_bytes = self.sent_children_bytes.min(bytes as u32);
        self.asked_children_bytes = self.asked_children_bytes.min(bytes as u32);
        self.sent_children = self.sent_children.min(children as u32);
    }

    /// All its children and results have left for good.
    pub fn note_checkpoint(&mut self) {
        self.keep_children(0, 0);
        (self.has_goals, self.has_emitted, self.unsent_results_bytes) = (false, false, 0);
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

fn size(result: &Emitted) -> usize {
    let accounts = result.tables.iter().map(Handle::table);
    result_bytes(origins::value(&result.payload, accounts), result.tables.len())
}

/// Adds `more` to `bytes`, and says whether that has taken it over a step.
fn passes_step(bytes: &mut u32, more: usize) -> bool {
    let before = std::mem::replace(bytes, bytes.wrapping_add(more as u32));
    before as usize % WINDOW_STEP_BYTES + more >= WINDOW_STEP_BYTES
}
