//! Finds out for starting workers who is revoked, so that they need call no bank but their own.
//!
//! This bank may have been cut off since before a revocation, so it [canvasses](super::canvass) the others.

use allback_protocol::BankId;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::membership::Membership;
use allback_protocol::message::{Answer, FromBank, Query, ToBank};

use super::ServerState;
use super::canvass::Canvass;
use super::peer::Peers;
use crate::Bank;

/// More than this cannot be a fleet.
const MAX_HELD: usize = 50_000;

#[derive(Default)]
pub(super) struct Clearances {
    queries: Canvass<(LinkId, u64)>,
    /// The latest that any bank has answered. It may not have been through this bank's log yet.
    heard: Membership,
}

/// The first bank need ask nobody.
pub(super) fn of_first(bank: &Bank) -> Answer {
    Answer::Clearance { revoked: Vec::from_iter(bank.revoked().clone()), stays: true }
}

impl Clearances {
    /// Says whether it has taken the query over.
    pub fn hold(&mut self, link: LinkId, id: u64) -> bool {
        let has_room = self.queries.len() < MAX_HELD;
        if has_room {
            self.queries.hold((link, id));
        }
        has_room
    }

    pub fn handle_answer(
        &mut self,
        (bank, peers): (&Bank, &Peers),
        from: BankId,
        round: u64,
        membership: Membership,
    ) {
        // Another may know of a newer bank, which may be the one that has the revocation.
        let is_known =
            |&id: &BankId| bank.directory.get(id).is_some() || bank.removal(id).is_some();
        let knows = peers.get(&from).and_then(|it| it.knows.as_ref());
        if from == BankId::FIRST || knows.is_some_and(|it| it.iter().all(is_known)) {
            self.queries.handle_answer(from, round);
        }
        if membership.version > self.heard.version {
            self.heard = membership;
        }
    }

    /// Answers those whose round is complete, and asks for the others.
    pub fn tend(
        &mut self,
        ServerState { bank, links, .. }: &mut ServerState,
        peers: &mut Peers,
        now: Time,
    ) {
        self.queries.retain(|&(link, _)| links.is_open(link));
        let own = bank.directory.membership();
        let latest = if self.heard.version > own.version { &self.heard } else { own };
        for (link, id) in self.queries.finish(bank, peers, now) {
            // With nobody to ask, it may have been written off behind a cut.
            let stays = self.queries.has_answer() && !latest.removals.contains_key(&bank.id);
            let answer =
                Answer::Clearance { revoked: Vec::from_iter(latest.revoked.clone()), stays };
            links.send(link, &FromBank::Answer { id, answer });
        }
        self.queries.ask(|id| ToBank::Query { id, query: Query::Membership }, peers, now);
    }
}
