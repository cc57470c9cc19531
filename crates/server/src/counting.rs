//! Tells the homes of jobs how many of their [unfinished](unfinished_changes) tasks are at this bank.

use allback_protocol::link::Time;

use super::ServerState;
use super::proposals::Proposals;
use allback_bank::Command;
use allback_bank::unfinished_changes;

const INTERVAL: Time = Time::from_secs(1);

#[derive(Default)]
pub(crate) struct Counting {
    next_at: Time,
}

impl Counting {
    /// The work of each tick.
    pub fn tend(&mut self, state: &ServerState, proposals: &mut Proposals, now: Time) {
        if now >= self.next_at {
            self.next_at = now + INTERVAL;
            for (home, changes) in unfinished_changes(&state.bank) {
                proposals.push(&Command::Unfinished { home, changes });
            }
        }
    }
}
