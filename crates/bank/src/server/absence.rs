//! A bank that may have been written off acts as no home, or it would confirm jobs that nobody else will see.
//!
//! A write-off waits until the bank has been silent for longer than an [`OUTAGE`], so the bank was down or cut off
//! for that long. If it was down, it waits for the word of a bank that has no such doubt itself: every member knows
//! of a write-off before the command returns. If it is cut off from the first bank and another, it waits for either.
//! One that misses only the first goes on, since an outage of the first must not stop it.

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::membership::OUTAGE;

use super::ServerState;
use super::leader::Leader;
use super::proposals::Proposals;
use crate::Bank;
use crate::command::Command;

/// How often a bank that misses the first notes in its log that it serves.
const NOTE_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Absence {
    /// The bank has been down, and no other has said since that it is still a member.
    pub was_down: bool,
    note_at: Time,
}

impl Absence {
    /// That of a new leader.
    pub fn new(state: &ServerState, now: Time) -> Absence {
        let bank = &state.bank;
        let has_seen_it_serve = state.served_at.is_some_and(|at| now < at + OUTAGE);
        // A replica that has just started has only the log to go by.
        let log_shows_it = bank.directory.is_away(BankId::FIRST)
            && Duration::from_millis(state.unix_ms(now).abs_diff(bank.events.unix_ms)) < OUTAGE;
        let was_down = bank.id != BankId::FIRST && !has_seen_it_serve && !log_shows_it;
        Absence {
            was_down: was_down || bank.directory.may_be_written_off,
            note_at: now + NOTE_EVERY,
        }
    }

    /// Call it once a tick, unless the bank is in [doubt](super::doubt), which ends only with the first bank's word.
    pub fn tend(&mut self, bank: &Bank, proposals: &mut Proposals, now: Time) {
        let directory = &bank.directory;
        if self.was_down != directory.may_be_written_off
            || directory.is_away(BankId::FIRST) && now >= self.note_at
        {
            self.note_at = now + NOTE_EVERY;
            proposals.push(&Command::MayBeWrittenOff(self.was_down));
        }
    }
}

impl Leader {
    pub fn may_be_written_off(&self, bank: &Bank, now: Time) -> bool {
        let misses = |id| {
            bank.directory.is_away(id) && !self.peers.get(&id).is_some_and(|it| it.is_heard(now))
        };
        self.absence.was_down
            || misses(BankId::FIRST) && bank.directory.others().filter(|&id| misses(id)).count() > 1
    }

    /// This leader has been paused for an [`OUTAGE`]. What waits on its links was said before that, so it dials anew.
    pub fn handle_waking(&mut self, state: &mut ServerState) {
        if state.bank.id != BankId::FIRST {
            self.absence.was_down = true;
            self.proposals.push(&Command::MayBeWrittenOff(true));
            self.peers.values_mut().for_each(|peer| peer.redial(&mut state.links));
        }
    }

    /// Tells the banks that have called this one that they are members, if it knows.
    pub fn assure_peers(&mut self, state: &mut ServerState) {
        if !self.absence.was_down {
            self.peers.values_mut().for_each(|peer| peer.assure(&mut state.links));
        }
    }

    /// Confirms the jobs and pins that need not wait any longer.
    pub fn confirm_names(&mut self, state: &mut ServerState, now: Time) {
        if !self.may_be_written_off(&state.bank, now) {
            self.homes.release(self.peers.get(&BankId::FIRST), &mut state.links, now);
        }
    }
}
