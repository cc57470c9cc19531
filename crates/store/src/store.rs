//! The store as its node sees it, and the thread behind it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use allback_net::{Listener, Security};
use allback_protocol::tables::{Copies, Disk, FromCatalog, Usage};
use allback_protocol::{ClusterId, TableId, WorkerId};
use bytes::Bytes;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::blocking::{blocking, joined};
use crate::cache::Cache;
use crate::folder::Folder;
use crate::home::Homes;
use crate::node::Node;
use crate::peers::Peers;
use crate::{Mapped, Options, Role, SendHome, StoreError, fetch, put, serve, upkeep};

/// One node's table bytes. Clones share them, and dropping the last clone stops the store.
///
/// Its work runs on a thread of its own, so that table bytes never delay the caller's heartbeats.
/// Its futures work on any executor, and dropping one cancels it.
#[derive(Clone)]
pub struct Store {
    node: Arc<Node>,
    disk: Option<Arc<Disk>>,
    orders: mpsc::UnboundedSender<FromCatalog>,
    thread: Arc<Thread>,
}

impl Store {
    /// Locks the data folder and starts to listen, if `role` and `options` call for a disk.
    pub async fn start(
        options: Options,
        security: Security,
        role: Role,
        send: SendHome,
    ) -> Result<Store, StoreError> {
        let thread = Arc::new(Thread::start().map_err(StoreError::Start)?);
        let (orders, inbox) = mpsc::unbounded_channel();
        let (node, disk) = thread.run(open(options, security, role, send, inbox)).await?;
        Ok(Store { node, disk: disk.map(Arc::new), orders, thread })
    }

    /// This node's disk, for its bank to list.
    pub fn disk(&self) -> Option<Disk> {
        self.disk.as_deref().cloned()
    }

    /// The cluster that this node belongs to, if it or its data folder has ever joined one.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.node.cluster.get().copied()
    }

    /// Notes that this node has a new identity. It refuses to change clusters, because there the
    /// same ids name other tables.
    pub fn joined(&self, cluster: ClusterId, identity: WorkerId) -> Result<(), StoreError> {
        let ours = *self.node.cluster.get_or_init(|| cluster);
        if ours != cluster {
            return Err(StoreError::OtherCluster { ours, theirs: cluster });
        }
        let node = self.node.clone();
        self.thread.runtime.spawn(async move {
            // Frees that were meant for an earlier identity are lost.
            upkeep::audit(&node);
            if let Some(folder) = node.folder.clone()
                && let Err(error) = blocking(move || folder.dedicate(cluster)).await
            {
                tracing::warn!("worker {identity} cannot write to its data folder: {error}");
            }
        });
        Ok(())
    }

    /// Takes a message from a table's home.
    pub fn handle(&self, message: FromCatalog) {
        let _ = self.orders.send(message);
    }

    /// Refuses a table that this node could never map.
    pub fn check_len(&self, len: u64) -> Result<(), StoreError> {
        let budget = self.node.cache.budget;
        if len > budget { Err(StoreError::OverBudget { len, budget }) } else { Ok(()) }
    }

    /// Saves the bytes of a table whose account the caller has opened and holds a share of.
    ///
    /// It returns once they are on disks in enough failure domains and home has recorded that. It
    /// waits for as long as there are too few domains. After [`StoreError::TablesFull`] or
    /// [`StoreError::Stalled`] it may be called again with the same bytes.
    pub async fn save(&self, table: TableId, bytes: Bytes) -> Result<(), StoreError> {
        let copies = self.save_unrecorded(table, bytes).await?;
        self.thread.run(put::record(self.node.clone(), copies)).await
    }

    /// Like [`Store::save`], but the caller must tell home of the copies.
    pub async fn save_unrecorded(
        &self,
        table: TableId,
        bytes: Bytes,
    ) -> Result<Copies, StoreError> {
        self.check_len(bytes.len() as u64)?;
        self.thread.run(put::save(self.node.clone(), table, bytes)).await
    }

    /// Maps a saved table of `len` bytes that the caller holds a share of.
    ///
    /// It waits for as long as no live worker has a copy. It waits briefly and then gives
    /// [`StoreError::Stalled`] if it can reach none of those that have, or
    /// [`StoreError::TablesFull`] if mapped tables leave no room.
    pub async fn map(&self, table: TableId, len: u64) -> Result<Mapped, StoreError> {
        if let Some(mapped) = self.try_map(table) {
            return Ok(mapped);
        }
        self.check_len(len)?;
        self.thread.run(fetch::map(self.node.clone(), table, len)).await
    }

    /// Maps a table if it is in memory already.
    pub fn try_map(&self, table: TableId) -> Option<Mapped> {
        self.node.cache.get(table)?.try_map()
    }

    /// How much this node holds now.
    pub fn usage(&self) -> Usage {
        let Node { folder, cache, fetched_bytes, .. } = &*self.node;
        Usage {
            saved_bytes: folder.as_ref().map_or(0, |folder| folder.saved_bytes()),
            memory_bytes: cache.used_bytes.load(Relaxed),
            peak_memory_bytes: cache.peak_bytes.load(Relaxed),
            fetched_bytes: fetched_bytes.load(Relaxed),
            budget_bytes: cache.budget,
        }
    }
}

async fn open(
    options: Options,
    security: Security,
    role: Role,
    send: SendHome,
    orders: mpsc::UnboundedReceiver<FromCatalog>,
) -> Result<(Arc<Node>, Option<Disk>), StoreError> {
    let mut node = Node {
        cluster: Default::default(),
        folder: None,
        cache: Cache::new(options.memory_budget, options.as_files),
        homes: Homes::new(send),
        peers: Peers::new(security.clone()),
        fetched_bytes: 0.into(),
    };
    let (mut disk, mut listener) = (None, None);
    if let (Role::Disk, Some(dir)) = (role, &options.dir) {
        tracing::info!(dir = %dir.display(), "reading the data folder");
        // Nothing else runs on this thread yet, so it may block.
        let (folder, cluster) = Folder::open(dir, options.disk_budget.unwrap_or(u64::MAX))?;
        let bound = listener.insert(Listener::bind(&options.listen, security).await?).local_addr();
        let (address, domain) = (options.address(bound), options.failure_domain());
        disk = Some(Disk { id: folder.id, address, domain });
        node.cluster = cluster.map(Into::into).unwrap_or_default();
        node.folder = Some(Arc::new(folder));
    }
    let node = Arc::new(node);
    tokio::spawn(upkeep::obey_homes(node.clone(), orders));
    tokio::spawn(upkeep::audit_regularly(node.clone()));
    if let Some(listener) = listener {
        tokio::spawn(serve::serve(node.clone(), listener));
        tokio::spawn(upkeep::scrub(node.clone()));
    }
    Ok((node, disk))
}

/// The store's thread, which runs until this is dropped.
struct Thread {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl Thread {
    fn start() -> std::io::Result<Thread> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(16)
            .thread_name("table-files")
            .build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let run = move || drop(runtime.block_on(stopped));
        let thread = thread::Builder::new().name("tables".into()).spawn(run)?;
        Ok(Thread { runtime: handle, running: Some((stop, thread)) })
    }

    async fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        joined(AbortOnDropHandle::new(self.runtime.spawn(work)).await).await
    }
}

impl Drop for Thread {
    /// Waits for the thread, so that the data folder is unlocked once the store is gone.
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            if thread.thread().id() != thread::current().id() {
                let _ = thread.join();
            }
        }
    }
}
