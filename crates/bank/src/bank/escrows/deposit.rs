//! Opens an escrow, from the [`Deposit`] that its understudy comes with.

use std::collections::BTreeSet;

use allback_credit::{Ledger, Share};
use allback_protocol::escrow::Deposit;
use allback_protocol::mark::Mark;
use allback_protocol::task::{Members, Output};
use allback_protocol::{TableId, WorkerId, codec};

use super::pen::Pen;
use super::{Escrow, fail_job, fates};
use crate::Bank;
use crate::bank::opening::Opening;
use crate::bank::task::Task;
use crate::bank::task_report::{Ending, TaskReport};

/// Opens an escrow for so many of the children that follow its `understudy`.
pub(in crate::bank) fn open(
    bank: &mut Bank,
    mut understudy: Task,
    members: Members,
    opening: &mut Opening,
) {
    let Some((putter, tables, pen)) = unwrap(&mut understudy, members.marks, &mut bank.ledger)
    else {
        fail_job(bank, &mut understudy, "a worker has sent a malformed escrow".into());
        return bank.drop_task(understudy);
    };
    let (mut unsaved, mut is_doomed) = (BTreeSet::new(), false);
    for table in tables {
        match bank.catalog.get(table) {
            Some(record) if record.digest.is_some() => {}
            Some(record) if !record.is_given_up => _ = unsaved.insert(table),
            None if table.home() == bank.id && bank.catalog.has_closed(table) => {}
            // It will never be saved, or this bank would not hear of it. Nothing takes it off the list.
            _ => (_, is_doomed) = (unsaved.insert(table), true),
        }
    }
    let (share, job) = (bank.ledger.open(), understudy.job());
    let (id, line_weight) =
        (share.account(), understudy.line_weight.saturating_add(members.weight));
    understudy.since = bank.events.now();
    bank.parts.stir(job);
    bank.totals.escrows_opened += 1;
    bank.escrows.insert(id, Escrow { understudy, putter, unsaved, is_doomed, pen });
    fates::decide(bank, id);
    opening.begin_escrow((share, line_weight), job, members.count, &mut bank.ledger);
}

/// Makes an understudy a task like any other. Gives its putter, its unsaved tables, and the reports that it would make
/// if it had run and spawned members with these `marks`.
fn unwrap(
    task: &mut Task,
    marks: Mark,
    ledger: &mut Ledger,
) -> Option<(WorkerId, Vec<TableId>, Pen)> {
    let Deposit { putter, unsaved, task: own, tally, counters, results, cancels } =
        codec::decode(&task.payload).ok()?;
    let references = results.iter().try_fold(own.tables, |sum, it| sum.checked_add(it.tables));
    references.filter(|&all| all == task.references().len())?;

    let tables = Vec::from_iter(task.tables.drain(task.first_reference() + own.tables..));
    let mut ids = tables.iter().map(Share::account);
    let outputs = Vec::from_iter(results.iter().map(|result| Output {
        tables: ids.by_ref().take(result.tables).collect(),
        payload: result.payload.to_vec(),
        bound: None,
    }));
    task.payload = own.payload.into();

    let counts = TaskReport { tally, counters, ..TaskReport::empty(ledger.split(&mut task.job)) };
    let recipient = match task.scope_mut() {
        Some(scope) => ledger.split(scope),
        None => ledger.split(&mut task.job),
    };
    let results = TaskReport {
        job: Some(task.job()),
        marks: marks + -task.mark,
        outputs,
        tables,
        ending: (cancels && task.is_scoped).then_some(Ending::Cancelled),
        ..TaskReport::empty(recipient)
    };
    let mut pen = Pen::default();
    [counts, results].into_iter().for_each(|report| pen.hold(report, ledger));
    Some((putter, unsaved, pen))
}
