//! Getting hold of a copy of a table: from this node's cache, from another worker's on the same
//! machine, or by making room and having it fetched.
//!
//! When room is short, readers that each hold a table and want another could wait for each other for
//! ever, or all give up and begin again for ever. So the oldest of them waits and goes first, the
//! younger ones give up at once, and those that hold nothing wait behind them. A table that has long had no
//! room also has new readers of the others [wait](make_way), so that those fall idle.

use std::sync::{Arc, Weak};
use std::time::Duration;

use allback_protocol::tables::Digest;
use allback_protocol::{JobId, TableId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, timeout};

use crate::cache::{Cached, Claim, InHand, Need, Setback, Shortage, Wanted};
use crate::node::StoreState;
use crate::outline::Outline;
use crate::source::Source;
use crate::{StoreError, fetch};

/// Lets one reader at a time look for each table, so that a hundred cost no more than one. A reader
/// keeps its table's gate for as long as it waits, which shows that the table is wanted.
#[derive(Default)]
pub(crate) struct Gates(Mutex<FxHashMap<TableId, Weak<Gate>>>);

type Gate = tokio::sync::Mutex<()>;

/// How long to wait for room while nothing is being fetched. The reader may be what is in the way.
const FULL_WAIT: Duration = Duration::from_secs(2);
/// How long to wait for other workers to drop idle copies, before going to disk.
const EVICTION_WAIT: Duration = Duration::from_millis(500);
const ROOM_RETRY: Duration = Duration::from_millis(10);
/// How many fetches of one table may come to nothing, before its reader is better off elsewhere.
const MAX_FAILED_FETCHES: u32 = 3;

/// Holds back a reader that holds no shared copy, while the machine makes room for a table that has long had none.
pub(crate) async fn make_way(node: &StoreState, wanted: Wanted) -> Result<(), StoreError> {
    timeout(FULL_WAIT, node.cache.wait_behind_wants(wanted)).await.map_err(|_| {
        let reason = "another table has waited longer for room in this machine's cache".into();
        StoreError::TablesFull { table: wanted.table, reason }
    })
}

/// A whole copy of the table, for a reader that has these others `in_hand`.
pub(crate) async fn get(
    node: Arc<StoreState>,
    wanted: Wanted,
    in_hand: InHand,
) -> Result<Arc<Cached>, StoreError> {
    let Wanted { table, len, .. } = wanted;
    let gate = node.gates.of(table);
    let (mut short_since, mut in_line, mut failed) = (None::<Instant>, None, 0);
    loop {
        let is_patient = short_since.is_none_or(|since| since.elapsed() < EVICTION_WAIT);
        let need = if is_patient { Need::Soon } else { Need::Now };
        let shortage = match claim(&node, &gate, wanted, in_hand, need).await? {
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
                outline(&node, table, len).await?;
                continue;
            }
            Err(shortage) => shortage,
        };
        let since = short_since.get_or_insert_with(Instant::now);
        if let Some(began) = in_hand.since {
            in_line.get_or_insert_with(|| node.cache.line_up(began));
        }
        if shortage.is_hopeless {
            return Err(StoreError::NoCache { table, reason: shortage.reason });
        } else if shortage.is_behind && in_line.is_some() {
            return Err(StoreError::TablesFull { table, reason: shortage.reason });
        } else if shortage.is_filling && in_line.is_some() {
            *since = Instant::now();
        } else if since.elapsed() > FULL_WAIT {
            if shortage.is_alone {
                node.cache.check_sure_fit(in_hand.bytes + len)?;
            }
            return Err(StoreError::TablesFull { table, reason: shortage.reason });
        }
        sleep((since.elapsed() / 4).clamp(ROOM_RETRY, node.cache.tick())).await;
    }
}

/// Fetches a table whose rent has come to its price, if it would stay in memory. Nobody waits for
/// it, and without it reads go on as before.
pub(crate) async fn buy(node: Arc<StoreState>, (table, len): (TableId, u64), job: Option<JobId>) {
    let (gate, wanted, began) = (node.gates.of(table), Wanted { table, len, job }, Instant::now());
    while began.elapsed() < EVICTION_WAIT {
        match claim(&node, &gate, wanted, InHand::default(), Need::Optional).await {
            Ok(Ok(copy)) => return drop(copy.filled().await),
            Ok(Err(shortage)) if shortage.is_passing => sleep(ROOM_RETRY).await,
            _ => return,
        }
    }
}

/// The whole table, if some worker of this machine has it already.
pub(crate) async fn nearby(node: &StoreState, table: TableId, len: u64) -> Option<Arc<Cached>> {
    node.cache.is_offered(table).then_some(())?;
    let _turn = node.gates.of(table).lock_owned().await;
    if let Some(copy) = node.cache.get(table) {
        return copy.is_whole().then_some(copy);
    }
    node.cache.adopt(table, digest(node, table, len).await.ok()?).await
}

/// A copy that is whole or being filled, unless there is no room for one now.
async fn claim(
    node: &Arc<StoreState>,
    gate: &Gate,
    wanted: Wanted,
    in_hand: InHand,
    need: Need,
) -> Result<Result<Arc<Cached>, Shortage>, StoreError> {
    let (Wanted { table, len, .. }, _turn) = (wanted, gate.lock().await);
    let mut followed = Vec::new();
    loop {
        let own = node.cache.get(table).map(Claim::Wait);
        let claim = match own.or_else(|| node.cache.claim_small(table, len)) {
            Some(claim) => claim,
            None => node.cache.claim(wanted, digest(node, table, len).await?, in_hand, need).await,
        };
        match claim {
            Claim::Wait(copy) => return Ok(Ok(copy)),
            Claim::Fill(filler) => {
                let copy = filler.copy().clone();
                // It goes on if this reader gives up, since others may be waiting for it by then.
                tokio::spawn(fetch::fill(node.clone(), filler));
                return Ok(Ok(copy));
            }
            Claim::Follow(room) => {
                if !followed.contains(&room) {
                    followed.push(room);
                }
                if followed.len() > MAX_FAILED_FETCHES as usize {
                    let reason = "other workers of this machine gave up fetching it".into();
                    return Err(StoreError::Stalled { table, reason });
                }
                node.cache.follow(table, room).await;
            }
            Claim::Queue => node.cache.wait_for_turn(wanted).await,
            Claim::NoRoom(shortage) => return Ok(Err(shortage)),
        }
    }
}

/// What the table must match. A node whose saved copy home has confirmed need not ask again.
async fn digest(node: &StoreState, table: TableId, len: u64) -> Result<Digest, StoreError> {
    match Source::own(node, table).await {
        Ok(own) if own.manifest.len() == len => Ok(own.manifest.digest(table)),
        _ => Ok(outline(node, table, len).await?.digest),
    }
}

async fn outline(node: &StoreState, table: TableId, len: u64) -> Result<Arc<Outline>, StoreError> {
    node.outlines.get(&node.homes, table, len).await
}

impl Gates {
    /// Whether any reader of this node waits for `table`.
    pub fn is_awaited(&self, table: TableId) -> bool {
        self.0.lock().get(&table).is_some_and(|gate| gate.strong_count() > 0)
    }

    pub fn of(&self, table: TableId) -> Arc<Gate> {
        let mut gates = self.0.lock();
        gates.retain(|_, gate| gate.strong_count() > 0);
        let gate = gates.get(&table).and_then(Weak::upgrade).unwrap_or_default();
        gates.insert(table, Arc::downgrade(&gate));
        gate
    }
}
