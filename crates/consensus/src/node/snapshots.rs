//! Taking snapshots, sending them in chunks, and forgetting old entries.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use allback_protocol::blob::{Blob, BlobId};
use allback_protocol::link::{LinkId, Time};
use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, SnapshotStatus};

use super::Consensus;
use crate::configuration::Id;
use crate::wire::{Chunk, Message, Name};
use crate::{Entry, Output, Settings, Snapshot, Term, Ticket, Write};

/// How much of a snapshot may be on its way to one replica.
const WINDOW_BYTES: u64 = 8 << 20;
/// How much of one that arrives may wait in memory for the disk.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// However small they are, this many entries call for a snapshot: each may take a block of disk.
const MAX_ENTRIES: usize = 16 << 10;
/// The most log that is kept in memory for a replica that is behind, however large the state is.
const MAX_KEPT_BYTES: usize = 1 << 30;
/// So much is kept even of what every seat has, since one may lose its last writes with its power.
const LEAST_KEPT_BYTES: usize = 1 << 20;
/// How long a snapshot waits in memory for the replicas that need it.
const OFFER_FOR: Duration = Duration::from_secs(1);
/// How long one that was being sent waits in memory for a new link.
const RESUME_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Snapshots {
    /// The size of the last snapshot, and of the entries applied since.
    last_bytes: usize,
    log_bytes: usize,
    /// The size of its blobs, which cost nothing to save again, but take time to send.
    blob_bytes: usize,
    /// Up to a quarter more, so that a bank's replicas do not all stop for a snapshot at once.
    stretch: f64,
    /// The index at which the state machine is taking one.
    taking: Option<u64>,
    offer_ends_at: Time,
    sending: BTreeMap<Id, SnapshotTransfer>,
    /// The blobs of the last snapshot that each replica was sent to its end.
    sent: BTreeMap<Id, BTreeSet<BlobId>>,
    /// The blobs of the last one that was installed here, as long as the state has them.
    installed: BTreeMap<BlobId, Blob>,
    /// The snapshot that is arriving, with its whole blobs, and the bytes so far of its next part.
    arriving: Option<(Snapshot, Vec<u8>)>,
    /// The term of its sender. Another leader's snapshot of the same state need not have the same bytes.
    arriving_term: Term,
    /// The snapshot that Raft is deciding on.
    installing: Option<Snapshot>,
}

struct SnapshotTransfer {
    snapshot: Snapshot,
    term: Term,
    link: LinkId,
    /// When it last had a link, and whether that is no longer its first.
    linked_at: Time,
    is_resumed: bool,
    /// The blobs that the receiver has. If they were all sent again each time, the log that follows
    /// might always be gone by the end.
    repeats: BTreeSet<BlobId>,
    /// The part and the offset of the next chunk. None once the last has been sent.
    next: Option<(usize, usize)>,
    /// The same for each chunk that is on its way, and how many bytes the link had been given with it.
    unconfirmed: VecDeque<((usize, usize), u64)>,
}

impl Snapshots {
    pub fn new(rng: &mut fastrand::Rng) -> Snapshots {
        Snapshots { stretch: 1.0 + rng.f64() / 4.0, ..Snapshots::default() }
    }

    /// Whether the blobs of a snapshot that arrives are piling up in memory. They are written in order.
    pub fn has_much_unwritten(&self) -> bool {
        let newest_first = self.arriving.iter().flat_map(|(it, _)| it.blobs.iter().rev());
        let unwritten = newest_first.map(Blob::unsaved_bytes).take_while(|&bytes| bytes > 0);
        unwritten.sum::<usize>() > MAX_UNWRITTEN_BYTES
    }

    /// The size of the last snapshot, and of the blobs of one that is arriving.
    pub fn bytes(&self) -> usize {
        let arriving = self.arriving.iter().flat_map(|(it, _)| &it.blobs);
        self.last_bytes + self.blob_bytes + arriving.map(Blob::size).sum::<usize>()
    }

    pub fn count(&mut self, applied: &Entry, settings: &Settings) {
        self.log_bytes += applied.bytes().max(settings.snapshot_after_bytes / MAX_ENTRIES);
        // Entries are flowing, so whoever was sending a snapshot has stopped.
        self.arriving.take_if(|(snapshot, _)| snapshot.position.index <= applied.position.index);
    }

    /// The part and the offset that come next, if this is the snapshot that is arriving.
    fn expected(&self, term: Term, of: &Snapshot) -> Option<(usize, usize)> {
        let (snapshot, bytes) = self.arriving.as_ref()?;
        let is_same = (self.arriving_term, snapshot.position, &snapshot.configuration)
            == (term, of.position, &of.configuration);
        is_same.then_some((snapshot.blobs.len(), bytes.len()))
    }

    /// Adds the chunk that was expected, and returns its part if that is now whole.
    fn assemble(&mut self, chunk: &Chunk) -> Option<Bytes> {
        let (_, bytes) = self.arriving.as_mut()?;
        // Growing step by step would copy gigabytes between two heartbeats.
        let _ = bytes.try_reserve_exact(chunk.part_bytes.saturating_sub(bytes.len()));
        bytes.extend_from_slice(&chunk.bytes);
        (bytes.len() == chunk.part_bytes).then(|| std::mem::take(bytes).into())
    }

    fn note_size(&mut self, snapshot: &Snapshot) {
        self.last_bytes = snapshot.data.len();
        self.blob_bytes = snapshot.blobs.iter().map(Blob::size).sum();
    }
}

impl Consensus {
    /// Takes the snapshot that [`Output::Snapshot`] asked for.
    pub fn handle_snapshot(&mut self, ticket: Ticket, data: Bytes) {
        self.snapshots.taking = None;
        let Ticket { position, configuration, blobs } = ticket;
        let snapshot = Snapshot { position, configuration, data, blobs };
        self.snapshots.note_size(&snapshot);
        let installed = std::mem::take(&mut self.snapshots.installed);
        let in_use = snapshot.blobs.iter().filter(|it| installed.contains_key(&it.id()));
        self.snapshots.installed = in_use.map(|it| (it.id(), it.clone())).collect();
        self.snapshots.sent.retain(|&id, _| self.node.raft.prs().get(id).is_some());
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
        self.hasten_snapshot();
    }

    /// Makes a snapshot due, however little the log has grown.
    pub fn hasten_snapshot(&mut self) {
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
        // A long log saves work, but it must leave room for the snapshot that ends it.
        let last_bytes = snapshots.last_bytes;
        let longest = if self.is_short_of_room { last_bytes / 2 } else { 2 * last_bytes };
        let due_bytes = base_bytes.max(longest) as f64 * snapshots.stretch;
        let is_due = snapshots.log_bytes as f64 > due_bytes;
        if (is_due || self.node.store().snapshot_wanted.get()) && snapshots.taking.is_none() {
            (snapshots.taking, snapshots.log_bytes) = (Some(self.applied.index), 0);
            let (position, configuration) = (self.applied, self.configuration.clone());
            let ticket = Ticket { position, configuration, blobs: Vec::new() };
            self.outputs.push_back(Output::Snapshot(ticket));
        }

        // Keep a little for whoever may turn out to be behind, and much more for those known to be.
        let applied = self.node.raft.raft_log.applied;
        let to_send = 2 * snapshots.last_bytes + snapshots.blob_bytes / 4;
        let most_bytes = (4 * base_bytes).max(to_send).min(MAX_KEPT_BYTES);
        let unneeded = self.oldest_needed().min(applied);
        let everywhere = self.committed_everywhere().min(unneeded);
        // Without the first entry, a blank replica is sent a snapshot. If it got only the start of
        // the log, it would be an old disk that nobody has counted.
        self.node.mut_store().trim(applied.min(1), 0);
        self.node.mut_store().trim(everywhere, LEAST_KEPT_BYTES);
        self.node.mut_store().trim(unneeded, base_bytes / 2);
        self.node.mut_store().trim(applied, most_bytes);
    }

    pub(super) fn start_transfer(&mut self, to: Id) {
        // One from before a seat moved would make an old disk of a folder that was released and wiped.
        let seats = &self.configuration;
        self.node.mut_store().on_offer.take_if(|it| !it.configuration.has_same_addresses(seats));
        match (self.node.store().on_offer.clone(), self.peers.backlog(to)) {
            (Some(snapshot), Some((link, _))) => {
                let repeats = self.snapshots.sent.get(&to).cloned().unwrap_or_default();
                let transfer = SnapshotTransfer {
                    snapshot,
                    term: self.term(),
                    link,
                    linked_at: self.clock.now,
                    is_resumed: false,
                    repeats,
                    next: Some((0, 0)),
                    unconfirmed: VecDeque::new(),
                };
                self.snapshots.sending.insert(to, transfer);
            }
            _ => self.node.report_snapshot(to, SnapshotStatus::Failure),
        }
    }

    /// Makes the next snapshot for `to` one without repeats, and gives up any that has some.
    pub(super) fn send_in_full(&mut self, to: Id) {
        self.snapshots.sent.remove(&to);
        self.give_up_transfer(to, |it| !it.repeats.is_empty());
    }

    /// Gives up a transfer that was resumed in vain. The news may be late for any other.
    pub(super) fn send_from_start(&mut self, to: Id) {
        self.give_up_transfer(to, |it| it.is_resumed);
    }

    fn give_up_transfer(&mut self, to: Id, is_futile: fn(&SnapshotTransfer) -> bool) {
        if self.snapshots.sending.get(&to).is_some_and(is_futile) {
            self.snapshots.sending.remove(&to);
            self.node.report_snapshot(to, SnapshotStatus::Failure);
        }
    }

    pub(super) fn take_chunk(&mut self, leader: Name, term: Term, of: Snapshot, chunk: &Chunk) {
        let at = (chunk.part, chunk.offset);
        if at == (0, 0) {
            self.snapshots.arriving = Some((of.clone(), Vec::new()));
            self.snapshots.arriving_term = term;
        }
        match self.snapshots.expected(term, &of) {
            Some(expected) if at == expected => {}
            // It came before, on a link that broke.
            Some(expected) if at < expected => return,
            _ => {
                self.peers.send(leader.id, Message::LacksStart);
                return;
            }
        }
        let Some(part) = self.snapshots.assemble(chunk) else { return };
        if let Some((snapshot, _)) = self.snapshots.arriving.take_if(|_| chunk.blob.is_none()) {
            self.install(leader, term, Snapshot { data: part, ..snapshot });
        } else if let Some((snapshot, _)) = &mut self.snapshots.arriving {
            let blob = match chunk.blob.filter(|_| chunk.is_repeat) {
                Some(id) => self.snapshots.installed.get(&id).cloned(),
                None => Some(Blob::new(part)),
            };
            let Some(blob) = blob.filter(|it| Some(it.id()) == chunk.blob) else {
                // It must not take the place of a sound log. The leader will try again.
                tracing::warn!("a snapshot from {} is damaged or incomplete", leader.address);
                self.snapshots.arriving = None;
                self.peers.send(leader.id, Message::LacksBlob);
                return;
            };
            snapshot.blobs.push(blob.clone());
            self.disk.write(Write::Blob(blob));
        }
    }

    /// Offers Raft a snapshot that has arrived whole from the leader of `term`.
    fn install(&mut self, leader: Name, term: Term, snapshot: Snapshot) {
        if term < self.term() {
            return;
        }
        if self.contradicts_commit(snapshot.position) {
            return self.halt(self.config.address.clone(), snapshot.position.index);
        }
        // Raft refuses a snapshot whose configuration does not include us, as one from before a roll call
        // would not. The real configuration is put back before Raft can act on this.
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
        self.snapshots.installed = snapshot.blobs.iter().map(|it| (it.id(), it.clone())).collect();
        self.restore(snapshot);
    }

    pub(super) fn restore(&mut self, snapshot: Snapshot) {
        self.snapshots.note_size(&snapshot);
        self.snapshots.log_bytes = 0;
        self.applied = snapshot.position;
        self.set_configuration(snapshot.configuration);
        self.outputs.push_back(Output::Restore(snapshot.data, snapshot.blobs));
    }

    /// Sends as much as the window allows, and hands back the transfer unless it is over.
    fn send_chunks(&mut self, to: Id, mut transfer: SnapshotTransfer) -> Option<SnapshotTransfer> {
        let SnapshotTransfer {
            snapshot,
            term,
            link,
            linked_at,
            is_resumed,
            repeats,
            next,
            unconfirmed,
        } = &mut transfer;
        let Snapshot { position, configuration, data, blobs } = &*snapshot;
        let state = self.node.raft.prs().get(to)?.state;
        if *term != self.term() || state != ProgressState::Snapshot {
            return None;
        }
        // One whose disk hangs counts as absent, though its links still take all that is sent.
        let has_room = self.peers.present().any(|it| it.name.id == to && !it.is_swamped);
        let status = loop {
            let Some((current, backlog)) = self.peers.backlog(to) else {
                if self.clock.now < *linked_at + RESUME_WITHIN {
                    return Some(transfer);
                }
                break SnapshotStatus::Failure;
            };
            *linked_at = self.clock.now;
            if std::mem::replace(link, current) != current {
                *next = unconfirmed.drain(..).next().map(|(at, _)| at).or(*next);
                *is_resumed = true;
            }
            let received = self.peers.sent_in_bulk(to) - backlog;
            unconfirmed.retain(|&(_, sent)| sent > received);
            match *next {
                None if unconfirmed.is_empty() => break SnapshotStatus::Finish,
                Some((part, offset)) if has_room && backlog < WINDOW_BYTES => {
                    let blob = blobs.get(part);
                    let is_repeat = blob.is_some_and(|it| repeats.contains(&it.id()));
                    let part_bytes =
                        if is_repeat { 0 } else { blob.map_or(data.len(), Blob::size) };
                    if let Some(blob) = blob.filter(|_| offset == 0) {
                        blob.read_ahead(0..part_bytes);
                    }
                    let end = part_bytes.min(offset + self.config.settings.chunk_bytes);
                    let bytes =
                        blob.map_or_else(|| data.slice(offset..end), |it| it.read(offset..end));
                    let blob = blob.map(Blob::id);
                    let chunk =
                        Box::new(Chunk { part, blob, is_repeat, part_bytes, offset, bytes });
                    let (configuration, data, blobs) =
                        (configuration.clone(), Bytes::new(), Vec::new());
                    let of = Box::new(Snapshot { position: *position, configuration, data, blobs });
                    self.peers.send(to, Message::Chunk { term: *term, of, chunk });
                    let next_part = blob.map(|_| (part + 1, 0));
                    *next = if end < part_bytes { Some((part, end)) } else { next_part };
                    unconfirmed.push_back(((part, offset), self.peers.sent_in_bulk(to)));
                    if next.is_none() {
                        self.snapshots
                            .sent
                            .insert(to, snapshot.blobs.iter().map(Blob::id).collect());
                    }
                }
                _ => return Some(transfer),
            }
        };
        self.node.report_snapshot(to, status);
        None
    }

    /// The last entry that every seat is known to have seen committed.
    fn committed_everywhere(&self) -> u64 {
        let seats = self.configuration.all_voters().map(|seat| self.peers.at(&seat.address));
        seats.map(|there| there.map_or(0, |it| it.committed.index)).min().unwrap_or(0)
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

#[test]
fn a_kill_while_a_snapshot_replaces_entries_of_a_later_term_costs_no_vote() {
    use allback_protocol::BankId;

    use crate::{Config, Position, Saved};

    let entry = |term, index| Entry {
        position: Position { term, index },
        is_configuration: false,
        data: Bytes::from_static(b"entry"),
    };
    let old = Saved::new_bank(1, &["me".into(), "leader".into(), "third".into()]).unwrap();
    let mut disk = Saved { term: 3, ..old.clone() };
    disk.entries.extend((2..10).map(|index| entry(3, index)));
    let config = Config {
        host: String::new(),
        bank: BankId::FIRST,
        logic: 0,
        address: "me".into(),
        domain: String::new(),
        peers: Vec::new(),
        seed: 1,
        token: None,
        settings: Settings::default(),
    };
    let mut consensus = Consensus::new(config, disk.clone(), Time::ZERO);
    let (position, configuration) = (entry(2, 5).position, consensus.configuration.clone());
    let snapshot = Snapshot { position, configuration, data: Bytes::new(), blobs: Vec::new() };
    let leader = Name {
        bank: BankId::FIRST,
        logic: 0,
        lineage: Some(1),
        emblems: Default::default(),
        has_run: true,
        address: "leader".into(),
        id: 99,
    };
    consensus.install(leader, 4, snapshot);
    // As when entries that follow the snapshot are replaced before it is durable.
    consensus.disk.give_up_after(position);

    let token = consensus.token();
    assert!(token.fits(&disk) && !token.fits(&old));
    while let Some(write) = consensus.poll_write() {
        disk.apply(write);
        assert!(token.fits(&disk));
    }
    assert!(disk.snapshot.is_some());
}
