//! Getting a table into memory: from this node's disk, or else from the peers that home names.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_net::Connection;
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::{Answer, Digest, DiskId, ToCatalog};
use tokio::time::{Instant, sleep};

use crate::cache::{Claim, Filler};
use crate::node::Node;
use crate::patience::Patience;
use crate::peers::{Exchange, STALLED_AFTER, Stall};
use crate::source::Source;
use crate::wire::{Failure, Reply, Request, SERVER_SILENCE, Wish, recv_chunk, recv_reply};
use crate::{Mapped, StoreError};

const RETRY: Duration = Duration::from_millis(200);
/// How long to wait for room. Waiting for ever could deadlock readers that each hold a table.
const FULL_WAIT: Duration = Duration::from_secs(2);
const FULL_RETRY: Duration = Duration::from_millis(5);

pub(crate) async fn map(node: Arc<Node>, table: TableId, len: u64) -> Result<Mapped, StoreError> {
    let started = Instant::now();
    loop {
        match node.cache.claim(table, len) {
            Ok(Claim::Fill(filler)) => return fill(&node, table, filler).await,
            Ok(Claim::Wait(copy)) => {
                if let Some(mapped) = copy.map().await {
                    return Ok(mapped);
                }
                // Otherwise the readers of one table would each stall in turn.
                if started.elapsed() >= STALLED_AFTER {
                    let reason = "another reader gave up fetching it".into();
                    return Err(StoreError::Stalled { table, reason });
                }
            }
            Err(_) if started.elapsed() < FULL_WAIT => sleep(FULL_RETRY).await,
            Err(why) => return Err(StoreError::TablesFull { table, reason: why.to_string() }),
        }
    }
}

/// Each source carries on where the last one failed.
async fn fill(node: &Node, table: TableId, mut filler: Filler<'_>) -> Result<Mapped, StoreError> {
    let (mut patience, mut stall) = (Patience::new(), Stall::default());
    loop {
        if read_own_copy(node, table, &mut filler).await.is_ok() {
            return Ok(filler.finish());
        }
        let located = |answer| match answer {
            Answer::Sources { digest, sources } => Some((digest, sources)),
            _ => None,
        };
        let (digest, mut sources) =
            node.homes.ask(table, ToCatalog::Locate(table), located).await?;
        if digest.len != filler.len() {
            return Err(StoreError::WrongLength(table));
        }
        let suspects = node.peers.suspects();
        sources.retain(|source| !node.owns(source.id));
        sources.sort_by_key(|source| suspects.contains(&source.id));

        let mut why = "no live worker has a saved copy".to_owned();
        for source in sources {
            let mut get = Get { node, from: source.id, table, digest, filler: &mut filler };
            let Err(failure) = node.peers.call(&source, &mut get).await else {
                return Ok(filler.finish());
            };
            why = format!("the worker at {}: {failure}", source.address);
            if stall.is_hopeless(&failure, filler.next_chunk()) {
                return Err(StoreError::Stalled { table, reason: why });
            }
            tracing::debug!("cannot fetch table {table} from {why}");
        }
        if patience.wears_thin() {
            tracing::warn!("waiting for a copy of table {table}: {why}");
        }
        sleep(RETRY).await;
    }
}

async fn read_own_copy(node: &Node, table: TableId, to: &mut Filler<'_>) -> Result<(), Failure> {
    let source = Source::saved(node, table).await?;
    if source.manifest.len() != to.len() {
        return Err(Failure::WrongBytes);
    }
    to.set_manifest(&source.manifest);
    for index in to.next_chunk()..source.manifest.chunks() {
        to.append(&source.chunk(index).await?);
    }
    Ok(())
}

struct Get<'a, 'cache> {
    node: &'a Node,
    from: DiskId,
    table: TableId,
    digest: Digest,
    filler: &'a mut Filler<'cache>,
}

impl Exchange for Get<'_, '_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let &mut Get { node, from, table, digest, .. } = self;
        let first_chunk = self.filler.next_chunk();
        let wish = Wish::Get { digest, first_chunk };
        on.send(&encode(&Request { to: node.name(from), table, wish })).await?;
        let (incoming, _) = on.split();
        let manifest = match recv_reply(incoming).await? {
            Reply::Sending(manifest) if manifest.digest(table) == digest => manifest,
            _ => return Err(Failure::WrongBytes),
        };
        self.filler.set_manifest(&manifest);
        for index in first_chunk..manifest.chunks() {
            let chunk = recv_chunk(incoming, &manifest, index, SERVER_SILENCE).await?;
            self.filler.append(&chunk);
            node.fetched_bytes.fetch_add(chunk.len() as u64, Relaxed);
            // Let the readers below us in the tree have it now.
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}
