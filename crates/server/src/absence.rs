//! A bank that may have been written off acts as no home, or it would confirm jobs that nobody else will see.
//!
//! A write-off waits until the bank has been silent for longer than an [`OUTAGE`], so the bank was down or cut off
//! for that long. If it was down, it waits for the word of a bank that has no such doubt itself: every member knows
//! of a write-off before the command returns. If it is cut off from the first bank and another, it waits for either.
//! One that misses only the first cannot tell that from an outage of the first. It goes on until its [`HOME_LEASE`]
//! ends, and a write-off [waits for that](allback_protocol::membership::may_still_serve) unless a second bank misses it.
//! It may hear that bank again before the order is taken, so the write-off [ends](super::removals::Partings) only
//! when every member has been out of touch with it for long enough.

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::membership::{HOME_LEASE, OUTAGE, Unheard};

use super::ServerState;
use super::leader::Leader;
use super::peer::{AWAY, Peer};
use super::proposals::Proposals;
use allback_bank::Bank;
use allback_bank::Command;

/// How often a bank that misses the first notes in its log that it serves.
const NOTE_EVERY: Duration = Duration::from_secs(2);
/// The log tells a new leader how much of the lease was spent, since clocks may differ. Less than this has passed
/// since that note, or else the bank was down.
const AGE_OF_A_NOTE: Duration = OUTAGE.saturating_mul(2);

pub(crate) struct Absence {
    /// The bank has been down, and no other has said since that it is still a member.
    was_down: bool,
    lease_until: Time,
    /// Whether that had passed at the last tick.
    has_lapsed: bool,
    note_at: Time,
}

impl Absence {
    /// That of a new leader.
    pub fn new(state: &ServerState, now: Time) -> Absence {
        let bank = &state.bank;
        let has_seen_it_serve = state.served_at.is_some_and(|at| now < at + OUTAGE);
        // A replica that has just started has only the log to go by.
        let log_shows_it = bank.directory().is_away(BankId::FIRST)
            && Duration::from_millis(state.unix_ms(now).abs_diff(bank.recent_events().unix_ms()))
                < OUTAGE;
        let was_down = bank.id() != BankId::FIRST && !has_seen_it_serve && !log_shows_it;
        let spent = Duration::from_millis(bank.directory().lease_spent_ms()) + AGE_OF_A_NOTE;
        Absence {
            was_down: was_down || bank.directory().may_be_written_off(),
            lease_until: now + if was_down { Time::ZERO } else { HOME_LEASE.saturating_sub(spent) },
            has_lapsed: false,
            note_at: now,
        }
    }

    /// Another bank says that this one is a member, and has so much left of its own `lease`.
    pub fn handle_assurance(&mut self, lease: Duration, now: Time) {
        self.was_down = false;
        self.lease_until = self.lease_until.max(now + lease.min(HOME_LEASE));
    }

    /// Whether the bank is no home until another, or only the first, has spoken.
    pub fn needs_word(&self) -> bool {
        self.was_down || self.has_lapsed
    }

    fn lease(&self, bank: &Bank, now: Time) -> Duration {
        if bank.id() == BankId::FIRST { HOME_LEASE } else { self.lease_until.saturating_sub(now) }
    }

    /// Call it once a tick, unless the bank is in [doubt](super::doubt), which ends only with the first bank's word.
    pub fn tend(
        &mut self,
        bank: &Bank,
        first: Option<&Peer>,
        proposals: &mut Proposals,
        now: Time,
    ) {
        let directory = bank.directory();
        if let Some(heard_at) = first.and_then(|it| it.dialer.heard_at()) {
            self.lease_until = self.lease_until.max(heard_at + HOME_LEASE);
        }
        let lease = self.lease(bank, now);
        self.has_lapsed = lease.is_zero();
        if self.was_down != directory.may_be_written_off() {
            proposals.push(&Command::MayBeWrittenOff(self.was_down));
        }
        let is_in_touch = bank.id() == BankId::FIRST || first.is_some_and(|it| it.is_heard(now));
        let ms = if is_in_touch { 0 } else { (HOME_LEASE - lease).as_millis() as u64 };
        let is_due = ms > 0 || directory.is_away(BankId::FIRST);
        if is_due && now >= self.note_at || ms == 0 && directory.lease_spent_ms() > 0 {
            self.note_at = now + NOTE_EVERY;
            proposals.push(&Command::LeaseSpent { ms });
        }
    }
}

impl Leader {
    pub fn may_be_written_off(&self, bank: &Bank, now: Time) -> bool {
        let misses = |id| self.peers.get(&id).is_none_or(|it| it.is_missed(now));
        self.absence.was_down
            || self.absence.lease(bank, now).is_zero()
            || misses(BankId::FIRST)
                && bank.directory().others().filter(|&id| misses(id)).count() > 1
    }

    /// What a write-off goes by.
    pub fn unheard(&self, bank: &Bank, now: Time) -> Unheard {
        let routes = bank.directory().routes().iter().filter(|it| it.info.id != bank.id());
        let listed = routes.filter(|it| it.was_reachable || bank.id() == BankId::FIRST);
        let time = |id| self.peers.get(&id).map_or(Duration::ZERO, |it| it.unheard_for(now));
        listed.map(|it| (it.info.id, time(it.info.id))).collect()
    }

    /// Makes sure that a bank which is about to be written off has been `unheard` for so long, and gets no new
    /// lease on a link that it has left open. Otherwise it gives that bank's silence, since the order is out of date.
    pub fn part_with(
        &mut self,
        state: &mut ServerState,
        lost: BankId,
        unheard: Duration,
        now: Time,
    ) -> Result<(), Option<Duration>> {
        let is_member = state.bank.directory().get(lost).is_some();
        let Some(peer) = self.peers.get_mut(&lost).filter(|_| is_member) else { return Ok(()) };
        let silence = peer.silence(now);
        // A new leader has yet to hear of any bank.
        if silence < Some(AWAY) || peer.unheard_for(now) < unheard {
            return Err(silence);
        }
        peer.incoming.take().inspect(|it| state.links.close(it.link));
        Ok(())
    }

    /// This leader has been paused for an [`OUTAGE`]. What waits on its links was said before that, so it dials anew.
    pub fn handle_waking(&mut self, state: &mut ServerState) {
        if state.bank.id() != BankId::FIRST {
            self.absence.was_down = true;
            self.proposals.push(&Command::MayBeWrittenOff(true));
            self.peers.values_mut().for_each(|peer| peer.redial(&mut state.links));
        }
    }

    /// Tells the banks that have called this one that they are members, if it knows.
    pub fn assure_peers(&mut self, state: &mut ServerState, now: Time) {
        let lease = self.absence.lease(&state.bank, now);
        if !self.absence.was_down && !lease.is_zero() {
            self.peers.values_mut().for_each(|peer| peer.assure(lease, &mut state.links));
        }
    }

    /// Confirms the jobs and pins that need not wait any longer.
    pub fn confirm_names(&mut self, state: &mut ServerState, now: Time) {
        if !self.may_be_written_off(&state.bank, now) {
            self.homes.release(self.peers.get(&BankId::FIRST), &mut state.links, now);
        }
    }
}
