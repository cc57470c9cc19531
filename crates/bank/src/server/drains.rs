//! Passes an operator's notice on to workers.

use allback_protocol::WorkerId;
use allback_protocol::message::{Answer, FromBank};

use super::ServerState;
use super::attendance::Workers;

impl Workers {
    /// Those of `workers` that are live here, once each has a link on which it can be given notice.
    pub fn to_drain(&self, state: &ServerState, workers: &[WorkerId]) -> Option<Answer> {
        let (mut draining, mut silent) = (Vec::new(), Vec::new());
        for &worker in workers {
            let Some(identity) = state.bank.identities.live.get(&worker) else { continue };
            let attendance = self.0.get(&worker)?;
            attendance.link().filter(|&link| state.links.is_open(link))?;
            silent.extend((!attendance.has_notice).then_some(worker));
            draining.push((worker, identity.profile.disk.as_ref().map(|disk| disk.id)));
        }
        Some(Answer::Draining(draining, silent))
    }

    /// Gives notice to the workers of which `answer` says so.
    pub fn give_notice(&self, state: &mut ServerState, answer: &Answer) {
        let Answer::Draining(workers, _) = answer else { return };
        for link in workers.iter().filter_map(|(worker, _)| self.0.get(worker)?.link()) {
            state.links.send(link, &FromBank::Notice);
        }
    }
}
