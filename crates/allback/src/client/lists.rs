//! Lists of jobs, which every bank has a part of.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allback_protocol::message::{Answer, Query};
use allback_protocol::names::Name;
use allback_protocol::status::{ClusterStatus, JobStatus};
use allback_protocol::{BankId, JobId};

use super::Client;
use super::homes::WARN_EVERY;
use crate::Error;
use crate::node::Queries;

/// The pause before the banks are asked again for a list that was not whole.
const ASK_AGAIN: Duration = Duration::from_millis(100);

impl Client {
    /// Every job that has not been deleted, oldest first by their banks' clocks. It waits for every bank.
    pub fn jobs(&self) -> Result<Vec<JobStatus>, Error> {
        let mut warn_at = Instant::now() + WARN_EVERY;
        loop {
            let (jobs, missing) = self.jobs_in_reach()?;
            let Some(bank) = missing.first() else { return Ok(jobs) };
            if Instant::now() > warn_at {
                warn_at = Instant::now() + WARN_EVERY;
                tracing::warn!("waiting for bank {bank}, which does not answer, to list its jobs");
            }
            std::thread::sleep(ASK_AGAIN);
        }
    }

    /// The jobs of the banks that answer, in the same order, and the banks whose jobs are missing.
    pub fn jobs_in_reach(&self) -> Result<(Vec<JobStatus>, Vec<BankId>), Error> {
        // A job that is being handed over may be listed twice. The first bank's word is the later.
        let (mut jobs, mut missing) = (BTreeMap::new(), Vec::new());
        for (bank, listed) in self.ask_every_bank(|_, bank| jobs_at(bank))?.into_iter().rev() {
            match listed.flatten() {
                Some(listed) => jobs.extend(listed.into_iter().map(|job| (job.id, job))),
                None => missing.insert(0, bank),
            }
        }
        let mut jobs = Vec::from_iter(jobs.into_values());
        jobs.sort_by_key(|job| job.submitted_unix_ms);
        Ok((jobs, missing))
    }

    /// [`Client::status`] and [`Client::jobs_in_reach`] at once, so that a bank that is down is waited for only once.
    pub fn status_and_jobs(&self) -> Result<(ClusterStatus, Vec<JobStatus>, Vec<BankId>), Error> {
        std::thread::scope(|scope| {
            let cluster = std::thread::Builder::new().spawn_scoped(scope, || self.status())?;
            let (jobs, missing) = self.jobs_in_reach()?;
            Ok((cluster.join().unwrap_or_else(|it| std::panic::resume_unwind(it))?, jobs, missing))
        })
    }

    /// The jobs and pins that a bank had when it was written off, and whose names have not been used since.
    ///
    /// It lacks those that were made while that bank was out of touch with the first, if it never was in touch again.
    pub fn lost_with(&self, bank: BankId) -> Result<Vec<Name>, Error> {
        let mut names = Vec::new();
        let is_lost = self.membership()?.removals.get(&bank).is_some_and(|it| it.is_loss());
        loop {
            match self.ask(Query::NamesAt { bank, after: names.last().cloned() })? {
                Answer::Names(page) if page.is_empty() || !is_lost => return Ok(names),
                Answer::Names(page) => names.extend(page),
                _ => return Err(Error::Protocol),
            }
        }
    }
}

/// Gives nothing if the bank is handing them over, or may have forgotten some.
async fn jobs_at(bank: Queries) -> Option<Vec<JobStatus>> {
    let mut jobs = Vec::<JobStatus>::new();
    loop {
        let from = jobs.last().map(|last| next_id(last.id));
        match bank.ask(Query::Jobs { from }).await {
            Answer::Jobs(page) if page.is_empty() => return Some(jobs),
            Answer::Jobs(page) => jobs.extend(page),
            _ => return None,
        }
    }
}

/// Ids are ordered by their serials first, and a bank that has inherited jobs has those of several homes.
fn next_id(id: JobId) -> JobId {
    let (home, is_last) = id.home().0.overflowing_add(1);
    JobId::new(BankId(home), id.serial() + u64::from(is_last))
}

#[test]
fn the_next_page_leaves_out_no_job_of_another_home() {
    let of = |serial| [0, 1, 2, u16::MAX].map(|home| JobId::new(BankId(home), serial));
    let mut ids = [of(7), of(8)].concat();
    ids.sort();
    for pair in ids.windows(2) {
        assert!(pair[0] < next_id(pair[0]) && next_id(pair[0]) <= pair[1], "{pair:?}");
    }
}
