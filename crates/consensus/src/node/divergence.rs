//! Noticing that committed entries are gone, and stopping for good.

use allback_protocol::link::Address;

use super::Consensus;
use crate::wire::Presence;
use crate::{Barrier, Diverged, Position};

impl Consensus {
    /// A leader has every entry that was committed up to its term. If a replica knows of one that
    /// it lacks, more disks went bad than the bank can bear.
    pub(super) fn check_nothing_is_lost(&mut self) {
        let is_lost = |at: Position| match at.era() == self.last().era() + 1 {
            true => !self.has_barrier(),
            false => at.index > self.last().index || self.contradicts(at),
        };
        let is_witness = |peer: &&Presence| peer.term <= self.term() && is_lost(peer.committed);
        let witness = self.peers.present().find(is_witness).filter(|_| self.is_leader());
        if let Some(witness) = witness {
            self.halt(witness.name.address.clone(), witness.committed.index);
        }
    }

    fn has_barrier(&self) -> bool {
        self.has_ended
            || self.node.store().after(self.applied.index).any(|it| it.data == Barrier::ENTRY)
    }

    pub(super) fn contradicts_commit(&self, at: Position) -> bool {
        at.index <= self.node.raft.raft_log.committed && self.contradicts(at)
    }

    /// Whether our log has another entry in that place.
    fn contradicts(&self, at: Position) -> bool {
        self.node.raft.raft_log.term(at.index).is_ok_and(|term| term != 0 && term != at.term)
    }

    pub(super) fn halt(&mut self, witness: Address, index: u64) {
        self.diverged = Some(Diverged { witness, index });
        self.step_down();
        self.announce_role();
    }
}
