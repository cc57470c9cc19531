//! The jobs that were deleted lately, so that a `submit` whose reply was lost does not start its job anew.
//!
//! Each goes with its name to the next home, since the repeat will come there.

use std::collections::VecDeque;

use allback_protocol::JobId;
use allback_protocol::names::Shelf;
use serde::{Deserialize, Serialize};

/// Each is remembered until its bank has deleted so many more.
const KEPT_FOR: u64 = 4096;

/// Oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(in crate::bank) struct Deleted(VecDeque<Deletion>);

/// The call that had started a job, its id, its name's shelf, and its place in the count of this bank's deletions.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Deletion(u64, JobId, #[serde(default)] Option<Shelf>, #[serde(default)] u64);

impl Deleted {
    pub fn job_of(&self, call: u64) -> Option<JobId> {
        self.0.iter().find(|it| it.0 == call).map(|it| it.1)
    }

    pub fn add(&mut self, call: u64, job: JobId, name: &str) {
        let count = self.count() + 1;
        self.0.push_back(Deletion(call, job, Some(Shelf::of(name)), count));
        while self.0.pop_front_if(|it| it.3 + KEPT_FOR <= count).is_some() {}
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
