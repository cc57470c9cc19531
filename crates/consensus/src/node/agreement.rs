//! Finds out up to which entry a majority of the replicas have the leader's state.
//!
//! The leader says at once what is committed, so that its followers apply an entry while it does. Each
//! answers with its checksum. That takes one round trip and no sync.

use std::collections::{BTreeMap, VecDeque};

use raft::INVALID_ID;

use super::{Consensus, RaftRole};
use crate::configuration::{Configuration, Id};
use crate::wire::Message;
use crate::{Checksum, Output, Position};

#[derive(Default)]
pub struct Agreement {
    /// This replica's checksums, the oldest first. Only a leader keeps more than the last.
    own: VecDeque<Checksum>,
    witnesses: BTreeMap<Id, Witness>,
    /// The last [`Output::Agreed`] of this term.
    agreed: u64,
    /// What this replica has last said to be committed, or been told so.
    committed: Position,
    /// Which leader was last sent which checksum.
    reported: Option<(Id, Checksum)>,
}

/// What a leader knows of one follower's state.
#[derive(Default)]
struct Witness {
    /// After so many entries it was the leader's.
    agrees_up_to: u64,
    /// Its checksums for entries that the leader has yet to apply.
    ahead: Vec<Checksum>,
}

impl Agreement {
    /// A report may have been lost, so the last is to be sent again.
    pub fn tick(&mut self) {
        self.reported = None;
    }

    pub fn take_office(&mut self) {
        self.agreed = 0;
    }

    pub fn hear_of_commit(&mut self, committed: Position) {
        self.committed = committed;
    }

    pub fn hear_from(&mut self, follower: Id, checksum: Checksum) {
        let ahead = &mut self.witnesses.entry(follower).or_default().ahead;
        if ahead.last() != Some(&checksum) {
            ahead.push(checksum);
        }
    }

    /// Up to where a majority agrees with the `leader`, if that is further than before.
    fn advance(&mut self, leader: Id, configuration: &Configuration) -> Option<u64> {
        self.witnesses.retain(|&id, _| configuration.is_voter(id));
        let applied = self.own.back().map_or(0, |it| it.entries);
        for witness in self.witnesses.values_mut() {
            for theirs in witness.ahead.extract_if(.., |it| it.entries <= applied) {
                let found = self.own.binary_search_by_key(&theirs.entries, |it| it.entries);
                if found.is_ok_and(|at| self.own[at] == theirs) {
                    witness.agrees_up_to = witness.agrees_up_to.max(theirs.entries);
                }
            }
        }
        let reach = |id| match self.witnesses.get(&id) {
            _ if id == leader => u64::MAX,
            witness => witness.map_or(0, |it| it.agrees_up_to),
        };
        let has_majority = |&entries: &u64| configuration.has_quorum(|it| reach(it.id) >= entries);
        let reaches = configuration.all_voters().map(|voter| reach(voter.id));
        self.agreed = reaches.filter(|&it| it > self.agreed).filter(has_majority).max()?;
        Some(self.agreed)
    }

    fn forget_up_to(&mut self, entries: u64) {
        while self.own.len() > 1 && self.own.pop_front_if(|it| it.entries <= entries).is_some() {}
    }
}

impl Consensus {
    /// Takes the state machine's checksums: one for each entry that it has applied, or snapshot restored.
    pub fn handle_applied(&mut self, checksums: impl IntoIterator<Item = Checksum>) {
        self.agreement.own.extend(checksums);
        self.is_dirty = true;
    }

    /// Word of a commit travels apart from the entries, and may come before them. So this is tried again.
    pub(super) fn follow_commit(&mut self) {
        let Position { term, index } = self.agreement.committed;
        if term == self.term() && self.node.raft.leader_id != INVALID_ID {
            self.node.raft.raft_log.maybe_commit(index, term);
        }
    }

    pub(super) fn tend_agreement(&mut self) {
        let (me, leader, committed) = (self.id(), self.node.raft.leader_id, self.committed());
        let agreement = &mut self.agreement;
        if let RaftRole::Leader(_) = self.role {
            if std::mem::replace(&mut agreement.committed, committed) != committed {
                for voter in self.configuration.held().filter(|voter| voter.id != me) {
                    self.peers.send(voter.id, Message::Committed(committed));
                }
            }
            self.outputs.extend(agreement.advance(me, &self.configuration).map(Output::Agreed));
            agreement.forget_up_to(agreement.agreed);
        } else if leader != me {
            agreement.witnesses.clear();
            agreement.forget_up_to(u64::MAX);
            if let Some(&last) = agreement.own.back()
                && agreement.reported.replace((leader, last)) != Some((leader, last))
                && leader != INVALID_ID
            {
                self.peers.send(leader, Message::Applied(last));
            }
        }
    }
}
