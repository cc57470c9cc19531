//! What the first bank keeps of the [protected](super::rewind) jobs of other homes, and how it hears of them.

use allback_protocol::suspension::records;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use std::collections::BTreeMap;

use crate::bank::accounts::jobs::protection::Protection;

/// About what a stand-in takes besides its first task.
const STAND_IN_BYTES: usize = 1024;

/// At the first bank: the jobs that could go on without their homes, by home and name.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StandIns(pub(super) BTreeMap<(BankId, String), Box<StandIn>>);

/// Enough of a job for clients to wait for it, and to rewind it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StandIn {
    pub(super) record: records::Job,
    /// With the job's present id among the former.
    pub(super) protection: Protection,
}

impl StandIns {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.values().map(|it| STAND_IN_BYTES + it.record.first_task.payload.len()).sum()
    }

    pub(super) fn hear(&mut self, home: BankId, name: String, stand_in: Option<Box<StandIn>>) {
        match stand_in {
            Some(stand_in) => self.0.insert((home, name), stand_in),
            None => self.0.remove(&(home, name)),
        };
    }

    /// A bank has retired, and its jobs are here.
    pub(crate) fn forget(&mut self, home: BankId) {
        self.0.retain(|(at, _), _| *at != home);
    }
}

/// What a job's home and the first bank tell each other, in the lane for credit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The stand-in for the sender's job of this name, or that it has none for now.
    StandIn(String, Option<Box<StandIn>>),
    /// That job, which has this id, will never go back again.
    Withdraw(String, JobId),
    /// The answer to that.
    Withdrawn(JobId),
}
