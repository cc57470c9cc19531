//! What a task of a [rechecked](allback_protocol::recheck) job carries with it from one [hearing](super::hearing) to the next.

use allback_protocol::host::{HostId, Shunned};
use allback_protocol::recheck::{MOST_WITNESSES, Witness};
use serde::{Deserialize, Serialize};

/// What a task of a rechecked job has met. A suspended job keeps its witnesses.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hearing {
    pub witnesses: Vec<Witness>,
    /// The barred hosts that have sent it back, the latest first.
    pub(super) barred: Vec<HostId>,
}

impl Hearing {
    /// That of a resumed task.
    pub fn of(mut witnesses: Vec<Witness>) -> Option<Box<Hearing>> {
        witnesses.truncate(MOST_WITNESSES);
        (!witnesses.is_empty()).then(|| Hearing { witnesses, barred: Vec::new() }.into())
    }

    /// About what it takes, in memory and in a delivery.
    pub fn bytes(&self) -> usize {
        let witnesses = self.witnesses.iter().map(|it| size_of::<Witness>() + it.host.len());
        witnesses.sum::<usize>() + size_of_val(&self.barred[..])
    }

    /// Adds the hosts that it must keep away from to the task's `own`, as far as there is room.
    pub fn shunned(&self, own: Shunned) -> Shunned {
        let hosts = self.witnesses.iter().map(|it| HostId::of(&it.host));
        let hosts = hosts.chain(self.barred.iter().copied());
        hosts.fold(own, |all, host| if all.is_full() { all } else { all.and(host) })
    }
}
