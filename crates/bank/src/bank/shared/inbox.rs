//! The steps that a graph has yet to take, or a bank to send on their way.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::ScopeId;
use serde::{Deserialize, Serialize};

use super::step::Step;

/// One queue for all steps would now and then be copied whole in one entry, as it grew.
const MOST_IN_A_LOT: usize = 1024;
/// About what a step takes beside its payload.
/// The state has sums of this, so another number needs a [migration](crate::portable).
const STEP_BYTES: usize = 136;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct StepQueue {
    /// In the order of their turns.
    lots: VecDeque<VecDeque<Step>>,
    /// Those that came before the `Lift` of their scope, which may take another way.
    early: BTreeMap<ScopeId, VecDeque<Step>>,
    bytes: usize,
}

pub(super) fn size(step: &Step) -> usize {
    STEP_BYTES + step.bytes()
}

impl StepQueue {
    pub fn push(&mut self, step: Step) {
        self.bytes += size(&step);
        match self.lots.back_mut().filter(|last| last.len() < MOST_IN_A_LOT) {
            Some(last) => last.push_back(step),
            None => self.lots.push_back([step].into()),
        }
    }

    pub fn pop(&mut self) -> Option<Step> {
        let step = self.lots.front_mut()?.pop_front().expect("no lot is empty");
        self.lots.pop_front_if(|lot| lot.is_empty());
        self.bytes -= size(&step);
        Some(step)
    }

    /// Keeps a step until its scope is [released](StepQueue::release).
    pub fn set_aside(&mut self, scope: ScopeId, step: Step) {
        self.bytes += size(&step);
        self.early.entry(scope).or_default().push_back(step);
    }

    pub fn release(&mut self, scope: ScopeId) {
        if let Some(steps) = self.early.remove(&scope) {
            self.lots.push_front(steps);
        }
    }

    /// Like [`StepQueue::pop`], but gives those that are set aside too.
    pub fn pop_any(&mut self) -> Option<Step> {
        if let Some(&scope) = self.early.keys().next() {
            self.release(scope);
        }
        self.pop()
    }

    pub fn has_due(&self) -> bool {
        !self.lots.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.lots.iter().chain(self.early.values()).flatten()
    }
}

#[test]
fn steps_keep_their_order_and_no_push_copies_many() {
    use allback_credit::Ledger;
    use allback_protocol::BankId;

    let (mut ledger, mut queue) = (Ledger::new(BankId::FIRST, 64), StepQueue::default());
    let scopes = (0..10_000).map(|serial| ScopeId::new(BankId::FIRST, serial));
    scopes.clone().for_each(|scope| queue.push(Step::Orphan { scope, job: ledger.open() }));
    assert!(queue.lots.iter().all(|lot| lot.capacity() <= 2048));
    for expected in scopes {
        let step = queue.pop().unwrap();
        assert!(matches!(step, Step::Orphan { scope, .. } if scope == expected));
        step.discard(&mut ledger);
    }
}
