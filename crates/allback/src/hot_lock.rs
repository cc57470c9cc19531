//! A lock for what all of a worker's threads take between any two tasks.

use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};

/// Whoever is on a core when this is released gets it.
///
/// `parking_lot`'s lock is fairer: now and then it is handed to a waiter that is asleep. With more
/// threads than cores, all the others then queue up until that one is given a core.
pub(crate) struct HotLock<T>(Mutex<T>);

impl<T> HotLock<T> {
    pub fn new(value: T) -> Self {
        HotLock(Mutex::new(value))
    }

    /// A panic while it was held is for the panicking thread to report.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The same, unless another thread has it.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.0.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}
