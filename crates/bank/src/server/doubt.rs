//! After a roll call, a bank trades no credit until every other bank has vouched for it.
//!
//! A roll call takes the best log on the disks, and cannot know that they were not all rolled back. If
//! they were, the bank holds tasks that it has given away already, and only the bank that took them can
//! tell. Any other would take the same credit twice, and close an account early.
//!
//! The roll call and the end of the doubt are both in the log, so each leader knows if it must doubt.

use std::collections::BTreeSet;

use allback_protocol::BankId;
use allback_protocol::link::Time;

use super::ServerState;
use super::leader::Leader;
use crate::Bank;
use crate::command::Command;

impl Leader {
    /// The banks that have yet to vouch for this one.
    pub fn missing_witnesses(&self, bank: &Bank) -> Vec<BankId> {
        let vouches =
            |id| id == bank.id || self.peers.get(&id).is_some_and(|peer| peer.vouches(bank));
        // The first bank must be among them, since it alone knows of every bank.
        let banks: BTreeSet<_> = bank.directory.ids().chain([BankId::FIRST]).collect();
        banks.into_iter().filter(|&id| self.doubts() && !vouches(id)).collect()
    }

    pub fn resolve_doubt(&mut self, state: &mut ServerState, now: Time) {
        let Some(roll_call) = self.doubted_roll_call else { return };
        if self.missing_witnesses(&state.bank).is_empty() {
            self.doubted_roll_call = None;
            self.proposals.push(&Command::Vouched { roll_call });
            self.peers.values().for_each(|peer| peer.invite_batches(&mut state.links));
            self.update_peers(state, now);
        }
    }
}
