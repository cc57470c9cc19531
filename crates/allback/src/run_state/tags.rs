//! The tags that a run has spawned tasks under. A repeat could never count, so it need not leave the run.
//!
//! Left to the banks, millions of repeats would be dropped only after the run, while nothing else ran.

use allback_protocol::goal::GoalKey;
use rustc_hash::FxHashSet;

/// They take some tens of megabytes.
const MOST_TAGS: usize = 1 << 20;
/// A tiny task would take longer to clear a larger set than to run.
const KEPT_CAPACITY: usize = 256;

/// It may forget at any time, since the owner of a tag drops repeats too.
#[derive(Default)]
pub(crate) struct Tags(FxHashSet<GoalKey>);

impl Tags {
    /// Notes a tag, and says whether it is new.
    pub fn insert(&mut self, key: GoalKey) -> bool {
        if self.0.len() == MOST_TAGS {
            self.0.clear();
        }
        self.0.insert(key)
    }

    /// This must be called whenever later children might count without the earlier ones.
    #[inline]
    pub fn forget(&mut self) {
        if !self.0.is_empty() {
            self.0.clear();
            self.0.shrink_to(KEPT_CAPACITY);
        }
    }
}
