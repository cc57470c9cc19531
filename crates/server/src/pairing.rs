//! Sends tasks that have waited to the idle slots that can run them, as [the scheduler](pairing) says.
//!
//! A bank pairs within itself first. Of what is left it tells the banks that have idle slots, and those answer with openings.

use std::cmp::Reverse;

use allback_protocol::link::Time;
use allback_protocol::message::{FromBank, Load, ToBank};
use allback_protocol::opening::{Opening, Requirement};
use allback_protocol::{BankId, WorkerId};
use allback_sched::pairing::{self, Stock, Streak, Taker};
use allback_sched::tuning::BANKS_PER_PAIRING;

use super::ServerState;
use super::attendance::Workers;
use super::peer::Peers;
use super::proposals::Proposals;
use allback_bank::Bank;
use allback_bank::Command;

/// What a leader keeps for this, besides a part of each worker's attendance.
#[derive(Default)]
pub(crate) struct Pairing {
    /// Of tasks that wait here, in the queues or on any worker.
    waiting: Streak,
    /// How many other banks have had their turn.
    turn: usize,
    /// Whether any worker here is to be paired.
    pub is_seeking: bool,
}

/// The parts of a leader that pairing works on.
pub(crate) struct Pairer<'a> {
    pub pairing: &'a mut Pairing,
    pub workers: &'a mut Workers,
    pub peers: &'a mut Peers,
    pub proposals: &'a mut Proposals,
}

impl Pairer<'_> {
    /// Once a tick.
    pub fn handle_tick(&mut self, state: &mut ServerState, now: Time) {
        self.watch(&state.bank, now);
        let seekers = self.peers.iter().filter(|(_, it)| it.is_open(now) && it.load.is_seeking);
        let mut seekers = Vec::from_iter(seekers.map(|(&id, _)| id));
        if !self.pairing.waiting.is_long(now) || seekers.is_empty() && !self.pairing.is_seeking {
            return;
        }
        let mut stocks = self.stocks(&state.bank);
        let openings = self.openings(state, state.bank.id(), &pairing::totals(&stocks), now);
        self.order(state, openings, &mut stocks);

        let (left, routes) = (pairing::totals(&stocks), state.bank.directory());
        let can_use = |id| {
            routes.get(id).is_some_and(|to| left.iter().any(|it| to.types.contains(it.0.kind)))
        };
        seekers.retain(|&id| can_use(id));
        let told = seekers.len().min(BANKS_PER_PAIRING);
        for id in (0..told).map(|nth| seekers[(self.pairing.turn + nth) % seekers.len()]) {
            let part = left.iter().map(|&(of, tasks)| (of, tasks.div_ceil(told as u32))).collect();
            self.peers.entry(id).and_modify(|peer| peer.dialer.send(&ToBank::Waiting(part), now));
        }
        self.pairing.turn += told;
    }

    pub fn handle_waiting(
        &mut self,
        state: &mut ServerState,
        from: BankId,
        waiting: &[(Requirement, u32)],
        now: Time,
    ) {
        let openings = self.openings(state, from, waiting, now);
        if let Some(peer) = self.peers.get_mut(&from).filter(|_| !openings.is_empty()) {
            peer.dialer.send(&ToBank::Openings(openings), now);
        }
    }

    pub fn handle_openings(&mut self, state: &mut ServerState, openings: Vec<Opening>) {
        let mut stocks = self.stocks(&state.bank);
        self.order(state, openings, &mut stocks);
    }

    fn watch(&mut self, bank: &Bank, now: Time) {
        let has_queued = bank.queues().has_ready(bank.parts(), bank.windows());
        let mut held = bank.identities().live().iter().flat_map(|(&worker, it)| it.stocks(worker));
        let has_own = has_queued || held.next().is_some();
        self.pairing.waiting.note(has_own, now);
        let has_waiting = |load: Load| load.tasks > load.width.saturating_sub(load.idle);
        let do_tasks_wait =
            has_own || self.peers.values().any(|peer| peer.trades(now) && has_waiting(peer.load));
        // Where all workers are alike, an idle one is only between two tasks, and balancing is to feed it.
        let could_pass_over = do_tasks_wait && bank.queues().is_mixed(bank.directory());
        self.pairing.is_seeking = false;
        for (worker, identity) in bank.identities().live() {
            let Some(attendance) = self.workers.get_mut(worker) else { continue };
            attendance.slots.note(
                identity.load(),
                identity.tasks.delivered(),
                could_pass_over,
                now,
            );
            self.pairing.is_seeking |= attendance.slots.is_seeking(now);
        }
    }

    /// What waits: first in the queues, and then where there is most.
    fn stocks(&self, bank: &Bank) -> Vec<Stock> {
        let is_linked = |worker| self.workers.get(worker).is_some_and(|it| it.link().is_some());
        let linked = bank.identities().live().iter().filter(|(worker, _)| is_linked(worker));
        let mut stocks = bank.queues().queued_stocks(bank.parts(), bank.windows());
        stocks.extend(linked.flat_map(|(&worker, identity)| identity.stocks(worker)));
        stocks.sort_by_key(|stock| (stock.at.is_some(), Reverse(stock.tasks)));
        stocks
    }

    /// Which workers here should get the tasks that are `waiting` at the bank `from`.
    fn openings(
        &mut self,
        state: &mut ServerState,
        from: BankId,
        waiting: &[(Requirement, u32)],
        now: Time,
    ) -> Vec<Opening> {
        if waiting.is_empty() {
            return Vec::new();
        }
        let (bank, live) = (&state.bank, state.bank.identities().live());
        let is_open = |worker: &WorkerId, delivered| {
            self.workers.get(worker).is_some_and(|it| {
                it.link().is_some()
                    && it.slots.is_seeking(now)
                    && !it.slots.expects(from, delivered, now)
            })
        };
        let open = live.iter().filter(|(worker, it)| is_open(worker, it.tasks.delivered()));
        let mut takers = Vec::from_iter(open.filter_map(|(&id, it)| Taker::new(id, it.load())));
        // No worker or type is always first, since nothing may come of its opening. Wide tasks are, or none would fit.
        let mut waiting = waiting.to_vec();
        state.random.shuffle(&mut takers);
        state.random.shuffle(&mut waiting);
        waiting.sort_by_key(|(of, _)| Reverse(of.extra_slots));
        let openings =
            pairing::openings(&waiting, &mut takers, |worker, of| bank.trusts(worker, of.kind));
        for Opening { to, .. } in &openings {
            self.workers
                .entry(*to)
                .and_modify(|it| it.slots.open_to(from, live[to].tasks.delivered(), now));
        }
        openings
    }

    fn order(&mut self, state: &mut ServerState, openings: Vec<Opening>, stocks: &mut [Stock]) {
        openings.iter().for_each(|&opening| self.proposals.push(&Command::Fill(opening)));
        for (from, opening) in pairing::fill(openings, stocks) {
            if let Some(link) = self.workers.get(&from).and_then(|it| it.link()) {
                state.links.send(link, &FromBank::Fill(opening));
            }
        }
    }
}
