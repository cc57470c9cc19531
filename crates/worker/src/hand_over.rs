//! Which of its disk's copies a leaving worker must still stay for.
//!
//! It lists them to their homes until each is released or freed. So only the homes of its own tables need
//! answer, and no message or leader that is lost matters.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::Time;
use allback_protocol::{BankId, TableId};

pub(crate) struct HandOver {
    /// The tables that it stays for.
    awaited: BTreeSet<TableId>,
    /// Those that it no longer does.
    released: BTreeSet<TableId>,
    /// Whether the disk takes no more copies, so that no table can be added.
    is_closed: bool,
    /// The last table that was listed, while a round is under way.
    reached: Option<TableId>,
    ask_at: Time,
    pause: Duration,
}

/// Between the parts of a round, and after the first round, which only has the homes take note.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Homes say by themselves when a table has become safe, so later rounds only make up for losses.
const LAST_PAUSE: Duration = Duration::from_secs(1);

impl HandOver {
    pub fn new(copies: Vec<TableId>) -> HandOver {
        let (released, is_closed, reached, ask_at) = Default::default();
        let awaited = copies.into_iter().collect();
        HandOver { awaited, released, is_closed, reached, ask_at, pause: FIRST_PAUSE }
    }

    /// Takes the disk's last list.
    pub fn close(&mut self, copies: Vec<TableId>) {
        self.awaited = copies.into_iter().filter(|it| !self.released.contains(it)).collect();
        (self.is_closed, self.ask_at, self.pause) = (true, Time::ZERO, FIRST_PAUSE);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn release(&mut self, tables: &[TableId]) {
        tables.iter().for_each(|table| _ = self.awaited.remove(table));
        self.released.extend(tables);
    }

    pub fn awaited(&self) -> usize {
        self.awaited.len()
    }

    pub fn poll_timeout(&self) -> Time {
        self.ask_at
    }

    /// The lists to send now. Each of the `banks` gets one, or it would go on placing copies here.
    pub fn poll(
        &mut self,
        banks: impl Iterator<Item = BankId>,
        now: Time,
    ) -> Vec<(BankId, Vec<TableId>)> {
        if now < self.ask_at {
            return Vec::new();
        }
        let rest = self.awaited.range((self.reached.map_or(Unbounded, Excluded), Unbounded));
        let part = Vec::from_iter(rest.copied().take(MAX_LISTED));
        let by_home = part.chunk_by(|a, b| a.home() == b.home());
        let mut lists = Vec::from_iter(by_home.map(|tables| (tables[0].home(), tables.to_vec())));
        if self.reached.is_none() {
            let others =
                BTreeSet::from_iter(banks.filter(|&it| lists.iter().all(|list| list.0 != it)));
            lists.extend(others.into_iter().map(|bank| (bank, Vec::new())));
        }
        self.reached = part.get(MAX_LISTED - 1).copied();
        self.ask_at = now + if self.reached.is_some() { FIRST_PAUSE } else { self.pause };
        if self.reached.is_none() {
            self.pause = LAST_PAUSE.min(3 * self.pause);
        }
        lists
    }
}
