//! Offers for which the channel to the first bank has no room.
//!
//! While that bank is down no bound moves, so tasks go on offering, and no throttle stops a run that has
//! begun. Here only the best offer to each bound is kept, so a job takes the same room however long that is.
//!
//! Offers wait here only behind other work, and join it as soon as any has been taken. So a channel that is
//! empty has left none behind.

use std::collections::BTreeMap;
use std::mem;

use allback_credit::{Ledger, Share};
use allback_protocol::JobId;
use allback_protocol::bound::Bound;
use allback_protocol::limits::MAX_BOUNDS;
use serde::{Deserialize, Serialize};

use super::task_report::TaskReport;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct WaitingOffers {
    /// Each report has one offer, and nothing else.
    by_job: BTreeMap<JobId, Vec<(Bound, TaskReport)>>,
}

impl WaitingOffers {
    /// Takes the offers out of a report, but for those to more bounds than its job may have.
    pub fn take_from(&mut self, report: &mut TaskReport, ledger: &mut Ledger) {
        if report.outputs.iter().all(|output| output.bound.is_none()) {
            return;
        }
        let waiting = self.by_job.entry(report.share.account()).or_default();
        let mut shares = mem::take(&mut report.tables).into_iter();
        for output in mem::take(&mut report.outputs) {
            let tables = shares.by_ref().take(output.tables.len());
            // Home must see both of two that contradict each other.
            let rival = output.bound.as_ref().and_then(|new| {
                waiting.iter().position(|(old, _)| old.name == new.name && old.sense == new.sense)
            });
            let has_room = rival.is_some() || waiting.len() < MAX_BOUNDS;
            let Some(bound) = output.bound.as_deref().filter(|_| has_room).cloned() else {
                report.tables.extend(tables);
                report.outputs.push(output);
                continue;
            };
            let empty = TaskReport::empty(ledger.split(&mut report.share));
            let offer = TaskReport { outputs: vec![output], tables: tables.collect(), ..empty };
            match rival.map(|at| &mut waiting[at]) {
                Some(old) if old.0.is_changed_by(bound.sense, bound.score) => {
                    mem::replace(old, (bound, offer)).1.discard(ledger)
                }
                Some(_) => offer.discard(ledger),
                None => waiting.push((bound, offer)),
            }
        }
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = TaskReport> + use<> {
        mem::take(&mut self.by_job).into_values().flatten().map(|(_, offer)| offer)
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.by_job.values().flatten().flat_map(|(_, offer)| offer.shares())
    }
}
