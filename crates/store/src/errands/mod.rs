//! Moving a suspended job's tables to a place, and back into a cluster.
//!
//! The client plans the work, and sends each piece of it to a worker's store as an **errand**, over the link
//! for tables. An errand is no task: it needs no slot, a worker that is draining still runs it, and the
//! place's keys stay with the client. It keeps nothing once its connection has closed.
//!
//! Workers only make it faster. The client runs any errand that they fail at, so its error is the one that counts.
//!
//! ```text
//!  export  import   the client's plans
//!  crew             who gets each errand
//!  copies           whether a table can still be read
//!  evidence         whether it is whole
//!  run              what an errand does, on a worker or on the client
//! ```

mod copies;
mod crew;
mod evidence;
mod export;
mod import;
mod run;

use std::ops::Range;
use std::time::Duration;

use allback_place::{Content, Edition, Object, Pass, PlaceError};
use allback_protocol::TableId;
use allback_protocol::limits::{MAX_CLIENTS_REFERENCES, MAX_KEPT_TABLES};
use allback_protocol::tables::Digest;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub(crate) use self::evidence::vouch;
pub use self::evidence::{Found, Verified};
pub(crate) use self::run::serve;
use crate::StoreError;

/// How many errands a node runs at once. Each has an object in memory, and one stream to S3 is slow.
const ERRANDS_AT_ONCE: usize = 8;
/// The most tables in one errand.
const MAX_TABLES: usize = 1024;
/// How long an export waits for a table's home, or for copies that are live and cannot be read.
const TABLE_PATIENCE: Duration = Duration::from_secs(30);

/// Why a job's tables could not be moved to a place, or from one.
#[derive(Debug, thiserror::Error)]
pub enum MoveError {
    /// The place has failed, or its copy is damaged.
    #[error(transparent)]
    Place(#[from] PlaceError),
    /// A table cannot be read or saved.
    #[error(transparent)]
    Table(#[from] StoreError),
    /// This cluster would run the clean-up, and the copy would refer to an object that is gone.
    #[error("it refers to an object (table {0}) whose clean-up this cluster would run")]
    HasCleanup(TableId),
    /// The client that resumes the job has to hold them all.
    #[error(
        "it has over {MAX_KEPT_TABLES} tables, or {MAX_CLIENTS_REFERENCES} references in those"
    )]
    TooManyTables,
    /// Its job may be paused, and may well get on without that table.
    #[error("a table of it stays out of reach: `allback status` says what is down")]
    OutOfReach,
    /// The same for a table whose home knows that every worker with a copy has gone.
    #[error(
        "table {0} is out of reach, since no live worker has a copy: `allback status` says what is down"
    )]
    NoCopy(TableId),
}

/// An errand as it travels.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Order {
    pass: Pass,
    errand: Errand,
}

#[derive(Clone, Serialize, Deserialize)]
enum Errand {
    /// Writes these bytes as one object, in order.
    Write(Edition, Vec<Span>),
    /// Says which object that would be, so that the client can sign the request for it.
    Name(Edition, Vec<Span>),
    /// Looks whether an object is sound and [renews](allback_place::Storage::renew) it, in the place where this edition is
    /// claimed.
    Check(Edition, Object, Duration),
    /// Saves these tables in the cluster, from pieces of those objects.
    Load(Vec<(TableId, Content)>, Vec<Object>),
}

/// Some whole chunks of a table.
#[derive(Clone, Serialize, Deserialize)]
struct Span {
    table: TableId,
    digest: Digest,
    bytes: Range<usize>,
}

/// What came of an errand.
#[derive(Serialize, Deserialize)]
pub(crate) enum Done {
    Written(Object),
    Named(Object),
    Checked {
        is_sound: bool,
    },
    /// The tables' homes have said that they are saved.
    Loaded,
}

/// A turn for each errand that may run on one node.
pub(crate) struct Turns(Semaphore);

impl Default for Turns {
    fn default() -> Turns {
        Turns(Semaphore::new(ERRANDS_AT_ONCE))
    }
}
