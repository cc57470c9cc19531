//! What tells a cluster that was restored from a backup from the one that was backed up.

use crate::ClusterId;

/// The bits of a cluster's id that a restore clears, and that the first bank then draws anew.
const DRAWN: u64 = 0xffff_0000_0000_ffff;

/// One restore of a backup.
///
/// A restored cluster hands out the same ids again, for other jobs and tables. So nothing that has
/// outlived the backup may take it for the cluster that it knew. Every restored folder has the
/// cluster's id and its bank's lineage moved on by the same step, which needs no word between machines.
/// The same name gives the same step, so that id is only [provisional](ClusterId::is_provisional).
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

    /// The cluster's provisional id afterwards.
    pub fn cluster(self, old: ClusterId) -> ClusterId {
        ClusterId(old.provisional().0.wrapping_add(self.step)).provisional()
    }
}

impl ClusterId {
    /// Whether it is that of a restored folder which has yet to hear from the first bank.
    pub fn is_provisional(self) -> bool {
        self == self.provisional()
    }

    /// The provisional id that it was settled from, if any.
    pub fn provisional(self) -> ClusterId {
        ClusterId(self.0 & !DRAWN)
    }

    /// The id that the first bank gives a cluster with this provisional one.
    pub fn settled(self, random: u64) -> ClusterId {
        ClusterId(self.0 | (random & DRAWN).max(1))
    }

    /// Whether the two are the same, or may be once both are settled.
    pub fn may_be(self, other: ClusterId) -> bool {
        self == other || self == other.provisional() || other == self.provisional()
    }
}

#[test]
fn folders_agree_on_a_restored_id_however_far_each_had_come() {
    let [one, two] = ["one", "two"].map(Restoration::named);
    for old in [u64::MAX, 0xffff, 0x1234_5678_9abc_def0] {
        let once = one.cluster(ClusterId(old));
        let (twice, settled) = (two.cluster(once), once.settled(u64::MAX));
        assert_eq!(two.cluster(settled), twice);
        let both = Restoration::between(old, two.lineage(one.lineage(old)));
        assert_eq!(both.cluster(ClusterId(old)), twice);
        assert!(settled.may_be(once) && !settled.may_be(once.settled(0)) && !once.may_be(twice));
    }
}
