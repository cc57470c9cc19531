//! Gives the tasks and results of one page their shares.
//!
//! A share that is dropped keeps its account open for ever. So all of a record is checked before any of it is made.

use allback_credit::{Ledger, Share};
use allback_protocol::limits::{MAX_FLUSHES, MAX_PAYLOAD_BYTES};
use allback_protocol::suspension::records;
use allback_protocol::task::Output;
use allback_protocol::{BankId, JobId, TableId, WorkerId};
use rustc_hash::FxHashMap;

use super::{Fault, require};
use crate::bank::accounts::results::Results;
use crate::bank::events::Events;
use crate::bank::tasks::failures::Replacement;
use crate::bank::tasks::recheck::Hearing;
use crate::bank::tasks::spent_names::SpentNames;
use crate::bank::tasks::task::{History, Task};

/// A page has up to about so many tasks. If each took half of what is left, most would get a single unit.
const HOLDERS: u32 = 1 << 16;
/// More than a continuation has with all of its results, and few enough for their shares to fit in a batch.
const MOST_REFERENCES: usize = 300_000;

pub(super) struct Maker<'a> {
    job: JobId,
    tables: FxHashMap<TableId, &'a mut Share>,
}

impl<'a> Maker<'a> {
    pub fn new(job: JobId, tables: &'a mut [Share]) -> Maker<'a> {
        Maker { job, tables: tables.iter_mut().map(|share| (share.account(), share)).collect() }
    }

    pub fn job(&self) -> JobId {
        self.job
    }

    pub fn share_of_job(&self, ledger: &mut Ledger) -> Share {
        ledger.issue(self.job).expect("the load keeps the job open")
    }

    pub fn check_outputs(&self, outputs: &[Output]) -> Result<(), Fault> {
        outputs.iter().try_for_each(|Output { tables, payload, bound }| {
            require(payload.len() <= MAX_PAYLOAD_BYTES, "a result is too large")?;
            require(
                bound.as_ref().is_none_or(|it| !it.score.as_f64().is_nan()),
                "a bound is no number",
            )?;
            self.check_tables(tables)
        })
    }

    pub fn check_task(&self, task: &records::Task) -> Result<(), Fault> {
        // A continuation that has its results is bounded by the size of a page.
        let fits = task.kind.has_results() || task.payload.len() <= MAX_PAYLOAD_BYTES;
        let flushes =
            task.history.as_ref().map_or(0, |it| it.flushed.len().max(it.spent_names.len()));
        require(fits && flushes <= MAX_FLUSHES, "a task is too large")?;
        self.check_tables(&task.tables)
    }

    /// The same for one that may yet be given results. With two lots of those, it would not fit in a message.
    pub fn check_waiting_task(&self, task: &records::Task) -> Result<(), Fault> {
        require(task.payload.len() <= MAX_PAYLOAD_BYTES, "a task is too large")?;
        self.check_task(task)
    }

    pub fn results(&mut self, ledger: &mut Ledger, outputs: Vec<Output>) -> Results {
        let tables = self.shares(ledger, outputs.iter().flat_map(|output| &output.tables));
        Results::new(outputs, tables)
    }

    pub fn task(
        &mut self,
        own: BankId,
        events: &Events,
        ledger: &mut Ledger,
        record: records::Task,
        scope: Option<Share>,
    ) -> Task {
        let records::Task {
            kind,
            payload,
            tables,
            scope: _,
            depth,
            priority,
            family,
            mark,
            history,
        } = record;
        let history = history.map(|history| {
            let records::History {
                flushed,
                spent_names,
                spent_by_content,
                flushed_as,
                json_kind,
                needs,
                is_given_up,
                parked: _,
                sticky,
                shunned,
                witnesses,
            } = *history;
            let spent_names = SpentNames::from_record((spent_names, spent_by_content));
            let replacement = is_given_up.then_some(Replacement::Due);
            History {
                flushed,
                spent_names,
                flushed_as,
                json_kind,
                needs,
                replacement,
                hearing: Hearing::of(witnesses),
                sticky,
                shunned,
                ..History::default()
            }
            .into()
        });
        let (job, tables) = (self.share_of_job(ledger), self.shares(ledger, tables.iter()));
        let first = Task::first(job, kind, tables, &payload, WorkerId::reader(own));
        let since = events.now();
        let mut task = Task { depth, priority, family, mark, since, history, ..first };
        scope.into_iter().for_each(|scope| _ = task.enter_scope(scope));
        task
    }

    fn check_tables(&self, tables: &[TableId]) -> Result<(), Fault> {
        require(tables.len() <= MOST_REFERENCES, "a value has too many tables")?;
        require(tables.iter().all(|it| self.tables.contains_key(it)), "a table is missing")
    }

    fn shares<'t>(
        &mut self,
        ledger: &mut Ledger,
        of: impl Iterator<Item = &'t TableId>,
    ) -> Vec<Share> {
        let split = |table| {
            let share = self.tables.get_mut(table).expect("it has been checked");
            ledger.split_among(share, HOLDERS)
        };
        of.map(split).collect()
    }
}
