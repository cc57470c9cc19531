//! What a replica with an empty log needs in order to answer for a seat.
//!
//! Its folder may have been released and wiped after the seats moved, which is no fault. Beside one old
//! disk it could then bring back seats that are no more. So it needs a reason, which is its [`Past`].

use allback_protocol::link::Address;

use super::Consensus;
use crate::wire::Presence;
use crate::{Past, Write};

impl Consensus {
    /// Keeps the past on disk true.
    pub(super) fn review_past(&mut self) {
        let past = match (self.past, self.peers.leader()) {
            _ if self.node.raft.raft_log.persisted > 0 => None,
            (None, None) if self.peers.present().any(|it| it.excuses.contains(&self.id())) => {
                self.first_start.is_saving_excuse = true;
                Some(Past::Excused)
            }
            (Some(Past::Outdated { .. }), _) | (_, None) => self.past,
            // A spare may stay blank for ever, and its disk counts as bad no longer.
            (Some(_), Some(it)) if it.seats.contains(&self.config.address) => self.past,
            (_, Some(_)) => None,
        };
        if std::mem::replace(&mut self.past, past) != past {
            self.disk.write(Write::Past(past));
        }
    }

    /// The replica at `address`, if it can speak for what the seat there has saved.
    pub(super) fn answers_for(&self, address: &Address) -> Option<&Presence> {
        let there = self.peers.at(address).filter(|it| !self.peers.is_apart(it));
        there.filter(|it| !it.blank || self.is_excused(it))
    }

    /// Whether a blank replica is known not to have forgotten, without a fault, that the seats have moved.
    fn is_excused(&self, blank: &Presence) -> bool {
        let has_reason = match blank.past {
            Some(Past::Damaged | Past::Excused) => true,
            // That log ended no later than ours began, so it would have answered too.
            Some(Past::Outdated { last_index }) => {
                (1..=self.last().start_of_era()).contains(&last_index)
            }
            None => false,
        };
        // A leader has seen it while the seat was still there.
        let is_learner =
            self.configuration.learners.iter().any(|learner| learner.id == blank.name.id);
        // One with a past of its own has no room to save its excuse.
        has_reason || is_learner || blank.past.is_some() && self.first_start.excuses(blank)
    }
}

impl Presence {
    /// Whether it has had entries that only another release can use.
    pub(super) fn is_outdated(&self) -> bool {
        matches!(self.past, Some(Past::Outdated { last_index: 1.. }))
    }
}
