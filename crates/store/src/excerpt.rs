//! The bytes of a partial read, as they are put together.

use std::ops::Range;

use allback_protocol::TableId;
use bytes::Bytes;

use crate::StoreError;
use crate::cache::{Cache, Cached, Piece};
use crate::manifest::CHUNK_BYTES;

/// It is filled from the front, on its reader's own thread, since a copy on disk may make it wait.
pub(crate) struct Excerpt {
    table: TableId,
    /// The table is no more than one chunk, so it is not cached a second time as that.
    is_one_chunk: bool,
    missing: Range<usize>,
    bytes: Vec<u8>,
}

impl Excerpt {
    pub fn new(table: TableId, len: u64, range: Range<u64>) -> Result<Excerpt, StoreError> {
        if range.start > range.end || range.end > len {
            return Err(StoreError::OutOfRange { table, range, len });
        }
        let missing = range.start as usize..range.end as usize;
        Ok(Excerpt { table, is_one_chunk: len <= CHUNK_BYTES as u64, missing, bytes: Vec::new() })
    }

    /// The pieces that it lacks, in order.
    pub fn missing(&self) -> impl Iterator<Item = Piece> + use<> {
        let Excerpt { table, is_one_chunk, .. } = *self;
        let end = if self.missing.is_empty() { 0 } else { self.missing.end.div_ceil(CHUNK_BYTES) };
        let chunks = self.missing.start / CHUNK_BYTES..end;
        chunks.map(move |index| Piece { table, chunk: (!is_one_chunk).then_some(index) })
    }

    /// Takes as much as the cache has at hand, and says whether it is complete.
    pub fn take_cached(&mut self, cache: &Cache) -> bool {
        let whole = cache.get_whole(Piece::whole(self.table));
        let chunks = self.missing().map_while(|piece| cache.get_whole(piece));
        for copy in whole.into_iter().chain(chunks) {
            self.take(&copy);
        }
        self.missing.is_empty()
    }

    /// Takes from a whole copy whatever comes next.
    pub fn take(&mut self, copy: &Cached) {
        let first = copy.piece.chunk.unwrap_or(0) * CHUNK_BYTES;
        let next = self.missing.start.checked_sub(first).and_then(|at| copy.bytes().get(at..));
        let (next, had) = (next.unwrap_or_default(), self.bytes.len());
        self.bytes.extend_from_slice(&next[..next.len().min(self.missing.len())]);
        if copy.is_damaged() {
            self.bytes.truncate(had);
        }
        self.missing.start += self.bytes.len() - had;
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}
