//! A worker's threads. They start when first needed, so an idle worker is small.
//!
//! A slot is a place for one running task, and the books count those. A task needs a thread only
//! while it is not paused, so there are at most as many threads as slots, and often far fewer.

use std::any::{Any, TypeId};
use std::sync::Arc;
use std::thread::{self, Thread, ThreadId};
use std::time::Instant;

use allback_protocol::link::Time;
use allback_worker::Worker;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::burst::BurstLock;
use super::handlers::Handlers;
use super::pause::{self, Pause, Paused, Pauses, Then};
use super::thread::work;
use crate::node::{Crew, Demand, Identity};

/// Provers recurse deeply, and a stack costs only what is used of it.
const STACK_BYTES: usize = 16 << 20;
/// Whoever sees work wakes at most this many, and they wake more if there is still work.
const FAN_OUT: usize = 2;

/// The threads of one identity. Those of a fenced one finish their tasks in vain and end, while the
/// next identity has its own.
pub(super) struct Threads {
    pub handlers: Arc<Handlers>,
    pub kept: Mutex<FxHashMap<TypeId, Arc<dyn Any + Send + Sync>>>,
    roster: Mutex<Roster>,
}

struct Roster {
    /// How many more threads may be started.
    unstarted: u32,
    bursts: Vec<Arc<BurstLock>>,
    /// The last to fall asleep is woken first, while its caches are warm.
    asleep: Vec<Thread>,
    /// How many have been woken and not yet looked for work.
    waking: usize,
    pauses: Pauses,
    /// The sleeping thread that will wake by itself when a pause ends, and when.
    alarm: Option<(ThreadId, Instant)>,
    is_dismissed: bool,
}

impl Threads {
    pub fn new(handlers: Arc<Handlers>, limit: u32) -> Arc<Threads> {
        let roster = Roster {
            unstarted: limit,
            bursts: Vec::new(),
            asleep: Vec::new(),
            waking: 0,
            pauses: Pauses::default(),
            alarm: None,
            is_dismissed: false,
        };
        Arc::new(Threads { handlers, kept: Mutex::default(), roster: Mutex::new(roster) })
    }

    /// The calling thread was woken, and is looking for work. Call it with the books locked.
    pub fn arrive(&self) {
        self.roster.lock().waking -= 1;
    }

    /// Sets a run aside until its pause is over.
    pub fn pause(self: &Arc<Self>, identity: &Arc<Identity>, paused: Paused, pause: Pause) {
        match pause {
            Pause::Until(until, then) => self.roster.lock().pauses.add_timed(until, paused, then),
            Pause::For(future) => {
                let (threads, identity) = (self.clone(), identity.clone());
                pause::await_future(future, move |then| {
                    threads.roster.lock().pauses.add_over(paused, then);
                    identity.with(|_, _| ());
                });
            }
        }
    }

    /// A run whose pause is over.
    pub fn resume(&self, now: Instant) -> Option<(Paused, Then)> {
        let mut roster = self.roster.lock();
        if roster.is_dismissed { None } else { roster.pauses.resume(now) }
    }

    /// The calling thread found no work. Call it with the books locked, so that none is missed.
    pub fn lie_down(&self) {
        let (mut roster, me) = (self.roster.lock(), thread::current());
        roster.alarm = roster.unwatched_end().map(|until| (me.id(), until)).or(roster.alarm);
        roster.asleep.push(me);
    }

    /// Waits to be woken after [`Threads::lie_down`]. Says whether there is still work to look for.
    pub fn sleep(&self) -> bool {
        let me = thread::current().id();
        loop {
            let mut roster = self.roster.lock();
            let bed = roster.asleep.iter().rposition(|thread| thread.id() == me);
            let (Some(bed), false) = (bed, roster.is_dismissed) else {
                return !roster.is_dismissed;
            };
            let alarm = roster.alarm.filter(|(thread, _)| *thread == me);
            let left = alarm.map(|(_, until)| until.saturating_duration_since(Instant::now()));
            if left.is_some_and(|left| left.is_zero()) {
                roster.wake(bed);
                return true;
            }
            drop(roster);
            left.map_or_else(thread::park, thread::park_timeout);
        }
    }
}

impl Roster {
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

impl Crew for Arc<Threads> {
    fn harvest(&self, worker: &mut Worker, now: Time) {
        for burst in &self.roster.lock().bursts {
            burst.lock().harvest(worker, now);
        }
    }

    fn rouse(&self, identity: &Arc<Identity>, demand: Demand) {
        for _ in 0..FAN_OUT {
            let mut roster = self.roster.lock();
            let resumable = roster.pauses.resumable(roster.waking + 1, demand.now);
            let watchers =
                usize::from(!demand.has_brisk_thread && roster.unwatched_end().is_some());
            let wanted = (demand.startable + resumable).max(watchers).min(demand.free_threads);
            if roster.waking >= wanted || roster.is_dismissed {
                return;
            }
            if let Some(last) = roster.asleep.len().checked_sub(1) {
                let thread = roster.wake(last);
                drop(roster);
                thread.unpark();
            } else if roster.unstarted > 0 {
                let (identity, threads, burst) =
                    (identity.clone(), self.clone(), Arc::<BurstLock>::default());
                roster.bursts.push(burst.clone());
                let thread = thread::Builder::new().name("tasks".into()).stack_size(STACK_BYTES);
                match thread.spawn(move || work(identity, threads, burst)) {
                    Ok(_) => {
                        (roster.unstarted, roster.waking) =
                            (roster.unstarted - 1, roster.waking + 1)
                    }
                    Err(error) => {
                        roster.bursts.pop();
                        tracing::warn!("cannot start another thread for tasks: {error}");
                    }
                }
            }
        }
    }

    fn dismiss(&self) {
        let mut roster = self.roster.lock();
        roster.is_dismissed = true;
        roster.asleep.drain(..).for_each(|thread| thread.unpark());
    }
}
