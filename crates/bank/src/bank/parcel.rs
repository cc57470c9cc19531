//! Results, counters and failures on their way to the home of a job or scope.

use allback_credit::{Ledger, Pool, Share};
use allback_protocol::commit::Report;
use allback_protocol::task::{Counters, Kind, Output, Tally};
use serde::{Deserialize, Serialize};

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

/// Why not all of a scope's tasks will finish. The later variant prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Ending {
    /// One of them asked for that. The continuation runs, and is told.
    Cancelled,
    /// The job is ending early. The continuation must not run on a part of the results.
    Abandoned,
}

impl Parcel {
    pub fn empty(share: Share) -> Parcel {
        let (tally, counters, outputs, tables) = Default::default();
        Parcel { share, tally, counters, outputs, tables, failure: None, ending: None }
    }

    /// Tells a scope that one of its tasks will never finish.
    pub fn abandoning(scope: Share) -> Parcel {
        Parcel { ending: Some(Ending::Abandoned), ..Parcel::empty(scope) }
    }

    /// Gives a report its shares, from `pool`.
    pub fn accept(report: Report, pool: &mut Pool, ledger: &mut Ledger) -> Parcel {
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
