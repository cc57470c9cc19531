//! Which banks belong to a cluster, and what its operators have given up for lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::credential::Credential;
use crate::kind::Kind;
use crate::link::Address;
use crate::tables::DiskId;
use crate::{BankId, TableId};

/// Every bank keeps all that was ever written off or revoked, and sends it in one frame.
pub const MAX_WRITTEN_OFF: usize = 100_000;

/// A bank without a leader for this long has been down, and asks whether it was written off. An election takes
/// less, even on starved machines.
pub const OUTAGE: Duration = Duration::from_secs(10);
/// A bank is written off only after so long a silence, or it might return without asking. Its last replicas take a
/// moment to miss their leader, so this is more than an [`OUTAGE`].
pub const SILENCE_OF_THE_LOST: Duration = OUTAGE.saturating_add(Duration::from_secs(2));

/// A bank's entry in the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankInfo {
    /// Which bank it is.
    pub id: BankId,
    /// Drawn when it was created, so that a second bank of the same number is noticed.
    pub nonce: u64,
    /// Rises whenever the replicas change.
    pub version: u64,
    /// Where its replicas listen.
    pub replicas: Vec<Address>,
}

/// What the first bank has decided about removals. Other banks pass it on whole, and never change it.
///
/// It travels beside the channels and not in them, since a bank that waits for a lost one to vouch
/// for it takes no batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Rises with each decision.
    pub version: u64,
    /// The banks that were members at the last decision. More may have been added since.
    pub banks: Vec<BankInfo>,
    /// Every bank that is being removed, or was. Their numbers are never used again.
    pub removals: BTreeMap<BankId, Removal>,
    /// Wherever each of those is known to have had a replica. A spare that knows no cluster tells its bank by that.
    pub seats: BTreeMap<BankId, BTreeSet<Address>>,
    /// How many hand-overs have begun. One may be called off and begin anew, so the latest has this number.
    pub hand_overs: u64,
    /// The disks and tables that nobody is to wait for.
    pub written_off: WrittenOff,
    /// The version in which each of those disks was last written off. One may come back, and be lost again.
    pub written_off_in: BTreeMap<DiskId, u64>,
    /// The same for each of those tables.
    pub tables_written_off_in: BTreeMap<TableId, u64>,
    /// The credentials that nobody is to accept.
    pub revoked: BTreeSet<Credential>,
}

/// How far the removal of a bank has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Removal {
    /// It is being retired, and its workers are moving to other banks.
    Draining,
    /// It has no workers left, and is handing its accounts to the first bank.
    HandingOver,
    /// The first bank has all that it had.
    Retired,
    /// It was declared lost, and the others are counting their credit to find what went with it.
    Recounting,
    /// What went with it has been taken off the ledger.
    WrittenOff,
}

/// Table bytes that an operator has declared lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenOff {
    /// A table is lost if all of its copies are on these.
    pub disks: BTreeSet<DiskId>,
    /// These are lost wherever their copies were.
    pub tables: BTreeSet<TableId>,
}

/// What an operator can tell the first bank to remove. Repeating an order is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Take a live bank out of the cluster, and lose nothing.
    Retire(BankId),
    /// Go on without a bank and all that it kept.
    WriteOffBank(BankId),
    /// Stop waiting for these disks or tables.
    WriteOffBytes(WrittenOff),
    /// Turn away whoever has this credential, for good.
    Revoke(Credential),
    /// Drop the clean-ups of this type that wait because no worker can run them.
    WriteOffCleanups(Kind),
}

impl Removal {
    /// Whether the other banks no longer talk to it.
    pub fn is_out(self) -> bool {
        !matches!(self, Removal::Draining | Removal::HandingOver)
    }

    /// Whether it is over, and the first bank answers for the removed one.
    pub fn is_complete(self) -> bool {
        matches!(self, Removal::Retired | Removal::WrittenOff)
    }

    /// Whether the bank was declared lost.
    pub fn is_loss(self) -> bool {
        matches!(self, Removal::Recounting | Removal::WrittenOff)
    }
}

impl Membership {
    /// The banks whose removal is at this stage.
    pub fn at(&self, stage: Removal) -> impl Iterator<Item = BankId> {
        self.removals.iter().filter(move |(_, at)| **at == stage).map(|(&bank, _)| bank)
    }

    /// How many banks were ever declared lost. Each starts a new recount, which has this number.
    pub fn losses(&self) -> usize {
        self.removals.values().filter(|removal| removal.is_loss()).count()
    }
}

impl fmt::Display for Removal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Removal::Draining => "is being retired: its workers are moving to other banks",
            Removal::HandingOver => "is being retired: it is handing its accounts to bank 0",
            Removal::Retired => "was retired",
            Removal::Recounting => {
                "is being written off: the other banks are counting their credit"
            }
            Removal::WrittenOff => "was written off",
        })
    }
}
