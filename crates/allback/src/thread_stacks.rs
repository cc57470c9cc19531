//! How much stack the user's code gets.

use std::thread;

/// Provers recurse deeply, and a stack costs only what is used of it.
pub(crate) const STACK_BYTES: usize = 16 << 20;

/// A thread on which the user's code can recurse as deeply as in a task. It has twice the stack, since the
/// compiler may give the same code larger frames where another function calls it.
pub(crate) fn large_stack() -> thread::Builder {
    thread::Builder::new().stack_size(2 * STACK_BYTES)
}
