//! How a leader makes way for a chosen follower.
//!
//! It takes no more entries until the follower has them all, then steps down and tells the voters
//! who is to stand first. What follows is an ordinary election, so no safety rests on any of this.

use std::time::Duration;

use allback_protocol::link::Time;
use bytes::Bytes;

use super::{Consensus, RaftRole};
use crate::Term;
use crate::configuration::Id;
use crate::wire::{Message, Presence};

/// The longest that the log stands still for the successor. One that needs more would lead badly.
const MAX_PAUSE: Duration = Duration::from_millis(200);

/// A hand-over that waits for the successor's log.
pub struct HandOver {
    successor: Id,
    term: Term,
    pub give_up_at: Time,
    /// What was proposed meanwhile. It is appended after all if the hand-over is given up.
    pub held: Vec<Bytes>,
}

impl Consensus {
    /// Tries to have the voter at `address` lead instead, if this replica still leads in `term`.
    pub fn hand_over(&mut self, term: Term, address: &str) {
        let mut others = self.configuration.voters.iter().filter(|voter| voter.id != self.id());
        if let Some(successor) = others.find(|voter| voter.address == address)
            && self.role == RaftRole::Leader(term)
            && self.hand_over.is_none()
            && (self.is_behind || self.peers.at(address).is_none_or(|it| !it.has_notice))
        {
            let give_up_at = self.clock.now + MAX_PAUSE;
            let (successor, held) = (successor.id, Vec::new());
            self.hand_over = Some(HandOver { successor, term, give_up_at, held });
            self.is_dirty = true;
        }
    }

    /// Hands over to a follower that is fit and has the log, if there is one. One that stays comes first.
    pub(super) fn hand_over_to_any(&mut self) {
        let is_ready = |it: &&Presence| {
            it.is_fit()
                && self.configuration.is_voter(it.name.id)
                && self.has_log(&(*it).into(), self.committed().index)
        };
        let successor = self.peers.present().filter(is_ready).min_by_key(|it| it.has_notice);
        if let Some(successor) = successor.map(|it| it.name.address.clone()) {
            self.hand_over(self.term(), &successor);
        }
    }

    /// Completes or gives up a hand-over, if it is time.
    pub(super) fn tend_hand_over(&mut self) {
        let Some(hand_over) = self.hand_over.take() else { return };
        let HandOver { successor, term, .. } = hand_over;
        if !self.is_leader() || term != self.term() {
            return;
        }
        let (raft, last) = (&self.node.raft, self.last().index);
        let has_all = raft.prs().get(successor).is_some_and(|progress| progress.matched == last);
        if has_all && self.applied.index == last && !self.configuration.is_joint() {
            tracing::info!(term, "handing the lead over");
            self.tell_of_resignation(term, successor);
            self.make_way(successor);
        } else if self.clock.now >= hand_over.give_up_at {
            tracing::info!(term, "keeping the lead, since its successor is behind");
            hand_over.held.into_iter().for_each(|entry| self.propose(term, entry));
        } else {
            self.hand_over = Some(hand_over);
        }
    }

    /// The leader of `term` has stepped down, and wants `successor` to stand first.
    pub(super) fn handle_resignation(&mut self, term: Term, successor: Id) {
        if term == self.term() && !self.is_leader() && self.election.resigned != term {
            // Otherwise its plea for votes might come first, and be refused for the old leader's sake.
            if successor == self.id() {
                self.tell_of_resignation(term, successor);
            }
            self.make_way(successor);
        }
    }

    pub(super) fn tell_of_resignation(&mut self, term: Term, successor: Id) {
        for voter in &self.configuration.voters {
            self.peers.send(voter.id, Message::Resigned { term, successor });
        }
    }
}
