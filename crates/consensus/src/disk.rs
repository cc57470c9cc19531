//! What a replica keeps on disk, and the writes that change it.

use std::cmp::Ordering;
use std::collections::VecDeque;

use allback_protocol::blob::Blob;
use allback_protocol::link::Address;
use allback_protocol::{Restoration, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Term;
use crate::configuration::{BadSeats, Configuration};

/// All that is on a replica's disk. The default is a blank disk.
///
/// It holds neither an id nor a vote: they are in the [`RestartToken`](crate::RestartToken), or end
/// with the process.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Saved {
    /// The highest term seen.
    pub term: Term,
    /// An index that is known to be committed. It may lag.
    pub commit: u64,
    /// The latest snapshot.
    pub snapshot: Option<Snapshot>,
    /// The entries that follow the snapshot, without gaps.
    pub entries: Vec<Entry>,
    /// What tells an empty log from that of a folder which has just been wiped.
    pub past: Option<Past>,
}

/// What a replica remembers for as long as its log is empty. A wipe takes it along.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Past {
    /// It has found its log damaged, so its disk is one of the minority that may go bad.
    Damaged,
    /// It had a log that only another release can use.
    Outdated {
        /// No entry of that came after this one. It is 0 if there was none.
        last_index: u64,
    },
    /// It stands in for a backup that is missing, and was there before its bank's first start.
    Excused,
}

/// A change to the disk. Writes must become durable in order, each whole or not at all.
#[derive(Clone, Debug)]
pub enum Write {
    /// Extends the log.
    Append(Append),
    /// Replaces the whole log with a snapshot from the leader.
    Install(Snapshot),
    /// Replaces the start of the log with this replica's own snapshot. Nothing depends on it, so
    /// it may be reported as written at once and carried out at leisure.
    Compact(Snapshot),
    /// Part of a snapshot that is still arriving. It need not be durable, but should leave memory.
    Blob(Blob),
    /// Replaces [`Saved::past`].
    Past(Option<Past>),
    /// Changes nothing, but takes as long as an [`Append`] would.
    Probe,
}

/// New entries, and the state that goes with them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Append {
    /// The highest term seen.
    pub term: Term,
    /// An index that is known to be committed.
    pub commit: u64,
    /// They replace whatever the log holds from the first one's index on.
    pub entries: Vec<Entry>,
}

/// A place in the log. Of two logs, the one that ends at the greater position is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The term in which the entry was made.
    pub term: Term,
    /// The entry's number, from 1.
    pub index: u64,
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place.
    pub position: Position,
    /// Whether `data` is a change of configuration, not something for the state machine.
    pub(crate) is_configuration: bool,
    /// Its contents.
    pub data: Bytes,
}

/// The state after some entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The last entry that it covers.
    pub position: Position,
    pub(crate) configuration: Configuration,
    /// The state machine's bytes. They may be huge, so serde skips them: store them separately.
    #[serde(skip)]
    pub data: Bytes,
    /// The parts of the state that never change. Other snapshots may have the same, so store each once.
    #[serde(skip)]
    pub blobs: Vec<Blob>,
}

/// A disk for simulations. A clone of [`saved`](Self::saved), put back later, is an old disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    /// What would survive a power loss.
    pub saved: Saved,
    unsynced: VecDeque<Write>,
}

impl Position {
    /// The bits of an index above these are its era.
    const ERA_SHIFT: u32 = 40;

    /// How many [barriers](crate::Barrier) the bank has gone on from.
    pub fn era(self) -> u64 {
        self.index >> Position::ERA_SHIFT
    }

    /// The index with which its era began.
    pub(crate) fn start_of_era(self) -> u64 {
        self.era() << Position::ERA_SHIFT
    }

    /// Where the log begins that follows a barrier in this place.
    pub(crate) fn in_next_era(self) -> Position {
        Position { index: (self.era() + 1) << Position::ERA_SHIFT, ..self }
    }
}

impl Ord for Position {
    fn cmp(&self, other: &Position) -> Ordering {
        (self.era(), self.term, self.index).cmp(&(other.era(), other.term, other.index))
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Position) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Saved {
    /// The disk of **one** replica of a new bank with seats at `addresses`. The others start blank.
    ///
    /// `lineage` must be random: it tells this bank from any other created at the same addresses.
    pub fn new_bank(lineage: u64, addresses: &[Address]) -> Result<Saved, BadSeats> {
        let entries = vec![Entry::founding(&Configuration::founding(lineage, addresses)?)];
        Ok(Saved { term: 1, commit: 1, entries, ..Saved::default() })
    }

    /// The same log under another lineage, so that it never mixes with one that was not restored.
    ///
    /// `emblem` must be random: it tells this folder from those of any other restore under the same name.
    pub fn restored(mut self, restoration: Restoration, emblem: u64) -> Saved {
        let restore = |configuration: &mut Configuration| {
            configuration.lineage = restoration.lineage(configuration.lineage);
            (configuration.roll_call, configuration.emblems) = (0, [emblem].into());
        };
        self.snapshot.iter_mut().for_each(|snapshot| restore(&mut snapshot.configuration));
        for entry in &mut self.entries {
            if let Some(mut configuration) = entry.configuration() {
                restore(&mut configuration);
                *entry = Entry::of_configuration(entry.position, &configuration);
            }
        }
        self
    }

    /// The addresses of the bank's seats, as far as it knows them.
    pub fn seats(&self) -> Vec<Address> {
        let last = self.configuration();
        last.iter().flat_map(|it| it.all_voters()).map(|seat| seat.address.clone()).collect()
    }

    /// Tells its log from that of any other creation or restore. A blank disk has none.
    pub fn lineage(&self) -> Option<u64> {
        self.configuration().map(|it| it.lineage)
    }

    fn configuration(&self) -> Option<Configuration> {
        let last = self.entries.iter().rev().find_map(Entry::configuration);
        last.or_else(|| Some(self.snapshot.as_ref()?.configuration.clone()))
    }

    /// Whether it holds no part of any bank's log.
    pub fn is_blank(&self) -> bool {
        self.snapshot.is_none() && self.entries.is_empty()
    }

    /// Whether the entries follow the snapshot without a gap, and reach the commit index.
    pub fn is_whole(&self) -> bool {
        let start = self.snapshot_index();
        self.entries.iter().zip(start + 1..).all(|(entry, index)| entry.position.index == index)
            && self.commit <= start + self.entries.len() as u64
    }

    /// Carries out a write.
    pub fn apply(&mut self, write: Write) {
        match write {
            Write::Append(Append { term, commit, entries }) => {
                (self.term, self.commit) = (term, commit);
                replace_from(&mut self.entries, entries);
            }
            Write::Install(snapshot) => {
                self.entries.clear();
                self.snapshot = Some(snapshot);
            }
            Write::Compact(snapshot) if snapshot.position.index > self.snapshot_index() => {
                self.entries.drain(..count_before(&self.entries, snapshot.position.index + 1));
                self.snapshot = Some(snapshot);
            }
            Write::Past(past) => self.past = past,
            Write::Compact(_) | Write::Blob(_) | Write::Probe => {}
        }
    }

    fn snapshot_index(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index)
    }
}

impl Append {
    /// Makes this stand for both itself and the append that follows it.
    pub fn extend(&mut self, next: Append) {
        (self.term, self.commit) = (next.term, next.commit);
        replace_from(&mut self.entries, next.entries);
    }
}

impl MemoryDisk {
    /// A disk that holds `saved`.
    pub fn new(saved: Saved) -> Self {
        MemoryDisk { saved, unsynced: VecDeque::new() }
    }

    /// Takes a write, which is not durable yet.
    pub fn write(&mut self, write: Write) {
        self.unsynced.push_back(write);
    }

    /// How many writes are not durable yet.
    pub fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    /// Makes up to `count` of the oldest writes durable, and returns how many it did, for
    /// [`Consensus::handle_written`](crate::Consensus::handle_written).
    pub fn sync(&mut self, count: usize) -> usize {
        let count = count.min(self.unsynced.len());
        self.unsynced.drain(..count).for_each(|write| self.saved.apply(write));
        count
    }

    /// Drops the writes that are not durable, and returns what the next start will find.
    pub fn crash(&mut self) -> Saved {
        self.unsynced.clear();
        self.saved.clone()
    }
}

impl Entry {
    /// The first entry of a bank's log.
    pub(crate) fn founding(configuration: &Configuration) -> Entry {
        Entry::of_configuration(Position { term: 1, index: 1 }, configuration)
    }

    pub(crate) fn of_configuration(position: Position, configuration: &Configuration) -> Entry {
        Entry { position, is_configuration: true, data: codec::encode(configuration) }
    }

    /// The configuration that it installs, if it is a well-formed change of configuration.
    pub(crate) fn configuration(&self) -> Option<Configuration> {
        self.is_configuration
            .then(|| codec::decode(&self.data).ok().filter(Configuration::is_valid))?
    }

    /// Roughly what it takes up, in memory or on disk.
    pub(crate) fn bytes(&self) -> usize {
        self.data.len() + 64
    }
}

fn replace_from(log: &mut Vec<Entry>, entries: Vec<Entry>) {
    if let Some(first) = entries.first() {
        log.truncate(count_before(log, first.position.index));
    }
    log.extend(entries);
}

fn count_before(log: &[Entry], index: u64) -> usize {
    log.partition_point(|entry| entry.position.index < index)
}
