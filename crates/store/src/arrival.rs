//! Receiving a copy of a table. Its chunks come in any order, on several streams: from the node that
//! puts it, and from the disk's [partner](crate::copy).

use std::sync::{Arc, Weak};
use std::time::Duration;

use allback_net::{Connection, Incoming, Outgoing};
use allback_protocol::TableId;
use allback_protocol::codec::{decode, encode};
use allback_protocol::tables::Disk;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::copy_writer::{CHUNKS_PER_WRITE, CopyWriter};
use crate::manifest::{Chunk, Manifest};
use crate::node::StoreState;
use crate::peers::Exchange;
use crate::precedence::Putter;
use crate::runs::{CHUNKS_PER_RUN, Runs};
use crate::vetting;
use crate::wire::{
    CLIENT_SILENCE, Failure, Refusal, Reply, Request, SAVE_SILENCE, Save, Step, Wish, busy,
    busy_saying, recv, recv_chunk, recv_reply, send,
};

/// The copies that are on their way to this node's disk, by their checksums.
#[derive(Default)]
pub(crate) struct Arrivals(Mutex<FxHashMap<[u8; 32], Weak<Arrival>>>);

/// A copy that is saved as soon as every chunk has come. If all its streams end sooner, it is dropped.
struct Arrival {
    /// A task of its own does the writing, so a stream that breaks off cannot leave a write half done.
    to_writer: mpsc::Sender<Chunk>,
    state: watch::Sender<ArrivalState>,
    _writer: AbortOnDropHandle<()>,
}

struct ArrivalState {
    /// For each chunk, whether the writer has been given it.
    has: Vec<bool>,
    lacking: usize,
    /// How many writes have ended.
    writes: usize,
    /// How many streams from the partner are open, once one has been.
    from_partner: Option<usize>,
    outcome: Option<Result<(), Refusal>>,
}

/// One stream's hold on an arrival.
struct Stream {
    arrival: Arc<Arrival>,
    is_from_partner: bool,
}

/// Passes the chunks of one stream on to the partner.
struct Relay {
    queue: mpsc::Sender<Chunk>,
    task: AbortOnDropHandle<()>,
}

struct ChunkPass {
    request: Bytes,
    queue: mpsc::Receiver<Chunk>,
}

/// How long partners wait for what is still on its way between them. It is all that a dead one costs.
const LINGER: Duration = Duration::from_millis(250);
/// In chunks.
const RELAY_QUEUE: usize = 4 * CHUNKS_PER_RUN;

/// Serves one stream, and returns its last reply.
pub(crate) async fn receive(
    node: &Arc<StoreState>,
    table: TableId,
    Save { manifest, partner, is_from_partner, putter }: Save,
    is_trusted: bool,
    incoming: &mut Incoming,
    outgoing: &mut Outgoing,
) -> Result<Reply, Failure> {
    let admit = vetting::admit(node, table, manifest.digest(table), is_trusted);
    let is_vouched = busy(outgoing, async { Ok(admit.await?) }).await?;
    let partner = partner.filter(|_| is_vouched);
    let putter = putter.filter(|_| is_trusted);
    let stream = Stream::new(node.arrivals.join(node, table, &manifest, putter), is_from_partner);
    let mut relay = partner.map(|to| Relay::start(node.clone(), to, table, &manifest, putter));
    // Sockets hold megabytes, so the sender cannot tell a busy disk from one that hangs.
    let mut told = 0;
    let mut sign = || {
        let writes = stream.arrival.state.borrow().writes;
        if std::mem::replace(&mut told, writes) < writes {
            encode(&Reply::Writing)
        } else {
            Bytes::new()
        }
    };
    loop {
        match busy_saying(outgoing, stream.round(incoming, &manifest, relay.take()), &mut sign)
            .await?
        {
            lacking @ Reply::Lacking(_) => send(outgoing, &encode(&lacking)).await?,
            last => return Ok(last),
        }
    }
}

impl Arrivals {
    fn join(
        &self,
        node: &Arc<StoreState>,
        table: TableId,
        manifest: &Arc<Manifest>,
        putter: Option<Putter>,
    ) -> Arc<Arrival> {
        let checksum = manifest.digest(table).checksum;
        let mut arrivals = self.0.lock();
        arrivals.retain(|_, arrival| arrival.strong_count() > 0);
        // One that is over says nothing about now: its copy may since have been set aside.
        let known = arrivals.get(&checksum).and_then(Weak::upgrade);
        known.filter(|it| it.state.borrow().outcome.is_none()).unwrap_or_else(|| {
            let arrival = Arc::new(Arrival::start(node.clone(), table, manifest.clone(), putter));
            arrivals.insert(checksum, Arc::downgrade(&arrival));
            arrival
        })
    }
}

impl Arrival {
    fn start(
        node: Arc<StoreState>,
        table: TableId,
        manifest: Arc<Manifest>,
        putter: Option<Putter>,
    ) -> Arrival {
        let (to_writer, mut queue) = mpsc::channel(CHUNKS_PER_WRITE);
        let lacking = manifest.chunks();
        let has = vec![false; lacking];
        let state = watch::Sender::new(ArrivalState {
            has,
            lacking,
            writes: 0,
            from_partner: None,
            outcome: None,
        });
        let progress = state.clone();
        let write = async move {
            let mut writer = CopyWriter::new(&node, table, &manifest, putter, None).await?;
            let mut runs = Runs::new(manifest.chunks());
            while !runs.is_done() {
                let mut chunks = Vec::new();
                if queue.recv_many(&mut chunks, CHUNKS_PER_WRITE).await == 0 {
                    return Err(Refusal::NoCopy);
                }
                let due = Vec::from_iter(chunks.into_iter().flat_map(|chunk| runs.add(chunk)));
                if !due.is_empty() {
                    writer.write(due).await?;
                    progress.send_modify(|state| state.writes += 1);
                }
            }
            writer.save().await
        };
        let report = state.clone();
        let writer = tokio::spawn(async move {
            let outcome = write.await;
            report.send_modify(|state| state.outcome = Some(outcome));
        });
        Arrival { to_writer, state, _writer: AbortOnDropHandle::new(writer) }
    }

    /// Takes a chunk that matches the manifest, unless it has come before.
    async fn add(&self, index: usize, chunk: Bytes) -> Result<(), Refusal> {
        let Ok(place) = self.to_writer.reserve().await else { return self.outcome().await };
        self.state.send_if_modified(|state| {
            if !std::mem::replace(&mut state.has[index], true) {
                place.send((index, chunk));
                state.lacking -= 1;
            }
            state.lacking == 0
        });
        Ok(())
    }

    /// Waits until the copy is saved, or says what it lacks.
    async fn finish(&self, has_partner: bool) -> Result<Reply, Refusal> {
        if has_partner {
            let is_all_here = |it: &ArrivalState| it.lacking == 0 || it.from_partner == Some(0);
            _ = timeout(LINGER, self.state.subscribe().wait_for(is_all_here)).await;
        }
        let lacks =
            |state: &ArrivalState| Vec::from_iter((0..state.has.len()).filter(|&n| !state.has[n]));
        let lacking = lacks(&self.state.borrow());
        if lacking.is_empty() {
            self.outcome().await.map(|()| Reply::Saved)
        } else {
            Ok(Reply::Lacking(lacking))
        }
    }

    async fn outcome(&self) -> Result<(), Refusal> {
        let mut state = self.state.subscribe();
        let over = state.wait_for(|state| state.outcome.is_some()).await;
        over.ok().and_then(|state| state.outcome.clone()).expect("it holds a sender itself")
    }
}

impl Stream {
    fn new(arrival: Arc<Arrival>, is_from_partner: bool) -> Stream {
        if is_from_partner {
            arrival.state.send_modify(|state| *state.from_partner.get_or_insert(0) += 1);
        }
        Stream { arrival, is_from_partner }
    }

    /// Takes chunks until the sender wants an answer.
    async fn round(
        &self,
        incoming: &mut Incoming,
        manifest: &Manifest,
        relay: Option<Relay>,
    ) -> Result<Reply, Failure> {
        let last = loop {
            let index = match decode(&recv(incoming, CLIENT_SILENCE).await?)? {
                Step::Chunk(index) if index < manifest.chunks() => index,
                Step::Chunk(_) => return Err(Failure::WrongBytes),
                last => break last,
            };
            let chunk = recv_chunk(incoming, manifest, index, CLIENT_SILENCE).await?;
            relay.as_ref().inspect(|relay| relay.offer(index, &chunk));
            self.arrival.add(index, chunk).await?;
        };
        let has_partner = relay.map(Relay::close).is_some();
        match last {
            Step::Finish => Ok(self.arrival.finish(has_partner).await?),
            _ => Ok(Reply::Received),
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if self.is_from_partner {
            self.arrival.state.send_modify(|state| *state.from_partner.get_or_insert(1) -= 1);
        }
    }
}

impl Relay {
    fn start(
        node: Arc<StoreState>,
        partner: Disk,
        table: TableId,
        manifest: &Arc<Manifest>,
        putter: Option<Putter>,
    ) -> Relay {
        let save =
            Save { manifest: manifest.clone(), partner: None, is_from_partner: true, putter };
        let request = encode(&Request { to: node.name(partner.id), table, wish: Wish::Save(save) });
        let (queue, chunks) = mpsc::channel(RELAY_QUEUE);
        let mut pass = ChunkPass { request, queue: chunks };
        let task = tokio::spawn(async move { _ = node.peers.call(&partner, &mut pass).await });
        Relay { queue, task: AbortOnDropHandle::new(task) }
    }

    /// Leaves the chunk out if the partner is behind, so that a slow one holds up nobody else.
    fn offer(&self, index: usize, chunk: &Bytes) {
        _ = self.queue.try_send((index, chunk.clone()));
    }

    /// Goes on with what is queued, for as long as the partner would wait for it.
    fn close(self) {
        tokio::spawn(timeout(LINGER, self.task));
    }
}

impl Exchange for ChunkPass {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let (from, to) = on.split();
        let send = async {
            to.send(&[&self.request]).await?;
            while let Some((index, chunk)) = self.queue.recv().await {
                to.send(&[encode(&Step::Chunk(index)), chunk]).await?;
            }
            Ok(to.send(&[encode(&Step::End)]).await?)
        };
        tokio::try_join!(recv_reply(from, SAVE_SILENCE), send).map(drop)
    }
}

#[tokio::test]
async fn a_chunk_that_comes_twice_stands_in_for_no_other() {
    let (to_writer, written) = mpsc::channel(2);
    let state = ArrivalState {
        has: vec![false; 2],
        lacking: 2,
        writes: 0,
        from_partner: None,
        outcome: None,
    };
    let _writer = AbortOnDropHandle::new(tokio::spawn(async {}));
    let arrival = Arrival { to_writer, state: watch::Sender::new(state), _writer };
    for _ in 0..2 {
        assert!(arrival.add(0, Bytes::new()).await.is_ok());
    }
    assert_eq!((written.len(), arrival.state.borrow().lacking), (1, 1));
}
