//! What a benchmark found.

use std::collections::BTreeMap;

use allback::status::{ClusterStatus, JobStatus};
use serde::Serialize;
use serde_json::Value;

use super::watch::workers;
use crate::answer::Answer;

/// What a workload came to. Where it has several jobs, they are added up.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Which workload ran.
    pub workload: &'static str,
    /// The seed of its data.
    pub seed: u64,
    /// `done`, `cancelled` or `failed`.
    pub verdict: &'static str,
    /// Whether there are no problems.
    pub correct: bool,
    /// Each way in which the run was wrong.
    pub problems: Vec<String>,
    /// Counted by the tasks, through the runtime's counters.
    pub tasks: u64,
    /// From a published figure or a plain run.
    pub tasks_expected: u64,
    /// Tasks that a bank accepted.
    pub tasks_logged: u64,
    /// Tasks that ran on another node than their parent.
    pub tasks_moved: u64,
    /// Tasks that were taken back from a fenced worker, or retried after an error.
    pub tasks_requeued: u64,
    /// The depth of the deepest task. The first task's is 0.
    pub max_depth: u64,
    /// From submit to verdict.
    pub seconds: f64,
    /// The expected tasks over those seconds.
    pub tasks_per_s: f64,
    /// Counted by the tasks.
    pub tables_created: u64,
    /// How many more tables the cluster had at the end than at the start.
    pub tables_live: u64,
    /// From the verdict until the tables were seen to be freed.
    pub seconds_to_free: f64,
    /// The most bytes of live tables that a sample saw, each table counted once.
    pub peak_table_bytes: u64,
    /// The most memory that any one machine has had in cached tables since its workers started.
    pub peak_worker_memory_bytes: u64,
    /// Table bytes that workers fetched from each other.
    pub bytes_fetched: u64,
    /// Workers at the start.
    pub workers: u64,
    /// Their slots together.
    pub slots: u64,
    /// What each bank did meanwhile.
    pub banks: Vec<BankLoad>,
    /// Figures that only some workloads or clusters have.
    #[serde(flatten)]
    pub figures: BTreeMap<&'static str, Value>,
}

/// What a bank did during a run, for any job.
#[derive(Clone, Debug, Serialize)]
pub struct BankLoad {
    /// Which bank it is.
    pub bank: String,
    /// Commits applied.
    pub commits: u64,
    /// Tasks accepted from its workers.
    pub tasks_logged: u64,
    /// Shares that tasks and handles gave up there.
    pub shares_returned: u64,
    /// Batches of credit received from other banks.
    pub credit_messages: u64,
    /// Identities fenced.
    pub fenced: u64,
}

impl Report {
    /// Adds a figure.
    pub fn figure(&mut self, name: &'static str, value: impl Into<Value>) {
        self.figures.insert(name, value.into());
    }

    pub(super) fn count_workers(&mut self, status: &ClusterStatus) {
        self.workers = workers(status).count() as u64;
        self.slots = workers(status).map(|worker| u64::from(worker.slots)).sum();
    }

    pub(super) fn problem(&mut self, problem: String) {
        self.correct = false;
        self.problems.push(problem);
    }

    pub(super) fn add_job(&mut self, job: &JobStatus, expected: &Answer, seconds: f64) {
        let answer = Answer::of(job);
        self.tasks += answer.tasks;
        self.tasks_expected += expected.tasks;
        self.tasks_logged += job.tally.logged;
        self.tasks_moved += job.tally.moved;
        self.tasks_requeued += job.tally.requeued;
        self.max_depth = self.max_depth.max(answer.max_depth);
        self.tables_created += answer.tables_created;
        self.seconds += seconds;
        self.tasks_per_s = self.tasks_expected as f64 / self.seconds;
    }
}
