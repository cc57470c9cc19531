//! Writes a job's results and their tables to a folder.
//!
//! All of it is made in a folder beside its place, and moves there only once it is whole and on disk.
//! That takes three renames. A note says what they move, so that the next download can undo those of one that was killed.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use allback_protocol::TableId;
use allback_protocol::limits::MAX_REQUESTS;
use allback_protocol::nesting::Extent;
use allback_protocol::task::Output;
use allback_store::{Download, Piece};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::Job;
use crate::{Error, payload, table};

/// What a download makes. The results move into place last, so a folder that has them has all.
const TABLES: &str = "tables";
const INDEX: &str = "tables.jsonl";
const RESULTS: &str = "results.jsonl";
/// Where those are until then.
const PARTIAL: &str = "download.partial";
/// The note in there, with the [`stamp`] of each that moves ahead of the results.
const MOVING: &str = "moving";
/// Syncs that wait together share their flushes of the disk.
const SYNCS_AT_ONCE: usize = 32;

/// What [`Job::download`] has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Downloaded {
    /// How many results, with the best offer to each bound.
    pub results: u64,
    /// How many tables, each counted once.
    pub tables: u64,
    /// Their size.
    pub bytes: u64,
}

impl Job {
    /// Waits for the verdict, whichever it is. Then it writes the results to `dir`, with every table that they refer to
    /// and all that those contain. The tables need not fit in memory.
    ///
    /// `dir` gets `tables/`, `tables.jsonl` and, last of all, `results.jsonl`. It is an error if it has one of them.
    pub fn download(&self, dir: impl AsRef<Path>) -> Result<Downloaded, Error> {
        let mut folder = Folder::begin(dir.as_ref()).map_err(Error::Download)?;
        let bounds = self.wait()?.bounds.into_keys();
        let offers = bounds.filter_map(|name| self.best_offer(&name).transpose());
        let (mut download, mut wanted) = (Download::default(), BTreeMap::new());
        let results = self.unread_results(|| true).map(|result| result.map(|it| it.output));
        for output in results.chain(offers.map(|best| Ok(best?.result))) {
            let Output { tables, payload, bound } = output?;
            let result = payload::result_to_json(&payload, &tables)?;
            let extents = table::extents_in(&result);
            for (index, &table) in tables.iter().enumerate() {
                wanted.insert(table, *extents.get(&index).ok_or(Error::Protocol)?);
            }
            let mut line = match bound {
                Some(bound) => json!({ "bound": bound.name, "value": bound.score, "best": result }),
                None => json!({ "result": result }),
            };
            line["tables"] = tables.iter().map(file_of).collect();
            writeln!(folder.results, "{line}").map_err(Error::Download)?;
            folder.written.results += 1;
            if wanted.len() >= MAX_REQUESTS {
                self.fetch(std::mem::take(&mut wanted), &mut download, &mut folder)?;
            }
        }
        self.fetch(wanted, &mut download, &mut folder)?;
        folder.finish().map_err(Error::Download)
    }

    /// Refuses a folder that [`Job::download`] could not use just now. It changes nothing, and does not wait.
    pub fn check_download(dir: impl AsRef<Path>) -> Result<(), Error> {
        Folder::check(dir.as_ref()).map_err(Error::Download)
    }

    /// The job keeps its tables, so after a fence they are asked for again.
    fn fetch(
        &self,
        wanted: BTreeMap<TableId, Extent>,
        download: &mut Download,
        folder: &mut Folder,
    ) -> Result<(), Error> {
        for tables in Vec::from_iter(wanted.keys().copied()).chunks(MAX_REQUESTS) {
            tables.iter().for_each(|table| download.add(*table, wanted[table]));
            self.client.through_fences(|identity| {
                let handles = self.keep_all(identity, tables)?;
                identity.download(download, &handles, |piece| folder.write(piece))
            })?;
        }
        Ok(())
    }
}

fn file_of(table: &TableId) -> String {
    format!("{TABLES}/{table}")
}

/// A download that is under way. Dropping it removes what has not moved into place.
struct Folder {
    dir: PathBuf,
    partial: PathBuf,
    /// `dir`, locked so that a second download cannot take this one's files for leftovers.
    lock: File,
    results: BufWriter<File>,
    index: BufWriter<File>,
    /// The table that is being written.
    table: Option<File>,
    written: Downloaded,
}

impl Folder {
    fn check(dir: &Path) -> io::Result<()> {
        let is_taken = |name: &&str| stamp(&dir.join(name)).is_ok() && !is_left_over(dir, name);
        if let Some(name) = [RESULTS, INDEX, TABLES].into_iter().find(is_taken) {
            let text = format!("it has `{name}` already: remove that, or choose another folder");
            return Err(io::Error::new(ErrorKind::AlreadyExists, text));
        }
        // The dot makes it an error if that is a file.
        let nearest = dir.ancestors().find(|it| it.exists()).unwrap_or(Path::new("")).join(".");
        Ok(rustix::fs::access(nearest, rustix::fs::Access::WRITE_OK)?)
    }

    fn begin(dir: &Path) -> io::Result<Folder> {
        fs::create_dir_all(dir)?;
        let lock = File::open(dir)?;
        // A file system without locks only lacks this guard.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            return Err(io::Error::new(ErrorKind::ResourceBusy, "another download writes to it"));
        }
        Folder::check(dir)?;
        clear_away(dir)?;
        let partial = dir.join(PARTIAL);
        fs::create_dir_all(partial.join(TABLES))?;
        let create = |name| File::create(being_written(&partial, name)).map(BufWriter::new);
        let (results, index, written) = (create(RESULTS)?, create(INDEX)?, Downloaded::default());
        Ok(Folder { dir: dir.into(), partial, lock, results, index, table: None, written })
    }

    fn write(&mut self, Piece { table, is_first, bytes, references }: Piece) -> io::Result<()> {
        let path = being_written(&self.partial, "table");
        let mut file = match self.table.take() {
            Some(file) if !is_first => file,
            _ => File::create(&path)?,
        };
        bytes.iter().try_for_each(|bytes| file.write_all(bytes))?;
        let Some(references) = references else {
            self.table = Some(file);
            return Ok(());
        };
        let (name, len) = (file_of(&table), file.metadata()?.len());
        fs::rename(path, self.partial.join(&name))?;
        self.written.tables += 1;
        self.written.bytes += len;
        let references = Value::from_iter(references.iter().map(file_of));
        writeln!(self.index, "{}", json!({ "file": name, "len": len, "references": references }))
    }

    fn finish(mut self) -> io::Result<Downloaded> {
        for (from, name) in self.seal()? {
            fs::rename(from, self.dir.join(name))?;
            self.lock.sync_all()?;
        }
        Ok(self.written)
    }

    /// Puts all on disk, and gives the renames that are left.
    fn seal(&mut self) -> io::Result<[(PathBuf, &'static str); 3]> {
        for list in [&mut self.results, &mut self.index] {
            list.flush()?;
            list.get_ref().sync_all()?;
        }
        let [index, results] = [INDEX, RESULTS].map(|name| being_written(&self.partial, name));
        let tables = self.partial.join(TABLES);
        sync_files_in(&tables)?;
        let mut note = File::create(self.partial.join(MOVING))?;
        writeln!(note, "{}\n{}", stamp(&tables)?, stamp(&index)?)?;
        note.sync_all()?;
        File::open(&self.partial)?.sync_all()?;
        self.lock.sync_all()?;
        Ok([(tables, TABLES), (index, INDEX), (results, RESULTS)])
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let _ = clear_away(&self.dir);
    }
}

/// Removes all that a download has made in `dir`, except what one has finished.
fn clear_away(dir: &Path) -> io::Result<()> {
    let partial = dir.join(PARTIAL);
    for name in [INDEX, TABLES].into_iter().filter(|name| is_left_over(dir, name)) {
        // To remove it in its place would change its stamp, and a kill could leave the rest there.
        fs::rename(dir.join(name), partial.join(name))?;
        File::open(dir)?.sync_all()?;
    }
    if partial.exists() { fs::remove_dir_all(partial) } else { Ok(()) }
}

/// Whether a download that did not finish has moved `name` into `dir`, and nobody has changed or replaced it since.
fn is_left_over(dir: &Path, name: &str) -> bool {
    let (partial, own) = (dir.join(PARTIAL), stamp(&dir.join(name)));
    let note = fs::read_to_string(partial.join(MOVING)).unwrap_or_default();
    being_written(&partial, RESULTS).exists()
        && own.is_ok_and(|own| note.lines().any(|line| line == own))
}

/// It outlasts a rename. An inode's number alone would also fit a file that has been made in the place of this one.
fn stamp(path: &Path) -> io::Result<String> {
    let file = path.symlink_metadata()?;
    Ok(format!("{} {}.{}", file.ino(), file.mtime(), file.mtime_nsec()))
}

/// A power loss could otherwise leave a table short. Syncing the whole file system would wait for everybody's writes.
fn sync_files_in(folder: &Path) -> io::Result<()> {
    let entries = Mutex::new(fs::read_dir(folder)?);
    let sync = || {
        let mut entries = std::iter::from_fn(|| entries.lock().next());
        entries.try_for_each(|entry| File::open(entry?.path())?.sync_all())
    };
    thread::scope(|scope| {
        // Threads that cannot start only make it slower.
        let others =
            (1..SYNCS_AT_ONCE).flat_map(|_| thread::Builder::new().spawn_scoped(scope, sync));
        let others = Vec::from_iter(others);
        sync()?;
        others.into_iter().try_for_each(|other| other.join().expect("syncing does not panic"))
    })?;
    File::open(folder)?.sync_all()
}

fn being_written(folder: &Path, name: &str) -> PathBuf {
    folder.join(format!("{name}.partial"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A download with one table, which is killed after so many of its renames.
    fn killed_after(renames: usize) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let mut folder = Folder::begin(dir.path()).unwrap();
        fs::write(folder.partial.join(TABLES).join("old"), "").unwrap();
        for (from, name) in folder.seal().unwrap().into_iter().take(renames) {
            fs::rename(from, dir.path().join(name)).unwrap();
        }
        folder.lock.unlock().unwrap();
        std::mem::forget(folder);
        dir
    }

    #[test]
    fn a_repeat_takes_the_folder_of_one_that_was_killed_between_its_renames() {
        for renames in 0..3 {
            let dir = killed_after(renames);
            Folder::check(dir.path()).unwrap();
            Folder::begin(dir.path()).unwrap().finish().unwrap();
            assert_eq!(fs::read_dir(&dir).unwrap().count(), 3);
            assert_eq!(fs::read_dir(dir.path().join(TABLES)).unwrap().count(), 0);
        }
    }

    #[test]
    fn what_is_finished_or_has_been_changed_since_a_kill_stays() {
        let dir = killed_after(3);
        fs::remove_file(dir.path().join(RESULTS)).unwrap();
        assert!(Folder::begin(dir.path()).is_err() && dir.path().join("tables/old").exists());

        let dir = killed_after(2);
        let mine = dir.path().join("tables/mine");
        // The file system's clock has to tick.
        thread::sleep(std::time::Duration::from_millis(20));
        fs::write(&mine, "").unwrap();
        assert!(Folder::begin(dir.path()).is_err() && mine.exists());
    }
}
