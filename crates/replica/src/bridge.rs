//! What the teller and consensus say to each other.

use allback_bank::{Role, Teller};
use allback_consensus::{Consensus, Output, Term, Ticket};
use allback_protocol::codec::Malformed;
use allback_protocol::link::{Address, Time};
use bytes::Bytes;

/// Joins a [`Teller`] to consensus. It does no I/O, so a simulator can use it too.
#[derive(Debug, Default)]
pub struct Bridge {
    /// The term in which the teller believes that it leads.
    term: Option<Term>,
}

impl Bridge {
    /// Has the teller do what consensus says, and returns its answer if there is one.
    pub fn tell(
        &mut self,
        teller: &mut Teller,
        output: Output,
        now: Time,
    ) -> Result<Option<Request>, Malformed> {
        match output {
            Output::Apply(entry) => teller.apply(&entry, now),
            Output::Restore(snapshot) => teller.restore(&snapshot)?,
            Output::Snapshot(ticket) => {
                return Ok(Some(Request::Snapshot(ticket, teller.snapshot().into())));
            }
            Output::Lead { term, roll_call, lineage } => {
                self.term = Some(term);
                teller.handle_role(Role::Leader { roll_call, lineage }, now);
            }
            Output::Follow(leader) => {
                self.term = None;
                teller.handle_role(Role::Follower { leader }, now);
            }
            Output::Need(need) => teller.handle_need(need),
            Output::Replicas(replicas) => teller.handle_replicas(replicas),
        }
        Ok(None)
    }

    /// The teller's next request.
    pub fn poll(&self, teller: &mut Teller, now: Time) -> Option<Request> {
        let term = self.term?;
        let proposal = teller.poll_proposal(now).map(|entry| Request::Propose(term, entry));
        proposal.or_else(|| Some(Request::HandOver(term, teller.poll_successor()?)))
    }
}

/// What the state machine asks of consensus.
#[derive(Debug)]
pub enum Request {
    /// Add an entry to the log, if this replica still leads in that term.
    Propose(Term, Bytes),
    /// Have the replica at this address lead instead, if this one still leads in that term.
    HandOver(Term, Address),
    /// Here is the snapshot that was asked for.
    Snapshot(Ticket, Bytes),
    /// That snapshot could not be taken.
    NoSnapshot(Ticket),
}

impl Request {
    /// Hands the request to consensus.
    pub fn give_to(self, consensus: &mut Consensus) {
        match self {
            Request::Propose(term, entry) => consensus.propose(term, entry),
            Request::HandOver(term, address) => consensus.hand_over(term, &address),
            Request::Snapshot(ticket, state) => consensus.handle_snapshot(ticket, state),
            Request::NoSnapshot(ticket) => consensus.handle_no_snapshot(ticket),
        }
    }
}
