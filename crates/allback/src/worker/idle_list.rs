//! What is idle on a worker: threads that sleep, and paused runs, which wait for a thread.

use std::sync::Arc;
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use allback_worker::Worker;

use super::context::{Pause, Then};
use super::pause::{self, Paused, Pauses};
use crate::hot_lock::HotLock;
use crate::node::{Identity, Mailbox, ThreadDemand};

/// No thread is started while this many have yet to look for work: they are short of cores, and more
/// threads would not help. Each recruits again when it arrives.
const MAX_ON_THEIR_WAY: usize = 2;
/// A thread that has had no work for this long ends. Otherwise a worker would keep, with their
/// stacks and the allocator's caches, as many threads as its busiest moment ever wanted.
const RETIRE_AFTER: Duration = Duration::from_secs(5);

/// Threads sign in and out here, and it says which to wake.
pub(super) struct IdleList(HotLock<IdleThreads>);

/// How to get one more thread to look for work.
pub(super) enum Recruit {
    Wake(Thread),
    /// Wake the listener, which sleeps on the mailbox.
    Ring,
    /// If that fails, [withdraw](IdleList::withdraw) it.
    Start,
}

/// What a thread has woken to do.
#[derive(PartialEq)]
pub(super) enum Waking {
    Look,
    ReadMail,
    End,
}

struct IdleThreads {
    /// How many threads there are, and how many there may be while no run is out of its slot.
    threads: u32,
    slots: u32,
    keeps_threads: bool,
    /// The last to fall asleep is woken first, while its caches are warm.
    asleep: Vec<Thread>,
    /// How many have been woken and not yet looked for work.
    waking: usize,
    pauses: Pauses,
    /// The sleeping thread that will wake by itself when a pause ends, and when.
    alarm: Option<(ThreadId, Instant)>,
    listener: Option<ThreadId>,
    is_dismissed: bool,
}

impl IdleList {
    /// None yet. There will be at most one for each slot, and for each run that has left its slot.
    pub fn new(slots: u32, keeps_threads: bool) -> IdleList {
        IdleList(HotLock::new(IdleThreads {
            threads: 0,
            slots,
            keeps_threads,
            asleep: Vec::new(),
            waking: 0,
            pauses: Pauses::default(),
            alarm: None,
            listener: None,
            is_dismissed: false,
        }))
    }

    /// One more thread, if there is work for it. It counts as on its way from now on.
    pub fn recruit(&self, demand: &ThreadDemand) -> Option<Recruit> {
        let mut waiting = self.0.lock();
        let resumable = waiting.pauses.resumable(waiting.waking + 1, demand.now);
        let watchers = usize::from(!demand.has_brisk_thread && waiting.unwatched_end().is_some());
        let wanted = (demand.startable + resumable).max(watchers).min(demand.free_threads);
        if waiting.waking >= wanted || waiting.is_dismissed {
            return None;
        }
        if let Some(last) = waiting.asleep.len().checked_sub(1) {
            let is_listener = waiting.listener == Some(waiting.asleep[last].id());
            let thread = waiting.wake(last);
            return Some(if is_listener { Recruit::Ring } else { Recruit::Wake(thread) });
        }
        // The demand may be stale, and a thread too many may mean a prover too many.
        if waiting.threads >= waiting.slots + demand.out_of_slots
            || waiting.waking >= MAX_ON_THEIR_WAY
        {
            return None;
        }
        (waiting.threads, waiting.waking) = (waiting.threads + 1, waiting.waking + 1);
        Some(Recruit::Start)
    }

    /// A thread that was to start did not.
    pub fn withdraw(&self) {
        let mut waiting = self.0.lock();
        (waiting.threads, waiting.waking) = (waiting.threads - 1, waiting.waking - 1);
    }

    /// Has every thread end, once its task has.
    pub fn dismiss(&self) {
        let mut waiting = self.0.lock();
        waiting.is_dismissed = true;
        waiting.pauses.drop_futures();
        waiting.asleep.drain(..).for_each(|thread| thread.unpark());
    }

    /// The calling thread was woken, and is looking for work. Call it with the state locked.
    pub fn arrive(&self) {
        self.0.lock().waking -= 1;
    }

    /// Sets a run aside until its pause is over.
    pub fn pause(self: &Arc<Self>, identity: &Arc<Identity>, paused: Paused, pause: Pause) {
        match pause {
            Pause::Until(until, then) => self.0.lock().pauses.add_timed(until, paused, then),
            Pause::For(future, cut) => {
                let number = self.0.lock().pauses.add_awaiting(paused, cut);
                let (idle_list, identity) = (self.clone(), identity.clone());
                pause::await_future(future, move |then| {
                    idle_list.0.lock().pauses.end_awaiting(number, then);
                    identity.with(|_, _| ());
                });
            }
        }
    }

    /// Ends the pauses of the runs that `worker` has abandoned.
    pub fn cut_pauses_short(&self, worker: &Worker) {
        self.0.lock().pauses.cut_short(|run| worker.is_abandoned(run));
    }

    /// A run whose pause is over.
    pub fn resume(&self, now: Instant) -> Option<(Paused, Then)> {
        let mut waiting = self.0.lock();
        if waiting.is_dismissed { None } else { waiting.pauses.resume(now) }
    }

    /// The calling thread found no work. Call it with the state locked, so that none is missed.
    pub fn lie_down(&self, is_listener: bool) {
        let (mut waiting, me) = (self.0.lock(), thread::current());
        waiting.alarm = waiting.unwatched_end().map(|until| (me.id(), until)).or(waiting.alarm);
        waiting.listener = is_listener.then(|| me.id()).or(waiting.listener);
        waiting.asleep.push(me);
    }

    /// Waits to be woken after [`IdleList::lie_down`]. The listener also wakes for its `mailbox`.
    pub fn sleep(&self, mailbox: Option<&Mailbox>) -> Waking {
        let (me, retire_at) = (thread::current().id(), Instant::now() + RETIRE_AFTER);
        let mut reason = Waking::Look;
        loop {
            let mut waiting = self.0.lock();
            if waiting.is_dismissed {
                return Waking::End;
            }
            let Some(bed) = waiting.asleep.iter().rposition(|thread| thread.id() == me) else {
                return reason;
            };
            let alarm = waiting.alarm.filter(|(thread, _)| *thread == me);
            // The last stays, since the machine may have no thread to give when one is wanted.
            let may_retire =
                !waiting.keeps_threads && waiting.asleep.len() > 1 && mailbox.is_none();
            let until = alarm.map(|(_, until)| until).or(may_retire.then_some(retire_at));
            let left = until.map(|until| until.saturating_duration_since(Instant::now()));
            let is_time = left.is_some_and(|left| left.is_zero());
            if reason == Waking::ReadMail || is_time && alarm.is_some() {
                waiting.wake(bed);
                return reason;
            } else if is_time {
                waiting.retire(bed);
                return Waking::End;
            }
            drop(waiting);
            match mailbox {
                Some(mailbox) if mailbox.wait(left) => reason = Waking::ReadMail,
                Some(_) => {}
                None => left.map_or_else(thread::park, thread::park_timeout),
            }
        }
    }
}

impl IdleThreads {
    /// When the next pause ends, if no thread is going to wake by then.
    fn unwatched_end(&self) -> Option<Instant> {
        self.pauses.next_end().filter(|&end| self.alarm.is_none_or(|(_, until)| until > end))
    }

    fn retire(&mut self, bed: usize) {
        self.asleep.remove(bed);
        self.threads -= 1;
    }

    fn wake(&mut self, bed: usize) -> Thread {
        let thread = self.asleep.remove(bed);
        self.alarm.take_if(|(sleeper, _)| *sleeper == thread.id());
        self.listener.take_if(|listener| *listener == thread.id());
        self.waking += 1;
        thread
    }
}

#[test]
fn threads_start_no_faster_than_they_arrive() {
    let idle_list = IdleList::new(1000, false);
    let demand = ThreadDemand {
        now: Instant::now(),
        startable: 1000,
        free_threads: 1000,
        out_of_slots: 0,
        has_brisk_thread: false,
    };
    let recruits = || std::iter::from_fn(|| idle_list.recruit(&demand)).count();
    assert_eq!(recruits(), MAX_ON_THEIR_WAY);
    idle_list.arrive();
    assert_eq!(recruits(), 1);
}

#[test]
fn a_stale_demand_starts_no_thread_beyond_the_slots() {
    let (idle_list, now) = (IdleList::new(1, true), Instant::now());
    let demand = ThreadDemand {
        now,
        startable: 1,
        free_threads: 1,
        out_of_slots: 0,
        has_brisk_thread: false,
    };
    assert!(idle_list.recruit(&demand).is_some());
    // The thread takes the task before another who saw it waiting gets to recruit.
    idle_list.arrive();
    assert!(idle_list.recruit(&demand).is_none());
    assert!(idle_list.recruit(&ThreadDemand { out_of_slots: 1, ..demand }).is_some());
}
