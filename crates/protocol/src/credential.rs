//! Who a caller has proved to be, and what each role may say to a bank.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::commit::{Commit, Request};
use crate::message::{Caller, ToBank};
use crate::tables::ToCatalog;

/// One certificate and its key. Any number of nodes may share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Credential {
    /// What its holders may do.
    pub role: Role,
    /// The start of the SHA-256 hash of its public key.
    pub fingerprint: u64,
}

/// What the holder of a credential may do. Every role may ask questions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Does all that a client does, and also removes banks and revokes credentials.
    Operator,
    /// Starts and ends jobs, and puts and reads tables.
    Client,
    /// Only asks questions.
    Watcher,
    /// Runs tasks and keeps tables.
    Worker,
    /// Keeps a bank. It could write anything into the log, so there is no point in denying it anything.
    Replica,
}

impl Credential {
    /// Stands for every node of a cluster that has no credentials, where anyone may do anything.
    pub const PLAIN_TEXT: Credential = Credential { role: Role::Replica, fingerprint: 0 };
}

impl Role {
    /// All of them, in the order in which a client prefers them.
    pub const ALL: [Role; 5] =
        [Role::Operator, Role::Client, Role::Watcher, Role::Worker, Role::Replica];

    /// Its name in certificates, folders and flags.
    pub fn name(self) -> &'static str {
        match self {
            Role::Operator => "operator",
            Role::Client => "client",
            Role::Watcher => "watcher",
            Role::Worker => "worker",
            Role::Replica => "replica",
        }
    }

    /// Whether it is trusted with the work: to say that a task has finished, that a disk has lost a
    /// table, or that a bank has forgotten something and must halt.
    pub fn is_trusted(self) -> bool {
        matches!(self, Role::Worker | Role::Replica)
    }

    /// Whether it may say hello as `caller`.
    pub fn may_call_as(self, caller: &Caller) -> bool {
        match caller {
            Caller::Reader => true,
            _ if self == Role::Watcher => false,
            Caller::Bank { .. } => self == Role::Replica,
            Caller::Joining(profile) => self.is_trusted() || profile.offers_nothing(),
            Caller::Returning { .. } => true,
        }
    }

    /// Whether it may send `message`, provided that its hello has called for such messages.
    pub fn may_send(self, message: &ToBank) -> bool {
        use ToCatalog::{Lost, RepairFailed};
        let is_of_a_disk =
            matches!(message, ToBank::ForCatalog { message: Lost(..) | RepairFailed(..), .. });
        self.is_trusted() || !(is_of_a_disk || matches!(message, ToBank::Report(_)))
    }

    /// Whether it may send `commit`, whatever the requests in it.
    pub fn may_commit(self, commit: &Commit) -> bool {
        let Commit { logged, sent, claimed, reports, staged, crash, .. } = commit;
        let tasks = logged.len() + sent.len() + claimed.len() + staged.len();
        self.is_trusted() || (tasks == 0 && reports.is_empty() && crash.is_none())
    }

    /// Whether it may make `request`.
    pub fn may_request(self, request: &Request) -> bool {
        match request {
            Request::Remove(_) => matches!(self, Role::Operator | Role::Replica),
            Request::Submit { .. }
            | Request::Cancel(_)
            | Request::Delete(_)
            | Request::Pin { .. }
            | Request::Unpin { .. }
            | Request::KeepPinned { .. }
            | Request::KeepOutput { .. } => self != Role::Worker,
            // It takes a share of a table by its id alone, on the word of a loan.
            Request::KeepBorrowed(_) => self.is_trusted(),
            _ => true,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} credential {:016x}", self.role, self.fingerprint)
    }
}
