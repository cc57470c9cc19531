//! Keeps the balancing of load from moving tasks toward workers that cannot run them.

use allback_protocol::link::Time;
use allback_sched::balance::Excess;

use super::leader::Leader;
use crate::Bank;

/// So many of a worker's tasks stand for all of them.
const SAMPLE: usize = 32;

impl Leader {
    /// Leaves only those among the workers with tasks to spare whose tasks someone else can use.
    /// Otherwise an idle worker of another version would have them shed and take back the same tasks.
    pub fn keep_wanted(&self, bank: &Bank, excess: &mut Vec<Excess>, now: Time) {
        if !bank.queues.is_mixed(&bank.directory) {
            return;
        }
        let live = &bank.identities.live;
        let hungry = live.iter().filter(|(id, identity)| {
            identity.load().tasks < identity.demand.want
                && excess.iter().all(|it| it.worker != **id)
        });
        let banks = bank.directory.routes().iter().filter(|route| {
            let is_owed = bank.channels.owed(route.info.id) > 0;
            let peer = self.peers.get(&route.info.id).filter(|peer| peer.is_open(now));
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
