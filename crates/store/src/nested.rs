//! Reads a table together with all that it contains, however indirectly.
//!
//! The caller's share of the outermost keeps them all, so none needs a share of its own, and no step
//! waits for a log.

use std::collections::VecDeque;

use allback_protocol::TableId;
use allback_protocol::nesting::{Extent, Listing};
use allback_protocol::tables::{Answer, MAX_LISTED_REFERENCES, ToCatalog};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;

use crate::{Store, StoreError};

/// How many questions, or reads, are under way at once.
pub(crate) const AT_ONCE: usize = 64;

/// One table of a nested structure.
#[derive(Clone, Debug)]
pub struct Nested {
    /// All of its bytes.
    pub bytes: Bytes,
    /// The tables that it contains, in order, each by its position in the structure.
    pub references: Vec<usize>,
}

/// What is known of a structure so far.
#[derive(Default)]
pub(crate) struct Shape {
    pub tables: Vec<(TableId, Extent, Vec<usize>)>,
    positions: FxHashMap<TableId, usize>,
    /// Those that contain something, and may not have been listed.
    unlisted: VecDeque<usize>,
}

type Listings = Vec<(TableId, Listing)>;

impl Store {
    /// Reads a saved table that the caller holds a share of, and each table inside it once. The outermost
    /// comes first. It waits and fails as [`Store::map`] does.
    pub async fn read_nested(
        &self,
        table: TableId,
        extent: Extent,
    ) -> Result<Vec<Nested>, StoreError> {
        let mut shape = Shape::default();
        shape.position(table, extent);
        self.explore(&mut shape, |answer| answer).await?;
        let read = async |(table, Extent { len, .. }, references)| {
            let bytes = self.read_once(table, len).await?;
            Ok(Nested { bytes, references })
        };
        stream::iter(shape.tables).map(read).buffered(AT_ONCE).try_collect().await
    }

    /// Adds all that the tables in `shape` contain.
    pub(crate) async fn explore<'a, E, F: Future<Output = Result<Listings, E>>>(
        &'a self,
        shape: &mut Shape,
        wait: impl Fn(BoxFuture<'a, Result<Listings, StoreError>>) -> F,
    ) -> Result<(), E> {
        let mut asks = FuturesUnordered::new();
        loop {
            while asks.len() < AT_ONCE
                && let Some(table) = shape.next_unlisted()
            {
                // Where the structure is narrow, a round trip for each level would be most of the time.
                // Where it is wide, answers that look far ahead would repeat each other.
                let ahead = MAX_LISTED_REFERENCES / (1 + asks.len() + shape.unlisted.len());
                let pick =
                    |answer| if let Answer::Contents(all) = answer { Some(all) } else { None };
                asks.push(wait(Box::pin(self.ask_home(
                    table,
                    ToCatalog::Contents { table, ahead },
                    pick,
                ))));
            }
            let Some(listings) = asks.try_next().await? else { return Ok(()) };
            listings.into_iter().for_each(|(table, listing)| shape.list(table, listing));
        }
    }
}

impl Shape {
    pub fn ids(&self) -> Vec<TableId> {
        self.tables.iter().map(|&(table, ..)| table).collect()
    }

    /// Has the tables from position `first` on listed again, unless they are. A question that fails is not put back.
    pub fn relist_from(&mut self, first: usize) {
        let contains_any = |&at: &usize| self.tables[at].1.nesting > 0;
        self.unlisted = (first..self.tables.len()).filter(contains_any).collect();
    }

    pub fn position(&mut self, table: TableId, extent: Extent) -> usize {
        let at = *self.positions.entry(table).or_insert_with(|| {
            self.unlisted.extend((extent.nesting > 0).then_some(self.tables.len()));
            self.tables.push((table, extent, Vec::new()));
            self.tables.len() - 1
        });
        // An outermost table comes without its origin, and may then turn out to be inside another too.
        let origin = &mut self.tables[at].1.origin;
        *origin = origin.or(extent.origin);
        at
    }

    /// Home lists a table only after one that contains it.
    fn list(&mut self, table: TableId, listing: Listing) {
        let references = listing.into_iter().map(|(inner, extent)| self.position(inner, extent));
        let references = references.collect();
        self.tables[self.positions[&table]].2 = references;
    }

    fn next_unlisted(&mut self) -> Option<TableId> {
        let mut tables =
            std::iter::from_fn(|| self.unlisted.pop_front()).map(|at| &self.tables[at]);
        tables.find(|(.., references)| references.is_empty()).map(|&(table, ..)| table)
    }
}
