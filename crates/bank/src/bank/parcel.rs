//! Results, counters and failures on their way to the home of a job or scope.

use std::collections::btree_map::Entry;

use allback_credit::{Ledger, Pool, Share};
use allback_protocol::commit::Report;
use allback_protocol::message::Lane;
use allback_protocol::task::{Counters, Kind, Output, Tally};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::channel::Item;
use super::scopes::Ending;

/// News for the home of a job or scope. It holds a share, so the closing cannot overtake it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub share: Share,
    pub tally: Tally,
    pub counters: Counters,
    pub outputs: Vec<Output>,
    /// A share for each reference in `outputs`.
    pub tables: Vec<Share>,
    /// For a job.
    pub failure: Option<Failure>,
    /// For a scope.
    pub ending: Option<Ending>,
}

/// A task that erred too often, or with no `errors`, one that cannot run at all.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub kind: Kind,
    pub errors: u32,
    pub error: String,
}

impl Parcel {
    pub fn empty(share: Share) -> Parcel {
        let (tally, counters, outputs, tables) = Default::default();
        Parcel { share, tally, counters, outputs, tables, failure: None, ending: None }
    }

    /// Gives a report its shares, from `pool`.
    pub fn pack(report: Report, pool: &mut Pool, ledger: &mut Ledger) -> Parcel {
        let Report { account, tally, counters, outputs, cancels } = report;
        let tables = outputs.iter().flat_map(|output| &output.tables);
        let tables = tables.map(|&table| pool.withdraw(ledger, table)).collect();
        let (share, ending) =
            (pool.withdraw(ledger, account), cancels.then_some(Ending::Cancelled));
        Parcel { share, tally, counters, outputs, tables, failure: None, ending }
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.tables.iter().chain([&self.share])
    }

    /// Undoes a parcel that must not arrive.
    pub fn discard(self, ledger: &mut Ledger) {
        self.tables.into_iter().chain([self.share]).for_each(|share| ledger.give_back(share));
    }
}

impl Bank {
    pub(super) fn send_home(&mut self, parcel: Parcel) {
        let account = parcel.share.account();
        if self.scopes.contains(account) {
            return self.unpack_for_scope(parcel);
        }
        if account.home() == self.id {
            return self.unpack(parcel);
        }
        if !parcel.outputs.is_empty() || parcel.failure.is_some() || parcel.ending.is_some() {
            return self
                .channels
                .with(account.home())
                .push(Lane::Work, &Item::Parcel(Box::new(parcel)));
        }
        match self.parcels.entry(account) {
            Entry::Vacant(entry) => _ = entry.insert(parcel),
            Entry::Occupied(mut waiting) => {
                waiting.get_mut().tally.merge(parcel.tally);
                waiting.get_mut().counters.merge(&parcel.counters);
                parcel.discard(&mut self.ledger);
            }
        }
    }
}
