//! What a worker has heard of its jobs' bounds, in a form that its threads read without a lock.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use allback_protocol::bound::Bound;
use allback_protocol::feed::{Fact, News, Subject};
use allback_protocol::{BankId, JobId};

/// Only what the jobs' home has said. An offer that is still on its way may yet be lost, and the
/// work that it had pruned would be lost with it.
#[derive(Default)]
pub(crate) struct Bounds {
    /// Each with the bank that has last told of them.
    by_job: Mutex<BTreeMap<JobId, (BankId, Vec<Bound>)>>,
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
    /// Takes changes in the banks' feeds. Each speaks only for the jobs that it is home to.
    pub fn handle_news(&self, news: &News) {
        let mut by_job = self.lock();
        for (bank, changes) in &news.changes {
            for (_, fact) in &changes.facts {
                if let Fact::Bounds(job, bounds) = fact {
                    let (home, known) = by_job.entry(*job).or_insert((*bank, Vec::new()));
                    *home = *bank;
                    Bound::merge(known, bounds.clone());
                }
            }
            by_job
                .retain(|&job, (home, _)| home != bank || !changes.withdraws(Subject::Bounds(job)));
        }
        // A bank that is removed withdraws nothing.
        if let Some(banks) = &news.banks {
            by_job.retain(|_, (home, _)| banks.iter().any(|(bank, _)| bank == home));
        }
        self.version.fetch_add(1, Relaxed);
    }

    pub fn view(self: &Arc<Self>) -> BoundsView {
        BoundsView { all: self.clone(), copied: None, bounds: Vec::new() }
    }

    pub fn remembered(&self) -> usize {
        self.lock().len()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<JobId, (BankId, Vec<Bound>)>> {
        self.by_job.lock().expect("nothing panics while it has the lock")
    }
}

impl BoundsView {
    /// The best that this worker has heard of under `name`.
    #[inline]
    pub fn get(&mut self, job: JobId, name: &str) -> Option<&Bound> {
        let wanted = Some((job, self.all.version.load(Relaxed)));
        if self.copied != wanted {
            self.bounds = self.all.lock().get(&job).map(|it| it.1.clone()).unwrap_or_default();
            self.copied = wanted;
        }
        self.bounds.iter().find(|bound| bound.name == name)
    }
}
