//! The names of types in pools, at every bank.
//!
//! A task has only a hash of its type and pool, and may come to wait at any bank. Without the name, nobody there could
//! say for which pool it waits.

use std::collections::VecDeque;

use allback_protocol::message::Lane;
use allback_protocol::task::Kind;
use allback_protocol::{BankId, pool};
use serde::{Deserialize, Serialize};

use super::Bank;
use super::channel::Item;

/// So many names are kept, of at most so many bytes.
const MAX_NAMES: usize = 256;
pub(super) const MAX_NAME_BYTES: usize = 256;

/// Names that no live worker need know, the latest last.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct TypeNames(VecDeque<(Kind, String)>);

impl TypeNames {
    /// Says whether the name is worth keeping, and was not known.
    pub fn remember(&mut self, kind: Kind, name: &str) -> bool {
        if pool::split(name).1 == pool::DEFAULT {
            return false;
        }
        let known = self.0.iter().position(|it| it.0 == kind).and_then(|at| self.0.remove(at));
        self.0.push_back((kind, name.into()));
        self.0.drain(..self.0.len().saturating_sub(MAX_NAMES));
        known.is_none()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Kind, &str)> {
        self.0.iter().map(|(kind, name)| (*kind, &**name))
    }
}

/// A worker here has spawned a type that it cannot run.
pub(super) fn publish(bank: &mut Bank, kind: Kind, name: String) {
    // Nothing may follow a retiring bank's last word.
    if name.len() <= MAX_NAME_BYTES
        && bank.identities.type_names.remember(kind, &name)
        && bank.removal(bank.id).is_none()
    {
        bank.broadcast(&Item::TypeName(kind, name));
    }
}

/// Tells a new bank what it has missed. The first bank has heard of all.
pub(super) fn introduce(bank: &mut Bank, to: BankId) {
    for (kind, name) in bank.identities.type_names.iter().filter(|_| bank.id == BankId::FIRST) {
        bank.channels.with(to).push(Lane::Credit, &Item::TypeName(kind, name.into()));
    }
}

/// The workers of `other` may be about to lose some of their types.
pub(super) fn outlast(bank: &mut Bank, other: BankId) {
    for (kind, name) in bank.directory.get(other).into_iter().flat_map(|it| it.types.iter()) {
        bank.identities.type_names.remember(kind, name);
    }
}
