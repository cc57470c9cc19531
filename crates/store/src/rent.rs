//! Partial reads of a table of which this machine has no copy.
//!
//! They **rent**: each fetches only its own blocks. Once renting has cost the machine as much as a
//! copy would, it buys one, if that would stay in memory. So no pattern of reads costs much more
//! than twice what the better of the two would have.
//!
//! A table's parts are fetched in batches, each of whatever was asked for during the last. So a
//! hundred readers need one connection, and the more they are the less each costs.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use allback_net::Connection;
use allback_protocol::codec::encode;
use allback_protocol::tables::{DiskId, LEAST_RENT_BYTES};
use allback_protocol::{JobId, TableId};
use futures_util::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::cache::Part;
use crate::fetch::{Failures, recv_manifest};
use crate::node::StoreState;
use crate::outline::Outline;
use crate::peers::Exchange;
use crate::source::Source;
use crate::wire::{Failure, Request, SERVER_SILENCE, Wish, recv};
use crate::{StoreError, claim};

/// The parts that readers wait for, by table.
#[derive(Default)]
pub(crate) struct Rentals(Mutex<FxHashMap<TableId, Rental>>);

#[derive(Default)]
struct Rental {
    /// Those that are in no batch yet.
    orders: VecDeque<BlockOrder>,
    batches: usize,
}

struct BlockOrder {
    range: Range<usize>,
    reader: oneshot::Sender<Part>,
}

/// The most parts in a batch, and the most batches of one table at once.
pub(crate) const BATCH_PARTS: usize = 16;
pub(crate) const MAX_BATCHES: usize = 4;

/// Fetches `ranges` of a table of `len` bytes for `job`. Each is whole blocks of one chunk.
pub(crate) async fn parts(
    node: Arc<StoreState>,
    (table, len): (TableId, u64),
    job: Option<JobId>,
    ranges: Vec<Range<usize>>,
) -> Result<Vec<Part>, StoreError> {
    let rent = ranges.iter().map(|range| LEAST_RENT_BYTES.max(range.len() as u64)).sum();
    if node.cache.pay_rent(table, len, rent).await {
        tokio::spawn(claim::buy(node.clone(), (table, len), job));
    }
    let mut parts = Vec::new();
    let answers = node.rentals.order(&node, (table, len), &ranges);
    for (answer, range) in answers.into_iter().zip(ranges) {
        parts.push(match answer.await {
            Ok(part) => part,
            // Its batch has failed. Trying alone gives this reader an error of its own.
            Err(_) => fetch(&node, (table, len), &[range]).await?.remove(0),
        });
    }
    Ok(parts)
}

impl Rentals {
    fn order(
        &self,
        node: &Arc<StoreState>,
        (table, len): (TableId, u64),
        ranges: &[Range<usize>],
    ) -> Vec<oneshot::Receiver<Part>> {
        let mut rentals = self.0.lock();
        let (rental, mut answers) = (rentals.entry(table).or_default(), Vec::new());
        for range in ranges {
            let (reader, answer) = oneshot::channel();
            rental.orders.push_back(BlockOrder { range: range.clone(), reader });
            answers.push(answer);
        }
        while rental.batches < rental.orders.len().div_ceil(BATCH_PARTS).min(MAX_BATCHES) {
            rental.batches += 1;
            tokio::spawn(fetch_batches(node.clone(), table, len));
        }
        answers
    }

    /// If there is none, its caller must end.
    fn next_batch(&self, table: TableId) -> Option<Vec<BlockOrder>> {
        let mut rentals = self.0.lock();
        let rental = rentals.get_mut(&table)?;
        let orders = std::iter::from_fn(|| rental.orders.pop_front());
        let batch = Vec::from_iter(orders.filter(|it| !it.reader.is_closed()).take(BATCH_PARTS));
        rental.batches -= usize::from(batch.is_empty());
        if rental.batches == 0 {
            rentals.remove(&table);
        }
        (!batch.is_empty()).then_some(batch)
    }
}

async fn fetch_batches(node: Arc<StoreState>, table: TableId, len: u64) {
    while let Some(mut batch) = node.rentals.next_batch(table) {
        let ranges: Vec<_> = batch.iter().map(|order| order.range.clone()).collect();
        let (bytes, fetcher) = (ranges.iter().map(|it| it.len() as u64).sum(), node.clone());
        let transfer = async move { fetch(&fetcher, (table, len), &ranges).await };
        let parts = tokio::select! {
            parts = node.movers.run(bytes, transfer) => parts.unwrap_or_default(),
            _ = join_all(batch.iter_mut().map(|order| order.reader.closed())) => continue,
        };
        for (order, part) in batch.into_iter().zip(parts) {
            let _ = order.reader.send(part);
        }
    }
}

/// Like [`fetch_once`], and keeps the parts for the next reader.
pub(crate) async fn fetch(
    node: &StoreState,
    (table, len): (TableId, u64),
    ranges: &[Range<usize>],
) -> Result<Vec<Part>, StoreError> {
    let parts = fetch_once(node, (table, len), ranges).await?;
    parts.iter().for_each(|part| node.cache.keep_part(table, part.clone()));
    Ok(parts)
}

/// Gets every one of `ranges`: from this node's disk, or else from any saved copy.
pub(crate) async fn fetch_once(
    node: &StoreState,
    (table, len): (TableId, u64),
    ranges: &[Range<usize>],
) -> Result<Vec<Part>, StoreError> {
    let (mut parts, mut failures) = (Vec::new(), Failures::new(table));
    while parts.len() < ranges.len() {
        if read_own_copy(node, (table, len), ranges, &mut parts).await.is_some() {
            break;
        }
        let outline = node.outlines.get(&node.homes, table, len).await?;
        // Staying with one source for as long as the outline lasts saves connections.
        let mut sources: Vec<_> = outline.sources.iter().filter(|it| !node.owns(it.id)).collect();
        let suspects = node.peers.suspects();
        sources.sort_by_key(|source| suspects.contains(&source.id));
        for source in sources {
            let (from, outline) = (source.id, &outline);
            let mut get = GetParts { node, from, table, outline, ranges, parts: &mut parts };
            let Err(failure) = node.peers.call(source, &mut get).await else { break };
            let stalled = |reason| StoreError::Stalled { table, reason };
            failures.note(source, &failure, parts.len()).map_err(stalled)?;
        }
        if parts.len() < ranges.len() {
            failures.rest(node).await;
        }
    }
    Ok(parts)
}

async fn read_own_copy(
    node: &StoreState,
    (table, len): (TableId, u64),
    ranges: &[Range<usize>],
    parts: &mut Vec<Part>,
) -> Option<()> {
    let source = Source::own(node, table).await.ok()?;
    (source.manifest.len() == len).then_some(())?;
    let ranges = &ranges[parts.len()..];
    let proven = source.parts(ranges).await.ok()?;
    parts.extend(ranges.iter().zip(proven).map(|(range, proven)| Part::new(range, &proven)));
    Some(())
}

struct GetParts<'a> {
    node: &'a StoreState,
    from: DiskId,
    table: TableId,
    outline: &'a Outline,
    ranges: &'a [Range<usize>],
    /// Those of the first ranges, which another source may have sent.
    parts: &'a mut Vec<Part>,
}

impl Exchange for GetParts<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let &mut GetParts { node, from, table, outline, ranges, .. } = self;
        let ranges = &ranges[self.parts.len()..];
        let (digest, has_manifest) = (outline.digest, outline.manifest.get().is_some());
        let wish = Wish::Parts { digest, ranges: ranges.to_vec(), has_manifest };
        on.send(&encode(&Request { to: node.name(from), table, wish })).await?;
        let incoming = on.split().0;
        let manifest = recv_manifest(incoming, table, outline).await?;
        for range in ranges {
            let proven = recv(incoming, SERVER_SILENCE).await?;
            if !manifest.is_proven(range, &proven) {
                return Err(Failure::WrongBytes);
            }
            node.fetched_bytes.fetch_add(proven.len() as u64, Relaxed);
            self.parts.push(Part::new(range, &proven));
        }
        Ok(())
    }
}
