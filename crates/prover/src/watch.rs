//! The **watch** on a copy of a program. The kernel tells whether any process has changed the copy, or has used a
//! **placeholder** for what has stayed behind. So no language or child program can be misled unnoticed.
//!
//! A placeholder is a sparse file or a folder, whose use inotify reports. Nothing reports a search for a name that a
//! folder lacks, so each has all of its names. The outermost are links to the [wire](crate::wire).
//! See journal/one-watch-for-a-copy.md, journal/writes-and-walks.md and journal/placeholders.md.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use rustix::fs::inotify::{Event, ReadFlags, WatchFlags};

use crate::Error;
use crate::outline::IGNORE;
use crate::program::{File, Kind, Program, is_folder};
use crate::walks::{self, Walk, Way};
use crate::watcher::{Listener, Watcher};
use crate::wire::{WIRES, Wire};
use crate::writes::{self, Writes};

/// A file or folder that is a placeholder has this in its mode, so that our own code can keep away from it.
pub(crate) const SIGN: u32 = libc::S_ISVTX;
/// A use that comes so near a listing of a [door](crate::walks::doors) is put down to a walk from outside that was not whole. That only
/// keeps tasks from being blamed. It is a use all the same, since one of them may have looked too.
const WALK_TAKES: Duration = Duration::from_secs(5);
/// A use after so long a pause is no part of the walk before it.
const WALKS_PAUSE: Duration = Duration::from_millis(500);
const CHANGES: WatchFlags =
    WatchFlags::CREATE.union(WatchFlags::DELETE).union(WatchFlags::MOVE).union(WatchFlags::MODIFY);
/// Python's bytecode is no part of a program, and comes and goes by itself.
const BYTECODE: &str = "__pycache__";
const UNKNOWN: &str = "a file or folder";

/// One worker's watch. Each worker that shares the copy notices everything.
pub(crate) struct Watch {
    /// The folder that has the files.
    top: PathBuf,
    /// Its inode.
    top_inode: u64,
    /// What comes before a name in an error.
    origin: &'static Path,
    seen: Arc<Seen>,
    watcher: Arc<Watcher>,
    watches: Vec<(Arc<Watcher>, i32)>,
    links: Vec<PathBuf>,
    wire: Option<Wire>,
    writes: Option<Arc<Writes>>,
}

#[derive(Default)]
struct Seen {
    uses: AtomicU64,
    /// The placeholder that was used last, in words, and when.
    last: Mutex<Option<(String, Instant)>>,
    /// What was changed first, in words.
    damage: OnceLock<String>,
    /// Whether the kernel has dropped events.
    has_overflowed: AtomicBool,
    /// One for each [`Way`].
    walks: [Mutex<Option<Walk>>; 2],
    /// When a door was last passed, but for the end of a whole walk.
    walked_at: Mutex<Option<Instant>>,
}

/// Says whether a copy can have misled a process since some moment.
#[derive(Clone)]
pub(crate) struct Witness {
    watch: Arc<Watch>,
    uses_before: u64,
}

impl Watch {
    /// Watches the `program` that has been unpacked in `top`, which lies in `folder`. An error has `origin` before a name.
    pub fn of(
        program: &Program,
        (folder, top): (&Path, &Path),
        origin: &'static Path,
        watcher: Arc<Watcher>,
    ) -> io::Result<Watch> {
        let (seen, watches, links, wire, writes) = Default::default();
        let top_inode = top.metadata().map_or(0, |it| it.ino());
        let mut watch = Watch {
            top: top.into(),
            top_inode,
            origin,
            seen,
            watcher,
            watches,
            links,
            wire,
            writes,
        };
        // Other workers' drafts come and go in it.
        watch.add(folder, WatchFlags::MOVE_SELF, |_, _| {})?;
        watch.for_walks(program, folder)?;
        watch.for_changes(program)?;
        watch.for_writes(program, folder)?;
        watch.for_earlier_additions(program);
        let listable = program.listable();
        for (name, file) in &program.files {
            let (path, shown) = (top.join(name), watch.shown(name));
            // It may have been changed before this worker came to watch it.
            if !is_as_unpacked(&path, file) {
                watch.seen.note_damage(&shown);
                break;
            }
            match file.kind {
                Kind::LeftBehind | Kind::FileLeftBehind { .. } if path.is_symlink() => {
                    watch.links.push(name.into())
                }
                Kind::FileLeftBehind { len, .. } => watch.on_opening(&path, move |seen| {
                    // Some scanners open no empty file, and that misleads nobody.
                    if len > 0 || seen.walks[Way::OpensFiles as usize].lock().is_none() {
                        seen.note_look(Way::OpensFiles, &shown, true);
                    }
                })?,
                Kind::FolderLeftBehind if listable.contains(&name.as_path()) => {}
                Kind::FolderLeftBehind => watch.on_listing(&path, move |seen, is_new| {
                    seen.note_look(Way::ListsFolders, &shown, is_new)
                })?,
                _ => {}
            }
        }
        if !watch.links.is_empty() {
            let explain = |error| io::Error::other(format!("it needs a link in {WIRES}: {error}"));
            watch.wire = Some(Wire::of(folder).map_err(explain)?);
        }
        Ok(watch)
    }

    /// Whether no run under this watch can count any more.
    pub fn is_spoilt(&self) -> bool {
        self.has_seen_damage() || self.seen.has_overflowed.load(SeqCst)
    }

    pub fn has_seen_damage(&self) -> bool {
        self.seen.damage.get().is_some()
    }

    /// Waits until each walk that has come to a placeholder has proved whole, or has been noted as a use.
    fn await_walks(&self) {
        self.watcher.catch_up();
        while self.seen.has_a_walk_in_doubt() {
            thread::sleep(Duration::from_millis(1));
            self.watcher.catch_up();
        }
    }

    /// Notes the uses and changes that inotify does not report.
    fn look_for_silent_ones(&self) {
        if let Some(path) = self.writes.as_ref().and_then(|it| it.check(|| self.watcher.catch_up()))
        {
            self.seen.note_damage(&self.shown(path));
        }
        let note_use = || {
            let about = |name: &PathBuf| self.top.join(name).symlink_metadata().ok();
            let used_at = |name| about(name).map(|it| ((it.atime(), it.atime_nsec()), name));
            let link = self.links.iter().filter_map(used_at).filter(|it| it.0.0 != 0).max();
            self.seen.note_use(&link.map_or(UNKNOWN.into(), |it| self.shown(it.1)));
        };
        if self.wire.as_ref().is_some_and(|wire| wire.catch_up(note_use).is_err()) {
            self.seen.note_damage(&format!("the job's link in {WIRES}"));
        }
    }

    /// The kernel does not report it if another machine removes the copy, as it may once a [claim](crate::claim) has
    /// lapsed. That begins with a new name.
    fn look_for_removal(&self) {
        if !self.top.symlink_metadata().is_ok_and(|it| it.ino() == self.top_inode) {
            self.seen.note_damage(UNKNOWN);
        }
    }

    fn for_walks(&mut self, program: &Program, folder: &Path) -> io::Result<()> {
        let folders = program.files.values().filter(|it| it.kind == Kind::FolderLeftBehind).count();
        let folders = folders.saturating_sub(program.listable().len());
        let lens = Vec::from_iter(program.files.values().filter_map(|it| match it.kind {
            Kind::FileLeftBehind { len: len @ 1.., .. } => Some(len),
            _ => None,
        }));
        let (files, largest) = (lens.len(), lens.into_iter().max().unwrap_or(1));
        for (door, is_entrance) in walks::doors(folder)?.iter().zip([true, false]) {
            let Some(door) = door else { continue };
            let note = move |seen: &Seen| seen.note_door(Way::OpensFiles, is_entrance, files);
            self.on_opening(&walks::bait(door, largest), note)?;
            self.on_listing(door, move |seen, is_new| {
                if is_new {
                    seen.note_door(Way::ListsFolders, is_entrance, folders);
                }
            })?;
        }
        Ok(())
    }

    fn for_changes(&mut self, program: &Program) -> io::Result<()> {
        let folders = program.folders();
        let mut entries = HashMap::<&Path, HashSet<OsString>>::new();
        for name in folders.iter().copied().chain(program.files.keys().map(PathBuf::as_path)) {
            if let Some((folder, own)) = name.parent().zip(name.file_name()) {
                entries.entry(folder).or_default().insert(own.into());
            }
        }
        folders.into_iter().try_for_each(|folder| {
            let (path, shown) = (self.top.join(folder), self.origin.join(folder));
            let entries = entries.remove(folder).unwrap_or_default();
            let of = CHANGES | WatchFlags::MOVE_SELF | WatchFlags::EXCL_UNLINK;
            self.add(&path, of, move |seen, event| {
                let is_change = event.events().bits() & CHANGES.bits() != 0;
                let Some(name) = event.file_name().filter(|_| is_change) else { return };
                let name = OsStr::from_bytes(name.to_bytes());
                if name != BYTECODE || entries.contains(name) {
                    seen.note_damage(&shown.join(name).display().to_string());
                }
            })
        })
    }

    fn for_writes(&mut self, program: &Program, folder: &Path) -> io::Result<()> {
        let files = program.files.iter().filter(|it| has_contents(it.0, it.1));
        let writes = Arc::new(Writes::of(folder, files.map(|it| self.top.join(it.0))));
        let (own, watcher) = (writes.clone(), self.watcher.clone());
        let of_openings = watcher.for_openings.as_ref().unwrap_or(&watcher);
        let listen = move |event: &Event| {
            if event.events().contains(ReadFlags::CREATE) {
                event.file_name().into_iter().for_each(|it| own.note_entry(it));
            }
        };
        self.listen(of_openings, folder, WatchFlags::CREATE, Box::new(listen))?;
        for (file, path) in writes.paths().enumerate() {
            let own = writes.clone();
            let listen = move |event: &Event| {
                if event.events().intersects(ReadFlags::OPEN | ReadFlags::QUEUE_OVERFLOW) {
                    own.note_opening(file);
                }
            };
            self.listen(of_openings, path, WatchFlags::OPEN, Box::new(listen))?;
            let (own, seen) = (writes.clone(), self.seen.clone());
            let shown = self.shown(path);
            // If this watch is lost, its folder's says why.
            let listen = move |event: &Event| {
                if own.note(file, event.events()) {
                    seen.note_damage(&shown);
                }
            };
            self.listen(&watcher, path, writes::EVENTS, Box::new(listen))?;
        }
        self.writes = Some(writes);
        Ok(())
    }

    /// Another worker's run may have left half a file there, and that worker may have yet to notice.
    fn for_earlier_additions(&self, program: &Program) {
        let folders = program.folders();
        let is_new = |name: &PathBuf| {
            let is_known = program.files.contains_key(name) || folders.contains(name.as_path());
            !is_known && !name.ends_with(BYTECODE)
        };
        let addition = |folder: &&Path| match program.files.get(*folder) {
            // To list it would be a use.
            Some(File { kind: Kind::FolderLeftBehind, modified, .. }) => {
                let own = self.top.join(folder).metadata().ok()?.modified().ok()?;
                (own > (*modified)?).then(|| folder.into())
            }
            _ => {
                let entries = fs::read_dir(self.top.join(folder)).ok()?.flatten();
                entries.map(|it| folder.join(it.file_name())).find(is_new)
            }
        };
        if let Some(name) = folders.iter().find_map(addition) {
            self.seen.note_damage(&self.shown(&name));
        }
    }

    fn on_opening(&mut self, path: &Path, note: impl Fn(&Seen) + Send + 'static) -> io::Result<()> {
        // Without the closings between them, inotify would merge two openings into one.
        self.add(path, WatchFlags::OPEN | WatchFlags::CLOSE_NOWRITE, move |seen, event| {
            if event.events().contains(ReadFlags::OPEN) {
                note(seen);
            }
        })
    }

    /// A listing takes several reads. `note` is told of each, and whether it is the first after an opening.
    fn on_listing(
        &mut self,
        path: &Path,
        note: impl Fn(&Seen, bool) + Send + 'static,
    ) -> io::Result<()> {
        let mut unread = 0_u32;
        let of = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE_NOWRITE;
        self.add(path, of, move |seen, event| {
            // One with a name is about something in the folder, which may have travelled.
            let events =
                if event.file_name().is_none() { event.events() } else { ReadFlags::empty() };
            if events.contains(ReadFlags::OPEN) {
                unread += 1;
            } else if events.contains(ReadFlags::CLOSE_NOWRITE) {
                unread = unread.saturating_sub(1);
            } else if events.contains(ReadFlags::ACCESS) {
                (0..unread.max(1)).for_each(|_| note(seen, unread > 0));
                unread = 0;
            }
        })
    }

    fn add(
        &mut self,
        path: &Path,
        of: WatchFlags,
        mut listen: impl FnMut(&Seen, &Event) + Send + 'static,
    ) -> io::Result<()> {
        let seen = self.seen.clone();
        let listen = move |event: &Event| {
            if event.events().intersects(ReadFlags::MOVE_SELF | ReadFlags::IGNORED) {
                seen.note_damage(UNKNOWN);
            } else if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                seen.has_overflowed.store(true, SeqCst);
            }
            listen(&seen, event)
        };
        self.listen(&self.watcher.clone(), path, of, Box::new(listen))
    }

    fn listen(
        &mut self,
        by: &Arc<Watcher>,
        path: &Path,
        of: WatchFlags,
        listener: Listener,
    ) -> io::Result<()> {
        match by.add(path, of, (self.owner(), listener)) {
            Ok(watch) => self.watches.push((by.clone(), watch)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.seen.note_damage(UNKNOWN),
            Err(error) => return Err(explain_limits(error)),
        }
        Ok(())
    }

    fn owner(&self) -> usize {
        Arc::as_ptr(&self.seen).addr()
    }

    fn shown(&self, name: &Path) -> String {
        self.origin.join(name.strip_prefix(&self.top).unwrap_or(name)).display().to_string()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.watches.iter().for_each(|(watcher, watch)| watcher.remove(*watch, self.owner()));
    }
}

impl Seen {
    /// The copy has `all` placeholders for a walk in this `way`.
    fn note_door(&self, way: Way, is_entrance: bool, all: usize) {
        let mut walk = self.walks[way as usize].lock();
        let ended = std::mem::replace(&mut *walk, is_entrance.then(Walk::begin));
        let began = ended.as_ref().map_or_else(Instant::now, |it| it.began);
        let is_whole = !is_entrance && ended.as_ref().is_some_and(|it| it.has_listed(all));
        // A walk that lists every folder may have opened only some files.
        let is_cleared = is_whole && self.last.lock().as_ref().is_none_or(|it| it.1 < began);
        *self.walked_at.lock() = (!is_cleared).then(Instant::now);
        if let Some(name) = ended.as_ref().and_then(Walk::doubt).filter(|_| !is_whole) {
            self.note_use(name);
        }
    }

    fn note_look(&self, way: Way, name: &str, is_new: bool) {
        let mut walk = self.walks[way as usize].lock();
        if !walk.as_mut().is_some_and(|it| it.takes(name, is_new)) {
            *walk = None;
            self.note_use(name);
        }
    }

    /// Whether one has come to a placeholder, and may yet prove to be whole.
    fn has_a_walk_in_doubt(&self) -> bool {
        self.walks.iter().any(|walk| {
            let mut walk = walk.lock();
            if let Some(name) = walk.take_if(|it| it.is_stale()).as_ref().and_then(Walk::doubt) {
                *self.walked_at.lock() = Some(Instant::now());
                self.note_use(name);
            }
            walk.as_ref().is_some_and(|it| it.doubt().is_some())
        })
    }

    fn note_use(&self, name: &str) {
        let mut last = self.last.lock();
        // Of one walk, the user is to hear where it began.
        let outer = last
            .take()
            .filter(|it| it.1.elapsed() < WALKS_PAUSE && Path::new(name).starts_with(&it.0));
        *last = Some((outer.map_or(name.into(), |it| it.0), Instant::now()));
        self.uses.fetch_add(1, SeqCst);
    }

    fn last_use(&self) -> Error {
        let (name, at) = self.last.lock().clone().expect("a use is noted before it is counted");
        match *self.walked_at.lock() {
            Some(it) if it.max(at) - it.min(at) < WALK_TAKES => Error::Walked(name),
            _ => Error::LeftBehind(name),
        }
    }

    fn note_damage(&self, name: &str) {
        self.damage.get_or_init(|| name.into());
    }
}

fn has_contents(name: &Path, file: &File) -> bool {
    matches!(file.kind, Kind::Plain | Kind::Executable) && !is_folder(name)
}

fn is_as_unpacked(path: &Path, file: &File) -> bool {
    path.symlink_metadata().is_ok_and(|about| {
        // A disk may round a time down.
        let has_its_time =
            file.modified.is_none_or(|it| about.modified().is_ok_and(|own| own <= it));
        let has_travelled = about.is_file() && matches!(file.kind, Kind::Plain | Kind::Executable);
        !has_travelled || (about.len() == file.bytes.len() as u64 && has_its_time)
    })
}

impl Witness {
    pub fn from_now_on(watch: &Arc<Watch>) -> Witness {
        watch.await_walks();
        watch.look_for_silent_ones();
        Witness { watch: watch.clone(), uses_before: watch.seen.uses.load(SeqCst) }
    }

    /// Fails if there has been a use or a change. From then on it always does, since a process may remember what it saw.
    pub fn ensure_unmisled(&self) -> Result<(), Error> {
        self.watch.await_walks();
        self.look()
    }

    /// The same, but it does not wait to see what becomes of a walk. It is for ending a run early.
    pub fn look(&self) -> Result<(), Error> {
        self.watch.look_for_silent_ones();
        self.watch.look_for_removal();
        let seen = &self.watch.seen;
        match seen.damage.get() {
            Some(name) => Err(Error::Damaged(name.clone())),
            None if self.has_seen_a_use() => Err(seen.last_use()),
            None if seen.has_overflowed.load(SeqCst) => Err(Error::Unwatched),
            None => Ok(()),
        }
    }

    /// Whether [`Witness::ensure_unmisled`] is known to fail.
    pub fn has_objection(&self) -> bool {
        self.has_seen_a_use() || self.watch.is_spoilt()
    }

    fn has_seen_a_use(&self) -> bool {
        self.watch.seen.uses.load(SeqCst) > self.uses_before
    }
}

/// Whether this is a file or folder in a worker's copy of a program, which would fail a task if it were opened.
pub(crate) fn is_placeholder(path: &Path) -> bool {
    // Folders such as /tmp have the same bit, but are open to others.
    path.symlink_metadata().is_ok_and(|it| it.mode() & (SIGN | 0o077) == SIGN)
}

pub(crate) fn explain_limits(error: io::Error) -> io::Error {
    let limits = "the limits fs.inotify.max_user_watches and max_user_instances";
    let cure = format!("raise {limits}, or name large folders in {IGNORE}");
    io::Error::new(error.kind(), format!("inotify says \"{error}\": {cure}"))
}
