//! Who holds a bank's seats. Each change is a log entry that spells out the whole new state.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::link::Address;
use serde::{Deserialize, Serialize};

use crate::Term;

/// Addresses that a bank cannot be created with.
#[derive(Debug, thiserror::Error)]
#[error("a bank needs 1, 3 or 5 different replica addresses, not [{}]", .0.join(", "))]
pub struct BadSeats(Vec<Address>);

/// A Raft id. It names one process and those that resume it, and is never used again.
pub type Id = u64;

/// Ids below this fill seats that are vacant, as in a bank that has never run. No process draws one.
pub const FIRST_REAL_ID: Id = 1 << 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub id: Id,
    pub address: Address,
    pub domain: String,
    /// The machine that its folder is on, which an operator must know most of all while it is silent.
    #[serde(default)]
    pub host: String,
}

/// The default is what a blank replica knows: nobody.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Drawn when the bank was created, so that the logs of two creations are never mixed.
    pub lineage: u64,
    /// The term of the last roll call that was won, or 0 if none was since it was created or restored.
    pub roll_call: Term,
    pub voters: Vec<Replica>,
    /// During joint consensus, the voters from before the change. Otherwise empty.
    pub outgoing: Vec<Replica>,
    pub learners: Vec<Replica>,
    /// What tells two restores under one name apart. Each folder draws an emblem as it is restored, and the first
    /// roll call gathers those of all who answer. A bank that was never restored has none.
    #[serde(default)]
    pub emblems: BTreeSet<u64>,
    /// Which seat each of these had handed over, to a holder that was not yet known to have taken it. A leader that
    /// starts from a snapshot has not seen those changes, and would otherwise release them as if they were spares.
    /// It goes by address, since a replica has another id after a power loss.
    #[serde(default)]
    pub handed_over: BTreeMap<Address, usize>,
}

impl Configuration {
    pub fn founding(lineage: u64, addresses: &[Address]) -> Result<Configuration, BadSeats> {
        let distinct: BTreeSet<_> = addresses.iter().collect();
        if distinct.len() != addresses.len() || ![1, 3, 5].contains(&addresses.len()) {
            return Err(BadSeats(addresses.to_vec()));
        }
        let seat = |(address, id): (&Address, Id)| Replica {
            id,
            address: address.clone(),
            domain: String::new(),
            host: String::new(),
        };
        let voters = addresses.iter().zip(1..).map(seat).collect();
        Ok(Configuration { lineage, voters, ..Configuration::default() })
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// During joint consensus, what is left if the change is taken back.
    pub fn before_the_change(&self) -> Option<Configuration> {
        self.is_joint().then(|| Configuration {
            voters: self.outgoing.clone(),
            outgoing: Vec::new(),
            learners: Vec::new(),
            ..self.clone()
        })
    }

    /// Everyone whose vote counts. During joint consensus, some appear twice.
    pub fn all_voters(&self) -> impl Iterator<Item = &Replica> {
        self.voters.iter().chain(&self.outgoing)
    }

    /// The seats that are not vacant.
    pub fn held(&self) -> impl Iterator<Item = &Replica> {
        self.all_voters().filter(|replica| replica.id >= FIRST_REAL_ID)
    }

    /// Whether the seats are where they are in `other`, whoever holds them.
    pub fn has_same_addresses(&self, other: &Configuration) -> bool {
        self.voters.iter().map(|it| &it.address).eq(other.voters.iter().map(|it| &it.address))
    }

    pub fn is_voter(&self, id: Id) -> bool {
        self.all_voters().any(|replica| replica.id == id)
    }

    /// Whether those who pass the test are a majority, on both sides of a joint consensus.
    pub fn has_quorum(&self, test: impl Fn(&Replica) -> bool) -> bool {
        let majority = |side: &[Replica]| 2 * side.iter().filter(|r| test(r)).count() > side.len();
        majority(&self.voters) && (!self.is_joint() || majority(&self.outgoing))
    }

    /// Whether Raft can be configured so. Anything read from outside is checked first.
    pub fn is_valid(&self) -> bool {
        let everyone = || self.all_voters().chain(&self.learners);
        !self.voters.is_empty()
            && everyone().count() <= 32
            && everyone().all(|replica| replica.id != 0)
            && self.learners.iter().all(|learner| !self.is_voter(learner.id))
    }
}
