//! What a job's home knows of the banks that have heard of the job, and how many of its slots each may be using.

use std::collections::BTreeMap;

use allback_protocol::BankId;
use allback_sched::quota::{self, Appetite};
use serde::{Deserialize, Serialize};

use super::{Grant, Report};

/// No grant raises the sum of what the banks hold above the job's most slots.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::bank) struct Allotments(BTreeMap<BankId, Allotment>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Allotment {
    /// The number of the last grant under the present settings, and its slots.
    serial: u64,
    granted: u32,
    /// The most that the bank may be using. It falls only once the bank has said so.
    held: u32,
    is_unanswered: bool,
    /// Whether the job has just been capped, and the bank has yet to say how much of it runs there.
    is_uncounted: bool,
    appetite: Appetite,
}

impl Allotments {
    pub(super) fn banks(&self) -> impl Iterator<Item = BankId> {
        self.0.keys().copied()
    }

    /// An update ends every grant. A bank that has not heard of it goes on, so what each holds stays.
    pub(super) fn begin_anew(&mut self, uncounted: impl Iterator<Item = BankId>) {
        for it in self.0.values_mut() {
            *it =
                Allotment { held: it.held, is_uncounted: it.is_uncounted, ..Allotment::default() };
        }
        uncounted.for_each(|bank| self.0.entry(bank).or_default().is_uncounted = true);
    }

    /// Notes that `bank` knows of the job, and takes its report if that is under the present settings.
    pub(super) fn hear(&mut self, bank: BankId, report: Option<Report>) {
        let it = self.0.entry(bank).or_default();
        let Some(report) = report else { return };
        (it.appetite, it.is_uncounted) = (report.appetite, false);
        if report.serial == it.serial {
            (it.held, it.is_unanswered) = (it.granted.saturating_add(report.excess), false);
        }
    }

    pub(super) fn forget(&mut self, is_out: impl Fn(BankId) -> bool) {
        self.0.retain(|&bank, _| !is_out(bank));
    }

    /// The grants that bring the banks nearer to their parts.
    ///
    /// A bank that is out of reach cannot hear that the job has been capped, so it is not waited for.
    pub(super) fn divide(
        &mut self,
        (updates, max_slots): (u64, u32),
        turn: u64,
        is_in_reach: impl Fn(BankId) -> bool,
    ) -> Vec<(BankId, Grant)> {
        if self.0.iter().any(|(&bank, it)| it.is_uncounted && is_in_reach(bank)) {
            return Vec::new();
        }
        let appetites = Vec::from_iter(self.0.values().map(|it| it.appetite));
        let mut held: u64 = self.0.values().map(|it| u64::from(it.held)).sum();
        let parts = self.0.iter_mut().zip(quota::divide(max_slots, &appetites, turn));
        // If a new grant could overtake the answer to the last, a bank's word might never count.
        let grants =
            parts.filter(|((_, it), _)| !it.is_unanswered).filter_map(|((&bank, it), part)| {
                let by_others = held - u64::from(it.held);
                let slots = part.min(u64::from(max_slots).saturating_sub(by_others) as u32);
                (slots != it.granted).then_some(())?;
                it.held = it.held.max(slots);
                held = by_others + u64::from(it.held);
                (it.serial, it.granted, it.is_unanswered) = (it.serial + 1, slots, true);
                Some((bank, Grant { updates, serial: it.serial, slots }))
            });
        grants.collect()
    }
}
