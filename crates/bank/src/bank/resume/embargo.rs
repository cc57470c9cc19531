//! Keeps every task of a resumed job from starting until the job is whole.
//!
//! A job that is not whole may be begun anew from its copy, which would lose the checkpoints that it had taken. So its
//! home lays an **embargo** on it at every bank, and deals tasks only to those that have confirmed that. They neither
//! hand such a task out nor pass it on. Unlike the news of a window, an embargo lasts while the home is out of reach.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::message::Lane;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use super::message::Embargo;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::item::Item;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Embargoes {
    /// Those that this bank has laid: the banks that it has told, and whether each has confirmed.
    pub(super) laid: BTreeMap<JobId, BTreeMap<BankId, bool>>,
    /// Those of other homes.
    pub(super) accepted: BTreeSet<JobId>,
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
    pub fn handle(self, embargoes: &mut Embargoes, channels: &mut Channels, from: BankId) {
        let Embargoes { laid, accepted } = embargoes;
        match self {
            Embargo::Lay(job) => {
                accepted.insert(job);
                Embargo::Confirm(job).send(channels, from);
            }
            Embargo::Confirm(job) => {
                laid.entry(job).and_modify(|told| _ = told.entry(from).and_modify(|it| *it = true));
            }
            Embargo::Lift(job) => _ = accepted.remove(&job),
        }
    }

    pub(super) fn send(self, channels: &mut Channels, to: BankId) {
        channels.with(to).push(Lane::Credit, &Item::Embargo(self));
        channels.is_credit_urgent = true;
    }
}
