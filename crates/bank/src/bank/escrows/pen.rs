//! Holds the reports of an escrow's members until its fate is known.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_credit::{Ledger, Share};
use allback_protocol::AccountId;
use serde::{Deserialize, Serialize};

use crate::bank::accounts::task_report::TaskReport;

/// What a report counts for, besides its results. That also bounds how many one entry may have to pass on.
const REPORT_BYTES: usize = 1024;

/// None of its reports has a share of the escrow, or that could never be paid.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Pen {
    /// In the order of their arrival, which a cancelled scope goes by.
    reports: Vec<TaskReport>,
    counts: BTreeMap<AccountId, TaskReport>,
    bytes: usize,
}

impl Pen {
    pub fn hold(&mut self, report: TaskReport, ledger: &mut Ledger) {
        if !report.has_only_counts() || report.has_overflowed {
            self.bytes += REPORT_BYTES + report.results_bytes();
            return self.reports.push(report);
        }
        match self.counts.entry(report.share.account()) {
            Entry::Vacant(entry) => {
                (_, self.bytes) = (entry.insert(report), self.bytes + REPORT_BYTES)
            }
            Entry::Occupied(mut sum) => sum.get_mut().add_counts(report, ledger),
        }
    }

    pub fn len(&self) -> usize {
        self.reports.len() + self.counts.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.reports.iter().chain(self.counts.values()).flat_map(TaskReport::shares)
    }

    pub fn into_reports(self) -> impl Iterator<Item = TaskReport> {
        self.reports.into_iter().chain(self.counts.into_values())
    }
}
