//! Leads a call to the id that its job has now. Clients may ask by any that it has had, and all else knows only the latest.

use allback_protocol::commit::Request;
use allback_protocol::message::Query;
use allback_protocol::resumption::Order;

use crate::Bank;

/// The orders of a load, and those that speak of one account's tables, stay with that account.
pub(in crate::bank) fn resolve_request(bank: &Bank, request: &mut Request) {
    use Request::{Cancel, Delete, KeepOutput, Resume, Retry, SetProgram, Suspend, Update};
    if let Cancel(id)
    | Delete(id)
    | Retry(id)
    | Update(id, _)
    | Suspend(id, _)
    | SetProgram { job: id, .. }
    | KeepOutput { job: id, .. }
    | Resume(Order::Protect(id) | Order::BackedUp(id, _) | Order::Trouble(id, _)) = request
    {
        *id = bank.jobs.current(*id);
    }
}

/// A query that waits must be led anew after each entry, since its job may go back meanwhile.
pub(crate) fn resolve_query(bank: &Bank, query: &mut Query) {
    use Query::{Attend, Best, Job, Lemma, Lemmas, Outputs};
    if let Job { job, .. }
    | Attend(job)
    | Outputs { job, .. }
    | Lemmas { job, .. }
    | Lemma(job, _)
    | Best { job, .. } = query
    {
        *job = bank.jobs.current(*job);
    }
}
