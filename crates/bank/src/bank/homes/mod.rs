//! Which bank is home to a job or pin: the one that keeps its name's shelf.
//!
//! The first bank begins with every shelf. It lends the empty ones out, and they come back when they are empty
//! and belong elsewhere. A shelf travels in a channel, as credit does, so it never has two keepers, and
//! a name never means two jobs. No job moves until its bank retires.
//!
//! A bank that drains gives back all of its shelves, and answers only for the names that it has. If it took new jobs,
//! it might never be rid of those that cannot move. `journal/homes.md` has the reasons.

pub(crate) mod changes;
pub(crate) mod deleted;
pub(crate) mod envelope;
pub(crate) mod forwarding;
mod names;
#[cfg(test)]
mod stories;

use allback_protocol::commit::Refusal;
use allback_protocol::message::Lane;
use allback_protocol::{BankId, JobId};

pub use self::forwarding::check;
pub(crate) use self::names::{Names, NamesMessage};
use super::accounts::jobs::Jobs;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::exchange::item::Item;
use super::removal::Removals;

/// Why the bank that answers for a job does not have it.
pub(crate) fn why_missing(directory: &Directory, job: JobId) -> Refusal {
    match directory.is_lost(job.home()) {
        true => Refusal::Lost(job.home()),
        false => Refusal::NoSuchJob,
    }
}

impl Names {
    /// Sends shelves to where they belong, and tells the first bank what it has yet to hear of names.
    pub(crate) fn send_shelves(
        &mut self,
        own: BankId,
        jobs: &mut Jobs,
        directory: &Directory,
        removals: &Removals,
        channels: &mut Channels,
    ) {
        // Nothing may follow a retiring bank's last word.
        if !removals.has_parted_with_tables() {
            for (to, message) in self.tend(own, directory) {
                // A bank that drains deletes jobs whose shelves it has given back already.
                let drains = directory.removal(own).is_some();
                let leaves = |shelf| match &message {
                    _ if drains => self.keeper(shelf) == to,
                    NamesMessage::Shelves(shelves) => shelves.binary_search(&shelf).is_ok(),
                    _ => false,
                };
                if let Some(deletions) = jobs.deleted.take(leaves) {
                    channels.with(to).push(Lane::Credit, &Item::Deleted(deletions));
                }
                if (drains || matches!(message, NamesMessage::Shelves(_)))
                    && let Some(forgotten) = jobs.forgotten.clone().if_any()
                {
                    channels.with(to).push(Lane::Credit, &Item::Forgotten(forgotten));
                }
                channels.with(to).push(Lane::Credit, &Item::Names(message));
            }
        }
    }

    /// Tells the first bank of the names that this entry has taken. Their callers wait for that.
    pub(crate) fn announce(&mut self, directory: &Directory, channels: &mut Channels) {
        if let Some(message) = self.take_new(directory) {
            channels.with(BankId::FIRST).push(Lane::Credit, &Item::Names(message));
            channels.is_credit_urgent = true;
        }
    }
}
