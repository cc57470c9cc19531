//! The pieces in which jobs and pins are [handed over](super::bequeath), and those that are under way.

use allback_credit::Share;
use allback_protocol::JobId;
use allback_protocol::task::Output;
use serde::{Deserialize, Serialize};

use std::collections::BTreeMap;

use crate::bank::accounts::jobs::{Bulk, Job};
use crate::bank::accounts::offers::Offers;
use crate::bank::accounts::task_report::{RunId, TaskReport};
use crate::bank::homes::deleted::{Deletion, Forgotten};
use crate::bank::tables::pins::Pin;
use crate::bank::tasks::task::Task;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    Pin(String, Pin),
    Parked(Task),
    EarlyResults(RunId, Box<TaskReport>),
    Outputs(JobId, Vec<Output>),
    Offers(JobId, Offers),
    Tables(JobId, Vec<Share>),
    Lemmas(JobId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// That of a job with a verdict, which has no account any more.
    Record(JobId, Record),
    Deleted(Vec<Deletion>),
    Forgotten(Forgotten),
}

/// A job without its bulk, and how long it has run. The successor's clock is another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(super) job: Box<Job>,
    pub(super) age_ms: u64,
}

impl Piece {
    pub fn shares(&self) -> Vec<&Share> {
        match self {
            Piece::Pin(_, pin) => vec![&pin.share],
            Piece::Parked(task) => task.shares().collect(),
            Piece::EarlyResults(_, report) => report.shares().collect(),
            Piece::Offers(_, offers) => offers.shares().collect(),
            Piece::Tables(_, tables) => tables.iter().collect(),
            Piece::Outputs(..)
            | Piece::Lemmas(..)
            | Piece::Record(..)
            | Piece::Deleted(_)
            | Piece::Forgotten(_) => Vec::new(),
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Bequests {
    /// At the retiring bank: the job whose turn it is, or was last.
    pub(super) leaving: Option<Leaving>,
    /// At the first bank: what has come ahead of each record.
    pub(super) arriving: BTreeMap<JobId, Bulk>,
}

impl Bequests {
    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        let all = self.leaving.iter().map(|it| &it.bulk).chain(self.arriving.values());
        all.flat_map(|bulk| bulk.tables.values().chain(bulk.offers.shares()))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Leaving {
    pub(super) job: JobId,
    pub(super) bulk: Bulk,
    /// How many of its results, and of the pages of its lemmas, have been sent.
    pub(super) outputs: u64,
    pub(super) pages: usize,
}
