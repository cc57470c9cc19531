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
use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, OnceLock};
use std::{fs, io, thread};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Timespec, Timestamps, fstat, utimensat};
use rustix::io::ioctl_fionread;

use crate::Error;
use crate::outline::IGNORE;
use crate::scratch::Scratch;

/// Where wires are. A program's own folder may be on a disk that is mounted with `noatime`, or on NFS.
pub(crate) const WIRES: &str = "/dev/shm";
/// A file or folder that is a placeholder has this in its mode, so that our own code can keep away from it.
pub(crate) const SIGN: u32 = libc::S_ISVTX;

/// Those of one copy of a program.
pub(crate) struct Placeholders {
    copy: PathBuf,
    /// What comes before a name in an error.
    origin: &'static Path,
    /// What was used first, in words.
    used: Used,
    watches: Vec<i32>,
    links: Vec<PathBuf>,
    wire: Option<Wire>,
}

type Used = Arc<OnceLock<String>>;

const UNKNOWN: &str = "a file or folder";

impl Placeholders {
    pub fn new(copy: &Path, origin: &'static Path) -> Placeholders {
        let (used, watches, links, wire) = Default::default();
        Placeholders { copy: copy.into(), origin, used, watches, links, wire }
    }

    /// Has it count as a use if the file or folder of this name is opened.
    pub fn watch(&mut self, name: &Path) -> io::Result<()> {
        let note = (self.shown(name), self.used.clone());
        let watch = Watcher::get().and_then(|it| it.add(&self.copy.join(name), note));
        self.watches.push(watch.map_err(|error| {
            let limits = "the limits fs.inotify.max_user_watches and max_user_instances";
            io::Error::other(format!(
                "inotify says \"{error}\": raise {limits}, or name large folders in {IGNORE}"
            ))
        })?);
        Ok(())
    }

    /// Makes a link of this name. It counts as a use if that is followed.
    pub fn link(&mut self, name: &Path) -> io::Result<()> {
        let wire = match &self.wire {
            Some(wire) => wire,
            None => self.wire.insert(Wire::new().map_err(|error| {
                io::Error::other(format!("it needs a link in {WIRES}: {error}"))
            })?),
        };
        self.links.push(name.into());
        unused_link(&wire.path, &self.copy.join(name))
    }

    /// Fails if one has been used by now. From then on it always does, since a process may remember what it saw.
    pub fn ensure_unused(&self) -> Result<(), Error> {
        if let Some(watcher) = WATCHER.get().filter(|_| !self.watches.is_empty()) {
            watcher.catch_up();
        }
        if self.wire.as_ref().is_some_and(Wire::was_followed) {
            self.used.get_or_init(|| {
                let about = |name: &PathBuf| self.copy.join(name).symlink_metadata();
                let link = self.links.iter().find(|it| about(it).is_ok_and(|it| it.atime() != 0));
                link.map_or(UNKNOWN.into(), |name| self.shown(name))
            });
        }
        self.used.get().map_or(Ok(()), |what| Err(Error::LeftBehind(what.clone())))
    }

    /// Whether [`Placeholders::ensure_unused`] is known to fail. This makes no system call.
    pub fn were_used(&self) -> bool {
        self.used.get().is_some()
    }

    fn shown(&self, name: &Path) -> String {
        self.origin.join(name).display().to_string()
    }
}

impl Drop for Placeholders {
    fn drop(&mut self) {
        if let Some(watcher) = WATCHER.get() {
            self.watches.iter().for_each(|&watch| watcher.remove(watch));
        }
    }
}

/// Whether this is a file or folder in a worker's copy of a program, which would fail a task if it were opened.
pub(crate) fn is_placeholder(path: &Path) -> bool {
    // Folders such as /tmp have the same bit, but are open to others.
    path.symlink_metadata().is_ok_and(|it| it.mode() & (SIGN | 0o077) == SIGN)
}

struct Wire {
    /// It leads to itself, so whoever follows it gets an error.
    path: PathBuf,
    link: OwnedFd,
    _folder: Scratch,
}

impl Wire {
    fn new() -> io::Result<Wire> {
        let _folder = Scratch::new_in(WIRES.as_ref())?;
        let path = _folder.path().join("left-behind");
        unused_link(&path, &path)?;
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let wire = Wire { link: rustix::fs::open(&path, flags, Mode::empty())?, path, _folder };
        _ = fs::metadata(&wire.path);
        if !wire.was_followed() {
            return Err(io::Error::other("that is mounted with noatime"));
        }
        reset_times(&wire.path).map(|()| wire)
    }

    /// If it has been deleted, nobody can tell that it was not.
    fn was_followed(&self) -> bool {
        !fstat(&self.link).is_ok_and(|it| it.st_atime == 0 && it.st_nlink > 0)
    }
}

fn unused_link(target: &Path, link: &Path) -> io::Result<()> {
    symlink(target, link).and_then(|()| reset_times(link))
}

/// With `relatime` too, the next access then changes its time.
fn reset_times(link: &Path) -> io::Result<()> {
    let never = Timespec { tv_sec: 0, tv_nsec: 0 };
    let times = Timestamps { last_access: never, last_modification: never };
    Ok(utimensat(CWD, link, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

/// All of a worker's programs share one, since a user may have as few as 128 instances of inotify.
struct Watcher {
    events: OwnedFd,
    watched: Mutex<Watched>,
}

/// For each watch, the placeholder's name and where to note its use.
type Watched = HashMap<i32, (String, Used)>;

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

    fn add(&self, path: &Path, note: (String, Used)) -> io::Result<i32> {
        let mut watched = self.watched.lock();
        let watch = inotify::add_watch(&self.events, path, WatchFlags::OPEN)?;
        watched.insert(watch, note);
        Ok(watch)
    }

    fn remove(&self, watch: i32) {
        let mut watched = self.watched.lock();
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
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                watched.values().for_each(|(_, used)| _ = used.set(UNKNOWN.into()));
            } else if event.events().contains(ReadFlags::OPEN)
                // One with a name is about something in a folder, which may have travelled.
                && event.file_name().is_none()
                && let Some((name, used)) = watched.get(&event.wd())
            {
                _ = used.set(name.clone());
            }
        }
    }
}
