//! Tables that are read from the node that is still saving them.
//!
//! Their home knows nothing of them yet. So a reader is told by its caller which node to ask, and gets
//! the outline from that one. From there on the transfer is like any other.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use allback_net::Connection;
use allback_protocol::TableId;
use allback_protocol::codec::encode;
use allback_protocol::tables::{Disk, DiskId};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::node::Node;
use crate::peers::Exchange;
use crate::wire::{Failure, Reply, Request, Wish, recv_reply};
use crate::{Counted, TableBytes};

/// Readers share the saver's link with the save. So only this many are served, and more until they have
/// been sent so many bytes. The others wait for the saved copies, and then feed each other.
const FEW_READERS: u64 = 3;
const FEW_BYTES: u64 = 64 << 20;

/// The bytes of a table that is not saved yet. Those in memory count against the budget while any clone lives.
#[derive(Clone)]
pub struct Unsaved(Arc<Held>);

struct Held {
    bytes: TableBytes,
    /// Made for the first reader.
    manifest: OnceCell<Arc<Manifest>>,
    readers: AtomicU64,
    _counted: Counted,
}

/// The unsaved tables that a node serves.
#[derive(Default)]
pub(crate) struct Offers(Mutex<FxHashMap<TableId, Weak<Held>>>);

impl Unsaved {
    pub(crate) fn new(node: &Node, bytes: TableBytes) -> Unsaved {
        let _counted = node.cache.count_put(bytes.in_memory().map_or(0, |_| bytes.len()));
        Unsaved(Arc::new(Held { bytes, manifest: OnceCell::new(), readers: 0.into(), _counted }))
    }

    /// Its bytes, to save them.
    pub fn bytes(&self) -> &TableBytes {
        &self.0.bytes
    }

    /// Its bytes, if they are in memory. They count as a clone.
    pub fn in_memory(&self) -> Option<Bytes> {
        self.0.bytes.in_memory().map(|_| Bytes::from_owner(InMemory(self.clone())))
    }

    pub(crate) async fn manifest(&self) -> Result<Arc<Manifest>, Failure> {
        let Held { bytes, manifest, .. } = &*self.0;
        let hash = async || match bytes.in_memory() {
            Some(bytes) if bytes.len() <= CHUNK_BYTES => Ok(Manifest::of(bytes).into()),
            _ => bytes.manifest().await,
        };
        Ok(manifest.get_or_try_init(hash).await?.clone())
    }
}

struct InMemory(Unsaved);

impl AsRef<[u8]> for InMemory {
    fn as_ref(&self) -> &[u8] {
        self.0.bytes().in_memory().expect("it was found to be")
    }
}

impl Offers {
    pub fn add(&self, table: TableId, unsaved: &Unsaved) {
        let mut offers = self.0.lock();
        if offers.len() == offers.capacity() {
            offers.retain(|_, held| held.strong_count() > 0);
            let live = offers.len();
            offers.reserve(live);
        }
        offers.insert(table, Arc::downgrade(&unsaved.0));
    }

    pub fn get(&self, table: TableId) -> Option<Unsaved> {
        self.0.lock().get(&table)?.upgrade().map(Unsaved)
    }

    /// The manifest for one more reader, unless it must wait for the saved copies.
    pub async fn admit(&self, table: TableId) -> Result<Option<Arc<Manifest>>, Failure> {
        let Some(unsaved) = self.get(table) else { return Ok(None) };
        let readers = unsaved.0.readers.fetch_add(1, Relaxed);
        if readers >= FEW_READERS && readers * unsaved.0.bytes.len() >= FEW_BYTES {
            return Ok(None);
        }
        unsaved.manifest().await.map(Some)
    }
}

/// Asks `saver` to serve `table` to this node, and says whether it will.
pub(crate) async fn find(node: Arc<Node>, table: TableId, saver: Disk) -> bool {
    if node.outlines.of_unsaved(table).is_some() {
        return true;
    }
    let mut describe = Describe { node: &node, saver: saver.id, table, manifest: None };
    let _ = node.peers.call(&saver, &mut describe).await;
    describe.manifest.map(|manifest| node.outlines.add_unsaved(table, manifest, saver)).is_some()
}

struct Describe<'a> {
    node: &'a Node,
    saver: DiskId,
    table: TableId,
    manifest: Option<Arc<Manifest>>,
}

impl Exchange for Describe<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let request =
            Request { to: self.node.name(self.saver), table: self.table, wish: Wish::Unsaved };
        on.send(&encode(&request)).await?;
        let Reply::Sending(manifest) = recv_reply(on.split().0).await? else {
            return Err(Failure::WrongBytes);
        };
        self.manifest = manifest;
        Ok(())
    }
}
