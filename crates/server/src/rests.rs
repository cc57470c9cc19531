//! Two banks that have nothing to say to each other **rest**: they ping seldom, or a cluster's pings would grow with the
//! square of its banks (journal/resting-banks.md).
//!
//! Nobody rests with the first bank. It tells the others which banks are overdue, and each then pings those for itself.
//! A bank that does not hear the first pings all. A rest only delays pings, and the time for which a bank is
//! [missed](super::peer::Peer::is_missed) still counts from its last answer, so no write-off depends on this.

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::dialer::{LONGEST_SILENCE, PING};
use allback_protocol::link::Time;
use allback_protocol::membership::Removal;
use allback_protocol::message::ToBank;

use super::TICK;
use super::peer::{AWAY, Peers};
use allback_bank::Bank;

/// A bank pings so many of those that it rests with in the time between two usual pings.
const PINGS_PER_ROUND: u32 = 4;
/// The other end must not give up the link.
const LONGEST_REST: Duration = LONGEST_SILENCE.saturating_sub(AWAY);
/// A bank is overdue when it has been silent for this long. The others then find it unreachable about when the first does.
const OVERDUE: Duration = PING.saturating_add(TICK.saturating_mul(2));

#[derive(Default)]
pub(crate) struct Rests {
    /// The time between two pings in a rest. It is the same at every bank.
    length: Duration,
    /// As the first bank has said.
    overdue: Vec<BankId>,
}

impl Rests {
    /// How long a rest of these two banks may last.
    pub fn between(&self, one: BankId, other: BankId) -> Duration {
        if [one, other].contains(&BankId::FIRST) { Duration::ZERO } else { self.length }
    }

    pub fn handle_overdue(&mut self, banks: Vec<BankId>) {
        self.overdue = banks;
    }

    /// Once a tick.
    pub fn tend(&mut self, peers: &mut Peers, bank: &Bank, now: Time) {
        let length = (PING * peers.len() as u32 / PINGS_PER_ROUND).min(LONGEST_REST);
        // A removal needs every bank to reach every other, and must learn at once if one does not.
        let is_removing = [Removal::Draining, Removal::HandingOver, Removal::Recounting]
            .into_iter()
            .any(|stage| bank.directory().membership().at(stage).next().is_some());
        self.length = if length > PING && !is_removing { length } else { Duration::ZERO };
        if bank.id() == BankId::FIRST {
            return self.tell_overdue(peers, now);
        }
        if !peers.get(&BankId::FIRST).is_some_and(|first| first.is_heard(now)) {
            return;
        }
        for (&id, peer) in peers.iter_mut() {
            // One that has just dialed may be a new leader, and the link from here may still go to the old one.
            if !self.overdue.contains(&id) && now >= peer.dialed_at + AWAY {
                peer.dialer.put_off_ping(now + 2 * TICK, self.between(bank.id(), id), now);
            }
        }
    }

    fn tell_overdue(&self, peers: &mut Peers, now: Time) {
        let is_overdue = |heard_at: Option<Time>| {
            !self.length.is_zero() && heard_at.is_none_or(|at| now >= at + OVERDUE)
        };
        let overdue = peers.iter().filter(|(_, peer)| is_overdue(peer.dialer.heard_at()));
        let overdue = Vec::from_iter(overdue.map(|(&id, _)| id));
        for peer in peers.values_mut().filter(|peer| peer.told_overdue != overdue) {
            peer.dialer.send(&ToBank::Overdue(overdue.clone()), now);
            peer.told_overdue.clone_from(&overdue);
        }
    }
}
