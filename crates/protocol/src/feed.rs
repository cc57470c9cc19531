//! How what one bank knows of its workers and jobs reaches its workers and the other banks.
//!
//! Each bank's leader publishes a *feed* of facts, and each fact carries the version in which it last
//! changed. So whoever says how far they have heard is sent only the rest, and a fence takes a few
//! bytes to tell. Of another bank's feed, a worker hears only the bounds and the endings.

use serde::{Deserialize, Serialize};

use crate::bound::Bound;
use crate::fleet::Member;
use crate::kind::TaskTypes;
use crate::loan::Epoch;
use crate::size::Sizes;
use crate::tables::{Condition, Disk};
use crate::{BankId, JobId, WorkerId};

/// Orders the changes of one bank's feed, even from leader to leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The bank's log position when the leader that made the change began.
    pub origin: u64,
    /// How many changes that leader had made.
    pub change: u64,
}

/// Something that a bank has made known.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// Who has the keys of this bucket. A worker has the same one for as long as it lives.
    Bucket(u32, Option<Member>),
    /// Where a live worker saves tables.
    Disk(WorkerId, Disk, Condition),
    /// The task types that the bank's workers know.
    Types(TaskTypes),
    /// All the bounds of a running job.
    Bounds(JobId, Vec<Bound>),
    /// How large the bank's workers are.
    Sizes(Sizes),
    /// The last few shipped jobs that have ended, for which workers need keep no process.
    Endings(Vec<JobId>),
}

/// What a [`Fact`] is about. It replaces any earlier one with the same subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs)]
pub enum Subject {
    Bucket(u32),
    Disk(WorkerId),
    Types,
    Bounds(JobId),
    Sizes,
    Endings,
}

/// A page of what has changed in one bank's feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// How far its receiver has now heard.
    pub version: Version,
    /// Each with the version in which it last changed, in that order.
    pub facts: Vec<(Version, Fact)>,
    /// Whether that is all that its sender has.
    pub is_last: bool,
    /// If some facts may no longer hold: the subjects of all that do, in order.
    pub listing: Option<Vec<Subject>>,
}

/// What a bank tells a worker of the rest of the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    /// If that has changed: every bank in order, and whether keyed tasks go there. Never so for the worker's own.
    pub banks: Option<Vec<(BankId, bool)>>,
    /// What the worker has not heard of each bank's bounds, and of its own bank's buckets.
    pub changes: Vec<(BankId, Changes)>,
    /// The bank's epoch.
    pub epoch: Epoch,
    /// About how many failure domains have disks, for each of the cluster's workers that takes tasks. At most 1.
    pub domains_per_worker: Option<f32>,
}

impl Fact {
    /// Whether workers are told without waiting for a tick.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Fact::Bounds(..) | Fact::Endings(_))
    }

    /// What it is about.
    pub fn subject(&self) -> Subject {
        match *self {
            Fact::Bucket(bucket, _) => Subject::Bucket(bucket),
            Fact::Disk(worker, ..) => Subject::Disk(worker),
            Fact::Types(_) => Subject::Types,
            Fact::Sizes(_) => Subject::Sizes,
            Fact::Endings(_) => Subject::Endings,
            Fact::Bounds(job, _) => Subject::Bounds(job),
        }
    }
}

impl Changes {
    /// Whether an earlier fact about `subject` no longer holds.
    pub fn withdraws(&self, subject: Subject) -> bool {
        self.listing.as_ref().is_some_and(|listing| listing.binary_search(&subject).is_err())
    }
}
