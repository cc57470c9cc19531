//! Tells the bank what tasks print, what is running, and how the machine is.
//!
//! It learns where the time goes as a profiler does, by looking now and then. So a task pays nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use allback_protocol::activity::{LONG_RUNS, LongRun, Machine, Report};
use allback_protocol::{JobId, trace};
use allback_worker::Call;

use super::handlers::Handlers;
use super::log::Log;
use super::sampler::Sampler;
use super::waits;
use crate::node::Identity;
use crate::run_state::gauges::Gauges;
use crate::thread_stacks::large_stack;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// So many looks make a report.
const LOOKS: u32 = 8;
/// Lines that follow each other more closely than this travel together.
const LINES_INTERVAL: Duration = Duration::from_millis(50);
/// A shorter run is not worth naming.
const LONG: Duration = Duration::from_secs(1);

pub(super) struct Reporter {
    pub identity: Arc<Identity>,
    pub handlers: Arc<Handlers>,
    pub log: Arc<Log>,
    pub gauges: Arc<Gauges>,
}

impl Reporter {
    /// `neighbours` says how many workers the machine has.
    pub async fn run(&self, neighbours: impl Fn() -> usize) -> Infallible {
        tokio::select! {
            never = self.pass_lines_on() => never,
            never = self.sample_runs() => never,
            never = self.send_recordings() => never,
            never = self.watch_machine(neighbours) => never,
        }
    }

    async fn pass_lines_on(&self) -> Infallible {
        loop {
            // Nothing announces that a summary of dropped lines is due, or that the bank is back.
            tokio::select! {
                () = self.log.news.notified() => {}
                () = self.identity.beat.notified() => {}
            }
            if self.identity.with(|state, now| state.worker.has_lease(now)) {
                let lines = self.log.take(Instant::now());
                if !lines.is_empty() {
                    self.send(Report { lines, ..Report::default() });
                    tokio::time::sleep(LINES_INTERVAL).await;
                }
            }
        }
    }

    async fn sample_runs(&self) -> Infallible {
        let (mut was_busy, mut begun) = (false, 0);
        loop {
            // Short runs that come now and then would seldom be met by a beat.
            let mut has_run = || {
                let now = self.identity.with(|state, _| state.worker.runs_begun());
                std::mem::replace(&mut begun, now) != now
            };
            while !has_run() && !was_busy {
                self.identity.beat.notified().await;
            }
            let (mut sampler, began) = (Sampler::default(), Instant::now());
            let mut looks = BTreeMap::<JobId, BTreeMap<String, u64>>::new();
            for look in 0..LOOKS {
                // Tasks that take turns at a steady beat would otherwise be seen in the same phase.
                let due = began + LOOK_INTERVAL.mul_f64(f64::from(look) + fastrand::f64());
                tokio::time::sleep_until(due.into()).await;
                let computing = self.identity.with(|state, _| {
                    for (call, _) in state.worker.runs() {
                        let name = self.handlers.name_of(call.label.kind, &call.payload);
                        let by_type = looks.entry(call.label.job).or_default();
                        match by_type.get_mut(name) {
                            Some(seen) => *seen += 1,
                            None => _ = by_type.insert(name.into(), 1),
                        }
                    }
                    sampler.look(&state.worker, &self.gauges)
                });
                sampler.watch(computing);
            }
            tokio::time::sleep_until((began + LOOK_INTERVAL * LOOKS).into()).await;
            let glance = sampler.average(LOOK_INTERVAL);
            let ms = LOOK_INTERVAL.as_millis() as u64;
            let of_job = |(job, by_type): (JobId, BTreeMap<_, u64>)| {
                by_type.into_iter().map(move |(task, seen)| (job, task, seen * ms))
            };
            let slot_ms: Vec<_> = looks.into_iter().flat_map(of_job).collect();
            if std::mem::replace(&mut was_busy, !glance.jobs.is_empty()) || was_busy {
                let long_runs = self.long_runs().await;
                self.send(Report { slot_ms, slots: Some(glance), long_runs, ..Report::default() });
            }
        }
    }

    async fn send_recordings(&self) -> Infallible {
        let handlers = self.handlers.clone();
        let namer = move |call: &Call| handlers.name_of(call.label.kind, &call.payload).into();
        self.identity.with(|state, _| state.worker.name_tasks_by(Box::new(namer)));
        loop {
            self.identity.traced.notified().await;
            self.gauges.is_traced.store(true, Relaxed);
            while self.identity.with(|state, now| {
                let waits = waits::take_all(&self.gauges, self.identity.instant(now), now);
                state.worker.send_recordings(waits, now)
            }) {
                self.identity.stir();
                tokio::time::sleep(trace::INTERVAL).await;
            }
            self.gauges.is_traced.store(false, Relaxed);
        }
    }

    /// The longest few of each job.
    async fn long_runs(&self) -> Option<Vec<LongRun>> {
        let longest: Vec<_> = self.identity.with(|state, now| {
            let ages = state.worker.runs().map(|(call, since)| (call, now.saturating_sub(since)));
            let mut long: Vec<_> = ages.filter(|(_, age)| *age >= LONG).collect();
            long.sort_by_key(|(call, age)| (call.label.job, Reverse(*age)));
            let jobs = long.chunk_by(|(one, _), (next, _)| one.label.job == next.label.job);
            let longest = jobs.flat_map(|runs| runs.iter().take(LONG_RUNS));
            longest.map(|&(call, age)| (call.clone(), age)).collect()
        });
        if longest.is_empty() {
            return Some(Vec::new());
        }
        let (handlers, worker) = (self.handlers.clone(), self.identity.id());
        let host = self.identity.host().to_string();
        let describe = move |(mut call, age): (Call, Duration)| LongRun {
            seconds: age.as_secs() as u32,
            job: call.label.job,
            task: handlers.name_of(call.label.kind, &call.payload).into(),
            depth: call.label.depth,
            arguments: handlers.arguments(call.label.kind, &call.payload, &mut call.tables),
            worker,
            host: host.clone(),
        };
        // This thread keeps the lease, so it must not run the user's `Deserialize`.
        let (sender, described) = tokio::sync::oneshot::channel();
        let work = move || _ = sender.send(longest.into_iter().map(describe).collect());
        large_stack().name("arguments".into()).spawn(work).ok()?;
        described.await.ok()
    }

    /// A machine's workers share the work by chance, so that it does not grow with their number.
    async fn watch_machine(&self, neighbours: impl Fn() -> usize) -> Infallible {
        loop {
            let is_its_turn = fastrand::usize(..neighbours().max(1)) < 2;
            let before = is_its_turn.then(CpuTimes::read).flatten();
            let began = Instant::now();
            while began.elapsed() < LOOK_INTERVAL * LOOKS {
                self.identity.beat.notified().await;
            }
            if let Some(machine) = before.and_then(measure_machine) {
                self.send(Report { machine: Some(machine), ..Report::default() });
            }
        }
    }

    fn send(&self, report: Report) {
        self.identity.with(|state, now| state.worker.bank_link().send_report(report, now));
        self.identity.stir();
    }
}

/// What all of a machine's cores have done since it started, in ticks.
struct CpuTimes {
    cores: u32,
    all: u64,
    idle: u64,
}

impl CpuTimes {
    fn read() -> Option<CpuTimes> {
        let stat = fs::read_to_string("/proc/stat").ok()?;
        let mut lines = stat.lines().take_while(|line| line.starts_with("cpu"));
        let words = lines.next()?.split_whitespace();
        // The later figures, for guests, are counted in the first two as well.
        let ticks: Vec<u64> = words.filter_map(|word| word.parse().ok()).take(8).collect();
        let (idle, waiting_for_disks) = (ticks.get(3)?, ticks.get(4)?);
        let cores = lines.count() as u32;
        Some(CpuTimes { cores, all: ticks.iter().sum(), idle: idle + waiting_for_disks })
    }
}

fn measure_machine(before: CpuTimes) -> Option<Machine> {
    let (now, memory) = (CpuTimes::read()?, fs::read_to_string("/proc/meminfo").ok()?);
    let bytes = |name: &str| {
        let rest = memory.lines().find_map(|line| line.strip_prefix(name))?;
        Some(rest.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    let (all, idle) = (now.all.saturating_sub(before.all), now.idle.saturating_sub(before.idle));
    let cpu_percent = (100 * all.saturating_sub(idle)).checked_div(all)? as u8;
    let memory_bytes = bytes("MemTotal:")?;
    let used_bytes = memory_bytes.saturating_sub(bytes("MemAvailable:")?);
    Some(Machine { cores: now.cores, cpu_percent, memory_bytes, used_bytes })
}
