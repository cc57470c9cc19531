//! The replica: what goes into Raft, and what comes out of it.

mod election;
mod roll_call;
mod seats;
mod snapshots;

use std::collections::VecDeque;
use std::time::Duration;

use allback_protocol::link::{Address, LinkCommand, LinkEvent, Time};
use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{RawNode, StateRole};

use crate::log::Log;
use crate::members::{FIRST_REAL_ID, Id, Members};
use crate::peers::{News, Peers};
use crate::wire::{Kind, Message, Name, Presence, RaftMessage};
use crate::{Append, Config, Diverged, Entry, Output, Position, Saved, Term, Write};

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
    /// The last entry that was put out, and the members as of that entry.
    applied: Position,
    members: Members,
    /// The last [`Output::Lead`] or [`Output::Follow`].
    role: Role,
    election: election::Election,
    roll_call: roll_call::RollCall,
    seats: seats::Seats,
    snapshots: snapshots::Snapshots,
    disk: Disk,
    outputs: VecDeque<Output>,
    is_congested: bool,
    /// Whether anything has happened since Raft was last drained.
    is_dirty: bool,
    /// Whether anything has happened that may bear on leaders, seats or links.
    is_stirred: bool,
    diverged: Option<Diverged>,
}

/// The time between heartbeats.
const TICK: Duration = Duration::from_millis(100);
/// A leader steps down if no majority has answered within this many ticks.
const QUORUM_TICKS: usize = 8;
const MAX_APPENDS_IN_FLIGHT: usize = 64;
/// A bulk link with more than this on its way is busy enough without repeats.
const BUSY_BYTES: u64 = 1 << 20;

#[derive(Clone, PartialEq)]
enum Role {
    Leader(Term),
    Follower(Option<Address>),
}

/// Counts only the time for which the replica was running, so that after a pause, or on a starved
/// machine, it does not blame the others for its own deafness.
struct Clock {
    now: Time,
    outside: Time,
    tick_at: Time,
}

/// The writes on their way to the disk, and what waits for them.
#[derive(Default)]
struct Disk {
    queue: VecDeque<Write>,
    issued: u64,
    written: u64,
    /// When it last finished a write, or had none to do.
    moved_at: Time,
    /// The term of the last write.
    term: Term,
    /// Each is released once `written` reaches its number.
    held: VecDeque<(u64, Held)>,
}

enum Held {
    Ready(u64),
    Letter(Id, Message),
}

impl Consensus {
    /// Starts a replica on whatever its disk holds, however old or empty.
    pub fn new(config: Config, saved: Saved, now: Time) -> Consensus {
        assert!(saved.is_whole(), "a log with gaps must be refused when it is read");
        let mut rng = fastrand::Rng::with_seed(config.seed);
        let id = rng.u64(FIRST_REAL_ID..);
        let Saved { term, commit, snapshot, entries } = saved;
        let applied = snapshot.as_ref().map_or(Position::default(), |s| s.position);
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
        let log = Log::new(term, commit, applied, entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&raft_config, log, &logger).expect("the settings are valid");
        let name = Name { bank: config.bank, lineage: None, address: config.address.clone(), id };
        let mut consensus = Consensus {
            peers: Peers::new(Presence {
                name,
                domain: config.domain.clone(),
                term,
                leader: None,
                blank: true,
                last: applied,
                committed: applied,
                founding: None,
            }),
            clock: Clock { now: Time::ZERO, outside: now, tick_at: TICK },
            applied,
            members: Members::default(),
            role: Role::Follower(None),
            election: Default::default(),
            roll_call: Default::default(),
            seats: Default::default(),
            snapshots: snapshots::Snapshots::new(&mut rng),
            disk: Disk { term, ..Disk::default() },
            outputs: VecDeque::new(),
            is_congested: false,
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
            Some(News::Letter(from, message)) => self.handle_letter(from, message),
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
            self.seats.tick(self.node.raft.raft_log.committed);
            self.repeat_roll_call();
        }
        self.advance();
    }

    /// Notes that the oldest `count` unreported writes are durable.
    pub fn handle_written(&mut self, count: usize, now: Time) {
        self.clock.advance(now);
        self.disk.written += count as u64;
        if count > 0 {
            self.disk.moved_at = self.clock.now;
        }
        assert!(self.disk.written <= self.disk.issued, "more writes reported than were asked for");
        self.is_dirty = true;
    }

    /// Says whether the state machine is far behind with its outputs. While it is, this replica
    /// takes no entries from the leader, so that they cannot pile up without bound.
    pub fn set_congested(&mut self, is_congested: bool) {
        self.is_congested = is_congested;
    }

    /// Proposes an entry, which must not be empty. It is dropped unless this replica still leads
    /// in the `term` that [`Output::Lead`] gave.
    pub fn propose(&mut self, term: Term, entry: Bytes) {
        assert!(!entry.is_empty(), "an empty entry would never be applied");
        if self.role == Role::Leader(term) && self.is_leader() && self.term() == term {
            self.append(Entry { position: Position::default(), is_members: false, data: entry });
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
        self.outputs.pop_front()
    }

    /// When to call [`handle_timeout`](Self::handle_timeout).
    pub fn poll_timeout(&self) -> Time {
        let timers = [self.peers.redial_at(), Some(self.election.retry_at)];
        let pending = timers.into_iter().flatten().filter(|&at| at > self.clock.now);
        let due = if self.is_stirred { self.clock.now } else { self.clock.tick_at };
        self.clock.outside + pending.fold(due, Time::min).saturating_sub(self.clock.now)
    }

    /// Why the replica has stopped for good, if it has.
    pub fn halted(&self) -> Option<&Diverged> {
        self.diverged.as_ref()
    }

    /// Whether this run of the replica has caught up and been given its seat.
    pub fn is_seated(&self) -> bool {
        self.members.is_seated(self.id())
    }

    fn handle_letter(&mut self, from: Name, message: Message) {
        match message {
            Message::Raft(message) => self.handle_raft(from, message),
            Message::RollCall { term, last } => self.answer_roll_call(from.id, term, last),
            Message::Present { term } => self.count_present(from.id, term),
            Message::Chunk { term, of, total_bytes, offset, bytes } => {
                if let Some(snapshot) = self.snapshots.assemble(of, total_bytes, offset, &bytes) {
                    self.install(from, term, snapshot);
                }
            }
        }
    }

    fn handle_raft(&mut self, from: Name, mut message: RaftMessage) {
        let last_index = self.last().index;
        let is_current = message.term >= self.term();
        match message.kind {
            Kind::AskPreVote | Kind::AskVote if !self.may_elect(message.commit) => return,
            // Raft learns the commit index from this, but not the term. A deposed leader that we
            // still accept could then contradict that index, and look like lost data.
            Kind::AskPreVote if message.term > self.term() + 1 => {
                message.commit = Position::default()
            }
            Kind::Append if self.is_congested => return,
            Kind::Append if is_current => {
                if let Some(lost) = message.positions().find(|&at| self.contradicts_commit(at)) {
                    return self.halt(self.config.address.clone(), lost.index);
                }
            }
            Kind::Heartbeat if is_current && message.commit.index > last_index => return,
            Kind::Appended if message.term == self.term() && message.at.index > last_index => {
                return;
            }
            // Raft would answer this by sending more, though the last lot has not arrived.
            Kind::Alive
                if message.term == self.term()
                    && self.peers.backlog(from.id).is_some_and(|(_, bytes)| bytes > BUSY_BYTES) =>
            {
                if let Some(progress) = self.node.raft.mut_prs().get_mut(from.id) {
                    progress.recent_active = true;
                }
                return;
            }
            _ => {}
        }
        let is_from_leader = is_current && matches!(message.kind, Kind::Append | Kind::Heartbeat);
        // The only error is an answer from a process that is no longer a member.
        let _ = self.node.step(message.into_raft(from.id, self.id()));
        if is_from_leader {
            self.heard_from_leader(from);
        }
    }

    /// Does everything that has become possible.
    fn advance(&mut self) {
        if !std::mem::take(&mut self.is_dirty) || self.diverged.is_some() {
            return;
        }
        self.drain_raft();
        // In calm times this runs once a tick, and not for every entry.
        while std::mem::take(&mut self.is_stirred) || self.is_unsettled() {
            self.peers.announce(self.presence());
            self.keep_links();
            self.check_nothing_is_lost();
            self.seek_leader();
            self.fill_seats();
            self.peers.announce(self.presence());
            if !self.drain_raft() {
                break;
            }
        }
        self.tend_snapshots();
    }

    fn is_unsettled(&self) -> bool {
        self.role == Role::Follower(None) || self.members.is_joint() || self.has_learners()
    }

    /// Takes from Raft what to write, send and apply. Returns whether there was anything.
    fn drain_raft(&mut self) -> bool {
        let mut found = false;
        loop {
            self.release_held();
            self.announce_role();
            if !self.node.has_ready() {
                return found;
            }
            found = true;
            let mut ready = self.node.ready();
            // A leader's appends leave before its own write, so that the disks work side by side.
            ready.take_messages().into_iter().for_each(|message| self.send(message));
            if !ready.snapshot().is_empty() {
                self.finish_install();
            }
            let entries: Vec<Entry> = ready.take_entries().into_iter().map(Into::into).collect();
            self.node.mut_store().append(&entries);
            let mut members_changed = false;
            for entry in ready.take_committed_entries() {
                members_changed |= entry.entry_type != eraftpb::EntryType::EntryNormal;
                self.apply(entry.into());
            }
            // The commit index on disk may lag, but not behind a change of members, or else a roll
            // call would wait for replicas that are long gone.
            let (term, commit) =
                (ready.hs().map_or(self.disk.term, |hs| hs.term), self.committed());
            if !entries.is_empty() || term != self.disk.term || members_changed {
                self.disk.term = term;
                self.disk.write(Write::Append(Append { term, commit: commit.index, entries }));
            }
            self.disk.hold(Held::Ready(ready.number()));
            for message in ready.take_persisted_messages() {
                // This one vouches for nothing, and a slow disk should not depose a leader.
                if message.msg_type == MessageType::MsgHeartbeatResponse {
                    self.send(message);
                } else if message.msg_type == MessageType::MsgSnapshot {
                    // Only a leader that has since been deposed leaves one here.
                } else {
                    let to = message.to;
                    self.disk
                        .hold(Held::Letter(to, Message::Raft(RaftMessage::from_raft(message))));
                }
            }
            self.node.advance_append_async(ready);
        }
    }

    fn release_held(&mut self) {
        let written = self.disk.written;
        while let Some((_, held)) = self.disk.held.pop_front_if(|(after, _)| *after <= written) {
            match held {
                Held::Ready(number) => self.node.on_persist_ready(number),
                Held::Letter(to, message) => _ = self.peers.send(to, message),
            }
        }
        if self.applied.index <= self.node.raft.raft_log.persisted {
            self.node.advance_apply_to(self.applied.index);
        }
    }

    fn send(&mut self, message: eraftpb::Message) {
        let (to, kind) = (message.to, message.msg_type);
        if kind == MessageType::MsgSnapshot {
            self.start_transfer(to);
        } else if !self.peers.send(to, Message::Raft(RaftMessage::from_raft(message)))
            && kind == MessageType::MsgAppend
        {
            self.node.report_unreachable(to);
        }
    }

    fn append(&mut self, entry: Entry) {
        assert!(self.node.raft.append_entry(&mut [entry.into()]), "Raft was given no size limit");
        self.node.raft.bcast_append();
        self.is_dirty = true;
    }

    fn apply(&mut self, entry: Entry) {
        self.applied = entry.position;
        self.snapshots.count(&entry, &self.config.settings);
        if let Some(members) = entry.members() {
            self.set_members(members);
        } else if !entry.data.is_empty() {
            self.outputs.push_back(Output::Apply(entry.data));
        }
    }

    fn announce_role(&mut self) {
        let role = if self.is_leader() && self.applied.term == self.term() {
            Role::Leader(self.term())
        } else {
            Role::Follower(self.leader_address().filter(|_| !self.is_leader()).cloned())
        };
        if role == self.role {
            return;
        }
        tracing::debug!(term = self.term(), leader = ?self.leader_address(), "the leader changed");
        self.is_stirred = true;
        match &role {
            Role::Leader(term) => {
                if matches!(self.role, Role::Leader(_)) {
                    self.outputs.push_back(Output::Follow(None));
                }
                self.seats.take_office(self.clock.now);
                self.report_replicas();
                self.outputs.push_back(Output::Lead(*term));
            }
            Role::Follower(leader) => self.outputs.push_back(Output::Follow(leader.clone())),
        }
        self.role = role;
    }

    fn keep_links(&mut self) {
        let roll = self.roll();
        let members = roll.seated().chain(self.members.seated()).map(|member| &member.address);
        let wanted = members.chain(&self.config.peers).cloned().collect();
        self.peers.keep(wanted, self.clock.now);
    }

    fn presence(&self) -> Presence {
        let (last, is_blank) = (self.last(), self.node.raft.raft_log.persisted == 0);
        let lineage = (!self.members.voters.is_empty()).then_some(self.members.lineage);
        let address = self.config.address.clone();
        Presence {
            name: Name { bank: self.config.bank, lineage, address, id: self.id() },
            domain: self.config.domain.clone(),
            term: self.term(),
            leader: self.leader_address().cloned(),
            blank: is_blank,
            last,
            committed: self.committed(),
            founding: (self.term() == 1 && lineage.is_some()).then(|| self.members.clone()),
        }
    }

    /// A leader has every entry that was committed up to its term. If a replica knows of one that
    /// it lacks, more disks went bad than the bank can bear.
    fn check_nothing_is_lost(&mut self) {
        let is_lost = |at: Position| at.index > self.last().index || self.contradicts(at);
        let is_witness = |peer: &&Presence| peer.term <= self.term() && is_lost(peer.committed);
        let witness = self.peers.present().find(is_witness).filter(|_| self.is_leader());
        if let Some(witness) = witness {
            self.halt(witness.name.address.clone(), witness.committed.index);
        }
    }

    fn contradicts_commit(&self, at: Position) -> bool {
        at.index <= self.node.raft.raft_log.committed && self.contradicts(at)
    }

    /// Whether our log has another entry in that place.
    fn contradicts(&self, at: Position) -> bool {
        self.node.raft.raft_log.term(at.index).is_ok_and(|term| term != 0 && term != at.term)
    }

    fn halt(&mut self, witness: Address, index: u64) {
        self.diverged = Some(Diverged { witness, index });
        self.step_down();
        self.announce_role();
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

impl Clock {
    fn advance(&mut self, outside: Time) {
        self.now += outside.saturating_sub(self.outside).min(TICK * 3 / 2);
        self.outside = self.outside.max(outside);
    }
}

impl Disk {
    fn write(&mut self, write: Write) {
        self.queue.push_back(write);
        self.issued += 1;
    }

    /// Holds something back until every write so far is durable.
    fn hold(&mut self, held: Held) {
        self.held.push_back((self.issued, held));
    }

    fn is_idle(&self) -> bool {
        self.written == self.issued
    }
}
