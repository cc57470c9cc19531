//! Measures what a worker's runs take, so that the [scheduler](allback_sched::memory) can keep them within its memory.
//!
//! ```text
//!  watch     the thread that looks, and follows orders
//!  threads   which runs have the worker's own memory
//!  children  which have its child processes
//!  brake     holding a thread
//!  will      word for the next process, if the kernel is quicker
//! ```

mod brake;
mod children;
mod hangs;
mod threads;
mod watch;
mod will;

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{env, io};

use allback_protocol::ClusterId;
use allback_protocol::size::{Killed, Memory};
use allback_sched::memory::{Lessons, RunId};
use allback_worker::Worker;
use parking_lot::Mutex;
use procfs::process::Process;
use serde::{Deserialize, Serialize};

pub(super) use self::brake::Brake;
use self::threads::Threads;
use self::watch::Watch;
use self::will::Will;
use super::burst::BurstLock;
use super::handlers::Handlers;
use crate::WorkerOptions;
use crate::node::Identity;

/// The worker's process may grow by so much for itself. Nothing tells more from what tasks have left behind.
const OWN_BYTES: u64 = 32 << 20;

/// A bank that does not hear the goodbye in this time will fence the worker instead.
const GOODBYE: Duration = Duration::from_secs(2);

/// The variable in which a process that restarts finds its [`Legacy`].
const LEGACY: &str = "ALLBACK_RESTARTED_WITH";

/// What a worker knows of its memory, through all of its identities.
pub(super) struct Warden {
    /// The limit in MiB, and what the process had before any task ran. It is none where that cannot be measured.
    limit: Option<(u32, u64)>,
    cores: u32,
    legacy: Legacy,
    has_had_identity: bool,
}

/// What one identity hands to the next.
#[derive(Default, Serialize, Deserialize)]
struct Legacy {
    /// Children inherit the variable, but not this.
    pid: u32,
    lessons: Lessons,
    /// The last run that it stopped, in case its bank has not heard the goodbye.
    stopped: Option<Killed>,
}

/// What one identity's threads share with its watch.
#[derive(Default)]
pub(super) struct Gauges {
    /// One for each thread.
    pub bursts: Mutex<Vec<Arc<BurstLock>>>,
    /// The processes that have been given a run since the last look.
    pub new_provers: Mutex<BTreeSet<u32>>,
    watch: OnceLock<Thread>,
    is_asleep: AtomicBool,
    restart: tokio::sync::watch::Sender<bool>,
    /// So many of the machine's kills are old, or were put down to a run.
    kernel_kills: AtomicU64,
    will: Mutex<Option<Will>>,
}

/// Where one run is.
struct Seat {
    began: Instant,
    /// That of its thread, unless it is paused.
    brake: Option<Arc<Brake>>,
    /// The child that does its work, if any.
    process: Option<u32>,
}

impl Warden {
    pub fn new(options: &WorkerOptions, slots: u32, cores: u32) -> Warden {
        let baseline = Process::myself().ok().and_then(|it| threads::own_memory(&it));
        let limit = baseline.and_then(|baseline| {
            let all = allback_store::memory_pools().iter().map(|it| it.all).min()?;
            let taken = options.tables.memory_budget.saturating_add(baseline + OWN_BYTES);
            // No run could reach a limit beyond the machine's, so none would ever be found too large.
            let given = options.task_memory.map(|bytes| bytes.min(default_limit(all, 0)));
            let bytes = given.unwrap_or(default_limit(all, taken));
            Some(((bytes >> 20).clamp(1, u64::from(u32::MAX - 1)) as u32, baseline))
        });
        match limit {
            Some((mib, _)) => tracing::info!(mib, "has memory for its tasks"),
            None => tracing::warn!("cannot read /proc, so nothing limits the memory of tasks"),
        }
        let legacy = env::var(LEGACY).ok().and_then(|it| serde_json::from_str::<Legacy>(&it).ok());
        let legacy = legacy.filter(|it| it.pid == std::process::id()).unwrap_or_default();
        let machine = thread::available_parallelism().map_or(1, |it| it.get() as u32);
        Warden { limit, cores: slots.max(cores).min(machine), legacy, has_had_identity: false }
    }

    /// What the next identity tells its bank.
    pub fn profile(&mut self, cluster: ClusterId) -> Memory {
        let inherit =
            || will::inherit(cluster).inspect(|it| tracing::warn!("{}", it.outgrowth.reason));
        let killed = self.legacy.stopped.take().or_else(inherit);
        Memory { limit_mib: self.limit.map(|(mib, _)| mib), killed: killed.map(Box::new) }
    }

    /// Starts to watch the runs of a new identity.
    pub fn watch(
        &mut self,
        identity: &Arc<Identity>,
        cluster: ClusterId,
        handlers: &Arc<Handlers>,
        gauges: &Arc<Gauges>,
    ) -> io::Result<()> {
        let Some((mib, baseline)) = self.limit else { return Ok(()) };
        identity.with(|state, _| {
            let ledger = state.worker.run_memory().ledger();
            std::mem::swap(ledger.lessons(), &mut self.legacy.lessons);
            if std::mem::replace(&mut self.has_had_identity, true) {
                ledger.note_used_process();
            }
        });
        gauges.kernel_kills.store(will::kernel_kills(), Relaxed);
        *gauges.will.lock() = Some(Will::new(cluster, identity.nonce()));
        let grain = u64::from((mib / 512).clamp(1, 32)) << 20;
        let watch = Watch {
            identity: identity.clone(),
            handlers: handlers.clone(),
            gauges: gauges.clone(),
            driver: tokio::runtime::Handle::current(),
            cores: self.cores,
            holds_tasks: true,
            grain,
            threads: Threads::new(Process::myself().map_err(io::Error::other)?, baseline, grain),
            children: Default::default(),
        };
        let thread = thread::Builder::new().name("memory".into()).spawn(|| watch.run())?;
        _ = gauges.watch.set(thread.thread().clone());
        Ok(())
    }

    /// Takes over from an identity that has ended.
    pub fn succeed(&mut self, identity: &Arc<Identity>, gauges: &Gauges) {
        gauges.watch.get().inspect(|thread| thread.unpark());
        gauges.will.lock().take();
        let is_restarting = *gauges.restart.borrow();
        self.legacy = identity.with(|state, _| {
            let outgrowth =
                state.worker.run_memory().last_outgrowth().filter(|_| is_restarting).cloned();
            let stopped = outgrowth.map(|outgrowth| Killed { nonce: identity.nonce(), outgrowth });
            Legacy {
                pid: std::process::id(),
                lessons: state.worker.run_memory().ledger().lessons().clone(),
                stopped,
            }
        });
    }

    /// Has the process that this one becomes go on from there.
    pub fn bequeath(&self, mut restart: Command) -> Command {
        restart.env(LEGACY, serde_json::json!(self.legacy).to_string());
        restart
    }
}

impl Gauges {
    /// A run starts. Call it with the state locked.
    #[inline]
    pub fn note_start(&self) {
        if self.is_asleep.load(Relaxed) && self.is_asleep.swap(false, Relaxed) {
            self.watch.get().inspect(|thread| thread.unpark());
        }
    }

    /// Whether the kernel has just killed a process for lack of memory, for which no run has answered yet.
    pub fn has_kernel_killed(&self) -> bool {
        let kills = will::kernel_kills();
        self.kernel_kills.fetch_max(kills, Relaxed) < kills
    }

    /// The first so many `kills` on this machine have hit neither a run nor the worker.
    fn dismiss_kills(&self, kills: u64) {
        self.kernel_kills.fetch_max(kills, Relaxed);
        self.will.lock().iter_mut().for_each(|will| will.survive(kills));
    }

    /// Returns once only a new process can free the memory.
    pub async fn must_restart(&self) {
        _ = self.restart.subscribe().wait_for(|&must| must).await;
        tracing::warn!("restarting: memory is short, and nothing else frees what tasks have taken");
    }

    /// Has the identity leave. Returns if its bank has not heard that in time.
    ///
    /// Runs that can be held stay held meanwhile. Should the kernel kill the process for the others, the will speaks.
    pub async fn leave(&self, identity: &Arc<Identity>) {
        identity.with(|state, _| state.worker.departure().leave());
        identity.stir();
        tokio::time::sleep(GOODBYE).await;
    }

    fn seats(&self, identity: &Identity, worker: &mut Worker) -> BTreeMap<RunId, Seat> {
        let paused = |began| Seat { began: identity.instant(began), brake: None, process: None };
        let mut seats = BTreeMap::from_iter(
            worker.run_memory().run_ids().map(|(run, began)| (run, paused(began))),
        );
        for burst in self.bursts.lock().iter().map(|it| it.lock()) {
            if let Some(seat) =
                burst.run.as_ref().and_then(|run| seats.get_mut(&worker.run_memory().run_id(run)?))
            {
                (seat.brake, seat.process) = (burst.brake.clone(), burst.process);
            }
        }
        seats
    }
}

/// What is left for tasks of `all` the memory, when so much may be `taken` by the worker and its tables.
fn default_limit(all: u64, taken: u64) -> u64 {
    // An eighth is for the kernel, and for what runs take between two looks. A budget for tables is seldom all used.
    let left = (all - all / 8).saturating_sub(taken).max(all / 2).max(1);
    // Like machines differ by a few megabytes, and a task that outgrows one should not be tried on them all.
    let unit = 1 << left.ilog2().saturating_sub(4);
    left / unit * unit
}

#[test]
fn like_machines_have_the_same_default_limit_and_it_leaves_room_for_tables() {
    let limit = |all_mib: u64, taken_mib: u64| default_limit(all_mib << 20, taken_mib << 20) >> 20;
    assert_eq!([limit(15_900, 4000), limit(15_920, 4000), limit(4096, 9000)], [9728, 9728, 2048]);
}
