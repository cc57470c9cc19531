//! Where the threads that run tasks meet the one that measures them.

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
use super::will::{self, Will};
use crate::node::Identity;
use crate::worker::burst::BurstLock;

/// A bank that does not hear the goodbye in this time will fence the worker instead.
const GOODBYE: Duration = Duration::from_secs(2);

/// What one identity's threads share with its watch.
#[derive(Default)]
pub(in crate::worker) struct Gauges {
    /// One for each thread.
    pub bursts: Mutex<Vec<Arc<BurstLock>>>,
    /// The processes that have been given a run since the last look.
    pub new_provers: Mutex<BTreeSet<u32>>,
    pub(super) watch: OnceLock<Thread>,
    pub(super) is_asleep: AtomicBool,
    pub(super) restart: tokio::sync::watch::Sender<bool>,
    pub(super) kernel_kills: AtomicU64,
    pub(super) will: Mutex<Option<Will>>,
}

/// Where one run is.
pub(super) struct Seat {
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

    /// Whether the kernel has killed any process for lack of memory since this was last asked.
    pub fn has_kernel_killed(&self) -> bool {
        let kills = will::kernel_kills();
        self.kernel_kills.swap(kills, Relaxed) < kills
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

    pub(super) fn seats(&self, identity: &Identity, worker: &mut Worker) -> BTreeMap<RunId, Seat> {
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
