//! What a disk knows of its copies beyond where they are: which bytes each table must have, and which
//! copies it cannot vouch for. It touches no file.
//!
//! A copy that could not be read as it should is **set aside**: it is neither served nor counted, so home
//! has it made anew. But it is not deleted before that has happened, and is tried again now and then. The
//! error may pass, and the other copies may be worse off.

use std::time::{Duration, Instant};

use allback_protocol::TableId;
use allback_protocol::tables::Digest;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Standing {
    /// It begins empty in each process, since a copy's own checksum proves only that it is whole.
    expected: FxHashMap<TableId, Expected>,
    aside: FxHashMap<TableId, Retry>,
    failures: u64,
}

/// The bytes that a table has on this disk, or is being given.
#[derive(Clone, Copy)]
pub(crate) struct Expected {
    pub digest: Digest,
    /// Whether they are known to be the table's for good. Until then its put may begin anew with others.
    pub is_confirmed: bool,
    /// Whether a worker or home has said so. What only a client has is not reported as a copy, nor passed on.
    pub is_vouched: bool,
}

struct Retry {
    at: Instant,
    pause: Duration,
}

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(30);

impl Standing {
    pub fn expected(&self, table: TableId) -> Option<Expected> {
        self.expected.get(&table).copied()
    }

    /// Takes `new` in place of what is not confirmed, and says whether that is news of the table's bytes.
    pub fn expect(&mut self, table: TableId, new: Expected) -> bool {
        let old = self.expected(table);
        if old.is_some_and(|old| old.is_confirmed) && !new.is_confirmed {
            return false;
        }
        self.expected.insert(table, new);
        old.is_none_or(|old| old.digest != new.digest)
    }

    /// The tables of which it expects anything.
    pub fn tables(&self) -> Vec<TableId> {
        self.expected.keys().copied().collect()
    }

    /// Forgets what it expected of tables that have been freed.
    pub fn forget(&mut self, tables: &[TableId]) {
        tables.iter().for_each(|table| _ = self.expected.remove(table));
        if self.expected.capacity() > 4 * self.expected.len().max(1024) {
            self.expected.shrink_to_fit();
        }
    }

    pub fn is_aside(&self, table: TableId) -> bool {
        self.aside.contains_key(&table)
    }

    pub fn aside(&self) -> Vec<TableId> {
        self.aside.keys().copied().collect()
    }

    /// Says whether it was not set aside already.
    pub fn set_aside(&mut self, table: TableId) -> bool {
        let (is_new, pause) = (!self.is_aside(table), FIRST_RETRY);
        self.aside.entry(table).or_insert(Retry { at: Instant::now() + pause, pause });
        self.failures += u64::from(is_new);
        is_new
    }

    pub fn failures(&self) -> u64 {
        self.failures
    }

    /// The copy has proved sound, or has been replaced or deleted. Says whether it was set aside.
    pub fn clear(&mut self, table: TableId) -> bool {
        self.aside.remove(&table).is_some()
    }

    /// The copies that are set aside, and are to be tried again now.
    pub fn take_due(&mut self) -> Vec<TableId> {
        let now = Instant::now();
        let due = self.aside.iter_mut().filter(|(_, retry)| retry.at <= now);
        let put_off = |(&table, retry): (&TableId, &mut Retry)| {
            retry.pause = LAST_RETRY.min(2 * retry.pause);
            retry.at = now + retry.pause;
            table
        };
        due.map(put_off).collect()
    }
}
