//! What a bank has a table's home do for one of its own workers.

use allback_credit::Share;
use allback_protocol::{TableId, WorkerId};
use serde::{Deserialize, Serialize};

use super::contents::{Contents, References};

/// Tells a worker's errands apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Purpose {
    References(TableId),
    /// With the request's nonce.
    Opening(u64),
}

/// Fetches shares for a worker of another bank: of the tables in a table, or of a new table.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Errand {
    /// The share keeps the table, and so what it contains, until home has split them.
    Out {
        worker: WorkerId,
        table: Share,
    },
    Open {
        worker: WorkerId,
        nonce: u64,
        contents: Box<Contents>,
    },
    Back {
        worker: WorkerId,
        purpose: Purpose,
        references: References,
    },
}

impl Errand {
    pub fn shares(&self) -> Vec<&Share> {
        match self {
            Errand::Out { table, .. } => vec![table],
            Errand::Open { contents, .. } => contents.shares().collect(),
            Errand::Back { references, .. } => references.iter().map(|(share, _)| share).collect(),
        }
    }
}
