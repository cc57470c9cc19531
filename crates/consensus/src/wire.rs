//! What replicas send each other. Raft's messages are translated, so that protobuf never parses
//! anything from the network, and only the kinds that we use can arrive.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::blob::BlobId;
use allback_protocol::link::Address;
use allback_protocol::status::Leaving;
use allback_protocol::wait::Need;
use allback_protocol::{BankId, codec};
use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::configuration::{Configuration, Id};
use crate::{Checksum, Entry, Past, Position, Snapshot, Term};

/// A frame from the replica that dialed the link.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Opens a link, and is repeated to keep it open.
    Hello { from: Name, lane: Lane },
    /// A message for one run of one process. Any other that finds it drops it.
    Message { to: Id, message: Message },
    /// From an operator, who needs no hello.
    Gone(Declaration),
}

/// A frame to the replica that dialed the link.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerAnswer {
    /// How many bytes have arrived on this link.
    Received(u64),
    /// Who listens at the address that was dialed.
    Presence(Box<Presence>),
    /// The answer to a [`Declaration`].
    Seat(Seat),
}

/// An operator's word that a replica's disk is gone for good.
#[derive(Debug, Serialize, Deserialize)]
pub struct Declaration {
    /// The replica's bank.
    pub bank: BankId,
    /// The address of its seat.
    pub address: Address,
}

/// What a replica knows of the seat that a [`Declaration`] names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seat {
    /// The bank has no leader, and a replica answers for that seat, so the declaration is refused.
    Answers,
    /// The bank has no leader yet, for want of this if it is more than an election.
    NoLeader {
        /// What the bank waits for.
        need: Option<Need>,
        /// Whether this replica's log has a seat at that address.
        has_seat: bool,
    },
    /// The bank has a leader, and the seat waits for a spare.
    Vacant,
    /// The bank has a leader, and no seat at that address.
    NoneThere,
    /// The bank has a leader, and a replica answers there.
    Filled,
}

/// Each replica dials each other one twice, so that nothing urgent waits behind anything large.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    Control,
    Bulk,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Name {
    pub bank: BankId,
    pub logic: u64,
    /// None while the replica is blank.
    pub lineage: Option<u64>,
    /// The [`Configuration::emblems`] at the end of its log.
    pub emblems: BTreeSet<u64>,
    /// Whether that has a roll call since it was created or restored.
    pub has_run: bool,
    pub address: Address,
    pub id: Id,
}

/// What a replica tells everyone about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    pub name: Name,
    pub domain: String,
    pub host: String,
    pub term: Term,
    pub leader: Option<Address>,
    /// If it leads: the addresses of the bank's seats.
    pub seats: Vec<Address>,
    /// Whether its disk holds nothing of the log.
    pub blank: bool,
    /// What it remembers, if it is blank.
    pub past: Option<Past>,
    pub last: Position,
    pub committed: Position,
    /// Even after a power loss, it would count by the seats as of this entry.
    pub seats_saved_at: u64,
    /// Whether it has the right to its bank's first start.
    pub may_start: bool,
    /// If so, and the bank is new: its seats, for blank replicas to copy.
    pub founding: Option<Configuration>,
    /// The blank processes that it has seen before that start.
    pub excuses: BTreeSet<Id>,
    /// The seats whose disks it has been told are gone.
    pub gone: BTreeSet<Address>,
    pub is_short_of_room: bool,
    pub is_out_of_room: bool,
    /// Whether some of its files have not been checked since its start.
    pub is_checking: bool,
    pub spare_disk_bytes: Option<u64>,
    /// Whether a snapshot arrives faster than its disk takes it, so that the sender is to pause.
    pub is_swamped: bool,
    /// Whether it has no leader and waits for its disk, perhaps in order to vote.
    pub is_writing: bool,
    /// Whether it has answered a roll call that has not succeeded, and so votes in no ordinary election.
    pub awaits_roll_call: bool,
    /// Whether it has no leader, and could win an ordinary election among those whom it hears.
    pub is_electable: bool,
    pub fitness: Fitness,
    pub has_notice: bool,
    /// If it leads: how far each replica that has notice has come.
    pub leavers: BTreeMap<Id, Leaving>,
}

/// How well a replica keeps up, apart from its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    Fit,
    /// Its state machine or its disk is seconds behind, so it had better not lead.
    Behind,
    /// Its disk has stood still for so long that it counts as absent.
    Hung,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Raft(RaftMessage),
    /// Asks for a promise to follow the sender, whose log ends at `last`, in `term`.
    RollCall {
        term: Term,
        last: Position,
    },
    /// Gives that promise.
    Present {
        term: Term,
    },
    /// Asks whether the sender is still the leader of `term`.
    Confirm {
        term: Term,
        round: u64,
    },
    /// Says that it is.
    Confirmed {
        term: Term,
        round: u64,
    },
    /// The leader of `term` has stepped down, and `successor` has all of its log.
    Resigned {
        term: Term,
        successor: Id,
    },
    /// The sender lacks a blob that came as a repeat, and has dropped that snapshot.
    LacksBlob,
    /// Part of a snapshot, from the leader of `term`.
    Chunk {
        term: Term,
        of: Box<Snapshot>,
        chunk: Box<Chunk>,
    },
    /// The sender lacks what comes before a chunk that it was sent.
    LacksStart,
    /// The leader has committed its log up to here.
    Committed(Position),
    /// To the leader: the sender's state.
    Applied(Checksum),
}

/// A snapshot is sent in parts: each of its blobs, and last its data. This is a piece of one.
#[derive(Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub part: usize,
    /// Which blob the part is. None for the data.
    pub blob: Option<BlobId>,
    /// Whether the receiver was sent that blob with the last snapshot, so that it comes without bytes.
    pub is_repeat: bool,
    pub part_bytes: usize,
    pub offset: usize,
    pub bytes: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: Kind,
    pub term: Term,
    /// The entry before `entries`, the end of a candidate's log, or what an answer refers to.
    pub at: Position,
    pub commit: Position,
    pub entries: Vec<Entry>,
    /// Set on a refusal. For an append, it hints at where the logs may agree.
    pub refusal: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Append,
    Appended,
    Heartbeat,
    Alive,
    AskPreVote,
    PreVote,
    AskVote,
    Vote,
}

/// No real term or index comes near this, so arithmetic on those below it cannot overflow.
const MAX_NUMBER: u64 = 1 << 60;

const KINDS: [(Kind, MessageType); 8] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::Appended, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::Alive, MessageType::MsgHeartbeatResponse),
    (Kind::AskPreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVote, MessageType::MsgRequestPreVoteResponse),
    (Kind::AskVote, MessageType::MsgRequestVote),
    (Kind::Vote, MessageType::MsgRequestVoteResponse),
];

impl Declaration {
    /// The frame to send to each replica of the bank.
    pub fn encode(&self) -> Bytes {
        codec::encode(&Frame::Gone(Declaration { bank: self.bank, address: self.address.clone() }))
    }
}

impl Seat {
    /// Reads a replica's answer to a [`Declaration`].
    pub fn decode(frame: &[u8]) -> Option<Seat> {
        let Ok(PeerAnswer::Seat(seat)) = codec::decode(frame) else { return None };
        Some(seat)
    }
}

impl Name {
    /// Whether both serve the same creation of the same bank, as far as either knows, and with the same logic.
    pub fn is_kin(&self, other: &Name) -> bool {
        (self.bank, self.logic) == (other.bank, other.logic)
            && self.lineage.zip(other.lineage).is_none_or(|(a, b)| a == b)
            && (!(self.has_run && other.has_run) || self.emblems == other.emblems)
    }

    /// Whether one has run since a restore, and the other was restored without having a part in that.
    ///
    /// A leader may fill such a folder. But it may come from a later restore, which must not be undone.
    pub fn is_apart(&self, other: &Name) -> bool {
        let lacks = |a: &Name, b: &Name| a.has_run && !b.emblems.is_subset(&a.emblems);
        lacks(self, other) || lacks(other, self)
    }
}

impl Presence {
    pub fn is_well_formed(&self) -> bool {
        self.name.id != 0 && self.term < MAX_NUMBER
    }
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Message::Raft(RaftMessage { kind: Kind::Append, .. }) | Message::Chunk { .. } => {
                Lane::Bulk
            }
            _ => Lane::Control,
        }
    }

    /// Whether a sound replica could have sent it. Raft panics on some that could not.
    pub fn is_well_formed(&self) -> bool {
        let is_number = |number: u64| (1..MAX_NUMBER).contains(&number);
        match self {
            Message::Raft(raft) => {
                let numbers = [raft.at.index, raft.commit.index, raft.refusal.unwrap_or(0)];
                is_number(raft.term)
                    && numbers.iter().all(|&number| number < MAX_NUMBER)
                    && (raft.kind != Kind::Append || raft.entries_follow())
            }
            Message::RollCall { term, .. }
            | Message::Confirm { term, .. }
            | Message::Confirmed { term, .. }
            | Message::Present { term }
            | Message::Resigned { term, .. } => is_number(*term),
            Message::LacksBlob | Message::LacksStart | Message::Applied(_) => true,
            Message::Committed(at) => is_number(at.term) && is_number(at.index),
            Message::Chunk { term, of, .. } => {
                is_number(*term)
                    && is_number(of.position.index)
                    && (1..=*term).contains(&of.position.term)
                    && of.configuration.is_valid()
            }
        }
    }
}

impl RaftMessage {
    pub fn from_raft(message: eraftpb::Message) -> RaftMessage {
        let kind = KINDS.iter().find(|(_, raft)| *raft == message.msg_type);
        RaftMessage {
            kind: kind.expect("we use no part of Raft that sends anything else").0,
            term: message.term,
            at: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            entries: message.entries.into_iter().map(Into::into).collect(),
            refusal: message.reject.then_some(message.reject_hint),
        }
    }

    pub fn into_raft(self, from: Id, to: Id) -> eraftpb::Message {
        let kind = KINDS.iter().find(|(kind, _)| *kind == self.kind);
        eraftpb::Message {
            msg_type: kind.expect("every kind is listed").1,
            from,
            to,
            term: self.term,
            log_term: self.at.term,
            index: self.at.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            entries: self.entries.into_iter().map(Into::into).collect(),
            reject: self.refusal.is_some(),
            reject_hint: self.refusal.unwrap_or(0),
            ..Default::default()
        }
    }

    /// The places in the sender's log that an append vouches for.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        std::iter::once(self.at).chain(self.entries.iter().map(|entry| entry.position))
    }

    fn entries_follow(&self) -> bool {
        (self.at.index == 0) == (self.at.term == 0)
            && self.positions().zip(&self.entries).all(|(before, entry)| {
                entry.position.index == before.index + 1
                    && (before.term.max(1)..=self.term).contains(&entry.position.term)
                    && entry.is_configuration == entry.configuration().is_some()
            })
    }
}
