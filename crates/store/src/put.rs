//! Saving copies: ask home where, send the bytes there, and tell home once they are safe.

use std::sync::Arc;
use std::time::Duration;

use allback_net::Connection;
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::{Answer, Copies, Disk, DiskId, ToCatalog};
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::StoreError;
use crate::blocking::{blocking, joined};
use crate::folder::Draft;
use crate::manifest::Manifest;
use crate::node::Node;
use crate::patience::Patience;
use crate::peers::{Exchange, Stall};
use crate::source::Source;
use crate::wire::{Failure, Refusal, Reply, Request, Wish, recv_reply};

const RETRY: Duration = Duration::from_millis(200);
/// How long a put waits for frees to make room on disks that refuse it.
const FULL_WAIT: Duration = Duration::from_secs(3);

pub(crate) async fn save(
    node: Arc<Node>,
    table: TableId,
    bytes: Bytes,
) -> Result<Copies, StoreError> {
    let source = Source::given(bytes).await;
    let disks = save_copies(&node, table, &source).await?;
    Ok(Copies { table, digest: source.manifest.digest(table), disks })
}

pub(crate) async fn record(node: Arc<Node>, copies: Copies) -> Result<(), StoreError> {
    let recorded = |answer| (answer == Answer::Recorded).then_some(());
    node.homes.ask(copies.table, ToCatalog::Saved(copies), recorded).await
}

/// Saves one copy on `disk`, which may be this node's own.
pub(crate) async fn save_copy(
    node: &Node,
    disk: &Disk,
    table: TableId,
    source: &Source,
) -> Result<(), Failure> {
    if node.owns(disk.id) {
        let mut writer = Writer::new(node, table, &source.manifest).await?;
        for index in 0..source.manifest.chunks() {
            writer = writer.append(source.chunk(index).await?).await?;
        }
        return writer.save().await;
    }
    let wish = Wish::Save(source.manifest.clone());
    let request = encode(&Request { to: node.name(disk.id), table, wish });
    node.peers.call(disk, &mut Push { request, source }).await
}

/// Writes a copy to this node's disk, by way of the blocking pool.
pub(crate) struct Writer(Draft, Arc<Manifest>);

impl Writer {
    pub async fn new(node: &Node, table: TableId, of: &Arc<Manifest>) -> Result<Writer, Failure> {
        let ours = node.folder.clone().zip(node.cluster.get().copied());
        let ((folder, cluster), len) = (ours.ok_or(Refusal::WrongNode)?, of.len());
        let draft = move || folder.dedicate(cluster).and_then(|()| folder.draft(table, len));
        Ok(Writer(blocking(draft).await?, of.clone()))
    }

    pub async fn append(mut self, chunk: Bytes) -> Result<Writer, Failure> {
        Ok(blocking(move || self.0.append(&chunk).map(|()| self)).await?)
    }

    pub async fn save(self) -> Result<(), Failure> {
        Ok(blocking(move || self.0.save(&self.1)).await?)
    }
}

/// Goes round until enough failure domains have a copy, and returns their disks.
async fn save_copies(
    node: &Arc<Node>,
    table: TableId,
    source: &Source,
) -> Result<Vec<DiskId>, StoreError> {
    let (mut saved, mut covered, mut avoid) = (Vec::new(), Vec::new(), node.peers.suspects());
    let (started, mut patience, mut stall) = (Instant::now(), Patience::new(), Stall::default());
    let explain = |(disk, why): &(Disk, Failure)| format!("the worker at {}: {why}", disk.address);
    let mut failures: Vec<(Disk, Failure)> = Vec::new();
    loop {
        let question = ToCatalog::Place { table, covered: covered.clone(), avoid: avoid.clone() };
        let placement = |answer| match answer {
            Answer::Placement { disks, copies } => Some((disks, copies)),
            _ => None,
        };
        let (mut disks, copies) = node.homes.ask(table, question, placement).await?;
        // The answer may be to an earlier question.
        disks.retain(|disk| !covered.contains(&disk.domain) && !saved.contains(&disk.id));
        let (exhausted, earlier_failures) = (disks.is_empty(), failures.len());
        for (disk, outcome) in save_on_each(node, disks, table, source).await {
            if let Err(failure) = outcome {
                tracing::debug!("cannot save table {table} at {}: {failure}", disk.address);
                avoid.push(disk.id);
                failures.push((disk, failure));
            } else {
                saved.push(disk.id);
                covered.push(disk.domain);
            }
        }
        if saved.len() >= copies {
            return Ok(saved);
        }
        let mut latest = failures[earlier_failures..].iter();
        if let Some(last) = latest.find(|(_, why)| stall.is_hopeless(why, saved.len())) {
            return Err(StoreError::Stalled { table, reason: explain(last) });
        }
        if !exhausted {
            continue;
        }

        let full =
            failures.iter().find(|(_, why)| matches!(why, Failure::Refused(Refusal::Disk(_))));
        if let Some(full) = full.filter(|_| started.elapsed() > FULL_WAIT) {
            return Err(StoreError::TablesFull { table, reason: explain(full) });
        }
        if patience.wears_thin() {
            let hint = "start more workers with data folders in other failure domains".to_owned();
            let (have, why) = (saved.len(), failures.last().map_or(hint, explain));
            tracing::warn!("table {table} has {have} of its {copies} copies, and waits: {why}");
        }
        (avoid, failures) = Default::default();
        sleep(RETRY).await;
    }
}

async fn save_on_each(
    node: &Arc<Node>,
    disks: Vec<Disk>,
    table: TableId,
    source: &Source,
) -> Vec<(Disk, Result<(), Failure>)> {
    let mut saves = JoinSet::new();
    for disk in disks {
        let (node, source) = (node.clone(), source.clone());
        saves.spawn(async move {
            let outcome = save_copy(&node, &disk, table, &source).await;
            (disk, outcome)
        });
    }
    let mut outcomes = Vec::new();
    while let Some(outcome) = saves.join_next().await {
        outcomes.push(joined(outcome).await);
    }
    outcomes
}

struct Push<'a> {
    request: Bytes,
    source: &'a Source,
}

impl Exchange for Push<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let (incoming, outgoing) = on.split();
        let send = async {
            // The request leaves with the first chunk, so a small table is one write.
            let mut frames = vec![self.request.clone()];
            for index in 0..self.source.manifest.chunks() {
                frames.push(self.source.chunk(index).await?);
                outgoing.send(&frames).await?;
                frames.clear();
            }
            Ok(outgoing.send(&frames).await?)
        };
        match tokio::try_join!(recv_reply(incoming), send)? {
            (Reply::Saved, ()) => Ok(()),
            _ => Err(Failure::WrongBytes),
        }
    }
}
