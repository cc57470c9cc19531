//! The thread that measures a worker's runs, and follows the state's orders about them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use allback_sched::memory::{Machine, Orders, Reading, RunId, Taker, Usage};
use allback_worker::Call;
use tokio::runtime;

use super::children::Children;
use super::hangs::Hangs;
use super::threads::Threads;
use super::will::kernel_kills;
use super::{Gauges, OWN_BYTES, Seat};
use crate::node::Identity;
use crate::worker::failure;
use crate::worker::handlers::Handlers;

/// One core can take about so many bytes of new memory in a second.
const GROWTH: f64 = 4e9;
const SHORTEST_SLEEP: Duration = Duration::from_millis(2);
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// While runs grow it looks at least this often, so that their peaks are learnt and the will is fresh.
const SLEEP_WHILE_GROWING: Duration = Duration::from_millis(50);
/// It takes far longer to ask the control groups. A worker that has nothing worth stopping does so this seldom.
const MACHINE_INTERVAL: Duration = Duration::from_secs(10);
/// The allocator is asked to give memory back no more often than this.
const TRIM_INTERVAL: Duration = Duration::from_millis(500);
/// A run learns of its process's death sooner than this. A kill that none has claimed by then was somebody else's.
const KILL_MEMORY: Duration = Duration::from_secs(2);

pub(super) struct Watch {
    pub identity: Arc<Identity>,
    pub handlers: Arc<Handlers>,
    pub gauges: Arc<Gauges>,
    pub driver: runtime::Handle,
    /// How many cores its tasks can keep busy.
    pub cores: u32,
    /// Whether any of the last runs that it saw was on a thread of the worker, and not in a prover.
    /// If not, all that the process itself has is the worker's own, and does not count.
    pub holds_tasks: bool,
    /// Less than this is not worth a closer look.
    pub grain: u64,
    pub threads: Threads,
    pub children: Children,
}

impl Watch {
    /// Returns once the identity has ended.
    pub fn run(mut self) {
        let (mut machine, mut asked_at) = (tightest_pool(), Instant::now());
        let (mut used, mut trimmed_at, mut busy_at) = (0, Instant::now(), Instant::now());
        let (mut kills, mut counted_at) = (kernel_kills(), Instant::now());
        let (mut is_first, mut hangs) = (true, Hangs::default());
        let machine_cores = thread::available_parallelism().map_or(1, |it| it.get() as u32);
        while !self.identity.has_ended() {
            if counted_at.elapsed() >= KILL_MEMORY {
                self.gauges.dismiss_kills(kills);
                (kills, counted_at) = (kernel_kills(), Instant::now());
            }
            let seats =
                self.identity.with_all_runs(|worker, _| self.gauges.seats(&self.identity, worker));
            let spent = thread_time();
            let mut reading = self.measure(&seats);
            let is_waiting = seats.is_empty()
                && self.identity.with(|it, _| it.worker.run_memory().ledger().awaits_readings());
            // Others may take from it too, with all the cores that it has.
            let lasts =
                machine.map_or(MACHINE_INTERVAL, |it| time_to_take(it.left / 2, machine_cores));
            let matters = reading.used >= self.grain || is_waiting;
            if asked_at.elapsed() >= if matters { lasts } else { MACHINE_INTERVAL } {
                (machine, asked_at) = (tightest_pool(), Instant::now());
            }
            // The first reading shows what the machine has left before any task has run.
            reading.machine = machine.filter(|_| std::mem::take(&mut is_first) || matters);
            let cost = thread_time() - spent;
            let (orders, is_idle) = self.obey(&reading);
            for (run, hung, way) in hangs.look(&seats, &orders.hold) {
                self.identity.with(|state, now| state.worker.note_hang(run, hung, way, now));
            }
            if (orders.is_short || !orders.hold.is_empty()) && trimmed_at.elapsed() >= TRIM_INTERVAL
            {
                allback_store::release_memory();
                trimmed_at = Instant::now();
            }

            let is_growing =
                reading.used >= std::mem::replace(&mut used, reading.used) + self.grain;
            busy_at = if is_idle && !is_growing { busy_at } else { Instant::now() };
            if busy_at.elapsed() >= LONGEST_SLEEP {
                self.sleep_until_a_run_starts();
                busy_at = Instant::now();
            }
            let leeway =
                orders.leeway.min(machine.map_or(u64::MAX, |it| it.left.max(it.all / 16) / 2));
            let time = time_to_take(leeway, self.cores);
            let longest = if is_growing { SLEEP_WHILE_GROWING } else { LONGEST_SLEEP };
            thread::sleep(time.max(4 * cost).clamp(SHORTEST_SLEEP, longest));
        }
    }

    fn sleep_until_a_run_starts(&self) {
        // With the state locked, so that no run starts unseen.
        self.identity.with(|state, _| {
            self.gauges
                .is_asleep
                .store(state.worker.run_memory().run_ids().next().is_none(), Relaxed);
        });
        while self.gauges.is_asleep.load(Relaxed) && !self.identity.has_ended() {
            thread::park();
            self.gauges.dismiss_kills(kernel_kills());
        }
    }

    fn measure(&mut self, seats: &BTreeMap<RunId, Seat>) -> Reading {
        if !seats.is_empty() {
            self.holds_tasks = seats.values().any(|it| it.process.is_none());
        }
        let own = self.threads.measure(seats);
        let own = if self.holds_tasks { own } else { 0 };
        let provers = std::mem::take(&mut *self.gauges.new_provers.lock());
        let of_children = self.children.measure(seats, provers, self.grain);
        let usage = |(&run, seat): (&RunId, &Seat)| {
            let (share, (bytes, taken)) = (self.threads.share(run), self.children.of(run));
            let is_growing =
                share.has_just_grown || seat.brake.as_ref().is_some_and(|it| it.is_on());
            let taker = match share.bytes {
                here if here < bytes => Taker::Processes,
                here if here < 2 * share.guessed && !is_growing => Taker::Unknown,
                _ => Taker::Thread,
            };
            let (here, is_growing) =
                (share.bytes.min(own), is_growing || self.children.is_growing(run));
            Usage { run, bytes: bytes + here, taken: taken + here, is_growing, taker }
        };
        let of_threads: u64 = seats.keys().map(|&run| self.threads.share(run).bytes).sum();
        Reading {
            used: of_children + own - own.saturating_sub(of_threads).min(OWN_BYTES),
            largest_idle: self.children.largest_idle().map_or(0, |(bytes, _)| bytes),
            machine: None,
            has_panicked: failure::has_panicked(),
            runs: seats.iter().map(usage).filter(|it| it.bytes > 0).collect(),
        }
    }

    /// Also says whether the worker needs no more readings for now.
    fn obey(&mut self, reading: &Reading) -> (Orders, bool) {
        let name = |call: &Call| self.handlers.name_of(call.label.kind, &call.payload).into();
        let (orders, seats, words, is_idle) = self.identity.with_all_runs(|worker, now| {
            let orders = worker.run_memory().handle_reading(reading, &name, now);
            // With the state locked, so that no run's prover goes on to the next meanwhile.
            let seats = self.gauges.seats(&self.identity, worker);
            let stopped =
                reading.runs.iter().filter(|it| worker.run_memory().is_abandoned_run(it.run));
            stopped
                .filter(|it| orders.is_short || orders.stop == Some(it.run))
                .for_each(|it| self.children.kill_those_of(it.run));
            if let Some((_, pid)) = self.children.largest_idle().filter(|_| orders.kill_idle)
                && seats.values().all(|it| it.process != Some(pid))
            {
                self.children.kill_prover(pid);
            }
            let is_idle = seats.is_empty() && !worker.run_memory().ledger().awaits_readings();
            (orders, seats, worker.run_memory().last_words(&name), is_idle)
        });
        self.children.hold(&orders.hold);
        for (run, brake) in seats.into_iter().filter_map(|(run, seat)| Some((run, seat.brake?))) {
            match (orders.hold.contains(&run), brake.is_on()) {
                (true, true) => _ = self.driver.spawn(async move { brake.renew() }),
                (true, false) => brake.apply(),
                (false, _) => brake.release(),
            }
        }
        if orders.restart {
            self.gauges.restart.send_replace(true);
        }
        if let Some(will) = &mut *self.gauges.will.lock() {
            will.update(words);
        }
        (orders, is_idle)
    }
}

fn time_to_take(bytes: u64, cores: u32) -> Duration {
    Duration::from_secs_f64(bytes as f64 / GROWTH / f64::from(cores))
}

fn tightest_pool() -> Option<Machine> {
    let pools = allback_store::memory_pools().into_iter();
    pools.map(|it| Machine { all: it.all, left: it.left }).min_by_key(|it| it.left)
}

/// How much processor time the calling thread has had. By the clock, a busy machine would make a look seem costly.
fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
