//! Every limit on what a task or client can make, and on the messages that carry it.
//!
//! `docs/limits.md` states the same for users, and a test keeps the two alike.

/// The largest encoded task or result. Anything larger belongs in a table.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// The longest name of a job, pin, counter or task type.
pub const MAX_NAME_BYTES: usize = 256;
/// A task's error is cut to this length.
pub const MAX_ERROR_BYTES: usize = 4 << 10;
/// The most counters that one job may have.
pub const MAX_COUNTERS: usize = 1024;
/// The most that the results of one scope may add up to. Anything larger belongs in a table.
pub const MAX_RESULTS_BYTES: usize = 4 << 20;

/// The largest commit. A worker splits what it has to say, so that its commits stay well below this.
pub const MAX_COMMIT_BYTES: usize = 14 << 20;
