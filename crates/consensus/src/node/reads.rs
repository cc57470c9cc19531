//! Lets a leader answer a read without a log entry: it asks a majority whether it still leads.
//!
//! If they are all still in its term, no later leader had been elected when it asked. Its state has all
//! entries of earlier terms, and in its own term only it has acknowledged anything. No clock is involved.

use std::collections::BTreeSet;

use super::{Consensus, RaftRole};
use crate::configuration::Id;
use crate::wire::Message;
use crate::{Output, Term};

#[derive(Default)]
pub struct Reads {
    /// An answer to an earlier round may have been given before the reader asked, and proves nothing.
    round: u64,
    /// While a round is open: its term, and who has answered.
    open: Option<(Term, BTreeSet<Id>)>,
}

impl Consensus {
    /// Finds out whether this replica still leads in `term`. If so, [`Output::Confirmed`] follows, and if not,
    /// [`Output::Follow`]. One call at a time may be without an answer.
    pub fn confirm_lead(&mut self, term: Term) {
        self.reads = Reads { round: self.reads.round + 1, open: Some((term, BTreeSet::new())) };
        count(self, self.id(), term, self.reads.round);
        ask(self);
    }
}

/// Asks those who have not answered. It is repeated at each tick, since messages may be lost.
pub fn ask(consensus: &mut Consensus) {
    let Consensus { reads, role, configuration, peers, .. } = consensus;
    reads.open.take_if(|(term, _)| *role != RaftRole::Leader(*term));
    let Some((term, answered)) = &reads.open else { return };
    for voter in configuration.all_voters().filter(|it| !answered.contains(&it.id)) {
        peers.send(voter.id, Message::Confirm { term: *term, round: reads.round });
    }
}

pub fn answer(consensus: &mut Consensus, leader: Id, term: Term, round: u64) {
    // Whoever has voted for a successor, or answered its roll call, is in a later term.
    if consensus.term() == term && consensus.node.raft.leader_id == leader {
        consensus.peers.send(leader, Message::Confirmed { term, round });
    }
}

pub fn count(consensus: &mut Consensus, from: Id, term: Term, round: u64) {
    let leads = consensus.is_leader() && consensus.term() == term;
    let Consensus { reads, configuration, outputs, .. } = consensus;
    let Some((asked_in, answered)) = &mut reads.open else { return };
    if leads && (*asked_in, reads.round) == (term, round) {
        answered.insert(from);
        if configuration.has_quorum(|voter| answered.contains(&voter.id)) {
            reads.open = None;
            outputs.push_back(Output::Confirmed);
        }
    }
}
