//! The link between a worker and a Python process that runs its tasks.
//!
//! Such a process is a prover: the worker starts it, gives it one task at a time, and may kill it. But its tasks
//! may take only microseconds, and to wake a process through a socket takes longer than that. So after its first line
//! the two talk through shared memory. The package has the other side, in `python/src/link.rs`.

pub(crate) mod parent;
pub mod ring;
pub(crate) mod serve;
pub(crate) mod starts;
pub mod wire;
