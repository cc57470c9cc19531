//! A worker's threads. They start when first needed, so an idle worker is small.

use std::any::{Any, TypeId};
use std::sync::Arc;
use std::thread::{self, Thread, ThreadId};
use std::time::Instant;

use allback_protocol::link::Time;
use allback_worker::Worker;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::handlers::Handlers;
use super::pause::{self, Pause, Paused, Pauses, Then};
use super::slot::{self, BurstLock};
use crate::node::{Crew, Demand, Identity};

/// Provers recurse deeply, and a stack costs only what is used of it.
const STACK_BYTES: usize = 16 << 20;
/// Whoever sees work wakes at most this many, and they wake more if there is still work.
const FAN_OUT: usize = 2;

/// The slots of one identity. A fenced identity's threads finish their tasks in vain and end, while
/// the next identity has threads of its own.
pub(super) struct Slots {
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

impl Slots {
    pub fn new(handlers: Arc<Handlers>, slots: u32) -> Arc<Slots> {
        let roster = Roster {
            unstarted: slots,
            bursts: Vec::new(),
            asleep: Vec::new(),
            waking: 0,
            pauses: Pauses::default(),
            alarm: None,
            is_dismissed: false,
        };
        Arc::new(Slots { handlers, kept: Mutex::default(), roster: Mutex::new(roster) })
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
                let (slots, identity) = (self.clone(), identity.clone());
                pause::await_future(future, move |then| {
                    slots.roster.lock().pauses.add_over(paused, then);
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

    /// Waits to be woken after [`Slots::lie_down`]. Says whether there is still work to look for.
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

impl Crew for Arc<Slots> {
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
                let (identity, slots, burst) =
                    (identity.clone(), self.clone(), Arc::<BurstLock>::default());
                roster.bursts.push(burst.clone());
                let thread = thread::Builder::new().name("slot".into()).stack_size(STACK_BYTES);
                match thread.spawn(move || slot::work(identity, slots, burst)) {
                    Ok(_) => {
                        (roster.unstarted, roster.waking) =
                            (roster.unstarted - 1, roster.waking + 1)
                    }
                    Err(error) => {
                        roster.bursts.pop();
                        tracing::warn!("cannot start a thread for another slot: {error}");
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
