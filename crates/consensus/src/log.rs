//! The recent end of the log, in memory, in the form that the `raft` crate reads.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{self, EntryType};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::configuration::Id;
use crate::{Entry, Position, Snapshot, Term};

/// Entries are here from the moment that they are handed to the disk. The disk is never read back:
/// a replica that needs older entries than these gets a fresh snapshot.
pub struct Log {
    /// The entry before the first one here.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
    /// The term, vote and commit index at the start.
    initial: (Term, Id, u64),
    /// A snapshot that is kept briefly for replicas that are far behind.
    pub on_offer: Option<Snapshot>,
    /// Set when Raft asks for a snapshot and none is on offer.
    pub snapshot_wanted: Cell<bool>,
}

impl Log {
    pub fn new(term: Term, vote: Id, commit: u64, base: Position, entries: Vec<Entry>) -> Log {
        Log {
            base,
            bytes: entries.iter().map(Entry::bytes).sum(),
            entries: entries.into(),
            initial: (term, vote, commit.max(base.index)),
            on_offer: None,
            snapshot_wanted: Cell::new(false),
        }
    }

    /// Adds entries in the place of any from the first one's index on. If there were some, it
    /// returns the last that was kept.
    pub fn append(&mut self, entries: &[Entry]) -> Option<Position> {
        let offset = self.offset(entries.first()?.position.index);
        let kept = offset.checked_sub(1).map_or(self.base, |last| self.entries[last].position);
        let kept = (offset < self.entries.len()).then_some(kept);
        let replaced = self.entries.drain(offset..);
        self.bytes -= replaced.map(|entry| entry.bytes()).sum::<usize>();
        self.bytes += entries.iter().map(Entry::bytes).sum::<usize>();
        self.entries.extend(entries.iter().cloned());
        kept
    }

    /// Forgets everything, and continues after `base`.
    pub fn reset(&mut self, base: Position) {
        self.base = base;
        self.entries.clear();
        self.bytes = 0;
        self.on_offer = None;
    }

    /// Forgets old entries, up to `last_index` at most, while there are more than `keep_bytes`.
    pub fn trim(&mut self, last_index: u64, keep_bytes: usize) {
        while self.bytes > keep_bytes
            && let Some(entry) = self.entries.pop_front_if(|e| e.position.index <= last_index)
        {
            self.bytes -= entry.bytes();
            self.base = entry.position;
        }
    }

    /// The entries that follow `index`.
    pub fn after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(self.offset(index.max(self.base.index) + 1)..)
    }

    fn offset(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let mut state = RaftState::default();
        (state.hard_state.term, state.hard_state.vote, state.hard_state.commit) = self.initial;
        Ok(state)
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let is_first = bytes == 0;
            bytes += entry.bytes() as u64;
            is_first || bytes <= max_bytes
        };
        let entries = self.entries.range(self.offset(low)..self.offset(high));
        Ok(entries.take_while(fits).cloned().map(Into::into).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index <= self.base.index {
            let base = (index == self.base.index).then_some(self.base.term);
            return base.ok_or(StorageError::Compacted.into());
        }
        let entry = self.entries.get(self.offset(index)).ok_or(StorageError::Unavailable)?;
        Ok(entry.position.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    /// Raft sees only where the snapshot stands. Its bytes travel in chunks, outside Raft.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        match &self.on_offer {
            Some(snapshot) if snapshot.position.index >= self.base.index => {
                Ok(snapshot.position.into())
            }
            _ => {
                self.snapshot_wanted.set(true);
                Err(StorageError::SnapshotTemporarilyUnavailable.into())
            }
        }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(Entry { position: Position { term, index }, is_configuration, data }: Entry) -> Self {
        // Raft must know which entries change the configuration, but it never looks inside ours.
        let entry_type =
            if is_configuration { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        eraftpb::Entry { entry_type, term, index, data, ..Default::default() }
    }
}

impl From<eraftpb::Entry> for Entry {
    fn from(entry: eraftpb::Entry) -> Self {
        Entry {
            position: Position { term: entry.term, index: entry.index },
            is_configuration: entry.entry_type != EntryType::EntryNormal,
            data: entry.data,
        }
    }
}

impl From<Position> for eraftpb::Snapshot {
    fn from(position: Position) -> Self {
        let mut snapshot = eraftpb::Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (position.term, position.index);
        snapshot
    }
}
