use std::collections::BTreeSet;

use allback_credit::{Ledger, Pool, Share};
use allback_protocol::task::{Delivery, Kind, Label, Place, Spawn};
use allback_protocol::{JobId, WorkerId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An accepted task. It keeps its shares until the commit that finishes it: a rerun needs them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Task {
    /// A task's hold on its job is a reference like those to its tables.
    pub job: Share,
    pub tables: SmallVec<[Share; 2]>,
    pub kind: Kind,
    pub depth: u32,
    pub priority: i32,
    /// Where its parent ran.
    pub born: WorkerId,
    /// Whether it is with its present worker for its key.
    pub keyed: bool,
    /// Whether it must not run where its parent did, as long as there is another worker.
    pub away: bool,
    #[serde(with = "serde_bytes")]
    pub payload: Box<[u8]>,
    /// Most tasks have none, and pay one pointer for it.
    pub history: Option<Box<History>>,
}

/// What earlier runs of a task did that a rerun must not forget.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    pub errors: u32,
    pub flushed: BTreeSet<u64>,
}

/// A task, and where it would like to run.
pub(crate) type Placed = (Place, Task);

impl Task {
    /// Accepts a spawn, with shares from `pool`.
    pub fn accept(spawn: &Spawn, born: WorkerId, pool: &mut Pool, ledger: &mut Ledger) -> Task {
        let Label { job, kind, depth, priority } = spawn.label;
        Task {
            job: pool.withdraw(ledger, job),
            tables: spawn.tables.iter().map(|&table| pool.withdraw(ledger, table)).collect(),
            kind,
            depth,
            priority,
            born,
            keyed: false,
            away: matches!(spawn.place, Place::Away(_)),
            payload: spawn.payload.into(),
            history: None,
        }
    }

    pub fn job(&self) -> JobId {
        self.job.account()
    }

    pub fn label(&self) -> Label {
        Label { job: self.job(), kind: self.kind, depth: self.depth, priority: self.priority }
    }

    pub fn delivery(&self, to: WorkerId) -> Delivery<'_> {
        Delivery {
            label: self.label(),
            keyed: self.keyed,
            moved: self.born != to,
            tables: self.tables.iter().map(Share::account).collect(),
            payload: &self.payload,
        }
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        std::iter::once(&self.job).chain(&self.tables)
    }

    pub fn shares_mut(&mut self) -> impl Iterator<Item = &mut Share> {
        std::iter::once(&mut self.job).chain(&mut self.tables)
    }

    pub fn into_shares(self) -> impl Iterator<Item = Share> {
        std::iter::once(self.job).chain(self.tables)
    }

    /// Ends a task that will not run.
    pub fn discard(self, ledger: &mut Ledger) {
        self.into_shares().for_each(|share| ledger.give_back(share));
    }
}

#[test]
fn a_queued_task_is_small() {
    assert!(size_of::<Task>() <= 104, "{} bytes", size_of::<Task>());
}
