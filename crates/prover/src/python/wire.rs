//! What a worker and its Python process say to each other. Most requests are the methods of a
//! [`Context`](allback::Context) by the same names, and are explained there.
#![allow(missing_docs)]

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use allback::{DynamicTask, Error, Prioritized, Refusal, Role, Score, StoreError, TableId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use crate::output::{Body, Output};

/// The process's first and only line. The worker answers with the file of their [rings](super::ring).
///
/// Raise the number with any change here or there: the command and the package may be installed apart.
pub const GREETING: &str = "allback python 7";

/// Names a table, a view, a writer or a pending table that the worker holds for the process. None is used twice.
pub type Number = u64;

/// From the process.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// It has loaded its tasks, which have these names and shapes. Of several with one name, the last is today's.
    Ready(Vec<(String, String)>),
    /// This and the next may come at any time, also between tasks.
    Release(Number),
    Write(Number, ByteBuf),
    /// It is not answered. If it fails, so does the run.
    Tell(Method),
    Ask(Method),
    /// The task has returned, or has raised with this traceback.
    Done(Option<String>),
}

/// Its comment says what it is answered with, if that is more than `()`.
#[derive(Serialize, Deserialize)]
pub enum Method {
    Spawn(Child),
    Limit(Duration, Call),
    OnFailure(Call),
    Checkpoint(Call),
    Excuse,
    /// It has asked for `cx.kept`, which is empty.
    Keeping,
    CancelScope,
    Flush(u64),
    Emit(Body, Vec<Number>),
    Offer {
        is_max: bool,
        name: String,
        score: Score,
        body: Body,
        tables: Vec<Number>,
    },
    Add(String, u64),
    Max(String, u64),
    /// `Option<Score>`
    Best(String),
    /// `Vec<(Body, Vec<Table>)>`
    Results,
    /// [`Closing`]
    Closing,
    /// `String`
    Worker,
    /// [`Number`]
    Writer,
    /// [`Table`]
    Put(Given, Vec<Number>),
    /// [`Number`]
    StartPut(Given),
    /// [`Table`]
    FinishPut(Number),
    /// [`Table`]
    PutObject(String, Call),
    /// `Vec<Table>`
    References(Number),
    /// `ByteBuf`
    Read(Number, Range<u64>),
    /// `(Number, Option<Source>)`, which has no source if the process has a copy.
    Map {
        table: Number,
        has_copy: bool,
    },
}

/// From the worker.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    Task(Task),
    /// Nothing that the running task does can count. It is killed unless it returns soon.
    Cancelled,
    /// The running task should take a checkpoint.
    Draining,
    /// To the oldest question: an encoded `Result<_, Fault>`, and the numbers that are new in it.
    Answer(ByteBuf, Range<Number>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Task {
    pub name: String,
    pub arguments: ByteBuf,
    pub tables: Vec<Table>,
    pub depth: u32,
    pub slots: u32,
    pub is_in_escrow: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Table {
    pub number: Number,
    pub id: TableId,
    pub account: TableId,
    pub len: u64,
}

/// A task to be run later.
#[derive(Serialize, Deserialize)]
pub struct Call {
    pub name: String,
    pub shape: String,
    pub arguments: ByteBuf,
    pub tables: Vec<Number>,
    pub options: Options,
}

/// A task's priority, key, slots and pool, and whether it is sticky.
pub type Options = (f64, Option<u64>, u32, Option<String>, bool);

/// Comes before the shape of a task that Python knows only by name. That is no part of a shipped program.
pub const FOREIGN: &str = "\0foreign ";

/// A task from Python, as it is spawned or submitted.
pub fn complete(mut task: DynamicTask, options: Options) -> Prioritized {
    if let Some(shape) = task.shape.strip_prefix(FOREIGN) {
        task.shape = shape.into();
    }
    let (priority, key, slots, pool, is_sticky) = options;
    let task = task.with_priority(priority).with_slots(slots).with_pool(pool);
    task.with_sticky_key(key.filter(|_| is_sticky))
}

#[derive(Serialize, Deserialize)]
pub enum Child {
    Plain(Call),
    Once(Vec<u8>, Call),
    Wait(Role, Vec<u8>, Call),
    Scope(Call, Vec<Child>),
}

/// The bytes of a new table.
#[derive(Serialize, Deserialize)]
pub enum Given {
    Bytes(ByteBuf),
    Written(Number),
    File(PathBuf),
}

/// Where the process finds a table's bytes.
#[derive(Serialize, Deserialize)]
pub enum Source {
    File(PathBuf),
    /// The worker keeps no file for a small table.
    Bytes(ByteBuf),
}

/// How the scope ended whose continuation is running.
#[derive(Serialize, Deserialize)]
pub struct Closing {
    pub was_cancelled: bool,
    pub unresolved: u32,
    pub is_provisional: bool,
}

/// An error, as the exception that it becomes.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{0:?}: {1}")]
pub struct Fault(pub Exception, pub String);

#[derive(Debug, Serialize, Deserialize)]
pub enum Exception {
    AllbackError,
    Cancelled,
    Fenced,
    NameTaken,
    NotFound,
    Refused,
    TablesFull,
    Unreachable,
    ValueError,
}

impl Fault {
    /// For a writer or a pending table that is used once more.
    pub fn was_put() -> Fault {
        Fault(Exception::ValueError, "this table has been put".into())
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Fault {
        use StoreError::{NoCache, NoSpool, OutOfRange, OverBudget, Stalled, TablesFull, TooLarge};
        let exception = match error {
            Error::Fenced => Exception::Fenced,
            Error::Cancelled => Exception::Cancelled,
            Error::Table(TablesFull { .. } | NoCache { .. } | NoSpool(_)) => Exception::TablesFull,
            Error::Refused(Refusal::NoSuchJob | Refusal::NoSuchTable | Refusal::PerhapsLost(_)) => {
                Exception::NotFound
            }
            Error::Refused(Refusal::NameTaken) => Exception::NameTaken,
            Error::Refused(_) => Exception::Refused,
            Error::Table(Stalled { .. })
            | Error::Unreachable { .. }
            | Error::TurnedAway(_)
            | Error::Net(_) => Exception::Unreachable,
            Error::Oversized(_)
            | Error::BadName(_)
            | Error::BadPool(_)
            | Error::StickyGoal
            | Error::NotANumber
            | Error::OverLimit(_)
            | Error::Table(OverBudget { .. } | OutOfRange { .. } | TooLarge(_)) => {
                Exception::ValueError
            }
            _ => Exception::AllbackError,
        };
        Fault(exception, error.to_string())
    }
}
