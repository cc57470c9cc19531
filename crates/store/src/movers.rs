//! The threads that move large tables.
//!
//! Decrypting, checking and storing bytes takes a core for every few hundred megabytes a second. On
//! the store's own thread that would cap a worker below its network, and small tables would queue
//! behind large ones. A worker that only meets small tables never starts these threads.

use std::panic::catch_unwind;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::blocking::{MAX_BLOCKING_THREADS, joined};

#[derive(Default)]
pub(crate) struct Movers {
    /// `None` if there is only one core, or the machine had no thread to give.
    handle: OnceLock<Option<Handle>>,
    runtime: Mutex<Option<Runtime>>,
}

/// Up to here, waking another thread costs about as much as it gains.
const SMALL_BYTES: u64 = 1 << 20;
const MAX_THREADS: usize = 4;

impl Movers {
    /// Runs a transfer of about so many `bytes`. Dropping the future cancels it.
    pub async fn run<T: Send + 'static>(
        &self,
        bytes: u64,
        transfer: impl Future<Output = T> + Send + 'static,
    ) -> T {
        match (bytes > SMALL_BYTES).then(|| self.handle.get_or_init(|| self.start())) {
            Some(Some(movers)) => {
                joined(AbortOnDropHandle::new(movers.spawn(transfer)).await).await
            }
            _ => transfer.await,
        }
    }

    /// Ends the threads. It blocks, for at most `patience`.
    pub fn stop(&self, patience: Duration) {
        if let Some(runtime) = self.runtime.lock().take() {
            runtime.shutdown_timeout(patience);
        }
    }

    fn start(&self) -> Option<Handle> {
        let cores = std::thread::available_parallelism().ok().filter(|cores| cores.get() > 1)?;
        let build = || {
            Builder::new_multi_thread()
                .enable_all()
                .worker_threads(cores.get().min(MAX_THREADS))
                .max_blocking_threads(MAX_BLOCKING_THREADS)
                .thread_name("table-movers")
                .build()
        };
        let runtime = catch_unwind(build).ok()?.ok()?;
        Some(self.runtime.lock().insert(runtime).handle().clone())
    }
}
