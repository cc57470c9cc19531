//! Passes the events of inotify to whoever has asked for them.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::{io, thread};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, Event, ReadFlags, WatchFlags};
use rustix::io::ioctl_fionread;

/// All of a worker's programs share one, since a user may have as few as 128 instances of inotify.
pub(crate) struct Watcher {
    events: OwnedFd,
    watched: Mutex<Watched>,
    has_overflowed: AtomicBool,
    /// Another for the openings of files that have travelled, once those have filled a queue. To miss some costs no run.
    pub for_openings: Option<Arc<Watcher>>,
}

/// A file may have several listeners: a worker that was fenced may have one copy twice.
type Watched = HashMap<i32, Vec<(Owner, Listener)>>;
/// It gets every event that any listener of its file has asked for, and hears of an overflow too.
pub(crate) type Listener = Box<dyn FnMut(&Event) + Send>;
/// Any number that no other user of the watcher has.
pub(crate) type Owner = usize;

impl Watcher {
    pub fn start() -> io::Result<Arc<Watcher>> {
        Watcher::start_with(None)
    }

    /// The one for the next copy: this one, unless its queue has overflowed.
    pub fn successor(self: Arc<Self>) -> Arc<Watcher> {
        if self.for_openings.is_some() || !self.has_overflowed.load(Ordering::Relaxed) {
            return self;
        }
        Watcher::start().and_then(|it| Watcher::start_with(Some(it))).unwrap_or(self)
    }

    fn start_with(for_openings: Option<Arc<Watcher>>) -> io::Result<Arc<Watcher>> {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let (watched, has_overflowed) = Default::default();
        let watcher = Arc::new(Watcher { events, watched, has_overflowed, for_openings });
        let own = watcher.clone();
        // A task that keeps opening files could overflow the queue before anybody asks.
        thread::Builder::new().name("watcher".into()).spawn(move || {
            while Arc::strong_count(&own) > 1 {
                let second = Timespec { tv_sec: 1, tv_nsec: 0 };
                _ = poll(&mut [PollFd::new(&own.events, PollFlags::IN)], Some(&second));
                own.read(&mut own.watched.lock());
            }
        })?;
        Ok(watcher)
    }

    pub fn add(&self, path: &Path, of: WatchFlags, who: (Owner, Listener)) -> io::Result<i32> {
        let mut watched = self.watched.lock();
        let watch = inotify::add_watch(&self.events, path, of | WatchFlags::MASK_ADD)?;
        watched.entry(watch).or_default().push(who);
        Ok(watch)
    }

    pub fn remove(&self, watch: i32, owner: Owner) {
        let mut watched = self.watched.lock();
        let Some(listeners) = watched.get_mut(&watch) else { return };
        listeners.retain(|it| it.0 != owner);
        if !listeners.is_empty() {
            return;
        }
        watched.remove(&watch);
        _ = inotify::remove_watch(&self.events, watch);
        // Each removal is an event, and those of a large program would overflow the queue.
        self.read(&mut watched);
    }

    /// When this returns, each event that came before the call has been passed on.
    pub fn catch_up(&self) {
        // Whoever has the lock may have taken an event from the queue, and not have passed it on yet.
        if ioctl_fionread(&self.events) != Ok(0) || self.watched.is_locked() {
            self.read(&mut self.watched.lock());
        }
        // Without this, a note that was made just before the lock was given up might not show here.
        fence(Ordering::Acquire);
        self.for_openings.iter().for_each(|it| it.catch_up());
    }

    /// Does `work` while no event is read, as if the worker were paused.
    #[cfg(test)]
    pub fn paused(&self, work: impl FnOnce()) {
        let _locks = (self.watched.lock(), self.for_openings.as_ref().map(|it| it.watched.lock()));
        work()
    }

    fn read(&self, watched: &mut Watched) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                self.has_overflowed.store(true, Ordering::Relaxed);
                watched.values_mut().flatten().for_each(|(_, listen)| listen(&event));
            }
            watched.get_mut(&event.wd()).into_iter().flatten().for_each(|it| it.1(&event));
        }
    }
}
