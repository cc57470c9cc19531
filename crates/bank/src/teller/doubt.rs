//! After most of a bank has restarted, it trades no credit until every other bank has vouched for it.
//!
//! Such a bank cannot know that its disks were not all rolled back. If they were, it holds tasks that
//! it has given away already, and only the bank that took them can tell. Any other would take the same
//! credit twice, and close an account early.

use std::time::Duration;

use allback_protocol::link::Time;

use super::Desk;
use super::lead::Lead;
use crate::command::Command;

/// A leader that lasts this long has had entries replicated, and its doubts with them.
const SETTLED: Duration = Duration::from_secs(2);

/// Whether this process has seen its bank at work, so that nothing can have been rolled back since.
#[derive(Default)]
pub(super) struct Continuity {
    led_since: Option<Time>,
    is_shown: bool,
}

impl Continuity {
    pub fn handle_role(&mut self, has_leader: bool, now: Time) {
        self.is_shown |= self.led_since.is_some_and(|since| now >= since + SETTLED);
        self.led_since = has_leader.then_some(now);
    }
}

impl Lead {
    pub fn begin_doubt(&mut self, desk: &Desk) {
        self.doubts = desk.bank.is_in_doubt || !desk.continuity.is_shown;
        if self.doubts {
            self.proposals.push(&Command::Doubt(true));
        }
    }

    pub fn resolve_doubt(&mut self, desk: &mut Desk, now: Time) {
        let bank = &desk.bank;
        let vouches =
            |id| id == bank.id || self.peers.get(&id).is_some_and(|peer| peer.vouches(bank));
        if self.doubts && bank.cluster.is_some() && bank.directory.ids().all(vouches) {
            self.doubts = false;
            self.proposals.push(&Command::Doubt(false));
            self.peers.values().for_each(|peer| peer.ask_again(&mut desk.links));
            self.update_peers(desk, now);
        }
    }
}
