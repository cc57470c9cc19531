//! Making a table a piece at a time, without ever having all of it in memory.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::mem::take;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::drive::{Drive, check_room};
use crate::given::{Place, SPOOL_PATIENCE, Spool, TableBytes};
use crate::manifest::{CHUNK_BYTES, Manifest};

/// Takes a table's bytes a piece at a time. Give it to `put` once they are all written.
///
/// It holds a few megabytes. The rest waits in a nameless file, since a copy that fails must be made
/// again from the start: in the node's data folder, or else in the temporary folder.
///
/// Writing never fails. If that file does, `put` says so, and knows that the task is not to blame.
pub struct TableWriter {
    runtime: Handle,
    /// Where the file may go, in order of preference.
    folders: Vec<(PathBuf, Drive)>,
    batch: Vec<u8>,
    /// The last batch is hashed and written while the next is filled.
    spooling: Option<JoinHandle<io::Result<Spooled>>>,
}

/// The batches so far.
struct Spooled {
    file: File,
    drive: Drive,
    len: u64,
    /// Four fifths of the largest disk that it might have waited on, had all been well.
    max_len: u64,
    hashes: Vec<[u8; 32]>,
}

const BATCH_BYTES: usize = 16 * CHUNK_BYTES;

impl TableWriter {
    pub(crate) fn new(runtime: Handle, folders: Vec<(PathBuf, Drive)>) -> TableWriter {
        TableWriter { runtime, folders, batch: Vec::new(), spooling: None }
    }

    fn spool_batch(&mut self) {
        let (before, folders, batch) =
            (self.wait(), take(&mut self.folders), take(&mut self.batch));
        self.spooling = Some(self.runtime.spawn(async move {
            match before {
                Some(before) => before?.append(batch).await,
                None => Spooled::create(folders).await?.append(batch).await,
            }
        }));
    }

    fn wait(&mut self) -> Option<io::Result<Spooled>> {
        // The caller may be in a task of its own Tokio runtime, whose budget would run out for good.
        let spooling = tokio::task::unconstrained(self.spooling.take()?);
        Some(pollster::block_on(spooling).unwrap_or_else(|stop| Err(stop.into())))
    }
}

impl Write for TableWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.batch.len() == BATCH_BYTES {
            self.spool_batch();
            self.batch.reserve_exact(BATCH_BYTES);
        }
        let taken = bytes.len().min(BATCH_BYTES - self.batch.len());
        self.batch.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl From<TableWriter> for TableBytes {
    fn from(mut writer: TableWriter) -> TableBytes {
        if writer.spooling.is_none() {
            return writer.batch.into();
        }
        writer.spool_batch();
        TableBytes(match writer.wait().expect("a batch was just started") {
            Ok(Spooled { file, drive, len, hashes, .. }) => {
                let manifest = Manifest::try_from((len, hashes)).expect("each chunk was hashed");
                Place::Spool(Arc::new(Spool::new(file, drive, manifest)))
            }
            Err(cause) => Place::Spilled(Arc::new(cause)),
        })
    }
}

impl Spooled {
    async fn create(folders: Vec<(PathBuf, Drive)>) -> io::Result<Spooled> {
        let mut outcome = Err(ErrorKind::NotFound.into());
        let mut max_len = 0;
        for (folder, drive) in folders {
            let path = folder.clone();
            let measure = async {
                drive.check()?;
                drive.read(move || Ok(rustix::fs::statvfs(&path)?)).await
            };
            let space = measure.await;
            max_len = max_len
                .max(space.as_ref().map_or(u64::MAX, |it| it.f_blocks * it.f_frsize / 5 * 4));
            if let Err(error) = space {
                outcome = Err(error);
                continue;
            }
            let create = || {
                let file = tempfile::tempfile_in(folder)?;
                check_room(&file, BATCH_BYTES as u64).map(|()| file)
            };
            // Nothing is lost yet, so this gives up as soon as a read would.
            outcome = (drive.read(create).await).map(|file| Spooled {
                file,
                drive,
                len: 0,
                max_len,
                hashes: Vec::new(),
            });
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    async fn append(mut self, batch: Vec<u8>) -> io::Result<Spooled> {
        let drive = self.drive.clone();
        let append = drive.write(move || {
            self.len += batch.len() as u64;
            self.check_size()?;
            check_room(&self.file, batch.len() as u64)?;
            self.hashes.extend(batch.chunks(CHUNK_BYTES).map(|it| *blake3::hash(it).as_bytes()));
            self.file.write_all(&batch).map(|()| self)
        });
        timeout(SPOOL_PATIENCE, append).await.map_err(|_| io::Error::from(ErrorKind::TimedOut))?
    }

    /// Refuses a table that takes nearly all of the disk. No free might make room for the rest of it,
    /// so trying again would go on for ever.
    fn check_size(&self) -> io::Result<()> {
        if self.len > self.max_len {
            let why = "a written table may take at most four fifths of the disk that it waits on";
            return Err(io::Error::new(ErrorKind::FileTooLarge, why));
        }
        Ok(())
    }
}
