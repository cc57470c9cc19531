//! How a client takes a job out of its banks.
//!
//! 1. It repeats [`Order::Cut`]. The job's home pauses the job, and each bank copies its part of one consistent **cut**.
//! 2. It reads every part's [pages](records::Page) with [`Query::CutPage`](crate::message::Query::CutPage), and copies
//!    the tables that those name, which the cut keeps alive. Meanwhile it [renews](Order::Renew).
//! 3. Once its copy is whole, it [ends](Order::End) the job, or [lets go](Order::LetGo) of the cut.
//!
//! A cut never changes, so every step can be repeated. It can be lost at any time, which every step says with
//! [`Refusal::CutGone`](crate::commit::Refusal::CutGone). The job has then gone on, and the client may begin anew.

mod audit;
pub mod records;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::audit::{Audit, Flaw};
use crate::status::Verdict;
use crate::{BankId, JobId};

/// A job goes on by itself, and its cut is dropped, once its home has had no order for this long.
pub const LEASE: Duration = Duration::from_secs(10);

/// Names one cut of a job. No other ever has that name in the same cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId {
    /// The job.
    pub job: JobId,
    /// The bank that has called for it.
    pub home: BankId,
    /// How many that had called for before.
    pub serial: u64,
}

/// What a client asks of a job's home. Each is harmless to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Begins to take a cut, or asks how far that has come. The reply is a [`Progress`].
    Cut {
        /// Drawn at random by the client, and the same in each of its orders.
        call: u64,
        /// What becomes of the job.
        mode: Mode,
    },
    /// Keeps a cut that is whole for another [`LEASE`].
    Renew(CutId),
    /// Ends the job with the verdict `suspended`. The reply is [`Progress::Ended`], with another verdict if the job has
    /// ended otherwise. It is [`Progress::Cutting`] until every bank has agreed. The cut must be one of [`Mode::Stop`].
    End {
        /// The cut that has been copied.
        cut: CutId,
        /// Where the copy is, for people to read.
        place: String,
    },
    /// Drops the cut of this call, whole or not, and has the job go on.
    LetGo {
        /// As in [`Order::Cut`].
        call: u64,
    },
}

/// What becomes of a job while its cut is taken and read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// It stays paused until it is ended or let go.
    Stop {
        /// Its runs are told to save their progress, and have at most this long before the cut is taken.
        grace_ms: u32,
    },
    /// It goes on as soon as the cut is whole, and none of its runs is disturbed.
    KeepRunning,
}

/// How far a suspension has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It has not begun, since other calls are in the way, the job is still being resumed, or a bank is being removed. Ask again.
    Waiting,
    /// These banks have yet to copy their parts. The job is paused, unless they are down. Ask again.
    Cutting(Vec<BankId>),
    /// The cut can be read.
    Whole(Cut),
    /// The job has this verdict, or is about to.
    Ended(Verdict),
    /// No cut could be taken, for this reason, and the job goes on.
    Failed(String),
}

/// All that a job was at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Its name.
    pub id: CutId,
    /// One for each bank.
    pub parts: Vec<CutPart>,
}

/// What one bank has of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutPart {
    /// The bank.
    pub bank: BankId,
    /// How many pages it has. They are numbered from 0.
    pub pages: u64,
    /// How many tables it keeps alive. Each table that any page names is kept by exactly one bank.
    pub tables: u64,
    /// What its open scopes count toward the bank's limit on memory. A resume puts those of all parts at one bank.
    #[serde(default)]
    pub scope_bytes: u64,
}
