//! Work that blocks, such as all that touches a file, is kept off the store's own thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinHandle;

/// More than a [`Drive`](crate::drive::Drive) can take, so a disk that hangs leaves some.
pub(crate) const MAX_BLOCKING_THREADS: usize = 32;

/// Runs `work` on the blocking pool. It runs to its end even if the caller stops waiting.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(start_blocking(work).await).await
}

/// Starts `work` on the blocking pool, or on this thread if the machine has no thread to give.
///
/// The pool panics in that case, and a task would be blamed for it.
pub(crate) fn start_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let work = Arc::new(Mutex::new(Some(work)));
    let run = move || work.lock().take().expect("a pool that panicked has not run it")();
    catch_unwind(AssertUnwindSafe(|| tokio::task::spawn_blocking(run.clone())))
        .unwrap_or_else(|_| tokio::spawn(async move { run() }))
}

/// A task's result, or its panic. A task is cancelled only when its caller is about to be.
pub(crate) async fn joined<T>(outcome: Result<T, tokio::task::JoinError>) -> T {
    match outcome {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}

#[test]
fn blocking_work_runs_when_no_thread_can_be_started() {
    let runtime = tokio::runtime::Builder::new_current_thread().thread_stack_size(1 << 60).build();
    assert_eq!(runtime.unwrap().block_on(blocking(|| 7)), 7);
}
