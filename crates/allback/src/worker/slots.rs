//! A worker's threads. They start when first needed, so an idle worker is small.

use std::any::{Any, TypeId};
use std::sync::Arc;
use std::thread::{self, Thread};

use allback_protocol::link::Time;
use allback_worker::Worker;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::handlers::Handlers;
use super::slot::{self, Burst};
use crate::node::{Crew, Identity};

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
    bursts: Vec<Arc<Mutex<Burst>>>,
    /// The last to fall asleep is woken first, while its caches are warm.
    asleep: Vec<Thread>,
    /// How many have been woken and not yet looked for work.
    waking: usize,
    is_dismissed: bool,
}

impl Slots {
    pub fn new(handlers: Arc<Handlers>, slots: u32) -> Arc<Slots> {
        let roster = Roster {
            unstarted: slots,
            bursts: Vec::new(),
            asleep: Vec::new(),
            waking: 0,
            is_dismissed: false,
        };
        Arc::new(Slots { handlers, kept: Mutex::default(), roster: Mutex::new(roster) })
    }

    /// The calling thread was woken, and is looking for work. Call it with the books locked.
    pub fn arrive(&self) {
        self.roster.lock().waking -= 1;
    }

    /// The calling thread found no work. Call it with the books locked, so that none is missed.
    pub fn lie_down(&self) {
        self.roster.lock().asleep.push(thread::current());
    }

    /// Waits to be woken after [`Slots::lie_down`]. Says whether there is still work to look for.
    pub fn sleep(&self) -> bool {
        let me = thread::current().id();
        loop {
            let roster = self.roster.lock();
            if roster.is_dismissed || roster.asleep.iter().rev().all(|thread| thread.id() != me) {
                return !roster.is_dismissed;
            }
            drop(roster);
            thread::park();
        }
    }
}

impl Crew for Arc<Slots> {
    fn harvest(&self, worker: &mut Worker, now: Time) {
        for burst in &self.roster.lock().bursts {
            burst.lock().harvest(worker, now);
        }
    }

    fn rouse(&self, identity: &Arc<Identity>, startable: usize) {
        for _ in 0..FAN_OUT {
            let mut roster = self.roster.lock();
            if roster.waking >= startable || roster.is_dismissed {
                return;
            }
            if let Some(thread) = roster.asleep.pop() {
                roster.waking += 1;
                drop(roster);
                thread.unpark();
            } else if roster.unstarted > 0 {
                let (identity, slots, burst) =
                    (identity.clone(), self.clone(), Arc::<Mutex<Burst>>::default());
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
