//! Saving one copy of a table, on this node's disk or on another's.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use allback_net::Connection;
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::Disk;
use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;

use crate::blocking::joined;
use crate::folder::{Draft, Folder, OWN_FILE_BYTES, SavedCopy};
use crate::given::TableBytes;
use crate::manifest::Manifest;
use crate::node::Node;
use crate::peers::Exchange;
use crate::wire::{Failure, Refusal, Reply, Request, Wish, recv_reply};

/// What a copy is made from.
pub(crate) enum Original {
    /// The bytes of a put.
    Given(TableBytes, Arc<Manifest>),
    /// This node's own copy, in a repair.
    Saved(Arc<SavedCopy>),
}

/// How many chunks of a copy have been passed on.
pub(crate) type Progress = AtomicUsize;

/// Writes a copy to this node's disk.
pub(crate) struct Writer {
    table: TableId,
    manifest: Arc<Manifest>,
    target: Target,
}

enum Target {
    /// A small copy is gathered in memory, and then saved together with others.
    Pack(Arc<Folder>, Vec<u8>),
    File(FileWriter),
}

/// The next chunk arrives while the last is being written.
struct FileWriter {
    draft: Arc<Draft>,
    writing: Option<Pending>,
    syncing: Option<Pending>,
    unsynced: usize,
}

type Pending = AbortOnDropHandle<io::Result<()>>;

/// Syncing as a copy is written leaves little for the end, and keeps one long fsync from stalling a
/// bank's log on the same disk.
const SYNC_BYTES: usize = 8 << 20;

impl Original {
    pub fn manifest(&self) -> &Arc<Manifest> {
        match self {
            Original::Given(_, manifest) => manifest,
            Original::Saved(copy) => &copy.manifest,
        }
    }

    /// Saves a copy on `disk`, which may be this node's own.
    pub async fn copy_to(
        self: Arc<Self>,
        node: Arc<Node>,
        disk: Disk,
        table: TableId,
        progress: Arc<Progress>,
    ) -> Result<(), Failure> {
        let (movers, len) = (node.movers.clone(), self.manifest().len());
        movers.run(len, async move { self.transfer(&node, &disk, table, &progress).await }).await
    }

    async fn transfer(
        &self,
        node: &Node,
        disk: &Disk,
        table: TableId,
        progress: &Progress,
    ) -> Result<(), Failure> {
        if node.owns(disk.id) {
            let mut writer = Writer::new(node, table, self.manifest()).await?;
            for index in 0..self.manifest().chunks() {
                writer.append(self.chunk(index).await?).await?;
                progress.store(index + 1, Relaxed);
            }
            return writer.save().await;
        }
        let wish = Wish::Save(self.manifest().clone());
        let request = encode(&Request { to: node.name(disk.id), table, wish });
        node.peers.call(disk, &mut Push { request, original: self, progress }).await
    }

    async fn chunk(&self, index: usize) -> Result<Bytes, Failure> {
        let chunk = match self {
            Original::Given(bytes, manifest) => bytes.chunk(manifest, index).await,
            Original::Saved(copy) => copy.read(index).await,
        };
        chunk.map_err(Failure::Unreadable)
    }
}

impl Writer {
    pub async fn new(node: &Node, table: TableId, of: &Arc<Manifest>) -> Result<Writer, Failure> {
        let ours = node.folder.clone().zip(node.cluster.get().copied());
        let ((folder, cluster), len) = (ours.ok_or(Refusal::WrongNode)?, of.len());
        let drive = folder.drive.clone();
        drive.check()?;
        folder.dedicate(cluster).await?;
        let target = if len < OWN_FILE_BYTES {
            Target::Pack(folder, Vec::with_capacity((len + Manifest::trailer_len(len)) as usize))
        } else {
            let draft = Arc::new(drive.write(move || folder.draft(table, len)).await?);
            Target::File(FileWriter { draft, writing: None, syncing: None, unsynced: 0 })
        };
        Ok(Writer { table, manifest: of.clone(), target })
    }

    pub async fn append(&mut self, chunk: Bytes) -> Result<(), Failure> {
        match &mut self.target {
            Target::Pack(_, bytes) => bytes.extend_from_slice(&chunk),
            Target::File(file) => file.append(chunk).await?,
        }
        Ok(())
    }

    pub async fn save(self) -> Result<(), Failure> {
        Ok(match self.target {
            Target::Pack(folder, bytes) => folder.pack(self.table, &self.manifest, bytes).await,
            Target::File(file) => file.save(self.manifest).await,
        }?)
    }
}

impl FileWriter {
    async fn append(&mut self, chunk: Bytes) -> io::Result<()> {
        finish(self.writing.take()).await?;
        if self.unsynced >= SYNC_BYTES {
            finish(self.syncing.take()).await?;
            (self.syncing, self.unsynced) = (Some(self.start(Draft::sync)), 0);
        }
        self.unsynced += chunk.len();
        self.writing = Some(self.start(move |draft| draft.append(&chunk)));
        Ok(())
    }

    async fn save(mut self, manifest: Arc<Manifest>) -> io::Result<()> {
        finish(self.writing.take()).await?;
        // A file's failure is reported to only one of its syncs.
        finish(self.syncing.take()).await?;
        finish(Some(self.start(move |draft| draft.save(&manifest)))).await
    }

    fn start(&self, work: impl FnOnce(&Draft) -> io::Result<()> + Send + 'static) -> Pending {
        let (draft, drive) = (self.draft.clone(), self.draft.drive().clone());
        AbortOnDropHandle::new(tokio::spawn(async move { drive.write(move || work(&draft)).await }))
    }
}

async fn finish(pending: Option<Pending>) -> io::Result<()> {
    match pending {
        Some(pending) => joined(pending.await).await,
        None => Ok(()),
    }
}

struct Push<'a> {
    request: Bytes,
    original: &'a Original,
    progress: &'a Progress,
}

impl Exchange for Push<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let (incoming, outgoing) = on.split();
        let send = async {
            // The request leaves with the first chunk, so a small table is one write.
            let mut frames = vec![self.request.clone()];
            for index in 0..self.original.manifest().chunks() {
                frames.push(self.original.chunk(index).await?);
                outgoing.send(&frames).await?;
                frames.clear();
                self.progress.store(index + 1, Relaxed);
            }
            Ok(outgoing.send(&frames).await?)
        };
        match tokio::try_join!(recv_reply(incoming), send)? {
            (Reply::Saved, ()) => Ok(()),
            _ => Err(Failure::WrongBytes),
        }
    }
}
