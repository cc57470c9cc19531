//! What a client may ask of a home if its credential confines it to one owner's jobs.

use allback_protocol::commit::{Refusal, Request};
use allback_protocol::resumption::Order;

use crate::Bank;

/// Refuses a request unless it is for `owner` alone. To the client, another's job is one that does not exist.
pub(in crate::bank) fn confine(
    bank: &Bank,
    owner: &str,
    request: &mut Request,
) -> Result<(), Refusal> {
    let is_foreign = |job| bank.jobs.get(job).is_some_and(|it| it.settings.owner != owner);
    let refuse_if = |holds: bool, refusal| if holds { Err(refusal) } else { Ok(()) };
    // There is no default, so that a new request cannot be open to all by oversight.
    match request {
        Request::Submit { options, .. } => options.confine(owner),
        Request::Update(job, options) => {
            refuse_if(is_foreign(*job), Refusal::NoSuchJob).and_then(|()| options.confine(owner))
        }
        Request::Resume(Order::Look(head) | Order::Begin(head)) => {
            refuse_if(bank.jobs.named(&head.job.name).is_some_and(is_foreign), Refusal::NameTaken)?;
            // The client has the copy, and may have written anything into it.
            let weight = &mut head.job.settings.owner_weight;
            *weight = (*weight).min(Default::default());
            head.options.confine(owner)
        }
        Request::Cancel(job)
        | Request::Delete(job)
        | Request::Retry(job)
        | Request::Suspend(job, _)
        | Request::SetProgram { job, .. }
        | Request::KeepProgram(job)
        | Request::KeepOutput { job, .. }
        | Request::Resume(
            Order::Ask(job) | Order::Add(job, _) | Order::Finish(job, _) | Order::Abandon(job),
        ) => refuse_if(is_foreign(*job), Refusal::NoSuchJob),
        Request::Pin { name, .. } | Request::Unpin { name, .. } | Request::KeepPinned { name } => {
            refuse_if(!is_pin_of(owner, name), Refusal::Confined)
        }
        // No home serves the others.
        Request::Remove(_)
        | Request::OpenTable
        | Request::OpenTableWith(_)
        | Request::ReserveIds { .. }
        | Request::Fill { .. }
        | Request::KeepReferences(_)
        | Request::KeepBorrowed(_)
        | Request::NameType(..)
        | Request::Forward { .. } => Err(Refusal::Confined),
    }
}

/// Pins have no owner, so a confined client has those whose names begin with its own and a slash.
pub(crate) fn is_pin_of(owner: &str, pin: &str) -> bool {
    pin.split_once('/').is_some_and(|(prefix, _)| prefix == owner)
}
