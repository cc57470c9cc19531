//! Moves to a bank that has fewer workers, but only at a moment when no task is running.

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;

use super::{Stage, Worker};

/// How long slots may stand idle for the first try. Each next has twice as long, so even a worker whose
/// tasks are long moves in the end.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Relocation {
    /// None if it must stay at its bank.
    patience: Option<Duration>,
    to: Option<BankId>,
    give_up_at: Time,
}

impl Worker {
    /// Lets its bank send it to another.
    pub fn allow_relocation(&mut self) {
        self.relocation.patience = Some(FIRST_PATIENCE);
    }

    /// The bank that the next identity should join, if it was sent to one.
    pub fn destination(&self) -> Option<BankId> {
        self.relocation.to
    }

    pub(super) fn relocate(&mut self, to: BankId, now: Time) {
        if let Some(patience) = self.relocation.patience.filter(|_| self.stage == Stage::Working) {
            self.stage = Stage::Relocating;
            let give_up_at = now + patience;
            self.relocation = Relocation { patience: Some(2 * patience), to: Some(to), give_up_at };
        }
    }

    /// Goes back to work if the running tasks have not ended in time.
    pub(super) fn tend_relocation(&mut self, now: Time) {
        if self.stage == Stage::Relocating && now >= self.relocation.give_up_at {
            (self.stage, self.relocation.to) = (Stage::Working, None);
        }
    }
}
