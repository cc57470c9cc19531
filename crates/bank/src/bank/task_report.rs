//! Results, counters and failures on their way to the home of a job or scope.

use allback_credit::{Ledger, Pool, Share};
use allback_protocol::bound::Bound;
use allback_protocol::commit::Report;
use allback_protocol::limits::{Limit, MAX_RESULTS_BYTES, result_bytes};
use allback_protocol::mark::Mark;
use allback_protocol::task::{Counters, Output, Tally};
use allback_protocol::{JobId, origins};
use serde::{Deserialize, Serialize};

use super::early_results::Early;
use super::results::{bytes_in_scope, split_off};
use super::rewind::doubts::Doubt;
use super::task::Task;

/// News for the home of a job or scope. It holds a share, so the closing cannot overtake it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TaskReport {
    pub share: Share,
    /// Of the [escrow](super::escrows) in which it must wait first.
    #[serde(default)]
    pub escrow: Option<Share>,
    /// The job in whose turn it travels. A scope's report without results may not know.
    pub job: Option<JobId>,
    /// What it adds to the [sum](super::marks) of its job or scope.
    #[serde(default)]
    pub marks: Mark,
    pub tally: Tally,
    /// What it adds to its job's [cost](super::cost), in microseconds of a slot.
    #[serde(default)]
    pub slot_us: u64,
    pub counters: Counters,
    pub outputs: Vec<Output>,
    /// A share for each reference in `outputs`.
    pub tables: Vec<Share>,
    /// Whether results were dropped on the way, because there were more than any job or scope may have.
    pub has_overflowed: bool,
    /// For a job.
    pub failure: Option<Failure>,
    /// For a scope, or for a job whose tasks a bank has begun to drop.
    pub ending: Option<Ending>,
    /// Whether its results are [expendable](super::expendable).
    #[serde(alias = "is_second")]
    pub is_expendable: bool,
    /// If it is not to be filed on arrival, because its run may yet turn out not to count.
    pub early: Option<Early>,
    #[serde(default)]
    pub doubt: Option<Doubt>,
}

/// A task that erred too often, or with no `errors`, one that cannot run at all.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub errors: u32,
    pub error: String,
}

/// Why not all of a scope's tasks will finish. The later variant prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Ending {
    /// One of them asked for that. The continuation runs, and is told.
    Cancelled,
    /// The job is ending early. The continuation must not run on a part of the results.
    Abandoned,
}

impl Failure {
    pub fn into_reason(self) -> String {
        let Failure { errors, error } = self;
        if errors == 0 { error } else { format!("{error} ({errors} attempts)") }
    }
}

impl TaskReport {
    pub fn empty(share: Share) -> TaskReport {
        let (tally, counters, outputs, tables) = Default::default();
        TaskReport {
            job: Some(share.account()),
            share,
            escrow: None,
            marks: Mark::ZERO,
            tally,
            slot_us: 0,
            counters,
            outputs,
            tables,
            has_overflowed: false,
            failure: None,
            ending: None,
            is_expendable: false,
            early: None,
            doubt: None,
        }
    }

    /// An empty report that goes the same way.
    pub fn sibling(&mut self, ledger: &mut Ledger) -> TaskReport {
        let escrow = self.escrow.as_mut().map(|share| ledger.split(share));
        TaskReport { job: self.job, escrow, ..TaskReport::empty(ledger.split(&mut self.share)) }
    }

    /// Whether a task has cancelled the scope that it is for.
    pub fn cancels(&self) -> bool {
        self.ending == Some(Ending::Cancelled)
    }

    /// Whether it may be added up with others.
    pub fn has_only_counts(&self) -> bool {
        self.outputs.is_empty()
            && self.failure.is_none()
            && self.ending.is_none()
            && self.doubt.is_none()
    }

    /// Takes such a report that goes the same way.
    pub fn add_counts(&mut self, more: TaskReport, ledger: &mut Ledger) {
        self.marks += more.marks;
        self.tally.merge(more.tally);
        self.counters.merge(&more.counters);
        self.has_overflowed |= more.has_overflowed;
        self.slot_us = self.slot_us.saturating_add(more.slot_us);
        more.discard(ledger);
    }

    /// Tells a scope that one of its tasks will never finish.
    pub fn abandoning(scope: Share) -> TaskReport {
        TaskReport { job: None, ending: Some(Ending::Abandoned), ..TaskReport::empty(scope) }
    }

    /// Fails the job that `share` is of.
    pub fn failing(share: Share, error: String) -> TaskReport {
        TaskReport { failure: Some(Failure { errors: 0, error }), ..TaskReport::empty(share) }
    }

    /// Fails the job of a task that has gone over a limit.
    pub fn over_limit(task: &mut Task, limit: Limit, ledger: &mut Ledger) -> TaskReport {
        let error = format!("a task at depth {} went {limit}", task.depth);
        TaskReport::failing(ledger.split(&mut task.job), error)
    }

    /// Gives a report its shares, from `pool`.
    pub fn accept(report: Report, job: JobId, pool: &mut Pool, ledger: &mut Ledger) -> TaskReport {
        let Report { account, escrow, marks, tally, counters, outputs, cancels, .. } = report;
        let tables = outputs.iter().flat_map(|output| &output.tables);
        let tables = tables.map(|&table| pool.withdraw(ledger, table)).collect();
        let (share, ending) = (pool.withdraw(ledger, account), cancels.map(|_| Ending::Cancelled));
        TaskReport {
            job: Some(job),
            escrow: escrow.map(|escrow| pool.withdraw(ledger, escrow)),
            marks,
            tally,
            counters,
            outputs,
            tables,
            ending,
            ..TaskReport::empty(share)
        }
    }

    /// Moves the results after the first `len` into a report of their own, if there are any.
    pub fn split_off(&mut self, len: usize, ledger: &mut Ledger) -> Option<TaskReport> {
        let (outputs, tables) = split_off(&mut self.outputs, &mut self.tables, len);
        (!outputs.is_empty()).then(|| TaskReport { outputs, tables, ..self.sibling(ledger) })
    }

    /// Takes more results of the same run, for the same scope.
    pub fn append(&mut self, mut more: TaskReport, ledger: &mut Ledger) {
        self.outputs.append(&mut more.outputs);
        self.tables.append(&mut more.tables);
        self.ending = self.ending.max(more.ending);
        more.discard(ledger);
        self.fit_to_scope(ledger);
    }

    /// Drops the results if no scope could take them all.
    pub fn fit_to_scope(&mut self, ledger: &mut Ledger) {
        if self.has_overflowed || bytes_in_scope(&self.outputs) > MAX_RESULTS_BYTES {
            self.overflow(ledger);
        }
    }

    /// What its results count for toward the limits of a job.
    pub fn results_bytes(&self) -> usize {
        self.outputs.iter().map(output_bytes).sum()
    }

    /// Moves the results into reports of their own, each of which stops growing at `enough_bytes`.
    pub fn split_results(&mut self, enough_bytes: usize, ledger: &mut Ledger) -> Vec<TaskReport> {
        let (mut parts, mut room) = (Vec::new(), 0);
        let mut tables = std::mem::take(&mut self.tables).into_iter();
        for output in std::mem::take(&mut self.outputs) {
            if room == 0 {
                parts.push(self.sibling(ledger));
                room = enough_bytes;
            }
            room = room.saturating_sub(output_bytes(&output));
            let part = parts.last_mut().expect("the first result made one");
            part.tables.extend(tables.by_ref().take(output.tables.len()));
            part.outputs.push(output);
        }
        parts
    }

    /// The part of [`TaskReport::results_bytes`] that is offers.
    pub fn offers_bytes(&self) -> usize {
        self.outputs.iter().filter(|it| it.bound.is_some()).map(output_bytes).sum()
    }

    /// Moves into a report of their own as many of the offers as fit in `room` bytes, if any does.
    pub fn split_offers(&mut self, mut room: usize, ledger: &mut Ledger) -> Option<TaskReport> {
        let fits = |_: &Bound, bytes| room.checked_sub(bytes).map(|left| room = left).is_some();
        self.extract_offers(fits, ledger)
    }

    /// Drops the offers that are not to be kept.
    pub fn retain_offers(&mut self, mut keep: impl FnMut(&Bound) -> bool, ledger: &mut Ledger) {
        if let Some(dropped) = self.extract_offers(|bound, _| !keep(bound), ledger) {
            dropped.discard(ledger);
        }
    }

    /// `is_moved` is shown each offer's bound and size.
    fn extract_offers(
        &mut self,
        mut is_moved: impl FnMut(&Bound, usize) -> bool,
        ledger: &mut Ledger,
    ) -> Option<TaskReport> {
        self.outputs.iter().find(|output| output.bound.is_some())?;
        self.extract(|it| it.bound.as_ref().is_some_and(|b| is_moved(b, output_bytes(it))), ledger)
    }

    /// Moves some of the results into a report of their own, if there are any such. `is_moved` is shown each in turn.
    pub fn extract(
        &mut self,
        mut is_moved: impl FnMut(&Output) -> bool,
        ledger: &mut Ledger,
    ) -> Option<TaskReport> {
        let (mut outputs, mut tables) = (Vec::new(), Vec::new());
        let mut shares = std::mem::take(&mut self.tables).into_iter();
        for output in std::mem::take(&mut self.outputs) {
            let to = match is_moved(&output) {
                true => (&mut outputs, &mut tables),
                false => (&mut self.outputs, &mut self.tables),
            };
            to.1.extend(shares.by_ref().take(output.tables.len()));
            to.0.push(output);
        }
        (!outputs.is_empty()).then(|| TaskReport { outputs, tables, ..self.sibling(ledger) })
    }

    /// Drops the results, and has the report tell its home that there were too many.
    pub fn overflow(&mut self, ledger: &mut Ledger) {
        (self.outputs, self.has_overflowed) = (Vec::new(), true);
        self.tables.drain(..).for_each(|share| ledger.give_back(share));
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.tables.iter().chain([&self.share]).chain(&self.escrow)
    }

    /// Gives back the shares of a report that has been filed, or must not arrive.
    pub fn discard(self, ledger: &mut Ledger) {
        let shares = self.tables.into_iter().chain([self.share]).chain(self.escrow);
        shares.for_each(|share| ledger.give_back(share));
    }
}

fn output_bytes(output: &Output) -> usize {
    result_bytes(
        origins::value(&output.payload, output.tables.iter().copied()),
        output.tables.len(),
    )
}

#[test]
fn a_result_counts_for_no_more_after_a_resume() {
    use allback_protocol::{BankId, TableId};
    let tables = (0..500).map(|serial| TableId::new(BankId::FIRST, serial)).collect();
    let mut output = Output { tables, payload: vec![1; 500], bound: None };
    let before = output_bytes(&output);
    origins::renumber(&mut output.payload, &mut output.tables, |(account, origin)| {
        (TableId::new(BankId(1), account.serial()), origin)
    });
    assert!(output.payload.len() > 4000);
    assert_eq!(output_bytes(&output), before);
}
