//! Every limit on what a task or client can make, and on the messages that carry it.
//!
//! Each is enforced where the thing is made or added up: the call gets an error, or the job fails
//! and names the limit. What was accepted is split by its sender to fit the messages, so a receiver
//! never has to refuse it. `docs/limits.md` says the same to users, and a test keeps the two alike.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The largest encoded task or result. Anything larger belongs in a table.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// The most arrays and maps that a result may have one in the other. Its readers recurse.
pub const MAX_RESULT_LEVELS: usize = 256;
/// The largest table. The hashes of its chunks travel in one frame.
pub const MAX_TABLE_BYTES: u64 = 128 << 30;
/// The longest name of a job, pin, counter, bound or task type.
pub const MAX_NAME_BYTES: usize = 256;
/// A task's error is [shortened](shorten) to this length.
pub const MAX_ERROR_BYTES: usize = 4 << 10;
/// The most that one run may spawn between two flushes. Its worker holds all of that in memory.
pub const MAX_CHILDREN_BYTES: usize = 1 << 30;
/// The most names that one task may flush, in all of its runs. Its bank remembers each.
pub const MAX_FLUSHES: usize = 100_000;
/// The most scopes that one task may be filling at once, each inside the last.
pub const MAX_OPEN_SCOPES: usize = 100;
/// The most counters that one job may have.
pub const MAX_COUNTERS: usize = 1024;
/// The most bounds that one job may have. Every worker is told all of them.
pub const MAX_BOUNDS: usize = 64;
/// The most that the results of one scope may add up to. Anything larger belongs in a table.
pub const MAX_RESULTS_BYTES: usize = 4 << 20;
/// The most that the results of one job may add up to, each counted by [`result_bytes`].
pub const MAX_JOB_RESULTS_BYTES: usize = 256 << 20;
/// When the jobs that are not deleted take up more than this, new ones are refused.
pub const MAX_JOBS_BYTES: usize = 2 << 30;
/// Even then a running job may have this much in results and counters. So a modest job is never
/// failed for what others have left behind.
pub const JOB_ALLOWANCE_BYTES: usize = 64 << 10;
/// The most jobs that may be without a verdict at once.
pub const MAX_RUNNING_JOBS: usize = 10_000;
/// The most pins that a cluster keeps.
pub const MAX_PINS: usize = 100_000;
/// A worker or client that keeps references to so many tables can ask for no more.
pub const MAX_KEPT_TABLES: usize = 1_000_000;
/// Once all clients keep so many references at one bank, in their hands or inside tables, they get no more.
pub const MAX_CLIENTS_REFERENCES: usize = 16_000_000;
/// While a bank refuses jobs for lack of room, clients that keep so many get no new table. A repeated `submit`
/// puts its program before it finds its job, so a few must fit.
pub const MAX_CLIENTS_REFERENCES_WITHOUT_ROOM: usize = 10_000;
/// The tables that tasks have put may always contain so many references at one bank, and never twice as many.
pub const MAX_TASKS_REFERENCES: usize = 16_000_000;
/// About the memory that each of those takes, with its table. So much of a clean-up task counts as one.
pub const REFERENCE_BYTES: usize = 256;
/// While more than this of clean-up tasks wait at a bank for a worker, it takes no new objects.
pub const MAX_CLEANUP_BYTES: usize = 2 << 30;
/// The most goals that one bank may have accepted for the jobs that have no verdict. Each takes about
/// 18 bytes of every replica's disk.
pub const MAX_SEEN_KEYS: u64 = 4_000_000_000;
/// The most reserved ids that one request opens.
pub const MAX_RESERVED_IDS: u32 = 256;

/// How many MiB the unfinished tasks at one bank may count for, unless its replicas are told otherwise.
pub const DEFAULT_FRONTIER_MB: u32 = 2048;
/// The same for those that wait on its disk.
pub const DEFAULT_FRONTIER_DISK_MB: u32 = 32 << 10;
/// A bank takes no new job that would leave less than this free on the disks of its replicas.
pub const LEAST_FREE_BYTES: usize = 64 << 20;
/// What a file of waiting tasks counts at least. Each is mapped, and Linux allows 65,530 mappings.
pub const MIN_BLOB_BYTES: usize = 1 << 20;
/// What a task counts toward that, besides its payload.
pub const FRONTIER_TASK_BYTES: usize = 64;
/// What each of its table references counts, and its being in a scope.
pub const FRONTIER_SHARE_BYTES: usize = 24;
/// What an open scope counts, and each mix of priority, depth and scope that waits at the bank.
pub const FRONTIER_LEVEL_BYTES: usize = 512;

/// The most that the unfinished shared goals of one bank's running jobs may count for, with their tasks and results.
pub const MAX_SHARED_BYTES: usize = 2 << 30;
/// What a shared goal counts toward that.
pub const SHARED_GOAL_BYTES: usize = 160;
/// What it counts besides, and so does each scope that waits.
pub const SHARED_NODE_BYTES: usize = 448;
/// What a wait counts until it is answered.
pub const SHARED_WAIT_BYTES: usize = 112;
/// What a result counts, besides what it does in a scope.
pub const SHARED_RESULT_BYTES: usize = 64;
/// What each table counts that the results of a job's finished goals refer to.
pub const LEMMA_TABLE_BYTES: usize = 64;
/// The most that the finished shared goals of one bank's jobs may take on each of its disks.
pub const MAX_LEMMA_BYTES: usize = 128 << 30;

/// The largest frame that a link carries. It holds a log entry with a commit or batch of any size.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// The largest commit. A worker splits what it has to say, so that its commits stay well below this.
pub const MAX_COMMIT_BYTES: usize = 14 << 20;
/// The largest batch between two banks. Only a single task can bring one near half of this.
pub const MAX_BATCH_BYTES: usize = 14 << 20;
/// A receipt, or a page of jobs or results, takes no more once it is this large.
pub const PAGE_BYTES: usize = 1 << 20;
/// The most jobs, events or pins that one answer lists.
pub const PAGE_ITEMS: usize = 1000;
/// The most tables, or cancelled jobs and scopes, that one message lists.
pub const MAX_LISTED: usize = 8192;
/// The most tables, disks or banks that a bank takes in one list of a message. No sender comes near it.
pub const MAX_TAKEN: usize = 8 * MAX_LISTED;
/// How many tasks may wait on a worker at a commit, unless it is hungrier.
pub const MAX_WAITING: usize = 16 << 10;
/// How many pairs of a type and a job one bank offers another at a time.
pub const MAX_STRAYS: usize = 256;
/// The most disks that one save lists, which is more than `--copies` can ask for.
pub const MAX_SAVED_DISKS: usize = 512;
/// The most requests in one commit.
pub const MAX_REQUESTS: usize = 1024;
/// The most references in all of those. A worker adds no request once they list a tenth of this.
pub const MAX_REQUESTED_REFERENCES: usize = 512 << 10;
/// The largest hello, which lists all of a worker's task types.
pub const MAX_HELLO_BYTES: usize = 1 << 20;
/// The longest host name, address or failure domain of a worker.
pub const MAX_LABEL_BYTES: usize = 512;
/// The largest frame that a bank reads from a watcher, and from a client before its hello.
pub const MAX_QUESTION_BYTES: usize = 64 << 10;
/// The largest frame of a client or an operator that is no commit. It can take fifty times as much when decoded.
pub const MAX_CALLER_MESSAGE_BYTES: usize = 2 << 20;
/// The most that the links of one watcher's, client's or operator's credential may take at a replica.
pub const MAX_CALLER_BYTES: usize = 512 << 20;
/// What a link counts toward that, besides the frames that it holds.
pub const LINK_BYTES: usize = 64 << 10;

/// A limit that a call or a job has gone over. It displays as the end of a sentence about that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// See [`MAX_CHILDREN_BYTES`].
    Children,
    /// See [`MAX_FLUSHES`].
    Flushes,
    /// See [`MAX_OPEN_SCOPES`].
    OpenScopes,
    /// See [`MAX_COUNTERS`].
    Counters,
    /// See [`MAX_RESULTS_BYTES`].
    ScopeResults,
    /// See [`MAX_JOB_RESULTS_BYTES`].
    JobResults,
    /// See [`MAX_SHARED_BYTES`].
    SharedGoals,
    /// See [`MAX_LEMMA_BYTES`].
    Lemmas,
    /// See [`MAX_JOBS_BYTES`].
    AllJobs,
    /// See [`MAX_RUNNING_JOBS`].
    RunningJobs,
    /// See [`MAX_PINS`].
    Pins,
    /// See [`MAX_KEPT_TABLES`].
    KeptTables,
    /// See [`MAX_BOUNDS`].
    Bounds,
    /// See [`MAX_SEEN_KEYS`].
    Goals,
    /// See [`MAX_RESULT_LEVELS`].
    ResultLevels,
    /// See [`MAX_CLIENTS_REFERENCES`].
    ClientsReferences,
    /// See [`MAX_CLEANUP_BYTES`].
    Cleanups,
    /// See [`MAX_TASKS_REFERENCES`].
    TasksReferences,
    /// See [`LEAST_FREE_BYTES`].
    Room,
}

impl Limit {
    /// How much is allowed, of what, and what to do instead.
    fn words(self) -> (Amount, &'static str, &'static str) {
        use Amount::{Bytes, Count};
        match self {
            Limit::Children => (
                Bytes(MAX_CHILDREN_BYTES),
                "for the children of one run",
                "flush some, or have children spawn the rest",
            ),
            Limit::Flushes => {
                (Count(MAX_FLUSHES), "flushes of one task", "have a child carry on instead")
            }
            Limit::OpenScopes => (
                Count(MAX_OPEN_SCOPES),
                "scopes that one task fills at once",
                "have their members open the deeper ones",
            ),
            Limit::ResultLevels => (
                Count(MAX_RESULT_LEVELS),
                "levels of nesting in a result",
                "flatten it, or put it in a table",
            ),
            Limit::Counters => (Count(MAX_COUNTERS), "counters in one job", "emit results instead"),
            Limit::Bounds => (Count(MAX_BOUNDS), "bounds in one job", "emit results instead"),
            Limit::ScopeResults => (
                Bytes(MAX_RESULTS_BYTES),
                "for the results of a scope",
                "emit tables, or nest scopes",
            ),
            Limit::JobResults => {
                (Bytes(MAX_JOB_RESULTS_BYTES), "for the results of a job", "emit tables")
            }
            Limit::SharedGoals => (
                Bytes(MAX_SHARED_BYTES),
                "for the unfinished shared goals of one bank's running jobs",
                "share fewer and larger goals, or put their results in tables",
            ),
            Limit::Lemmas => (
                Bytes(MAX_LEMMA_BYTES),
                "for the lemmas of all jobs at one bank",
                "delete jobs that keep theirs, or put large results in tables",
            ),
            Limit::AllJobs => (
                Bytes(MAX_JOBS_BYTES),
                "for all jobs with their results at one bank",
                "delete finished jobs",
            ),
            Limit::RunningJobs => (
                Count(MAX_RUNNING_JOBS),
                "running jobs of one bank",
                "wait for some, or cancel them",
            ),
            Limit::Pins => (
                Count(MAX_PINS),
                "pins at one bank",
                "unpin some, or pin a table that contains many",
            ),
            Limit::KeptTables => (
                Count(MAX_KEPT_TABLES),
                "tables that one worker or client keeps",
                "drop references, or put them inside a table",
            ),
            Limit::ClientsReferences => (
                Count(MAX_CLIENTS_REFERENCES),
                "references that all clients keep at one bank",
                "drop or unpin tables, or have tasks put them. A bank whose disk is nearly full takes far fewer",
            ),
            Limit::TasksReferences => (
                Count(MAX_TASKS_REFERENCES),
                "references inside the tables that tasks have put at one bank",
                "drop such tables, share inner ones instead of repeating their lists, or add banks",
            ),
            Limit::Room => (
                Bytes(LEAST_FREE_BYTES),
                "that must stay free on the disks of a bank's replicas",
                "delete finished jobs, or make room there",
            ),
            Limit::Cleanups => (
                Bytes(MAX_CLEANUP_BYTES),
                "for the clean-up tasks that wait at one bank",
                "start workers that can run them",
            ),
            Limit::Goals => (
                Count(MAX_SEEN_KEYS as usize),
                "unique tasks of running jobs at one bank",
                "add banks before the job starts, or run fewer jobs at once",
            ),
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (amount, what, advice) = self.words();
        write!(f, "over the limit of {amount} {what}: {advice}")
    }
}

enum Amount {
    Bytes(usize),
    Count(usize),
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Amount::Bytes(bytes @ ..0x10_0000) => write!(f, "{} KiB", bytes >> 10),
            Amount::Bytes(bytes @ ..0x4000_0000) => write!(f, "{} MiB", bytes >> 20),
            Amount::Bytes(bytes) => write!(f, "{} GiB", bytes >> 30),
            Amount::Count(count @ ..1000) => write!(f, "{count}"),
            Amount::Count(count) => {
                write!(f, "{},{:03}", Amount::Count(count / 1000), count % 1000)
            }
        }
    }
}

/// What a result counts for toward the limit of its job: about the memory that it takes at a bank.
pub fn result_bytes(payload: &[u8], references: usize) -> usize {
    64 + payload.len() + 32 * references
}

/// Cuts the middle out of an overlong error, and says so. A traceback has its cause at the end.
pub fn shorten(error: &mut String) {
    if error.len() > MAX_ERROR_BYTES {
        let kept = MAX_ERROR_BYTES / 2 - 32;
        let cut = error.floor_char_boundary(kept)..error.ceil_char_boundary(error.len() - kept);
        let gap = format!(" [{} bytes are left out] ", cut.len());
        error.replace_range(cut, &gap);
        error.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_docs_state_each_limit_in_the_words_of_its_error() {
        use Limit::*;
        let page = include_str!("../../../docs/limits.md");
        let of_tasks = [
            Children,
            Flushes,
            OpenScopes,
            ResultLevels,
            Counters,
            Bounds,
            ScopeResults,
            JobResults,
            SharedGoals,
        ];
        for limit in of_tasks.into_iter().chain([
            AllJobs,
            RunningJobs,
            Pins,
            KeptTables,
            ClientsReferences,
            TasksReferences,
            Cleanups,
            Goals,
            Room,
        ]) {
            let (amount, what, _) = limit.words();
            assert!(page.contains(&format!("**{amount}** {what}")), "{limit}");
        }
        for bytes in [MAX_PAYLOAD_BYTES, MAX_ERROR_BYTES, JOB_ALLOWANCE_BYTES] {
            assert!(page.contains(&format!("**{}**", Amount::Bytes(bytes))), "{bytes}");
        }
        assert!(page.contains(&format!("**{MAX_NAME_BYTES} bytes**")));
    }

    #[test]
    fn a_long_error_keeps_its_start_and_its_end() {
        let mut error = format!("start{}end", "é".repeat(1 << 20));
        shorten(&mut error);
        assert!(error.len() <= MAX_ERROR_BYTES && error.contains("bytes are left out"));
        assert!(error.starts_with("start") && error.ends_with("end"));
    }
}
