//! Writing one copy of a table to this node's disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use allback_protocol::TableId;

use crate::drive::is_disk_full;
use crate::folder::{Folder, OWN_FILE_BYTES, PartialCopy};
use crate::given::Spool;
use crate::manifest::{Chunk, Manifest};
use crate::node::StoreState;
use crate::precedence::Putter;
use crate::wire::Refusal;

/// Takes each chunk of a table once, in any order. Its bytes must have been [admitted](crate::vetting::admit).
pub(crate) struct CopyWriter<'a> {
    node: &'a StoreState,
    putter: Option<Putter>,
    table: TableId,
    manifest: Arc<Manifest>,
    target: Target,
}

enum Target {
    /// The disk has a sound copy already, so this one needs no room.
    Nowhere(Arc<Folder>),
    /// A small copy is gathered in memory, and then saved together with others.
    Pack(Arc<Folder>, Vec<u8>),
    File {
        partial: Arc<PartialCopy>,
        unsynced: usize,
    },
}

/// So many chunks are worth a change of thread. On a busy machine each such change waits for a core, and
/// one for every chunk would take far longer than the disk.
pub(crate) const CHUNKS_PER_WRITE: usize = 16;
/// Syncing as a copy is written leaves little for the end, and keeps one long fsync from stalling a
/// bank's log on the same disk.
const SYNC_BYTES: usize = 8 << 20;

impl<'a> CopyWriter<'a> {
    /// If the disk lacks room, the copy takes the place of the `spool` that its bytes come from.
    pub async fn new(
        node: &'a StoreState,
        table: TableId,
        of: &Arc<Manifest>,
        putter: Option<Putter>,
        spool: Option<Arc<Spool>>,
    ) -> Result<Self, Refusal> {
        let ours = node.folder.clone().zip(node.cluster.get().copied());
        let ((folder, cluster), len) = (ours.ok_or(Refusal::WrongNode)?, of.len());
        let drive = folder.drive.clone();
        drive.check()?;
        check_open(node)?;
        folder.dedicate(cluster).await?;
        let target = if folder.contains(table) && folder.verify(table).await.is_ok() {
            Target::Nowhere(folder)
        } else if let Err(behind) = node.precedence.admit(putter) {
            return Err(behind);
        } else if len < OWN_FILE_BYTES {
            let mut bytes = Vec::with_capacity((len + Manifest::trailer_len(len)) as usize);
            bytes.resize(len as usize, 0);
            Target::Pack(folder, bytes)
        } else {
            let start = move || match (folder.clone().partial(table, len), spool) {
                (Err(full), Some(spool)) if is_disk_full(&full) => {
                    folder.partial_in(table, &spool).or(Err(full))
                }
                (outcome, _) => outcome,
            };
            let partial = drive.write(start).await;
            if partial.as_ref().is_err_and(is_disk_full) {
                node.cache.make_way_for_saves().await;
            }
            let partial =
                partial.map_err(Refusal::from).inspect_err(|it| node.surplus.note_refusal(it));
            let partial = partial.inspect_err(|it| node.precedence.note(putter, Some(it)))?;
            Target::File { partial: Arc::new(partial), unsynced: 0 }
        };
        Ok(CopyWriter { node, putter, table, manifest: of.clone(), target })
    }

    pub async fn write(&mut self, chunks: Vec<Chunk>) -> Result<(), Refusal> {
        check_open(self.node)?;
        match &mut self.target {
            Target::Nowhere(_) => {}
            Target::Pack(_, bytes) => {
                for (index, chunk) in chunks {
                    bytes[self.manifest.range(index)].copy_from_slice(&chunk);
                }
            }
            Target::File { partial, unsynced } => {
                let (file, syncs) = (partial.clone(), *unsynced >= SYNC_BYTES);
                let bytes = chunks.iter().map(|(_, chunk)| chunk.len()).sum::<usize>();
                *unsynced = bytes + if syncs { 0 } else { *unsynced };
                let write = move || {
                    syncs.then(|| file.sync()).transpose()?;
                    file.write(chunks)
                };
                partial.drive().write(write).await?;
            }
        }
        Ok(())
    }

    pub async fn save(self) -> Result<(), Refusal> {
        self.node.surplus.note_taken(self.table);
        let outcome = match self.target {
            Target::Nowhere(folder) if folder.contains(self.table) => Ok(()),
            Target::Nowhere(_) => return Err(Refusal::NoCopy),
            Target::Pack(folder, bytes) => folder.pack(self.table, &self.manifest, bytes).await,
            Target::File { partial, .. } => {
                partial.drive().clone().write(move || partial.save(&self.manifest)).await
            }
        };
        let outcome =
            outcome.map_err(Refusal::from).inspect_err(|it| self.node.surplus.note_refusal(it));
        self.node.precedence.note(self.putter, outcome.as_ref().err());
        // A copy that came after the disk's last list is handed over to nobody, so it must not count.
        outcome.and(check_open(self.node))
    }
}

fn check_open(node: &StoreState) -> Result<(), Refusal> {
    if node.is_closed.load(SeqCst) { Err(Refusal::Leaving) } else { Ok(()) }
}
