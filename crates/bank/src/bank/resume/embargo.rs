//! Keeps every task of a resumed job from starting until the job is whole.
//!
//! A job that is not whole may be begun anew from its copy, which would lose the checkpoints that it had taken. So its
//! home lays an **embargo** on it at every bank, and deals tasks only to those that have confirmed that. They neither
//! hand such a task out nor pass it on. Unlike the news of a window, an embargo lasts while the home is out of reach.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::message::Lane;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use crate::Bank;
use crate::bank::channel::Item;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Embargoes {
    /// Those that this bank has laid: the banks that it has told, and whether each has confirmed.
    laid: BTreeMap<JobId, BTreeMap<BankId, bool>>,
    /// Those of other homes.
    accepted: BTreeSet<JobId>,
}

/// What a job's home and another bank tell each other, in the lane for credit.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::bank) enum Embargo {
    Lay(JobId),
    Confirm(JobId),
    Lift(JobId),
}

impl Embargoes {
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.laid.keys().chain(&self.accepted).copied()
    }

    pub fn contains(&self, job: JobId) -> bool {
        self.laid.contains_key(&job) || self.accepted.contains(&job)
    }

    pub(super) fn is_confirmed_by(&self, bank: BankId, job: JobId) -> bool {
        self.laid.get(&job).and_then(|told| told.get(&bank)) == Some(&true)
    }
}

impl Embargo {
    pub fn handle(self, bank: &mut Bank, from: BankId) {
        let Embargoes { laid, accepted } = &mut bank.loads.embargoes;
        match self {
            Embargo::Lay(job) => {
                accepted.insert(job);
                Embargo::Confirm(job).send(bank, from);
            }
            Embargo::Confirm(job) => {
                laid.entry(job).and_modify(|told| _ = told.entry(from).and_modify(|it| *it = true));
            }
            Embargo::Lift(job) => _ = accepted.remove(&job),
        }
    }

    fn send(self, bank: &mut Bank, to: BankId) {
        bank.channels.with(to).push(Lane::Credit, &Item::Embargo(self));
        bank.channels.is_credit_urgent = true;
    }
}

/// Lays and lifts embargoes. Call it in every entry, before any task is handed out.
pub(in crate::bank) fn tend_embargoes(bank: &mut Bank) {
    let mut laid = std::mem::take(&mut bank.loads.embargoes.laid);
    let held = bank.loads.held.keys().copied();
    bank.loads.unfinished().chain(held).for_each(|job| _ = laid.entry(job).or_default());
    laid.retain(|&job, told| {
        // One that was cut short keeps its embargo until its tasks are all dropped.
        let resumed = bank.jobs.get(job).and_then(|it| it.resumed());
        let lasts = bank.jobs.is_open(job) && resumed.is_some_and(|it| !it.is_whole)
            || bank.loads.held.contains_key(&job);
        for other in Vec::from_iter(bank.directory.others()) {
            if !lasts && told.contains_key(&other) {
                Embargo::Lift(job).send(bank, other);
            } else if lasts && !told.contains_key(&other) && bank.removal(other).is_none() {
                told.insert(other, false);
                Embargo::Lay(job).send(bank, other);
            }
        }
        lasts
    });
    bank.loads.embargoes.laid = laid;
    // A home that is written off lifts none, and its tasks are dropped only some time later.
    let has_tasks = |job| bank.parts.get(job).is_some_and(|part| !part.queues.is_empty());
    let accepted = &mut bank.loads.embargoes.accepted;
    accepted.retain(|&job| !bank.directory.is_lost(job.home()) || has_tasks(job));
    bank.queues.sticky.lift_embargoes(|job| bank.loads.embargoes.contains(job));
}
