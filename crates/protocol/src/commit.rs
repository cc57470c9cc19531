//! The commit: how a worker tells its bank what changed.

use serde::{Deserialize, Serialize};

use crate::crash::Crash;
use crate::credential::Role;
use crate::limits::{Limit, MAX_CALLER_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, MAX_REQUESTS};
use crate::loan::{Claim, Cleared};
use crate::mark::RunMarks;
use crate::membership::Order;
use crate::nesting::Extent;
use crate::opening::Backlog;
use crate::settings::JobOptions;
use crate::size::Outgrowth;
use crate::standing::{FailedRun, MAX_SUCCESSES, Successes};
use crate::status::TakeBacks;
use crate::summary::QueueSummary;
use crate::suspension::{self, Progress};
use crate::tables::Likeness;
pub use crate::task::Report;
use crate::task::{Kind, Members, Output, Place, Spawn, TableIds};
use crate::{AccountId, BankId, EscrowId, JobId, TableId, TaskId, codec, resumption};

/// One consistent cut through a worker's work. The bank applies it whole and once.
///
/// It names accounts but carries no credit: the bank holds the worker's shares.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Commit<'a> {
    /// Logged tasks that ended for good. What they staged is released.
    pub finished: Vec<TaskId>,
    /// Tasks whose runs have sent effects ahead, and returned. Finishing does not say that: a task also
    /// finishes when its run is replaced for lack of time.
    pub confirmed: Vec<TaskId>,
    /// New tasks that stay on this worker. They take the next [`TaskId::local`] numbers.
    #[serde(borrow)]
    pub logged: Vec<Spawn<'a>>,
    /// Each of the `finished` that has ended at a checkpoint, with the one of the `logged` that takes its place.
    pub heirs: Vec<(TaskId, TaskId)>,
    /// New tasks for the bank to place.
    #[serde(borrow)]
    pub sent: Vec<Spawn<'a>>,
    /// New tasks that borrowers have already, and are to be passed.
    #[serde(borrow)]
    pub claimed: Vec<(Claim, Spawn<'a>)>,
    /// What the finished tasks counted and emitted.
    pub reports: Vec<Report>,
    /// For how many microseconds of a slot each job has run since the last commit, whether or not those runs count.
    pub slot_us: Vec<(JobId, u64)>,
    /// What unfinished tasks have made, for the bank to set aside.
    #[serde(borrow)]
    pub staged: Vec<Part<'a>>,
    /// Running tasks that have ended a scope of which they had sent a part ahead. They have staged all of it.
    pub scope_ends: Vec<(TaskId, ScopeEnd)>,
    /// Running tasks whose staged children are released now, unless that name was flushed before.
    pub flushed: Vec<(TaskId, Flush, RunMarks)>,
    /// The runs of logged tasks that have failed.
    pub erred: Vec<FailedRun>,
    /// Those of them, and of the suspects of a crash, whose runs have named a task to take their place.
    pub replaceable: Vec<TaskId>,
    /// Sums up the tasks that have finished, logged or not.
    #[serde(deserialize_with = "codec::at_most::<MAX_SUCCESSES, _, _>")]
    pub successes: Vec<Successes>,
    /// Logged tasks for others to run.
    pub given_up: Vec<TaskId>,
    /// Logged tasks that were cancelled, and are to be given up once a commit has room for their tables.
    /// Their jobs and scopes need not wait for that.
    pub disowned: Vec<TaskId>,
    /// Logged tasks to run in these places.
    pub passed: Vec<(TaskId, Place)>,
    /// Why the last runs of some of those were stopped.
    pub hindrances: Vec<Hindrance>,
    /// Those whose last runs were stopped for their memory.
    pub outgrowths: Vec<Outgrowth>,
    /// Tables to which the worker keeps a handle, though none of its tasks carries them.
    pub kept: Vec<TableId>,
    /// Kept tables whose last handle is gone.
    pub dropped: Vec<TableId>,
    /// Tables to which runs that will not count may still refer, on any worker.
    pub held_back: Vec<TableId>,
    /// For the status: the loans that it has given up on since its last commit.
    pub taken_back: TakeBacks,
    /// The last epochs that the worker has cleared.
    pub cleared: Cleared,
    /// How many of its handles are to reserved ids that it has not used yet.
    pub reserved_ids: u32,
    /// Each gets a [`Reply`] in the receipt.
    #[serde(deserialize_with = "codec::at_most::<MAX_REQUESTS, _, _>")]
    pub requests: Vec<Request>,
    /// How much work the worker can use.
    pub demand: WorkerDemand,
    /// How many more tasks run or wait there than the bank has logged for it. Borrowed tasks add to
    /// this, and those that it has lent or holds back are taken off.
    pub extra_load: i32,
    /// Now and then, what waits on the worker.
    pub summary: Option<QueueSummary>,
    /// The tasks there that lack a slot, if that is news.
    pub backlogs: Option<Vec<Backlog>>,
    /// Whether it drains. One that is only busy may have no demand either, and must keep its sticky keys.
    pub is_draining: bool,
    /// Whether this is the identity's last commit.
    pub leaving: bool,
    /// If it is the last because the process is crashing, the evidence.
    pub crash: Option<Crash>,
}

/// People are told of a task that was hindered so often.
pub const OFTEN_HINDERED: u8 = 3;

/// What stopped a run through no fault of its task. That never counts toward failing its job.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hindrance {
    /// The task.
    pub task: TaskId,
    /// The start of the run's error, which names the task.
    pub reason: String,
}

impl Hindrance {
    /// Shortens the reason: a worker may have one for each slot, and a bank for each task.
    pub fn new(task: TaskId, reason: String) -> Hindrance {
        Hindrance { task, reason: first_line(&reason) }
    }
}

/// As much of an error as names the task and says what went wrong, in at most 200 bytes.
pub fn first_line(error: &str) -> String {
    let mut lines = error.lines();
    let mut line = lines.next().unwrap_or_default().to_string();
    // Python begins with its stack, which is indented, and gives the error after that.
    if let Some(task) = line.strip_suffix("Traceback (most recent call last):")
        && let Some(error) = lines.rfind(|it| it.starts_with(|c: char| !c.is_whitespace()))
    {
        line = format!("{task}{error}");
    }
    line[..line.floor_char_boundary(200)].into()
}

/// What a run says of the children that it flushes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flush {
    /// The user's name for them.
    pub name: u64,
    /// The version of a shipped first task, which its kind does not show, or else zero.
    pub version: u32,
    /// Tells them from other children.
    pub digest: ChildrenDigest,
}

/// Two hashes of the values of some children, which are zero for none. If either is equal, so are the children.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildrenDigest {
    /// In this one, each table stands for its id.
    pub by_id: u64,
    /// In this one, those that the run has put itself stand for what they hold.
    pub by_content: u64,
}

impl Flush {
    /// One that has only a name.
    pub fn named(name: u64) -> Flush {
        Flush { name, ..Flush::default() }
    }
}

/// Some of what an unfinished task has made. It counts once the task flushes or finishes.
///
/// This is how a task with ten million children is applied whole without one huge commit.
#[derive(Debug, Serialize, Deserialize)]
pub struct Part<'a> {
    /// The task that made it.
    pub parent: TaskId,
    /// The job or scope that gets its results.
    pub account: AccountId,
    /// Its children.
    #[serde(borrow)]
    pub children: Vec<Spawn<'a>>,
    /// Its results.
    pub outputs: Vec<Output>,
    /// Whether its run sends what it makes ahead. That counts only if the run flushes it or is
    /// [confirmed](Commit::confirmed), and results for the job go on to their home at once.
    pub goes_ahead: bool,
    /// Whether its run has returned.
    pub has_ended: bool,
    /// Whether its run has returned, and cancels its scope if it counts.
    pub cancels: bool,
}

/// What came of a scope whose continuation was sent ahead before the number of its members was known.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScopeEnd {
    /// The last so many staged children are its members, and the one before them is its continuation.
    pub members: Members,
    /// If not, its opener has failed to fill it, and none of them is spawned.
    pub is_filled: bool,
}

/// How much work a worker can use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerDemand {
    /// How many tasks it runs at once.
    pub width: u32,
    /// How many it should hold so as not to run dry between two commits.
    pub want: u32,
}

impl WorkerDemand {
    /// How many tasks may wait on the worker. The rest wait at its bank, where they can go to disk.
    pub fn most_waiting(self) -> usize {
        crate::limits::MAX_WAITING.max(4 * self.want as usize)
    }

    /// So many may wait on it, however large they are.
    pub fn least_waiting(self) -> usize {
        2 * self.width as usize
    }
}

/// Something that a worker or client asks of its bank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Opens a table's account, and keeps a handle to it.
    OpenTable,
    /// The same for a table that holds something until it is freed.
    OpenTableWith(Contents),
    /// Opens the accounts of tables that have yet to be made, and keeps a handle to each.
    ReserveIds {
        /// The bank that is to be their home.
        home: BankId,
        /// How many, up to [`MAX_RESERVED_IDS`](crate::limits::MAX_RESERVED_IDS).
        count: u32,
    },
    /// Tells a reserved id's home what it contains. Only the first such request for it counts.
    Fill {
        /// The reserved id, whose account some share must keep open meanwhile.
        table: TableId,
        /// The tables that it contains, with their extents. All were made before it.
        references: Vec<(TableId, Extent)>,
        /// As in [`Contents::job`].
        job: Option<JobId>,
    },
    /// Keeps a handle to each table that this one contains.
    KeepReferences(TableId),
    /// Keeps a handle to a table that came with a loan. The worker has no share to split, so the
    /// table's home issues one. The loan's cover keeps the table open meanwhile.
    KeepBorrowed(TableId),
    /// Names a type that the worker spawns and cannot run, for the status.
    NameType(Kind, #[serde(deserialize_with = "codec::name")] String),
    /// Starts a job, unless the same was submitted under this name before.
    Submit {
        /// The job's name.
        #[serde(deserialize_with = "codec::name")]
        name: String,
        /// The name of its first task's type.
        #[serde(deserialize_with = "codec::name")]
        type_name: String,
        /// The handler of that task.
        kind: Kind,
        /// The tables that the task refers to.
        tables: TableIds,
        /// That of those tables, with all that they contain. A client that has started again has put them
        /// anew. Without it, only the very same tables make the same job.
        likeness: Option<Likeness>,
        /// The task, encoded.
        payload: Vec<u8>,
        /// Whether its shared goals that finish are kept until it is deleted.
        keeps_lemmas: bool,
        /// Whether a task that is given up is parked, and does not fail the job.
        parks: bool,
        /// Drawn at random for each call, and the same in each of its tries. A try starts no job if an
        /// earlier one has, even if that has been deleted since.
        call: Option<u64>,
        /// For each bank that the call has gone to, its [next job](crate::message::Query::NextJob) before the first try there.
        #[serde(default)]
        earliest: Vec<JobId>,
        /// How many slots the task takes besides the first.
        extra_slots: u16,
        /// For how long its client may be away, if the job is to end with that.
        #[serde(default)]
        patience_ms: Option<u64>,
        /// The task's key, if it is sticky.
        #[serde(default)]
        sticky: Option<crate::task::StickyKey>,
        /// Its owner and settings. A repeat changes none of those.
        #[serde(default)]
        options: Box<JobOptions>,
    },
    /// Ends a job early.
    Cancel(JobId),
    /// Forgets a finished job and its results.
    Delete(JobId),
    /// Keeps a table under a name, in place of any other of that name.
    Pin {
        /// The pin's name.
        #[serde(deserialize_with = "codec::name")]
        name: String,
        /// The table, of which the sender holds a share.
        table: TableId,
        /// For whoever looks the pin up.
        extent: Extent,
    },
    /// Forgets a pin.
    Unpin {
        /// The pin's name.
        #[serde(deserialize_with = "codec::name")]
        name: String,
        /// The name's home when the call began.
        home: BankId,
        /// The position which that bank had then. A later pin stays, so a repeat can do no harm.
        /// With `u64::MAX`, no pin at any bank is later.
        made_by: u64,
    },
    /// Keeps a handle to a pinned table.
    KeepPinned {
        /// The pin's name.
        #[serde(deserialize_with = "codec::name")]
        name: String,
    },
    /// Keeps a handle to a table that one of a job's results refers to.
    KeepOutput {
        /// The job, which must not have been deleted.
        job: JobId,
        /// The table.
        table: TableId,
    },
    /// Starts to remove a bank, writes off table bytes, or revokes a credential.
    Remove(Order),
    /// Has a job's parked tasks run again.
    Retry(JobId),
    /// Gives a job a new program, in place of the one that its tasks carry.
    SetProgram {
        /// The job.
        job: JobId,
        /// The program, of which the sender holds a share.
        table: TableId,
        /// For the workers that ask for it.
        extent: Extent,
        /// Whether it comes from the call that is resuming the job.
        is_of_load: bool,
    },
    /// Keeps a handle to the last such program.
    KeepProgram(JobId),
    /// Takes a request about a job or pin to its home, with a share of each table that it names.
    Forward {
        /// The bank that the client has found to be that home.
        home: BankId,
        /// The position which that bank had then. A later pin stays, so a request that is held up replaces none.
        made_by: u64,
        /// Tells it from the sender's other requests.
        call: u64,
        /// The request, encoded. If requests could nest, a deep one would overflow the stack of its decoder.
        #[serde(with = "serde_bytes")]
        request: Vec<u8>,
    },
    /// Takes a step in [suspending](suspension) a job.
    Suspend(JobId, suspension::Order),
    /// Takes a step in [resuming](resumption) a job.
    Resume(resumption::Order),
    /// Gets [`Refusal::NameTaken`] if a task has flushed other children under this name before a checkpoint.
    CheckFlush {
        /// The task, which is running on the sender.
        task: TaskId,
        /// The name that it is about to flush.
        name: u64,
        /// That of its children.
        digest: ChildrenDigest,
        /// Whether this very run has flushed the name. Then equal children are further ones too, from now on.
        is_second: bool,
    },
    /// Does nothing. Its reply shows that the bank is up.
    Ping,
    /// Changes the settings of a job that runs.
    Update(JobId, Box<JobOptions>),
    /// Gets [`Reply::Ok`] once the bank knows that this [escrow](crate::escrow) can no longer be void, or [`Refusal::Void`].
    AwaitFirm(EscrowId),
    /// A run of this job is about to be told that a table was written off. If the job is protected, it goes back or fails.
    MetLoss(JobId),
}

/// What a table holds besides its bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// The tables that it contains, with their extents.
    pub references: Vec<(TableId, Extent)>,
    /// The task to run when it is freed.
    pub cleanup: Option<Cleanup>,
    /// The job whose task waits for this put, and whose part of the bank's limit it counts toward.
    pub job: Option<JobId>,
}

/// A task that belongs to no job, and runs when a table is freed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cleanup {
    /// Its type.
    pub kind: Kind,
    /// The tables that it refers to.
    pub tables: TableIds,
    /// The user's value, encoded.
    pub payload: Vec<u8>,
}

impl Request {
    /// Whether it takes or gives shares. Any other can also be [a reader's](crate::message::Query::Request).
    pub fn needs_identity(&self) -> bool {
        use Request::{Cancel, Delete, Remove, Retry, Submit, Unpin};
        match self {
            Submit { tables, .. } => !tables.is_empty(),
            Cancel(_) | Retry(_) | Delete(_) | Unpin { .. } | Remove(_) => false,
            Request::Suspend(..) | Request::Update(..) => false,
            // A reader goes straight to the job's home, but may send only small frames.
            Request::Resume(resumption::Order::Add(_, parcel)) => {
                !parcel.tables.is_empty() || parcel.bytes() > MAX_CALLER_MESSAGE_BYTES * 3 / 4
            }
            Request::Resume(_) => false,
            _ => true,
        }
    }

    /// How many tables it has the bank split a share of.
    pub fn references(&self) -> usize {
        match self {
            Request::Submit { tables, .. } => tables.len(),
            Request::Resume(resumption::Order::Add(_, parcel)) => parcel.tables.len(),
            Request::Fill { references, .. } => references.len(),
            Request::OpenTableWith(Contents { references, cleanup, .. }) => {
                references.len() + cleanup.as_ref().map_or(0, |task| task.tables.len())
            }
            _ => 0,
        }
    }

    /// The limit on [`Request::payload_bytes`].
    pub fn most_payload_bytes(&self) -> usize {
        if let Request::Resume(_) = self { resumption::MAX_PAGE_BYTES } else { MAX_PAYLOAD_BYTES }
    }

    /// The size of the task in it, if there is one.
    pub fn payload_bytes(&self) -> usize {
        match self {
            Request::Submit { payload, .. } | Request::Forward { request: payload, .. } => {
                payload.len()
            }
            Request::OpenTableWith(Contents { cleanup: Some(task), .. }) => task.payload.len(),
            Request::Resume(order) => order.bytes(),
            _ => 0,
        }
    }
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// It is done.
    Ok,
    /// The job that was submitted.
    Job(JobId),
    /// The table of which a handle is now kept, and its extent if it is pinned.
    Table(TableId, Extent),
    /// The tables of which handles are now kept, with their extents.
    Tables(Vec<(TableId, Extent)>),
    /// Another bank has the answer. Ask again after [`AskAgain`](crate::message::FromBank::AskAgain).
    Later,
    /// Nothing was changed.
    Refused(Refusal),
    /// How far a suspension has come.
    Suspension(Progress),
    /// How far a job that is resumed has come.
    Resumption(resumption::Progress),
}

/// Why a bank did not do what was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The job was never submitted, or has been deleted.
    #[error("there is no such job")]
    NoSuchJob,
    /// There is no such pin, or the asker holds no share of the table.
    #[error("no such table is pinned or held")]
    NoSuchTable,
    /// The name is in use until its job is deleted.
    #[error("a different job was already submitted under that name")]
    NameTaken,
    /// Only a job with a verdict can be deleted.
    #[error("the job is still running: wait for it or cancel it first")]
    StillRunning,
    /// Retrying helps once some of what is counted has gone.
    #[error("that would be {0}")]
    OverLimit(Limit),
    /// The task or the references in the request are larger than a task may be.
    #[error("the task is too large, or there are too many references")]
    Oversized,
    /// Another bank is to be asked, perhaps this one. A client does so by itself.
    #[error("that is for another bank to answer, perhaps for bank {0}")]
    Elsewhere(BankId),
    /// The job or pin went with its home. Its name is free for another.
    #[error("it was lost with bank {0}, which kept it and was written off")]
    Lost(BankId),
    /// The table's home was written off, and with it the list of what the table contains.
    #[error("the references in table {0} are lost: an operator wrote off its bank")]
    ContentsLost(TableId),
    /// No bank of that number has ever joined.
    #[error("there is no such bank")]
    NoSuchBank,
    /// It admits the other banks, and takes over from every bank that is removed.
    #[error("the first bank cannot be removed: move its replicas, or restore it from a backup")]
    FirstBankStays,
    /// Every bank keeps the list for good, so it has a limit.
    #[error("no more than 100,000 disks, tables and credentials can be written off or revoked")]
    TooMuchWrittenOff,
    /// It takes credentials of another role.
    #[error("credentials of the role {0} do not allow that")]
    NotAllowed(Role),
    /// Only a job that was submitted with a program can be given another.
    #[error("the job has no program to replace: its code is installed on the workers")]
    NotShipped,
    /// The job has gone on or ended, and its [cut](suspension) has been dropped.
    #[error("the suspension was interrupted")]
    CutGone,
    /// No job or pin has the name. A bank that was written off kept such names, and may have taken it unheard.
    #[error(
        "nothing has that name, but a job or pin may have been lost with bank {0}, which was written off"
    )]
    PerhapsLost(BankId),
    /// The job goes on from its copy, which would lack the change.
    #[error("the job has been suspended: resume it, which can also give it a new program")]
    Suspended,
    /// What is yet to come of its copy would undo the change.
    #[error("the job is being resumed: try again once that has ended")]
    Resuming,
    /// A `submit` was cut off for so long that the bank has forgotten jobs which began after it.
    #[error(
        "this call may have started its job already, but thousands of jobs have been deleted since, and it may be one \
         of them: submit it again if it may run twice"
    )]
    PerhapsDeleted,
    /// An update has named another owner than the job's.
    #[error("a job's owner cannot be changed")]
    OtherOwner,
    /// It is longer than any name may be.
    #[error("an owner's name may have at most 256 bytes")]
    LongOwner,
    /// Its settings would change nothing any more.
    #[error("the job has ended")]
    HasEnded,
    /// Resuming it would delete the results of a job that has come further.
    #[error(
        "this copy lacks the latest work of the suspended job of that name: resume the job from the place that `status` names, \
         or first delete the job"
    )]
    OlderCopy,
    /// The backup would undo the change.
    #[error("the job is going back to its last backup: try again once it has")]
    Rewinding,
    /// A job goes back only to a copy that was made of it while it was protected.
    #[error("that copy is not one of the backups of this job")]
    NotItsBackup,
    /// Nor does it go back to work that a restore of its cluster has undone.
    #[error(
        "that copy is later than the backup from which this cluster was restored: bring the job's disks back, or cancel \
         and delete it, and `resume` that copy"
    )]
    UndoneBackup,
    /// To a client that waits for the job, which has this id now. It looks for them, and asks again.
    #[error("the tables of the job's results have yet to be found")]
    Unconfirmed(JobId),
    /// The run that asks will not count.
    #[error(
        "the task descends from a table that was lost before it was saved, and is spawned anew"
    )]
    Void,
}

#[test]
fn a_hindrance_keeps_the_error_of_a_traceback() {
    let reason = "task `t`: Traceback (most recent call last):\n  File \"t.py\"\nError: no table\n";
    let hindrance = Hindrance::new(TaskId::delivered(0), reason.into());
    assert_eq!(hindrance.reason, "task `t`: Error: no table");
}
