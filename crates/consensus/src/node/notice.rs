//! How a replica whose machine is to go hands over its lead and its seat.
//!
//! It tells everyone that it has notice, and goes on voting. The leader gives its seat to a spare as it
//! would that of a dead replica, and says when it is released. Only the leader can say so: a replica
//! that merely sees itself without a seat may be about to get one, or still be needed for an election.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::status::Leaving;

use super::{Consensus, RaftRole};
use crate::Output;
use crate::configuration::{Id, Replica};
use crate::wire::Presence;

/// A hand-over that fails holds up the log for a moment, so it is not tried again at once.
const HAND_OVER_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Notice {
    hand_over_at: Time,
    reported: Option<Leaving>,
}

impl Consensus {
    /// Has this replica hand over its lead and its seat. [`Output::Leaving`] says how that goes.
    ///
    /// The notice lasts as long as the process. The next one on the same disk is a spare, or still has the seat.
    pub fn give_notice(&mut self) {
        self.notice.get_or_insert_default();
        (self.is_dirty, self.is_stirred) = (true, true);
    }
}

impl Consensus {
    /// Whether a spare that does not answer now may be about to. Silence is no proof that there is none.
    fn expects_a_spare(&self) -> bool {
        self.clock.now < self.seats.expects_spares_until
    }
}

pub(super) fn is_hand_over_due(consensus: &Consensus) -> bool {
    consensus.notice.as_ref().is_some_and(|it| consensus.clock.now >= it.hand_over_at)
}

/// What a leader says of each replica that has notice.
pub(super) fn leavers(consensus: &Consensus) -> BTreeMap<Id, Leaving> {
    let Consensus { peers, config, .. } = consensus;
    // The next log goes on with the seats as they were at the barrier, whatever has been decided since.
    if consensus.role != RaftRole::Leader(consensus.term()) || consensus.has_ended {
        return BTreeMap::new();
    }
    let leavers = peers.present().chain(peers.at(&config.address)).filter(|it| it.has_notice);
    leavers.map(|leaver| (leaver.name.id, judge(consensus, leaver))).collect()
}

fn judge(consensus: &Consensus, leaver: &Presence) -> Leaving {
    let Consensus { peers, configuration, seats, .. } = consensus;
    let is_leavers = |seat: &Replica| seat.address == leaver.name.address;
    // Until a replica has saved that the change is committed, it may count by the old seats again. After
    // this leader's death or a power loss, it would wait for the leaver's vote.
    let knows =
        |seat: &Replica| peers.at(&seat.address).map(|it| it.seats_saved_at >= seats.changed_at);
    let is_known = configuration.has_quorum(|seat| knows(seat) == Some(true))
        && consensus.untaken_seat(&leaver.name.address).is_none()
        && configuration.voters.iter().all(|seat| knows(seat) != Some(false));
    if consensus.next_configuration().1.iter().any(is_leavers) && !configuration.is_joint() {
        if consensus.expects_a_spare() { Leaving::HandingOver } else { Leaving::NoSpare }
    } else if consensus.roll().all_voters().any(is_leavers) || !is_known {
        Leaving::HandingOver
    } else {
        Leaving::Released
    }
}

/// Puts out how far this replica has come, if that has changed.
pub(super) fn report(consensus: &mut Consensus) {
    let Some(mut notice) = consensus.notice.take() else { return };
    // A leader that has been succeeded may take this replica for a spare, though it has a seat by now.
    let leaving = match consensus.peers.leader().filter(|it| it.term >= consensus.term()) {
        _ if consensus.hand_over.is_some() => {
            notice.hand_over_at = consensus.clock.now + HAND_OVER_EVERY;
            Leaving::HandingOver
        }
        Some(leader) => leader.leavers.get(&consensus.id()).map_or(Leaving::NoLeader, |it| *it),
        None if consensus.spares().all(|it| it.has_notice) && !consensus.expects_a_spare() => {
            Leaving::NoSpare
        }
        None => Leaving::NoLeader,
    };
    if notice.reported.replace(leaving) != Some(leaving) {
        consensus.outputs.push_back(Output::Leaving(leaving));
    }
    consensus.notice = Some(notice);
}
