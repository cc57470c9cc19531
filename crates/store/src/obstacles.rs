//! The tables that this node waits for in vain: no byte of theirs moves until something else changes.
//!
//! Whoever waits says so each time that it has tried. A transfer that is merely slow never does.

use std::time::Duration;

use allback_protocol::TableId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Longer than any pause between two tries.
const LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Obstacles(Mutex<FxHashMap<TableId, Instant>>);

impl Obstacles {
    /// A try has found no answer from the table's home, no copy of it, or no disk for it.
    pub fn note(&self, table: TableId) {
        self.0.lock().insert(table, Instant::now());
    }

    pub fn has(&self, table: TableId) -> bool {
        self.0.lock().get(&table).is_some_and(|noted| noted.elapsed() < LIFETIME)
    }

    /// Forgets what has grown old.
    pub fn tidy(&self) {
        self.0.lock().retain(|_, noted| noted.elapsed() < LIFETIME);
    }
}
