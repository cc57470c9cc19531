//! Which bank is home to a job or pin: the one that keeps its name's shelf.
//!
//! The first bank begins with every shelf. It lends the empty ones out, and they come back when they are empty
//! and belong elsewhere. A shelf travels in a channel, as credit does, so it never has two keepers, and
//! a name never means two jobs. No job moves until its bank retires.
//!
//! A bank that drains gives back all of its shelves, and answers only for the names that it has. If it took new jobs,
//! it might never be rid of those that cannot move. `journal/homes.md` has the reasons.

pub(super) mod changes;
pub(super) mod deleted;
pub(super) mod forwarding;
mod names;
#[cfg(test)]
mod stories;

use allback_protocol::commit::Refusal;
use allback_protocol::message::Lane;
use allback_protocol::names::{Matter, Name};
use allback_protocol::{BankId, JobId};

pub(crate) use self::names::{Names, NamesMessage};
use super::Bank;
use super::channel::Item;

/// Refuses a matter that another bank answers for. This one would say that a job does not exist, or start it twice.
pub(crate) fn check(bank: &Bank, matter: Matter) -> Result<(), Refusal> {
    let home = match matter {
        _ if bank.has_parted_with_tables() => BankId::FIRST,
        Matter::Name(Name::Job(name)) if bank.jobs.named(&name).is_some() => bank.id,
        Matter::Name(Name::Pin(name)) if bank.pins.contains(&name) => bank.id,
        Matter::Name(name) => bank.directory.successor(bank.names.home(&name)),
        Matter::Jobs(home) if bank.knows(home) => home,
        Matter::Jobs(_) => BankId::FIRST,
    };
    if home == bank.id { Ok(()) } else { Err(Refusal::Elsewhere(home)) }
}

/// Why the bank that answers for a job does not have it.
pub(crate) fn why_missing(bank: &Bank, job: JobId) -> Refusal {
    match bank.directory.is_lost(job.home()) {
        true => Refusal::Lost(job.home()),
        false => Refusal::NoSuchJob,
    }
}

/// Sends shelves to where they belong, and tells the first bank what it has yet to hear of names.
pub(super) fn tend(bank: &mut Bank) {
    // Nothing may follow a retiring bank's last word.
    if !bank.has_parted_with_tables() {
        for (to, message) in bank.names.tend(bank.id, &bank.directory) {
            // A bank that drains deletes jobs whose shelves it has given back already.
            let drains = bank.removal(bank.id).is_some();
            let leaves = |shelf| match &message {
                _ if drains => bank.names.keeper(shelf) == to,
                NamesMessage::Shelves(shelves) => shelves.binary_search(&shelf).is_ok(),
                _ => false,
            };
            if let Some(deletions) = bank.jobs.deleted.take(leaves) {
                bank.channels.with(to).push(Lane::Credit, &Item::Deleted(deletions));
            }
            if (drains || matches!(message, NamesMessage::Shelves(_)))
                && let Some(forgotten) = bank.jobs.forgotten.clone().if_any()
            {
                bank.channels.with(to).push(Lane::Credit, &Item::Forgotten(forgotten));
            }
            bank.channels.with(to).push(Lane::Credit, &Item::Names(message));
        }
    }
}

/// Tells the first bank of the names that this entry has taken. Their callers wait for that.
pub(super) fn announce(bank: &mut Bank) {
    if let Some(message) = bank.names.take_new(&bank.directory) {
        bank.channels.with(BankId::FIRST).push(Lane::Credit, &Item::Names(message));
        bank.channels.is_credit_urgent = true;
    }
}
