//! Tables that are asked for before they are saved.
//!
//! A task's put may return before its save. The putter then keeps saying that it is at it. Readers are told who that
//! is, and get their sources as soon as there are any. If it is fenced or falls silent, they are told that too. That is a guess, on which
//! no promise rests: whether an escrow is void is decided in the log.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::tables::Answer;
use allback_protocol::{TableId, WorkerId};

use super::{Action, Placer};
use crate::{Catalog, Change, Record};

/// Two leases. A putter that lives says so ten times meanwhile.
const SILENCE: Time = Time::from_secs(5);
/// A new leader has heard within this time from every putter that it has not fenced. Runs that wait for a lost table are in
/// vain, and P5 allows 5 s of that.
const FIRST_SILENCE: Time = Time::from_secs(3);
/// A longer time between two timeouts is the leader's own pause, and no putter's silence.
const LONGEST_TICK: Time = Time::from_secs(1);

#[derive(Default)]
pub(super) struct UnsavedTables {
    by_id: BTreeMap<TableId, Unsaved>,
    /// For how long this leader has listened, and when that was last brought up to date.
    listened: Time,
    ticked_at: Time,
}

struct Unsaved {
    /// Who is saving it, and whether that is obstructed.
    putter: Option<(WorkerId, bool)>,
    /// How long the leader had listened at the putter's last word, or else at the first question.
    heard: Time,
    /// Whether its putter is no longer live.
    is_forsaken: bool,
    /// Who waits for its sources, whether it will pass the table on, and when it last asked.
    readers: BTreeMap<WorkerId, (bool, Time)>,
}

impl UnsavedTables {
    pub fn tick(&mut self, now: Time) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now));
        self.listened += passed.min(LONGEST_TICK);
    }

    /// Whether a putter has lately said that it is saving `table`.
    pub fn is_being_saved(&self, table: TableId) -> bool {
        matches!(self.news(table), Some(Answer::Unsaved { .. }))
    }

    pub fn forget(&mut self, table: TableId) {
        self.by_id.remove(&table);
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    fn entry(&mut self, table: TableId) -> &mut Unsaved {
        let (heard, readers) = (self.listened, BTreeMap::new());
        let new = Unsaved { putter: None, heard, is_forsaken: false, readers };
        self.by_id.entry(table).or_insert(new)
    }

    fn news(&self, table: TableId) -> Option<Answer> {
        let unsaved = self.by_id.get(&table)?;
        let silence = if unsaved.putter.is_some() { SILENCE } else { FIRST_SILENCE };
        if unsaved.is_forsaken || self.listened >= unsaved.heard + silence {
            return Some(Answer::Forsaken);
        }
        unsaved.putter.map(|(putter, is_obstructed)| Answer::Unsaved { putter, is_obstructed })
    }
}

impl Placer {
    /// Takes word that `from` is still saving `table`.
    pub(super) fn note_saving(
        &mut self,
        from: WorkerId,
        table: TableId,
        is_obstructed: bool,
        catalog: &Catalog,
        now: Time,
    ) {
        if self.look_up(from, table, catalog).is_none_or(|it| it.digest.is_some()) {
            return;
        }
        // It is told of the free at once, which ends its save.
        self.holders.entry(table).or_default().insert(from, now);
        let (heard, unsaved) = (self.unsaved.listened, self.unsaved.entry(table));
        unsaved.heard = heard;
        if unsaved.putter.replace((from, is_obstructed)).is_none() {
            for reader in Vec::from_iter(unsaved.readers.keys().copied()) {
                self.answer(reader, table, Answer::Unsaved { putter: from, is_obstructed });
            }
        }
    }

    /// Tells the readers of each unsaved table whose putter `is_gone`. Call it with every timeout.
    pub fn handle_gone_putters(&mut self, is_gone: impl Fn(WorkerId) -> bool) {
        let mut readers = Vec::new();
        for (&table, unsaved) in self.unsaved.by_id.iter_mut().filter(|it| !it.1.is_forsaken) {
            if unsaved.putter.is_some_and(|(putter, _)| is_gone(putter)) {
                unsaved.is_forsaken = true;
                readers.extend(unsaved.readers.keys().map(|&reader| (reader, table)));
            }
        }
        readers.into_iter().for_each(|(it, table)| self.answer(it, table, Answer::Forsaken));
    }

    /// Takes word that `from` will never save `table`.
    pub(super) fn note_given_up(&mut self, from: WorkerId, table: TableId, catalog: &Catalog) {
        match self.look_up(from, table, catalog) {
            None => {}
            Some(record) if record.digest.is_some() => self.answer(from, table, Answer::Recorded),
            Some(record) if record.is_given_up => self.answer(from, table, Answer::GivenUp),
            Some(_) => self.actions.push_back(Action::Propose(Change::GivenUp(table))),
        }
    }

    /// Has `reader` wait for the sources of `table`, which has none yet.
    pub(super) fn put_off(
        &mut self,
        reader: WorkerId,
        table: TableId,
        record: &Record,
        passes_on: bool,
        now: Time,
    ) {
        self.unsaved.entry(table).readers.insert(reader, (passes_on, now));
        let news = record.is_given_up.then_some(Answer::GivenUp).or(self.unsaved.news(table));
        news.into_iter().for_each(|news| self.answer(reader, table, news));
    }

    /// Answers those who have waited for `table`, if it is saved now.
    pub(super) fn answer_readers(&mut self, table: TableId, catalog: &Catalog) {
        let Some(record) = catalog.get(table).filter(|it| it.digest.is_some()) else { return };
        let readers = self.unsaved.by_id.remove(&table).into_iter().flat_map(|it| it.readers);
        for (reader, (passes_on, asked_at)) in readers {
            self.locate(reader, table, record, passes_on, asked_at);
        }
    }
}
