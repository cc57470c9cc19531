//! The promises of rewinds. All the accounts that a protected job goes through are one job, with one verdict.

use allback_protocol::status::{JobStatus, Verdict};
use allback_protocol::task::Output;
use allback_protocol::{JobId, TableId};

use super::Checker;
use crate::TaskNo;

impl Checker {
    /// A backup of `old` is being made into `new`, which has had no task yet when this is first said.
    pub fn rewinding(&mut self, root: TaskNo, old: JobId, new: JobId) {
        if !self.first_ids.contains_key(&new) {
            let first = self.first_id(old);
            self.first_ids.insert(new, first);
            self.partial.insert(new);
            self.inherit(old, new);
            self.inherit_bounds(old, new);
            self.clock.trace(format_args!("job {new} is to take over the job of task {root}"));
        }
    }

    /// A client has seen a job `before` and `after` its try at a rewind, by one id.
    pub fn rewound(&mut self, before: &JobStatus, after: &JobStatus) {
        let has_moved = after.id != before.id;
        self.report.rewinds += u64::from(has_moved);
        // The stand-in for a lost home has another id, and may know of fewer rewinds.
        let is_counted = has_moved == (after.rewinds > before.rewinds) || self.losses() > 0;
        let why = format_args!("rewind: {before:?} has become {after:?}");
        self.demand(is_counted && after.name == before.name, why);
    }

    /// A client has looked for these `tables` of a job whose tasks have all finished.
    pub fn looked_for(&mut self, job: JobId, tables: Vec<TableId>) {
        self.looked_for.extend(tables.into_iter().map(|table| (job, table)));
    }

    /// Nothing else would have shown that a table of these results, offers or lemmas was lost.
    pub fn check_confirmation(&mut self, status: &JobStatus, outputs: &[Output]) {
        if status.protection.is_some() && status.verdict == Some(Verdict::Done) {
            for &table in outputs.iter().flat_map(|output| &output.tables) {
                let why = format_args!(
                    "rewind: job {} is done, and nobody has looked for table {table}",
                    status.id
                );
                self.demand(self.looked_for.contains(&(status.id, table)), why);
            }
        }
    }

    /// The status of a job that may have gone back.
    pub fn latest_status(&self, root: TaskNo) -> Option<JobStatus> {
        let first = self.job_of(root)?;
        let ids = self.first_ids.keys().copied().chain([first]);
        let ids = ids.filter(|&id| self.shared_first_id(id, first) && !self.is_lost(id.home()));
        let all = ids.filter_map(|id| self.state.bank(id.home()).job_status(id, false));
        all.max_by_key(|it| it.rewinds)
    }

    /// The id that a job had before any rewind.
    pub(super) fn first_id(&self, job: JobId) -> JobId {
        self.first_ids.get(&job).copied().unwrap_or(job)
    }

    /// A client has found that the job which it knew by the id `old` has the id `new`. The checker cannot see a stand-in otherwise.
    pub fn leads_to(&mut self, old: JobId, new: JobId) {
        if self.shared_first_id(old, new) {
            return;
        }
        let why = format_args!("rewind: job {old} has become {new}, and no bank was lost");
        self.demand(self.losses() > 0, why);
        self.first_ids.insert(new, self.first_id(old));
    }

    pub(super) fn shared_first_id(&self, one: JobId, other: JobId) -> bool {
        self.first_id(one) == self.first_id(other)
    }
}
