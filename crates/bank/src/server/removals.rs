//! The leader's part in the removal of a bank: who is told of it, and whom it stops talking to.

use allback_protocol::membership::{Membership, Removal};
use allback_protocol::message::FromBank;

use super::ServerState;
use super::leader::Leader;
use crate::command::Command;

impl Leader {
    pub fn handle_membership(&mut self, state: &ServerState, membership: Membership) {
        if membership.version > state.bank.directory.membership().version {
            self.proposals.push(&Command::Membership(membership));
        }
    }

    /// Hangs up on banks that are out. It cannot wait for a tick: their channels are gone, so the
    /// next word from one would look like proof that this bank has forgotten batches.
    pub fn drop_removed_peers(&mut self, state: &mut ServerState) {
        let is_out = |&bank: &_, _: &mut _| state.bank.removal(bank).is_some_and(Removal::is_out);
        for (bank, peer) in self.peers.extract_if(.., is_out) {
            let incoming = peer.incoming.map(|incoming| incoming.link);
            peer.dialer.links().chain(incoming).for_each(|link| state.links.close(link));
            self.placer.handle_disk_list(bank, Vec::new());
            self.disk_lists.remove(&bank);
            self.feeds.remove(bank);
        }
    }

    /// While this bank is being retired, keeps telling its workers to go.
    pub fn move_workers(&self, state: &mut ServerState) {
        if state.bank.removal(state.bank.id).is_some() {
            let links = self.workers.values().filter_map(|attendance| attendance.link());
            links.for_each(|link| _ = state.links.send(link, &FromBank::Move));
        }
    }
}
