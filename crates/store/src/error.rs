//! What can go wrong with a table.

use std::io;
use std::path::PathBuf;

use allback_net::NetError;
use allback_protocol::limits::MAX_TABLE_BYTES;
use allback_protocol::{ClusterId, TableId};
use bytesize::ByteSize;

/// Why a store could not do as asked. Only [`StoreError::TablesFull`], [`StoreError::Stalled`],
/// [`StoreError::NoCache`] and [`StoreError::NoSpool`] are worth retrying.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// There is no room now. Drop what you have mapped, wait, and try again.
    #[error("no room for table {table} now: {reason}")]
    TablesFull {
        /// The table that was to be saved or mapped.
        table: TableId,
        /// What is full.
        reason: String,
    },
    /// This node cannot reach the live workers that it needs. Another node may.
    #[error("the transfer of table {table} has stalled: {reason}")]
    Stalled {
        /// The table that was to be saved or mapped.
        table: TableId,
        /// The last failure.
        reason: String,
    },
    /// This node's disk could not keep the bytes of a writer until they were saved. Another's may.
    #[error("this node cannot hold a table while it is written: {0}")]
    NoSpool(String),
    /// The bytes that were to be put cannot be had, or changed meanwhile.
    #[error("cannot read the bytes of the table: {0}")]
    Unreadable(String),
    /// The table is too large for any cluster.
    #[error("a table of {} is over the limit of {}", ByteSize(*.0), ByteSize(MAX_TABLE_BYTES))]
    TooLarge(u64),
    /// The table, with the others that its reader has mapped, could never fit in this machine's cache.
    #[error(
        "{} of tables at once are over this machine's budgets: {} in memory, of which an eighth is for small \
         tables, and {} mapped from the disk of {}. Use `read` for the parts that you need, or raise \
         --memory-budget. A table on disk is mapped only while it is locked in memory: raise `ulimit -l`, \
         or pass --trust-cache-disk (ALLBACK_TRUST_CACHE_DISK=true) if that disk never gives wrong bytes",
        ByteSize(*len), ByteSize(*memory), ByteSize(*disk), folder.display()
    )]
    OverBudget {
        /// Their size in bytes.
        len: u64,
        /// The memory budget in bytes.
        memory: u64,
        /// The most that the cache could map from its disk.
        disk: u64,
        /// Where it would put that.
        folder: PathBuf,
    },
    /// The table does not fit in this machine's memory now, and its disk is full or failing. Another
    /// machine may do better.
    #[error("no room for table {table} on this machine: {reason}")]
    NoCache {
        /// The table that was to be read.
        table: TableId,
        /// What is wrong with the disk.
        reason: String,
    },
    /// A partial read asked for bytes that the table does not have.
    #[error("bytes {}..{} are not within table {table}, which has {len}", range.start, range.end)]
    OutOfRange {
        /// The table.
        table: TableId,
        /// What was asked for.
        range: std::ops::Range<u64>,
        /// The table's size in bytes.
        len: u64,
    },
    /// The caller's share of the table was taken back, which only happens when it is fenced.
    #[error("table {0} was freed after this node was fenced")]
    Freed(TableId),
    /// No copy is in reach, and an operator has said that none is coming back.
    #[error("table {0} is lost: an operator wrote off the table, its disks or its bank")]
    Lost(TableId),
    /// The reference was damaged or forged.
    #[error("table {0} does not have the length that its reference gives")]
    WrongLength(TableId),
    /// Another worker has the folder locked.
    #[error("the data folder {} is in use by another process", .0.display())]
    FolderInUse(PathBuf),
    /// The data folder cannot be made or read.
    #[error("cannot use the data folder {}: {cause}", path.display())]
    Folder {
        /// The folder.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
    /// The addresses lead to another cluster, where the same ids name other tables.
    #[error("this node and its data folder belong to cluster {ours}, not to cluster {theirs}")]
    OtherCluster {
        /// The cluster that it joined before.
        ours: ClusterId,
        /// The one that answers now.
        theirs: ClusterId,
    },
    /// The operating system refused a thread.
    #[error("cannot start the table store: {0}")]
    Start(io::Error),
    /// The store cannot listen.
    #[error(transparent)]
    Net(#[from] NetError),
}
