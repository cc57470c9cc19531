//! What an errand does, on a worker or on the client.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use allback_place::{Content, OBJECT_BYTES, Object, Piece, PlaceError, Storage};
use allback_protocol::TableId;
use allback_protocol::tables::{Answer, ToCatalog};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::crew::OBJECT_PATIENCE;
use super::{Done, Errand, MAX_TABLES, MoveError, Order, Span, copies};
use crate::blocking::blocking;
use crate::manifest::CHUNK_BYTES;
use crate::node::StoreState;
use crate::placed::Placed;
use crate::source::Source;
use crate::wire::{Failure, Refusal};
use crate::{TableBytes, rent};

/// How many tables of one errand are read, or saved, at once.
const TABLES_AT_ONCE: usize = 8;
/// A worker whose bank is down cannot save a table, and must leave it to another.
const HOME_PATIENCE: Duration = Duration::from_secs(5);

/// Runs a client's errand. The cause of a failure stays in this worker's log, since it could tell the client
/// what is in files, or on servers, that only the worker can reach.
pub(crate) async fn serve(node: &Arc<StoreState>, Order { pass, errand }: Order) -> Option<Done> {
    errand.is_within_limits().then_some(())?;
    let _turn = node.errands.0.acquire().await;
    if let Errand::Load(tables, _) = &errand {
        let asks = Vec::from_iter(tables.iter().map(|(table, it)| is_announced(node, *table, it)));
        let answers = stream::iter(asks).buffer_unordered(crate::nested::AT_ONCE);
        answers.all(std::future::ready).await.then_some(())?;
    }
    let outcome = async { run(node, &Storage::enter(pass).await?, &errand, OBJECT_PATIENCE).await };
    let outcome = outcome.await;
    outcome.inspect_err(|error| tracing::warn!("leaving a job's tables to others: {error}")).ok()
}

/// It has so much `patience` to read the tables that it is to write.
pub(super) async fn run(
    node: &Arc<StoreState>,
    storage: &Storage,
    errand: &Errand,
    patience: Duration,
) -> Result<Done, MoveError> {
    match errand {
        Errand::Write(edition, spans) | Errand::Name(edition, spans) => {
            storage.find_claim(*edition).await?;
            let _counted = node.cache.count_put(spans.iter().map(|it| it.bytes.len() as u64).sum());
            let reads = Vec::from_iter(spans.iter().map(|span| read(node, span)));
            let chunks = stream::iter(reads).buffered(TABLES_AT_ONCE).try_concat();
            let chunks = timeout(patience, chunks).await.map_err(|_| MoveError::OutOfReach)??;
            Ok(match errand {
                Errand::Name(..) => Done::Named(Storage::name(*edition, chunks).await),
                _ => Done::Written(storage.write(*edition, chunks).await?),
            })
        }
        Errand::Check(edition, object, most_age) => {
            // This machine may have only a replica of the place under its path.
            storage.find_claim(*edition).await?;
            match storage.renew(object, *most_age).await {
                Ok(()) => Ok(Done::Checked { is_sound: true }),
                Err(PlaceError::Damaged { .. }) => Ok(Done::Checked { is_sound: false }),
                Err(error) => Err(error.into()),
            }
        }
        Errand::Load(tables, objects) => {
            let reader = PieceReader { storage, objects, last: Mutex::new(None) };
            let loads = Vec::from_iter(tables.iter().map(|(id, it)| load(node, &reader, *id, it)));
            let placed: Vec<_> = stream::iter(loads).buffered(TABLES_AT_ONCE).try_collect().await?;
            let saves = Vec::from_iter(placed.into_iter().map(Placed::confirm));
            let saves = stream::iter(saves).buffer_unordered(crate::nested::AT_ONCE);
            saves.map_ok(drop).try_collect::<()>().await.map_err(|it| it.error)?;
            Ok(Done::Loaded)
        }
    }
}

impl Errand {
    /// Whether it takes no more memory than one that our own client plans.
    fn is_within_limits(&self) -> bool {
        let is_small = |object: &Object| object.len <= OBJECT_BYTES as u64;
        match self {
            Errand::Write(_, spans) | Errand::Name(_, spans) => {
                let is_chunks = |Span { bytes, digest, .. }: &Span| {
                    let end = bytes.end.checked_next_multiple_of(CHUNK_BYTES);
                    bytes.start.is_multiple_of(CHUNK_BYTES)
                        && end.is_some_and(|end| bytes.end == end.min(digest.len as usize))
                };
                let len = spans.iter().map(|it| it.bytes.len()).fold(0, usize::saturating_add);
                spans.len() <= MAX_TABLES && len <= OBJECT_BYTES && spans.iter().all(is_chunks)
            }
            Errand::Check(_, object, _) => is_small(object),
            Errand::Load(tables, objects) => {
                tables.len() <= MAX_TABLES && objects.iter().all(is_small)
            }
        }
    }
}

/// Disks believe a worker. So it saves a client's bytes only as a table for which that client could have
/// saved them itself.
async fn is_announced(node: &StoreState, table: TableId, content: &Content) -> bool {
    let is_same = |answer| match answer {
        Answer::Checksum(digest) => {
            Some(digest.is_some_and(|it| it.likeness.0 == content.likeness))
        }
        _ => None,
    };
    let ask = node.homes.ask(table, ToCatalog::Checksum(table), is_same);
    matches!(timeout(HOME_PATIENCE, ask).await, Ok(Ok(true)))
}

/// The checked chunks of a span: from this node if it has them, or else from any copy.
async fn read(node: &StoreState, span: &Span) -> Result<Vec<Bytes>, MoveError> {
    if let Ok(chunks) = read_own(node, span).await {
        return Ok(chunks);
    }
    let starts = span.bytes.clone().step_by(CHUNK_BYTES);
    let ranges = Vec::from_iter(starts.map(|it| it..span.bytes.end.min(it + CHUNK_BYTES)));
    let parts = tokio::select! {
        parts = rent::fetch(node, (span.table, span.digest.len), &ranges) => parts?,
        loss = copies::await_loss(node, span.table) => return Err(loss),
    };
    Ok(parts.into_iter().map(|part| part.bytes).collect())
}

async fn read_own(node: &StoreState, span: &Span) -> Result<Vec<Bytes>, Failure> {
    let source = Source::any(node, span.table).await?;
    if source.manifest.digest(span.table) != span.digest {
        return Err(Refusal::NoCopy.into());
    }
    let (first, end) = (span.bytes.start / CHUNK_BYTES, span.bytes.end.div_ceil(CHUNK_BYTES));
    let mut chunks = Vec::new();
    while first + chunks.len() < end {
        chunks.extend(source.first_of(first + chunks.len()..end).await?);
    }
    Ok(chunks)
}

async fn load(
    node: &Arc<StoreState>,
    reader: &PieceReader<'_>,
    table: TableId,
    content: &Content,
) -> Result<Placed, MoveError> {
    let bytes: TableBytes = match &content.pieces[..] {
        [] => Bytes::new().into(),
        [only] => reader.read(only).await?.into(),
        pieces => {
            let mut writer = node.writer(tokio::runtime::Handle::current());
            for piece in pieces {
                let bytes = reader.read(piece).await?;
                let write = move || writer.write_all(&bytes).map(|()| writer);
                writer = blocking(write).await.expect("a writer keeps its errors for the put");
            }
            blocking(|| writer.into()).await
        }
    };
    bytes.check()?;
    let manifest = bytes.manifest().await.map_err(|cause| bytes.blame(&cause))?;
    if manifest.digest(table).likeness.0 != content.likeness {
        return Err(reader.misled().into());
    }
    Ok(Placed::new(node.clone(), table, bytes, None).await.map_err(|it| it.error)?)
}

/// Keeps the object that it read last. An errand has many tables of one object, or one table of many.
struct PieceReader<'a> {
    storage: &'a Storage,
    objects: &'a [Object],
    last: Mutex<Option<(usize, Bytes)>>,
}

impl PieceReader<'_> {
    async fn read(&self, Piece { object, range }: &Piece) -> Result<Bytes, PlaceError> {
        let mut last = self.last.lock().await;
        let bytes = match last.take().filter(|(at, _)| at == object) {
            Some((_, bytes)) => bytes,
            None => {
                self.storage.read(self.objects.get(*object).ok_or_else(|| self.misled())?).await?
            }
        };
        let (_, bytes) = last.insert((*object, bytes));
        Ok(bytes.slice_ref(bytes.get(range.clone()).ok_or_else(|| self.misled())?))
    }

    fn misled(&self) -> PlaceError {
        let fault = "has an index that does not fit its tables";
        PlaceError::Damaged { path: self.storage.to_string(), fault }
    }
}

#[test]
fn a_worker_writes_only_whole_chunks_that_fit_in_an_object() {
    let table = TableId::new(allback_protocol::BankId::FIRST, 0);
    let mut digest = crate::manifest::Manifest::of(&[]).digest(table);
    let len = 2 * OBJECT_BYTES + 5;
    digest.len = len as u64;
    let edition = format!("000001-{0:016}-{0:016}", 0).try_into().unwrap();
    let is_taken = |bytes, times| {
        Errand::Write(edition, vec![Span { table, digest, bytes }; times]).is_within_limits()
    };
    assert!(is_taken(0..OBJECT_BYTES, 1) && is_taken(len - 5..len, MAX_TABLES));
    assert!(!is_taken(0..OBJECT_BYTES, 2) && !is_taken(len - 5..len, MAX_TABLES + 1));
    for bytes in [1..CHUNK_BYTES, 0..1, len - 5..len - 5 + CHUNK_BYTES, 0..usize::MAX] {
        assert!(!is_taken(bytes, 1));
    }
}
