//! What goes into a bank's log. An entry is a run of commands.

use allback_catalog::Change;
use allback_protocol::credential::Role;
use allback_protocol::host::Hosts;
use allback_protocol::kind::TaskTypes;
use allback_protocol::membership::Membership;
use allback_protocol::message::{BankInfo, Lane, PerLane, Prefix, Profile};
use allback_protocol::opening::Opening;
use allback_protocol::size::{Class, Sizes};
use allback_protocol::summary::Pass;
use allback_protocol::{BankId, ClusterId, JobId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Rules;
use crate::bank::queue::queues::Vacancy;

/// One thing that a leader has put into the log.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "a variant's comment explains its fields")]
pub enum Command<'a> {
    /// The leader's wall clock, as if nobody had set that since its process began.
    Clock { unix_ms: u64 },
    /// The leader's checksum after so many entries. It comes first in an entry.
    Checksum { position: u64, checksum: u32 },
    /// The first command that counts.
    Found { nonce: u64, rules: Rules },
    /// The lineage of the log. If it has changed, the bank has been restored from a backup.
    Lineage { lineage: u64, random: u64 },
    /// A reader's request, which the leader has found to be allowed and to need no identity.
    Request(allback_protocol::commit::Request),
    /// Sends shelves to where they belong, and tells the first bank of new names.
    TendNames,
    /// The first bank has admitted this one, which is new or restored.
    Enroll(ClusterId),
    /// The bank has had to trust its disks, and notes what each worker can have been sent so far.
    Doubt,
    /// A worker is back, and has had so many deliveries.
    Returning { worker: WorkerId, deliveries: u64 },
    /// Every other bank has vouched for the history that this one took from its disks.
    Vouched { roll_call: u64 },
    /// News for the directory.
    Learn(BankInfo),
    /// The first bank's decisions about removals.
    Membership(Membership),
    /// Whether `bank` can be reached, and whether keyed tasks should go there: it has workers too.
    Route { bank: BankId, reachable: bool, open: bool },
    /// Whether `bank` has fallen silent in the midst of much work.
    Lag { bank: BankId, lags: bool },
    /// These banks, in order, have long been out of reach.
    Away(Vec<BankId>),
    /// The task types that the workers of `bank` know.
    Types { bank: BankId, types: TaskTypes },
    /// A worker or client asks for an identity.
    Join(Profile),
    /// A worker's or client's commit, still encoded.
    Commit {
        worker: WorkerId,
        /// That of the link on which it came. The leader does not decode a worker's, so this is checked later.
        role: Role,
        seq: u64,
        #[serde(with = "serde_bytes")]
        commit: &'a [u8],
    },
    /// Whether the worker has fallen silent. It is given no more tasks meanwhile, but keeps those it has.
    Attend { worker: WorkerId, is_absent: bool },
    /// The worker missed its lease.
    Fence(WorkerId),
    /// A worker of another bank has a copy of this one's data folder.
    FenceDuplicate(WorkerId),
    /// The worker sent a commit of so many bytes, which is too large for the log.
    Oversized { worker: WorkerId, bytes: usize },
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
    Trim { to: BankId, batches: PerLane<u64> },
    /// At the end of this entry, what waits in the lane becomes batches.
    Seal(Lane),
    /// Where a wide task could start.
    Vacancy(Vacancy),
    /// Another bank is short of work, and is to have this many tasks as they become spare.
    Owe { to: BankId, tasks: u32 },
    /// How much may wait in memory before the worst tasks go to disk, if they ever do.
    SpillAbove(Option<usize>),
    /// The tasks here are over a limit, and this job has the most.
    Overflow {
        job: JobId,
        #[serde(borrow)]
        shortage: Shortage<'a>,
    },
    /// Some jobs of this `home` now have so many tasks here.
    Unfinished { home: BankId, changes: Vec<(JobId, u64)> },
    /// This job is to end with its client, which has been away for so long.
    ClientGone { job: JobId, seconds: u64 },
    /// From now on, an entry looks up the keys of at most so many goals.
    LimitLookups(u32),
    /// Which jobs the leader has found to be heavy.
    Heavy(crate::bank::heavy_jobs::Finding),
    /// Runs of just these jobs are to keep their children until they end.
    Crowded(Vec<JobId>),
    /// A worker is to have tasks from the ready queue.
    Pass(Pass),
    /// A worker has idle slots for tasks that wait in the queues.
    Fill(Opening),
    /// Another bank is to have so many `bytes` of the waiting tasks of each of these types and jobs.
    SendStrays { to: BankId, wanted: Vec<(Class, JobId)>, bytes: u32 },
    /// A change to the catalog of tables.
    Catalog(Change),
    /// A caller has proved that the bank forgot something.
    Halt(String),
    /// A client sent a commit that cannot be applied, and that was kept out of the log.
    Refuse { worker: WorkerId, reason: String },
    /// At the first bank: this retiring bank reaches every other, and there is room for what it has.
    HandOver(BankId),
    /// At a retiring bank: another is out of reach, and would hold up the hand-over.
    CallOff,
    /// How large the workers of `bank` are.
    Sizes { bank: BankId, sizes: Sizes },
    /// The next [`Command::Clock`] is the first of a new leader.
    NewClock,
    /// The leader's wall clock has been set, and is so far ahead of its [`Command::Clock`].
    ClockSet { ahead_ms: i64 },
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
    LeaseSpent { ms: u64 },
    /// This lost bank has had no word from here for so long that it has noticed, if it still runs.
    Parted(BankId),
    /// Which hosts the workers of `bank` are on.
    Hosts { bank: BankId, hosts: Hosts },
}

/// What a bank has no more of.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "a variant's comment explains its fields")]
pub enum Shortage<'a> {
    /// The job's home was written off, so nobody else could end it.
    Home,
    /// Memory for unfinished tasks.
    Memory { limit_mb: u32 },
    /// Disk space for unfinished tasks.
    Disk { limit_mb: u32 },
    /// The disk of the replica at this address is nearly full.
    Room { replica: &'a str },
}
