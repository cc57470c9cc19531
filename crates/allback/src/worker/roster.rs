//! Which of a worker's threads sleep, and which paused runs wait for one.

use std::sync::Arc;
use std::thread::{self, Thread, ThreadId};
use std::time::Instant;

use parking_lot::Mutex;

use super::context::{Pause, Then};
use super::pause::{self, Paused, Pauses};
use crate::node::{Demand, Identity};

/// Threads sign in and out here, and it says which to wake.
pub(super) struct Roster(Mutex<Sheet>);

/// How to get one more thread to look for work.
pub(super) enum Recruit {
    Wake(Thread),
    /// If that fails, [withdraw](Roster::withdraw) it.
    Start,
}

struct Sheet {
    /// How many more threads may be started.
    unstarted: u32,
    /// The last to fall asleep is woken first, while its caches are warm.
    asleep: Vec<Thread>,
    /// How many have been woken and not yet looked for work.
    waking: usize,
    pauses: Pauses,
    /// The sleeping thread that will wake by itself when a pause ends, and when.
    alarm: Option<(ThreadId, Instant)>,
    is_dismissed: bool,
}

impl Roster {
    /// A roster for at most `limit` threads.
    pub fn new(limit: u32) -> Roster {
        Roster(Mutex::new(Sheet {
            unstarted: limit,
            asleep: Vec::new(),
            waking: 0,
            pauses: Pauses::default(),
            alarm: None,
            is_dismissed: false,
        }))
    }

    /// One more thread, if there is work for it. It counts as on its way from now on.
    pub fn recruit(&self, demand: &Demand) -> Option<Recruit> {
        let mut sheet = self.0.lock();
        let resumable = sheet.pauses.resumable(sheet.waking + 1, demand.now);
        let watchers = usize::from(!demand.has_brisk_thread && sheet.unwatched_end().is_some());
        let wanted = (demand.startable + resumable).max(watchers).min(demand.free_threads);
        if sheet.waking >= wanted || sheet.is_dismissed {
            return None;
        }
        if let Some(last) = sheet.asleep.len().checked_sub(1) {
            return Some(Recruit::Wake(sheet.wake(last)));
        }
        sheet.unstarted = sheet.unstarted.checked_sub(1)?;
        sheet.waking += 1;
        Some(Recruit::Start)
    }

    /// A thread that was to start did not.
    pub fn withdraw(&self) {
        let mut sheet = self.0.lock();
        (sheet.unstarted, sheet.waking) = (sheet.unstarted + 1, sheet.waking - 1);
    }

    /// Has every thread end, once its task has.
    pub fn dismiss(&self) {
        let mut sheet = self.0.lock();
        sheet.is_dismissed = true;
        sheet.asleep.drain(..).for_each(|thread| thread.unpark());
    }

    /// The calling thread was woken, and is looking for work. Call it with the books locked.
    pub fn arrive(&self) {
        self.0.lock().waking -= 1;
    }

    /// Sets a run aside until its pause is over.
    pub fn pause(self: &Arc<Self>, identity: &Arc<Identity>, paused: Paused, pause: Pause) {
        match pause {
            Pause::Until(until, then) => self.0.lock().pauses.add_timed(until, paused, then),
            Pause::For(future) => {
                let (roster, identity) = (self.clone(), identity.clone());
                pause::await_future(future, move |then| {
                    roster.0.lock().pauses.add_over(paused, then);
                    identity.with(|_, _| ());
                });
            }
        }
    }

    /// A run whose pause is over.
    pub fn resume(&self, now: Instant) -> Option<(Paused, Then)> {
        let mut sheet = self.0.lock();
        if sheet.is_dismissed { None } else { sheet.pauses.resume(now) }
    }

    /// The calling thread found no work. Call it with the books locked, so that none is missed.
    pub fn lie_down(&self) {
        let (mut sheet, me) = (self.0.lock(), thread::current());
        sheet.alarm = sheet.unwatched_end().map(|until| (me.id(), until)).or(sheet.alarm);
        sheet.asleep.push(me);
    }

    /// Waits to be woken after [`Roster::lie_down`]. Says whether there is still work to look for.
    pub fn sleep(&self) -> bool {
        let me = thread::current().id();
        loop {
            let mut sheet = self.0.lock();
            let bed = sheet.asleep.iter().rposition(|thread| thread.id() == me);
            let (Some(bed), false) = (bed, sheet.is_dismissed) else {
                return !sheet.is_dismissed;
            };
            let alarm = sheet.alarm.filter(|(thread, _)| *thread == me);
            let left = alarm.map(|(_, until)| until.saturating_duration_since(Instant::now()));
            if left.is_some_and(|left| left.is_zero()) {
                sheet.wake(bed);
                return true;
            }
            drop(sheet);
            left.map_or_else(thread::park, thread::park_timeout);
        }
    }
}

impl Sheet {
    /// When the next pause ends, if no thread is going to wake by then.
    fn unwatched_end(&self) -> Option<Instant> {
        self.pauses.next_end().filter(|&end| self.alarm.is_none_or(|(_, until)| until > end))
    }

    fn wake(&mut self, bed: usize) -> Thread {
        let thread = self.asleep.remove(bed);
        self.alarm.take_if(|(sleeper, _)| *sleeper == thread.id());
        self.waking += 1;
        thread
    }
}
