//! Evens out the workers among the banks. Keys are divided equally among banks, so one with few workers
//! swamps them, and one with many is short of processor time.
//!
//! Every leader makes the same plan from the feeds, and asks its own workers for its part of it.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;
use allback_protocol::message::FromBank;

use super::ServerState;
use super::leader::Leader;

/// Workers that are only restarting are back by then.
const PATIENCE: Duration = Duration::from_secs(10);
/// Those who were asked have mostly arrived by then, and are counted at their new banks.
const ROUND: Duration = Duration::from_secs(3);
/// A worker's disk is out of use for a moment as it moves, so only one in so many moves at once.
const MOVING_PART: usize = 4;
/// Banks may differ by one worker, and by one more for every so many that they have.
const TOLERANCE: usize = 20;

impl Leader {
    /// The work of each tick.
    pub fn relocate_workers(&mut self, state: &mut ServerState, now: Time) {
        let ServerState { bank, links, random, .. } = state;
        let is_heard = |id| id == bank.id || self.peers.get(&id).is_some_and(|it| it.is_heard(now));
        let trades = |id| id == bank.id || self.peers.get(&id).is_some_and(|it| it.trades(now));
        let fit = bank.directory.ids().filter(|&id| trades(id) && bank.removal(id).is_none());
        let counts: BTreeMap<_, _> =
            fit.filter_map(|id| Some((id, self.feeds.workers(id)?))).collect();
        // Without the first bank, the others may all be behind a cut, and about to be written off.
        if self.doubts() || !is_heard(BankId::FIRST) || next_move(&counts).is_none() {
            self.relocate_at = None;
            return;
        }
        if now < *self.relocate_at.get_or_insert(now + PATIENCE) {
            return;
        }
        self.relocate_at = Some(now + ROUND);
        // Those who refuse, or are busy with long tasks, are thus not asked every time.
        let working = bank.identities.live.iter().filter(|(_, it)| it.demand.want > 0);
        let mut chosen: Vec<_> =
            working.filter_map(|(id, _)| self.workers.get(id)?.link()).collect();
        random.shuffle(&mut chosen);
        // The others are on their way out already.
        let leaving = counts.get(&bank.id).map_or(0, |all| all.saturating_sub(chosen.len()));
        chosen.truncate(chosen.len().div_ceil(MOVING_PART));
        let own_moves = plan(counts).filter(|&(from, _)| from == bank.id).skip(leaving);
        for (link, (_, to)) in chosen.into_iter().zip(own_moves) {
            let Some(route) = bank.directory.get(to) else { continue };
            links.send(link, &FromBank::MoveTo(route.info.clone()));
        }
    }
}

/// From which bank to which each worker should move, given how many each has.
fn plan(mut counts: BTreeMap<BankId, usize>) -> impl Iterator<Item = (BankId, BankId)> {
    std::iter::from_fn(move || {
        let (from, to) = next_move(&counts)?;
        *counts.get_mut(&from)? -= 1;
        *counts.get_mut(&to)? += 1;
        Some((from, to))
    })
}

fn next_move(counts: &BTreeMap<BankId, usize>) -> Option<(BankId, BankId)> {
    let (&from, &most) = counts.iter().max_by_key(|(_, workers)| **workers)?;
    let (&to, &fewest) = counts.iter().min_by_key(|(_, workers)| **workers)?;
    (most > fewest + 1 + fewest / TOLERANCE).then_some((from, to))
}

#[test]
fn the_plan_moves_no_more_workers_than_it_must() {
    let moves = |counts: &[usize]| plan((0..).map(BankId).zip(counts.iter().copied()).collect());
    assert!(moves(&[59, 5]).eq([(BankId(0), BankId(1)); 26]));
    assert_eq!(moves(&[3, 2, 2]).count() + moves(&[205, 196, 200]).count(), 0);
    assert!(moves(&[4, 4, 0]).eq([(BankId(1), BankId(2)), (BankId(0), BankId(2))]));
}
