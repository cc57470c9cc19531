//! The small copies on one disk. They share files, so that one sync saves many and one unlink frees many.
//!
//! Copies are appended to the newest pack, in batches of whatever came during the last sync. The room
//! of freed ones comes back in whichever way is less work. Either holes are punched where they were,
//! or their neighbours are saved again like new copies, and the empty pack is deleted.

mod index;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::TableId;
use futures_util::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use crate::drive::{Drive, TURNS, check_room};
use crate::pack::{self, BLOCK, PackRecord};
pub(crate) use index::Location;
use index::{PACK_BYTES, PackId, PackIndex};

pub(crate) struct Packs {
    folder: PathBuf,
    drive: Drive,
    /// Never locked during a system call.
    index: Mutex<PackIndex>,
    waiting: Mutex<VecDeque<PendingCopy>>,
    /// Held while a batch is written and synced.
    writing: Arc<tokio::sync::Mutex<()>>,
    has_garbage: Notify,
}

/// A copy that waits for its batch.
struct PendingCopy {
    table: TableId,
    copy: Vec<u8>,
    /// Where it is now, if it is only being moved.
    from: Option<Location>,
    done: oneshot::Sender<io::Result<()>>,
}

/// More in one call could take so long that the disk would seem to hang.
const HOLES_PER_CALL: usize = 32;
/// Copies are moved and written in portions of about this size. Any thread of the pool may do that, and the
/// C library's allocator keeps for each thread the most that it ever needed.
const PORTION_BYTES: u64 = 512 << 10;
/// Frees that come within this time of each other are dealt with together.
const RECLAIM_PAUSE: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(1);

impl Packs {
    /// Reads the packs in `folder`. The caller must sync the folder before it tells anybody of them.
    pub fn scan(folder: &Path, drive: Drive) -> io::Result<Packs> {
        let mut ids = BTreeSet::<PackId>::new();
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name();
            ids.extend(name.to_str().and_then(|it| it.strip_prefix("pack-")?.parse::<u64>().ok()));
        }
        let packs = Packs {
            folder: folder.into(),
            drive,
            index: Mutex::default(),
            waiting: Mutex::default(),
            writing: Arc::default(),
            has_garbage: Notify::new(),
        };
        for pack in ids {
            packs.index.lock().adopt(pack);
            if let Err(error) = packs.take_in(pack, true) {
                let path = path(folder, pack);
                tracing::warn!(
                    "cannot read all of {}, and will try again: {error}",
                    path.display()
                );
            }
        }
        Ok(packs)
    }

    /// Tries again to read the packs that could not be read to their ends.
    pub async fn scan_again(self: &Arc<Self>) {
        let unread = self.index.lock().unread();
        for pack in unread {
            let packs = self.clone();
            _ = self.drive.delete(move || packs.take_in(pack, false)).await;
        }
    }

    /// Learns what a pack of an earlier process holds. Until all of it has been read, none is deleted.
    fn take_in(&self, pack: PackId, is_starting: bool) -> io::Result<()> {
        let file = File::open(path(&self.folder, pack))?;
        // The last run may have died between writing a batch and syncing it.
        file.sync_data()?;
        let pack::PackContents { records, mut garbage, len, error } = pack::scan(&file)?;
        garbage.extend(records.is_empty().then_some(0));
        // Otherwise a sector that is bad for good would bring its freed neighbours back again and again.
        for record in records.into_iter().filter(|_| is_starting || error.is_none()) {
            let at = Location { pack, record };
            // It was being moved, or replaced, when the last run ended.
            let is_newest = || is_starting && record.is_sound(&file).unwrap_or(false);
            match self.find(record.table) {
                Some(known) if known == at => {}
                Some(_) if !is_newest() => garbage.push(record.offset),
                _ => self.index.lock().insert(at),
            }
        }
        error.map_or(Ok(()), Err)?;
        self.index.lock().note_read(pack, len, garbage);
        self.has_garbage.notify_one();
        Ok(())
    }

    pub fn find(&self, table: TableId) -> Option<Location> {
        self.index.lock().find(table)
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.index.lock().tables()
    }

    pub fn saved_bytes(&self) -> u64 {
        self.index.lock().saved_bytes()
    }

    /// Opens the pack that a copy is in. This blocks.
    pub fn open(&self, at: Location) -> io::Result<File> {
        let file = File::open(path(&self.folder, at.pack))?;
        at.record.check_header(&file).map(|()| file)
    }

    /// Makes a table's bytes and their trailer survive a power loss.
    pub async fn save(self: &Arc<Self>, table: TableId, copy: Vec<u8>) -> io::Result<()> {
        self.wait_for(self.enqueue(table, copy, None)).await
    }

    /// Forgets the copies of tables that have been freed. Their room comes back a moment later.
    pub fn free(&self, tables: &[TableId]) {
        let mut index = self.index.lock();
        tables.iter().for_each(|&table| index.remove(table));
        self.has_garbage.notify_one();
    }

    /// The tables whose copies should lie beyond what is left of the pack of `at`. This blocks.
    pub fn cut_off(&self, at: Location) -> Vec<TableId> {
        let len = fs::metadata(path(&self.folder, at.pack)).map_or(0, |file| file.len());
        self.index.lock().beyond(at.pack, len)
    }

    /// Gives back the room of freed and replaced copies, for as long as the store runs.
    pub async fn reclaim_for_ever(self: Arc<Self>) {
        loop {
            let packs = self.index.lock().packs_with_garbage();
            if packs.is_empty() {
                self.has_garbage.notified().await;
                continue;
            }
            let outcomes = stream::iter(packs).map(|pack| self.reclaim(pack));
            let outcomes: Vec<_> = outcomes.buffer_unordered(TURNS).collect().await;
            if let Some(error) = outcomes.into_iter().find_map(Result::err) {
                tracing::warn!("cannot delete freed tables, and will try again: {error}");
                sleep(RETRY).await;
            }
            self.index.lock().shrink();
            sleep(RECLAIM_PAUSE).await;
        }
    }

    fn enqueue(&self, table: TableId, copy: Vec<u8>, from: Option<Location>) -> AppendOutcome {
        let (done, outcome) = oneshot::channel();
        self.waiting.lock().push_back(PendingCopy { table, copy, from, done });
        outcome
    }

    /// Whoever waits takes a turn at writing, so a copy that finds the disk idle goes at once.
    async fn wait_for(self: &Arc<Self>, mut outcome: AppendOutcome) -> io::Result<()> {
        loop {
            let turn = tokio::select! {
                biased;
                outcome = &mut outcome => return outcome.map_err(io::Error::other)?,
                turn = self.writing.clone().lock_owned() => turn,
            };
            let packs = self.clone();
            self.drive.write(move || (packs.write_batch(), drop(turn))).await;
        }
    }

    fn write_batch(&self) {
        let batch = self.take_batch();
        let bytes = batch.iter().map(|it| it.copy.len() as u64).sum();
        let room = File::open(&self.folder).and_then(|folder| check_room(&folder, bytes));
        // A move may use the room that is always left, since it is about to give back more.
        let (batch, refused): (Vec<_>, _) =
            batch.into_iter().partition(|it| room.is_ok() || it.from.is_some());
        answer(refused, &room);
        if !batch.is_empty() {
            let outcome = self.append(&batch);
            answer(batch, &outcome);
        }
    }

    fn take_batch(&self) -> Vec<PendingCopy> {
        let (mut waiting, mut batch, mut bytes) = (self.waiting.lock(), Vec::new(), 0);
        while bytes < PACK_BYTES
            && let Some(append) = waiting.pop_front()
        {
            if !append.done.is_closed() {
                bytes += (append.copy.len() as u64).next_multiple_of(BLOCK);
                batch.push(append);
            }
        }
        batch
    }

    fn append(&self, batch: &[PendingCopy]) -> io::Result<()> {
        let (pack, start) = self.index.lock().begin_batch();
        let (mut end, mut records) = (start, Vec::new());
        for PendingCopy { table, copy, .. } in batch {
            let record =
                PackRecord { table: *table, offset: end, size: copy.len() as u64, batch: start };
            end = record.end();
            records.push(record);
        }
        let outcome = self.write(pack, &records, batch);

        let mut index = self.index.lock();
        let is_written = matches!(outcome, Ok(true));
        index.end_batch(pack, end, is_written);
        for (append, record) in batch.iter().zip(records) {
            if is_written && append.from.is_none_or(|from| index.holds(from)) {
                index.insert(Location { pack, record });
            } else {
                index.note_garbage(pack, record.offset);
            }
        }
        drop(index);
        // There may be none, but a record that replaces another makes some too.
        self.has_garbage.notify_one();
        // The next try has a new pack.
        if outcome? { Ok(()) } else { self.append(batch) }
    }

    /// Writes and syncs, or says that the pack is no longer as it was left.
    ///
    /// It is opened anew for each batch. Otherwise copies would be confirmed into a pack that somebody
    /// had deleted. After a failure it takes no more, so a failed sync is never repeated.
    fn write(
        &self,
        pack: PackId,
        records: &[PackRecord],
        batch: &[PendingCopy],
    ) -> io::Result<bool> {
        let (path, start) = (path(&self.folder, pack), records[0].offset);
        let file = match start {
            0 => File::create_new(path)?,
            _ => match File::options().write(true).open(path) {
                Ok(file) if file.metadata()?.len() == start => file,
                _ => return Ok(false),
            },
        };
        let (mut bytes, mut copies) = (Vec::new(), batch.iter().map(|it| &it.copy));
        for portion in records.chunk_by(|a, b| a.offset / PORTION_BYTES == b.offset / PORTION_BYTES)
        {
            bytes.clear();
            portion.iter().zip(&mut copies).for_each(|(it, copy)| it.encode(copy, &mut bytes));
            file.write_all_at(&bytes, portion[0].offset)?;
        }
        file.sync_data()?;
        if start == 0 {
            File::open(&self.folder)?.sync_all()?;
        }
        Ok(true)
    }

    async fn reclaim(self: &Arc<Self>, pack: PackId) -> io::Result<()> {
        // If there is no room for that, holes will make some.
        if self.index.lock().is_worth_emptying(pack) {
            _ = self.empty(pack).await;
        }
        match self.delete_garbage(pack).await {
            Err(error) if error.kind() == ErrorKind::Unsupported => self.empty(pack).await,
            outcome => outcome,
        }
    }

    /// Moves a pack's live copies to another. Each stays where it is until the new one is synced.
    async fn empty(self: &Arc<Self>, pack: PackId) -> io::Result<()> {
        let records = self.index.lock().close(pack);
        let (mut portions, mut live) = (BTreeMap::<u64, Vec<PackRecord>>::new(), 0);
        for record in records {
            portions.entry(live / PORTION_BYTES).or_default().push(record);
            live += record.size;
        }
        for portion in portions.into_values() {
            self.move_out(pack, portion).await?;
        }
        Ok(())
    }

    async fn move_out(self: &Arc<Self>, pack: PackId, records: Vec<PackRecord>) -> io::Result<()> {
        let packs = self.clone();
        let read = move || {
            let file = File::open(path(&packs.folder, pack))?;
            // One that cannot be read stays where it is, for the scrub to find.
            let read =
                |record: PackRecord| Some((Location { pack, record }, record.read(&file).ok()?));
            io::Result::Ok(Vec::from_iter(records.into_iter().filter_map(read)))
        };
        let copies = self.drive.delete(read).await?.into_iter();
        let moves = copies.map(|(at, copy)| self.enqueue(at.record.table, copy, Some(at)));
        for outcome in Vec::from_iter(moves) {
            self.wait_for(outcome).await?;
        }
        Ok(())
    }

    /// Deletes a pack that is empty, and punches holes in any other.
    async fn delete_garbage(self: &Arc<Self>, pack: PackId) -> io::Result<()> {
        let (holes, is_empty) = self.index.lock().take_garbage(pack);
        let outcome =
            if is_empty { self.unlink(pack).await } else { self.punch(pack, &holes).await };
        let mut index = self.index.lock();
        match outcome {
            Ok(()) if is_empty => index.forget(pack),
            Ok(()) => {}
            Err(_) if is_empty => index.note_garbage(pack, 0),
            Err(_) => holes.iter().for_each(|hole| index.note_garbage(pack, hole.start)),
        }
        outcome
    }

    async fn unlink(&self, pack: PackId) -> io::Result<()> {
        let path = path(&self.folder, pack);
        match self.drive.delete(|| fs::remove_file(path)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    async fn punch(self: &Arc<Self>, pack: PackId, holes: &[Range<u64>]) -> io::Result<()> {
        for holes in holes.chunks(HOLES_PER_CALL).map(<[_]>::to_vec) {
            let packs = self.clone();
            let punch = move || {
                let file = File::options().write(true).open(path(&packs.folder, pack))?;
                holes.into_iter().try_for_each(|hole| pack::punch(&file, hole))
            };
            self.drive.delete(punch).await?;
        }
        Ok(())
    }
}

type AppendOutcome = oneshot::Receiver<io::Result<()>>;

fn answer(appends: Vec<PendingCopy>, outcome: &io::Result<()>) {
    for append in appends {
        let copy = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
        _ = append.done.send(outcome.as_ref().map_err(copy).copied());
    }
}

fn path(folder: &Path, pack: PackId) -> PathBuf {
    folder.join(format!("pack-{pack}"))
}
