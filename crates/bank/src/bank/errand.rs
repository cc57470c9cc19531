//! The references in a table, on their way from its home to another bank.

use allback_credit::Share;
use allback_protocol::{TableId, WorkerId};
use serde::{Deserialize, Serialize};

/// A share of each of some tables, with its length.
pub(crate) type References = Vec<(Share, u64)>;

/// Fetches the references in a table from its home, for a worker of another bank.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Errand {
    /// The share keeps the table, and so what it contains, until home has split them.
    Out {
        worker: WorkerId,
        table: Share,
    },
    Back {
        worker: WorkerId,
        table: TableId,
        references: References,
    },
}

impl Errand {
    pub fn shares(&self) -> Vec<&Share> {
        match self {
            Errand::Out { table, .. } => vec![table],
            Errand::Back { references, .. } => references.iter().map(|(share, _)| share).collect(),
        }
    }
}
