//! Whether the copies that a putter reports are still there.
//!
//! A report may be of any age, and a disk may since have come back from an old image, or have set its copy aside. So
//! home makes an **inquiry**: it asks the disks' workers itself, once it has the report. An answer counts for that inquiry
//! and that worker alone, however long it takes, since anything may happen to a disk between two workers.

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::tables::Copies;
use allback_protocol::{TableId, WorkerId};

pub(crate) struct Inquiries {
    /// The number of the last. Each leader begins with another.
    number: u64,
    /// When each worker was first chosen for a copy of each table that is not saved yet.
    chosen: BTreeMap<TableId, BTreeMap<WorkerId, Time>>,
    open: BTreeMap<TableId, Inquiry>,
}

struct Inquiry {
    number: u64,
    putter: WorkerId,
    report: Copies,
    /// Whether each worker that was asked has its copy, once it has said.
    answers: BTreeMap<WorkerId, Option<bool>>,
}

/// A worker that was chosen so lately is not asked. Its copy is younger than a silence that home would notice.
const YOUNG: Time = Time::from_millis(900);

impl Inquiries {
    pub fn new(seed: u64) -> Inquiries {
        Inquiries { number: seed, chosen: BTreeMap::new(), open: BTreeMap::new() }
    }

    pub fn note_chosen(&mut self, table: TableId, worker: WorkerId, now: Time) {
        self.chosen.entry(table).or_default().entry(worker).or_insert(now);
    }

    /// The number of the inquiry about `report`, and those of its `keepers` that have yet to answer.
    pub fn unanswered(
        &mut self,
        putter: WorkerId,
        report: &Copies,
        keepers: impl Iterator<Item = WorkerId>,
        now: Time,
    ) -> (u64, Vec<WorkerId>) {
        let table = report.table;
        if self.open.get(&table).is_none_or(|it| it.report != *report) {
            self.number = self.number.wrapping_add(1);
            let (number, report, answers) = (self.number, report.clone(), BTreeMap::new());
            self.open.insert(table, Inquiry { number, putter, report, answers });
        }
        let Inquiry { number, answers, .. } = self.open.get_mut(&table).expect("it is there now");
        let chosen = self.chosen.get(&table);
        let is_young = |it| chosen.and_then(|all| all.get(&it)).is_some_and(|&at| now < at + YOUNG);
        let owes = |&it: &WorkerId| {
            *answers.entry(it).or_insert_with(|| is_young(it).then_some(true)) != Some(true)
        };
        (*number, keepers.filter(owes).collect())
    }

    /// Gives the putter and its report, if this was the last answer that they waited for.
    pub fn handle_answer(
        &mut self,
        from: WorkerId,
        (table, number): (TableId, u64),
        has_copy: bool,
    ) -> Option<(WorkerId, Copies)> {
        let inquiry = self.open.get_mut(&table).filter(|it| it.number == number)?;
        let is_news = inquiry.answers.get_mut(&from)?.replace(has_copy) != Some(has_copy);
        let is_over = !has_copy || inquiry.answers.values().all(Option::is_some);
        (is_news && is_over).then(|| (inquiry.putter, inquiry.report.clone()))
    }

    /// Whether `worker` has said that it lacks the copy which `report` names.
    pub fn has_denied(&self, worker: WorkerId, report: &Copies) -> bool {
        let inquiry = self.open.get(&report.table).filter(|it| it.report == *report);
        inquiry.and_then(|it| it.answers.get(&worker)) == Some(&Some(false))
    }

    /// The put goes on, so what has been said of its copies will be out of date.
    pub fn end(&mut self, table: TableId) {
        self.open.remove(&table);
    }

    pub fn forget(&mut self, table: TableId) {
        self.end(table);
        self.chosen.remove(&table);
    }

    pub fn remembered(&self) -> usize {
        self.chosen.len() + self.open.len()
    }
}
