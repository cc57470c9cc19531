//! The seen keys of all jobs, which share their files. Of all goals under one key, only one is ever called the first.

use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;
use serde::{Deserialize, Serialize};

use super::waiting::Goal;
use crate::Rules;
use crate::bank::index::Index;
use crate::bank::storage::blobs::Blobs;
use crate::bank::storage::parts::Parts;
use crate::bank::tasks::task::Task;

/// A job is modest if so many of its size would be within the limit on seen keys.
const MODEST_JOBS: u64 = 4000;
/// Runs of seen keys share blobs only once they are this many, which is more than the keys of a few jobs
/// ever make. Until then each leaves the disk with its job. Linux allows 65,530 mappings.
const MOST_OWN_BLOBS: usize = 24_000;
/// Blobs of this size hold all the seen keys that a bank may have in about 17,000.
const SHARED_BLOB_BYTES: usize = 4 << 20;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Goals {
    seen_keys: Index<()>,
    /// The older seen keys. Only running jobs have any, so those seldom need to share blobs.
    runs: Parts,
    /// How many jobs that had any of those have ended.
    forgotten: u64,
    /// How many keys one entry looks up, if the leader has found its disk too slow for the usual number.
    lookup_limit: Option<u32>,
    lookups: u64,
}

impl Goals {
    pub fn new() -> Goals {
        Goals { runs: Parts::merged_below(SHARED_BLOB_BYTES, MOST_OWN_BLOBS), ..Goals::default() }
    }

    /// The jobs that have seen keys here.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.seen_keys.jobs()
    }

    pub fn limit_lookups(&mut self, limit: u32) {
        self.lookup_limit = Some(limit);
    }

    /// How many keys have ever been looked up, and how many one entry may.
    pub fn lookups(&self, rules: &Rules) -> (u64, u32) {
        (self.lookups, self.lookup_limit.unwrap_or(u32::MAX).min(rules.work_per_entry))
    }

    /// Notes the keys of `goals` as seen. Says of each whether it is the first with its key.
    pub fn look_up(
        &mut self,
        job: JobId,
        goals: Vec<Vec<Goal>>,
    ) -> impl Iterator<Item = (Task, bool)> + use<> {
        let keys: Vec<_> = goals.iter().flatten().map(|&(key, _)| key).collect();
        self.lookups += keys.len() as u64;
        let are_new = self.seen_keys.insert(job, &keys, &self.runs);
        goals.into_iter().flatten().map(|(_, task)| task).zip(are_new)
    }

    /// Notes the keys that a resumed job had seen. They all differ, so the disk need not be read for them.
    pub fn note_seen(&mut self, job: JobId, keys: &[GoalKey]) {
        keys.iter().for_each(|&key| self.seen_keys.put(job, key, ()));
    }

    /// Whether the job has too many seen keys. A modest job is never failed for what others have taken.
    pub fn is_over_limit(&self, job: JobId, rules: &Rules) -> bool {
        self.seen_keys() > rules.seen_keys
            && self.seen_keys.len_of(job) > rules.seen_keys / MODEST_JOBS
    }

    /// Moves some seen keys into blobs, or from larger blobs into more.
    pub fn tidy(&mut self, rules: &Rules) {
        self.seen_keys.tidy(rules.run_keys as usize, &mut self.runs);
    }

    /// The job's account has closed, so none of its goals can come any more.
    pub fn forget(&mut self, job: JobId) {
        let before = self.runs.blobs.bytes();
        self.seen_keys.forget(job, &mut self.runs);
        self.forgotten += u64::from(self.runs.blobs.bytes() < before);
    }

    /// See [`Index::keys_from`].
    pub fn keys_from(&self, job: JobId, from: u64, about: usize) -> (Vec<GoalKey>, Option<u64>) {
        self.seen_keys.keys_from(job, from, about, &self.runs)
    }

    pub fn seen_keys(&self) -> u64 {
        self.seen_keys.len()
    }

    pub fn forgotten(&self) -> u64 {
        self.forgotten
    }

    pub fn blobs(&self) -> &Blobs {
        &self.runs.blobs
    }

    pub fn blobs_mut(&mut self) -> &mut Blobs {
        &mut self.runs.blobs
    }

    /// About what each job's seen keys take.
    pub fn disk_sizes(&self) -> impl Iterator<Item = (JobId, usize)> {
        self.jobs().map(|job| (job, self.seen_keys.len_of(job) as usize * GoalKey::BYTES))
    }
}

#[test]
fn the_seen_keys_of_thousands_of_jobs_do_not_use_up_the_mappings() {
    let (mut goals, rules) = (Goals::new(), Rules { run_keys: 4, ..Rules::default() });
    let jobs = || (0..10_000).map(|serial| JobId::new(allback_protocol::BankId::FIRST, serial));
    let keys = |job: JobId, round: u64| {
        [0, 1, 2, 3].map(|n| GoalKey::of(&(job.serial() << 8 | round << 2 | n).to_le_bytes()))
    };
    for (round, job) in (0..7).flat_map(|round| jobs().map(move |job| (round, job))) {
        assert_eq!(goals.seen_keys.insert(job, &keys(job, round), &goals.runs), [true; 4]);
        goals.tidy(&rules);
    }
    let blobs = goals.blobs().all().len();
    assert!(blobs <= MOST_OWN_BLOBS, "{blobs} blobs");
    for job in jobs() {
        assert_eq!(goals.seen_keys.insert(job, &keys(job, 0), &goals.runs), [false; 4]);
        goals.forget(job);
    }
    assert_eq!(goals.blobs().bytes(), 0);
}
