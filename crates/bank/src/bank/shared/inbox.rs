//! The steps that a graph has yet to take.

use std::collections::{BTreeMap, VecDeque};

use allback_protocol::ScopeId;
use serde::{Deserialize, Serialize};

use super::step::Step;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct StepQueue {
    /// In the order of their turns.
    lots: VecDeque<VecDeque<Step>>,
    /// Those that came before the `Lift` of their scope, which may take another way.
    early: BTreeMap<ScopeId, VecDeque<Step>>,
    bytes: usize,
}

fn size(step: &Step) -> usize {
    size_of::<Step>() + step.bytes()
}

impl StepQueue {
    pub fn push(&mut self, step: Step) {
        self.bytes += size(&step);
        match self.lots.back_mut() {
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
        if let Some(lot) = self.early.remove(&scope) {
            self.lots.push_front(lot);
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
