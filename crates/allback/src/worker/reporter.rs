//! Tells the bank what tasks print, what is running, and how the machine is.
//!
//! It learns where the time goes as a profiler does, by looking now and then. So a task pays nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::JobId;
use allback_protocol::activity::{LONG_RUNS, LongRun, Machine, Report};
use procfs::{Current, CurrentSI, KernelStats, Meminfo};

use super::handlers::Handlers;
use super::log::Log;
use crate::node::Identity;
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
}

impl Reporter {
    /// `neighbours` says how many workers the machine has.
    pub async fn run(&self, neighbours: impl Fn() -> usize) -> Infallible {
        tokio::select! {
            never = self.pass_lines_on() => never,
            never = self.sample_runs() => never,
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
        let mut was_busy = false;
        loop {
            while !was_busy && self.identity.with(|state, _| state.worker.runs().next().is_none()) {
                self.identity.beat.notified().await;
            }
            let mut looks = BTreeMap::<JobId, BTreeMap<String, u64>>::new();
            for _ in 0..LOOKS {
                // Tasks that take turns at a steady beat would otherwise be seen in the same phase.
                tokio::time::sleep(LOOK_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
                self.identity.with(|state, _| {
                    for (call, _) in state.worker.runs() {
                        let name = self.handlers.name_of(call.label.kind, &call.payload);
                        let by_type = looks.entry(call.label.job).or_default();
                        match by_type.get_mut(name) {
                            Some(seen) => *seen += 1,
                            None => _ = by_type.insert(name.into(), 1),
                        }
                    }
                });
            }
            let ms = LOOK_INTERVAL.as_millis() as u64;
            let of_job = |(job, by_type): (JobId, BTreeMap<_, u64>)| {
                by_type.into_iter().map(move |(task, seen)| (job, task, seen * ms))
            };
            let slot_ms: Vec<_> = looks.into_iter().flat_map(of_job).collect();
            if std::mem::replace(&mut was_busy, !slot_ms.is_empty()) || was_busy {
                let long_runs = self.long_runs().await;
                self.send(Report { slot_ms, long_runs, ..Report::default() });
            }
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
        let describe = move |(mut call, age): (allback_worker::Call, Duration)| LongRun {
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
        let KernelStats { total, cpu_time, .. } = KernelStats::current().ok()?;
        let idle = total.idle + total.iowait?;
        // The time of guests is a part of `user` and `nice`.
        let busy =
            total.user + total.nice + total.system + total.irq? + total.softirq? + total.steal?;
        Some(CpuTimes { cores: cpu_time.len() as u32, all: idle + busy, idle })
    }
}

fn measure_machine(before: CpuTimes) -> Option<Machine> {
    let (now, memory) = (CpuTimes::read()?, Meminfo::current().ok()?);
    let (all, idle) = (now.all.saturating_sub(before.all), now.idle.saturating_sub(before.idle));
    let cpu_percent = (100 * all.saturating_sub(idle)).checked_div(all)? as u8;
    let memory_bytes = memory.mem_total;
    let used_bytes = memory_bytes.saturating_sub(memory.mem_available?);
    Some(Machine { cores: now.cores, cpu_percent, memory_bytes, used_bytes })
}
