//! Results that come to their job's home while the run that emits them goes on.
//!
//! A verdict must follow the last task's end within seconds, and every result must be home by then. If
//! results set out only when their task has finished, a slow link would put the verdict off for as long
//! as it needs for them. So a run that emits much sends it ahead, and is made to wait for the link.
//!
//! Such results wait here, with their shares, for a last report that says whether the run counts. That
//! one holds a share too, so a job cannot be done if it is lost with its bank.
//!
//! Beyond a few files' worth, they wait on the disk.
//!
//! Runs that will never count may fill the room here. Others cannot wait for that, since those may be waiting
//! for them. So the home says that it is **full**, and runs keep their results. It still takes what is under way, which
//! the [windows](crate::bank::workers::windows) bound. Only the results of runs that have ended can fail a job.

use std::collections::{BTreeMap, VecDeque};

use allback_credit::{Ledger, Share};
use allback_protocol::limits::{JOB_ALLOWANCE_BYTES, Limit};
use allback_protocol::{BankId, JobId, WorkerId};
use serde::{Deserialize, Serialize};

use super::jobs::Jobs;
use super::outputs::{OutputFiles, Stowed, file_bytes};
use super::task_report::{Early, Failure, RunId, TaskReport};
use crate::Rules;
use crate::bank::deferred::{Deferred, DeferredWork};
use crate::bank::tasks::job_part::{Has, JobParts};

/// A home is full for a job that has this many times its limit on results here.
const FULL_LIMITS: usize = 2;
/// The runs that have ended may have this many times as much here as makes it full. More than once, since
/// the home may not have heard yet that some were lost with their workers.
const SLACK: usize = 2;

/// Those of all jobs may take as much memory as so many files of results: by default 64 MB.
const FILES_IN_MEMORY: usize = 16;

/// Those of one job.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct EarlyResults {
    by_run: BTreeMap<RunId, OfRun>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct OfRun {
    reports: Vec<TaskReport>,
    bytes: usize,
    #[serde(default)]
    has_ended: bool,
    /// The later reports, each with its results, which are in a file.
    #[serde(default)]
    stowed: VecDeque<(TaskReport, Stowed)>,
    /// Their part of `bytes`.
    #[serde(default)]
    stowed_bytes: usize,
}

impl OfRun {
    /// The items that file its results in order, or undo them.
    fn end(self, counts: bool) -> impl Iterator<Item = Deferred> {
        let later = move |(report, results)| Deferred::Unstow { report, results, counts };
        let first = if counts { Deferred::Send } else { Deferred::Undo };
        self.reports.into_iter().map(first).chain(self.stowed.into_iter().map(later))
    }
}

impl EarlyResults {
    /// Keeps a report of `run`.
    pub(crate) fn add(&mut self, run: RunId, report: TaskReport, has_ended: bool) {
        let of_run = self.by_run.entry(run).or_default();
        of_run.bytes += report.results_bytes();
        of_run.reports.push(report);
        of_run.has_ended |= has_ended;
    }

    /// The same with its results in a file.
    fn stow(
        &mut self,
        run: RunId,
        mut report: TaskReport,
        has_ended: bool,
        files: &mut OutputFiles,
    ) {
        let (of_run, bytes) = (self.by_run.entry(run).or_default(), report.results_bytes());
        let results = files.stow(std::mem::take(&mut report.outputs));
        of_run.stowed.push_back((report, results));
        of_run.bytes += bytes;
        of_run.stowed_bytes += bytes;
        of_run.has_ended |= has_ended;
    }

    pub fn is_empty(&self) -> bool {
        self.by_run.is_empty()
    }

    /// Takes out the oldest report of any run, for the successor of a bank that retires.
    pub(crate) fn pop(&mut self, files: &mut OutputFiles) -> Option<(RunId, TaskReport)> {
        let mut entry = self.by_run.first_entry()?;
        let (run, of_run) = (*entry.key(), entry.get_mut());
        let report = if of_run.reports.is_empty() {
            let (report, results) = of_run.stowed.pop_front()?;
            let report = TaskReport { outputs: files.unstow(results), ..report };
            of_run.stowed_bytes -= report.results_bytes();
            report
        } else {
            of_run.reports.remove(0)
        };
        of_run.bytes -= report.results_bytes();
        if of_run.reports.is_empty() && of_run.stowed.is_empty() {
            entry.remove();
        }
        Some((run, report))
    }

    /// Gives the items that file the results of `run` in order, or undo them.
    pub(crate) fn end(
        &mut self,
        run: RunId,
        counts: bool,
    ) -> impl Iterator<Item = Deferred> + use<> {
        self.by_run.remove(&run).unwrap_or_default().end(counts)
    }

    /// Undoes the runs of a bank from which nothing more will come.
    pub(crate) fn part_from(&mut self, bank: BankId) -> impl Iterator<Item = Deferred> {
        let lost = self.by_run.extract_if(.., move |(worker, _), _| worker.bank == bank);
        lost.flat_map(|(_, of_run)| of_run.end(false))
    }

    pub fn bytes(&self) -> usize {
        self.by_run.values().map(|it| it.bytes).sum()
    }

    /// The part of that which is in files.
    pub fn stowed_bytes(&self) -> usize {
        self.by_run.values().map(|it| it.stowed_bytes).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes() - self.stowed_bytes()
    }

    /// Every share here, with the worker whose run it waits for.
    pub fn shares(&self) -> impl Iterator<Item = (WorkerId, &Share)> {
        self.by_run.iter().flat_map(|(&(worker, _), of_run)| {
            let reports = of_run.reports.iter().chain(of_run.stowed.iter().map(|it| &it.0));
            reports.flat_map(TaskReport::shares).map(move |share| (worker, share))
        })
    }
}

impl JobParts {
    /// Keeps a report of `run`. If the runs that have ended have far more here than can be filed, the report of one keeps no
    /// results, and fails the job if the run counts. Each may always have an equal part of what can.
    pub(crate) fn add_early_results(
        &mut self,
        run: RunId,
        mut report: TaskReport,
        has_ended: bool,
        rules: &Rules,
        ledger: &mut Ledger,
        files: &mut OutputFiles,
    ) {
        let job = report.share.account();
        let earlier = self.get(job).and_then(|part| part.early_results.by_run.get(&run));
        let own = earlier.map_or(0, |it| it.bytes) + report.results_bytes();
        let is_over = |only: Option<JobId>, limit: usize, times| {
            let parts =
                self.with(Has::EarlyResults).filter(|it| only.is_none_or(|job| job == it.0));
            let rivals = parts.flat_map(|(_, part)| part.early_results.by_run.values());
            let sizes = rivals.filter(|it| it.has_ended).map(|it| it.bytes);
            has_ended
                && sizes.clone().sum::<usize>() > limit.saturating_mul(times)
                && own > limit / sizes.count()
        };
        if is_over(Some(job), rules.job_results_bytes, FULL_LIMITS * SLACK) {
            report.overflow(ledger);
        } else if own > JOB_ALLOWANCE_BYTES && is_over(None, rules.jobs_bytes, SLACK) {
            report.overflow(ledger);
            let error = format!("the job went {}", Limit::AllJobs);
            report.failure = Some(Failure { errors: 0, error });
        }
        let stows = earlier.is_some_and(|it| !it.stowed.is_empty())
            || self.early_results_in_memory() > FILES_IN_MEMORY * file_bytes(rules);
        self.change(job, |part| match stows {
            true => part.early_results.stow(run, report, has_ended, files),
            false => part.early_results.add(run, report, has_ended),
        });
    }

    pub fn early_results_in_memory(&self) -> usize {
        self.with(Has::EarlyResults).map(|(_, part)| part.early_results.memory_bytes()).sum()
    }

    pub fn early_results_bytes(&self) -> usize {
        self.with(Has::EarlyResults).map(|(_, part)| part.early_results.bytes()).sum()
    }

    /// The jobs for which this home is full, in order.
    pub(crate) fn full_jobs(&self, rules: &Rules) -> Vec<JobId> {
        let most = match self.early_results_bytes() > rules.jobs_bytes {
            true => JOB_ALLOWANCE_BYTES,
            false => rules.job_results_bytes.saturating_mul(FULL_LIMITS),
        };
        let full = self.with(Has::EarlyResults).filter(|(_, it)| it.early_results.bytes() > most);
        full.map(|(job, _)| job).collect()
    }

    pub(crate) fn take_early(
        &mut self,
        mut report: TaskReport,
        rules: &Rules,
        ledger: &mut Ledger,
        jobs: &mut Jobs,
        deferred: &mut DeferredWork,
    ) {
        match report.early.take().expect("only such reports are sent ahead") {
            early @ (Early::Results(run) | Early::Last(run)) => {
                let has_ended = matches!(early, Early::Last(_));
                self.add_early_results(run, report, has_ended, rules, ledger, &mut jobs.files)
            }
            Early::End { run, counts } => {
                let job = report.share.account();
                deferred.add(self.change(job, |it| it.early_results.end(run, counts)));
                report.discard(ledger);
            }
        }
    }
}
