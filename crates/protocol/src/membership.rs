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
/// Another bank acts as a home for so long after the first bank's last word. Nothing else tells an outage of the
/// first from a cut behind which it is being written off.
pub const HOME_LEASE: Duration = Duration::from_secs(600);
/// After so long a silence that lease has run out, even if clocks differ in their rates and words were slow to arrive.
pub const SILENCE_BEYOND_A_LEASE: Duration = HOME_LEASE.saturating_add(Duration::from_secs(60));

/// For how long a bank has had no word from each other member, on the links of either.
/// The first bank lists them all, and any other only those that are sure to know of it.
pub type Unheard = BTreeMap<BankId, Duration>;

/// For how much longer `bank` may act as a home behind a cut, by what the members that answer have `said`.
///
/// It stops soon if it misses the first bank and another that it knows. Otherwise it stops when its lease ends, and
/// a bank that may be behind the same cut can pass on a later one.
pub fn may_still_serve(bank: BankId, said: &BTreeMap<BankId, Unheard>) -> Duration {
    let Some(by_first) = said.get(&BankId::FIRST) else { return SILENCE_BEYOND_A_LEASE };
    let Some(&unheard) = by_first.get(&bank) else { return Duration::ZERO };
    let witnesses = by_first.keys().filter_map(|other| said.get(other)?.get(&bank).copied());
    let by_witness = witnesses.max().map(|it| SILENCE_OF_THE_LOST.saturating_sub(it.min(unheard)));
    let is_stranger = |other: &BankId| {
        *other != bank && said.get(other).is_some_and(|it| !it.contains_key(&bank))
    };
    let holders = by_first.iter().filter(|(other, _)| !is_stranger(other));
    let by_lease = holders.map(|(_, &it)| SILENCE_BEYOND_A_LEASE.saturating_sub(it)).max();
    by_witness.into_iter().chain(by_lease).min().unwrap_or(SILENCE_BEYOND_A_LEASE)
}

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

/// How far the cluster's write-offs had come at some time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WriteOffs {
    banks: usize,
    /// That of the membership, by which those of disks and tables are dated.
    version: u64,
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

    /// The latest write-offs that it tells of.
    pub fn write_offs(&self) -> WriteOffs {
        let versions = self.written_off_in.values().chain(self.tables_written_off_in.values());
        WriteOffs { banks: self.losses(), version: versions.copied().max().unwrap_or(0) }
    }
}

impl WriteOffs {
    /// Whether the `other` has any that this lacks.
    pub fn is_before(self, other: WriteOffs) -> bool {
        other.banks > self.banks || other.version > self.version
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

#[test]
fn a_write_off_outwaits_every_lease_unless_a_second_bank_misses_the_lost_one() {
    let wait = |said: &[(u16, &[(u16, u64)])]| {
        let unheard = |&(bank, seconds): &(u16, u64)| (BankId(bank), Duration::from_secs(seconds));
        let said = said.iter().map(|(by, all)| (BankId(*by), all.iter().map(unheard).collect()));
        may_still_serve(BankId(1), &said.collect()).as_secs()
    };
    assert_eq!(wait(&[(0, &[(1, 60)])]), 600, "the only other bank");
    assert_eq!(wait(&[(0, &[(1, 60), (2, 0)]), (2, &[(0, 0), (1, 5)])]), 7, "a witness");
    assert_eq!(wait(&[(0, &[(1, 900), (2, 0)]), (2, &[(0, 0), (1, 0)])]), 12, "one that hears it");
    assert_eq!(
        wait(&[(0, &[(1, 60), (2, 0)]), (2, &[(0, 0)])]),
        600,
        "one that came after the cut"
    );
    assert_eq!(wait(&[(0, &[(1, 900), (2, 60)])]), 600, "one that was cut off later");
    assert_eq!(wait(&[(0, &[(1, 60)]), (2, &[(1, 60)])]), 600, "one that is no member");
    assert_eq!(wait(&[(0, &[(2, 0)])]), 0, "it is out already");
}
