//! Asks the banks how they are, and keeps that cheap for them.

use std::time::{Duration, Instant};

use allback::status::BankStatus;
use allback::{Client, Error, JobId};

use crate::{Sample, unix_ms};

const INTERVAL: Duration = Duration::from_secs(2);
/// Finished jobs are listed until they are deleted. With more than this, samples get rarer.
const JOBS_PER_SECOND: f64 = 1000.0;
/// To explain a job, each bank reads all its state. On average it reads this many entries a second.
const ENTRIES_PER_SECOND: f64 = 10_000.0;
/// Reading more than this at once would hold up a bank's commits noticeably.
const MOST_ENTRIES: u64 = 250_000;
/// Even at an empty bank, a question costs a log entry.
const LEAST_ENTRIES: u64 = 5_000;

#[derive(Default)]
pub(crate) struct Sampler {
    jobs: usize,
    ration: Ration,
    /// Running jobs are explained in turn, and this was the last.
    explained: Option<JobId>,
}

impl Sampler {
    pub fn sample(&mut self, client: &Client) -> Result<Sample, Error> {
        let (mut cluster, jobs, missing) = client.status_and_jobs()?;
        // The page and the metrics then say that some jobs are not shown.
        cluster.banks.retain(|bank| !missing.contains(&bank.id));
        cluster.unreachable.retain(|bank| !missing.contains(bank));
        cluster.unreachable.extend(missing);
        let unix_ms = unix_ms();
        self.jobs = jobs.len();
        let entries = cluster.banks.iter().map(entries).max().unwrap_or(0);
        let running = jobs.iter().filter(|job| job.verdict.is_none()).map(|job| job.id);
        let (later, earlier): (Vec<_>, Vec<_>) = running.partition(|&id| Some(id) > self.explained);
        let (mut credit, now) = (Vec::new(), Instant::now());
        for job in later.into_iter().chain(earlier) {
            if !self.ration.take(entries, now) {
                break;
            }
            credit.push(client.explain(job)?);
            self.explained = Some(job);
        }
        Ok(Sample { unix_ms, cluster, jobs, credit })
    }

    /// How long to wait before the next sample.
    pub fn interval(&self) -> Duration {
        INTERVAL.max(Duration::from_secs_f64(self.jobs as f64 / JOBS_PER_SECOND))
    }
}

/// Roughly how much a bank reads to explain anything.
fn entries(bank: &BankStatus) -> u64 {
    let handles: u64 = bank.workers.iter().map(|worker| worker.handles).sum();
    bank.tasks_held + bank.tasks_surplus + bank.tasks_staged + bank.tables_live + handles
}

/// Spaces explanations out by how much they make a bank read.
#[derive(Default)]
struct Ration {
    /// When what has been read so far is paid for.
    paid_at: Option<Instant>,
}

impl Ration {
    fn take(&mut self, entries: u64, now: Instant) -> bool {
        let paid_at = self.paid_at.map_or(now, |paid_at| paid_at.max(now));
        let is_allowed = entries <= MOST_ENTRIES && paid_at < now + INTERVAL;
        if is_allowed {
            let seconds = entries.max(LEAST_ENTRIES) as f64 / ENTRIES_PER_SECOND;
            self.paid_at = Some(paid_at + Duration::from_secs_f64(seconds));
        }
        is_allowed
    }
}

#[test]
fn the_fuller_the_state_the_less_often_they_are_read() {
    let readings_in_ten_minutes = |entries| {
        let (mut ration, start) = (Ration::default(), Instant::now());
        let many_jobs = |sample| std::iter::repeat_n(start + INTERVAL * sample, 100);
        (0..300).flat_map(many_jobs).filter(|&now| ration.take(entries, now)).count()
    };
    assert_eq!(readings_in_ten_minutes(0), 4 * 300);
    assert_eq!(readings_in_ten_minutes(200_000), 30);
    assert_eq!(readings_in_ten_minutes(10_000_000), 0);
}
