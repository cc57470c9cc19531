//! What goes into a bank's log. An entry is a run of commands.

use allback_catalog::Change;
use allback_protocol::credential::Role;
use allback_protocol::kind::TaskTypes;
use allback_protocol::limits::{
    MAX_CLEANUP_BYTES, MAX_CLIENTS_REFERENCES, MAX_JOB_RESULTS_BYTES, MAX_JOBS_BYTES,
    MAX_LEMMA_BYTES, MAX_SEEN_KEYS, MAX_SHARED_BYTES, MAX_TASKS_REFERENCES,
};
use allback_protocol::membership::Membership;
use allback_protocol::message::{BankInfo, Lane, PerLane, Prefix, Profile};
use allback_protocol::opening::Opening;
use allback_protocol::size::{Class, Sizes};
use allback_protocol::summary::Pass;
use allback_protocol::{BankId, ClusterId, JobId, WorkerId};
use serde::{Deserialize, Serialize};

/// Another bank has a worker with so many free slots. It gets the next wide task that cannot start here at once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Vacancy {
    pub bank: BankId,
    pub slots: u32,
}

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

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command<'a> {
    /// The leader's wall clock, as if nobody had set that since its process began.
    Clock {
        unix_ms: u64,
    },
    /// The leader's [checksum](crate::bank::checksum) after so many entries. It comes first in an entry.
    Checksum {
        position: u64,
        checksum: u32,
    },
    /// The first command that counts.
    Found {
        nonce: u64,
        rules: Rules,
    },
    /// The lineage of the log. If it has changed, the bank has been restored from a backup.
    Lineage {
        lineage: u64,
        random: u64,
    },
    /// A reader's request, which the leader has found to be allowed and to need no identity.
    Request(allback_protocol::commit::Request),
    /// Sends shelves to where they belong, and tells the first bank of new names.
    TendNames,
    /// The first bank has admitted this one, which is new or restored.
    Enroll(ClusterId),
    /// The bank has had to trust its disks, and notes what each worker can have been sent so far.
    Doubt,
    /// A worker is back, and has had so many deliveries.
    Returning {
        worker: WorkerId,
        deliveries: u64,
    },
    /// Every other bank has vouched for the history that this one took from its disks.
    Vouched {
        roll_call: u64,
    },
    /// News for the directory.
    Learn(BankInfo),
    /// The first bank's decisions about removals.
    Membership(Membership),
    /// Whether `bank` can be reached, and whether keyed tasks should go there: it has workers too.
    Route {
        bank: BankId,
        reachable: bool,
        open: bool,
    },
    /// Whether `bank` has fallen silent in the midst of much work.
    Lag {
        bank: BankId,
        lags: bool,
    },
    /// These banks, in order, have long been out of reach.
    Away(Vec<BankId>),
    /// The task types that the workers of `bank` know.
    Types {
        bank: BankId,
        types: TaskTypes,
    },
    Join(Profile),
    Commit {
        worker: WorkerId,
        /// That of the link on which it came. The leader does not decode a worker's, so this is checked later.
        role: Role,
        seq: u64,
        #[serde(with = "serde_bytes")]
        commit: &'a [u8],
    },
    /// Whether the worker has fallen silent. It is given no more tasks meanwhile, but keeps those it has.
    Attend {
        worker: WorkerId,
        is_absent: bool,
    },
    /// The worker missed its lease.
    Fence(WorkerId),
    /// A worker of another bank has a copy of this one's data folder.
    FenceDuplicate(WorkerId),
    /// The worker sent a commit of so many bytes, which is too large for the log.
    Oversized {
        worker: WorkerId,
        bytes: usize,
    },
    /// Another bank's batch.
    Batch {
        from: BankId,
        lane: Lane,
        /// The prefix that it ends.
        prefix: Prefix,
        #[serde(with = "serde_bytes")]
        items: &'a [u8],
    },
    /// Another bank has replicated so many of ours.
    Trim {
        to: BankId,
        batches: PerLane<u64>,
    },
    /// At the end of this entry, what waits in the lane becomes batches.
    Seal(Lane),
    Vacancy(Vacancy),
    /// Another bank is short of work, and is to have this many tasks as they become spare.
    Owe {
        to: BankId,
        tasks: u32,
    },
    /// How much may wait in memory before the worst tasks go to disk, if they ever do.
    SpillAbove(Option<usize>),
    /// The tasks here are over a limit, and this job has the most.
    Overflow {
        job: JobId,
        #[serde(borrow)]
        shortage: Shortage<'a>,
    },
    /// Some jobs of this `home` now have so many tasks here.
    Unfinished {
        home: BankId,
        changes: Vec<(JobId, u64)>,
    },
    /// This job is to end with its client, which has been away for so long.
    ClientGone {
        job: JobId,
        seconds: u64,
    },
    /// From now on, an entry looks up the keys of at most so many goals.
    LimitLookups(u32),
    Heavy(crate::bank::heavy_jobs::Finding),
    /// Runs of just these jobs are to keep their children until they end.
    Crowded(Vec<JobId>),
    /// A worker is to have tasks from the ready queue.
    Pass(Pass),
    /// A worker has idle slots for tasks that wait in the queues.
    Fill(Opening),
    /// Another bank is to have so many `bytes` of the waiting tasks of each of these types and jobs.
    SendStrays {
        to: BankId,
        wanted: Vec<(Class, JobId)>,
        bytes: u32,
    },
    Catalog(Change),
    /// A caller has proved that the bank forgot something.
    Halt(String),
    /// A client sent a commit that cannot be applied, and that was kept out of the log.
    Refuse {
        worker: WorkerId,
        reason: String,
    },
    /// At the first bank: this retiring bank reaches every other, and there is room for what it has.
    HandOver(BankId),
    /// At a retiring bank: another is out of reach, and would hold up the hand-over.
    CallOff,
    /// How large the workers of `bank` are.
    Sizes {
        bank: BankId,
        sizes: Sizes,
    },
    /// The next [`Command::Clock`] is the first of a new leader.
    NewClock,
    /// The leader's wall clock has been set, and is so far ahead of its [`Command::Clock`].
    ClockSet {
        ahead_ms: i64,
    },
    /// No worker has had the memory for these tasks for a while.
    FailOutgrown {
        /// Which tasks.
        class: Class,
        /// Whether it has been so long that no job need expect one any more.
        is_overdue: bool,
    },
    /// A replica is short of room, and the cuts of jobs that are being suspended take some.
    DropCuts,
    /// Whether new jobs are refused from now on, for want of room on the disks.
    RefuseJobs(bool),
    /// How much the frontier may take in memory, if it can go to disk.
    FrontierLimit(Option<usize>),
    /// Whether the bank has been down, and no other has let it in since.
    MayBeWrittenOff(bool),
    /// How much of the bank's lease as a home has run out.
    LeaseSpent {
        ms: u64,
    },
    /// This lost bank has had no word from here for so long that it has noticed, if it still runs.
    Parted(BankId),
}

/// What a bank has no more of.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Shortage<'a> {
    /// The job's home was written off, so nobody else could end it.
    Home,
    Memory {
        limit_mb: u32,
    },
    Disk {
        limit_mb: u32,
    },
    /// The disk of the replica at this address is nearly full.
    Room {
        replica: &'a str,
    },
}
