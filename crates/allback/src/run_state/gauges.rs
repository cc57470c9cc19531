//! What the threads of one identity share with the thread that watches their memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use allback_sched::memory::RunId;
use allback_worker::Worker;
use parking_lot::Mutex;

use super::brake::Brake;
use super::burst::BurstLock;
use super::will::{self, Will};
use crate::node::Identity;

/// A bank that does not hear the goodbye in this time will fence the worker instead.
const GOODBYE: Duration = Duration::from_secs(2);

/// What one identity's threads share with its watch.
#[derive(Default)]
pub(crate) struct Gauges {
    /// One for each thread.
    pub bursts: Mutex<Vec<Arc<BurstLock>>>,
    /// The processes that have been given a run since the last look.
    pub new_provers: Mutex<BTreeSet<u32>>,
    /// Whether waits are timed.
    pub is_traced: AtomicBool,
    pub watch: OnceLock<Thread>,
    pub is_asleep: AtomicBool,
    pub restart: tokio::sync::watch::Sender<bool>,
    /// So many of the machine's kills are old, or were put down to a run.
    pub kernel_kills: AtomicU64,
    pub will: Mutex<Option<Will>>,
}

/// Where one run is.
pub(crate) struct Seat {
    pub began: Instant,
    /// That of its thread, unless it is paused.
    pub brake: Option<Arc<Brake>>,
    /// The child that does its work, if any.
    pub process: Option<u32>,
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
    pub fn dismiss_kills(&self, kills: u64) {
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

    pub fn seats(&self, identity: &Identity, worker: &mut Worker) -> BTreeMap<RunId, Seat> {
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
