//! The bytes of a partial read, as they are put together.

use std::ops::Range;

use allback_protocol::TableId;
use bytes::Bytes;

use crate::StoreError;
use crate::cache::{Cache, Cached, Part};
use crate::manifest::CHUNK_BYTES;
use crate::proof::BLOCK_BYTES;

/// It is filled from the front, on its reader's own thread, since a copy on disk may make it wait.
pub(crate) struct Excerpt {
    table: TableId,
    table_len: usize,
    missing: Range<usize>,
    /// The length of the cached part that ends where the missing bytes begin.
    stride: usize,
    bytes: Vec<u8>,
}

impl Excerpt {
    pub fn new(table: TableId, len: u64, range: Range<u64>) -> Result<Excerpt, StoreError> {
        if range.start > range.end || range.end > len {
            return Err(StoreError::OutOfRange { table, range, len });
        }
        let missing = range.start as usize..range.end as usize;
        Ok(Excerpt { table, table_len: len as usize, missing, stride: 0, bytes: Vec::new() })
    }

    /// The parts to fetch, in order. A reader that goes through a table in small steps would pay a
    /// round trip for each block, so one that follows on from a part gets up to twice as much.
    pub fn missing(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let start = self.missing.start - self.missing.start % BLOCK_BYTES;
        let stride = self.stride.next_power_of_two();
        let ahead = (start + stride).next_multiple_of(2 * stride);
        let ahead = ahead.min((start + 1).next_multiple_of(CHUNK_BYTES));
        let end = self.missing.end.max(ahead).next_multiple_of(BLOCK_BYTES).min(self.table_len);
        let chunks = start / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES);
        chunks.map(move |index| start.max(index * CHUNK_BYTES)..end.min((index + 1) * CHUNK_BYTES))
    }

    /// Takes as much as the cache has at hand, and says whether it is complete.
    pub fn take_cached(&mut self, cache: &Cache) -> bool {
        if let Some(copy) = cache.get_whole(self.table) {
            self.take_whole(&copy);
        }
        self.stride = 0;
        while !self.missing.is_empty()
            && let Some(part) = cache.part_up_to(self.table, self.missing.start)
        {
            if part.end() <= self.missing.start {
                let follows_on = self.missing.start - part.end() < BLOCK_BYTES;
                self.stride = if follows_on { part.bytes.len() } else { 0 };
                break;
            }
            self.take_part(&part);
        }
        self.missing.is_empty()
    }

    pub fn take_whole(&mut self, copy: &Cached) {
        if self.missing.is_empty() || copy.copy_out(self.missing.clone(), &mut self.bytes) {
            self.missing.start = self.missing.end;
        }
    }

    /// Takes from a part whatever comes next.
    pub fn take_part(&mut self, part: &Part) {
        let next = self.missing.start.checked_sub(part.start).and_then(|at| part.bytes.get(at..));
        let next = next.unwrap_or_default();
        let next = &next[..next.len().min(self.missing.len())];
        self.bytes.extend_from_slice(next);
        self.missing.start += next.len();
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}
