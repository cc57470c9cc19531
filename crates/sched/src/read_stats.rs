//! Which tasks read the large tables that they carry, and so cost a fetch to move.
//!
//! Most tasks only pass their references on. Nothing but their runs can tell the two apart.

use std::cmp::Reverse;
use std::time::Duration;

use allback_protocol::tables::{Access, LEAST_RENT_BYTES};
use allback_protocol::task::{Kind, LARGE_TABLE_BYTES, Label};
use allback_protocol::{JobId, TableId};

use crate::tuning::{ENOUGH_RUNS, FETCH_BYTES_PER_S, UNKNOWN_FETCH};

/// All that the scheduler can see of a reference.
pub trait Carried {
    /// What it refers to.
    fn table(&self) -> TableId;
    /// How many of the worker's tasks carry that table.
    fn carriers(&self) -> u32;
}

/// What lately ran on this worker, and what it read. In both lists the latest comes last.
#[derive(Default)]
pub struct ReadStats {
    /// By job and type of task.
    kinds: Vec<((JobId, Kind), KindReads)>,
    tables: Vec<(TableId, TableReads)>,
}

#[derive(Clone, Copy, Default)]
struct KindReads {
    runs: u32,
    /// What part of the last runs read a large table.
    reading: f32,
    /// The last such read.
    last: Option<Access>,
    /// The logarithm of how many seconds they took, so that a run that lost its core counts for little.
    log_run_s: Option<f32>,
}

/// A table that runs have read, or that readers have brought.
#[derive(Clone, Copy, Default)]
struct TableReads {
    /// Once a run has read it.
    len: Option<u64>,
    /// The longest that a run has waited for it here.
    waited: Duration,
    /// Of the last reader that came for it.
    label: Option<Label>,
}

/// How many types and tables it remembers, and how many of a task's tables it looks at.
const MAX_REMEMBERED: usize = 64;

impl ReadStats {
    /// Notes the largest table that a run has read, or is waiting to.
    pub fn note(&mut self, label: &Label, largest: Option<Access>) {
        let large = largest.filter(|access| access.len >= LARGE_TABLE_BYTES);
        let reads = touch(&mut self.kinds, (label.job, label.kind));
        reads.runs = reads.runs.saturating_add(1);
        reads.reading += (f32::from(large.is_some()) - reads.reading) / reads.runs.min(16) as f32;
        if let Some(access) = large {
            reads.last = large;
            touch(&mut self.tables, access.table).len = Some(access.len);
        }
    }

    /// Notes that a reader which carries these `tables` has arrived.
    pub fn note_reader(&mut self, label: &Label, tables: &[impl Carried]) {
        if let Some(table) = self.table_of(tables).filter(|_| !self.passes_on(label, 1)) {
            touch(&mut self.tables, table).label = Some(*label);
        }
    }

    /// Notes how long a run that carries these `tables` waited for bytes.
    pub fn time_wait(&mut self, tables: &[impl Carried], waited: Duration) {
        let table = self.table_of(tables);
        for (_, subject) in self.tables.iter_mut().filter(|(it, _)| Some(*it) == table) {
            subject.waited = subject.waited.max(waited);
        }
    }

    /// Notes how long a run took, without its wait for bytes.
    pub fn time(&mut self, label: &Label, run: Duration) {
        let reads = touch(&mut self.kinds, (label.job, label.kind));
        let log = run.as_secs_f32().max(1e-9).ln();
        reads.log_run_s = Some(reads.log_run_s.map_or(log, |mean| mean + (log - mean) / 16.0));
    }

    /// How long tasks with this label take, if any has finished.
    pub fn run(&self, label: &Label) -> Option<Duration> {
        self.get(label).log_run_s.map(|log| Duration::from_secs_f32(log.exp()))
    }

    /// Whether tasks with this label only pass their tables on. To say so takes at least `runs` runs.
    pub fn passes_on(&self, label: &Label, runs: u32) -> bool {
        let reads = self.get(label);
        reads.reading < 0.25 && reads.runs >= runs.max(1)
    }

    /// Whether runs here have read one of `tables`, or are waiting to.
    pub fn is_read_here(&self, tables: &[impl Carried]) -> bool {
        self.table_of(tables).is_some_and(|table| self.subject(table).len.is_some())
    }

    /// Whether a run that lacks a table had better start anew where the table is, if that takes `cost`.
    ///
    /// Tasks of a type that mostly reads go by their keys already. And a table that is missed here for the
    /// second time is popular enough to be worth a copy.
    pub fn should_follow(&self, label: &Label, access: Access, cost: Duration) -> bool {
        access.len >= LARGE_TABLE_BYTES
            && self.passes_on(label, ENOUGH_RUNS)
            && self.subject(access.table).len.is_none()
            && transfer_time(access.len) > cost
    }

    /// Which of its `tables` a reader is here for: the largest that runs have read. If there is none,
    /// it is the one that the fewest tasks carry, which is the slowest to earn a fetch elsewhere.
    pub fn table_of(&self, tables: &[impl Carried]) -> Option<TableId> {
        if let [only] = tables {
            return Some(only.table());
        }
        let tables = tables.iter().take(MAX_REMEMBERED);
        tables
            .max_by_key(|it| (self.subject(it.table()).len, Reverse(it.carriers())))
            .map(Carried::table)
    }

    /// The tables for which readers have lately come, each with the label of one.
    pub fn tables(&self) -> impl Iterator<Item = (Label, TableId)> {
        self.tables.iter().filter_map(|(table, subject)| Some((subject.label?, *table)))
    }

    /// How long another machine would take to fetch `table` for tasks with this label.
    pub fn fetch(&self, label: &Label, table: TableId) -> Duration {
        let TableReads { len, waited, .. } = self.subject(table);
        let Some(len) = len.or(self.get(label).last.map(|last| last.len)) else {
            return UNKNOWN_FETCH;
        };
        // A longer wait was for something else than the transfer, such as a worker that was away.
        waited.clamp(transfer_time(len), 10 * transfer_time(len))
    }

    /// What a task with this label costs a machine that lacks its table, if it reads only parts.
    pub fn rent(&self, label: &Label) -> Option<Duration> {
        let rents = self.get(label).last.is_some_and(|last| !last.is_mapped);
        rents.then(|| transfer_time(LEAST_RENT_BYTES))
    }

    fn get(&self, label: &Label) -> KindReads {
        find(&self.kinds, (label.job, label.kind))
    }

    fn subject(&self, table: TableId) -> TableReads {
        find(&self.tables, table)
    }
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / FETCH_BYTES_PER_S)
}

fn find<K: Eq, V: Copy + Default>(list: &[(K, V)], key: K) -> V {
    list.iter().rev().find(|(other, _)| *other == key).map(|(_, value)| *value).unwrap_or_default()
}

/// Makes an entry the latest, and forgets the earliest if there are too many.
fn touch<K: Eq, V: Default>(list: &mut Vec<(K, V)>, key: K) -> &mut V {
    match list.iter().rposition(|(other, _)| *other == key) {
        Some(at) => list[at..].rotate_left(1),
        None => {
            list.drain(..usize::from(list.len() == MAX_REMEMBERED));
            list.push((key, V::default()));
        }
    }
    &mut list.last_mut().expect("it was just put there").1
}
