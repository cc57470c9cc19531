//! The scopes that a load has opened, by the names that they had.

use allback_credit::Share;
use allback_protocol::ScopeId;
use allback_protocol::limits::MAX_RESULTS_BYTES;
use allback_protocol::suspension::records;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::forest::Forest;
use super::maker::Maker;
use super::{Fault, require};
use crate::Bank;
use crate::bank::continuations::SCOPE_UNITS;
use crate::bank::deferred::Budget;
use crate::bank::results::bytes_in_scope;
use crate::bank::scopes::Scope;
use crate::bank::task_report::Ending;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ScopeLoad {
    /// Where each is in `held` and `nesting`.
    numbers: FxHashMap<ScopeId, u32>,
    /// Without these shares, a scope would close once the members that had come so far had finished.
    held: Vec<(Share, Lacks)>,
    nesting: Forest,
    /// How many lack anything.
    lacking: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Lacks {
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

    pub fn add(
        &mut self,
        bank: &mut Bank,
        maker: &mut Maker,
        record: records::Scope,
    ) -> Result<(), Fault> {
        let records::Scope { id, continuation, is_part, marks, results, ending, is_cancelled } =
            record;
        maker.check_waiting_task(&continuation)?;
        maker.check_outputs(&results)?;
        require(bytes_in_scope(&results) <= MAX_RESULTS_BYTES, "a scope has too many results")?;
        // It never runs, so nothing would give back any other share of it.
        let holds_only_job = continuation.tables.is_empty() && continuation.scope.is_none();
        require(!is_part || holds_only_job, "a part of a goal has a continuation")?;
        // Only a job that is ending has such a part. Its goal would never hear that it has closed.
        require(
            !is_part || ending != Some(records::Ending::Abandoned),
            "a part of a goal is abandoned",
        )?;
        let own = self.open(bank, id);
        require(self.held[own as usize].1 == Lacks::Record, "a scope is there twice")?;
        let outer = continuation.scope.map(|outer| self.open(bank, outer));
        require(outer.is_none_or(|it| self.nesting.nest(own, it)), "a scope is inside itself")?;

        self.held[own as usize].1 = if is_part { Lacks::Node } else { Lacks::Nothing };
        self.lacking -= usize::from(!is_part);
        let outer = outer.map(|outer| self.share(bank, outer));
        let ending = ending.map(|ending| match ending {
            records::Ending::Cancelled => Ending::Cancelled,
            records::Ending::Abandoned => Ending::Abandoned,
        });
        let scope = Scope::before(maker.task(bank, continuation, outer), marks);
        let scope = scope.resumed(maker.results(bank, results), ending, is_part);
        bank.keep_scope(self.id(own), scope);
        if is_cancelled {
            bank.cancel(self.id(own));
        }
        Ok(())
    }

    /// A share for a member of the scope that had this name.
    pub fn share_for_member(&self, bank: &mut Bank, name: ScopeId) -> Result<Share, Fault> {
        Ok(self.share(bank, self.number(name)?))
    }

    /// Gives the id of a part that is about to get its node.
    pub fn claim_part(&mut self, name: ScopeId) -> Result<ScopeId, Fault> {
        let number = self.number(name)?;
        let (_, lacks) = &mut self.held[number as usize];
        require(*lacks == Lacks::Node, "a scope's results go to two places")?;
        (*lacks, self.lacking) = (Lacks::Nothing, self.lacking - 1);
        Ok(self.id(number))
    }

    pub fn release(&mut self, bank: &mut Bank, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some((share, _)) = self.held.pop()
        {
            budget.spend(SCOPE_UNITS, 0);
            // Only now are all the scopes around it sure to be there.
            bank.find_shortcut(share.account());
            bank.ledger.give_back(share);
        }
    }

    fn open(&mut self, bank: &mut Bank, name: ScopeId) -> u32 {
        *self.numbers.entry(name).or_insert_with(|| {
            self.held.push((bank.ledger.open(), Lacks::Record));
            self.lacking += 1;
            self.nesting.add()
        })
    }

    fn number(&self, name: ScopeId) -> Result<u32, Fault> {
        self.numbers.get(&name).copied().ok_or(Fault::Unsound("a scope is missing"))
    }

    fn id(&self, number: u32) -> ScopeId {
        self.held[number as usize].0.account()
    }

    fn share(&self, bank: &mut Bank, number: u32) -> Share {
        bank.ledger.issue(self.id(number)).expect("the load keeps the scope open")
    }
}
