//! Hides the verdict of a protected job until a client has found the tables of its results.
//!
//! No task waits for a lost table that only a result refers to. So such a job is **unconfirmed** when its account closes,
//! whether or not it has a backup.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::commit::Refusal;
use allback_protocol::status::Verdict;
use allback_protocol::{JobId, TableId};

use crate::Bank;
use crate::bank::jobs::Job;
use crate::bank::jobs::protection::Role;

const PAGE_TABLES: usize = 10_000;

/// A job's account is about to close.
pub(in crate::bank) fn withhold_verdict(bank: &mut Bank, id: JobId) {
    let job = bank.jobs.get(id).filter(|it| it.may_rewind() && it.role() == Role::Leading);
    if job.is_some_and(|job| !page(bank, (id, job), None).is_empty()) {
        bank.jobs.protection_mut(id).expect("it may rewind").role = Role::Unconfirmed;
    }
}

/// A page of the tables that an unconfirmed job waits for. An empty one means that there are no more, so any other job is refused.
pub(crate) fn tables_of(
    bank: &Bank,
    id: JobId,
    after: Option<TableId>,
) -> Result<Vec<TableId>, Refusal> {
    let job = bank.jobs.get(id).filter(|it| it.is_unconfirmed()).ok_or(Refusal::NoSuchJob)?;
    Ok(page(bank, (id, job), after))
}

/// A client has found them all.
pub(in crate::bank) fn confirm(bank: &mut Bank, id: JobId) {
    if bank.jobs.get(id).is_some_and(Job::is_unconfirmed) {
        super::reveal(bank, id, None);
    }
}

/// A client has found that this one was written off. The job goes back, or else fails.
pub(in crate::bank) fn refute(bank: &mut Bank, id: JobId, table: TableId) {
    if bank.jobs.get(id).is_some_and(Job::is_unconfirmed) && !super::strand(bank, id) {
        let reason = format!("table {table} of its results was written off, and it has no backup");
        super::end(bank, id, Verdict::Failed { reason });
    }
}

fn page(bank: &Bank, (id, job): (JobId, &Job), after: Option<TableId>) -> Vec<TableId> {
    let ((results, offers), rest) = (job.tables(), (after.map_or(Unbounded, Excluded), Unbounded));
    let lemmas = bank.lemmas.tables_of(id).filter(|_| job.keeps_lemmas());
    let pages = lemmas.into_iter().chain([results]).flat_map(|it| it.range(rest).take(PAGE_TABLES));
    let all = pages.map(|(&table, _)| table).chain(offers.filter(|&it| Some(it) > after));
    BTreeSet::from_iter(all).into_iter().take(PAGE_TABLES).collect()
}
