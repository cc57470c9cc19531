//! What a bank has a table's home do for one of its own workers.

use allback_credit::Share;
use allback_protocol::{BankId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

use super::contents::{Contents, References};

/// Tells a worker's remote calls apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Purpose {
    References(TableId),
    ReservedIds(BankId),
    Fill(TableId),
    /// A share of a table that the worker has borrowed.
    Borrowed(TableId),
}

/// Work at a table's home for a worker of another bank, and the answer with the shares that it gave.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum RemoteCall {
    /// The share keeps the table, and so what it contains, until home has split them.
    Out {
        worker: WorkerId,
        table: Share,
    },
    /// It carries no share. The cover of the worker's loan keeps the table open.
    Issue {
        worker: WorkerId,
        table: TableId,
    },
    Open {
        worker: WorkerId,
        home: BankId,
        count: u32,
    },
    Fill {
        worker: WorkerId,
        table: TableId,
        contents: Box<Contents>,
    },
    Back {
        worker: WorkerId,
        purpose: Purpose,
        references: References,
    },
}

impl RemoteCall {
    pub fn shares(&self) -> Vec<&Share> {
        match self {
            RemoteCall::Out { table, .. } => vec![table],
            RemoteCall::Issue { .. } | RemoteCall::Open { .. } => Vec::new(),
            RemoteCall::Fill { contents, .. } => contents.shares().collect(),
            RemoteCall::Back { references, .. } => {
                references.iter().map(|(share, _)| share).collect()
            }
        }
    }
}
