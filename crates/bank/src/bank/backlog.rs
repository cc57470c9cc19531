//! The children of very wide tasks, which are placed a part at a time.
//!
//! They come out in the order of their spawning, since a scope's members are the children that follow it.

use std::collections::VecDeque;

use allback_credit::{Ledger, Share};
use serde::{Deserialize, Serialize};

use super::brood::Brood;
use super::scopes::Opening;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Backlog {
    broods: VecDeque<Brood>,
    /// The scopes whose members are among those. There are none once the last brood has been placed.
    opening: Opening,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.broods.is_empty()
    }

    /// How many children wait.
    pub fn len(&self) -> usize {
        self.broods.iter().map(Brood::len).sum()
    }

    pub(super) fn extend(&mut self, broods: impl IntoIterator<Item = Brood>) {
        self.broods.extend(broods);
    }

    /// The next children, and the scopes to enclose them in. Hand those to [`Backlog::resume`] afterwards.
    pub(super) fn pop(&mut self) -> Option<(Brood, Opening)> {
        Some((self.broods.pop_front()?, std::mem::take(&mut self.opening)))
    }

    /// Takes the scopes that are still short of members.
    pub(super) fn resume(&mut self, opening: Opening, ledger: &mut Ledger) {
        self.opening = opening;
        if self.broods.is_empty() {
            self.opening.end(ledger);
        }
    }

    pub(super) fn broods(&self) -> impl Iterator<Item = &Brood> {
        self.broods.iter()
    }

    /// The shares that are not in its broods.
    pub(super) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.opening.shares()
    }
}
