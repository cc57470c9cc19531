//! What workers say to each other. A connection carries one exchange after another:
//!
//! ```text
//! get:   Request, further Asks  ->      <- Reply::Sending, chunks
//! parts: Request  ->      <- Reply::Sending, each part with its proof
//! save:  Request, chunks, Step::Finish  ->      <- Reply::Saved, or Reply::Lacking and again from the chunks
//! help:  Request, chunks, Step::End  ->      <- Reply::Received
//! errand: Request  ->      <- Reply::Errand
//! vouch: Request  ->      <- Reply::Saved
//! ```
//!
//! Each chunk is a frame of its own. A server that is busy sends empty frames, so a client can
//! give up on silence quickly, however slow a disk or a parent in the tree may be.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use allback_net::{Incoming, NetError, Outgoing};
use allback_protocol::codec::{Malformed, decode};
use allback_protocol::tables::{Digest, Disk, DiskId, Trouble};
use allback_protocol::{BankId, ClusterId, TableId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{error::Elapsed, timeout};

use crate::errands::{Done, Order};
use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::precedence::Putter;

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    /// Who is meant: another worker may have taken over the address.
    pub to: (Option<ClusterId>, DiskId),
    pub table: TableId,
    pub wish: Wish,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Wish {
    Get {
        digest: Digest,
        first: Ask,
        has_manifest: bool,
    },
    Parts {
        digest: Digest,
        ranges: Vec<Range<usize>>,
        has_manifest: bool,
    },
    Save(Save),
    /// The manifest of an [unsaved](crate::unsaved) table. Without one in the reply, it is not served.
    Unsaved {
        /// Whether all of its chunks are to follow.
        is_whole: bool,
    },
    /// A save that is given up once the disk is, since home can then name another.
    Repair(Save),
    Errand(Box<Order>),
    /// Asks whether the disk still has its copy. Answered by [`Reply::Saved`].
    HasCopy,
    /// The same, once it has read all of that, and found it to have this digest.
    Vouch(Digest),
}

/// Begins one of the streams that bring the chunks of a new copy.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Save {
    pub manifest: Arc<Manifest>,
    /// A disk that is saving the same table, and is to be passed this stream's chunks.
    pub partner: Option<Disk>,
    pub is_from_partner: bool,
    pub putter: Option<Putter>,
}

/// What comes next on such a stream.
#[derive(Serialize, Deserialize)]
pub(crate) enum Step {
    /// The next frame is this chunk.
    Chunk(usize),
    /// This stream has only helped another, and has no more.
    End,
    /// The sender has no more on any stream, and waits for the copy to be saved.
    Finish,
}

/// Some chunks that a reader wants. One that has several sources asks each for a few at a time.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub chunks: Range<usize>,
    pub is_last: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// With the manifest, unless the client has it.
    Sending(Option<Arc<Manifest>>),
    Saved,
    Received,
    /// The chunks that have not come.
    Lacking(Vec<usize>),
    Refused(Refusal),
    /// Nothing if it has failed.
    Errand(Option<Done>),
    /// A sign of life that says more: the disk has written more of the copy. The last reply is yet to come.
    Writing,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("another node answers at its address")]
    WrongNode,
    #[error("it has no sound copy")]
    NoCopy,
    #[error("{1}")]
    Disk(Trouble, String),
    #[error("the table's home does not vouch for these bytes")]
    OtherBytes,
    #[error("an older run waits for its room")]
    Behind,
    #[error("it is leaving")]
    Leaving,
}

/// Why a transfer failed. Another peer, or another attempt, may do better.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("it does not answer")]
    Silent(#[from] Elapsed),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("it sent the wrong bytes")]
    WrongBytes,
    /// The fault is this node's, and not the peer's.
    #[error("the original cannot be read: {0}")]
    Unreadable(io::Error),
}

/// How long a client bears with a silent server.
pub(crate) const SERVER_SILENCE: Duration = Duration::from_millis(1500);
/// The same in a save. To give that up wastes all that it has sent, and a spare can begin beside it instead.
pub(crate) const SAVE_SILENCE: Duration = CLIENT_SILENCE;
/// How long a server bears with a client, which has no other server's time to waste.
pub(crate) const CLIENT_SILENCE: Duration = Duration::from_secs(10);
pub(crate) const SIGN_OF_LIFE: Duration = Duration::from_millis(300);

/// The next frame that is not empty, unless no byte at all arrives for `silence`.
pub(crate) async fn recv(incoming: &mut Incoming, silence: Duration) -> Result<Bytes, Failure> {
    recv_noting(incoming, silence, || ()).await
}

/// The same, and it calls `on_frame` for the empty ones too.
async fn recv_noting(
    incoming: &mut Incoming,
    silence: Duration,
    on_frame: impl Fn(),
) -> Result<Bytes, Failure> {
    loop {
        let before = incoming.buffered();
        let received = timeout(silence, incoming.recv()).await;
        if matches!(received, Ok(Ok(_))) {
            on_frame();
        }
        match received {
            Ok(Ok(frame)) if frame.is_empty() => {}
            Ok(frame) => return Ok(frame?),
            Err(_) if incoming.buffered() > before => {}
            Err(elapsed) => return Err(elapsed.into()),
        }
    }
}

pub(crate) async fn recv_reply(
    incoming: &mut Incoming,
    silence: Duration,
) -> Result<Reply, Failure> {
    recv_reply_noting(incoming, silence, || (), || ()).await
}

pub(crate) async fn recv_reply_noting(
    incoming: &mut Incoming,
    silence: Duration,
    on_frame: impl Fn(),
    on_writing: impl Fn(),
) -> Result<Reply, Failure> {
    loop {
        match decode(&recv_noting(incoming, silence, &on_frame).await?)? {
            Reply::Refused(refusal) => return Err(refusal.into()),
            Reply::Writing => on_writing(),
            reply => return Ok(reply),
        }
    }
}

pub(crate) async fn recv_chunk(
    incoming: &mut Incoming,
    manifest: &Manifest,
    index: usize,
    silence: Duration,
) -> Result<Bytes, Failure> {
    let chunk = recv(incoming, silence).await?;
    if manifest.matches(index, &chunk) { Ok(chunk) } else { Err(Failure::WrongBytes) }
}

/// Sends a frame to a client, unless it has stopped reading.
pub(crate) async fn send(outgoing: &mut Outgoing, frame: &[u8]) -> Result<(), Failure> {
    Ok(timeout(CLIENT_SILENCE, outgoing.send(&[frame])).await??)
}

/// Does `work`, and shows the client meanwhile that this node is alive.
pub(crate) async fn busy<T>(
    outgoing: &mut Outgoing,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    busy_saying(outgoing, work, Bytes::new).await
}

/// The same with the frames that `sign` gives.
pub(crate) async fn busy_saying<T>(
    outgoing: &mut Outgoing,
    work: impl Future<Output = Result<T, Failure>>,
    mut sign: impl FnMut() -> Bytes,
) -> Result<T, Failure> {
    let mut work = pin!(work);
    loop {
        match timeout(SIGN_OF_LIFE, &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) => send(outgoing, &sign()).await?,
        }
    }
}

impl Wish {
    /// The most bytes that it may move.
    pub fn bytes(&self) -> u64 {
        match self {
            Wish::Get { first: Ask { chunks, is_last: true }, .. } => {
                chunks.len().saturating_mul(CHUNK_BYTES) as u64
            }
            Wish::Get { digest, .. } => digest.len,
            Wish::Parts { ranges, .. } => ranges.len().saturating_mul(CHUNK_BYTES) as u64,
            Wish::Save(save) | Wish::Repair(save) => save.manifest.len(),
            Wish::Vouch(digest) => digest.len,
            Wish::Unsaved { .. } | Wish::HasCopy => 0,
            Wish::Errand(_) => allback_place::OBJECT_BYTES as u64,
        }
    }
}

impl Failure {
    /// What to tell home about the disk that was to get a copy.
    pub fn trouble(&self) -> Trouble {
        match self {
            Failure::Refused(Refusal::Disk(trouble, _)) => *trouble,
            Failure::Refused(Refusal::Behind) => Trouble::Full,
            _ => Trouble::Unreachable,
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Refusal::from(error).into()
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Refusal {
        let trouble = match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Trouble::Full,
            io::ErrorKind::TimedOut => Trouble::Hung,
            _ => Trouble::Failing,
        };
        Refusal::Disk(trouble, error.to_string())
    }
}

/// Runs `bytes` through every decoder of what a peer or a disk may say about a table.
pub fn decode_for_fuzzing(bytes: &[u8]) {
    let table = TableId::new(BankId::FIRST, 0);
    let _ = (decode::<Ask>(bytes), decode::<Step>(bytes));
    let manifest = match (decode(bytes), decode(bytes)) {
        (Ok(Request { wish: Wish::Save(Save { manifest, .. }), .. }), _)
        | (_, Ok(Reply::Sending(Some(manifest)))) => Some(manifest),
        _ => Manifest::from_trailer(table, bytes).map(Arc::new),
    };
    if let Some(manifest) = manifest {
        let covered: usize = (0..manifest.chunks()).map(|index| manifest.range(index).len()).sum();
        assert_eq!(covered as u64, manifest.len());
        let reread = Manifest::from_trailer(table, &manifest.trailer(table));
        assert_eq!(reread.map(|reread| reread.digest(table)), Some(manifest.digest(table)));
    }
}
