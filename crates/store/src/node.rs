use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use allback_protocol::ClusterId;
use allback_protocol::tables::DiskId;

use crate::cache::Cache;
use crate::folder::Folder;
use crate::home::Homes;
use crate::peers::Peers;

/// What all of a store's tasks share.
pub(crate) struct Node {
    pub cluster: OnceLock<ClusterId>,
    pub folder: Option<Arc<Folder>>,
    pub cache: Cache,
    pub homes: Homes,
    pub peers: Peers,
    pub fetched_bytes: AtomicU64,
}

impl Node {
    pub fn owns(&self, disk: DiskId) -> bool {
        self.folder.as_ref().is_some_and(|folder| folder.id == disk)
    }

    /// How a request names the node that has `disk`.
    pub fn name(&self, disk: DiskId) -> (Option<ClusterId>, DiskId) {
        (self.cluster.get().copied(), disk)
    }
}

/// Runs `work` on the blocking pool. It runs to its end even if the caller stops waiting.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work).await).await
}

/// A task's result, or its panic. A task is cancelled only when its caller is about to be.
pub(crate) async fn joined<T>(outcome: Result<T, tokio::task::JoinError>) -> T {
    match outcome {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
