//! Takes the slot time that workers have measured to each job's home. `journal/cost.md` has the reasons.
//!
//! Commits and channels deliver once, so nothing is counted twice. A cost does not stir its job: long runs add to it
//! every second, and no cut of that job would ever be whole.

use allback_protocol::{BankId, JobId};

use super::jobs::Jobs;
use super::task_report::TaskReport;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::sums::Sums;

impl Sums {
    /// The cost of a job that has been deleted or lost is dropped.
    pub(crate) fn send_cost(
        &mut self,
        job: JobId,
        slot_us: u64,
        own: BankId,
        directory: &Directory,
        jobs: &mut Jobs,
    ) {
        match directory.successor(job.home()) {
            home if home == own => jobs.add_cost(job, slot_us),
            home if directory.get(home).is_some() => self.add_cost(home, job, slot_us),
            _ => {}
        }
    }

    /// Puts each of a commit's `costs` in its job's report, whose share keeps the verdict from overtaking it. Without
    /// a report it travels alone, since a run that was cancelled has no share left.
    pub(crate) fn file_costs(
        &mut self,
        mut costs: Vec<(JobId, u64)>,
        reports: &mut [TaskReport],
        own: BankId,
        directory: &Directory,
        jobs: &mut Jobs,
    ) {
        for report in reports.iter_mut().filter(|report| report.early.is_none()) {
            if let Ok(at) = costs.binary_search_by_key(&report.share.account(), |&(job, _)| job) {
                report.slot_us = std::mem::take(&mut costs[at].1);
            }
        }
        costs
            .into_iter()
            .filter(|&(_, us)| us > 0)
            .for_each(|(job, us)| self.send_cost(job, us, own, directory, jobs));
    }
}
