//! What a replica with an empty log may do: answer for a seat, and help to found a bank.
//!
//! Its folder may have been released and wiped after the seats moved, which is no fault. Beside one old
//! disk it could then bring back seats that are no more. So it needs a reason, which is its [`Past`].

use allback_protocol::link::Address;
use raft::INVALID_ID;

use super::Consensus;
use crate::configuration::Configuration;
use crate::wire::Presence;
use crate::{Entry, Past, Write};

impl Consensus {
    /// Says that this replica's folder is a copy, so that its bank may have run since, however new it looks.
    pub fn note_copy(&mut self) {
        (self.offers_founding, self.is_dirty, self.is_stirred) = (false, true, true);
        self.advance();
    }

    /// Keeps the past on disk true.
    pub(super) fn review_past(&mut self) {
        let past = match (self.past, self.peers.leader()) {
            _ if self.node.raft.raft_log.persisted > 0 => None,
            (Some(Past::Outdated { .. }), _) | (_, None) => self.past,
            // A spare may stay blank for ever, and its disk counts as bad no longer.
            (Some(Past::Damaged), Some(it)) if it.seats.contains(&self.config.address) => self.past,
            (_, Some(leader)) => leader.name.lineage.map(|lineage| Past::SawLeader { lineage }),
        };
        if std::mem::replace(&mut self.past, past) != past {
            self.disk.write(Write::Past(past));
        }
    }

    /// The replica at `address`, if it can speak for what the seat there has saved.
    pub(super) fn answers_for(&self, address: &Address) -> Option<&Presence> {
        self.peers.at(address).filter(|it| !it.blank || self.is_excused(it))
    }

    /// Whether a blank replica is known not to have forgotten, without a fault, that the seats have moved.
    fn is_excused(&self, blank: &Presence) -> bool {
        let Configuration { roll_call, voters, learners, .. } = &self.configuration;
        let has_reason = match blank.past {
            Some(Past::Damaged) => true,
            // That log ended no later than ours began, so it would have answered too.
            Some(Past::Outdated { last_index }) => {
                (1..=self.last().start_of_era()).contains(&last_index)
            }
            Some(Past::SawLeader { .. }) | None => false,
        };
        // A leader has seen it while the seat was still there.
        let is_learner = learners.iter().any(|learner| learner.id == blank.name.id);
        // A bank that has had no leader since it was restored has released no folder.
        let has_never_run =
            *roll_call == 0 && !voters.is_empty() && !blank.has_seen_leader_of(&self.configuration);
        has_reason || is_learner || has_never_run
    }

    /// The seats of a new bank that has one for this blank replica, as another replica gives them.
    pub(super) fn offered_founding(&self) -> Option<&Configuration> {
        let has_our_seat = |configuration: &&Configuration| {
            configuration.is_valid()
                && configuration.all_voters().any(|seat| seat.address == self.config.address)
        };
        let offers = self.peers.present().filter_map(|p| p.founding.as_ref());
        offers.filter(|_| self.last().index == 0 && self.term() <= 1).find(has_our_seat)
    }

    /// A bank is created on one replica. The others copy its first entry once every seat shows that it
    /// knows of no election, since the offer may come from an old disk.
    pub(super) fn copy_founding(&mut self) {
        let offered = self.offered_founding().filter(|offer| {
            let is_new = |it: &Presence| it.term <= 1 && !it.has_seen_leader_of(offer);
            offer.all_voters().all(|seat| self.peers.at(&seat.address).is_some_and(is_new))
        });
        if let Some(entry) = offered.map(Entry::founding) {
            self.node.raft.become_follower(1, INVALID_ID);
            self.node.raft.raft_log.append(&[entry.into()]);
            self.node.raft.raft_log.commit_to(1);
            self.drain_raft();
        }
    }
}

impl Presence {
    /// Whether it has had entries that only another release can use.
    pub(super) fn is_outdated(&self) -> bool {
        matches!(self.past, Some(Past::Outdated { last_index: 1.. }))
    }

    fn has_seen_leader_of(&self, configuration: &Configuration) -> bool {
        self.past == Some(Past::SawLeader { lineage: configuration.lineage })
    }
}
