//! Passes on what workers say to each other about dealing out readers, where no datagram can.
//!
//! None of it is logged, and any of it may be lost: the dealer soon asks again.

use allback_protocol::fleet::{Addressee, Deal};
use allback_protocol::link::Time;
use allback_protocol::message::{FromBank, ToBank};

use super::ServerState;
use super::leader::Leader;

/// Sends `message` to a worker of this bank, or to the leader of the worker's own.
pub(crate) fn pass_on(
    leader: &mut Leader,
    state: &mut ServerState,
    to: Addressee,
    message: Deal,
    now: Time,
) {
    if let Some(peer) = leader.peers.get_mut(&to.bank()) {
        return peer.dialer.send(&ToBank::Deal(to, message), now);
    }
    let worker = match to {
        Addressee::Worker(worker) => Some(worker),
        Addressee::Key(_, key) => state.bank.identities().with_key(key),
    };
    if let Some(link) = worker.and_then(|worker| leader.workers.get(&worker)?.link()) {
        state.links.send(link, &FromBank::Deal(message));
    }
}
