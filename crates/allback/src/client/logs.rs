//! What a job's tasks have printed and done. Each bank has what its own workers reported.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::activity::{Activity, Cursor, Line, MAX_JOBS_ASKED};
use allback_protocol::message::{Answer, Query};
use allback_protocol::{BankId, JobId};

use super::{Client, Job};
use crate::Error;

/// How often a follower asks for more.
const INTERVAL: Duration = Duration::from_millis(400);
/// Lines do not hold up a verdict, so a follower looks so many more times after it.
const LOOKS_AFTER_VERDICT: u32 = 3;

impl Job {
    /// What its tasks have [printed](crate::Context::log), and their errors, roughly in order. If
    /// `follow`, it goes on until the job has ended.
    ///
    /// Each bank's leader keeps the latest megabyte, in memory. A new leader starts with none.
    pub fn logs(&self, follow: bool) -> impl Iterator<Item = Result<Line, Error>> + use<> {
        let (job, mut cursors) = (self.clone(), BTreeMap::new());
        let (mut looks_left, mut pause) = (LOOKS_AFTER_VERDICT, Duration::ZERO);
        let pages = std::iter::from_fn(move || {
            looks_left = looks_left.checked_sub(1)?;
            std::thread::sleep(std::mem::replace(&mut pause, INTERVAL));
            let page = job.lines_after(&mut cursors);
            if !follow || page.is_err() {
                looks_left = 0;
            } else if job.status().is_ok_and(|status| status.verdict.is_none()) {
                looks_left = LOOKS_AFTER_VERDICT;
            }
            Some(page.map_or_else(|error| vec![Err(error)], |it| it.into_iter().map(Ok).collect()))
        });
        pages.flatten()
    }

    fn lines_after(
        &self,
        cursors: &mut BTreeMap<(JobId, BankId), Cursor>,
    ) -> Result<Vec<Line>, Error> {
        let job = self.id();
        let answers = self.client.ask_every_bank(|id, bank| {
            let after = cursors.get(&(job, id)).copied().unwrap_or_default();
            let query = Query::Lines { job, after };
            async move { bank.ask(query).await }
        })?;
        let mut all = Vec::new();
        for (bank, answer) in answers {
            match answer {
                Some(Answer::Lines(lines, cursor)) => {
                    cursors.insert((job, bank), cursor);
                    all.extend(lines);
                }
                _ => tracing::warn!("bank {bank} did not answer, and may have more output"),
            }
        }
        all.sort_by_key(|line| line.unix_ms);
        Ok(all)
    }
}

impl Client {
    /// For each of these jobs, where its time has gone, and its latest errors and output.
    pub fn activity(&self, jobs: &[JobId]) -> Result<BTreeMap<JobId, Activity>, Error> {
        let mut all = BTreeMap::<_, Activity>::new();
        for jobs in jobs.chunks(MAX_JOBS_ASKED) {
            for (_, answer) in self.query_every_bank(Query::Activity(jobs.into()))? {
                let Some(Answer::Activity(parts)) = answer else { continue };
                jobs.iter().zip(parts).for_each(|(job, it)| all.entry(*job).or_default().merge(it));
            }
        }
        Ok(all)
    }
}
