//! Answering other nodes.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use allback_net::{Connection, Listener, Outgoing, Service};
use allback_protocol::TableId;
use allback_protocol::codec::{decode, encode};
use allback_protocol::credential::Role;
use allback_protocol::tables::Digest;
use futures_util::FutureExt;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::node::StoreState;
use crate::rent::BATCH_PARTS;
use crate::source::Source;
use crate::uplink::{Rank, Sending};
use crate::wire::{Ask, CLIENT_SILENCE, Failure, Refusal, Reply, Request, Wish, busy, recv, send};
use crate::{arrival, errands, upkeep};

/// Readers take turns, in order, to be sent their chunks. Hundreds of connections that all sent at
/// once would overrun the link's queue, and the lease would be lost with their packets.
pub(crate) struct Turns {
    of_workers: Semaphore,
    /// Or else a client that reads nothing on hundreds of connections would keep every task waiting.
    of_clients: Semaphore,
}

const TURNS: usize = 8;
const CHUNKS_PER_TURN: usize = 16;
const LONGEST_TURN: Duration = Duration::from_millis(500);
const MAX_CONNECTIONS: usize = 1024;
/// So many of those are kept for workers, or else one client could keep every task from its tables.
const FOR_WORKERS: usize = 512;
/// With more connections than this, none is kept for reuse.
const MAX_IDLE: usize = 128;

impl Default for Turns {
    fn default() -> Turns {
        Turns { of_workers: Semaphore::new(TURNS), of_clients: Semaphore::new(TURNS) }
    }
}

impl Turns {
    fn of(&self, role: Role) -> &Semaphore {
        if role.is_trusted() { &self.of_workers } else { &self.of_clients }
    }
}

pub(crate) async fn serve(node: Arc<StoreState>, mut listener: Listener) {
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let (Service::Tables, mut connection) = listener.accept().await else { continue };
        if !connection.credential().role.is_trusted() && room.available_permits() <= FOR_WORKERS {
            continue;
        }
        let Ok(permit) = room.clone().try_acquire_owned() else { continue };
        let node = node.clone();
        tokio::spawn(async move {
            while let Ok(request) = next_request(&mut connection).await {
                let (bytes, server) = (request.wish.bytes(), node.clone());
                let transfer = async move {
                    answer(&server, &mut connection, request).await.map(|()| connection)
                };
                let is_crowded =
                    || MAX_CONNECTIONS - permit.semaphore().available_permits() > MAX_IDLE;
                match node.movers.run(bytes, transfer).await {
                    Ok(idle) if !is_crowded() => connection = idle,
                    _ => return,
                }
            }
        });
    }
}

async fn next_request(connection: &mut Connection) -> Result<Request, Failure> {
    let request = decode(&recv(connection.split().0, CLIENT_SILENCE).await?);
    Ok(request.inspect_err(|it| tracing::warn!("closing a link for tables because of a {it}"))?)
}

async fn answer(
    node: &Arc<StoreState>,
    connection: &mut Connection,
    Request { to, table, wish }: Request,
) -> Result<(), Failure> {
    let is_trusted = connection.credential().role.is_trusted();
    let (incoming, outgoing) = connection.split();
    let outcome = match wish {
        _ if !node.owns(to.1) || node.name(to.1) != to => Err(Refusal::WrongNode.into()),
        Wish::Get { digest, first, has_manifest } => {
            match busy(outgoing, find(node, table, digest)).await {
                Ok(source) => {
                    announce(outgoing, &source, has_manifest).await?;
                    return send_chunks(node, connection, &source, first).await;
                }
                Err(failure) => Err(failure),
            }
        }
        Wish::Parts { digest, ranges, has_manifest } => {
            match busy(outgoing, find(node, table, digest)).await {
                Ok(source) => {
                    announce(outgoing, &source, has_manifest).await?;
                    return send_parts(outgoing, &source, ranges).await;
                }
                Err(failure) => Err(failure),
            }
        }
        Wish::Unsaved { is_whole } => match busy(outgoing, admit(node, table)).await {
            Ok(Some(source)) => {
                announce(outgoing, &source, false).await?;
                let chunks = if is_whole { source.manifest.chunks() } else { 0 };
                let sending = node.uplink.begin(Rank::of(source.manifest.len()));
                return send_range(outgoing, &source, &sending, 0..chunks).await;
            }
            refused => refused.map(|_| Reply::Sending(None)),
        },
        Wish::Save(save) => {
            arrival::receive(node, table, save, is_trusted, incoming, outgoing).await
        }
        Wish::HasCopy => match node.promise_copy(table) {
            true => Ok(Reply::Saved),
            false => Err(Refusal::NoCopy.into()),
        },
        Wish::Errand(order) => {
            busy(outgoing, Box::pin(errands::serve(node, *order)).map(Ok)).await.map(Reply::Errand)
        }
        Wish::Vouch(digest) => busy(outgoing, errands::vouch(node, table, digest)).await,
        Wish::Repair(save) => tokio::select! {
            outcome = arrival::receive(node, table, save, is_trusted, incoming, outgoing) => outcome,
            error = upkeep::given_up(node) => Err(error.into()),
        },
    };
    match outcome {
        Ok(reply) => send(outgoing, &encode(&reply)).await,
        Err(Failure::Refused(refusal)) => {
            send(outgoing, &encode(&Reply::Refused(refusal))).await?;
            // Closing with chunks unread would reset the connection, and could lose the reason.
            loop {
                recv(incoming, CLIENT_SILENCE).await?;
            }
        }
        Err(failure) => Err(failure),
    }
}

async fn find(node: &StoreState, table: TableId, digest: Digest) -> Result<Source, Failure> {
    let source = Source::any(node, table).await?;
    if source.manifest.digest(table) == digest { Ok(source) } else { Err(Refusal::NoCopy.into()) }
}

async fn admit(node: &StoreState, table: TableId) -> Result<Option<Source>, Failure> {
    let Some(unsaved) = node.offers.admit(table) else { return Ok(None) };
    Source::unsaved(unsaved).await.map(Some)
}

async fn announce(to: &mut Outgoing, source: &Source, has_manifest: bool) -> Result<(), Failure> {
    let manifest = (!has_manifest).then(|| source.manifest.clone());
    send(to, &encode(&Reply::Sending(manifest))).await
}

async fn send_chunks(
    node: &StoreState,
    connection: &mut Connection,
    source: &Source,
    mut ask: Ask,
) -> Result<(), Failure> {
    let turns = node.turns.of(connection.credential().role);
    let ((from, to), chunks) = (connection.split(), source.manifest.chunks());
    let transfer = node.uplink.begin(Rank::of(source.manifest.len()));
    loop {
        let end = ask.chunks.end.min(chunks);
        for first in (ask.chunks.start..end).step_by(CHUNKS_PER_TURN) {
            // A table of one chunk is gone sooner than a turn would come.
            let turn = async { Ok(if chunks > 1 { turns.acquire().await.ok() } else { None }) };
            let turn = busy(to, turn).await?;
            let some = first..end.min(first + CHUNKS_PER_TURN);
            let mut sending = pin!(send_range(to, source, &transfer, some));
            // A reader that is slow or paused must not keep the others waiting.
            let in_turn = timeout(LONGEST_TURN, &mut sending).await;
            drop(turn);
            match in_turn {
                Ok(outcome) => outcome?,
                Err(_) => sending.await?,
            }
        }
        if ask.is_last {
            return Ok(());
        }
        ask = decode(&recv(from, CLIENT_SILENCE).await?)?;
    }
}

async fn send_range(
    to: &mut Outgoing,
    source: &Source,
    sending: &Sending<'_>,
    mut left: Range<usize>,
) -> Result<(), Failure> {
    while !left.is_empty() {
        for chunk in busy(to, source.first_of(left.clone())).await? {
            busy(to, sending.make_way(|| ()).map(Ok)).await?;
            send(to, &chunk).await?;
            left.start += 1;
        }
        // One fast reader must not starve the others.
        tokio::task::yield_now().await;
    }
    Ok(())
}

async fn send_parts(
    to: &mut Outgoing,
    source: &Source,
    ranges: Vec<Range<usize>>,
) -> Result<(), Failure> {
    for some in ranges.chunks(BATCH_PARTS) {
        let parts = busy(to, source.parts(some)).await?;
        timeout(CLIENT_SILENCE, to.send(&parts)).await??;
    }
    Ok(())
}

#[test]
fn clients_cannot_take_the_turns_of_workers() {
    let turns = Turns::default();
    let roles = [Role::Client, Role::Operator, Role::Watcher];
    let all = |role| {
        std::iter::from_fn({
            let turns = turns.of(role);
            move || turns.try_acquire().ok()
        })
    };
    let _held = Vec::from_iter(roles.into_iter().flat_map(all));
    assert_eq!(turns.of(Role::Worker).available_permits(), TURNS);
}
