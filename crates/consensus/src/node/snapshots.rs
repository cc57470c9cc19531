//! Taking snapshots, sending them in chunks, and forgetting old entries.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::{LinkId, Time};
use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, SnapshotStatus};

use super::Consensus;
use crate::seating::Id;
use crate::wire::{Message, Name};
use crate::{Entry, Output, Settings, Snapshot, Term, Ticket, Write};

/// How much of a snapshot may be on its way to one replica.
const WINDOW_BYTES: u64 = 8 << 20;
/// However small they are, this many entries call for a snapshot: each may take a block of disk.
const MAX_ENTRIES: usize = 16 << 10;
/// The most log that is kept in memory for a replica that is behind, however large the state is.
const MAX_KEPT_BYTES: usize = 1 << 30;
/// How long a snapshot waits in memory for the replicas that need it.
const OFFER_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Snapshots {
    /// The size of the last snapshot, and of the entries applied since.
    last_bytes: usize,
    log_bytes: usize,
    /// Up to a quarter more, so that a bank's replicas do not all stop for a snapshot at once.
    stretch: f64,
    /// The index at which the state machine is taking one.
    taking: Option<u64>,
    offer_ends_at: Time,
    sending: BTreeMap<Id, Transfer>,
    /// The snapshot that is arriving, and its bytes so far.
    arriving: Option<(Snapshot, Vec<u8>)>,
    /// The snapshot that Raft is deciding on.
    installing: Option<Snapshot>,
}

struct Transfer {
    snapshot: Snapshot,
    term: Term,
    link: LinkId,
    /// None once the last chunk has been sent.
    next_offset: Option<usize>,
}

impl Snapshots {
    pub fn new(rng: &mut fastrand::Rng) -> Snapshots {
        Snapshots { stretch: 1.0 + rng.f64() / 4.0, ..Snapshots::default() }
    }

    pub fn count(&mut self, applied: &Entry, settings: &Settings) {
        self.log_bytes += applied.bytes().max(settings.snapshot_after_bytes / MAX_ENTRIES);
        // Entries are flowing, so whoever was sending a snapshot has stopped.
        self.arriving.take_if(|(snapshot, _)| snapshot.position.index <= applied.position.index);
    }

    /// Adds a chunk, and returns the snapshot if that completes it.
    pub fn assemble(
        &mut self,
        of: Snapshot,
        total_bytes: u64,
        offset: u64,
        chunk: &[u8],
    ) -> Option<Snapshot> {
        if offset == 0 {
            // Growing step by step would copy gigabytes between two heartbeats.
            let mut bytes = Vec::new();
            let _ = bytes.try_reserve_exact(total_bytes as usize);
            self.arriving = Some((of.clone(), bytes));
        }
        let (snapshot, bytes) = self.arriving.as_mut()?;
        if *snapshot == of && bytes.len() as u64 == offset {
            bytes.extend_from_slice(chunk);
        }
        let is_whole = *snapshot == of && bytes.len() as u64 == total_bytes;
        let (snapshot, bytes) = self.arriving.take_if(|_| is_whole)?;
        Some(Snapshot { data: bytes.into(), ..snapshot })
    }
}

impl Consensus {
    /// Takes the snapshot that [`Output::Snapshot`] asked for.
    pub fn handle_snapshot(&mut self, ticket: Ticket, data: Bytes) {
        self.snapshots.taking = None;
        self.snapshots.last_bytes = data.len();
        let snapshot = Snapshot { position: ticket.position, seating: ticket.seating, data };
        if self.node.store().snapshot_wanted.take() && self.is_leader() {
            self.node.mut_store().on_offer = Some(snapshot.clone());
            self.snapshots.offer_ends_at = self.clock.now + OFFER_FOR;
            self.node.raft.bcast_append();
        }
        self.disk.write(Write::Compact(snapshot));
        self.is_dirty = true;
    }

    /// The snapshot that was asked for could not be taken, so another is due.
    pub fn handle_no_snapshot(&mut self, _: Ticket) {
        self.snapshots.taking = None;
        self.snapshots.log_bytes = usize::MAX / 2;
        self.is_dirty = true;
    }

    pub(super) fn tend_snapshots(&mut self) {
        let transfers = std::mem::take(&mut self.snapshots.sending);
        self.snapshots.sending = transfers
            .into_iter()
            .filter_map(|(to, transfer)| Some((to, self.send_chunks(to, transfer)?)))
            .collect();
        if self.clock.now >= self.snapshots.offer_ends_at {
            self.node.mut_store().on_offer = None;
        }

        let base_bytes = self.config.settings.snapshot_after_bytes;
        let snapshots = &mut self.snapshots;
        let due_bytes = base_bytes.max(2 * snapshots.last_bytes) as f64 * snapshots.stretch;
        let is_due = snapshots.log_bytes as f64 > due_bytes;
        if (is_due || self.node.store().snapshot_wanted.get()) && snapshots.taking.is_none() {
            (snapshots.taking, snapshots.log_bytes) = (Some(self.applied.index), 0);
            let ticket = Ticket { position: self.applied, seating: self.seating.clone() };
            self.outputs.push_back(Output::Snapshot(ticket));
        }

        // Keep a little for whoever may turn out to be behind, and much more for those known to be.
        let applied = self.node.raft.raft_log.applied;
        let most_bytes = (4 * base_bytes).max(2 * snapshots.last_bytes).min(MAX_KEPT_BYTES);
        let unneeded = self.oldest_needed().min(applied);
        self.node.mut_store().trim(unneeded, base_bytes / 2);
        self.node.mut_store().trim(applied, most_bytes);
    }

    pub(super) fn start_transfer(&mut self, to: Id) {
        match (self.node.store().on_offer.clone(), self.peers.backlog(to)) {
            (Some(snapshot), Some((link, _))) => {
                let transfer = Transfer { snapshot, term: self.term(), link, next_offset: Some(0) };
                self.snapshots.sending.insert(to, transfer);
            }
            _ => self.node.report_snapshot(to, SnapshotStatus::Failure),
        }
    }

    /// Offers Raft a snapshot that has arrived whole from the leader of `term`.
    pub(super) fn install(&mut self, leader: Name, term: Term, snapshot: Snapshot) {
        if term < self.term() {
            return;
        }
        if self.contradicts_commit(snapshot.position) {
            return self.halt(self.config.address.clone(), snapshot.position.index);
        }
        // Raft refuses a snapshot whose seating does not include us, as one from before a roll call
        // would not. The real seating is put back before Raft can act on this.
        let mut stand_in = eraftpb::Snapshot::from(snapshot.position);
        stand_in.mut_metadata().mut_conf_state().voters.push(self.id());
        let msg_type = MessageType::MsgSnapshot;
        let mut message =
            eraftpb::Message { msg_type, from: leader.id, term, ..Default::default() };
        message.set_snapshot(stand_in);
        self.drain_raft();
        self.snapshots.installing = Some(snapshot);
        self.node.step(message).expect("Raft takes a snapshot from anyone");
        self.heard_from_leader(leader);
        self.drain_raft();
        self.snapshots.installing = None;
    }

    /// Raft has accepted the snapshot in the place of the log.
    pub(super) fn finish_install(&mut self) {
        let snapshot = self.snapshots.installing.take().expect("Raft got it from `install`");
        self.node.mut_store().reset(snapshot.position);
        self.disk.write(Write::Install(snapshot.clone()));
        self.restore(snapshot);
    }

    pub(super) fn restore(&mut self, snapshot: Snapshot) {
        (self.snapshots.last_bytes, self.snapshots.log_bytes) = (snapshot.data.len(), 0);
        self.applied = snapshot.position;
        self.set_seating(snapshot.seating);
        self.outputs.push_back(Output::Restore(snapshot.data));
    }

    /// Sends as much as the window allows, and hands back the transfer unless it is over.
    fn send_chunks(&mut self, to: Id, mut transfer: Transfer) -> Option<Transfer> {
        let Transfer { snapshot, term, link, next_offset } = &mut transfer;
        let state = self.node.raft.prs().get(to)?.state;
        if *term != self.term() || state != ProgressState::Snapshot {
            return None;
        }
        let status = loop {
            let backlog = self.peers.backlog(to).filter(|(current, _)| current == link);
            match (backlog, *next_offset) {
                (None, _) => break SnapshotStatus::Failure,
                // What Raft sends next follows on the same link, and is refused if this is lost.
                (Some(_), None) => break SnapshotStatus::Finish,
                (Some((_, WINDOW_BYTES..)), _) => return Some(transfer),
                (Some(_), Some(offset)) => {
                    let total = snapshot.data.len();
                    let end = total.min(offset + self.config.settings.chunk_bytes);
                    let chunk = Message::Chunk {
                        term: *term,
                        of: snapshot.clone(),
                        total_bytes: total as u64,
                        offset: offset as u64,
                        bytes: snapshot.data.slice(offset..end),
                    };
                    self.peers.send(to, chunk);
                    *next_offset = (end < total).then_some(end);
                }
            }
        };
        self.node.report_snapshot(to, status);
        None
    }

    /// The last entry that no other replica is known to need.
    fn oldest_needed(&self) -> u64 {
        if !self.is_leader() {
            return u64::MAX;
        }
        let needs = self.node.raft.prs().iter().map(|(_, p)| p.matched.max(p.pending_snapshot));
        needs.min().unwrap_or(u64::MAX)
    }
}
