//! How a bank gets a leader when most of its replicas have restarted.
//!
//! A restarted replica may have forgotten what it acknowledged, so a majority of them proves
//! nothing. But a committed entry was on a majority of the disks, and only a minority go bad, so
//! *some* replica still has it. A **roll call** is therefore an election that needs every seat:
//!
//! 1. The caller learns which process is at each seat, and addresses the call to those very ids.
//!    So all were alive at one moment, and no answer comes from a process that had been succeeded.
//! 2. Each answers only if the term is new to it and the caller's log is at least as good as its
//!    own. It saves the term first.
//! 3. Having answered, it takes no part in electing anyone who has not seen an entry of that term
//!    or a later one committed. That ends the old configuration, whose ids may be partly alive.
//! 4. With every answer in, the caller leads. Its first entry gives the seats to those who
//!    answered, and is committed by a majority of them.
//!
//! The caller's log may be from before seats moved. A majority of the seats that it names has saved that
//! they did, so one of those says so, unless its folder has been released and wiped since. Therefore **an
//! empty folder answers for no seat** (`blank.rs`), and it is filled only with a snapshot of the present seats.
//!
//! A seat whose disk an operator has declared gone is left out, and stays vacant (`gone.rs`). A bank's first
//! roll call may count on empty folders, and needs a right for that (`first_start.rs`).
//!
//! `models/src/restart.rs` and `moved_seats.rs` check this rule, and show what goes wrong without each part.

use std::collections::BTreeSet;
use std::time::Duration;

use allback_protocol::link::{Address, Time};
use allback_protocol::wait::Need;
use raft::INVALID_ID;

use super::Consensus;
use super::writes::Held;
use crate::configuration::{Configuration, FIRST_REAL_ID, Id, Replica};
use crate::wire::{Message, Presence};
use crate::{Entry, Position, Term};

/// How long nobody must have been electable before a roll call is held that does not look needed.
const LAST_RESORT: Duration = Duration::from_millis(1500);

pub struct RollCall {
    /// The term of the last roll call that this process answered or held.
    promised: Term,
    /// Since when every seat has been present and without a leader, and nobody electable.
    possible_since: Option<Time>,
    call: Option<OpenCall>,
}

struct OpenCall {
    term: Term,
    /// The configuration if it succeeds.
    configuration: Configuration,
    unanswered: BTreeSet<Id>,
}

impl Consensus {
    /// What keeps this replica from having a leader, if it is more than an election.
    pub fn need(&self) -> Option<Need> {
        if self.leader_address().is_some() || self.peers.present().any(|p| p.leader.is_some()) {
            return None;
        }
        let roll = self.roll();
        let seats = |test: &dyn Fn(&Address) -> bool| -> Vec<Address> {
            let addresses: BTreeSet<_> = roll.all_voters().map(|seat| &seat.address).collect();
            addresses.into_iter().filter(|address| test(address)).cloned().collect()
        };
        let is_blank = |address: &Address| {
            self.peers.at(address).map_or(self.gone.contains(address), |there| there.blank)
        };
        let is_awaited = |address: &Address| {
            self.answers_for(address).is_none() && !self.is_left_out(address, &roll)
        };
        let absent = seats(&|address| is_awaited(address) && self.peers.at(address).is_none());
        let outdated = seats(&|address| self.peers.at(address).is_some_and(Presence::is_outdated));
        let lacks_data = self.term() > 1 && !roll.has_quorum(|seat| !is_blank(&seat.address));
        let is_apart =
            |address: &Address| self.peers.at(address).is_some_and(|it| self.peers.is_apart(it));
        if roll.voters.is_empty() {
            Some(Need::Data)
        } else if let Some(address) = seats(&is_apart).first() {
            // If they are most of the seats, this is the folder that is wrong, and they say so.
            (!roll.has_quorum(|seat| is_apart(&seat.address)))
                .then(|| Need::RightFolder(address.clone()))
        } else if let Some(address) = absent.iter().find(|address| self.peers.is_foreign(address)) {
            Some(Need::RightFolder(address.clone()))
        } else if outdated.iter().any(|address| lacks_data || is_awaited(address)) {
            Some(Need::Stop(outdated))
        } else if lacks_data {
            Some(Need::LostDisks(seats(&is_blank)))
        } else if !absent.is_empty() {
            Some(Need::Replicas(absent))
        } else if self.term() == 1 {
            let is_allowed = self.may_start() || self.peers.present().any(|it| it.may_start);
            (!is_allowed && !seats(&is_blank).is_empty()).then_some(Need::FirstStart)
        } else {
            let is_excused = |it: &Presence| self.first_start.excuses(it);
            let empty = seats(&|it| is_awaited(it) && !self.peers.at(it).is_some_and(is_excused));
            (!empty.is_empty()).then_some(Need::SeatsFolders(empty))
        }
    }

    /// The seats that a roll call must hear from.
    ///
    /// The last change of configuration in our log may or may not have been committed, so the roll must
    /// cover the configurations from before it and after it. If they differ, one of the two is joint and
    /// includes the other.
    pub(super) fn roll(&self) -> Configuration {
        let changes = self.node.store().after(self.applied.index).filter_map(Entry::configuration);
        changes.fold(self.configuration.clone(), |roll, next| {
            if roll.is_joint() && !next.is_joint() { roll } else { next }
        })
    }

    /// Whether we may help to elect a candidate that has seen `committed` committed.
    pub(super) fn may_elect(&self, committed: Position) -> bool {
        committed.term >= self.roll_call.promised
    }

    /// False from winning a roll call until the entry that hands out the seats is committed.
    pub(super) fn has_taken_seats(&self) -> bool {
        self.may_elect(self.applied)
    }

    /// False if so many of these ids have been succeeded that the rest can never be a majority.
    pub(super) fn may_have_quorum(&self, configuration: &Configuration) -> bool {
        configuration.has_quorum(|r| {
            self.peers
                .at(&r.address)
                .map_or(!self.gone.contains(&r.address), |there| there.name.id == r.id)
        })
    }

    /// Begins, ends or abandons a roll call, as needed. Returns whether one is under way.
    pub(super) fn tend_roll_call(&mut self, is_overdue: bool) -> bool {
        let is_there = |r: &Replica| self.peers.at(&r.address).is_some_and(|p| p.name.id == r.id);
        let call = self.roll_call.call.take().filter(|call| call.term == self.term());
        match call {
            Some(call) if call.unanswered.is_empty() => self.win_roll_call(&call.configuration),
            Some(call) if !is_overdue && call.configuration.held().all(is_there) => {
                self.roll_call.call = Some(call);
            }
            _ => return self.consider_roll_call(),
        }
        true
    }

    /// Asks again those who have not answered. Not before our own term is on disk, though.
    pub(super) fn repeat_roll_call(&mut self) {
        let Some(call) = &self.roll_call.call else { return };
        for &id in &call.unanswered {
            let message = Message::RollCall { term: call.term, last: self.last() };
            self.disk.hold(Held::Message(id, message));
        }
    }

    pub(super) fn answer_roll_call(&mut self, caller: Id, term: Term, last: Position) {
        let is_repeat = term == self.term() && term == self.roll_call.promised;
        if term > self.term() && last >= self.last() && self.leader_address().is_none() {
            self.promise(term, caller);
        } else if !(is_repeat && self.node.raft.vote == caller) {
            return;
        }
        self.disk.hold(Held::Message(caller, Message::Present { term }));
    }

    pub(super) fn count_present(&mut self, id: Id, term: Term) {
        if let Some(call) = self.roll_call.call.as_mut().filter(|call| call.term == term) {
            call.unanswered.remove(&id);
        }
    }

    /// Holds a roll call if it can succeed, is needed, and is ours to hold.
    fn consider_roll_call(&mut self) -> bool {
        let roll = self.roll();
        // Whoever answers a roll call votes in no ordinary election, so that one more death would
        // stop the bank. That is too high a price for an election that is merely slow.
        let is_avoidable = self.is_electable() || self.peers.present().any(|it| it.is_electable);
        let Some(present) = self.all_present(&roll).filter(|_| !is_avoidable) else {
            self.roll_call.possible_since = None;
            return false;
        };
        let rank = |p: &Presence| (p.last, p.name.id);
        let has_seat = present.iter().any(|p| p.name.id == self.id());
        let is_best = present.iter().all(|p| rank(p) <= (self.last(), self.id()))
            && self
                .peers
                .present()
                .all(|it| it.committed <= self.last() || self.peers.is_apart(it));
        let emblems = match roll.roll_call {
            0 => present
                .iter()
                .flat_map(|it| &it.name.emblems)
                .chain(&roll.emblems)
                .copied()
                .collect(),
            _ => roll.emblems.clone(),
        };
        let term = present.iter().map(|p| p.term).fold(self.term(), Term::max) + 1;
        let is_needed = !self.may_have_quorum(&roll)
            || !self.has_taken_seats()
            || present.iter().any(|p| p.awaits_roll_call);
        let since = *self.roll_call.possible_since.get_or_insert(self.clock.now);
        // A replica without a seat calls only as a last resort: it may have the best log of all.
        if !(is_best && (has_seat && is_needed || self.clock.now >= since + LAST_RESORT)) {
            return false;
        }
        let configuration = Configuration { roll_call: term, emblems, ..self.reseat(roll) };
        let unanswered = configuration.held().map(|r| r.id).filter(|&id| id != self.id()).collect();
        tracing::info!(term, "holding a roll call");
        self.promise(term, self.id());
        self.roll_call.call = Some(OpenCall { term, configuration, unanswered });
        self.is_stirred = true;
        self.repeat_roll_call();
        self.release_held();
        true
    }

    /// Who is at each seat, if all answer, none has a leader and enough of them have data.
    fn all_present(&self, roll: &Configuration) -> Option<Vec<&Presence>> {
        let called = roll.all_voters().filter(|r| !self.is_left_out(&r.address, roll));
        let present: Vec<_> =
            called.map(|r| self.answers_for(&r.address)).collect::<Option<_>>()?;
        let has_data = |r: &Replica| self.peers.at(&r.address).is_some_and(|there| !there.blank);
        // In a new bank, wait until all have the first entry, and nobody can offer it any more.
        let enough_data = if self.term() == 1 {
            roll.all_voters().all(has_data) && !present.iter().any(|it| it.may_start)
        } else {
            roll.has_quorum(has_data)
        };
        (!present.is_empty() && enough_data && present.iter().all(|p| p.leader.is_none()))
            .then_some(present)
    }

    /// Whether we and all who have data at a seat have been told that the disk at `address` is gone.
    fn is_left_out(&self, address: &Address, roll: &Configuration) -> bool {
        let mut present = roll.all_voters().filter_map(|r| self.peers.at(&r.address));
        self.gone.contains(address) && present.all(|it| it.blank || it.gone.contains(address))
    }

    /// Gives each seat to the process that is there now.
    fn reseat(&self, mut configuration: Configuration) -> Configuration {
        let left_out = self.gone.iter().filter(|address| self.is_left_out(address, &configuration));
        let left_out = Vec::from_iter(left_out);
        for seat in configuration.voters.iter_mut().chain(&mut configuration.outgoing) {
            match left_out.iter().position(|&address| *address == seat.address) {
                Some(nth) => seat.id = FIRST_REAL_ID - 1 - nth as Id,
                None => *seat = self.peers.at(&seat.address).expect("all are present").into(),
            }
        }
        configuration.learners.clear();
        if !configuration.is_voter(self.id()) {
            configuration.learners.push((&self.presence()).into());
        }
        configuration
    }

    fn promise(&mut self, term: Term, caller: Id) {
        self.roll_call.promised = term;
        self.node.raft.become_follower(term, INVALID_ID);
        self.node.raft.vote = caller;
        // This issues the write of the term, for which the answer or the call is then held.
        self.drain_raft();
    }

    fn win_roll_call(&mut self, configuration: &Configuration) {
        self.configure_raft(configuration);
        let raft = &mut self.node.raft;
        raft.state = raft::StateRole::Candidate;
        raft.become_leader();
        // The change takes the place of Raft's empty first entry, so that no entry of this term can
        // be committed without it.
        let position = Position { term: raft.term, index: raft.raft_log.last_index() };
        raft.raft_log.append(&[Entry::of_configuration(position, configuration).into()]);
        raft.pending_conf_index = position.index;
        raft.bcast_append();
    }
}

impl RollCall {
    pub fn new(promised: Term) -> RollCall {
        RollCall { promised, possible_since: None, call: None }
    }

    pub fn promised(&self) -> Term {
        self.promised
    }

    pub fn cancel(&mut self) {
        (self.call, self.possible_since) = (None, None);
    }
}
