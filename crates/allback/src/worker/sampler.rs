//! Averages some looks at a worker's slots.
//!
//! The state cannot tell a run that computes from one that waits for a core. The kernel counts those waits, and
//! they are read for a few of the threads and processes that were seen.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::JobId;
use allback_protocol::slot_time::Glance;
use allback_worker::Worker;
use procfs::process::Process;

use crate::process::memory::family;
use crate::run_state::gauges::Gauges;

/// The waits for a core of so many threads and processes are read for each report.
const WATCHED: usize = 4;
/// Of a process and its descendants, no more threads than this are read.
const MOST_THREADS: usize = 64;

/// The looks for one report.
#[derive(Default)]
pub(super) struct Sampler {
    sum: Glance,
    looks: u32,
    watched: BTreeMap<Computer, Watched>,
}

/// What runs a task's code.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Computer {
    Thread(u32),
    /// A process with its descendants. It may be a script that only waits for them.
    Family(u32),
}

/// One that computes, and the job that it does so for.
pub(super) type Computing = (Computer, JobId);

struct Watched {
    first: BTreeMap<u32, CoreTimes>,
    /// For which jobs it has been seen to compute since, with one entry for each look.
    jobs: Vec<JobId>,
}

impl Sampler {
    /// Takes one look, and gives what is to be [watched](Sampler::watch) once the state is unlocked.
    pub fn look(&mut self, worker: &Worker, gauges: &Gauges) -> Vec<Computing> {
        let (mut causes, mut computing) = (BTreeMap::new(), Vec::new());
        for burst in gauges.bursts.lock().iter() {
            let burst = burst.lock();
            let Some(run) = burst.run.as_ref().map(|run| run.key()) else { continue };
            let thread = burst.brake.as_ref().map(|it| Computer::Thread(it.thread as u32));
            let id = burst.process.map(Computer::Family).or(thread);
            match burst.waits.cause() {
                Some(cause) => _ = causes.insert(run, cause),
                None => computing.extend(id.zip(worker.job_of(run))),
            }
        }
        self.sum.add(&worker.glance(|run| causes.get(&run).copied()), 1.0);
        self.looks += 1;
        computing
    }

    pub fn watch(&mut self, mut computing: Vec<Computing>) {
        fastrand::shuffle(&mut computing);
        for (id, job) in computing {
            if let Some(watched) = self.watched.get_mut(&id) {
                watched.jobs.push(job);
            } else if self.watched.len() < WATCHED {
                self.watched.insert(id, Watched { first: id.read(), jobs: Vec::new() });
            }
        }
    }

    /// The average of looks that were `interval` apart.
    pub fn average(self, interval: Duration) -> Glance {
        let (mut all, mut by_job) = (Delay::default(), BTreeMap::<JobId, Delay>::new());
        for (id, Watched { first, jobs }) in self.watched {
            let lasts = id.read();
            if lasts.is_empty() {
                continue;
            }
            let (mut ran, mut waited) = (Duration::ZERO, Duration::ZERO);
            for (thread, last) in lasts {
                let first = first.get(&thread).copied().unwrap_or_default();
                ran += last.ran.saturating_sub(first.ran);
                waited += last.waited.saturating_sub(first.waited);
            }
            let runnable = waited + ran;
            let part = waited.div_duration_f64(runnable.max(interval * jobs.len() as u32));
            for job in jobs {
                all.add(part);
                by_job.entry(job).or_default().add(part);
            }
        }
        let mut average = Glance::default();
        average.add(&self.sum, 1.0 / f64::from(self.looks.max(1)));
        for (job, part) in &mut average.jobs {
            let waiting = part.slots.computing * by_job.get(job).unwrap_or(&all).mean();
            part.slots.computing -= waiting;
            part.slots.waiting_for_cores += waiting;
        }
        average.trim();
        average
    }
}

/// Which part of their time some runs have waited for a core.
#[derive(Default)]
struct Delay {
    sum: f64,
    looks: u32,
}

impl Delay {
    fn add(&mut self, part: f64) {
        (self.sum, self.looks) = (self.sum + part, self.looks + 1);
    }

    fn mean(&self) -> f64 {
        self.sum / f64::from(self.looks.max(1))
    }
}

/// For how long a thread has been on a core, and has waited for one.
#[derive(Clone, Copy, Default)]
struct CoreTimes {
    ran: Duration,
    waited: Duration,
}

impl CoreTimes {
    fn of(thread: u32) -> Option<CoreTimes> {
        let text = std::fs::read_to_string(format!("/proc/{thread}/schedstat")).ok()?;
        let mut times = text.split(' ').map(|word| word.parse().ok().map(Duration::from_nanos));
        Some(CoreTimes { ran: times.next()??, waited: times.next()?? })
    }
}

impl Computer {
    /// The times of each of its threads.
    fn read(self) -> BTreeMap<u32, CoreTimes> {
        let threads = match self {
            Computer::Thread(thread) => vec![thread],
            Computer::Family(pid) => {
                let threads = |pid| Process::new(pid as i32).and_then(|it| it.tasks()).ok();
                let all = family(pid).into_iter().filter_map(threads).flatten().flatten();
                all.take(MOST_THREADS).map(|thread| thread.tid as u32).collect()
            }
        };
        threads.into_iter().filter_map(|thread| Some((thread, CoreTimes::of(thread)?))).collect()
    }
}
