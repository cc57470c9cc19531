//! Notices a write to a file that has travelled, through whichever name or mapping it comes.
//!
//! Each file has a watch of its own, since its folder's misses a hard link. A write to a mapping causes no event, and
//! inotify does not say what a file is opened for. So each opening makes a file a **suspect**, whose time is compared
//! at every check, until a lease has proved that nobody has it open for writing. See journal/writes-and-walks.md.

use std::collections::HashMap;
use std::ffi::CStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use memmap2::MmapMut;
use parking_lot::Mutex;
use rustix::fs::inotify::{ReadFlags, WatchFlags};

pub(crate) const EVENTS: WatchFlags = WatchFlags::MODIFY.union(WatchFlags::CLOSE_WRITE);
/// A lease takes an opening too, which all workers hear of. So whoever holds one makes an entry in the copy's folder,
/// with this and the file's number for a name. That event clears the file of all openings before it.
const ALL_CLEAR: &str = "unwritten-";
/// So long a file stays a suspect, since to compare its time is far cheaper than a lease.
const LEASE_AFTER: Duration = Duration::from_millis(20);
const F_SETSIG: i32 = 10;

pub(crate) struct Writes {
    /// The copy's own, above the files.
    folder: PathBuf,
    /// Whether a write to a mapping changes a file's time. If not, as in tmpfs, each opening for writing is a write.
    keeps_times: bool,
    /// A file's number is its place here, and the same for every worker.
    files: Vec<(PathBuf, Option<SystemTime>)>,
    suspects: Mutex<HashMap<usize, Suspect>>,
}

#[derive(Clone, Copy)]
enum Suspect {
    OpenedAt(Instant),
    /// SQLite opens so what it only reads. It is never cleared: on overlayfs a mapping outlasts the closing.
    OpenedForWriting,
}

impl Writes {
    /// Takes the files as they are now.
    pub fn of(folder: &Path, files: impl Iterator<Item = PathBuf>) -> Writes {
        let files = files.map(|path| (time_of(&path), path)).map(|(time, path)| (path, time));
        Writes {
            folder: folder.into(),
            keeps_times: keeps_times(folder).unwrap_or(false),
            files: files.collect(),
            suspects: Mutex::default(),
        }
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.files.iter().map(|it| it.0.as_path())
    }

    /// The file has been opened, or may have been.
    pub fn note_opening(&self, file: usize) {
        self.suspects.lock().entry(file).or_insert_with(|| Suspect::OpenedAt(Instant::now()));
    }

    /// Takes one of a file's [`EVENTS`]. Says whether that is a write.
    pub fn note(&self, file: usize, event: ReadFlags) -> bool {
        if event.contains(ReadFlags::CLOSE_WRITE) {
            self.suspects.lock().insert(file, Suspect::OpenedForWriting);
            return !self.keeps_times || self.has_changed(file);
        }
        event.contains(ReadFlags::MODIFY)
    }

    /// Takes the name of a new entry in the copy's folder.
    pub fn note_entry(&self, name: &CStr) {
        let file = name.to_str().ok().and_then(|it| it.strip_prefix(ALL_CLEAR)?.parse().ok());
        let mut suspects = self.suspects.lock();
        if let Some(file) = file.filter(|it| matches!(suspects.get(it), Some(Suspect::OpenedAt(_))))
        {
            suspects.remove(&file);
        }
    }

    /// Gives a suspect that has been written to. It calls `catch_up` to hear of any that was closed meanwhile.
    pub fn check(&self, catch_up: impl Fn()) -> Option<&Path> {
        let suspects = Vec::from_iter(self.suspects.lock().iter().map(|(file, it)| (*file, *it)));
        let is_written = |&(file, suspect): &(usize, Suspect)| {
            let is_due = matches!(suspect, Suspect::OpenedAt(it) if it.elapsed() > LEASE_AFTER);
            if self.keeps_times && !is_due {
                return self.has_changed(file);
            }
            let is_cleared = self.clear(file).is_ok();
            catch_up();
            if let Some(Suspect::OpenedAt(at)) = self.suspects.lock().get_mut(&file) {
                *at = Instant::now();
            }
            !(is_cleared || self.keeps_times) || self.has_changed(file)
        };
        suspects.into_iter().find(is_written).map(|it| self.files[it.0].0.as_path())
    }

    fn has_changed(&self, file: usize) -> bool {
        let (path, time) = &self.files[file];
        time_of(path) != *time
    }

    /// Fails if anybody has it open for writing.
    fn clear(&self, number: usize) -> io::Result<()> {
        // A task may have put a FIFO in its place.
        let file = File::options()
            .read(true)
            .custom_flags(libc::O_NONBLOCK)
            .open(&self.files[number].0)?;
        // SAFETY: these commands take a number, and touch no memory.
        let set = |command, to: i32| match unsafe { libc::fcntl(file.as_raw_fd(), command, to) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        // A writer that comes now waits, and we get a signal. The usual one would end this process.
        set(F_SETSIG, libc::SIGURG)?;
        set(libc::F_SETLEASE, libc::F_RDLCK)?;
        let all_clear = self.folder.join(format!("{ALL_CLEAR}{number}"));
        // If this fails, the file only stays a suspect.
        _ = symlink(".", &all_clear);
        _ = fs::remove_file(&all_clear);
        // A child that another thread has just forked would keep it.
        set(libc::F_SETLEASE, libc::F_UNLCK)
    }
}

fn time_of(path: &Path) -> Option<SystemTime> {
    path.symlink_metadata().and_then(|it| it.modified()).ok()
}

/// Tries out whether a write to a mapping that has been read changes a file's time there.
fn keeps_times(folder: &Path) -> io::Result<bool> {
    let file = tempfile::tempfile_in(folder)?;
    file.write_all_at(&[0], 0)?;
    // SAFETY: the file has no name. Only the kernel touches the mapping, so a full disk gives an error and no signal.
    let mut memory = unsafe { MmapMut::map_mut(&file)? };
    file.write_all_at(&memory, 1)?;
    file.set_modified(SystemTime::UNIX_EPOCH)?;
    file.read_exact_at(&mut memory, 1)?;
    Ok(file.metadata()?.modified()? != SystemTime::UNIX_EPOCH)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::thread;

    use super::*;
    use crate::program::Program;
    use crate::watch::{Watch, Witness};
    use crate::watcher::Watcher;
    use crate::{Error, Start};

    /// A disk, and tmpfs.
    const PLACES: [&str; 2] = ["/var/tmp", "/dev/shm"];

    /// Gives a copy's folder, the path of its one file, and the watches of two workers.
    fn copy_in(place: &str) -> (tempfile::TempDir, PathBuf, [Arc<Watch>; 2]) {
        let mut program = Program::new(Start::Python(Vec::new()));
        program.add_file("a".into(), b"1".into());
        let folder = tempfile::tempdir_in(place).unwrap();
        let top = program.unpack(folder.path()).unwrap();
        let watches = [(); 2].map(|()| {
            let (paths, watcher) = ((folder.path(), &*top), Watcher::start().unwrap());
            Arc::new(Watch::of(&program, paths, "".as_ref(), watcher).unwrap())
        });
        // Times are coarse.
        thread::sleep(LEASE_AFTER);
        (folder, top.join("a"), watches)
    }

    fn is_damaged(watch: &Arc<Watch>) -> bool {
        let verdict = Witness::from_now_on(watch).ensure_unmisled();
        verdict.inspect_err(|it| assert!(matches!(it, Error::Damaged(it) if it == "a"))).is_err()
    }

    #[test]
    fn a_write_through_a_hard_link_is_damage_even_if_that_is_gone() {
        for place in PLACES {
            let (folder, path, watches) = copy_in(place);
            let link = folder.path().join("link");
            fs::hard_link(path, &link).unwrap();
            assert_eq!(fs::read(&link).unwrap(), b"1");
            assert!(!watches.iter().any(is_damaged));
            let file = File::options().write(true).open(&link).unwrap();
            fs::remove_file(link).and_then(|()| file.write_all_at(b"2", 0)).unwrap();
            assert!(watches.iter().all(is_damaged));
        }
    }

    #[test]
    fn a_write_to_a_mapping_is_damage_while_that_lasts_whoever_has_read_the_file_since() {
        for place in PLACES {
            let (_folder, path, watches) = copy_in(place);
            let file = File::options().read(true).write(true).open(&path).unwrap();
            // SAFETY: nobody else writes to the file.
            let mut memory = unsafe { MmapMut::map_mut(&file).unwrap() };
            drop(file);
            assert_eq!((memory[0], fs::read(&path).unwrap()[0]), (b'1', b'1'));
            for watch in watches.iter().chain(&watches) {
                thread::sleep(2 * LEASE_AFTER);
                assert_eq!(is_damaged(watch), !keeps_times(place.as_ref()).unwrap());
            }
            memory[0] = b'2';
            assert!(watches.iter().all(is_damaged));
        }
    }

    #[test]
    fn workers_do_not_keep_suspecting_a_file_for_each_others_leases() {
        for place in PLACES {
            let (_folder, path, watches) = copy_in(place);
            fs::read(&path).unwrap();
            let check_both = || {
                for watch in &watches {
                    thread::sleep(2 * LEASE_AFTER);
                    assert!(!is_damaged(watch));
                }
            };
            (0..2).for_each(|_| check_both());
            let (watcher, (opened, openings)) =
                (Watcher::start().unwrap(), std::sync::mpsc::channel());
            watcher
                .add(&path, WatchFlags::OPEN, (0, Box::new(move |_| _ = opened.send(()))))
                .unwrap();
            check_both();
            watcher.catch_up();
            assert_eq!(openings.try_iter().count(), 0);
        }
    }
}
