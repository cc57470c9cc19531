//! Saving one copy of a table, on this node's disk or on another's.
//!
//! Two other disks that save a large table together are partners. Each run of chunks is sent to whichever is
//! ready for it first, and that one passes it to the other. So the sender's link and processor carry the
//! table once instead of twice, and each pair of machines carries half of it.
//!
//! No copy depends on that. In the end each disk says which chunks it lacks, and is sent those.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use allback_net::{Connection, Incoming, Outgoing};
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::{Disk, DiskId};
use bytes::Bytes;
use futures_util::future::{join_all, maybe_done};
use tokio::time::timeout;

use crate::copy_writer::{CHUNKS_PER_WRITE, CopyWriter};
use crate::folder::SavedCopy;
use crate::given::{Place, Spool, TableBytes};
use crate::hearing::Hearing;
use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::node::StoreState;
use crate::peers::Exchange;
use crate::precedence::Putter;
use crate::runs::CHUNKS_PER_RUN;
use crate::uplink::{Rank, Sending};
use crate::vetting;
use crate::wire::{
    Failure, Reply, Request, SAVE_SILENCE, SIGN_OF_LIFE, Save, Step, Wish, recv_reply_noting,
};

/// What a copy is made from.
pub(crate) enum Original {
    /// The bytes of a put, and the run that waits for it.
    Given(TableBytes, Arc<Manifest>, Option<Putter>, Rank),
    /// This node's own copy, in a repair.
    Saved(Arc<SavedCopy>, Rank),
}

/// How a copy gets on.
#[derive(Default)]
pub(crate) struct Progress {
    /// How many chunks have been passed on.
    pub chunks: AtomicUsize,
    /// Whether it has made way for another transfer since this was cleared, which is no fault of its disk.
    pub has_rested: AtomicBool,
    /// Whether its disk has said that it goes on writing, since this was cleared.
    pub is_being_written: AtomicBool,
    /// How many have been written to a connection to their last byte.
    written: AtomicUsize,
    pub hearing: Arc<Hearing>,
}

impl Progress {
    /// That of one of several copies to the same disk.
    pub fn sharing(hearing: Arc<Hearing>) -> Progress {
        Progress { hearing, ..Progress::default() }
    }

    pub fn bytes_sent(&self) -> u64 {
        (self.written.load(Relaxed) * CHUNK_BYTES) as u64
    }
}

/// The other disk of a pair.
pub(crate) struct Partner {
    disk: Disk,
    /// How many [runs](crate::runs) have been taken, for either of the two.
    taken: Arc<AtomicUsize>,
}

/// A smaller table has been sent twice by the time that partners have connected to each other.
const PARTNERS_FROM_BYTES: u64 = 4 << 20;
/// One TCP stream may carry much less than a link does, but each costs a handshake and a slow start.
/// Between idle VMs a save took a third longer with 3, and no less with 12 (journal/slice-on-a-fleet.md).
const BYTES_PER_STREAM: usize = 8 << 20;
const MAX_STREAMS: usize = 6;

impl Original {
    pub fn manifest(&self) -> &Arc<Manifest> {
        match self {
            Original::Given(_, manifest, ..) => manifest,
            Original::Saved(copy, _) => &copy.manifest,
        }
    }

    /// Saves a copy on `disk`, which may be this node's own.
    pub async fn copy_to(
        self: Arc<Self>,
        node: Arc<StoreState>,
        disk: Disk,
        table: TableId,
        progress: Arc<Progress>,
        partner: Option<Partner>,
    ) -> Result<(), Failure> {
        let (movers, len) = (node.movers.clone(), self.manifest().len());
        let transfer = Transfer { node, original: self, disk, table, progress };
        movers.run(len, async move { transfer.run(partner).await }).await
    }

    fn putter(&self) -> Option<Putter> {
        if let Original::Given(_, _, putter, _) = self { *putter } else { None }
    }

    fn spool(&self) -> Option<Arc<Spool>> {
        let Original::Given(TableBytes(Place::Spool(spool)), ..) = self else { return None };
        Some(spool.clone())
    }

    async fn chunk(&self, index: usize) -> Result<Bytes, Failure> {
        let chunk = match self {
            Original::Given(bytes, manifest, ..) => bytes.chunk(manifest, index).await,
            Original::Saved(copy, _) => copy.read(index).await,
        };
        chunk.map_err(Failure::Unreadable)
    }
}

impl Partner {
    /// The partners of those of `disks` that get one, when they save a table of `len` bytes.
    pub fn pair_up(node: &StoreState, disks: &[Disk], len: u64) -> BTreeMap<DiskId, Partner> {
        let is_worth_it = len >= PARTNERS_FROM_BYTES;
        let others = Vec::from_iter(disks.iter().filter(|disk| is_worth_it && !node.owns(disk.id)));
        let pair = |&[a, b]: &[&Disk; 2]| {
            let taken = Arc::<AtomicUsize>::default();
            [(a, b), (b, a)]
                .map(|(of, is)| (of.id, Partner { disk: is.clone(), taken: taken.clone() }))
        };
        others.as_chunks().0.iter().flat_map(pair).collect()
    }
}

struct Transfer {
    node: Arc<StoreState>,
    original: Arc<Original>,
    disk: Disk,
    table: TableId,
    progress: Arc<Progress>,
}

/// Some chunks to be sent, by as many streams as they are worth.
struct Round<'a> {
    transfer: &'a Transfer,
    sending: &'a Sending<'a>,
    chunks: Vec<usize>,
    taken: Arc<AtomicUsize>,
    partner: Option<Disk>,
}

/// The stream that lasts until the copy is saved.
struct LeadStream<'a>(Round<'a>);

/// A further stream, for one round.
struct ExtraStream<'a>(&'a Round<'a>);

impl Transfer {
    async fn run(&self, partner: Option<Partner>) -> Result<(), Failure> {
        let manifest = self.original.manifest();
        if self.node.owns(self.disk.id) {
            vetting::admit(&self.node, self.table, manifest.digest(self.table), true).await?;
            let (putter, spool) = (self.original.putter(), self.original.spool());
            let mut writer =
                CopyWriter::new(&self.node, self.table, manifest, putter, spool).await?;
            for first in (0..manifest.chunks()).step_by(CHUNKS_PER_WRITE) {
                let (end, mut chunks) =
                    (manifest.chunks().min(first + CHUNKS_PER_WRITE), Vec::new());
                for index in first..end {
                    chunks.push((index, self.original.chunk(index).await?));
                }
                writer.write(chunks).await?;
                self.progress.chunks.store(end, Relaxed);
            }
            return Ok(writer.save().await?);
        }
        let (partner, taken) = partner.map(|it| (it.disk, it.taken)).unzip();
        let (chunks, taken) = (Vec::from_iter(0..manifest.chunks()), taken.unwrap_or_default());
        let (Original::Given(.., rank) | Original::Saved(_, rank)) = *self.original;
        let sending = &self.node.uplink.begin(rank);
        let first = Round { transfer: self, sending, chunks, taken, partner };
        let _listening = self.progress.hearing.listen();
        self.node.peers.call(&self.disk, &mut LeadStream(first)).await
    }

    async fn reply(&self, from: &mut Incoming) -> Result<Reply, Failure> {
        let Progress { hearing, is_being_written, .. } = &*self.progress;
        let on_writing = || is_being_written.store(true, Relaxed);
        recv_reply_noting(from, SAVE_SILENCE, || hearing.note_sign_of_life(), on_writing).await
    }
}

impl Round<'_> {
    fn request(&self) -> Bytes {
        let Transfer { node, original, disk, table, .. } = self.transfer;
        let (manifest, partner) = (original.manifest().clone(), self.partner.clone());
        let save = Save { manifest, partner, is_from_partner: false, putter: original.putter() };
        let wish = match **original {
            Original::Given(..) => Wish::Save(save),
            Original::Saved(..) => Wish::Repair(save),
        };
        encode(&Request { to: node.name(disk.id), table: *table, wish })
    }

    /// Sends `frames`, and then chunks until none is left. The last is returned unsent, so that all of a
    /// small table's save is one write.
    async fn send(&self, to: &mut Outgoing, mut frames: Vec<Bytes>) -> Result<Vec<Bytes>, Failure> {
        let take = || self.chunks.chunks(CHUNKS_PER_RUN).nth(self.taken.fetch_add(1, Relaxed));
        let mut run = take().unwrap_or_default();
        while let Some(&index) = run.split_off_first() {
            frames
                .extend([encode(&Step::Chunk(index)), self.transfer.original.chunk(index).await?]);
            self.transfer.progress.chunks.fetch_add(1, Relaxed);
            if run.is_empty() {
                run = take().unwrap_or_default();
            }
            if !run.is_empty() {
                to.send(&frames).await?;
                frames.clear();
                self.transfer.progress.written.fetch_add(1, Relaxed);
                self.sending
                    .make_way(|| self.transfer.progress.has_rested.store(true, Relaxed))
                    .await;
                // The other streams of this task, and the partner's, want their turn.
                tokio::task::yield_now().await;
            }
        }
        Ok(frames)
    }

    /// Runs the further streams. What one that fails had taken is sent in the next round.
    async fn help(&self) {
        let streams = (self.chunks.len() * CHUNK_BYTES / BYTES_PER_STREAM).min(MAX_STREAMS);
        let Transfer { node, disk, .. } = self.transfer;
        join_all(
            (1..streams).map(|_| async { node.peers.call(disk, &mut ExtraStream(self)).await }),
        )
        .await;
    }

    /// Sends all of this round on the lead stream and beside it.
    async fn lead(&self, to: &mut Outgoing, frames: Vec<Bytes>) -> Result<(), Failure> {
        let mut help = pin!(maybe_done(self.help()));
        let mut frames = {
            let mut send = pin!(self.send(to, frames));
            tokio::select! {
                biased;
                frames = &mut send => frames?,
                () = &mut help => send.await?,
            }
        };
        // The others may be held up by a slow disk, which must not take this stream for dead.
        while timeout(SIGN_OF_LIFE, &mut help).await.is_err() {
            frames.push(Bytes::new());
            to.send(&std::mem::take(&mut frames)).await?;
        }
        frames.push(encode(&Step::Finish));
        Ok(to.send(&frames).await?)
    }
}

impl Exchange for LeadStream<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let ((from, to), LeadStream(round)) = (on.split(), self);
        let (transfer, mut frames) = (round.transfer, vec![round.request()]);
        let all = transfer.original.manifest().chunks();
        loop {
            match tokio::try_join!(
                transfer.reply(from),
                round.lead(to, std::mem::take(&mut frames))
            )?
            .0
            {
                Reply::Saved => return Ok(()),
                Reply::Lacking(chunks) if chunks.iter().all(|&index| index < all) => {
                    transfer.progress.chunks.store(all.saturating_sub(chunks.len()), Relaxed);
                    *round = Round { chunks, taken: Arc::default(), partner: None, ..*round };
                }
                _ => return Err(Failure::WrongBytes),
            }
        }
    }
}

impl Exchange for ExtraStream<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let (from, to) = on.split();
        let send = async {
            let mut frames = self.0.send(to, vec![self.0.request()]).await?;
            frames.push(encode(&Step::End));
            Ok(to.send(&frames).await?)
        };
        tokio::try_join!(self.0.transfer.reply(from), send).map(drop)
    }
}
