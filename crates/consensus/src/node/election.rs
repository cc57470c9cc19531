//! When to give up on a leader, and when to stand. No safety rests on any of these times.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use allback_protocol::link::{Address, Time};
use allback_protocol::wait::Need;
use raft::INVALID_ID;

use super::Consensus;
use super::fitness::DISK_PATIENCE;
use crate::configuration::{Id, Replica};
use crate::wire::{Fitness, Name, Presence};
use crate::{Entry, Output, Term, Write};

/// How long a follower stands by a silent leader, and refuses to vote for another.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long after losing its leader a follower stands for election. All lose it at about the same
/// moment, so they take turns by seat: random delays alone split the vote too often.
const FIRST_TRY_MS: Range<u64> = 15..25;
const TURN_MS: u64 = 50;
/// How long an election may take. It doubles with each that fails, in case the disks are slow, until
/// it is hours.
const NEXT_TRY_MS: Range<u64> = 150..300;
const MAX_DOUBLINGS: u32 = 16;
/// It doubles only so often unless some disk is writing. Otherwise a bank that had a bad spell would
/// sit out seconds after the spell was over.
const IDLE_DOUBLINGS: u32 = 2;
/// Two syncs of the slowest disk with which P5 holds. No election may fail for that, even at its first write.
const SLOWEST_SOUND_WRITE: Duration = Duration::from_millis(500);
/// How often in a term a replica tries its own disk. Each may hold up its vote if the disk is still slow, and the first
/// may end only as the disk recovers.
const OWN_PROBES: u32 = 2;

/// How long a bank is without a leader before an operator is told why.
const FIRST_COMPLAINT: Duration = Duration::from_secs(3);

/// Holds back a [`Need`] until it has lasted, since most pass by themselves.
#[derive(Default)]
pub struct Complaint {
    since: Option<Time>,
    made: Option<Need>,
}

impl Complaint {
    /// What to put out, if that has changed.
    pub fn update(&mut self, need: Option<Need>, now: Time) -> Option<Output> {
        self.since = need.as_ref().map(|_| self.since.unwrap_or(now));
        let need = need.filter(|_| self.since.is_some_and(|since| now >= since + FIRST_COMPLAINT));
        (need != self.made).then(|| {
            self.made.clone_from(&need);
            Output::Need(need)
        })
    }
}

#[derive(Default)]
pub struct Election {
    /// The last leader that was heard from.
    leader: Option<Name>,
    /// When to give up on the leader or, without one, to try the next election.
    pub retry_at: Time,
    /// While a disk is writing, `retry_at` stays `idle_wait` away, but goes no further than `latest_retry_at`.
    idle_wait: Duration,
    latest_retry_at: Time,
    /// The term that `retry_at` was set in, and how many have begun since there was a leader.
    term: Term,
    terms_without_leader: u32,
    /// The last term that began without a leader, and when.
    began: (Term, Time),
    /// When a leader last knew each replica that has been slow of late to be behind, and where its own
    /// log ended then.
    behind_at: BTreeMap<Id, (Time, u64)>,
    /// The last empty entry by which a leader has tried the others' disks.
    probe: u64,
    wait_for_writer: WaitForWriter,
    /// The last term in which it has tried its own disk, and how often.
    own_probes: (Term, u32),
    /// The term whose leader has said that it stepped down. Its late messages mean nothing.
    pub resigned: Term,
}

/// How far a replica has come, since its own last write, in waiting for another's.
#[derive(Clone, Copy, Default, PartialEq)]
enum WaitForWriter {
    #[default]
    NotBegun,
    Begun,
    /// That write has ended. Only by writing again can this replica learn that its own disk has recovered.
    Over,
}

impl Consensus {
    pub(super) fn leader_address(&self) -> Option<&Address> {
        if self.is_leader() {
            return Some(&self.config.address);
        }
        let leader = self.election.leader.as_ref()?;
        (leader.id == self.node.raft.leader_id).then_some(&leader.address)
    }

    pub(super) fn heard_from_leader(&mut self, leader: Name) {
        self.election = Election {
            leader: Some(leader),
            retry_at: self.clock.now + PATIENCE,
            term: self.term(),
            ..Election::default()
        };
    }

    /// A leader that was killed need not be waited for: its links close, or its successor answers.
    pub(super) fn check_leader_is_there(&mut self, address: &Address) {
        if !self.is_leader()
            && self.leader_address() == Some(address)
            && self.peers.at(address).is_none_or(|there| there.name.id != self.node.raft.leader_id)
        {
            self.forget_leader();
        }
    }

    pub(super) fn step_down(&mut self) {
        self.node.raft.become_follower(self.term(), INVALID_ID);
        self.forget_leader();
    }

    /// Gives up this term's leader, and stands at once only if `successor` is this replica.
    pub(super) fn make_way(&mut self, successor: Id) {
        self.step_down();
        self.election.resigned = self.term();
        if successor == self.id() {
            self.election.retry_at = self.clock.now;
        } else {
            self.wait_for_election();
        }
    }

    /// Does whatever is due in order that the bank may have a leader.
    pub(super) fn seek_leader(&mut self) {
        let now = self.clock.now;
        if self.is_leader() {
            (self.election.term, self.election.terms_without_leader) = (self.term(), 0);
            // Even if nobody can follow it: other banks would wait for one that talks and saves nothing.
            let is_stuck = self.is_outrun() || self.fitness() == Fitness::Hung;
            let is_hopeless = !self.is_voter() || !self.may_have_quorum(&self.counted_seats());
            if self.has_taken_seats() && (is_stuck || is_hopeless) {
                self.step_down();
            } else {
                self.probe_disks();
            }
        } else if self.node.raft.leader_id != INVALID_ID && now >= self.election.retry_at {
            self.forget_leader();
        }
        if self.node.raft.leader_id != INVALID_ID {
            return self.roll_call.cancel();
        }
        self.copy_founding();
        if self.election.term != self.term() {
            self.election.term = self.term();
            self.election.terms_without_leader += 1;
            self.election.began = (self.term(), now);
            self.wait_for_election();
        }
        self.probe_own_disk();
        let is_anyone_writing = self.peers.present().any(|it| it.is_writing);
        self.election.wait_for_writer = match (self.election.wait_for_writer, is_anyone_writing) {
            _ if !self.disk.is_idle() => WaitForWriter::NotBegun,
            (WaitForWriter::NotBegun, true) => WaitForWriter::Begun,
            (WaitForWriter::Begun, false) => WaitForWriter::Over,
            (as_before, _) => as_before,
        };
        // A vote is sent only once it is on disk, so one may still be coming.
        if !self.disk.is_idle() || self.awaits_a_writer() {
            let Election { retry_at, idle_wait, latest_retry_at, .. } = &mut self.election;
            *retry_at = (now + *idle_wait).min(*latest_retry_at).max(*retry_at);
        }
        // Raft insists that a candidate's log is on disk.
        if !self.disk.is_idle() {
            return;
        }
        let is_due = now >= self.election.retry_at;
        if is_due {
            self.wait_for_election();
        }
        let is_calling = self.tend_roll_call(is_due);
        let may_stand = self.is_voter() && self.may_elect(self.applied);
        if is_due && !is_calling && may_stand && !self.has_fitter_rival() {
            self.stand();
        }
    }

    /// An election is three writes in a row: the candidate's, its voters', and the first entry. If it took
    /// longer than this disk needs for those, the rest may have been a cut.
    pub(super) fn time_spent_on_writes(&self) -> Duration {
        let (term, began_at) = self.election.began;
        let took = if term == self.term() { self.clock.now - began_at } else { Duration::ZERO };
        took.min(3 * self.disk.took[1].min(SLOWEST_SOUND_WRITE))
    }

    /// Whether this leader's disk holds up what its followers have saved.
    fn is_outrun(&mut self) -> bool {
        let (now, moved_at, last) = (self.clock.now, self.disk.moved_at, self.last().index);
        let (own, behind_at) = (self.id(), &mut self.election.behind_at);
        let behind = self.peers.present().filter(|it| !it.is_fit());
        behind_at.extend(behind.map(|it| (it.name.id, (now, last))));
        behind_at.retain(|_, (at, _)| *at + DISK_PATIENCE >= moved_at);
        let behind_at = &self.election.behind_at;
        let is_other = |seat: &Replica| {
            seat.id != own && self.peers.at(&seat.address).is_some_and(|it| it.name.id == seat.id)
        };
        let is_sound = |seat: &Replica| is_other(seat) && !behind_at.contains_key(&seat.id);
        let keeps_up = |seat: &Replica| {
            let has_saved_more = |&(_, last): &(Time, u64)| self.has_log(seat, last + 1);
            is_other(seat) && behind_at.get(&seat.id).is_none_or(has_saved_more)
        };
        // Where the others are as slow, one of them finishes first by chance, and would lead no better.
        // A write may then take twice as long as it otherwise may. This disk's own
        // pace is no excuse once they have saved a later entry without falling behind.
        let patience = if self.configuration.has_quorum(is_sound) {
            DISK_PATIENCE
        } else if self.configuration.has_quorum(keeps_up) {
            2 * DISK_PATIENCE
        } else {
            self.disk.patience(2 * DISK_PATIENCE)
        };
        let log = &self.node.raft.raft_log;
        log.committed > log.persisted && now >= moved_at + patience
    }

    /// Gives followers that wait for this leader's disk something to save. It proposes nothing while
    /// it is stuck, so they could not otherwise show that they are slow no more.
    fn probe_disks(&mut self) {
        let (log, last) = (&self.node.raft.raft_log, self.last().index);
        let is_awaited = log.committed == last && log.persisted < last;
        if is_awaited
            && self.disk_stands_still_for(2 * DISK_PATIENCE)
            && self.election.probe != last
            && self.hand_over.is_none()
        {
            self.election.probe = last + 1;
            let (position, data) = Default::default();
            self.append(Entry { position, is_configuration: false, data });
        }
    }

    /// A replica that waits for another's write only because its own last one was slow finds out whether that is over.
    fn probe_own_disk(&mut self) {
        let (term, probes) = self.election.own_probes;
        let probes = if term == self.term() { probes } else { 0 };
        if self.disk.is_idle()
            && probes < OWN_PROBES
            && self.disk.took[1] > SLOWEST_SOUND_WRITE
            && self.awaits_a_writer()
            && self.is_electable_by(|it| !it.is_writing)
        {
            self.election.own_probes = (self.term(), probes + 1);
            self.disk.write(Write::Probe);
        }
    }

    /// Whether enough of those who answer would vote for this replica in an ordinary election.
    pub(super) fn is_electable(&self) -> bool {
        self.is_electable_by(|_| true)
    }

    /// Whether another replica writes, and this one could not be elected at once without it.
    fn awaits_a_writer(&self) -> bool {
        let may_be_quick = self.disk.took[1] < self.election.idle_wait
            || self.election.wait_for_writer == WaitForWriter::Over;
        self.peers.present().any(|it| it.is_writing)
            && !(may_be_quick && self.is_electable_by(|it| !it.is_writing))
    }

    fn is_electable_by(&self, counts: fn(&Presence) -> bool) -> bool {
        let would_vote = |seat: &Replica| {
            seat.id == self.id()
                || self.peers.at(&seat.address).is_some_and(|there| {
                    there.name.id == seat.id
                        && there.last <= self.last()
                        && !there.awaits_roll_call
                        && counts(there)
                })
        };
        self.leader_address().is_none()
            && self.is_voter()
            && self.has_taken_seats()
            && (self.configuration.has_quorum(would_vote)
                || self.way_back().is_some_and(|it| it.seats.has_quorum(would_vote)))
    }

    fn forget_leader(&mut self) {
        let leader = std::mem::replace(&mut self.node.raft.leader_id, INVALID_ID);
        let followers = self.configuration.voters.iter().filter(|voter| voter.id != leader);
        let turn = followers.take_while(|voter| voter.id != self.id()).count() as u64;
        let wait = Duration::from_millis(turn * TURN_MS + self.rng.u64(FIRST_TRY_MS));
        self.election.retry_at = self.clock.now + wait;
        self.is_stirred = true;
    }

    fn wait_for_election(&mut self) {
        let doublings = self.election.terms_without_leader.saturating_sub(1).min(MAX_DOUBLINGS);
        let (now, first_wait) = (self.clock.now, self.rng.u64(NEXT_TRY_MS));
        let wait = |doublings: u32| Duration::from_millis(first_wait << doublings);
        self.election.idle_wait = wait(doublings.min(IDLE_DOUBLINGS));
        self.election.retry_at = now + self.election.idle_wait;
        // The candidate writes, and then its voters do.
        self.election.latest_retry_at =
            now + wait(doublings) + 2 * self.disk.patience(SLOWEST_SOUND_WRITE);
    }
}
