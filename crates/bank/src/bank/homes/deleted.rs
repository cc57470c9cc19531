//! The jobs that were deleted lately, so that a `submit` whose reply was lost does not start its job anew.
//!
//! Each goes with its name to the next home, since the repeat will come there. A call that has outlasted this memory is refused.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::names::Shelf;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

/// Each is remembered until its bank has deleted so many more.
const KEPT_FOR: u64 = 4096;

/// Oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Deleted(VecDeque<Deletion>);

/// The call that had started a job, its id, its name's shelf, and its place in the count of this bank's deletions.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Deletion(u64, JobId, #[serde(default)] Option<Shelf>, #[serde(default)] u64);

/// Of the jobs that each bank has started, the latest whose deletion is no longer remembered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Forgotten(BTreeMap<BankId, u64>);

impl Forgotten {
    /// Whether the bank of `earliest` has started one of them since that was its next.
    pub fn has_any_since(&self, earliest: JobId) -> bool {
        self.0.get(&earliest.home()).is_some_and(|&latest| latest >= earliest.serial())
    }

    pub fn if_any(self) -> Option<Forgotten> {
        (!self.0.is_empty()).then_some(self)
    }

    pub fn adopt(&mut self, other: Forgotten) {
        other.0.into_iter().for_each(|(bank, serial)| self.add(bank, serial));
    }

    fn add(&mut self, bank: BankId, serial: u64) {
        let latest = self.0.entry(bank).or_default();
        *latest = serial.max(*latest);
    }
}

impl Deleted {
    pub fn job_of(&self, call: u64) -> Option<JobId> {
        self.0.iter().find(|it| it.0 == call).map(|it| it.1)
    }

    pub fn add(&mut self, call: u64, job: JobId, name: &str, forgotten: &mut Forgotten) {
        let count = self.count() + 1;
        self.0.push_back(Deletion(call, job, Some(Shelf::of(name)), count));
        while let Some(old) = self.0.pop_front_if(|it| it.3 + KEPT_FOR <= count) {
            forgotten.add(old.1.home(), old.1.serial());
        }
    }

    /// Takes out those of the shelves that pass the test, if there are any.
    pub fn take(&mut self, leaves: impl Fn(Shelf) -> bool) -> Option<Vec<Deletion>> {
        let (taken, kept): (VecDeque<_>, _) =
            self.0.drain(..).partition(|it| it.2.is_some_and(&leaves));
        self.0 = kept;
        (!taken.is_empty()).then(|| taken.into())
    }

    /// Undoes that, at another bank. They push none of its own out.
    pub fn adopt(&mut self, deletions: Vec<Deletion>) {
        let count = self.count();
        self.0.extend(deletions.into_iter().map(|it| Deletion(it.0, it.1, it.2, count)));
    }

    fn count(&self) -> u64 {
        self.0.back().map_or(0, |it| it.3)
    }
}
