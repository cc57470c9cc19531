//! Keeps the balancing of load from moving tasks toward workers that cannot run them, and has
//! strays go to those that can.

use allback_protocol::limits::MAX_STRAYS;
use allback_protocol::link::Time;
use allback_protocol::message::ToBank;
use allback_protocol::size::Class;
use allback_protocol::{BankId, JobId};
use allback_sched::balance::Excess;

use super::ServerState;
use super::peer::Peers;
use allback_bank::Bank;

/// So many of a worker's tasks stand for all of them.
const SAMPLE: usize = 32;

/// Strays are asked for until they take this part of the limit on the frontier's memory.
const STOCK_PART: u64 = 32;

impl Peers {
    /// Once a tick: tells each other bank of tasks that wait here, and that its workers can run.
    pub fn offer_strays(&mut self, state: &mut ServerState, now: Time) {
        for (&id, peer) in self.0.iter_mut().filter(|(_, peer)| peer.is_open(now)) {
            let mut some =
                state.bank.queues().strays(state.bank.parts(), id, state.bank.directory());
            let of = some.len() as u32;
            if of > 0 {
                state.random.shuffle(&mut some);
                some.truncate(MAX_STRAYS);
                peer.dialer.send(&ToBank::Strays { some, of }, now);
            }
        }
    }

    /// Asks for those of which few wait here, or only worse. So every job goes on, and none brings its frontier along.
    pub fn handle_strays(
        &mut self,
        state: &ServerState,
        from: BankId,
        some: Vec<((Class, JobId), (i32, u32))>,
        of: u32,
        now: Time,
    ) {
        let stock = (u64::from(state.config.settings.frontier_mb) << 20) / STOCK_PART;
        let bytes = (stock / u64::from(of.max(1))).clamp(1, u32::MAX.into()) as u32;
        let short = some.into_iter().filter(|&(it, best)| {
            state.bank.queues().is_short_of(state.bank.parts(), it, best, bytes)
        });
        let wanted = Vec::from_iter(short.map(|(strays, _)| strays));
        if let Some(peer) = self.0.get_mut(&from).filter(|_| !wanted.is_empty()) {
            peer.dialer.send(&ToBank::SendStrays { wanted, bytes }, now);
        }
    }

    /// Leaves only those among the workers with tasks to spare whose tasks someone else can use.
    /// Otherwise an idle worker of another version would have them shed and take back the same tasks.
    pub fn keep_wanted(&self, bank: &Bank, excess: &mut Vec<Excess>, now: Time) {
        let live = bank.identities().live();
        excess.retain(|it| live[&it.worker].load().tasks > live[&it.worker].tasks.sticky());
        if !bank.queues().is_mixed(bank.directory()) {
            return;
        }
        let hungry = live.iter().filter(|(id, identity)| {
            identity.load().tasks < identity.demand.want
                && excess.iter().all(|it| it.worker != **id)
        });
        let banks = bank.directory().routes().iter().filter(|route| {
            let is_owed = bank.channels().owed(route.info.id) > 0;
            let peer = self.0.get(&route.info.id).filter(|peer| peer.is_open(now));
            peer.is_some_and(|peer| is_owed || peer.load.lack() > 0)
        });
        let mut takers: Vec<_> = hungry
            .map(|(_, it)| &it.profile.types)
            .chain(banks.map(|route| &route.types))
            .collect();
        takers.dedup();
        excess.retain(|Excess { worker, .. }| {
            let mut tasks = live[worker].tasks.values().take(SAMPLE);
            tasks.any(|task| takers.iter().any(|types| types.contains(task.kind)))
        });
    }
}
