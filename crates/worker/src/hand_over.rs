//! Which of its disk's copies a leaving worker must still stay for.
//!
//! It lists them to their homes until each is released or freed. So only the homes of its own tables need
//! answer, and no message or leader that is lost matters.
//!
//! A release says only that other disks had the table then. So the worker goes only once its disk is closed, and
//! a single short **round** has released all that is on it.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::Time;
use allback_protocol::{BankId, TableId};

pub(crate) struct HandOver {
    /// The tables on its disk that are not freed.
    copies: BTreeSet<TableId>,
    /// Those that this round has not released.
    awaited: BTreeSet<TableId>,
    round: u32,
    /// When the round's first list was sent.
    began: Option<Time>,
    /// A round that takes longer is followed by another. It doubles, so that a long list on a slow link ends too.
    fresh_for: Duration,
    /// Whether the disk takes no more copies, so that no table can be added.
    is_closed: bool,
    /// The last table that was listed, while a pass through the awaited is under way.
    reached: Option<TableId>,
    ask_at: Time,
    pause: Duration,
}

/// Between the parts of a pass, and after the first pass, which only has the homes take note.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Homes say by themselves when a table has become safe, so later passes only make up for losses.
const LAST_PAUSE: Duration = Duration::from_secs(1);
/// Those two for each table of a long list. A home that gets lists faster than it reads them never catches up.
const PAUSES_PER_TABLE: (Duration, Duration) =
    (Duration::from_micros(20), Duration::from_micros(200));
const FRESH_FOR: Duration = Duration::from_millis(500);

impl HandOver {
    pub fn new(copies: Vec<TableId>) -> HandOver {
        let (round, began, is_closed, reached, ask_at) = Default::default();
        let copies = BTreeSet::from_iter(copies);
        let (awaited, fresh_for, pause) = (copies.clone(), FRESH_FOR, FIRST_PAUSE);
        HandOver { copies, awaited, round, began, fresh_for, is_closed, reached, ask_at, pause }
    }

    /// Takes the disk's last list, unless it has had that.
    pub fn close(&mut self, copies: Vec<TableId>) {
        if !std::mem::replace(&mut self.is_closed, true) {
            self.copies = copies.into_iter().collect();
            self.begin_round();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn round(&self) -> u32 {
        self.round
    }

    pub fn release(&mut self, round: u32, tables: &[TableId], now: Time) {
        if round != self.round || self.awaited.is_empty() {
            return;
        }
        tables.iter().for_each(|table| _ = self.awaited.remove(table));
        let is_stale = self.began.is_some_and(|began| now > began + self.fresh_for);
        if self.is_closed && self.awaited.is_empty() && is_stale {
            self.fresh_for *= 2;
            self.begin_round();
        }
    }

    pub fn free(&mut self, tables: &[TableId], now: Time) {
        tables.iter().for_each(|table| _ = self.copies.remove(table));
        self.release(self.round, tables, now);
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
        self.began.get_or_insert(now);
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
        self.ask_at = now + if self.reached.is_some() { FIRST_PAUSE } else { self.next_pause() };
        lists
    }

    fn next_pause(&mut self) -> Duration {
        let tables = self.awaited.len() as u32;
        let longest = LAST_PAUSE.max(PAUSES_PER_TABLE.1 * tables);
        let pause = self.pause.clamp(PAUSES_PER_TABLE.0 * tables, longest);
        self.pause = 3 * pause;
        pause
    }

    fn begin_round(&mut self) {
        (self.awaited, self.round) = (self.copies.clone(), self.round + 1);
        (self.began, self.reached, self.ask_at, self.pause) = (None, None, Time::ZERO, FIRST_PAUSE);
    }
}

#[test]
fn only_fresh_releases_of_the_last_list_let_a_worker_go() {
    let tables = [0, 1].map(|serial| TableId::new(BankId::FIRST, serial));
    let (mut hand_over, late) = (HandOver::new(tables.into()), Time::from_secs(20));
    hand_over.release(0, &tables, Time::ZERO);
    hand_over.close(tables.into());
    hand_over.release(0, &tables, Time::ZERO);
    assert_eq!(hand_over.awaited(), 2, "those releases are older than the last list");

    hand_over.poll(std::iter::empty(), Time::ZERO);
    hand_over.release(1, &tables[..1], Time::ZERO);
    hand_over.release(1, &tables[1..], late);
    assert_eq!(hand_over.poll(std::iter::empty(), late), [(BankId::FIRST, tables.to_vec())]);
    hand_over.release(2, &tables, late);
    hand_over.close(tables.into());
    assert_eq!(hand_over.awaited(), 0);
}

#[test]
fn a_long_list_is_repeated_less_often() {
    for (tables, passes) in [(10, 33), (50_000, 5)] {
        let mut hand_over =
            HandOver::new((0..tables).map(|n| TableId::new(BankId::FIRST, n)).collect());
        let lists =
            (0..30_000).flat_map(|ms| hand_over.poll(std::iter::empty(), Time::from_millis(ms)));
        let listed: usize = lists.map(|(_, tables)| tables.len()).sum();
        assert!((2 * tables..=(passes + 1) * tables).contains(&(listed as u64)), "{listed}");
    }
}
