//! The state of a store.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use allback_protocol::tables::DiskId;
use allback_protocol::{ClusterId, TableId};

use crate::arrival::Arrivals;
use crate::cache::{Cache, Watch};
use crate::claim::Gates;
use crate::drive::Drive;
use crate::folder::Folder;
use crate::home::Homes;
use crate::movers::Movers;
use crate::outline::Outlines;
use crate::peers::Peers;
use crate::precedence::Precedence;
use crate::rent::Rentals;
use crate::serve::Turns;
use crate::surplus::Surplus;
use crate::unsaved::Offers;
use crate::uplink::Uplink;
use crate::{Role, TableWriter, errands};

/// What all of a store's tasks share.
pub(crate) struct StoreState {
    pub role: Role,
    pub cluster: OnceLock<ClusterId>,
    /// What a restored folder belongs to, until the node has joined.
    pub provisional: Option<ClusterId>,
    pub folder: Option<Arc<Folder>>,
    /// Whether the disk takes no more copies, because its worker is about to leave.
    pub is_closed: AtomicBool,
    /// The temporary folder, as it was before any task could change the working directory.
    pub temp_dir: PathBuf,
    pub arrivals: Arrivals,
    pub precedence: Precedence,
    pub surplus: Surplus,
    pub cache: Cache,
    pub watch: Arc<Watch>,
    pub gates: Gates,
    pub rentals: Rentals,
    pub offers: Offers,
    pub outlines: Outlines,
    pub homes: Homes,
    pub peers: Peers,
    pub turns: Turns,
    pub errands: errands::Turns,
    /// Apart from those, since an upload keeps its turn for as long as its place takes, and a verdict waits for these.
    pub vouchings: errands::Turns,
    pub uplink: Uplink,
    pub movers: Arc<Movers>,
    pub fetched_bytes: AtomicU64,
}

impl StoreState {
    pub fn owns(&self, disk: DiskId) -> bool {
        self.folder.as_ref().is_some_and(|folder| folder.id == disk)
    }

    /// Whether its disk has a copy of `table`, for someone who will count on that. It is then no surplus.
    pub fn promise_copy(&self, table: TableId) -> bool {
        self.surplus.note_taken(table);
        self.folder.as_ref().is_some_and(|folder| folder.contains(table))
    }

    pub fn writer(&self, runtime: tokio::runtime::Handle) -> TableWriter {
        let own = self.folder.iter().map(|it| (it.root().to_owned(), it.drive.clone()));
        TableWriter::new(runtime, own.chain([(self.temp_dir.clone(), Drive::new())]).collect())
    }

    /// How a request names the node that has `disk`.
    pub fn name(&self, disk: DiskId) -> (Option<ClusterId>, DiskId) {
        (self.cluster.get().copied(), disk)
    }
}
