//! How the old seats give up a change whose new seats have lost their majority.
//!
//! The new seats act alone only once the entry that *ends* the change is committed, which takes a majority of the
//! old ones too. So a candidate may stand before the old seats alone if their votes prove that this never happened:
//!
//! - Its log has no such entry. One of any majority would have a committed one, and refuse its vote.
//! - Or it has made that entry itself, and has none of a later term. It knows that it did not commit it, and if a
//!   later leader had, one of any majority would have an entry of that leader, and refuse.
//!
//! The winner drops that entry and all after it, since a follower that applied it would count by the new seats.
//! Its first entry names the old ones. `models/src/take_back.rs` checks this rule. No safety rests on when it is used.

use raft::StateRole;

use super::Consensus;
use crate::configuration::{Configuration, Replica};
use crate::{Entry, Position, Term};

#[derive(Default)]
pub struct TakeBack {
    /// The last entry that this process has made in order to end a change.
    pub own_end: Option<Position>,
    /// Set for as long as Raft counts votes by the old seats alone.
    pub candidacy: Option<WayBack>,
    /// The last term that it has won so.
    won_in: Term,
}

pub struct WayBack {
    pub seats: Configuration,
    /// The index of the last entry that stays.
    keeps: u64,
}

impl Consensus {
    /// How this replica would take back the change that is under way, if that is stuck and it may.
    pub(super) fn way_back(&self) -> Option<WayBack> {
        let is_there = |r: &Replica| self.peers.at(&r.address).is_some_and(|p| p.name.id == r.id);
        let seats = self.configuration.before_the_change()?;
        if self.configuration.has_quorum(is_there)
            || !seats.has_quorum(is_there)
            || !seats.is_voter(self.id())
        {
            return None;
        }
        let mut pending = self.node.store().after(self.applied.index);
        let end = pending.find(|it| it.configuration().is_some_and(|next| next != seats));
        let Some(end) = end.map(|it| it.position) else {
            return Some(WayBack { seats, keeps: self.last().index });
        };
        let is_void = self.take_back.own_end == Some(end)
            && self.last().term == end.term
            && self.committed().index < end.index;
        is_void.then(|| WayBack { seats, keeps: end.index - 1 })
    }

    /// Stands for election, before the old seats alone if a change is to be taken back.
    pub(super) fn stand(&mut self) {
        let way_back = self.way_back();
        // After a roll call or an election that came to nothing, Raft may still count by its configuration.
        self.configure_raft(&way_back.as_ref().map_or(&self.configuration, |it| &it.seats).clone());
        self.take_back.candidacy = way_back;
        self.node.campaign().expect("a local message is never refused");
        self.take_back_if_elected();
    }

    /// Must follow each step in which Raft may win an election, before anything is taken from it.
    pub(super) fn take_back_if_elected(&mut self) {
        let raft = &mut self.node.raft;
        let won = self.take_back.candidacy.take_if(|_| raft.state == StateRole::Leader);
        let Some(WayBack { seats, keeps }) = won else { return };
        tracing::warn!("too few of the new seats answer, so the old ones stay");
        // As after a roll call, the change takes the place of Raft's empty first entry.
        let position = Position { term: raft.term, index: keeps + 1 };
        self.take_back.won_in = position.term;
        raft.msgs.clear();
        raft.raft_log.append(&[Entry::of_configuration(position, &seats).into()]);
        raft.raft_log.persisted = keeps;
        let id = raft.id;
        raft.reset(position.term);
        (raft.leader_id, raft.pending_conf_index) = (id, position.index);
        raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.next_idx = position.index);
        raft.mut_prs().get_mut(id).expect("it has an old seat").become_replicate();
        raft.bcast_append();
    }

    /// The seats by which this leader counts.
    pub(super) fn counted_seats(&self) -> Configuration {
        let is_taking_back =
            self.take_back.won_in == self.term() && self.applied.term < self.term();
        let old = self.configuration.before_the_change().filter(|_| is_taking_back);
        old.unwrap_or_else(|| self.configuration.clone())
    }
}
