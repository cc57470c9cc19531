//! After a roll call, a bank trades no credit until every other bank has vouched for it.
//!
//! A roll call takes the best log on the disks, and cannot know that they were not all rolled back. If
//! they were, the bank holds tasks that it has given away already, and only the bank that took them can
//! tell. Any other would take the same credit twice, and close an account early.
//!
//! Nor does it act as a home. It may have forgotten jobs and pins, and would deny them, leave them out of a list, or start them twice.
//!
//! The roll call and the end of the doubt are both in the log, so each leader knows if it must doubt.

use std::collections::BTreeSet;

use allback_protocol::BankId;
use allback_protocol::commit::Refusal;
use allback_protocol::link::Time;
use allback_protocol::message::Query;
use allback_protocol::names::Matter;

use super::ServerState;
use super::leader::Leader;
use crate::Bank;
use crate::bank::homes;
use crate::command::Command;

impl Leader {
    /// The banks that have yet to vouch for this one.
    pub fn missing_witnesses(&self, bank: &Bank) -> Vec<BankId> {
        let vouches =
            |id| id == bank.id || self.peers.get(&id).is_some_and(|peer| peer.vouches(bank));
        // The first bank must be among them, since it alone knows of every bank.
        let banks: BTreeSet<_> = bank.directory.ids().chain([BankId::FIRST]).collect();
        banks.into_iter().filter(|&id| self.doubts() && !vouches(id)).collect()
    }

    /// Refuses a query about a job or pin that this bank cannot answer for, or not yet.
    pub fn check_home(&self, bank: &Bank, query: &Query, now: Time) -> Result<(), Refusal> {
        let Some(matter) = matter_of(bank, query) else { return Ok(()) };
        homes::check(bank, matter)?;
        if (self.doubts() || self.may_be_written_off(bank, now))
            && !finds_a_running_job(bank, query)
        {
            // The caller asks again, as it does while a shelf is on its way. So no request is kept here.
            return Err(Refusal::Elsewhere(bank.id));
        }
        Ok(())
    }

    pub fn resolve_doubt(&mut self, state: &mut ServerState, now: Time) {
        let Some(roll_call) = self.doubted_roll_call else { return };
        if self.missing_witnesses(&state.bank).is_empty() {
            self.doubted_roll_call = None;
            self.proposals.push(&Command::Vouched { roll_call });
            self.peers.values().for_each(|peer| peer.invite_batches(&mut state.links));
            self.update_peers(state, now);
        }
    }
}

/// What `bank` must be home to in order to answer, if anything.
pub(super) fn matter_of(bank: &Bank, query: &Query) -> Option<Matter> {
    query.matter().or(matches!(query, Query::Jobs { .. }).then_some(Matter::Jobs(bank.id)))
}

/// To say that a job still runs settles nothing, and `explain` needs it to name the missing witness.
fn finds_a_running_job(bank: &Bank, query: &Query) -> bool {
    match query {
        Query::JobNamed(name) => bank.jobs.named(name).is_some_and(|it| bank.jobs.is_open(it)),
        &Query::Job { job, wait: false } => bank.jobs.is_open(job),
        _ => false,
    }
}
