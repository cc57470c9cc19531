//! Results, counters and failures on their way to a job's home.

use std::collections::btree_map::Entry;

use allback_credit::{Ledger, Pool, Share};
use allback_protocol::commit::Report;
use allback_protocol::message::Lane;
use allback_protocol::task::{Counters, Kind, Output, Tally};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::channel::Item;

/// News for a job's home. It holds a share of the job, so the verdict cannot overtake it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub job: Share,
    pub tally: Tally,
    pub counters: Counters,
    pub outputs: Vec<Output>,
    /// A share for each reference in `outputs`.
    pub tables: Vec<Share>,
    pub failure: Option<Failure>,
}

/// A task that erred too often.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub kind: Kind,
    pub errors: u32,
    pub error: String,
}

impl Parcel {
    pub fn empty(job: Share) -> Parcel {
        let (tally, counters, outputs, tables) = Default::default();
        Parcel { job, tally, counters, outputs, tables, failure: None }
    }

    /// Gives a report its shares, from `pool`.
    pub fn pack(report: Report, pool: &mut Pool, ledger: &mut Ledger) -> Parcel {
        let Report { job, tally, counters, outputs } = report;
        let tables = outputs.iter().flat_map(|output| &output.tables);
        let tables = tables.map(|&table| pool.withdraw(ledger, table)).collect();
        Parcel { job: pool.withdraw(ledger, job), tally, counters, outputs, tables, failure: None }
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.tables.iter().chain([&self.job])
    }

    /// Undoes a parcel that must not arrive.
    pub fn discard(self, ledger: &mut Ledger) {
        self.tables.into_iter().chain([self.job]).for_each(|share| ledger.give_back(share));
    }
}

impl Bank {
    pub(super) fn send_home(&mut self, parcel: Parcel) {
        let job = parcel.job.account();
        if job.home() == self.id {
            return self.unpack(parcel);
        }
        if !parcel.outputs.is_empty() || parcel.failure.is_some() {
            return self
                .channels
                .with(job.home())
                .push(Lane::Work, &Item::Parcel(Box::new(parcel)));
        }
        match self.parcels.entry(job) {
            Entry::Vacant(entry) => _ = entry.insert(parcel),
            Entry::Occupied(mut waiting) => {
                waiting.get_mut().tally.merge(parcel.tally);
                waiting.get_mut().counters.merge(&parcel.counters);
                parcel.discard(&mut self.ledger);
            }
        }
    }
}
