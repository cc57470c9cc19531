//! Reserved ids: accounts that the worker's bank opens in advance, so that a put need not wait for one.
//!
//! The bank holds a share of each for this worker, as it does for a handle. A worker always has a few,
//! and gets more only while it uses them.

use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::limits::MAX_RESERVED_IDS;
use allback_protocol::link::Time;

use crate::ticket::Ticket;

const FEW: u32 = 4;
/// A stock that has not been filled up for this long goes back to what an idle worker has.
const IDLE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ReservedIds {
    tables: Vec<TableId>,
    /// How many were last ordered, and when.
    batch: u32,
    ordered_at: Time,
    is_awaited: bool,
    /// Whether they were nearly used up while the last order was on its way, so that the next must be larger.
    ran_low: bool,
    waiting: Vec<Ticket>,
}

impl ReservedIds {
    pub fn take(&mut self) -> Option<TableId> {
        let table = self.tables.pop();
        self.ran_low |= self.is_awaited && self.len() <= self.batch / 4;
        table
    }

    /// How many more to ask for, if it is time to. The answer must be [added](ReservedIds::add).
    pub fn order(&mut self, now: Time) -> Option<u32> {
        if self.is_awaited || self.len() > self.batch / 2 {
            return None;
        }
        let growth = if std::mem::take(&mut self.ran_low) { 2 } else { 1 };
        self.batch = (growth * self.batch).clamp(FEW, MAX_RESERVED_IDS);
        (self.ordered_at, self.is_awaited) = (now, true);
        Some(self.batch)
    }

    /// Takes the answer to an order, and names the runs that have waited for it.
    pub fn add(&mut self, tables: impl IntoIterator<Item = TableId>) -> Vec<Ticket> {
        self.tables.extend(tables);
        self.is_awaited = false;
        std::mem::take(&mut self.waiting)
    }

    /// Has a run wait for the next ids to come, if any are ordered. Says whether they are.
    pub fn wait_for(&mut self, ticket: Ticket) -> bool {
        self.waiting.extend(self.is_awaited.then_some(ticket));
        self.is_awaited
    }

    pub fn len(&self) -> u32 {
        self.tables.len() as u32
    }

    /// Whether there are more than an idle worker has.
    pub fn has_excess(&self) -> bool {
        self.batch > FEW
    }

    /// Takes out those that are no longer worth keeping.
    pub fn take_excess(&mut self, now: Time) -> Vec<TableId> {
        if self.is_awaited || now < self.ordered_at + IDLE || !self.has_excess() {
            return Vec::new();
        }
        (self.batch, self.ran_low) = (FEW, false);
        self.tables.split_off(self.len().min(FEW) as usize)
    }
}

#[test]
fn a_stock_grows_to_what_is_used_during_an_order_and_shrinks_when_it_is_not() {
    for order_ms in [5, 50, 500] {
        let (own, mut ids, mut serials) =
            (allback_protocol::BankId(1), ReservedIds::default(), 0..);
        let (mut on_its_way, mut last_wait) = (None, 0);
        for ms in (0..20_000).step_by(5) {
            if let Some((_, count)) = on_its_way.take_if(|(due, _)| *due < ms) {
                ids.add(serials.by_ref().take(count).map(|serial| TableId::new(own, serial)));
            }
            if ids.take().is_none() {
                last_wait = ms;
            }
            if let Some(count) = ids.order(Duration::from_millis(ms)) {
                on_its_way = Some((ms + order_ms, count as usize));
            }
        }
        assert!(last_wait < 10 * order_ms && ids.has_excess(), "{order_ms}: {last_wait}");
        if let Some((_, count)) = on_its_way {
            ids.add(serials.take(count).map(|serial| TableId::new(own, serial)));
        }
        assert!(!ids.take_excess(6 * IDLE).is_empty());
        assert!(ids.len() == FEW && !ids.has_excess());
    }
}
