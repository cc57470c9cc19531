//! Filling a cached copy: from this node's disk, or else from the peers that home names.
//!
//! A large table comes from all its saved copies at once. Each is asked for a few chunks at a time,
//! and for more as those arrive, so a busy or slow source gives less.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_net::{Connection, Incoming};
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::{Disk, DiskId, ToCatalog};
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use crate::cache::{Cached, Filler, Setback, Span};
use crate::folder::CHUNKS_PER_READ;
use crate::manifest::Manifest;
use crate::node::StoreState;
use crate::outline::Outline;
use crate::patience::Patience;
use crate::peers::{Exchange, Stall};
use crate::source::Source;
use crate::wire::{Ask, Failure, Reply, Request, SERVER_SILENCE, Wish, recv_chunk, recv_reply};

const RETRY: Duration = Duration::from_millis(200);
/// How long a copy keeps its room while its table's home is silent. Another worker of the machine
/// may be able to reach that home.
const HOME_SILENCE: Duration = Duration::from_secs(3);
/// What one of several sources is asked for at once, and how many such asks it has in hand. Together
/// they must keep a link busy for a round trip, and they are what the slowest source can hold up. So
/// asks begin small, and grow with what the source has sent.
const CHUNKS_PER_ASK: RangeInclusive<usize> = 2..=16;
const ASKS_IN_FLIGHT: usize = 3;
/// One more source is used for each so many bytes, which is about what a new connection costs.
const BYTES_PER_SOURCE: u64 = 4 << 20;

/// How often a fetch looks whether it is still wanted. It ends at the second look in vain, so that a
/// task which runs again, or the next one, can take it over.
const WANT_INTERVAL: Duration = Duration::from_millis(250);

/// The sources that have failed a fetch.
pub(crate) struct Failures {
    table: TableId,
    last: String,
    stall: Stall,
    patience: Patience,
}

/// Fills a copy for as long as anybody wants it, and tells its readers how that went.
pub(crate) async fn fill(node: Arc<StoreState>, filler: Filler) {
    let (bytes, fetcher) = (filler.copy().len(), node.clone());
    let transfer = async move {
        let outcome = tokio::select! {
            outcome = fetch(&fetcher, &filler) => outcome,
            never = filler.get_pages().then(|()| pending()) => never,
            () = unwanted(&fetcher, filler.copy()) => Err(Setback::Retry("nobody wanted it".into())),
        };
        (outcome, filler)
    };
    let (mut outcome, mut filler) = node.movers.run(bytes, transfer).await;
    if outcome.is_ok() {
        outcome = filler.finish().await.map_err(|error| blame_cache(&node, &error));
    } else {
        node.outlines.forget(filler.copy().table);
    }
    node.cache.settle(filler, outcome).await;
}

/// Returns once the table is freed, or no reader on this machine waits for it. Those further down
/// the tree do not count, or a cancel would take a while for each level: they go to the saved copies.
async fn unwanted(node: &StoreState, copy: &Arc<Cached>) {
    let mut was_wanted = true;
    loop {
        sleep(WANT_INTERVAL).await;
        let is_wanted = node.gates.is_awaited(copy.table) || node.cache.is_followed(copy.table);
        if !node.cache.keeps(copy) || !is_wanted && !was_wanted {
            return;
        }
        was_wanted = is_wanted;
    }
}

/// Other sources carry on where one has failed.
async fn fetch(node: &StoreState, filler: &Filler) -> Result<(), Setback> {
    let (table, len) = (filler.copy().table, filler.copy().len());
    let mut failures = Failures::new(table);
    loop {
        if read_own_copy(node, filler).await? {
            return Ok(());
        }
        let outline = locate(node, table, len).await?;
        let sources = outline.parent.iter().chain(&outline.sources);
        let mut sources: Vec<_> = sources.filter(|it| !node.owns(it.id)).collect();
        let suspects = node.peers.suspects();
        sources.sort_by_key(|source| suspects.contains(&source.id));

        while let Some(&first) = sources.first() {
            let sound = sources.iter().filter(|it| !suspects.contains(&it.id)).count();
            let at_once = match outline.parent.as_ref() == Some(first) {
                true => 1,
                false => sound.min(outline.at_once).min((len / BYTES_PER_SOURCE) as usize).max(1),
            };
            let failed = fetch_from(node, &sources[..at_once], &outline, filler).await?;
            if filler.is_full() {
                return Ok(());
            }
            for (source, failure) in failed {
                sources.retain(|other| other.id != source.id);
                failures.note(source, &failure, filler.written()).map_err(Setback::Stalled)?;
            }
        }
        failures.rest(node).await;
    }
}

impl Failures {
    pub fn new(table: TableId) -> Failures {
        let last = "no other live worker has a saved copy".into();
        Failures { table, last, stall: Stall::default(), patience: Patience::new() }
    }

    /// Notes a failure at this `progress`. If it is time to give up, the error says why.
    pub fn note(&mut self, of: &Disk, failure: &Failure, progress: usize) -> Result<(), String> {
        self.last = format!("the worker at {}: {failure}", of.address);
        tracing::debug!("cannot fetch table {} from {}", self.table, self.last);
        if self.stall.is_hopeless(failure, progress) { Err(self.last.clone()) } else { Ok(()) }
    }

    /// Every source has failed, so this waits a little before home is asked for others.
    pub async fn rest(&mut self, node: &StoreState) {
        if self.patience.wears_thin() {
            tracing::warn!("waiting for a copy of table {}: {}", self.table, self.last);
        }
        node.homes.obstacles.note(self.table);
        node.outlines.forget(self.table);
        sleep(RETRY).await;
    }
}

/// Fetches from all `sources` at once. If the copy is not full afterwards, some have failed.
async fn fetch_from<'a>(
    node: &StoreState,
    sources: &[&'a Disk],
    outline: &Outline,
    filler: &Filler,
) -> Result<Vec<(&'a Disk, Failure)>, Setback> {
    let (mut gets, mut failures) = (FuturesUnordered::new(), Vec::new());
    for (n, &source) in sources.iter().enumerate() {
        let role = match n {
            _ if sources.len() == 1 => SourceRole::Alone,
            0 => SourceRole::First,
            _ => SourceRole::Beside,
        };
        let mut get = Get { node, from: source.id, role, outline, filler, setback: None };
        gets.push(async move { (source, node.peers.call(source, &mut get).await, get.setback) });
    }
    while !filler.is_full()
        && let Some((source, outcome, setback)) = gets.next().await
    {
        setback.map_or(Ok(()), Err)?;
        failures.extend(outcome.err().map(|failure| (source, failure)));
    }
    Ok(failures)
}

/// Whom to fetch from. Asking joins the tree of those who feed each other.
async fn locate(node: &StoreState, table: TableId, len: u64) -> Result<Arc<Outline>, Setback> {
    if let Some(outline) = node.outlines.of_unsaved(table).filter(|it| it.digest.len == len) {
        return Ok(outline);
    }
    match timeout(HOME_SILENCE, Outline::ask(&node.homes, table, ToCatalog::Locate(table))).await {
        Ok(Ok(outline)) if outline.digest.len == len && !outline.sources.is_empty() => {
            Ok(outline.into())
        }
        _ => Err(Setback::Retry("its home names no copy".into())),
    }
}

/// Says whether that was enough.
async fn read_own_copy(node: &StoreState, to: &Filler) -> Result<bool, Setback> {
    let source = Source::own(node, to.copy().table).await.ok();
    let Some(source) = source.filter(|source| source.manifest.len() == to.copy().len()) else {
        return Ok(false);
    };
    to.set_manifest(&source.manifest);
    // An error without a setback is the saved copy's.
    let read = async |_| {
        while !to.is_all_taken() {
            let mut span = to.take(CHUNKS_PER_READ);
            while !span.chunks().is_empty() {
                for chunk in source.first_of(span.chunks()).await.map_err(|_| None)? {
                    span.append(chunk).await.map_err(|error| Some(blame_cache(node, &error)))?;
                }
            }
        }
        Ok::<_, Option<Setback>>(())
    };
    match try_join_all((0..ASKS_IN_FLIGHT).map(read)).await {
        Ok(_) => Ok(true),
        Err(setback) => setback.map_or(Ok(false), Err),
    }
}

/// Receives a source's reply, and gives the manifest that its bytes must match.
pub(crate) async fn recv_manifest<'a>(
    incoming: &mut Incoming,
    table: TableId,
    outline: &'a Outline,
) -> Result<&'a Arc<Manifest>, Failure> {
    match (recv_reply(incoming, SERVER_SILENCE).await?, outline.manifest.get()) {
        (Reply::Sending(_), Some(known)) => Ok(known),
        (Reply::Sending(Some(sent)), None) if sent.digest(table) == outline.digest => {
            Ok(outline.manifest.get_or_init(|| sent))
        }
        _ => Err(Failure::WrongBytes),
    }
}

fn blame_cache(node: &StoreState, error: &io::Error) -> Setback {
    let reason = node.cache.blame_disk(error);
    tracing::warn!("{reason}");
    Setback::Retry(reason)
}

struct Get<'a> {
    node: &'a StoreState,
    from: DiskId,
    role: SourceRole,
    outline: &'a Outline,
    filler: &'a Filler,
    /// Set if the fault is this node's own, so that no other source would do better.
    setback: Option<Setback>,
}

/// A source's part in a fetch.
#[derive(Clone, Copy)]
enum SourceRole {
    Alone,
    First,
    /// It must answer before it is trusted with any chunks, so that a dead one holds up nothing.
    Beside,
}

/// What one source has been asked for, and has yet to send.
struct Outstanding<'a> {
    filler: &'a Filler,
    role: SourceRole,
    spans: VecDeque<Span<'a>>,
    /// All the chunks that it has ever been asked for.
    total: usize,
    has_ended: bool,
}

impl Exchange for Get<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let &mut Get { node, from, role, outline, filler, .. } = self;
        let mut asked =
            Outstanding { filler, role, spans: VecDeque::new(), total: 0, has_ended: false };
        let (digest, has_manifest) = (outline.digest, outline.manifest.get().is_some());
        let wish = Wish::Get { digest, first: asked.first(), has_manifest };
        let table = filler.copy().table;
        on.send(&encode(&Request { to: node.name(from), table, wish })).await?;
        let (incoming, outgoing) = on.split();
        let manifest = recv_manifest(incoming, table, outline).await?;
        filler.set_manifest(manifest);
        loop {
            while !asked.has_ended && asked.spans.len() < ASKS_IN_FLIGHT {
                outgoing.send(&[encode(&asked.more())]).await?;
            }
            let Some(mut span) = asked.spans.pop_front() else { return Ok(()) };
            for index in span.chunks() {
                let chunk = recv_chunk(incoming, manifest, index, SERVER_SILENCE).await?;
                node.fetched_bytes.fetch_add(chunk.len() as u64, Relaxed);
                if let Err(error) = span.append(chunk).await {
                    self.setback = Some(blame_cache(node, &error));
                    return Err(error.into());
                }
                // Let the readers below us in the tree have it now.
                tokio::task::yield_now().await;
            }
        }
    }
}

impl Outstanding<'_> {
    fn first(&mut self) -> Ask {
        if let SourceRole::Beside = self.role { self.ask(0) } else { self.more() }
    }

    fn more(&mut self) -> Ask {
        let earned = (self.total / 8).clamp(*CHUNKS_PER_ASK.start(), *CHUNKS_PER_ASK.end());
        self.ask(if let SourceRole::Alone = self.role { usize::MAX } else { earned })
    }

    fn ask(&mut self, most: usize) -> Ask {
        let span = self.filler.take(most);
        self.total += span.chunks().len();
        self.has_ended = self.filler.is_all_taken();
        let ask = Ask { chunks: span.chunks(), is_last: self.has_ended };
        self.spans.push_back(span);
        ask
    }
}
