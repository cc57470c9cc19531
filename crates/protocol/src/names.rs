//! The names of jobs and pins, and how they are divided among the banks.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::BankId;
use crate::commit::Request;
use crate::fleet::mix;
use crate::goal::GoalKey;
use crate::message::Query;

/// All the names with one hash. One bank at a time keeps a shelf, and is home to its jobs and pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shelf(u16);

/// Jobs and pins do not share their names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Name {
    /// That of a job.
    Job(#[serde(deserialize_with = "crate::codec::name")] String),
    /// That of a pin.
    Pin(#[serde(deserialize_with = "crate::codec::name")] String),
}

/// What decides which bank answers a query or request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Matter {
    /// The job or pin that has this name, or would have it.
    Name(Name),
    /// The jobs whose ids begin with this bank.
    Jobs(BankId),
}

impl Shelf {
    /// A shelf moves only while it is empty, so there are many more than a cluster usually has jobs.
    /// Stored states depend on this number, and on the hash.
    const COUNT: u16 = 1024;

    /// The shelf of a job's or a pin's name.
    pub fn of(name: &str) -> Shelf {
        Shelf((GoalKey::of(name.as_bytes()).low % u64::from(Shelf::COUNT)) as u16)
    }

    /// Every shelf.
    pub fn all() -> impl Iterator<Item = Shelf> {
        (0..Shelf::COUNT).map(Shelf)
    }

    /// Which of `banks` should keep it. When a bank comes or goes, only its own shelves get another answer.
    pub fn best_of(self, banks: impl IntoIterator<Item = BankId>) -> Option<BankId> {
        banks.into_iter().max_by_key(|bank| mix(u64::from(self.0) << 16 | u64::from(bank.0)))
    }
}

impl Name {
    /// Its shelf.
    pub fn shelf(&self) -> Shelf {
        let (Name::Job(name) | Name::Pin(name)) = self;
        Shelf::of(name)
    }
}

impl Matter {
    /// That of a job's name.
    pub fn of(name: &str) -> Matter {
        Matter::Name(Name::Job(name.into()))
    }

    /// That of a pin's name.
    pub fn of_pin(name: &str) -> Matter {
        Matter::Name(Name::Pin(name.into()))
    }
}

impl Request {
    /// None if it is not for the home of a job or pin.
    pub fn matter(&self) -> Option<Matter> {
        use Request::{Cancel, Delete, KeepOutput, KeepPinned, Pin, Retry, Submit, Unpin};
        match self {
            Submit { name, .. } => Some(Matter::of(name)),
            Pin { name, .. } | Unpin { name, .. } | KeepPinned { name } => {
                Some(Matter::of_pin(name))
            }
            Cancel(job) | Retry(job) | Delete(job) | KeepOutput { job, .. } => {
                Some(Matter::Jobs(job.home()))
            }
            Request::Suspend(job, _) | Request::Update(job, _) => Some(Matter::Jobs(job.home())),
            Request::Resume(order) => Some(order.matter()),
            Request::SetProgram { job, .. } | Request::KeepProgram(job) => {
                Some(Matter::Jobs(job.home()))
            }
            _ => None,
        }
    }
}

impl Query {
    /// None if any bank answers it for itself.
    pub fn matter(&self) -> Option<Matter> {
        use Query::{Best, Home, Job, JobNamed, Lemma, Lemmas, Outputs, Request};
        match self {
            Request(request) => request.matter(),
            Home(matter) | Query::NextJob(matter) | Query::Witnessed(matter) => {
                Some(matter.clone())
            }
            JobNamed(name) => Some(Matter::of(name)),
            Query::CutPage { bank, .. } => Some(Matter::Jobs(*bank)),
            Job { job, .. }
            | Query::Attend(job)
            | Outputs { job, .. }
            | Best { job, .. }
            | Lemmas { job, .. }
            | Query::TablesOf(job, _)
            | Query::Evidence(job)
            | Lemma(job, _) => Some(Matter::Jobs(job.home())),
            _ => None,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Job(name) => write!(f, "job {name}"),
            Name::Pin(name) => write!(f, "pin {name}"),
        }
    }
}

#[test]
fn a_new_bank_takes_an_even_part_of_the_shelves_and_moves_no_other() {
    let keepers = |banks| Vec::from_iter(Shelf::all().map(|it| it.best_of((0..banks).map(BankId))));
    let moved =
        Vec::from_iter(keepers(3).into_iter().zip(keepers(4)).filter(|(old, new)| old != new));
    assert!(moved.iter().all(|(_, new)| *new == Some(BankId(3))));
    assert!((220..290).contains(&moved.len()), "{}", moved.len());
}
