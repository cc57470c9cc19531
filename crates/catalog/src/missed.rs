//! The tables that readers ask for in vain, and their jobs, so that an operator can be told.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::link::Time;
use allback_protocol::{JobId, TableId};

/// A worker that restarts is back sooner than this, and a new leader has heard of every disk.
const LONG: Time = Time::from_secs(3);
/// A reader that waits asks again much more often than this.
const MEMORY: Time = Time::from_secs(2);
/// An operator needs examples, not all of them.
const MAX_TABLES: usize = 16;
/// But a job that is not named does not go back to its backup.
const MAX_JOBS: usize = 1000;

/// What was asked for with no copy on a live worker.
#[derive(Default)]
pub(crate) struct Missed {
    /// Each with the last job that was said to wait for it.
    tables: BTreeMap<TableId, (Span, Option<JobId>)>,
    /// Each with the last table that it was said to wait for. Its readers may take turns.
    jobs: BTreeMap<JobId, (Span, TableId)>,
}

/// When something was first and last heard of.
#[derive(Clone, Copy)]
struct Span(Time, Time);

impl Missed {
    pub fn note(&mut self, table: TableId, job: Option<JobId>, now: Time) {
        if self.tables.len() < MAX_TABLES || self.tables.contains_key(&table) {
            let (span, known) = self.tables.entry(table).or_insert((Span(now, now), None));
            (span.1, *known) = (now, job.or(*known));
        }
        if let Some(job) = job.filter(|it| self.jobs.len() < MAX_JOBS || self.jobs.contains_key(it))
        {
            let (span, last) = self.jobs.entry(job).or_insert((Span(now, now), table));
            (span.1, *last) = (now, table);
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.tables.retain(|_, (span, _)| now < span.1 + MEMORY);
        self.jobs.retain(|_, (span, _)| now < span.1 + MEMORY);
    }

    pub fn for_long(&self) -> BTreeSet<(TableId, Option<JobId>)> {
        let is_long = |Span(first, last): Span| last >= first + LONG;
        let tables = self.tables.iter().filter(|(_, it)| is_long(it.0));
        let jobs = self.jobs.iter().filter(|(_, it)| is_long(it.0));
        let jobs = jobs.map(|(&job, &(_, table))| (table, Some(job)));
        tables.map(|(&table, &(_, job))| (table, job)).chain(jobs).collect()
    }
}

#[test]
fn each_job_is_named_however_many_tables_are_missed() {
    let id = |serial| TableId::new(allback_protocol::BankId::FIRST, serial);
    let mut missed = Missed::default();
    for second in 0..4 {
        let now = Time::from_secs(second);
        (0..100).for_each(|table| missed.note(id(table), Some(id(1000)), now));
        missed.note(id(200 + second), Some(id(1001)), now);
        missed.forget_old(now);
    }
    assert!(missed.for_long().contains(&(id(203), Some(id(1001)))));
    assert_eq!(missed.for_long().len(), MAX_TABLES + 2);
}
