//! The leader's part in dividing names among the banks, and in ending the jobs of a home that is lost.

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::membership::Removal;

use super::ServerState;
use super::proposals::Proposals;
use crate::command::{Command, Shortage};

/// The first bank hears of new names this often. Most short jobs are deleted sooner, and cost it nothing.
const TELLING_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct HomesWatch {
    due_at: Time,
}

impl HomesWatch {
    /// The work of each tick.
    pub fn tend(&mut self, state: &ServerState, proposals: &mut Proposals, now: Time) {
        let bank = &state.bank;
        let takes_part = bank.id != BankId::FIRST || state.config.settings.spreads_names;
        let is_due = now >= self.due_at && bank.names.is_due(&bank.directory)
            || bank.names.have_banks_changed(&bank.directory);
        if takes_part && is_due && !bank.has_parted_with_tables() {
            self.due_at = now + TELLING_INTERVAL;
            proposals.push(&Command::TendNames);
        }
        if bank.directory.membership().losses() > 0 {
            let frontier = bank.frontier();
            for job in
                frontier.jobs().filter(|it| bank.removal(it.home()) == Some(Removal::WrittenOff))
            {
                proposals.push(&Command::Overflow { job, shortage: Shortage::Home });
            }
        }
    }
}
