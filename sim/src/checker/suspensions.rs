//! The promises of suspensions. A job that was resumed is held to all that the job before it was.

use std::collections::BTreeSet;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::status::Verdict;
use allback_protocol::suspension::records::Page;
use allback_protocol::suspension::{Audit, LEASE};
use allback_protocol::{BankId, JobId, TableId};

use super::Checker;
use crate::TaskNo;

/// How long a healed cluster may take over a cut. Some copy one task in each entry, and have thousands.
const CUT_LIMIT: Duration = Duration::from_secs(60);

impl Checker {
    /// A client gives an order after which the job may stand for a lease, should that client die.
    pub fn pausing(&mut self, job: JobId) {
        self.paused.insert(job);
        self.busy_for(job, LEASE);
    }

    /// A lease does not run while its bank has no leader.
    pub(super) fn begin_leases_anew(&mut self) {
        std::mem::take(&mut self.paused).into_iter().for_each(|job| self.pausing(job));
    }

    pub fn cutting(&mut self, job: JobId, since: Time, awaited: &[BankId]) {
        let waited = self.since(since);
        let why = format_args!("suspension: job {job} has waited {waited:?} for banks {awaited:?}");
        self.demand(waited <= CUT_LIMIT, why);
    }

    pub fn cut_failed(&mut self, job: JobId, reason: &str) {
        let is_fair = reason.contains("which is lost") && self.losses() > 0;
        self.demand(is_fair, format_args!("suspension: job {job} has no cut: {reason}"));
    }

    /// A client has read all of a cut. Its banks may have `kept_its_tables`, and no others.
    pub fn read_cut(&mut self, job: JobId, pages: &[Page], kept_its_tables: bool) {
        let mut audit = Audit::default();
        pages.iter().for_each(|page| audit.add(page));
        let tasks = audit.conclude();
        self.clock.trace(format_args!("a client has read a cut of job {job}: {pages:?}"));
        self.demand(tasks.is_ok(), format_args!("suspension: the cut of job {job} has {tasks:?}"));
        self.demand(kept_its_tables, format_args!("suspension: job {job} has other tables kept"));
        self.report.cuts += 1;
        self.report.cut_tasks += tasks.unwrap_or(0);
        self.report.cut_graphs += u64::from(pages.iter().any(|it| matches!(it, Page::Edges(_))));
    }

    pub fn any_freed(&self, tables: &BTreeSet<TableId>) -> Option<TableId> {
        tables.iter().copied().find(|table| self.freed.contains(table))
    }

    /// The job's home has renewed a cut after this table of it was `freed`. It may not have heard yet that a stop or a
    /// removal has cost another bank its part.
    pub fn copied_tables(&self, job: JobId, freed: Option<TableId>) {
        let is_fair = freed.is_none() || self.report.barriers > 0 || self.has_removals();
        self.demand(is_fair, format_args!("suspension: the cut of job {job} has lost {freed:?}"));
    }

    /// A copy of `old` is being made into `new`, which has had no task yet when this is first said.
    pub fn resuming(&mut self, root: TaskNo, old: JobId, new: JobId) {
        if self.job_of(root) != Some(new) {
            // A repeat deletes a load that has failed before it was whole, as for its deadline. It never deletes any other job.
            if let Some(load) = self.job_of(root).filter(|it| self.partial.contains(it))
                && matches!(self.job(load).verdict, Some(Verdict::Failed { .. }))
            {
                self.deleting(load);
            }
            self.report.resumed += 1;
            self.partial.insert(new);
            self.inherit(old, new);
            self.inherit_bounds(old, new);
        }
        self.submitted(root, new);
    }

    /// The client is about to say that `job` has had all of its pages.
    pub fn finishing_resume(&mut self, job: JobId) {
        self.partial.remove(&job);
    }
}
