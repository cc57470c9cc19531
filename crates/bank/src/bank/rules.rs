//! The limits that are fixed when a bank is founded.

use allback_protocol::limits::{
    MAX_CLEANUP_BYTES, MAX_CLIENTS_REFERENCES, MAX_JOB_RESULTS_BYTES, MAX_JOBS_BYTES,
    MAX_LEMMA_BYTES, MAX_SEEN_KEYS, MAX_SHARED_BYTES, MAX_TASKS_REFERENCES,
};
use serde::{Deserialize, Serialize};

/// What all replicas of a bank must agree on. It is fixed when the bank is created.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rules {
    /// The credit of a new account or note.
    pub note_units: u32,
    /// No task is given up after fewer errors or crashes than this.
    pub max_attempts: u32,
    /// The limit on one job's results. Only tests lower it, to reach it cheaply.
    pub job_results_bytes: usize,
    /// The same for all jobs together.
    pub jobs_bytes: usize,
    /// The same for their shared goals.
    pub shared_bytes: usize,
    /// The same for those that have finished.
    pub lemma_bytes: usize,
    /// The same for the seen keys of goals.
    pub seen_keys: u64,
    /// The same for the references that clients keep.
    pub clients_references: usize,
    /// The same for those inside the tables that tasks have put.
    pub tasks_references: usize,
    /// The same for the clean-up tasks that wait.
    pub cleanup_bytes: usize,
    /// How many seen keys or lemmas are kept in memory before they are moved to a blob.
    pub run_keys: u32,
    /// About how many tasks one entry drops, or results it sends home, of those left by earlier ones.
    pub work_per_entry: u32,
    /// How much work may be on its way to another bank. The rest waits, and jobs take turns.
    pub window_bytes: usize,
}

impl Default for Rules {
    fn default() -> Self {
        Rules {
            note_units: u32::MAX,
            max_attempts: 3,
            job_results_bytes: MAX_JOB_RESULTS_BYTES,
            jobs_bytes: MAX_JOBS_BYTES,
            shared_bytes: MAX_SHARED_BYTES,
            lemma_bytes: MAX_LEMMA_BYTES,
            seen_keys: MAX_SEEN_KEYS,
            clients_references: MAX_CLIENTS_REFERENCES,
            tasks_references: MAX_TASKS_REFERENCES,
            cleanup_bytes: MAX_CLEANUP_BYTES,
            run_keys: 200_000,
            work_per_entry: 32_000,
            window_bytes: 4 << 20,
        }
    }
}
