//! What comes out of Raft: writes, the messages that wait for them, and committed entries.

use raft::eraftpb::{self, MessageType};

use super::writes::Held;
use super::{Consensus, RaftRole};
use crate::configuration::Configuration;
use crate::wire::{Message, RaftMessage};
use crate::{Append, Barrier, Entry, Output, Write};

impl Consensus {
    /// Takes from Raft what to write, send and apply. Returns whether there was anything.
    pub(super) fn drain_raft(&mut self) -> bool {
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
            if let Some(kept) = self.node.mut_store().append(&entries) {
                self.disk.give_up_after(kept);
            }
            let mut configuration_changed = false;
            for entry in ready.take_committed_entries() {
                configuration_changed |= entry.entry_type != eraftpb::EntryType::EntryNormal;
                self.apply(entry.into());
            }
            // The commit index on disk may lag, but not behind a change of configuration, or else a roll
            // call would wait for replicas that are long gone.
            let (term, commit) =
                (ready.hs().map_or(self.disk.term, |hs| hs.term), self.committed());
            if !entries.is_empty() || term != self.disk.term || configuration_changed {
                self.disk.term = term;
                self.disk.write(Write::Append(Append { term, commit: commit.index, entries }));
            }
            if configuration_changed {
                self.disk.hold(Held::Seats);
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
                        .hold(Held::Message(to, Message::Raft(RaftMessage::from_raft(message))));
                }
            }
            self.node.advance_append_async(ready);
        }
    }

    pub(super) fn announce_role(&mut self) {
        let role = if self.is_leader() && self.applied.term == self.term() {
            RaftRole::Leader(self.term())
        } else {
            RaftRole::Follower(self.leader_address().filter(|_| !self.is_leader()).cloned())
        };
        if role == self.role {
            return;
        }
        tracing::debug!(term = self.term(), leader = ?self.leader_address(), "the leader changed");
        self.is_stirred = true;
        match &role {
            RaftRole::Leader(term) => {
                if matches!(self.role, RaftRole::Leader(_)) {
                    self.outputs.push_back(Output::Follow(None));
                }
                self.seats.take_office(self.applied.index, self.clock.now);
                self.agreement.take_office();
                self.report_replicas();
                let Configuration { roll_call, lineage, .. } = self.configuration;
                self.outputs.push_back(Output::Elected(self.time_spent_on_writes()));
                self.outputs.push_back(Output::Lead { term: *term, roll_call, lineage });
            }
            RaftRole::Follower(leader) => self.outputs.push_back(Output::Follow(leader.clone())),
        }
        self.role = role;
    }

    pub(super) fn release_held(&mut self) {
        let written = self.disk.written;
        while let Some((_, held)) = self.disk.held.pop_front_if(|(after, _)| *after <= written) {
            match held {
                Held::Ready(number) => self.node.on_persist_ready(number),
                Held::Last(last) | Held::Installed(last) => self.disk.last = last,
                Held::Seats => {}
                Held::Message(to, message) => _ = self.peers.send(to, message),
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

    fn apply(&mut self, entry: Entry) {
        self.applied = entry.position;
        self.snapshots.count(&entry, &self.config.settings);
        if let Some(configuration) = entry.configuration() {
            self.set_configuration(configuration);
        } else if entry.data == Barrier::ENTRY {
            let (position, configuration) = (entry.position, self.configuration.clone());
            self.outputs.push_back(Output::Barrier(Barrier { position, configuration }));
            self.has_ended = true;
        } else if !entry.data.is_empty() {
            self.outputs.push_back(Output::Apply(entry.data));
        }
    }
}
