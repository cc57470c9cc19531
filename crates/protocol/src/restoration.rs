//! What tells a cluster that was restored from a backup from the one that was backed up.

use crate::ClusterId;

/// One restore of a backup.
///
/// A restored cluster hands out the same ids again, for other jobs and workers. So nothing that has
/// outlived the backup may take it for the cluster that it knew. Every restored folder has the
/// cluster's id and its bank's lineage moved on by the same step, which needs no word between machines.
#[derive(Clone, Copy, Debug)]
pub struct Restoration {
    step: u64,
}

impl Restoration {
    /// The restore that an operator calls `name`.
    pub fn named(name: &str) -> Restoration {
        Restoration { step: u64::from(crc32fast::hash(name.as_bytes())) << 16 | 1 }
    }

    /// The restores, taken together, that have moved a bank's lineage from `old` to `new`.
    pub fn between(old: u64, new: u64) -> Restoration {
        Restoration { step: new.wrapping_sub(old) }
    }

    /// A bank's lineage afterwards.
    pub fn lineage(self, old: u64) -> u64 {
        old.wrapping_add(self.step)
    }

    /// The cluster's id afterwards.
    pub fn cluster(self, old: ClusterId) -> ClusterId {
        ClusterId(old.0.wrapping_add(self.step))
    }
}
