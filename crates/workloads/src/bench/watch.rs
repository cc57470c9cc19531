//! Samples a cluster during a run, for the figures that no job has.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use allback::Client;
use allback::status::{ClusterStatus, WorkerStatus};
use parking_lot::Mutex;

use super::{BankLoad, Report};

/// Samples in the background until it is dropped.
pub struct Watch {
    start: ClusterStatus,
    seen: Arc<Mutex<Seen>>,
    /// Dropping it stops the sampling, so that the client can leave before the process ends.
    _watching: mpsc::Sender<()>,
}

impl Watch {
    pub fn new(client: Client, start: ClusterStatus) -> Watch {
        let seen = Arc::new(Mutex::new(Seen::default()));
        let wanted = Arc::downgrade(&seen);
        let (_watching, stop) = mpsc::channel();
        thread::spawn(move || {
            loop {
                let began = Instant::now();
                let (Ok(status), Some(seen)) = (client.status(), wanted.upgrade()) else { return };
                seen.lock().add(&status);
                drop(seen);
                // A large cluster takes long to answer, and is asked less often.
                let gap = (20 * began.elapsed()).clamp(SHORTEST_GAP, LONGEST_GAP);
                if stop.recv_timeout(gap) != Err(mpsc::RecvTimeoutError::Timeout) {
                    return;
                }
            }
        });
        Watch { start, seen, _watching }
    }

    /// The cluster before the run.
    pub fn start(&self) -> &ClusterStatus {
        &self.start
    }

    /// How many tables the latest sample had.
    pub fn tables_live(&self) -> u64 {
        self.seen.lock().tables_live
    }

    /// Reports what happened between the start and `end`.
    pub fn finish(&self, end: &ClusterStatus, report: &mut Report) {
        let mut seen = self.seen.lock();
        seen.add(end);
        report.peak_table_bytes = seen.peak_table_bytes.max(report.peak_table_bytes);
        report.peak_worker_memory_bytes =
            seen.peak_worker_memory_bytes.max(report.peak_worker_memory_bytes);
        let fetched_before: u64 = workers(&self.start).map(|w| w.usage.fetched_bytes).sum();
        report.bytes_fetched += seen.fetched.values().sum::<u64>().saturating_sub(fetched_before);
        if let Some(worker) = &seen.over_budget {
            report.problem(format!("the machine of {worker} went over its memory budget"));
        }
        for bank in &end.banks {
            let before = self.start.banks.iter().find(|before| before.id == bank.id);
            let (before, after) = (before.map(|bank| bank.totals).unwrap_or_default(), bank.totals);
            report.banks.push(BankLoad {
                bank: bank.id.to_string(),
                commits: after.commits.saturating_sub(before.commits),
                tasks_logged: after.tasks_logged.saturating_sub(before.tasks_logged),
                shares_returned: after.shares_returned.saturating_sub(before.shares_returned),
                credit_messages: after.credit_messages.saturating_sub(before.credit_messages),
                fenced: after.fenced.saturating_sub(before.fenced),
            });
        }
    }
}

pub fn workers(status: &ClusterStatus) -> impl Iterator<Item = &WorkerStatus> {
    status.banks.iter().flat_map(|bank| &bank.workers)
}

pub fn tables_live(status: &ClusterStatus) -> u64 {
    status.banks.iter().map(|bank| bank.tables_live).sum()
}

/// The bytes that workers say they hold, if there is no table that could account for any.
pub fn stray_bytes(status: &ClusterStatus) -> u64 {
    let held = workers(status)
        .map(|it| it.usage)
        .map(|it| it.saved_bytes + it.memory_bytes + it.overflow_bytes);
    if tables_live(status) == 0 { held.sum() } else { 0 }
}

const SHORTEST_GAP: Duration = Duration::from_millis(200);
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Seen {
    tables_live: u64,
    peak_table_bytes: u64,
    peak_worker_memory_bytes: u64,
    /// By process, since that count outlives a worker's identity.
    fetched: HashMap<(String, u32), u64>,
    over_budget: Option<String>,
}

impl Seen {
    fn add(&mut self, status: &ClusterStatus) {
        self.tables_live = tables_live(status);
        let table_bytes = status.banks.iter().map(|bank| bank.table_bytes).sum();
        self.peak_table_bytes = self.peak_table_bytes.max(table_bytes);
        for WorkerStatus { id, host, pid, usage, .. } in workers(status) {
            let peak = usage.peak_memory_bytes;
            self.peak_worker_memory_bytes = self.peak_worker_memory_bytes.max(peak);
            if peak > usage.budget_bytes {
                self.over_budget = Some(id.to_string());
            }
            let fetched = self.fetched.entry((host.clone(), *pid)).or_default();
            *fetched = usage.fetched_bytes.max(*fetched);
        }
    }
}
