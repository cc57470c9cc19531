//! Filling a cached copy: from this node's disk, or else from the peers that home names.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_net::Connection;
use allback_protocol::codec::encode;
use allback_protocol::tables::{DiskId, ToCatalog};
use tokio::time::{sleep, timeout};

use crate::cache::{Filler, Piece, Setback};
use crate::node::Node;
use crate::outline::Outline;
use crate::patience::Patience;
use crate::peers::{Exchange, Stall};
use crate::source::Source;
use crate::wire::{Failure, Reply, Request, SERVER_SILENCE, Wish, recv_chunk, recv_reply};

const RETRY: Duration = Duration::from_millis(200);
/// How long a copy keeps its room while its table's home is silent. Another worker of the machine
/// may be able to reach that home.
const HOME_SILENCE: Duration = Duration::from_secs(3);

/// Fills a piece of a table of `len` bytes, and tells its readers how that went.
pub(crate) async fn fill(node: Arc<Node>, len: u64, mut filler: Filler) {
    let mut outcome = fetch(&node, len, &mut filler).await;
    if outcome.is_ok() {
        outcome = filler.finish().await.map_err(|error| blame_cache(&node, &error));
    } else {
        node.outlines.forget(filler.copy().piece.table);
    }
    node.cache.settle(filler, outcome).await;
}

/// Gives up on this node's own disk as soon as it would on a peer's.
pub(crate) async fn from_own_disk<T>(
    read: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    timeout(SERVER_SILENCE, read).await?
}

/// Each source carries on where the last one failed.
async fn fetch(node: &Node, len: u64, filler: &mut Filler) -> Result<(), Setback> {
    let piece @ Piece { table, .. } = filler.copy().piece;
    let (mut patience, mut stall) = (Patience::new(), Stall::default());
    loop {
        if read_own_copy(node, len, filler).await? {
            return Ok(());
        }
        let outline = locate(node, piece, len).await?;
        let mut sources: Vec<_> = outline.sources.iter().filter(|it| !node.owns(it.id)).collect();
        if piece.chunk.is_some() {
            fastrand::shuffle(&mut sources);
        }
        let suspects = node.peers.suspects();
        sources.sort_by_key(|source| suspects.contains(&source.id));

        let mut why = "no other live worker has a saved copy".to_owned();
        for source in sources {
            let mut get = Get { node, from: source.id, outline: &outline, filler, setback: None };
            let Err(failure) = node.peers.call(source, &mut get).await else { return Ok(()) };
            get.setback.map_or(Ok(()), Err)?;
            why = format!("the worker at {}: {failure}", source.address);
            if stall.is_hopeless(&failure, filler.missing().start) {
                return Err(Setback::Stalled(why));
            }
            tracing::debug!("cannot fetch table {table} from {why}");
        }
        if patience.wears_thin() {
            tracing::warn!("waiting for a copy of table {table}: {why}");
        }
        node.outlines.forget(table);
        sleep(RETRY).await;
    }
}

/// Whom to fetch from. Only a reader of the whole table joins the tree of those who feed each other.
async fn locate(
    node: &Node,
    Piece { table, chunk }: Piece,
    len: u64,
) -> Result<Arc<Outline>, Setback> {
    let ask = async {
        match chunk {
            Some(_) => node.outlines.get(&node.homes, table, len).await,
            None => Outline::ask(&node.homes, table, ToCatalog::Locate(table)).await.map(Arc::new),
        }
    };
    match timeout(HOME_SILENCE, ask).await {
        Ok(Ok(outline)) if outline.digest.len == len && !outline.sources.is_empty() => Ok(outline),
        _ => Err(Setback::Retry("its home names no copy".into())),
    }
}

/// Says whether that was enough.
async fn read_own_copy(node: &Node, len: u64, to: &mut Filler) -> Result<bool, Setback> {
    let source = from_own_disk(Source::saved(node, to.copy().piece.table)).await.ok();
    let Some(source) = source.filter(|source| source.manifest.len() == len) else {
        return Ok(false);
    };
    to.set_manifest(&source.manifest);
    for index in to.missing() {
        let Ok(chunk) = from_own_disk(source.chunk(index)).await else { return Ok(false) };
        to.append(chunk).await.map_err(|error| blame_cache(node, &error))?;
    }
    Ok(true)
}

fn blame_cache(node: &Node, error: &io::Error) -> Setback {
    let reason = node.cache.blame_disk(error);
    tracing::warn!("{reason}");
    Setback::Retry(reason)
}

struct Get<'a> {
    node: &'a Node,
    from: DiskId,
    outline: &'a Outline,
    filler: &'a mut Filler,
    /// Set if the fault is this node's own, so that no other source would do better.
    setback: Option<Setback>,
}

impl Exchange for Get<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let &mut Get { node, from, outline, .. } = self;
        let (table, chunks) = (self.filler.copy().piece.table, self.filler.missing());
        let (digest, has_manifest) = (outline.digest, outline.manifest.get().is_some());
        let wish = Wish::Get { digest, chunks: chunks.clone(), has_manifest };
        on.send(&encode(&Request { to: node.name(from), table, wish })).await?;
        let (incoming, _) = on.split();
        let manifest = match (recv_reply(incoming).await?, outline.manifest.get()) {
            (Reply::Sending(_), Some(known)) => known,
            (Reply::Sending(Some(sent)), None) if sent.digest(table) == digest => {
                outline.manifest.get_or_init(|| sent)
            }
            _ => return Err(Failure::WrongBytes),
        };
        self.filler.set_manifest(manifest);
        for index in chunks {
            let chunk = recv_chunk(incoming, manifest, index, SERVER_SILENCE).await?;
            node.fetched_bytes.fetch_add(chunk.len() as u64, Relaxed);
            if let Err(error) = self.filler.append(chunk).await {
                self.setback = Some(blame_cache(node, &error));
                return Err(error.into());
            }
            // Let the readers below us in the tree have it now.
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}
