//! What a worker has heard of its jobs' bounds, in a form that its threads read without a lock.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use allback_protocol::JobId;
use allback_protocol::bound::Bound;
use allback_protocol::feed::{Changes, Fact, Subject};

/// Only what the jobs' home has said. An offer that is still on its way may yet be lost, and the
/// work that it had pruned would be lost with it.
#[derive(Default)]
pub(crate) struct Bounds {
    by_job: Mutex<BTreeMap<JobId, Vec<Bound>>>,
    /// Rises after each change.
    version: AtomicU64,
}

/// One thread's copy of the bounds of one job. It is brought up to date as it is read.
pub struct BoundsView {
    all: Arc<Bounds>,
    copied: Option<(JobId, u64)>,
    bounds: Vec<Bound>,
}

impl Bounds {
    /// Takes changes in the first bank's feed.
    pub fn handle_changes(&self, changes: &Changes) {
        let mut by_job = self.lock();
        for (_, fact) in &changes.facts {
            if let Fact::Bounds(job, bounds) = fact {
                Bound::merge(by_job.entry(*job).or_default(), bounds.clone());
            }
        }
        by_job.retain(|&job, _| !changes.withdraws(Subject::Bounds(job)));
        self.version.fetch_add(1, Relaxed);
    }

    pub fn view(self: &Arc<Self>) -> BoundsView {
        BoundsView { all: self.clone(), copied: None, bounds: Vec::new() }
    }

    pub fn remembered(&self) -> usize {
        self.lock().len()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<JobId, Vec<Bound>>> {
        self.by_job.lock().expect("nothing panics while it has the lock")
    }
}

impl BoundsView {
    /// The best that this worker has heard of under `name`.
    #[inline]
    pub fn get(&mut self, job: JobId, name: &str) -> Option<&Bound> {
        let wanted = Some((job, self.all.version.load(Relaxed)));
        if self.copied != wanted {
            self.bounds = self.all.lock().get(&job).cloned().unwrap_or_default();
            self.copied = wanted;
        }
        self.bounds.iter().find(|bound| bound.name == name)
    }
}
