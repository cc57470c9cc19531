//! What other replicas send, and which of it Raft may see.

use raft::INVALID_ID;

use super::Consensus;
use super::fitness::DISK_PATIENCE;
use crate::Position;
use crate::wire::{Fitness, Kind, Message, Name, RaftMessage};

/// A bulk link with more than this on its way is busy enough without repeats.
const BUSY_BYTES: u64 = 1 << 20;

impl Consensus {
    pub(super) fn handle_message(&mut self, from: Name, message: Message) {
        match message {
            Message::Raft(message) => self.handle_raft(from, message),
            Message::RollCall { term, last } => self.answer_roll_call(from.id, term, last),
            Message::Confirm { term, round } => super::reads::answer(self, from.id, term, round),
            Message::Confirmed { term, round } => super::reads::count(self, from.id, term, round),
            Message::Present { term } => self.count_present(from.id, term),
            Message::Resigned { term, successor } => self.handle_resignation(term, successor),
            Message::LacksBlob => self.send_in_full(from.id),
            Message::LacksStart => self.send_from_start(from.id),
            Message::Committed(at) => self.agreement.hear_of_commit(at),
            Message::Applied(checksum) => self.agreement.hear_from(from.id, checksum),
            // Its next start goes back to the barrier, and would forget whatever it had vouched for since.
            Message::Chunk { .. } if self.has_ended => {}
            Message::Chunk { term, of, chunk } => self.take_chunk(from, term, *of, &chunk),
        }
    }

    fn handle_raft(&mut self, from: Name, mut message: RaftMessage) {
        let last_index = self.last().index;
        let is_current = message.term >= self.term();
        let era = self.last().era();
        if matches!(message.kind, Kind::AskPreVote | Kind::AskVote) && message.at.era() > era {
            // Raft compares logs by their terms first, and knows nothing of eras.
            message.at.term = message.at.term.max(self.last().term);
        }
        let is_of_earlier_era = self.peers.at(&from.address).is_some_and(|it| it.last.era() < era);
        match message.kind {
            Kind::AskPreVote | Kind::AskVote if message.at.era() < era => return,
            // Such a leader can commit nothing with our help, and our answers would keep it in office.
            Kind::Append | Kind::Heartbeat if is_of_earlier_era => return,
            Kind::AskPreVote | Kind::AskVote if !self.may_elect(message.commit) => return,
            // Raft learns the commit index from this, but not the term. A deposed leader that we
            // still accept could then contradict that index, and look like lost data. Without a
            // leader we take the term too: only that index may tell us that we have a seat.
            Kind::AskPreVote if message.term > self.term() + 1 => {
                if self.node.raft.leader_id == INVALID_ID {
                    self.node.raft.become_follower(message.term - 1, INVALID_ID);
                } else {
                    message.commit = Position::default();
                }
            }
            Kind::Append | Kind::Heartbeat if message.term == self.election.resigned => return,
            // Entries would pile up in memory.
            Kind::Append
                if self.is_congested
                    || self.disk_stands_still_for(self.disk.patience(DISK_PATIENCE)) =>
            {
                return;
            }
            // The leader must not count this replica toward its majority.
            Kind::Heartbeat if self.fitness() == Fitness::Hung => return,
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
        // The only error is an answer from a process that is no longer in the configuration.
        let _ = self.node.step(message.into_raft(from.id, self.id()));
        self.take_back_if_elected();
        if is_from_leader {
            self.heard_from_leader(from);
        }
    }
}
