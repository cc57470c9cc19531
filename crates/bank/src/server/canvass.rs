//! Puts a question to the first bank, or to all the others while that is down, on behalf of callers who wait.
//!
//! What the first bank has confirmed is at a second bank too, so either way one of those asked knows of it. Only a
//! question that sets out after the caller's counts. So there are rounds, each for those that waited as it began.

use std::collections::BTreeSet;
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::message::ToBank;

use super::peer::Peers;
use crate::Bank;

/// A question is lost with its link, so it is repeated this often.
const REPEAT: Duration = Duration::from_millis(100);
/// The first bank passes for down once it has been out of reach for this long. A broken link is made anew sooner.
const PATIENCE: Duration = Duration::from_secs(1);

/// Each `T` is a caller's.
pub(super) struct Canvass<T> {
    /// Those of the round that is open, if one is.
    asking: Vec<T>,
    /// Those of the next.
    held: Vec<T>,
    round: u64,
    answered: BTreeSet<BankId>,
    ask_at: Time,
}

impl<T> Default for Canvass<T> {
    fn default() -> Self {
        let (asking, held, round, answered, ask_at) = Default::default();
        Canvass { asking, held, round, answered, ask_at }
    }
}

impl<T> Canvass<T> {
    pub fn hold(&mut self, caller: T) {
        self.held.push(caller);
    }

    /// How many callers wait.
    pub fn len(&self) -> usize {
        self.asking.len() + self.held.len()
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&T) -> bool) {
        self.asking.retain(&mut keeps);
        self.held.retain(keeps);
    }

    /// Gives all callers back, oldest first.
    pub fn give_up(&mut self) -> Vec<T> {
        self.asking.drain(..).chain(self.held.drain(..)).collect()
    }

    pub fn handle_answer(&mut self, from: BankId, round: u64) {
        self.answered.extend((round == self.round).then_some(from));
    }

    /// Whether any bank has answered in the last round.
    pub fn has_answer(&self) -> bool {
        !self.answered.is_empty()
    }

    /// Gives the callers of the open round, if that is complete.
    pub fn finish(&mut self, bank: &Bank, peers: &Peers, now: Time) -> Vec<T> {
        let is_down = || {
            let first = peers.get(&BankId::FIRST);
            first.is_some_and(|it| !it.is_heard(now) && it.silence(now) >= Some(PATIENCE))
        };
        let mut others = bank.directory.others().filter(|&id| id != BankId::FIRST);
        let is_complete = self.answered.contains(&BankId::FIRST)
            || is_down() && others.all(|id| self.answered.contains(&id));
        if is_complete { std::mem::take(&mut self.asking) } else { Vec::new() }
    }

    /// Begins a round, or repeats its `question`, if either is due.
    pub fn ask(&mut self, question: fn(u64) -> ToBank<'static>, peers: &mut Peers, now: Time) {
        if self.asking.is_empty() && !self.held.is_empty() {
            std::mem::swap(&mut self.asking, &mut self.held);
            (self.round, self.answered, self.ask_at) = (self.round + 1, BTreeSet::new(), now);
        }
        if self.asking.is_empty() || now < self.ask_at {
            return;
        }
        self.ask_at = now + REPEAT;
        let hears_first = peers.get(&BankId::FIRST).is_some_and(|it| it.is_heard(now));
        for (id, peer) in peers.iter_mut() {
            if !self.answered.contains(id) && (*id == BankId::FIRST || !hears_first) {
                peer.dialer.send(&question(self.round), now);
            }
        }
    }
}
