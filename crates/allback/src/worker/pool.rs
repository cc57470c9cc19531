//! Starts and wakes a worker's threads. They last while they are needed, so an idle worker is small.
//!
//! A slot is a place for one running task, and the state counts those. A task needs a thread only
//! while it is not paused, so there are often far fewer threads than slots.

use std::sync::Arc;
use std::thread;

use allback_protocol::kind::TaskTypes;
use allback_protocol::link::Time;
use allback_worker::Worker;

use super::handlers::Handlers;
use super::idle_list::{IdleList, Recruit};
use super::run_queues::RunQueues;
use super::runner::Runner;
use crate::node::{Identity, Mailbox, Pool, ThreadDemand};
use crate::run_state::burst::BurstLock;
use crate::run_state::gauges::Gauges;
use crate::run_state::{Context, Kept};
use crate::thread_stacks::STACK_BYTES;

/// Whoever sees work wakes at most this many, and they wake more if there is still work.
const FAN_OUT: usize = 2;

/// The threads of one identity. Those of a fenced one finish their tasks in vain and end, while the
/// next identity has its own.
pub(super) struct ThreadPool {
    handlers: Arc<Handlers>,
    pub kept: Arc<Kept>,
    idle_list: Arc<IdleList>,
    queues: Arc<RunQueues>,
    max_waiting: u32,
    pub gauges: Arc<Gauges>,
}

impl ThreadPool {
    /// A pool with at most a thread for each slot, and for each task that waits for bytes without one.
    pub fn new(
        handlers: Arc<Handlers>,
        slots: u32,
        max_waiting: u32,
        keeps_threads: bool,
    ) -> ThreadPool {
        let (kept, idle_list) =
            (Arc::new(Kept::default()), Arc::new(IdleList::new(slots, keeps_threads)));
        let (queues, gauges) = (Arc::default(), kept.get());
        ThreadPool { handlers, kept, idle_list, queues, max_waiting, gauges }
    }

    fn start_thread(&self, identity: &Arc<Identity>) {
        let burst = Arc::<BurstLock>::default();
        let mut cx = Context::new(identity.clone(), self.kept.clone(), burst.clone());
        cx.max_waiting = self.max_waiting;
        let runner = Runner {
            identity: identity.clone(),
            handlers: self.handlers.clone(),
            idle_list: self.idle_list.clone(),
            queues: self.queues.clone(),
            burst: burst.clone(),
        };
        // Held across the start, so that no harvest misses the new thread's burst.
        let mut bursts = self.gauges.bursts.lock();
        let thread = thread::Builder::new().name("tasks".into()).stack_size(STACK_BYTES);
        let work = move || {
            run_as_batch();
            runner.work(cx)
        };
        match thread.spawn(work) {
            Ok(_) => bursts.push(burst),
            Err(error) => {
                self.idle_list.withdraw();
                tracing::warn!("cannot start another thread for tasks: {error}");
            }
        }
    }
}

impl Pool for ThreadPool {
    fn types(&self) -> TaskTypes {
        self.handlers.types()
    }

    fn harvest(&self, worker: &mut Worker, now: Time) {
        self.queues.harvest(worker, now);
        self.gauges.bursts.lock().retain(|burst| {
            burst.lock().harvest(worker, now);
            // A thread that has ended has let go of its burst.
            Arc::strong_count(burst) > 1
        });
    }

    fn rouse(&self, identity: &Arc<Identity>, demand: ThreadDemand) {
        for recruit in std::iter::from_fn(|| self.idle_list.recruit(&demand)).take(FAN_OUT) {
            match recruit {
                Recruit::Wake(thread) => thread.unpark(),
                Recruit::Ring => identity.mailbox().into_iter().for_each(Mailbox::ring),
                Recruit::Start => self.start_thread(identity),
            }
        }
    }

    fn handle_abandonment(&self, worker: &Worker) {
        self.idle_list.cut_pauses_short(worker);
    }

    fn dismiss(&self) {
        self.idle_list.dismiss();
    }
}

/// Tells the kernel that this thread computes, and need not take a core from another when it wakes.
/// That other may hold the state's lock, or be carrying tasks to idle workers. Its share of the cores
/// stays the same. A policy that the operator has chosen is left alone.
fn run_as_batch() {
    #[cfg(target_os = "linux")]
    // SAFETY: these calls read only their arguments.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
}
