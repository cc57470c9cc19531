//! The tables that readers ask for in vain, so that an operator can be told.

use std::collections::BTreeMap;

use allback_protocol::TableId;
use allback_protocol::link::Time;

/// A worker that restarts is back sooner than this, and a new leader has heard of every disk.
const LONG: Time = Time::from_secs(3);
/// A reader that waits asks again much more often than this.
const MEMORY: Time = Time::from_secs(2);
/// An operator needs examples, not all of them.
const MAX_TABLES: usize = 16;

/// When each table was first and last asked for with no copy on a live worker.
#[derive(Default)]
pub(crate) struct Missed(BTreeMap<TableId, (Time, Time)>);

impl Missed {
    pub fn note(&mut self, table: TableId, now: Time) {
        if self.0.len() < MAX_TABLES || self.0.contains_key(&table) {
            self.0.entry(table).or_insert((now, now)).1 = now;
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, (_, last)| now < *last + MEMORY);
    }

    pub fn for_long(&self) -> impl Iterator<Item = TableId> {
        let long = self.0.iter().filter(|(_, (first, last))| *last >= *first + LONG);
        long.map(|(&table, _)| table)
    }
}
