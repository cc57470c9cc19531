//! Holds the reports of an escrow's members until its fate is known.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_credit::{Ledger, Share};
use allback_protocol::{AccountId, EscrowId};
use serde::{Deserialize, Serialize};

use super::{Fate, ahead, fates, members, most_bytes};
use crate::Bank;
use crate::bank::task_report::{Ending, Failure, TaskReport};

/// What a report counts for, besides its results. That also bounds how many one entry may have to pass on.
const REPORT_BYTES: usize = 1024;
/// A pen with no more than this part of what all may hold is not to blame.
const SMALL_PART: usize = 256;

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
        if !report.has_only_counts() || report.has_overflowed || report.early.is_some() {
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

    pub fn cancels(&self) -> bool {
        self.reports.iter().any(TaskReport::cancels)
    }

    pub fn has_sent_ahead(&self) -> bool {
        self.reports.iter().rev().any(|report| report.early.is_some())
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

/// Takes a report through its escrow, if it has one. Gives it back if it is to go on: to the home of its escrow if it
/// still has that, or else to the home of its job or scope.
pub(in crate::bank) fn pass(bank: &mut Bank, mut report: TaskReport) -> Option<TaskReport> {
    let Some(share) = report.escrow.take() else { return Some(report) };
    let (id, fate) = (share.account(), bank.fate(share.account()));
    if fate == Fate::Firm {
        bank.ledger.give_back(share);
        return Some(report);
    }
    // These are true whether or not the run counts.
    report.split_offers(usize::MAX, &mut bank.ledger).into_iter().for_each(|it| bank.send_home(it));
    if report.slot_us > 0 {
        let slot_us = std::mem::take(&mut report.slot_us);
        let cost = TaskReport { slot_us, ..report.sibling(&mut bank.ledger) };
        bank.send_home(cost);
    }
    // It has dropped a member for a cancellation, and so the scope's continuation must still run.
    if fate == Fate::Open && bank.escrows.is_curtailed(id) && report.failure.is_none() {
        report.ending.take_if(|it| *it == Ending::Abandoned && bank.directory.answers_for(id));
    }
    match fate {
        Fate::Void => report.discard(&mut bank.ledger),
        Fate::Open if !bank.directory.answers_for(id) => {
            return Some(TaskReport { escrow: Some(share), ..report });
        }
        Fate::Open if bank.escrows.open.contains_key(&id) => hold(bank, id, report),
        Fate::Open if bank.escrows.is_curtailed(id) => {
            bank.ledger.give_back(share);
            return Some(report);
        }
        // Nobody can say whether it counts.
        _ => {
            let failure = Some(Failure { errors: 0, error: members::why_unknown(bank, id) });
            let warning = report.sibling(&mut bank.ledger);
            bank.send_home(TaskReport { failure, ending: Some(Ending::Abandoned), ..warning });
            report.discard(&mut bank.ledger);
        }
    }
    bank.ledger.give_back(share);
    None
}

fn hold(bank: &mut Bank, id: EscrowId, mut report: TaskReport) {
    let goes_on = report.cancels() || bank.escrows.is_curtailed(id);
    let (most, results_bytes) = (most_bytes(bank), report.results_bytes());
    let end = ahead::send(bank, id, &mut report);
    let Bank { escrows, ledger, .. } = bank;
    let escrow = escrows.open.get_mut(&id).expect("it was just seen");
    let before = escrow.pen.bytes;
    // Results that have gone ahead still count here, which bounds what their home must keep.
    escrow.pen.bytes += results_bytes - report.results_bytes();
    end.into_iter().chain([report]).for_each(|it| escrow.pen.hold(it, ledger));
    let (job, bytes) = (escrow.memory_size().0, escrow.pen.bytes);
    escrows.sizes.add((job, bytes - before));
    escrows.held_bytes += bytes - before;
    if goes_on {
        fates::decide(bank, id);
    } else if escrows.held_bytes > most && bytes > most / SMALL_PART {
        fates::doom(bank, id);
    }
}
