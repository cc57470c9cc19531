//! Reserved ids: accounts that are opened in advance, so that a put need not wait for one.
//!
//! The bank holds a share of each for this worker, as it does for a handle. A worker always has a few
//! of its own bank's. It gets more, and those of other banks for deep tables, only while it uses them.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::limits::MAX_RESERVED_IDS;
use allback_protocol::link::Time;
use allback_protocol::{BankId, TableId};

use crate::ticket::Ticket;

const FEW: u32 = 4;
/// A stock that has not been filled up for this long goes back to what an idle worker has.
const IDLE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ReservedIds {
    by_home: BTreeMap<BankId, Supply>,
    waiting: Vec<Ticket>,
}

#[derive(Default)]
struct Supply {
    tables: Vec<TableId>,
    /// How many were last ordered, and when.
    batch: u32,
    ordered_at: Time,
    is_awaited: bool,
    /// Whether it was nearly used up while the last order was on its way, so that the next must be larger.
    ran_low: bool,
}

impl ReservedIds {
    pub fn take(&mut self, home: BankId) -> Option<TableId> {
        let stock = self.by_home.get_mut(&home)?;
        let table = stock.tables.pop();
        stock.ran_low |= stock.is_awaited && stock.tables.len() as u32 <= stock.batch / 4;
        table
    }

    /// How many more to ask `home` for, if it is time to. The answer must be [added](ReservedIds::add).
    pub fn order(&mut self, home: BankId, now: Time) -> Option<u32> {
        let stock = self.by_home.entry(home).or_default();
        if stock.is_awaited || stock.tables.len() as u32 > stock.batch / 2 {
            return None;
        }
        let growth = if std::mem::take(&mut stock.ran_low) { 2 } else { 1 };
        stock.batch = (growth * stock.batch).clamp(FEW, MAX_RESERVED_IDS);
        (stock.ordered_at, stock.is_awaited) = (now, true);
        Some(stock.batch)
    }

    pub fn add(&mut self, home: BankId, tables: impl IntoIterator<Item = TableId>) {
        let stock = self.by_home.entry(home).or_default();
        stock.tables.extend(tables);
        stock.is_awaited = false;
    }

    /// Has a run wait for the next reserved ids to come, if any of `home`'s are ordered. Says whether
    /// they are.
    pub fn wait_for(&mut self, home: BankId, ticket: Ticket) -> bool {
        let is_awaited = self.by_home.get(&home).is_some_and(|stock| stock.is_awaited);
        self.waiting.extend(is_awaited.then_some(ticket));
        is_awaited
    }

    /// Ends all of those waits.
    pub fn wake(&mut self) -> impl Iterator<Item = Ticket> {
        self.waiting.drain(..)
    }

    pub fn len(&self) -> u32 {
        self.by_home.values().map(|stock| stock.tables.len() as u32).sum()
    }

    /// Whether there are more than an idle worker has.
    pub fn has_excess(&self, own: BankId) -> bool {
        self.by_home.iter().any(|(&home, stock)| home != own || stock.batch > FEW)
    }

    /// Takes out those that are no longer worth keeping.
    pub fn take_excess(&mut self, own: BankId, now: Time) -> Vec<TableId> {
        let mut excess = Vec::new();
        self.by_home.retain(|&home, stock| {
            if stock.is_awaited
                || now < stock.ordered_at + IDLE
                || home == own && stock.batch == FEW
            {
                return true;
            }
            let kept = if home == own { stock.tables.len().min(FEW as usize) } else { 0 };
            excess.extend(stock.tables.drain(kept..));
            (stock.batch, stock.ran_low) = (FEW, false);
            home == own
        });
        excess
    }
}

#[test]
fn a_stock_grows_to_what_is_used_during_an_order_and_shrinks_when_it_is_not() {
    for order_ms in [5, 50, 500] {
        let (own, mut ids, mut serials) = (BankId(1), ReservedIds::default(), 0..);
        let (mut on_its_way, mut last_wait) = (None, 0);
        for ms in (0..20_000).step_by(5) {
            if let Some((_, count)) = on_its_way.take_if(|(due, _)| *due < ms) {
                ids.add(own, serials.by_ref().take(count).map(|serial| TableId::new(own, serial)));
            }
            if ids.take(own).is_none() {
                last_wait = ms;
            }
            if let Some(count) = ids.order(own, Duration::from_millis(ms)) {
                on_its_way = Some((ms + order_ms, count as usize));
            }
        }
        assert!(last_wait < 10 * order_ms && ids.has_excess(own), "{order_ms}: {last_wait}");
        if let Some((_, count)) = on_its_way {
            ids.add(own, serials.take(count).map(|serial| TableId::new(own, serial)));
        }
        assert!(!ids.take_excess(own, 6 * IDLE).is_empty());
        assert!(ids.len() == FEW && !ids.has_excess(own));
    }
}
