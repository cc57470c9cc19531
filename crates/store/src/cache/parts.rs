//! The parts of tables that a worker has lately fetched for partial reads.

use std::collections::BTreeSet;
use std::ops::Range;

use allback_protocol::TableId;
use bytes::Bytes;
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use super::copy::Counted;

/// Some checked bytes from within one chunk of a table.
#[derive(Clone)]
pub(crate) struct Part {
    /// Where in the table they begin.
    pub start: usize,
    pub bytes: Bytes,
}

/// They are too many and too small to share with the machine's other workers.
pub(super) struct Parts {
    by_use: LruCache<(TableId, usize), (Bytes, Counted), FxBuildHasher>,
    starts: BTreeSet<(TableId, usize)>,
}

impl Part {
    /// It copies the bytes from before their proof, so that it does not keep a connection's buffer.
    pub fn new(range: &Range<usize>, proven: &[u8]) -> Part {
        Part { start: range.start, bytes: Bytes::copy_from_slice(&proven[..range.len()]) }
    }

    pub fn end(&self) -> usize {
        self.start + self.bytes.len()
    }
}

impl Parts {
    pub fn new() -> Parts {
        Parts { by_use: LruCache::unbounded_with_hasher(FxBuildHasher), starts: BTreeSet::new() }
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    /// The last part of `table` that begins at or before byte `at`.
    pub fn up_to(&mut self, table: TableId, at: usize) -> Option<Part> {
        let key = self.starts.range((table, 0)..=(table, at)).next_back()?;
        Some(Part { start: key.1, bytes: self.by_use.get(key)?.0.clone() })
    }

    pub fn insert(&mut self, table: TableId, part: Part, counted: Counted) {
        self.starts.insert((table, part.start));
        self.by_use.put((table, part.start), (part.bytes, counted));
    }

    /// Drops the one that was used longest ago, and says whether there was any.
    pub fn evict(&mut self) -> bool {
        self.by_use.pop_lru().is_some_and(|(key, _)| self.starts.remove(&key))
    }

    pub fn remove(&mut self, table: TableId) {
        for key in self.starts.extract_if((table, 0)..=(table, usize::MAX), |_| true) {
            self.by_use.pop(&key);
        }
    }

    /// The table of each.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.starts.iter().map(|&(table, _)| table)
    }
}
