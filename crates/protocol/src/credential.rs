//! Who a caller has proved to be.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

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

/// What a caller may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rights {
    /// That of its credential.
    pub role: Role,
    /// If it is **confined**: the one owner whose jobs it may see and change.
    pub only_owner: Option<Arc<str>>,
}

impl From<Role> for Rights {
    fn from(role: Role) -> Rights {
        Rights { role, only_owner: None }
    }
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
