//! **Placeholders** stand for what has stayed behind in a worker's copy of a program. The kernel tells whether any
//! process has used one, so no language or child program can take it for missing or empty unnoticed.
//!
//! A placeholder is a sparse file or a folder, whose opening inotify reports. Nothing reports a search for a name that
//! a folder lacks, so each has all of its names. The outermost are links, which all lead to one more link, the **wire**.
//! Any path through one changes the wire's time of access. See journal/placeholders.md.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering, fence};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;
use std::{fs, io, thread};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, RenameFlags, Timespec, Timestamps, fstat, renameat_with, utimensat,
};
use rustix::io::ioctl_fionread;

use crate::Error;
use crate::outline::IGNORE;
use crate::scratch::Scratch;

/// Where wires are. A program's own folder may be on a disk that is mounted with `noatime`, or on NFS.
pub(crate) const WIRES: &str = "/dev/shm";
/// Where they are if that keeps no times of access, and one of these is in memory too. A disk would miss those
/// accesses that come while it is frozen for a snapshot.
const OTHER_WIRES: [&str; 4] = ["/run/lock", "/run", "/tmp", "/dev"];
/// A file or folder that is a placeholder has this in its mode, so that our own code can keep away from it.
pub(crate) const SIGN: u32 = libc::S_ISVTX;

const WIRE: &str = "left-behind";
const LOSSES: WatchFlags =
    WatchFlags::DELETE.union(WatchFlags::MOVED_FROM).union(WatchFlags::MOVE_SELF);

/// Those of one copy of a program, as one worker sees them. Each worker that shares the copy notices every use.
pub(crate) struct Placeholders {
    /// The copy's folder, and the one that has its files.
    folder: PathBuf,
    top: PathBuf,
    /// What comes before a name in an error.
    origin: &'static Path,
    seen: Arc<Seen>,
    watches: Vec<i32>,
    links: Vec<PathBuf>,
    wire: Option<Wire>,
}

#[derive(Default)]
struct Seen {
    uses: AtomicU64,
    /// What was used first, and what last, in words.
    first: OnceLock<String>,
    last: Mutex<String>,
    /// Whether a part of the copy has been deleted.
    has_loss: AtomicBool,
}

/// Says whether a copy can have misled a process since some moment.
#[derive(Clone)]
pub(crate) struct Witness {
    placeholders: Arc<Placeholders>,
    uses_before: u64,
}

const UNKNOWN: &str = "a file or folder";

impl Placeholders {
    pub fn new(folder: &Path, top: &Path, origin: &'static Path) -> Placeholders {
        let (seen, watches, links, wire) = Default::default();
        Placeholders { folder: folder.into(), top: top.into(), origin, seen, watches, links, wire }
    }

    /// Has it count as a use if the file or folder of this name is opened.
    pub fn watch(&mut self, name: &Path) -> io::Result<()> {
        self.add_watch(&self.top.join(name), WatchFlags::OPEN, Some(self.shown(name)))
    }

    /// Has it count as a loss if this folder is moved. Other workers' drafts come and go in it.
    pub fn watch_for_a_move(&mut self, folder: &Path) -> io::Result<()> {
        self.add_watch(folder, WatchFlags::MOVE_SELF, None)
    }

    /// Has it count as a loss if this folder or anything in it is deleted or moved.
    pub fn watch_for_losses(&mut self, folder: &Path) -> io::Result<()> {
        self.add_watch(folder, LOSSES, None)
    }

    /// Has it count as a use if the [link](link_to_wire) of this name is followed.
    pub fn link(&mut self, name: &Path) -> io::Result<()> {
        if self.wire.is_none() {
            self.wire = Some(Wire::of(&self.folder).map_err(|error| {
                io::Error::other(format!("it needs a link in {WIRES}: {error}"))
            })?);
        }
        self.links.push(name.into());
        Ok(())
    }

    /// When this returns, each use and each loss that came before the call has been noted.
    pub fn catch_up(&self) {
        if let Some(watcher) = WATCHER.get().filter(|_| !self.watches.is_empty()) {
            watcher.catch_up();
        }
        let note_use = || {
            let about = |name: &PathBuf| self.top.join(name).symlink_metadata().ok();
            let used_at = |name| about(name).map(|it| ((it.atime(), it.atime_nsec()), name));
            let link = self.links.iter().filter_map(used_at).filter(|it| it.0.0 != 0).max();
            self.seen.note_use(&link.map_or(UNKNOWN.into(), |it| self.shown(it.1)));
        };
        if self.wire.as_ref().is_some_and(|wire| wire.catch_up(note_use).is_err()) {
            self.seen.has_loss.store(true, SeqCst);
        }
    }

    pub fn has_loss(&self) -> bool {
        self.seen.has_loss.load(SeqCst)
    }

    fn add_watch(&mut self, path: &Path, of: WatchFlags, name: Option<String>) -> io::Result<()> {
        let watch = Watcher::get().and_then(|it| it.add(path, of, (name, self.seen.clone())));
        self.watches.push(watch.map_err(|error| {
            let limits = "the limits fs.inotify.max_user_watches and max_user_instances";
            let cure = format!("raise {limits}, or name large folders in {IGNORE}");
            io::Error::new(error.kind(), format!("inotify says \"{error}\": {cure}"))
        })?);
        Ok(())
    }

    fn shown(&self, name: &Path) -> String {
        self.origin.join(name).display().to_string()
    }
}

impl Drop for Placeholders {
    fn drop(&mut self) {
        if let Some(watcher) = WATCHER.get() {
            self.watches.iter().for_each(|&watch| watcher.remove(watch, &self.seen));
        }
    }
}

impl Seen {
    fn note_use(&self, name: &str) {
        self.first.get_or_init(|| name.into());
        *self.last.lock() = name.into();
        self.uses.fetch_add(1, SeqCst);
    }
}

impl Witness {
    /// For all the time that this worker has had the copy.
    pub fn always(placeholders: &Arc<Placeholders>) -> Witness {
        Witness { placeholders: placeholders.clone(), uses_before: 0 }
    }

    pub fn from_now_on(placeholders: &Arc<Placeholders>) -> Witness {
        placeholders.catch_up();
        let uses_before = placeholders.seen.uses.load(SeqCst);
        Witness { placeholders: placeholders.clone(), uses_before }
    }

    /// Fails if there has been a use or a loss. From then on it always does, since a process may remember what it saw.
    pub fn ensure_unmisled(&self) -> Result<(), Error> {
        self.placeholders.catch_up();
        let seen = &self.placeholders.seen;
        match self.has_objection() {
            false => Ok(()),
            true if self.placeholders.has_loss() => Err(Error::LostFiles),
            true => {
                let first = seen.first.get().filter(|_| self.uses_before == 0).cloned();
                Err(Error::LeftBehind(first.unwrap_or_else(|| seen.last.lock().clone())))
            }
        }
    }

    /// Whether [`Witness::ensure_unmisled`] is known to fail. This makes no system call.
    pub fn has_objection(&self) -> bool {
        self.placeholders.seen.uses.load(SeqCst) > self.uses_before || self.placeholders.has_loss()
    }
}

/// Makes a placeholder that is a link, for the copy in `folder`.
pub(crate) fn link_to_wire(folder: &Path, link: &Path) -> io::Result<()> {
    symlink(wires_folder(WIRES, folder).join(WIRE), link).and_then(|()| arm(link, 0))
}

fn wires_folder(place: &str, copy: &Path) -> PathBuf {
    Path::new(place).join(format!("{}-wire", copy.file_name().unwrap_or_default().display()))
}

/// Whether this is a file or folder in a worker's copy of a program, which would fail a task if it were opened.
pub(crate) fn is_placeholder(path: &Path) -> bool {
    // Folders such as /tmp have the same bit, but are open to others.
    path.symlink_metadata().is_ok_and(|it| it.mode() & (SIGN | 0o077) == SIGN)
}

/// A link that leads to itself, so whoever follows it gets an error. The workers that share a copy share this too.
///
/// The first of them to see that it was followed arms it again, with a new **stamp** as its time of change. That tells
/// the others.
struct Wire {
    path: PathBuf,
    link: OwnedFd,
    /// The latest stamp whose use has been noted.
    noted: AtomicI64,
    _folder: Scratch,
    /// If it is not in [`WIRES`], the link there that leads to it, and that one's folder.
    lead: Option<(OwnedFd, Scratch)>,
}

impl Wire {
    fn of(copy: &Path) -> io::Result<Wire> {
        if let Some(wire) = Wire::at(&wires_folder(WIRES, copy))? {
            return Ok(wire);
        }
        let is_in_memory =
            |place: &&str| rustix::fs::statfs(*place).is_ok_and(|it| it.f_type == TMPFS);
        let mut others = OTHER_WIRES
            .into_iter()
            .filter(is_in_memory)
            .inspect(|it| Scratch::remove_left_over(it.as_ref()));
        let no_times = || io::Error::other("that is mounted with noatime");
        let wire =
            others.find_map(|it| Wire::at(&wires_folder(it, copy)).ok()?).ok_or_else(no_times)?;
        // The placeholders cannot lead here themselves, since a worker with other mounts may have made them.
        let folder = Scratch::shared(&wires_folder(WIRES, copy))?;
        let lead = folder.path().join(WIRE);
        _ = symlink(&wire.path, &lead);
        if fs::read_link(&lead)? != wire.path {
            return Err(no_times());
        }
        Ok(Wire { lead: Some((open_link(&lead)?, folder)), ..wire })
    }

    /// Gives none if that `folder` keeps no times of access.
    fn at(folder: &Path) -> io::Result<Option<Wire>> {
        let _folder = Scratch::shared(folder)?;
        let (path, drafts) = (_folder.path().join(WIRE), tempfile::tempdir_in(_folder.path())?);
        let draft = drafts.path().join(WIRE);
        symlink(WIRE, &draft).and_then(|()| arm(&draft, 0))?;
        _ = fs::metadata(&draft);
        if draft.symlink_metadata()?.atime() == 0 {
            return Ok(None);
        }
        arm(&draft, 0)?;
        // This fails if another worker has made it, and that one's then counts.
        _ = renameat_with(CWD, &draft, CWD, &path, RenameFlags::NOREPLACE);
        let link = open_link(&path)?;
        Ok(Some(Wire { path, link, noted: AtomicI64::new(0), _folder, lead: None }))
    }

    /// It fails if the wire has been deleted, since nobody can then tell that it was not followed.
    fn catch_up(&self, note_use: impl Fn()) -> io::Result<()> {
        let about = fstat(&self.link)?;
        let lead = self.lead.as_ref().map(|(link, _)| fstat(link)).transpose()?;
        if about.st_nlink == 0 || lead.is_some_and(|it| it.st_nlink == 0) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let mut stamp = about.st_mtime * NANOS + about.st_mtime_nsec as i64;
        if about.st_atime != 0 {
            stamp = SystemTime::UNIX_EPOCH.elapsed().map_or(1, |it| it.as_nanos() as i64);
            arm(&self.path, stamp)?;
        }
        if stamp != self.noted.load(SeqCst) {
            // In this order, or another thread could find the stamp known and the use not yet noted.
            note_use();
            self.noted.store(stamp, SeqCst);
        }
        Ok(())
    }
}

const NANOS: i64 = 1_000_000_000;
const TMPFS: rustix::fs::FsWord = 0x0102_1994;

fn open_link(link: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(link, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}

/// With `relatime` too, the next access then changes its time.
fn arm(link: &Path, stamp: i64) -> io::Result<()> {
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: 0 },
        last_modification: Timespec { tv_sec: stamp / NANOS, tv_nsec: stamp % NANOS },
    };
    Ok(utimensat(CWD, link, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

/// All of a worker's programs share one, since a user may have as few as 128 instances of inotify.
struct Watcher {
    events: OwnedFd,
    watched: Mutex<Watched>,
}

/// The notes of each watch. A worker that was fenced may have one copy twice.
type Watched = HashMap<i32, Vec<Note>>;
/// The placeholder's name if it is one, and where to note what happens to it.
type Note = (Option<String>, Arc<Seen>);

static WATCHER: OnceLock<Watcher> = OnceLock::new();

impl Watcher {
    fn get() -> io::Result<&'static Watcher> {
        if let Some(watcher) = WATCHER.get() {
            return Ok(watcher);
        }
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        thread::Builder::new().name("placeholders".into()).spawn(|| WATCHER.wait().keep_up())?;
        Ok(WATCHER.get_or_init(|| Watcher { events, watched: Mutex::default() }))
    }

    /// A task that keeps opening files could overflow the queue before anybody asks.
    fn keep_up(&self) {
        loop {
            _ = poll(&mut [PollFd::new(&self.events, PollFlags::IN)], None);
            self.read(&self.watched.lock());
        }
    }

    fn add(&self, path: &Path, of: WatchFlags, note: Note) -> io::Result<i32> {
        let mut watched = self.watched.lock();
        let watch = inotify::add_watch(&self.events, path, of | WatchFlags::MASK_ADD)?;
        watched.entry(watch).or_default().push(note);
        Ok(watch)
    }

    fn remove(&self, watch: i32, seen: &Arc<Seen>) {
        let mut watched = self.watched.lock();
        let Some(notes) = watched.get_mut(&watch) else { return };
        notes.retain(|it| !Arc::ptr_eq(&it.1, seen));
        if !notes.is_empty() {
            return;
        }
        watched.remove(&watch);
        _ = inotify::remove_watch(&self.events, watch);
        // Each removal is an event, and those of a large program would overflow the queue.
        self.read(&watched);
    }

    /// When this returns, each opening that came before the call has been noted.
    fn catch_up(&self) {
        // Whoever has the lock may have taken an event from the queue, and not have noted it yet.
        if ioctl_fionread(&self.events) != Ok(0) || self.watched.is_locked() {
            self.read(&self.watched.lock());
        }
        // Without this, a note that was made just before the lock was given up might not show here.
        fence(Ordering::Acquire);
    }

    fn read(&self, watched: &Watched) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            let what = event.events();
            if what.contains(ReadFlags::QUEUE_OVERFLOW) {
                watched.values().flatten().for_each(|(_, seen)| seen.has_loss.store(true, SeqCst));
            }
            for (name, seen) in watched.get(&event.wd()).into_iter().flatten() {
                if what.bits() & LOSSES.bits() != 0 {
                    seen.has_loss.store(true, SeqCst);
                } else if what.contains(ReadFlags::OPEN)
                    // One with a name is about something in a folder, which may have travelled.
                    && event.file_name().is_none()
                    && let Some(name) = name
                {
                    seen.note_use(name);
                }
            }
        }
    }
}
