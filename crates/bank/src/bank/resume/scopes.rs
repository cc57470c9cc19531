//! The scopes that a load has opened, by the names that they had.

use allback_credit::{Ledger, Share};
use allback_protocol::ScopeId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::forest::Forest;
use super::{Fault, require};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ScopeLoad {
    /// Where each is in `held` and `nesting`.
    pub(super) numbers: FxHashMap<ScopeId, u32>,
    /// Without these shares, a scope would close once the members that had come so far had finished.
    pub(super) held: Vec<(Share, Lacks)>,
    pub(super) nesting: Forest,
    /// How many lack anything.
    pub(super) lacking: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lacks {
    /// It has only been named, as the scope around another.
    Record,
    /// It is a part.
    Node,
    Nothing,
}

impl ScopeLoad {
    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn is_whole(&self) -> bool {
        self.lacking == 0
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.held.iter().map(|(share, _)| share)
    }

    /// A share for a member of the scope that had this name.
    pub fn share_for_member(&self, ledger: &mut Ledger, name: ScopeId) -> Result<Share, Fault> {
        Ok(self.share(ledger, self.number(name)?))
    }

    /// Gives the id of a part that is about to get its node.
    pub fn claim_part(&mut self, name: ScopeId) -> Result<ScopeId, Fault> {
        let number = self.number(name)?;
        let (_, lacks) = &mut self.held[number as usize];
        require(*lacks == Lacks::Node, "a scope's results go to two places")?;
        (*lacks, self.lacking) = (Lacks::Nothing, self.lacking - 1);
        Ok(self.id(number))
    }

    pub(super) fn open(&mut self, ledger: &mut Ledger, name: ScopeId) -> u32 {
        *self.numbers.entry(name).or_insert_with(|| {
            self.held.push((ledger.open(), Lacks::Record));
            self.lacking += 1;
            self.nesting.add()
        })
    }

    fn number(&self, name: ScopeId) -> Result<u32, Fault> {
        self.numbers.get(&name).copied().ok_or(Fault::Unsound("a scope is missing"))
    }

    pub(super) fn id(&self, number: u32) -> ScopeId {
        self.held[number as usize].0.account()
    }

    pub(super) fn share(&self, ledger: &mut Ledger, number: u32) -> Share {
        ledger.issue(self.id(number)).expect("the load keeps the scope open")
    }
}
