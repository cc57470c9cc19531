//! What a cluster tells of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

pub use crate::activity::{Activity, Line, LongRun, Machine};
use crate::bound::Score;
use crate::count::Count;
pub use crate::explain::{AccountKind, Explanation, Holder, HolderKind, Holding, Suspect};
pub use crate::kind::Unmatched;
use crate::link::Address;
pub use crate::membership::Removal;
pub use crate::settings::JobSettings;
pub use crate::standing::{Bar, Flaw};
use crate::tables::{DiskId, Usage};
pub use crate::task::Tally;
pub use crate::wait::{Need, Wait};
use crate::{BankId, JobId, TableId, WorkerId};

/// How a job ended. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every task ran to completion.
    Done,
    /// A client cancelled it.
    Cancelled,
    /// One of its tasks kept erring, or it went over a limit.
    Failed {
        /// Names the task and its error, or the limit.
        reason: String,
    },
    /// It is unfinished, and goes on wherever it is resumed.
    Suspended {
        /// Where all of it was copied to.
        place: String,
    },
}

impl Verdict {
    /// `done`, `cancelled`, `failed` or `suspended`.
    pub fn word(&self) -> &'static str {
        match self {
            Verdict::Done => "done",
            Verdict::Cancelled => "cancelled",
            Verdict::Failed { .. } => "failed",
            Verdict::Suspended { .. } => "suspended",
        }
    }

    /// Why it failed, if it did.
    pub fn reason(&self) -> Option<&str> {
        match self {
            Verdict::Failed { reason } => Some(reason),
            Verdict::Done | Verdict::Cancelled | Verdict::Suspended { .. } => None,
        }
    }
}

/// A job as its home sees it. Until there is a verdict, the counts lag a little behind the work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStatus {
    /// Its account.
    pub id: JobId,
    /// The name that it was submitted under.
    pub name: String,
    /// Its owner, weight and deadline.
    pub settings: JobSettings,
    /// How it ended, once it has.
    pub verdict: Option<Verdict>,
    /// When it was submitted, by the clock of its home's leader.
    pub submitted_unix_ms: u64,
    /// How long it has been running, or how long it took until its verdict.
    pub elapsed_ms: u64,
    /// What it has cost: the time of each run, times its slots, whether or not the run counted.
    ///
    /// Runs that were cancelled add to it until they return, which may be after the verdict.
    pub slot_seconds: f64,
    /// How many of its tasks run or wait, as of about a second ago. It is 0 only once there is a verdict.
    pub unfinished: u64,
    /// The runtime's counts.
    pub tally: Tally,
    /// The tasks' own counts.
    pub counters: BTreeMap<String, u64>,
    /// The best value that its tasks have offered under each name.
    pub bounds: BTreeMap<String, Score>,
    /// How many results can be read.
    pub results: u64,
    /// What has come of its shared goals.
    pub shared: SharedTally,
    /// Its tasks that were given up, if it parks those.
    pub parked: Parked,
    /// How often it has gone back to a backup. Each time it gets a new `id`, and its counts are those of the backup.
    pub rewinds: u64,
    /// Present once a client has begun to back it up. Its `results` are then 0 until its verdict.
    pub protection: Option<Protection>,
}

/// How a job stands with its backups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Protection {
    /// Drawn at random as its protection began. It goes back only to backups that have the same.
    pub era: u64,
    /// How many new programs it has been given while it was protected.
    #[serde(default)]
    pub programs: u64,
    /// Whether there is one that it can go back to.
    pub has_backup: bool,
    /// Whether it has lost something to a write-off, so that it runs no task until it has gone back.
    pub is_stranded: bool,
    /// Whether its tasks have all finished, and its verdict waits for a client to find the tables of its results.
    pub is_unconfirmed: bool,
    /// Why the last backup or rewind failed, unless one has succeeded since.
    pub trouble: Option<String>,
}

/// A job's tasks that wait for somebody to have them tried again. It cannot be done meanwhile.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Parked {
    /// How many they are.
    pub tasks: u64,
    /// Up to 100 of them, each with its last error. A list of all jobs leaves these out.
    pub reasons: Vec<String>,
}

/// What the runtime counts of a job's shared goals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedTally {
    /// Waits for a goal that was new.
    pub goals: u64,
    /// Waits for one that had been asked for before, and so needed no run of their own.
    pub hits: u64,
    /// Goals that have finished.
    pub finished: u64,
    /// Goals that were handed out to run and then dropped unfinished, since the search or the job had ended.
    pub dropped: u64,
}

impl SharedTally {
    /// Adds `other` to this.
    pub fn merge(&mut self, other: SharedTally) {
        self.goals = self.goals.saturating_add(other.goals);
        self.hits = self.hits.saturating_add(other.hits);
        self.finished = self.finished.saturating_add(other.finished);
        self.dropped = self.dropped.saturating_add(other.dropped);
    }
}

/// Every bank of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The banks that answered.
    pub banks: Vec<BankStatus>,
    /// The banks that did not answer in time.
    pub unreachable: Vec<BankId>,
    /// All that waits for an operator, at banks with a leader and without.
    pub waits: Vec<Wait>,
}

impl ClusterStatus {
    /// The [lost disks](BankStatus::disks_lost) of all banks that answered.
    pub fn disks_lost(&self) -> BTreeSet<DiskId> {
        self.banks.iter().flat_map(|bank| &bank.disks_lost).copied().collect()
    }

    /// Each worker that is kept from a type of task, once for every such type.
    pub fn barred(&self) -> impl Iterator<Item = (&WorkerStatus, &Bar)> {
        let workers = self.banks.iter().flat_map(|bank| &bank.workers);
        workers.flat_map(|worker| worker.barred.iter().map(move |bar| (worker, bar)))
    }

    /// The first of those in words, and how many more there are.
    pub fn barred_lines(&self) -> Vec<String> {
        const SHOWN: usize = 20;
        let line = |(WorkerStatus { id, host, pid, .. }, bar): (&WorkerStatus, &Bar)| {
            let Bar { task_type, job, flaw, reason } = bar;
            let (flaw, job) =
                (flaw.word(), job.map_or(String::new(), |it| format!(" of job {it}")));
            format!(
                "Worker {id} (process {pid} on {host}) is {flaw}, and is kept from \
                 `{task_type}`{job}: {reason}"
            )
        };
        let more = self.barred().skip(SHOWN).count();
        let more = (more > 0).then(|| format!("`allback status --json` lists {more} more."));
        self.barred().take(SHOWN).map(line).chain(more).collect()
    }
}

/// A bank as its leader sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BankStatus {
    /// Which bank it is.
    pub id: BankId,
    /// The replica that answered.
    pub leader: Option<Address>,
    /// All of its replicas.
    pub replicas: Vec<ReplicaStatus>,
    /// How many log entries it has applied.
    pub position: u64,
    /// Whether it exchanges tasks and credit with the other banks. After a start, each must first vouch for it.
    pub trades: bool,
    /// Its live workers, without clients.
    pub workers: Vec<WorkerStatus>,
    /// How their machines are, by name, as far as they have reported lately.
    pub machines: BTreeMap<String, Machine>,
    /// Tasks that wait for a worker.
    pub tasks_surplus: u64,
    /// Those that lack a slot, here or on its workers, by the name of their type, which is empty if the bank does not know it.
    /// Among the types that all of its workers run, a large number is divided by a sample.
    pub tasks_waiting: BTreeMap<String, u64>,
    /// Children that it has been told of, and that wait for their parent to finish or flush.
    pub tasks_staged: u64,
    /// Logged tasks that its workers hold.
    pub tasks_held: u64,
    /// What all of these, and its open scopes, count against its limit.
    pub frontier_bytes: u64,
    /// Beyond this, the job that has the most of them fails.
    pub frontier_limit_bytes: u64,
    /// How many of the tasks that wait for a worker are on disk, and so do not count toward that.
    pub tasks_on_disk: u64,
    /// What those count against their own limit.
    pub frontier_disk_bytes: u64,
    /// Beyond this, the job that has the most of them fails.
    pub frontier_disk_limit_bytes: u64,
    /// Open tables whose home it is.
    pub tables_live: u64,
    /// The size of those tables, each counted once.
    pub table_bytes: u64,
    /// Those of them that had too few copies on live workers, a few seconds ago.
    pub tables_short: u64,
    /// Those of them that had none.
    pub tables_lost: u64,
    /// The disks that those were on, which have no live worker and are not written off.
    pub disks_lost: Vec<DiskId>,
    /// Runs that have ended, and whose descendants do not count yet because some table is still being saved.
    #[serde(default)]
    pub escrows_open: u64,
    /// The names of its first 1,000 pins, in order.
    pub pins: Vec<String>,
    /// How many pins it has.
    pub pin_count: u64,
    /// What it has done since it was created.
    pub totals: Totals,
    /// The longest that its leader kept everyone waiting in the last minute or two.
    pub longest_stall: Stall,
    /// Its latest few fences of workers, oldest first.
    pub fences: Vec<Fence>,
}

/// A stretch in which a leader did one thing, and served nobody.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stall {
    /// How long it lasted.
    pub ms: u32,
    /// How long the leader computed. If that is far less, its machine is short of cores or memory.
    pub cpu_ms: u32,
}

/// An identity that a bank fenced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    /// When, by the clock of the bank's leader.
    pub unix_ms: u64,
    /// Which identity.
    pub worker: WorkerId,
    /// The machine that it ran on.
    pub host: String,
    /// Why.
    pub reason: String,
    /// How many of its tasks were requeued.
    pub tasks: u64,
}

/// One replica of a bank.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Where it listens.
    pub address: Address,
    /// The machine that it runs on, or last ran on. It is empty for a seat that has never answered.
    pub host: String,
    /// Its failure domain.
    pub domain: String,
    /// Whether it votes. If not, it is catching up or spare.
    pub voter: bool,
    /// Whether it is the leader.
    pub leads: bool,
    /// Whether the leader hears from it, it keeps up, and it has found its files sound.
    pub healthy: bool,
    /// Whether it is not healthy only because it still checks its files, as it does after each start.
    pub is_checking: bool,
    /// Whether its disk has little more room than its log and snapshots need.
    pub is_short_of_room: bool,
    /// Whether so little is left that the state must not grow any more.
    pub is_out_of_room: bool,
    /// About how much more its disk can take before it is short of room, if it has said.
    pub spare_disk_bytes: Option<u64>,
    /// How far it has come with leaving, if it has been given notice.
    pub leaving: Option<Leaving>,
}

impl ReplicaStatus {
    /// Whether it does its part, though it may yet find a file damaged.
    pub fn keeps_up(&self) -> bool {
        self.healthy || self.is_checking
    }
}

/// How far a replica that has been given notice has come with handing over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Leaving {
    /// No spare answers that may take its seat.
    NoSpare,
    /// It hears of no leader, and only a leader can give a seat away.
    NoLeader,
    /// Another replica is taking its lead or its seat.
    HandingOver,
    /// Its bank needs neither its vote nor its disk any more.
    Released,
}

/// One live worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Its identity.
    pub id: WorkerId,
    /// The machine that it runs on.
    pub host: String,
    /// Its process there.
    pub pid: u32,
    /// How many tasks it may run at once.
    pub slots: u32,
    /// How many task types it knows. With none, it only keeps tables.
    pub task_types: u32,
    /// The logged tasks that it holds.
    pub tasks: u64,
    /// Its runs that were cancelled or went over their limits, and do not return. Each takes a slot.
    pub stuck: u32,
    /// The tables to which it keeps a handle.
    pub handles: u64,
    /// The table bytes that it holds.
    pub usage: Usage,
    /// The types of task that it is kept from.
    pub barred: Vec<Bar>,
}

/// What a bank has done since it was created.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Tasks accepted from its workers.
    pub tasks_logged: u64,
    /// Commits applied.
    pub commits: u64,
    /// Tables opened here.
    pub tables_created: u64,
    /// Tables closed here.
    pub tables_freed: u64,
    /// Workers fenced. Clients are not counted.
    pub fenced: u64,
    /// Shares that finished tasks and dropped handles gave up here.
    pub shares_returned: u64,
    /// Batches of credit received from other banks.
    pub credit_messages: u64,
    /// Loans that its workers gave up on. Each costs its line up to a second, and the work done on it.
    pub loans_taken_back: TakeBacks,
    /// Runs that ended before their large tables were saved, and whose children went on in an escrow.
    #[serde(default)]
    pub escrows_opened: u64,
    /// Those of them whose tables were saved while their descendants ran.
    #[serde(default)]
    pub escrows_firm: u64,
    /// Those of them whose descendants all finished first.
    #[serde(default)]
    pub escrows_paid: u64,
    /// Those of them that had to run again, with all their descendants.
    #[serde(default)]
    pub escrows_void: u64,
}

/// How many loans were taken back, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeBacks {
    /// The borrower was fenced, was draining, or was not heard by its bank, when its return was late or its claim came.
    /// Or it had given up on its claim.
    pub gone: u64,
    /// Nothing came from the borrower for a second. Datagrams are lost, or one of the two reads none.
    pub silent: u64,
    /// The borrower answered, but was still waiting for a bank to give it a share of a table.
    pub unready: u64,
    /// The return came after its epoch was cleared, so nothing kept its new tables any more.
    pub expired: u64,
}

impl std::ops::AddAssign for TakeBacks {
    fn add_assign(&mut self, more: TakeBacks) {
        self.gone = self.gone.saturating_add(more.gone);
        self.silent = self.silent.saturating_add(more.silent);
        self.unready = self.unready.saturating_add(more.unready);
        self.expired = self.expired.saturating_add(more.expired);
    }
}

/// Something that happened at a bank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Where it happened.
    pub bank: BankId,
    /// Its number there, without gaps. A bank remembers only its latest events.
    pub seq: u64,
    /// When, by the clock of the bank's leader. Nothing depends on it.
    pub unix_ms: u64,
    /// What happened.
    pub kind: EventKind,
}

/// What happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A worker or client got an identity.
    Joined {
        /// The new identity.
        worker: WorkerId,
        /// The machine that it runs on.
        host: String,
        /// Its process there.
        pid: u32,
    },
    /// It gave its identity up.
    Left {
        /// The identity.
        worker: WorkerId,
    },
    /// Its identity was taken from it.
    Fenced {
        /// The identity.
        worker: WorkerId,
        /// Why.
        reason: String,
    },
    /// The tasks of a fenced identity were requeued, and its handles' shares taken back.
    Reclaimed {
        /// The identity.
        worker: WorkerId,
        /// How many tasks it held.
        tasks: u64,
        /// How many tables it kept a handle to.
        handles: u64,
        /// The likeliest of those tasks to have crashed it, if any has met several fences.
        suspect: Option<Suspect>,
    },
    /// A table's credit is all back, and its copies are being deleted.
    TableFreed {
        /// The table.
        table: TableId,
    },
    /// A table's clean-up task erred too often or was lost with a bank, and will not run again.
    CleanupFailed {
        /// Its last error.
        error: String,
    },
    /// The removal of a bank has reached a new stage.
    Removal {
        /// The bank that goes.
        bank: BankId,
        /// How far it has come.
        stage: Removal,
    },
    /// A job's credit is all back.
    Verdict {
        /// The job.
        job: JobId,
        /// The name that it was submitted under.
        name: String,
        /// How it ended.
        verdict: Verdict,
    },
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.word())?;
        if let Verdict::Suspended { place } = self {
            write!(f, " to {place}")?;
        }
        self.reason().map_or(Ok(()), |reason| write!(f, ": {reason}"))
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.kind {
            EventKind::Joined { worker, host, pid } => {
                write!(f, "joined {worker} (process {pid} on {host})")
            }
            EventKind::Left { worker } => write!(f, "left {worker}"),
            EventKind::Fenced { worker, reason } => write!(f, "fenced {worker}: {reason}"),
            EventKind::Reclaimed { worker, tasks, handles, suspect } => {
                let (tasks, handles) = (Count(*tasks, "task"), Count(*handles, "handle"));
                write!(f, "reclaimed {tasks} and {handles} from {worker}")?;
                suspect.map_or(Ok(()), |suspect| write!(f, "; {suspect}"))
            }
            EventKind::TableFreed { table } => write!(f, "table {table} freed"),
            EventKind::CleanupFailed { error } => write!(f, "clean-up failed: {error}"),
            EventKind::Removal { bank, stage } => write!(f, "bank {bank} {stage}"),
            EventKind::Verdict { name, verdict, .. } => write!(f, "job {name}: {verdict}"),
        }
    }
}
