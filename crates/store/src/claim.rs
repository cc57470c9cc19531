//! Getting hold of a piece of a table: from this node's cache, from another worker's on the same
//! machine, or by making room and having it fetched.
//!
//! When room is short, readers that each hold a table and want another could wait for each other for
//! ever, or all give up and begin again for ever. So the oldest of them waits and goes first, the
//! younger ones give up at once, and those that hold nothing wait behind them.

use std::sync::{Arc, Weak};
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::tables::Digest;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::cache::{Cached, Claim, InHand, Piece, Setback, Shortage};
use crate::manifest::CHUNK_BYTES;
use crate::node::Node;
use crate::outline::Outline;
use crate::source::Source;
use crate::{StoreError, fetch};

/// What a reader asks for.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub piece: Piece,
    /// The length of the whole table.
    pub table_len: u64,
    pub in_hand: InHand,
}

/// Lets one reader at a time look for each piece, so that a hundred cost no more than one.
#[derive(Default)]
pub(crate) struct Gates(Mutex<FxHashMap<Piece, Weak<tokio::sync::Mutex<()>>>>);

/// How long to wait for room while nothing is being fetched. The reader may be what is in the way.
const FULL_WAIT: Duration = Duration::from_secs(2);
/// How long to wait for other workers to drop idle copies, before going to disk.
const EVICTION_WAIT: Duration = Duration::from_millis(500);
const ROOM_RETRY: Duration = Duration::from_millis(10);
/// How many fetches of one piece may come to nothing, before its reader is better off elsewhere.
const MAX_FAILED_FETCHES: u32 = 3;

/// A whole copy of the piece.
pub(crate) async fn get(node: Arc<Node>, wanted: Wanted) -> Result<Arc<Cached>, StoreError> {
    let Wanted { piece: Piece { table, .. }, in_hand, .. } = wanted;
    let (mut short_since, mut in_line, mut failed) = (None::<Instant>, None, 0);
    loop {
        let is_patient = short_since.is_none_or(|since| since.elapsed() < EVICTION_WAIT);
        let shortage = match claim(&node, wanted, is_patient).await? {
            Ok(copy) => {
                (short_since, in_line) = (None, None);
                match copy.filled().await {
                    Ok(()) => return Ok(copy),
                    Err(Setback::Retry(_)) if failed < MAX_FAILED_FETCHES => failed += 1,
                    Err(Setback::Retry(reason) | Setback::Stalled(reason)) => {
                        return Err(StoreError::Stalled { table, reason });
                    }
                }
                drop(copy);
                // If the table is gone or out of reach, this says so or waits, and takes up no room.
                outline(&node, wanted).await?;
                continue;
            }
            Err(shortage) => shortage,
        };
        let since = short_since.get_or_insert_with(Instant::now);
        if let Some(began) = in_hand.since {
            in_line.get_or_insert_with(|| node.cache.line_up(began));
        }
        if shortage.is_hopeless {
            node.cache.check_sure_fit(in_hand.bytes + wanted.len())?;
            return Err(StoreError::NoCache { table, reason: shortage.reason });
        } else if shortage.is_behind && in_line.is_some() {
            return Err(StoreError::TablesFull { table, reason: shortage.reason });
        } else if shortage.is_filling && in_line.is_some() {
            *since = Instant::now();
        } else if since.elapsed() > FULL_WAIT {
            node.cache.check_sure_fit(in_hand.bytes + wanted.len())?;
            return Err(StoreError::TablesFull { table, reason: shortage.reason });
        }
        sleep(ROOM_RETRY).await;
    }
}

/// The whole table, if some worker of this machine has it already.
pub(crate) async fn nearby(node: Arc<Node>, table: TableId, len: u64) -> Option<Arc<Cached>> {
    let piece = Piece::whole(table);
    node.cache.is_offered(piece).then_some(())?;
    let _turn = node.gates.of(piece).lock_owned().await;
    if let Some(copy) = node.cache.get(piece) {
        return copy.is_whole().then_some(copy);
    }
    let wanted = Wanted { piece, table_len: len, in_hand: InHand::default() };
    node.cache.adopt(piece, digest(&node, wanted).await.ok()?).await
}

/// A copy that is whole or being filled, unless there is no room for one now.
async fn claim(
    node: &Arc<Node>,
    wanted: Wanted,
    is_patient: bool,
) -> Result<Result<Arc<Cached>, Shortage>, StoreError> {
    let (Wanted { piece, in_hand, .. }, len) = (wanted, wanted.len());
    let _turn = node.gates.of(piece).lock_owned().await;
    let mut followed = Vec::new();
    loop {
        let own = node.cache.get(piece).map(Claim::Wait);
        let claim = match own.or_else(|| node.cache.claim_small(piece, len)) {
            Some(claim) => claim,
            None => {
                let digest = digest(node, wanted).await?;
                node.cache.claim((piece, len), digest, in_hand, is_patient).await
            }
        };
        match claim {
            Claim::Wait(copy) => return Ok(Ok(copy)),
            Claim::Fill(filler) => {
                let copy = filler.copy().clone();
                // It goes on if this reader gives up, since others may be waiting for it by then.
                tokio::spawn(fetch::fill(node.clone(), wanted.table_len, filler));
                if piece.chunk.is_some() {
                    tokio::spawn(upgrade(node.clone(), wanted));
                }
                return Ok(Ok(copy));
            }
            Claim::Follow(room) => {
                if !followed.contains(&room) {
                    followed.push(room);
                }
                if followed.len() > MAX_FAILED_FETCHES as usize {
                    let reason = "other workers of this machine gave up fetching it".into();
                    return Err(StoreError::Stalled { table: piece.table, reason });
                }
                node.cache.follow(piece, room).await;
            }
            Claim::NoRoom(shortage) => return Ok(Err(shortage)),
        }
    }
}

/// Counts a chunk that is being fetched, and fetches its whole table once chunks have cost the
/// machine more than that. Workers do not share chunks, and have room for few, so many small reads
/// would otherwise fetch a table over and over.
///
/// It is boxed because it is started by what it calls.
fn upgrade(node: Arc<Node>, chunk: Wanted) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        let Wanted { piece: Piece { table, .. }, table_len, .. } = chunk;
        if node.cache.note_excerpt(table, table_len, chunk.len()).await {
            let whole =
                Wanted { piece: Piece::whole(table), table_len, in_hand: InHand::default() };
            // Nobody waits for it, and without it reads go on as before.
            let _ = get(node, whole).await;
        }
    })
}

/// What the table must match. A node that has a saved copy need not ask its home.
async fn digest(node: &Node, wanted: Wanted) -> Result<Digest, StoreError> {
    let table = wanted.piece.table;
    match fetch::from_own_disk(Source::saved(node, table)).await {
        Ok(own) if own.manifest.len() == wanted.table_len => Ok(own.manifest.digest(table)),
        _ => Ok(outline(node, wanted).await?.digest),
    }
}

async fn outline(node: &Node, wanted: Wanted) -> Result<Arc<Outline>, StoreError> {
    node.outlines.get(&node.homes, wanted.piece.table, wanted.table_len).await
}

impl Wanted {
    fn len(self) -> u64 {
        let chunk = CHUNK_BYTES as u64;
        let of_chunk = |index| chunk.min(self.table_len - index as u64 * chunk);
        self.piece.chunk.map_or(self.table_len, of_chunk)
    }
}

impl Gates {
    fn of(&self, piece: Piece) -> Arc<tokio::sync::Mutex<()>> {
        let mut gates = self.0.lock();
        gates.retain(|_, gate| gate.strong_count() > 0);
        let gate = gates.get(&piece).and_then(Weak::upgrade).unwrap_or_default();
        gates.insert(piece, Arc::downgrade(&gate));
        gate
    }
}
