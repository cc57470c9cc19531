//! Results that come to their job's home while the run that emits them goes on.
//!
//! A verdict must follow the last task's end within seconds, and every result must be home by then. If
//! results set out only when their task has finished, a slow link would put the verdict off for as long
//! as it needs for them. So a run that emits much sends it ahead, and is made to wait for the link.
//!
//! Such results wait here, with their shares, for a last report that says whether the run counts. That
//! one holds a share too, so a job cannot be done if it is lost with its bank.
//!
//! Runs that will never count may fill the room here. Others cannot wait for that, since those may be waiting
//! for them. So at half of the room the workers are told, and a run keeps the rest of its results until it ends.
//! The other half takes what is under way, and the last results of the runs that count.

use std::collections::BTreeMap;

use allback_credit::{Ledger, Share};
use allback_protocol::limits::{JOB_ALLOWANCE_BYTES, Limit};
use allback_protocol::message::Crowding;
use allback_protocol::{BankId, JobId, TaskId, WorkerId};
use serde::{Deserialize, Serialize};

use super::deferred::Deferred;
use super::task_report::{Failure, TaskReport};
use crate::Rules;

/// What waits here for one job may be this many times its limit on results. More than once, since
/// runs that will not count may not have been heard of yet, and those must not fail the job.
const LIMITS_PER_JOB: usize = 4;
/// The same for all jobs together, and the limit on those.
const LIMITS_FOR_ALL: usize = 2;

/// Names a run. A task that runs again has a new id, even on the same worker.
pub(super) type RunId = (WorkerId, TaskId);

/// Marks a report that is about results which are sent ahead.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Early {
    /// It has some of them.
    Results(RunId),
    /// It comes after the last.
    End { run: RunId, counts: bool },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct EarlyResults {
    by_run: BTreeMap<RunId, OfRun>,
    /// As the first bank has last announced it.
    pub crowding: Crowding,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct OfRun {
    reports: Vec<TaskReport>,
    bytes: usize,
}

impl EarlyResults {
    /// Keeps a report of `run`. Beyond a limit it keeps no results, and fails the job if the run counts.
    ///
    /// What fills a limit may be of other runs, which will never count. So a run may always have an equal
    /// part of what could count. Those parts shrink as runs come, so together they stay small.
    pub(super) fn add(
        &mut self,
        run: RunId,
        mut report: TaskReport,
        rules: &Rules,
        ledger: &mut Ledger,
    ) {
        let runs_of_job = self.by_run.values().filter(|it| it.reports[0].job == report.job);
        let of_job: usize = runs_of_job.clone().map(|it| it.bytes).sum();
        let own = self.by_run.get(&run).map_or(0, |it| it.bytes) + report.results_bytes();
        if of_job > rules.job_results_bytes.saturating_mul(LIMITS_PER_JOB)
            && own > rules.job_results_bytes / runs_of_job.count()
        {
            report.overflow(ledger);
        } else if of_job + report.results_bytes() > JOB_ALLOWANCE_BYTES
            && self.bytes() > rules.jobs_bytes.saturating_mul(LIMITS_FOR_ALL)
            && own > rules.jobs_bytes / self.by_run.len()
        {
            report.overflow(ledger);
            let error = format!("the job went {}", Limit::AllJobs);
            report.failure = Some(Failure { errors: 0, error });
        }
        let of_run = self.by_run.entry(run).or_default();
        of_run.bytes += report.results_bytes();
        of_run.reports.push(report);
    }

    /// Works out the crowding anew, and gives it if it has changed.
    pub fn review(&mut self, rules: &Rules) -> Option<Crowding> {
        let mut by_job = BTreeMap::<Option<JobId>, usize>::new();
        self.by_run
            .values()
            .for_each(|it| *by_job.entry(it.reports[0].job).or_default() += it.bytes);
        by_job
            .retain(|_, bytes| *bytes > rules.job_results_bytes.saturating_mul(LIMITS_PER_JOB / 2));
        let crowding = Crowding {
            jobs: by_job.into_keys().flatten().collect(),
            is_of_all: self.bytes() > rules.jobs_bytes.saturating_mul(LIMITS_FOR_ALL / 2),
        };
        (std::mem::replace(&mut self.crowding, crowding.clone()) != crowding).then_some(crowding)
    }

    /// Gives the items that file the results of `run` in order, or undo them.
    pub(super) fn end(
        &mut self,
        run: RunId,
        counts: bool,
    ) -> impl Iterator<Item = Deferred> + use<> {
        let reports = self.by_run.remove(&run).unwrap_or_default().reports;
        reports.into_iter().map(if counts { Deferred::Send } else { Deferred::Undo })
    }

    /// Undoes the runs of a bank from which nothing more will come.
    pub(super) fn part_from(&mut self, bank: BankId) -> impl Iterator<Item = Deferred> {
        let lost = self.by_run.extract_if(.., move |(worker, _), _| worker.bank == bank);
        lost.flat_map(|(_, of_run)| of_run.reports).map(Deferred::Undo)
    }

    pub fn bytes(&self) -> usize {
        self.by_run.values().map(|it| it.bytes).sum()
    }

    /// Every share here, with the worker whose run it waits for.
    pub fn shares(&self) -> impl Iterator<Item = (WorkerId, &Share)> {
        self.by_run.iter().flat_map(|(&(worker, _), of_run)| {
            of_run.reports.iter().flat_map(TaskReport::shares).map(move |share| (worker, share))
        })
    }
}
