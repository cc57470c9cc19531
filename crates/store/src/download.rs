//! Goes through the bytes of many tables and of all that they contain, a piece at a time, and caches none.

use std::sync::Arc;

use allback_protocol::TableId;
use allback_protocol::nesting::Extent;
use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};

use crate::manifest::CHUNK_BYTES;
use crate::nested::Shape;
use crate::node::StoreState;
use crate::{Store, StoreError, rent};

/// A piece has at most so many bytes, and so many pieces are fetched at once. That bounds the memory.
const PIECE_BYTES: usize = 4 * CHUNK_BYTES;
const PIECES_AT_ONCE: usize = 16;

/// The tables that are wanted, and how far their bytes have come. It takes about 100 bytes for each.
#[derive(Default)]
pub struct Download {
    shape: Shape,
    /// How many of them have been given whole.
    given: usize,
}

/// The next bytes of a table.
pub struct Piece {
    /// Which table.
    pub table: TableId,
    /// Whether the table begins with them. After an error, the last table begins again.
    pub is_first: bool,
    /// They are checked against the table's hash.
    pub bytes: Vec<Bytes>,
    /// If the table ends with them: the tables that it contains, in order.
    pub references: Option<Vec<TableId>>,
}

impl Download {
    /// Wants a table and all that it contains, unless it is wanted already.
    pub fn add(&mut self, table: TableId, extent: Extent) {
        self.shape.position(table, extent);
    }

    /// Gives `take` each table that it has not had, until that fails. The caller must hold a share of each that it has
    /// added since the last success. It waits and fails as [`Store::map`] does, and can then be called again.
    pub async fn run(
        &mut self,
        store: &Store,
        mut take: impl FnMut(Piece) -> std::io::Result<()>,
    ) -> Result<std::io::Result<()>, StoreError> {
        self.shape.relist_from(self.given);
        store.explore(&mut self.shape, |answer| answer).await?;
        let tables = &self.shape.tables;
        let starts = tables[self.given..].iter().flat_map(|table| {
            (0..table.1.len.max(1) as usize).step_by(PIECE_BYTES).map(move |start| (table, start))
        });
        let pieces = stream::iter(starts).map(async |((table, extent, inner), start)| {
            let end = (start + PIECE_BYTES).min(extent.len as usize);
            let chunks = (start..end).step_by(CHUNK_BYTES).map(|at| at..end.min(at + CHUNK_BYTES));
            let (table, len, chunks) = (*table, extent.len, Vec::from_iter(chunks));
            let fetch = async move |node: Arc<StoreState>| {
                rent::fetch_once(&node, (table, len), &chunks).await
            };
            let bytes = store.run(fetch).await?.into_iter().map(|part| part.bytes).collect();
            let references =
                (end as u64 == len).then(|| inner.iter().map(|&at| tables[at].0).collect());
            Ok::<_, StoreError>(Piece { table, is_first: start == 0, bytes, references })
        });
        let mut pieces = std::pin::pin!(pieces.buffered(PIECES_AT_ONCE));
        while let Some(piece) = pieces.try_next().await? {
            self.given += usize::from(piece.references.is_some());
            if let Err(error) = take(piece) {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }
}
