//! The replica: its state, and the calls that drive it.

mod agreement;
mod blank;
mod clock;
mod divergence;
mod election;
mod first_start;
mod fitness;
mod gone;
mod hand_over;
mod messages;
mod notice;
mod reads;
mod ready;
mod roll_call;
mod seats;
mod snapshots;
mod take_back;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allback_protocol::link::{Address, LinkCommand, LinkEvent, Time};
use bytes::Bytes;
use raft::{INVALID_ID, RawNode, StateRole};

use self::clock::{Clock, TICK};
use self::writes::Disk;
use crate::configuration::{Configuration, FIRST_REAL_ID, Id};
use crate::log::Log;
use crate::peers::{News, Peers};
use crate::wire::{Fitness, Name, PeerAnswer, Presence};
use crate::{
    Append, Config, Diverged, Entry, Output, Past, Position, RestartToken, Saved, Term, Write,
};

/// One replica's part in keeping a bank's log.
///
/// After any number of `handle_*` and [`propose`](Self::propose) calls, drain
/// [`poll_write`](Self::poll_write), [`poll_link`](Self::poll_link) and
/// [`poll_output`](Self::poll_output), in any order. A message that vouches for a write is held
/// back until [`handle_written`](Self::handle_written) has reported that write.
pub struct Consensus {
    config: Config,
    node: RawNode<Log>,
    peers: Peers,
    rng: fastrand::Rng,
    clock: Clock,
    /// The last entry that was put out, and the configuration as of that entry.
    applied: Position,
    configuration: Configuration,
    /// The last [`Output::Lead`] or [`Output::Follow`].
    role: RaftRole,
    agreement: agreement::Agreement,
    election: election::Election,
    complaint: election::Complaint,
    hand_over: Option<hand_over::HandOver>,
    notice: Option<notice::Notice>,
    roll_call: roll_call::RollCall,
    reads: reads::Reads,
    seats: seats::Seats,
    take_back: take_back::TakeBack,
    /// As it was last written.
    past: Option<Past>,
    first_start: first_start::FirstStart,
    /// The seats whose disks an operator has declared gone.
    gone: BTreeSet<Address>,
    /// Where else replicas of this bank may be.
    hints: Vec<Address>,
    snapshots: snapshots::Snapshots,
    disk: Disk,
    outputs: VecDeque<Output>,
    /// Whether a barrier has been applied, and whether it has been put out.
    has_ended: bool,
    is_silent: bool,
    is_congested: bool,
    /// Whether the state machine is seconds behind, or stuck.
    is_behind: bool,
    is_short_of_room: bool,
    is_out_of_room: bool,
    is_checking: bool,
    spare_disk_bytes: Option<u64>,
    /// Whether anything has happened since Raft was last drained.
    is_dirty: bool,
    /// Whether anything has happened that may bear on leaders, seats or links.
    is_stirred: bool,
    diverged: Option<Diverged>,
}

/// A leader steps down if no majority has answered within this many ticks.
const QUORUM_TICKS: usize = 8;
const MAX_APPENDS_IN_FLIGHT: usize = 64;

#[derive(Clone, PartialEq)]
enum RaftRole {
    Leader(Term),
    Follower(Option<Address>),
}

impl Consensus {
    /// Starts a replica on whatever its disk holds, however old or empty.
    pub fn new(config: Config, saved: Saved, now: Time) -> Consensus {
        assert!(saved.is_whole(), "a log with gaps must be refused when it is read");
        let mut rng = fastrand::Rng::with_seed(config.seed);
        let token = config.token.filter(|token| token.fits(&saved));
        let id = token.map_or_else(|| rng.u64(FIRST_REAL_ID..), |token| token.id);
        let Saved { term: saved_term, commit, snapshot, entries, past } = saved;
        let applied = snapshot.as_ref().map_or(Position::default(), |s| s.position);
        let last = entries.last().map_or(applied, |entry| entry.position);
        let term = saved_term.max(last.term).max(token.map_or(0, |token| token.term));
        let vote = token.filter(|token| token.term == term).map_or(INVALID_ID, |token| token.vote);
        let mut disk = Disk { term: saved_term, last, ..Disk::default() };
        if token.is_some() {
            tracing::info!(
                "this replica has forgotten nothing since it last ran, and keeps its vote"
            );
            // The last process may have been killed before its term reached the disk.
            disk.term = term;
            disk.write(Write::Append(Append { term, commit, entries: Vec::new() }));
        }
        // Raft's own election timeout is not seeded, so it is set to never and we keep our own.
        let raft_config = raft::Config {
            id,
            applied: applied.index,
            heartbeat_tick: 1,
            election_tick: QUORUM_TICKS,
            min_election_tick: usize::MAX - 1,
            max_election_tick: usize::MAX,
            pre_vote: true,
            check_quorum: true,
            skip_bcast_commit: true,
            max_size_per_msg: config.settings.chunk_bytes as u64,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            ..Default::default()
        };
        let log = Log::new(term, vote, commit, applied, entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&raft_config, log, &logger).expect("the settings are valid");
        let name = Name {
            bank: config.bank,
            logic: config.logic,
            lineage: None,
            emblems: BTreeSet::new(),
            has_run: false,
            address: config.address.clone(),
            id,
        };
        let mut consensus = Consensus {
            peers: Peers::new(Presence {
                name,
                domain: config.domain.clone(),
                term,
                leader: None,
                seats: Vec::new(),
                blank: true,
                past,
                last: applied,
                committed: applied,
                seats_saved_at: 0,
                may_start: false,
                founding: None,
                excuses: BTreeSet::new(),
                gone: BTreeSet::new(),
                is_short_of_room: false,
                is_out_of_room: false,
                is_checking: false,
                spare_disk_bytes: None,
                is_swamped: false,
                is_writing: false,
                awaits_roll_call: false,
                is_electable: false,
                fitness: Fitness::Fit,
                host: config.host.clone(),
                has_notice: false,
                leavers: BTreeMap::new(),
            }),
            clock: Clock { now: Time::ZERO, outside: now, tick_at: TICK },
            applied,
            configuration: Configuration::default(),
            role: RaftRole::Follower(None),
            agreement: Default::default(),
            election: Default::default(),
            complaint: Default::default(),
            hand_over: None,
            notice: None,
            hints: Vec::new(),
            roll_call: roll_call::RollCall::new(token.map_or(0, |token| token.promised)),
            reads: Default::default(),
            seats: Default::default(),
            take_back: Default::default(),
            past,
            first_start: first_start::FirstStart::new(saved_term, last),
            gone: BTreeSet::new(),
            snapshots: snapshots::Snapshots::new(&mut rng),
            disk,
            outputs: VecDeque::new(),
            has_ended: false,
            is_silent: false,
            is_congested: false,
            is_behind: false,
            is_short_of_room: false,
            is_out_of_room: false,
            is_checking: false,
            spare_disk_bytes: None,
            is_dirty: true,
            is_stirred: true,
            diverged: None,
            config,
            node,
            rng,
        };
        if let Some(snapshot) = snapshot {
            consensus.restore(snapshot);
        }
        consensus.advance();
        consensus
    }

    /// Handles news of a link to another replica.
    pub fn handle_link(&mut self, event: LinkEvent, now: Time) {
        self.clock.advance(now);
        self.is_dirty = true;
        match self.peers.handle_link(event, self.clock.now) {
            _ if self.diverged.is_some() => {}
            Some(News::Message(from, message)) => self.handle_message(*from, message),
            Some(News::Gone(link, address)) => {
                let seat = self.declare_gone(&address);
                self.peers.answer(link, &PeerAnswer::Seat(seat));
            }
            Some(News::About(address)) => {
                self.is_stirred = true;
                self.check_leader_is_there(&address);
            }
            None => {}
        }
    }

    /// Handles the arrival of the time that [`poll_timeout`](Self::poll_timeout) gave.
    pub fn handle_timeout(&mut self, now: Time) {
        self.clock.advance(now);
        (self.is_dirty, self.is_stirred) = (true, true);
        if self.clock.now >= self.clock.tick_at {
            self.clock.tick_at = self.clock.now + TICK;
            if self.disk.is_idle() {
                self.disk.moved_at = self.clock.now;
            }
            self.node.tick();
            self.peers.tick(self.clock.now);
            self.seats.tick(self.node.raft.raft_log.committed, self.clock.now);
            self.agreement.tick();
            self.repeat_roll_call();
            reads::ask(self);
            self.outputs.extend(self.complaint.update(self.need(), self.clock.now));
        }
        self.advance();
    }

    /// Notes that the oldest `count` unreported writes are durable.
    pub fn handle_written(&mut self, count: usize, now: Time) {
        self.clock.advance(now);
        self.disk.finish(count, self.clock.now);
        self.is_dirty = true;
    }

    /// Says whether the state machine is far behind with its outputs. While it is, this replica
    /// takes no entries from the leader, so that they cannot pile up without bound.
    pub fn set_congested(&mut self, is_congested: bool) {
        self.is_congested = is_congested;
    }

    /// Says whether this replica's disk is short of room, and whether it is all but out of it. The leader
    /// sees both in [`Output::Replicas`]. While it is short, snapshots come sooner.
    pub fn set_room(&mut self, is_short: bool, is_out: bool) {
        (self.is_short_of_room, self.is_out_of_room, self.is_dirty) = (is_short, is_out, true);
    }

    /// Says whether files of this replica have yet to be checked. Until they are, it is not reported as healthy,
    /// or an operator might wipe another replica's sound ones. It votes and leads all the same.
    pub fn set_checking(&mut self, is_checking: bool) {
        self.is_dirty |= std::mem::replace(&mut self.is_checking, is_checking) != is_checking;
    }

    /// Says how much more this replica's disk can take before it is short of room.
    pub fn set_spare_disk(&mut self, bytes: u64) {
        (self.spare_disk_bytes, self.is_dirty) = (Some(bytes), true);
    }

    /// Names more replicas to introduce itself to, in place of those of the last call.
    pub fn set_hints(&mut self, addresses: Vec<Address>) {
        (self.hints, self.is_dirty, self.is_stirred) = (addresses, true, true);
    }

    /// Proposes an entry, which must not be empty. It is dropped unless this replica still leads
    /// in the `term` that [`Output::Lead`] gave.
    pub fn propose(&mut self, term: Term, entry: Bytes) {
        assert!(!entry.is_empty(), "an empty entry would never be applied");
        if self.role == RaftRole::Leader(term) && self.is_leader() && self.term() == term {
            if let Some(hand_over) = &mut self.hand_over {
                return hand_over.held.push(entry);
            }
            self.append(Entry {
                position: Position::default(),
                is_configuration: false,
                data: entry,
            });
        }
    }

    /// The next thing to write. Report it to [`handle_written`](Self::handle_written).
    pub fn poll_write(&mut self) -> Option<Write> {
        self.advance();
        self.disk.queue.pop_front()
    }

    /// The next thing to do with the links to other replicas.
    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.advance();
        self.peers.poll_link().filter(|_| self.diverged.is_none())
    }

    /// The next thing for the state machine to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.advance();
        if self.is_silent {
            self.outputs.clear();
        }
        self.outputs.pop_front().inspect(|it| self.is_silent = matches!(it, Output::Barrier(_)))
    }

    /// When to call [`handle_timeout`](Self::handle_timeout).
    pub fn poll_timeout(&self) -> Time {
        let give_up_at = self.hand_over.as_ref().map(|hand_over| hand_over.give_up_at);
        let timers = [self.peers.redial_at(), Some(self.election.retry_at), give_up_at];
        let pending = timers.into_iter().flatten().filter(|&at| at > self.clock.now);
        let due = if self.is_stirred { self.clock.now } else { self.clock.tick_at };
        self.clock.outside + pending.fold(due, Time::min).saturating_sub(self.clock.now)
    }

    /// All that has been vouched for so far. Keep it before passing on what has been polled, writes too.
    pub fn token(&self) -> RestartToken {
        RestartToken {
            id: self.id(),
            lineage: self.configuration.lineage,
            term: self.term(),
            vote: self.node.raft.vote,
            promised: self.roll_call.promised(),
            last: self.disk.last,
            installing: self.disk.installing(),
        }
    }

    /// Why the replica has stopped for good, if it has.
    pub fn halted(&self) -> Option<&Diverged> {
        self.diverged.as_ref()
    }

    /// Whether this run of the replica has caught up and been given its seat.
    pub fn is_voter(&self) -> bool {
        self.configuration.is_voter(self.id())
    }

    /// Tells its log from that of any other creation or restore. A blank replica has none.
    pub fn lineage(&self) -> Option<u64> {
        (!self.configuration.voters.is_empty()).then_some(self.configuration.lineage)
    }

    /// Does everything that has become possible.
    fn advance(&mut self) {
        if !std::mem::take(&mut self.is_dirty) || self.diverged.is_some() {
            return;
        }
        self.follow_commit();
        self.drain_raft();
        // In calm times this runs once a tick, and not for every entry.
        while std::mem::take(&mut self.is_stirred) || self.is_unsettled() {
            self.review_gone();
            self.review_past();
            self.peers.announce(self.presence(), self.clock.now);
            self.review_first_start();
            self.keep_links();
            self.check_nothing_is_lost();
            // A leader that serves nobody, or is about to go, leaves the bank to a follower.
            if self.is_leader() && (self.is_behind || notice::is_hand_over_due(self)) {
                self.hand_over_to_any();
            }
            self.tend_hand_over();
            self.seek_leader();
            self.fill_seats();
            self.peers.announce(self.presence(), self.clock.now);
            self.outputs.extend(self.seats.follow(self.peers.leader()));
            notice::report(self);
            if !self.drain_raft() {
                break;
            }
        }
        self.tend_agreement();
        self.tend_check();
        self.tend_snapshots();
    }

    fn is_unsettled(&self) -> bool {
        self.role == RaftRole::Follower(None)
            || self.configuration.is_joint()
            || self.has_learners()
            || self.hand_over.is_some()
    }

    fn append(&mut self, entry: Entry) {
        assert!(self.node.raft.append_entry(&mut [entry.into()]), "Raft was given no size limit");
        self.node.raft.bcast_append();
        self.is_dirty = true;
    }

    fn keep_links(&mut self) {
        let roll = self.roll();
        let all_voters = roll
            .all_voters()
            .chain(self.configuration.all_voters())
            .chain(self.offered_founding().into_iter().flat_map(Configuration::all_voters))
            .map(|replica| &replica.address);
        let wanted = all_voters.chain(&self.config.peers).chain(&self.hints).cloned().collect();
        self.peers.keep(wanted, self.clock.now);
    }

    fn presence(&self) -> Presence {
        let (last, is_blank) = (self.last(), self.node.raft.raft_log.persisted == 0);
        let (lineage, Configuration { emblems, roll_call, .. }) = (self.lineage(), self.roll());
        let address = self.config.address.clone();
        let seats = self.configuration.voters.iter().filter(|_| self.is_leader());
        Presence {
            name: Name {
                bank: self.config.bank,
                logic: self.config.logic,
                lineage,
                emblems,
                has_run: roll_call != 0,
                address,
                id: self.id(),
            },
            domain: self.config.domain.clone(),
            term: self.term(),
            leader: self.leader_address().cloned(),
            seats: seats.map(|voter| voter.address.clone()).collect(),
            blank: is_blank,
            past: self.past.filter(|_| is_blank && !self.first_start.is_saving_excuse),
            last,
            committed: self.committed(),
            seats_saved_at: if self.disk.has_unsaved_seats() { 0 } else { self.applied.index },
            may_start: self.may_start(),
            founding: (self.may_start() && self.term() == 1).then(|| self.configuration.clone()),
            excuses: self.first_start.excused.clone(),
            gone: self.gone.clone(),
            is_short_of_room: self.is_short_of_room,
            is_out_of_room: self.is_out_of_room,
            is_checking: self.is_checking,
            spare_disk_bytes: self.spare_disk_bytes,
            is_swamped: !self.disk.is_idle() && self.snapshots.has_much_unwritten(),
            is_writing: !self.disk.is_idle() && self.leader_address().is_none(),
            awaits_roll_call: !self.has_taken_seats(),
            is_electable: self.is_electable(),
            fitness: self.fitness(),
            host: self.config.host.clone(),
            has_notice: self.notice.is_some(),
            leavers: notice::leavers(self),
        }
    }

    fn id(&self) -> Id {
        self.node.raft.id
    }

    fn term(&self) -> Term {
        self.node.raft.term
    }

    fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn last(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    fn committed(&self) -> Position {
        let (index, term) = self.node.raft.raft_log.commit_info();
        Position { term, index }
    }
}
