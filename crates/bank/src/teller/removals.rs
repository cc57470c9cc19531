//! The leader's part in the removal of a bank: who is told of it, and whom it stops talking to.

use allback_protocol::membership::{Membership, Removal};
use allback_protocol::message::FromBank;

use super::Desk;
use super::lead::Lead;
use crate::command::Command;

impl Lead {
    pub fn handle_membership(&mut self, desk: &Desk, membership: Membership) {
        if membership.version > desk.bank.directory.membership().version {
            self.proposals.push(&Command::Membership(membership));
        }
    }

    /// Hangs up on banks that are out. It cannot wait for a tick: their channels are gone, so the
    /// next word from one would look like proof that this bank has forgotten batches.
    pub fn drop_removed_peers(&mut self, desk: &mut Desk) {
        let is_out = |&bank: &_, _: &mut _| desk.bank.removal(bank).is_some_and(Removal::is_out);
        for (bank, peer) in self.peers.extract_if(.., is_out) {
            let incoming = peer.incoming.map(|incoming| incoming.link);
            peer.dialer.links().chain(incoming).for_each(|link| desk.links.close(link));
            self.librarian.handle_roster(bank, Vec::new());
            self.rosters.remove(&bank);
            self.feeds.remove(bank);
        }
    }

    /// While this bank is being retired, keeps telling its workers to go.
    pub fn move_workers(&self, desk: &mut Desk) {
        if desk.bank.removal(desk.bank.id).is_some() {
            let links = self.workers.values().filter_map(|attendance| attendance.link());
            links.for_each(|link| _ = desk.links.send(link, &FromBank::Move));
        }
    }
}
