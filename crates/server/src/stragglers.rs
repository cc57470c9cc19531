//! Has the late runs of slow workers start again elsewhere, while slots are idle.

use allback_protocol::link::Time;
use allback_protocol::message::FromBank;
use allback_protocol::task::Kind;

use super::ServerState;
use super::leader::Leader;
use super::peer::Peers;
use allback_bank::Bank;

impl Leader {
    /// Once a tick.
    pub fn move_late_runs(&self, state: &mut ServerState, now: Time) {
        let ServerState { bank, links, .. } = state;
        let doubted = bank.identities().live().iter().filter(|(_, it)| it.standing.is_doubted());
        for (worker, identity) in doubted.filter(|(_, it)| it.load().tasks > 0) {
            let Some(link) = self.workers.get(worker).and_then(|it| it.link()) else { continue };
            for late in identity.late_runs(bank.standings()) {
                if let runs @ 1.. = self.peers.idle_slots(bank, late.kind, now) {
                    let runs = runs.try_into().unwrap_or(u32::MAX);
                    links.send(link, &FromBank::GiveUpLate { late, runs });
                }
            }
        }
    }
}

impl Peers {
    /// How many tasks of this kind could start at once on workers in good standing.
    fn idle_slots(&self, bank: &Bank, kind: Kind, now: Time) -> u64 {
        let able = bank.identities().live().values().filter(|it| it.profile.types.contains(kind));
        let here = able.filter(|it| !it.standing.doubts(kind)).map(|it| it.load());
        let routes = bank.directory().routes().iter().filter(|route| route.types.contains(kind));
        let peers = routes.filter_map(|route| self.0.get(&route.info.id));
        let elsewhere = peers.filter(|peer| peer.is_open(now)).map(|peer| peer.load.idle);
        let here = here.map(|load| u64::from(load.demand.width.saturating_sub(load.tasks)));
        here.chain(elsewhere).fold(0, u64::saturating_add)
    }
}
