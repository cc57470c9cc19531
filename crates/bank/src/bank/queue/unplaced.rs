//! The children of a job's very wide tasks, which are placed a part at a time.
//!
//! They come out in the order of their spawning, since a scope's members are the children that follow it.

use std::collections::VecDeque;

use allback_credit::{Ledger, Share};
use serde::{Deserialize, Serialize};

use crate::bank::accounts::opening::Opening;
use crate::bank::tasks::child_batch::ChildBatch;
use crate::bank::tasks::job_part::JobParts;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Unplaced {
    child_batches: VecDeque<ChildBatch>,
    /// The scopes whose members are among those. There are none once the last child batch has been
    /// placed.
    opening: Opening,
    bytes: usize,
}

impl Unplaced {
    pub fn is_empty(&self) -> bool {
        self.child_batches.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn push(&mut self, children: ChildBatch) {
        self.bytes += children.bytes();
        self.child_batches.push_back(children);
    }

    /// The next children, and the scopes to enclose them in. Hand those to [`Unplaced::resume`] afterwards.
    pub(crate) fn pop(&mut self) -> Option<(ChildBatch, Opening)> {
        let children = self.child_batches.pop_front()?;
        self.bytes -= children.bytes();
        Some((children, std::mem::take(&mut self.opening)))
    }

    /// Takes the scopes that are still short of members.
    pub(crate) fn resume(&mut self, opening: Opening, ledger: &mut Ledger) {
        self.opening = opening;
        if self.child_batches.is_empty() {
            self.opening.end(ledger);
        }
    }

    pub(crate) fn child_batches(&self) -> impl Iterator<Item = &ChildBatch> {
        self.child_batches.iter()
    }

    /// The shares that are not in its child batches.
    pub(crate) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.opening.shares()
    }
}

impl JobParts {
    pub(crate) fn add_unplaced(&mut self, child_batches: impl IntoIterator<Item = ChildBatch>) {
        for children in child_batches {
            if let Some((job, _)) = children.memory_size() {
                self.change(job, |part| part.unplaced.push(children));
            }
        }
    }
}
