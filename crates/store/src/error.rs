use std::io;
use std::path::PathBuf;

use allback_net::NetError;
use allback_protocol::{ClusterId, TableId};
use bytesize::ByteSize;

/// Why a store could not do as asked. Only [`StoreError::TablesFull`] and
/// [`StoreError::Stalled`] are worth retrying.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum StoreError {
    /// There is no room now. Drop what you have mapped, wait, and try again.
    #[error("no room for table {table} now: {reason}")]
    TablesFull { table: TableId, reason: String },
    /// This node cannot reach the live workers that it needs. Another node may.
    #[error("the transfer of table {table} has stalled: {reason}")]
    Stalled { table: TableId, reason: String },
    #[error("a table of {} is over this node's memory budget of {}", ByteSize(*len), ByteSize(*budget))]
    OverBudget { len: u64, budget: u64 },
    /// The caller's share of the table was taken back, which only happens when it is fenced.
    #[error("table {0} was freed after this node was fenced")]
    Freed(TableId),
    #[error("table {0} does not have the length that its reference gives")]
    WrongLength(TableId),
    #[error("the data folder {} is in use by another process", .0.display())]
    FolderInUse(PathBuf),
    #[error("cannot use the data folder {}: {cause}", path.display())]
    Folder { path: PathBuf, cause: io::Error },
    #[error("this node and its data folder belong to cluster {ours}, not to cluster {theirs}")]
    OtherCluster { ours: ClusterId, theirs: ClusterId },
    #[error("cannot start the table store: {0}")]
    Start(io::Error),
    #[error(transparent)]
    Net(#[from] NetError),
}
