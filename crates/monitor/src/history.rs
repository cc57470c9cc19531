//! What the monitor remembers of its samples. It does not grow with time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use allback::status::{Activity, BankStatus, Explanation, JobStatus, Wait};
use allback::{BankId, JobId};
use serde::Serialize;

use crate::Sample;

const CLUSTER_POINTS: usize = 300;
const JOB_POINTS: usize = 240;

#[derive(Default)]
pub(crate) struct History {
    pub latest: Option<Arc<Sample>>,
    pub cluster: VecDeque<ClusterPoint>,
    /// Each bank's last answer, which stands in while it gives none.
    pub banks: BTreeMap<BankId, Bank>,
    pub jobs: BTreeMap<JobId, Job>,
    /// What the tasks of the jobs that are shown have been doing.
    pub activity: BTreeMap<JobId, Activity>,
    /// Why banks have no leader. It may be newer than the latest sample.
    pub leaderless: Vec<Wait>,
}

#[derive(Clone, Copy, Serialize)]
pub(crate) struct ClusterPoint {
    unix_ms: u64,
    /// Tasks that all jobs have finished since the first sample.
    finished: u64,
    frontier: u64,
    workers: u64,
    memory_bytes: u64,
    fenced: u64,
}

pub(crate) struct Bank {
    pub status: BankStatus,
    pub logged_per_s: f64,
    unix_ms: u64,
}

/// A job's whole life. The longer that is, the further apart are the points.
#[derive(Default)]
pub(crate) struct Job {
    pub points: Vec<JobPoint>,
    /// The latest explanation, and its time.
    pub credit: Option<(u64, Explanation)>,
    spacing_ms: u64,
    has_ended: bool,
}

#[derive(Clone, Copy, Serialize)]
pub(crate) struct JobPoint {
    unix_ms: u64,
    finished: u64,
    unfinished: u64,
}

impl History {
    /// All that waits for an operator.
    pub fn waits(&self) -> impl Iterator<Item = &Wait> {
        let sampled = self.latest.iter().flat_map(|sample| &sample.cluster.waits);
        let is_outdated = |wait: &Wait| self.leaderless.iter().any(|newer| newer.bank == wait.bank);
        self.leaderless.iter().chain(sampled.filter(move |wait| !is_outdated(wait)))
    }

    pub fn record(&mut self, sample: Sample) {
        sample.cluster.banks.iter().for_each(|bank| self.record_bank(bank, sample.unix_ms));
        let point = self.cluster_point(&sample);
        if self.cluster.len() == CLUSTER_POINTS {
            self.cluster.pop_front();
        }
        self.cluster.push_back(point);
        self.record_jobs(&sample);
        self.latest = Some(Arc::new(sample));
    }

    fn record_bank(&mut self, status: &BankStatus, unix_ms: u64) {
        let logged_per_s = self.banks.get(&status.id).map_or(0.0, |last| {
            let logged = status.totals.tasks_logged.saturating_sub(last.status.totals.tasks_logged);
            1000.0 * logged as f64 / unix_ms.saturating_sub(last.unix_ms).max(1) as f64
        });
        self.banks.insert(status.id, Bank { status: status.clone(), logged_per_s, unix_ms });
    }

    fn cluster_point(&self, sample: &Sample) -> ClusterPoint {
        let sum = |of: fn(&BankStatus) -> u64| self.banks.values().map(|b| of(&b.status)).sum();
        let finished = self.latest.as_ref().zip(self.cluster.back());
        ClusterPoint {
            unix_ms: sample.unix_ms,
            finished: finished
                .map_or(0, |(last, point)| point.finished + finished_between(last, sample)),
            frontier: sum(|bank| bank.tasks_held + bank.tasks_surplus),
            workers: sum(|bank| bank.workers.len() as u64),
            memory_bytes: sum(|bank| bank.workers.iter().map(|w| w.usage.memory_bytes).sum()),
            fenced: sum(|bank| bank.totals.fenced),
        }
    }

    fn record_jobs(&mut self, sample: &Sample) {
        let mut known = std::mem::take(&mut self.jobs);
        for status in sample.shown() {
            let mut job = known.remove(&status.id).unwrap_or_default();
            if let Some(credit) = sample.credit.iter().find(|credit| credit.account == status.id) {
                job.credit = Some((sample.unix_ms, credit.clone()));
            }
            if !job.has_ended {
                let (unix_ms, finished) = (sample.unix_ms, status.tally.finished);
                job.push(JobPoint { unix_ms, finished, unfinished: status.unfinished });
            }
            job.has_ended = status.verdict.is_some();
            self.jobs.insert(status.id, job);
        }
    }
}

impl Job {
    fn push(&mut self, point: JobPoint) {
        if let [.., before, last] = self.points[..]
            && last.unix_ms.saturating_sub(before.unix_ms) < self.spacing_ms
        {
            self.points.pop();
        }
        if self.points.len() == JOB_POINTS {
            self.points = self.points.iter().copied().step_by(2).collect();
            let span_ms = point.unix_ms.saturating_sub(self.points[0].unix_ms);
            self.spacing_ms = span_ms / self.points.len() as u64;
        }
        self.points.push(point);
    }
}

/// Job by job, so that deleting one does not look like going backwards.
fn finished_between(before: &Sample, after: &Sample) -> u64 {
    let since = |job: &JobStatus| {
        let known = before.jobs.binary_search_by_key(&job.id, |job| job.id);
        job.tally.finished.saturating_sub(known.map_or(0, |at| before.jobs[at].tally.finished))
    };
    after.jobs.iter().map(since).sum()
}

#[test]
fn a_week_long_job_keeps_few_points_spread_over_its_whole_life() {
    let (mut job, week_ms) = (Job::default(), 7 * 24 * 3600 * 1000);
    for unix_ms in (0..=week_ms).step_by(2000) {
        job.push(JobPoint { unix_ms, finished: unix_ms, unfinished: 1 });
    }
    let times: Vec<_> = job.points.iter().map(|point| point.unix_ms).collect();
    assert!((JOB_POINTS / 2..=JOB_POINTS).contains(&times.len()), "{}", times.len());
    assert_eq!((times[0], times[times.len() - 1]), (0, week_ms));
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] < week_ms / 100));
}
