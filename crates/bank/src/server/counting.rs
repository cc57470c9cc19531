//! Tells the homes of jobs how many of their [unfinished] tasks are at this bank.

use allback_protocol::link::Time;

use super::ServerState;
use super::proposals::Proposals;
use crate::bank::unfinished;
use crate::command::Command;

const INTERVAL: Time = Time::from_secs(1);

#[derive(Default)]
pub(super) struct Counting {
    next_at: Time,
}

impl Counting {
    /// The work of each tick.
    pub fn tend(&mut self, state: &ServerState, proposals: &mut Proposals, now: Time) {
        if now >= self.next_at {
            self.next_at = now + INTERVAL;
            for (home, changes) in unfinished::changes(&state.bank) {
                proposals.push(&Command::Unfinished { home, changes });
            }
        }
    }
}
