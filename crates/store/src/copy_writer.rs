//! Writing one copy of a table to this node's disk.

use std::io;
use std::sync::Arc;

use allback_protocol::TableId;
use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;

use crate::blocking::joined;
use crate::folder::{Folder, OWN_FILE_BYTES, PartialCopy};
use crate::manifest::Manifest;
use crate::node::StoreState;
use crate::wire::Refusal;

/// Takes each chunk of a table once, in any order.
pub(crate) struct CopyWriter {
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
    partial: Arc<PartialCopy>,
    writing: Option<Pending>,
    syncing: Option<Pending>,
    unsynced: usize,
}

type Pending = AbortOnDropHandle<io::Result<()>>;

/// Syncing as a copy is written leaves little for the end, and keeps one long fsync from stalling a
/// bank's log on the same disk.
const SYNC_BYTES: usize = 8 << 20;

impl CopyWriter {
    pub async fn new(
        node: &StoreState,
        table: TableId,
        of: &Arc<Manifest>,
    ) -> Result<CopyWriter, Refusal> {
        let ours = node.folder.clone().zip(node.cluster.get().copied());
        let ((folder, cluster), len) = (ours.ok_or(Refusal::WrongNode)?, of.len());
        let drive = folder.drive.clone();
        drive.check()?;
        folder.dedicate(cluster).await?;
        let target = if len < OWN_FILE_BYTES {
            let mut bytes = Vec::with_capacity((len + Manifest::trailer_len(len)) as usize);
            bytes.resize(len as usize, 0);
            Target::Pack(folder, bytes)
        } else {
            let partial = Arc::new(drive.write(move || folder.partial(table, len)).await?);
            Target::File(FileWriter { partial, writing: None, syncing: None, unsynced: 0 })
        };
        Ok(CopyWriter { table, manifest: of.clone(), target })
    }

    pub async fn write(&mut self, index: usize, chunk: Bytes) -> Result<(), Refusal> {
        let range = self.manifest.range(index);
        match &mut self.target {
            Target::Pack(_, bytes) => bytes[range].copy_from_slice(&chunk),
            Target::File(file) => file.write(range.start as u64, chunk).await?,
        }
        Ok(())
    }

    pub async fn save(self) -> Result<(), Refusal> {
        Ok(match self.target {
            Target::Pack(folder, bytes) => folder.pack(self.table, &self.manifest, bytes).await,
            Target::File(file) => file.save(self.manifest).await,
        }?)
    }
}

impl FileWriter {
    async fn write(&mut self, offset: u64, chunk: Bytes) -> io::Result<()> {
        finish(self.writing.take()).await?;
        if self.unsynced >= SYNC_BYTES {
            finish(self.syncing.take()).await?;
            (self.syncing, self.unsynced) = (Some(self.start(PartialCopy::sync)), 0);
        }
        self.unsynced += chunk.len();
        self.writing = Some(self.start(move |partial| partial.write(offset, &chunk)));
        Ok(())
    }

    async fn save(mut self, manifest: Arc<Manifest>) -> io::Result<()> {
        finish(self.writing.take()).await?;
        // A file's failure is reported to only one of its syncs.
        finish(self.syncing.take()).await?;
        finish(Some(self.start(move |partial| partial.save(&manifest)))).await
    }

    fn start(&self, work: impl FnOnce(&PartialCopy) -> io::Result<()> + Send + 'static) -> Pending {
        let (partial, drive) = (self.partial.clone(), self.partial.drive().clone());
        AbortOnDropHandle::new(tokio::spawn(
            async move { drive.write(move || work(&partial)).await },
        ))
    }
}

async fn finish(pending: Option<Pending>) -> io::Result<()> {
    match pending {
        Some(pending) => joined(pending.await).await,
        None => Ok(()),
    }
}
