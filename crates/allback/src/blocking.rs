//! How a call waits, on whatever thread it is made.

/// Blocks until `work` is ready.
///
/// The caller may be in a task of its own Tokio runtime. Such a task may use Tokio's channels, which ours are,
/// only so often before it yields, and a call that blocks never does. So this is outside that budget.
pub(crate) fn wait<T>(work: impl Future<Output = T>) -> T {
    pollster::block_on(tokio::task::unconstrained(work))
}
