//! Reading a table chunk by chunk, wherever on this node it is.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::TableId;
use bytes::Bytes;
use tokio::time::timeout;

use crate::cache::Cached;
use crate::folder::{CHUNKS_PER_READ, SavedCopy};
use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::node::StoreState;
use crate::proof::prove_in;
use crate::unsaved::Unsaved;
use crate::vetting;
use crate::wire::{Failure, Refusal};

/// Somewhere on this node that a table's chunks can be read from.
#[derive(Clone)]
pub(crate) struct Source {
    pub manifest: Arc<Manifest>,
    place: SourceKey,
}

#[derive(Clone)]
enum SourceKey {
    Saved(Arc<SavedCopy>),
    Unsaved(Unsaved),
    Cached(Arc<Cached>),
}

/// How long to wait for a chunk that this node is itself fetching: long enough for it to give up
/// on one silent peer. It also breaks the circle that the trees of two leaders could form.
const STALL: Duration = Duration::from_millis(2500);

impl Source {
    /// Like [`Source::saved`], for this node's own readers, who have nothing to check it against.
    pub async fn own(node: &StoreState, table: TableId) -> Result<Source, Failure> {
        if let Some(unsaved) = node.offers.get(table) {
            return Source::unsaved(unsaved).await;
        }
        vetting::confirm(node, table).await?;
        Source::saved(node, table).await
    }

    /// This node's saved copy, or the bytes that it is saving.
    async fn saved(node: &StoreState, table: TableId) -> Result<Source, Failure> {
        if let Some(unsaved) = node.offers.get(table) {
            return Source::unsaved(unsaved).await;
        }
        let folder = node.folder.clone().filter(|folder| folder.contains(table));
        let folder = folder.ok_or(Refusal::NoCopy)?;
        let copy = folder.read(table).await?;
        Ok(Source { manifest: copy.manifest.clone(), place: SourceKey::Saved(copy) })
    }

    pub async fn unsaved(unsaved: Unsaved) -> Result<Source, Failure> {
        Ok(Source { manifest: unsaved.manifest().await?, place: SourceKey::Unsaved(unsaved) })
    }

    /// This node's cached copy, or else its saved one. A cached copy that is still filling is used
    /// only if there is no other, since the chunks that are asked for may be far from its front.
    pub async fn any(node: &StoreState, table: TableId) -> Result<Source, Failure> {
        let is_saved = node.folder.as_ref().is_some_and(|folder| folder.contains(table));
        if let Some(copy) = node.cache.get(table)
            && (copy.is_whole() || !is_saved)
            && let Ok(Some(manifest)) = timeout(STALL, copy.manifest()).await
        {
            return Ok(Source { manifest, place: SourceKey::Cached(copy) });
        }
        Source::saved(node, table).await
    }

    /// The first one or more of `chunks`, which must not be empty.
    pub async fn first_of(&self, chunks: Range<usize>) -> Result<Vec<Bytes>, Failure> {
        let few = chunks.start..chunks.end.min(chunks.start + CHUNKS_PER_READ);
        match &self.place {
            SourceKey::Saved(copy) => Ok(copy.read_all(few).await?),
            _ => Ok(vec![self.chunk(chunks.start).await?]),
        }
    }

    /// The bytes of each range, and then their proof. Each must be whole blocks of one chunk.
    pub async fn parts(&self, ranges: &[Range<usize>]) -> Result<Vec<Vec<u8>>, Failure> {
        let is_inside = |range: &Range<usize>| (range.start as u64) < self.manifest.len();
        ranges.iter().all(is_inside).then_some(()).ok_or(Refusal::NoCopy)?;
        if let SourceKey::Saved(copy) = &self.place {
            return Ok(copy.prove(ranges.to_vec()).await?);
        }
        let mut parts = Vec::new();
        for range in ranges {
            let chunk = self.chunk(range.start / CHUNK_BYTES).await?;
            parts.push(prove_in(&chunk, range).ok_or(Refusal::NoCopy)?);
        }
        Ok(parts)
    }

    /// A chunk that matches the manifest.
    pub async fn chunk(&self, index: usize) -> Result<Bytes, Failure> {
        Ok(match self.place.clone() {
            SourceKey::Saved(copy) => copy.read(index).await?,
            SourceKey::Unsaved(unsaved) => unsaved.bytes().chunk(&self.manifest, index).await?,
            SourceKey::Cached(copy) => {
                timeout(STALL, copy.chunk(index)).await?.ok_or(Refusal::NoCopy)?
            }
        })
    }
}
