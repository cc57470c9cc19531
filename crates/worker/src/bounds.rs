//! What a worker has heard of its jobs' bounds and ends, in a form that its threads read without a lock.

use std::collections::{BTreeMap, BTreeSet};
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
    by_job: Mutex<ByJob>,
    heard: Mutex<Heard>,
    /// Rises after each change.
    version: AtomicU64,
}

#[derive(Default)]
struct Heard {
    /// All banks of the cluster, once the worker has been told.
    banks: Option<BTreeSet<BankId>>,
    /// Those whose feeds it has had to the end.
    feeds: BTreeSet<BankId>,
    /// The shipped jobs that have last ended at each.
    endings: BTreeMap<BankId, Vec<JobId>>,
}

/// Each with the banks that tell of them. A home that retires may still do so after its heir has begun to.
type ByJob = BTreeMap<JobId, (BTreeSet<BankId>, Vec<Bound>)>;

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
                    let (homes, known) = by_job.entry(*job).or_default();
                    homes.insert(*bank);
                    Bound::merge(known, bounds.clone());
                }
            }
            for (&job, (homes, _)) in by_job.iter_mut() {
                homes.retain(|home| home != bank || !changes.withdraws(Subject::Bounds(job)));
            }
        }
        // A bank that is removed withdraws nothing.
        if let Some(banks) = &news.banks {
            for (homes, _) in by_job.values_mut() {
                homes.retain(|home| banks.iter().any(|(bank, _)| bank == home));
            }
        }
        by_job.retain(|_, (homes, _)| !homes.is_empty());
        self.version.fetch_add(1, Relaxed);

        let mut heard = self.heard();
        heard.feeds.extend(news.changes.iter().filter(|it| it.1.is_last).map(|it| it.0));
        for (bank, changes) in &news.changes {
            for (_, fact) in &changes.facts {
                if let Fact::Endings(jobs) = fact {
                    heard.endings.insert(*bank, jobs.clone());
                }
            }
        }
        if let Some(banks) = &news.banks {
            heard.endings.retain(|home, _| banks.iter().any(|it| it.0 == *home));
            heard.banks = Some(banks.iter().map(|it| it.0).collect());
        }
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("nothing panics while it has the lock")
    }

    pub fn view(self: &Arc<Self>) -> BoundsView {
        BoundsView { all: self.clone(), copied: None, bounds: Vec::new() }
    }

    pub fn remembered(&self) -> usize {
        self.lock().len()
    }

    fn lock(&self) -> MutexGuard<'_, ByJob> {
        self.by_job.lock().expect("nothing panics while it has the lock")
    }
}

impl BoundsView {
    /// Whether this worker has heard the bounds of the job's home yet, which may be after the job's tasks have come.
    pub fn has_heard(&self, job: JobId) -> bool {
        let Heard { banks, feeds, .. } = &*self.all.heard();
        // The first bank inherits the jobs of one that is removed.
        let home = |banks: &BTreeSet<_>| *banks.get(&job.home()).unwrap_or(&BankId::FIRST);
        banks.as_ref().is_some_and(|banks| feeds.contains(&home(banks)))
    }

    /// Whether this shipped job is among the last few that have ended.
    pub fn has_just_ended(&self, job: JobId) -> bool {
        self.all.heard().endings.values().any(|jobs| jobs.contains(&job))
    }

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

#[test]
fn a_bound_stays_when_its_old_home_goes_though_that_was_the_last_to_tell_of_it() {
    use allback_protocol::bound::{Score, Sense};
    use allback_protocol::feed::Changes;

    let (old, bounds) = (BankId(3), Arc::new(Bounds::default()));
    let job = JobId::new(old, 0);
    let tell = |banks, changes| {
        bounds.handle_news(&News { banks, changes, epoch: 0, domains_per_worker: None })
    };
    for bank in [BankId::FIRST, old] {
        let bound = Bound { name: "least".into(), sense: Sense::Min, score: Score::Int(1) };
        let facts = vec![(Default::default(), Fact::Bounds(job, vec![bound]))];
        tell(None, vec![(bank, Changes { facts, ..Changes::default() })]);
    }
    tell(Some(vec![(BankId::FIRST, true)]), Vec::new());
    assert!(bounds.view().get(job, "least").is_some());
    tell(None, vec![(BankId::FIRST, Changes { listing: Some(Vec::new()), ..Changes::default() })]);
    assert_eq!(bounds.remembered(), 0);
}

#[test]
fn news_of_its_own_bank_does_not_tell_a_worker_that_a_job_of_another_has_no_bounds() {
    let (bounds, banks) = (Arc::new(Bounds::default()), [BankId(0), BankId(1)]);
    let hear = |bank, is_last| {
        let changes =
            vec![(bank, allback_protocol::feed::Changes { is_last, ..Default::default() })];
        let banks = Some(banks.map(|it| (it, false)).into());
        bounds.handle_news(&News { banks, changes, ..News::default() });
        [0, 1, 2].map(|home| bounds.view().has_heard(JobId::new(BankId(home), 0)))
    };
    assert_eq!(hear(banks[0], true), [true, false, true]);
    assert_eq!(hear(banks[1], false), [true, false, true]);
    assert_eq!(hear(banks[1], true), [true; 3]);
}
