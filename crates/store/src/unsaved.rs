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
use allback_protocol::tables::{Access, Disk, DiskId};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use crate::cache::count_private;
use crate::manifest::{CHUNK_BYTES, Manifest};
use crate::node::StoreState;
use crate::peers::Exchange;
use crate::wire::{Failure, Reply, Request, SERVER_SILENCE, Wish, recv_chunk, recv_reply};
use crate::{Counted, TableBytes};

/// Readers share the saver's link with the save. So only this many are served, and more until they have
/// been sent so many bytes. The others wait for the saved copies, and then feed each other.
const FEW_READERS: u64 = 3;
const FEW_BYTES: u64 = 64 << 20;
/// A table of this size comes with its outline, and is not shared with the machine's other workers. A second
/// round trip and a file would take longer than its bytes do.
pub(crate) const AT_ONCE_BYTES: u64 = 1 << 20;

/// The bytes of a table that is not saved yet. They count against the budget while any clone lives.
#[derive(Clone)]
pub struct Unsaved(Arc<Served>);

struct Served {
    bytes: TableBytes,
    /// Made for the first reader.
    manifest: OnceCell<Arc<Manifest>>,
    readers: AtomicU64,
    _counted: Counted,
    /// The task has let go of them, so they are no part of its memory.
    _private: Counted,
}

/// The unsaved tables that a node serves.
#[derive(Default)]
pub(crate) struct Offers(Mutex<FxHashMap<TableId, Weak<Served>>>);

impl Unsaved {
    pub(crate) fn new(node: &StoreState, bytes: TableBytes) -> Unsaved {
        let _counted = match bytes.is_spooled() {
            true => node.cache.count_spool(bytes.len()),
            false => node.cache.count_put(bytes.len()),
        };
        let _private = count_private(bytes.in_memory().map_or(0, |_| bytes.len()));
        let (manifest, readers) = Default::default();
        Unsaved(Arc::new(Served { bytes, manifest, readers, _counted, _private }))
    }

    /// Its bytes, to save them.
    pub fn bytes(&self) -> &TableBytes {
        &self.0.bytes
    }

    /// Its bytes, which must be in memory, to read them. They count as a clone.
    pub fn body(&self) -> Bytes {
        Bytes::from_owner(InMemory(self.clone()))
    }

    pub(crate) async fn manifest(&self) -> Result<Arc<Manifest>, Failure> {
        let Served { bytes, manifest, .. } = &*self.0;
        let hash = async || match bytes.in_memory() {
            Some(bytes) if bytes.len() as u64 <= AT_ONCE_BYTES => Ok(Manifest::of(bytes).into()),
            _ => bytes.manifest().await,
        };
        Ok(manifest.get_or_try_init(hash).await?.clone())
    }
}

struct InMemory(Unsaved);

impl AsRef<[u8]> for InMemory {
    fn as_ref(&self) -> &[u8] {
        self.0.bytes().in_memory().expect("it was made from memory")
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

    /// The table for one more reader, unless that must wait for the saved copies.
    pub fn admit(&self, table: TableId) -> Option<Unsaved> {
        self.get(table).filter(|Unsaved(held)| {
            let readers = held.readers.fetch_add(1, Relaxed);
            readers < FEW_READERS || readers * held.bytes.len() < FEW_BYTES
        })
    }
}

/// Asks `saver` to serve a table to this node, and says whether it will.
pub(crate) async fn find(node: Arc<StoreState>, access: Access, saver: Disk) -> bool {
    let Access { table, len, is_mapped } = access;
    let _turn = node.gates.of(table).lock_owned().await;
    if node.outlines.of_unsaved(table).is_some() {
        return true;
    }
    let is_whole = len <= if is_mapped { AT_ONCE_BYTES } else { CHUNK_BYTES as u64 };
    let mut ask = Inquiry { node: &node, saver: saver.id, table, is_whole, answer: None };
    let _ = node.peers.call(&saver, &mut ask).await;
    let Some((manifest, chunks)) = ask.answer else { return false };
    if is_whole {
        node.cache.keep_small(table, &manifest, &chunks);
    }
    node.outlines.add_unsaved(table, manifest, saver);
    true
}

struct Inquiry<'a> {
    node: &'a StoreState,
    saver: DiskId,
    table: TableId,
    is_whole: bool,
    answer: Option<(Arc<Manifest>, Vec<Bytes>)>,
}

impl Exchange for Inquiry<'_> {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        let &mut Inquiry { node, saver, table, is_whole, .. } = self;
        let wish = Wish::Unsaved { is_whole };
        on.send(&encode(&Request { to: node.name(saver), table, wish })).await?;
        let (incoming, mut chunks) = (on.split().0, Vec::new());
        let Reply::Sending(manifest) = recv_reply(incoming, SERVER_SILENCE).await? else {
            return Err(Failure::WrongBytes);
        };
        let Some(manifest) = manifest else { return Ok(()) };
        for index in (0..manifest.chunks()).filter(|_| is_whole) {
            chunks.push(recv_chunk(incoming, &manifest, index, SERVER_SILENCE).await?);
            node.fetched_bytes.fetch_add(chunks[index].len() as u64, Relaxed);
        }
        self.answer = Some((manifest, chunks));
        Ok(())
    }
}
