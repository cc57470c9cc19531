//! What can go wrong in a call of the public API.

use std::time::Duration;

use allback_net::NetError;
use allback_place::PlaceError;
use allback_protocol::commit::Refusal;
use allback_protocol::limits::{Limit, MAX_NAME_BYTES, MAX_PAYLOAD_BYTES};
use allback_protocol::wait::Wait;
use allback_store::{MoveError, StoreError};

/// Any error that a task may end in.
pub type TaskError = Box<dyn std::error::Error + Send + Sync>;

/// Why a call failed. A task can pass any of these on with `?`.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// This node was silent for too long and lost its identity, so the table references that it
    /// had are worthless. A task should stop: it runs again elsewhere, and is not blamed. A client
    /// can carry on, but must put or look up its tables again.
    #[error("this node was fenced, and its table references from before then are void")]
    Fenced,
    /// This run will not count, and should stop. Its job or scope is ending early, or its task is to run again.
    #[error("this run has been cancelled")]
    Cancelled,
    /// A table that the task had mapped was changed on this machine's disk. The task runs again.
    #[error("a table was changed in this machine's cache while the task had it mapped")]
    CacheDamaged,
    /// A task that is in no scope tried to cancel it, or to have it wait for a goal.
    #[error("the task is in no scope")]
    NoScope,
    /// A task that is no continuation asked for its scope's results.
    #[error("the task is not the continuation of a scope")]
    NoContinuation,
    /// A task flushed while it was spawning the members of a scope.
    #[error("a scope is flushed whole: flush after it, not inside it")]
    FlushInScope,
    /// A task of a [rechecked](crate::JobOptions::recheck) job did what no second run could confirm.
    #[error("a task of a rechecked job cannot {0}, unless it first opts out with `skip_recheck`")]
    Rechecked(&'static str),
    /// A copy of a rechecked job has unchecked runs of these hosts. See [`resume_trusting`](crate::Client::resume_trusting).
    #[error(
        "this copy cannot know whether a host has been found to compute wrongly since it was made, and runs of these \
         count in it unchecked: {}. If none of them has, resume it with `--trust-unchecked`, `trust_unchecked=True` \
         or `resume_trusting`. Otherwise use an earlier copy, or submit the job anew",
        .0.join(", ")
    )]
    UncheckedRuns(Vec<String>),
    /// A run flushed further children under a name that it had used. They are still its children, and not flushed.
    #[error("this run has flushed the name {0} already: give each flush a number of its own")]
    FlushNameUsed(u64),
    /// A run flushed other children than its task did under that name before a checkpoint. They are still its children,
    /// and not flushed.
    #[error(
        "this task has flushed the name {0} already, before a checkpoint, and with other children: number each batch \
         by its place in all of the work, and flush none again after a checkpoint"
    )]
    FlushNameSpent(u64),
    /// A task took a checkpoint while it was spawning the members of a scope.
    #[error("a scope is saved whole: take the checkpoint after it, not inside it")]
    CheckpointInScope,
    /// A task that has flushed took a checkpoint with unflushed children. An earlier run may have flushed those.
    #[error("a task that flushes must flush all its children before a checkpoint")]
    UnflushedAtCheckpoint,
    /// The reference was made by another client or worker in this process. Pin the table instead.
    #[error("the table reference belongs to another client or worker")]
    ForeignTable,
    /// A job's copy could not be written or read.
    #[error(transparent)]
    Place(#[from] PlaceError),
    /// A job of [`Client::run`](crate::Client::run) has ended early.
    #[error("the job has ended as {0}")]
    NotDone(allback_protocol::status::Verdict),
    /// No job was started.
    #[error("ALLBACK_RUN_PATIENCE must be a time of at least 2s, such as 90s or 1h")]
    BadPatience,
    /// No copy was made of a job. Unless it has ended, it goes on.
    #[error("the job was not suspended: {0}")]
    NotSuspended(String),
    /// Nothing was recorded of a job.
    #[error("the job was not traced: {0}")]
    NotTraced(String),
    /// The job has left this cluster for this place, so what has been read of it here is not all.
    #[error("the job was suspended to {0}: read the rest of it where it is resumed")]
    Suspended(String),
    /// The cluster has not taken all of a suspended job, and keeps nothing of it.
    #[error("the job was not resumed: {0}")]
    NotResumed(String),
    /// A task or result is too large. Retrying cannot help.
    #[error("a payload of {0} bytes is over the limit of {MAX_PAYLOAD_BYTES}: put it in a table")]
    Oversized(usize),
    /// A job, pin, counter or bound has an empty or overlong name.
    #[error("a name must have 1 to {MAX_NAME_BYTES} bytes, not {0}")]
    BadName(usize),
    /// A task asks for no [slots](crate::Task::slots), or for more than a worker can have.
    #[error("a task takes 1 to 65536 slots, not {0}")]
    BadSlots(u32),
    /// No [pool](crate::Task::pool) can have this name.
    #[error("{rule}, unlike {0:?}", rule = allback_protocol::pool::RULE)]
    BadPool(String),
    /// A unique task or a shared goal has a [sticky key](crate::Task::sticky_key).
    #[error("a unique task or a shared goal cannot be sticky: have it spawn a child that is")]
    StickyGoal,
    /// A task that cannot be sent to [another host](crate::Place::OtherHost) is to go there.
    #[error(
        "a first task, a continuation, a checkpoint, a goal, a clean-up or a task with a key cannot be sent to \
         another host: have it spawn a child that is"
    )]
    NotAway,
    /// A task offered NaN, which is neither better nor worse than any bound.
    #[error("a bound cannot be NaN")]
    NotANumber,
    /// The task has made too much of something. The call changed nothing, and retrying cannot help.
    #[error("that would be {0}")]
    OverLimit(Limit),
    /// A value's `Serialize` or `Deserialize` failed.
    #[error("cannot encode or decode a value: {0}")]
    Encoding(String),
    /// A task's run would not get the value that was spawned or submitted.
    #[error(
        "a task of type `{0}` would not be read as it was written: a task's encoding has no names, so serde's \
         `skip_serializing_if`, `untagged`, `tag`, and `skip` on a variant or in one direction do not work in it. \
         A hand-written `Deserialize` must read the types that were written, in the same order"
    )]
    Misread(&'static str),
    /// A task type's `Deserialize` refuses the made-up values by which its shape is found.
    #[error("part of task type `{name}` cannot be traced, so give it a `VERSION` above 0: {shape}")]
    Untraceable {
        /// The type's name.
        name: &'static str,
        /// What could be traced, with a `?` for the rest.
        shape: String,
    },
    /// The cluster refused a request, and changed nothing.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A table could not be saved or mapped.
    #[error(transparent)]
    Table(#[from] StoreError),
    /// The first bank has saved a revocation, and tells each other bank as soon as it reaches it.
    #[error(
        "the first bank has saved the revocation, but no other bank is known to have it: a worker that starts \
         while the first bank is down might accept that credential. Repeat this once another bank is up"
    )]
    RevokedAtOneBank,
    /// A bank has come back while its write-off waited. Nothing was written off.
    #[error("bank {0} answers again, so it is not lost")]
    BankIsBack(allback_protocol::BankId),
    /// No leader of any bank answered in time.
    #[error(
        "no allback cluster answered at {} within {timeout:.0?}{}{}",
        addresses.join(","),
        wait.as_ref().map_or(String::new(), |wait| format!(": {wait}")),
        causes.iter().map(|cause| format!("; {cause}")).collect::<String>()
    )]
    Unreachable {
        /// The addresses that were tried.
        addresses: Vec<String>,
        /// For how long.
        timeout: Duration,
        /// Why the bank has no leader, if a replica said so.
        wait: Option<Box<Wait>>,
        /// What is wrong with each address that cannot be dialed.
        causes: Vec<String>,
    },
    /// No bank has said in time that it is home to a name.
    #[error(
        "the bank that keeps that name has not answered within {timeout:.0?}{}",
        waits.iter().map(|wait| format!("; {wait}")).collect::<String>()
    )]
    HomeUnreachable {
        /// How long it was waited for.
        timeout: Duration,
        /// Why banks have no leader, as far as is known.
        waits: Vec<Wait>,
    },
    /// The addresses lead to another bank or cluster than was meant, or the cluster has been
    /// restored from a backup since this client connected.
    #[error("turned away: {0}")]
    TurnedAway(String),
    /// A worker's time to leave ran out before its copies of so many tables were known to be replaced.
    #[error(
        "left before its copies of {0} tables were replaced, so they may be lost with its data folder: keep that, \
         and start a worker on it again"
    )]
    NotHandedOver(usize),
    /// The credentials or addresses cannot work.
    #[error(transparent)]
    Net(#[from] NetError),
    /// The folder of a [download](crate::Job::download) cannot be written.
    #[error(transparent)]
    Download(std::io::Error),
    /// A bank gave an answer that does not fit the question.
    #[error("a bank gave an answer that does not fit the question")]
    Protocol,
    /// The operating system refused a thread or a signal handler.
    #[error("cannot start: {0}")]
    Start(#[from] std::io::Error),
}

impl From<MoveError> for Error {
    fn from(error: MoveError) -> Error {
        match error {
            MoveError::Place(error) => error.into(),
            MoveError::Table(error) => error.into(),
            MoveError::HasCleanup(_)
            | MoveError::TooManyTables
            | MoveError::OutOfReach
            | MoveError::NoCopy(_) => Error::NotSuspended(error.to_string()),
        }
    }
}

pub(crate) fn check_name(name: &str) -> Result<(), Error> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) {
        Ok(())
    } else {
        Err(Error::BadName(name.len()))
    }
}

pub(crate) fn check_pool(name: &str) -> Result<&str, Error> {
    if allback_protocol::pool::is_name(name) { Ok(name) } else { Err(Error::BadPool(name.into())) }
}
