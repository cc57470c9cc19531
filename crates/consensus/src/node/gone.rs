//! An operator's word that a replica's disk is gone for good.
//!
//! A roll call then leaves that seat out, and a leader gives it to a spare at once, or to an empty folder
//! at its address. The word is kept only in memory, and counts only in a roll call all
//! of whose members have it. Otherwise it could outlive its truth: the seat may be filled again, and
//! its new disk be the only one that has an entry which a member has since forgotten.

use allback_protocol::link::Address;

use super::Consensus;
use crate::Seat;

impl Consensus {
    /// Takes an operator's word that the disk of the replica at `address` is gone for good.
    pub fn declare_gone(&mut self, address: &Address) -> Seat {
        if self.leader_address().is_some() && self.peers.at(address).is_some() {
            return Seat::Filled;
        } else if self.peers.at(address).is_some_and(|there| !there.blank) {
            return Seat::Answers;
        }
        let has_seat = self.roll().all_voters().any(|seat| seat.address == *address);
        // Without a leader, this log may be too old to name the seat, and a roll call still needs its word.
        if has_seat || self.leader_address().is_none() {
            if self.gone.insert(address.clone()) {
                tracing::warn!("an operator has declared the disk at {address} gone");
            }
            (self.is_dirty, self.is_stirred) = (true, true);
        }
        match (self.leader_address(), has_seat) {
            (None, _) => Seat::NoLeader { need: self.need(), has_seat },
            (Some(_), true) => Seat::Vacant,
            (Some(_), false) => Seat::NoneThere,
        }
    }

    /// Forgets the word once a replica with data answers there, or a spare has its seat.
    pub(super) fn review_gone(&mut self) {
        if !self.gone.is_empty() {
            let (roll, has_leader) = (self.roll(), self.leader_address().is_some());
            self.gone.retain(|address| {
                self.peers.at(address).is_none_or(|there| there.blank)
                    && (!has_leader || roll.all_voters().any(|it| it.address == *address))
            });
        }
    }
}
