//! Tells workers which bank to join, and how soon.
//!
//! In a cluster that is starting, the bank with the fewest workers is the only one that is up. So a bank is sent a
//! crowd only little by little, and the rest wait here until there are other banks (journal/swamped-first-bank.md).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::tables::{Condition, Disk, DiskId};
use allback_protocol::{BankId, WorkerId};

use super::ServerState;
use super::leader::Leader;

/// A referred worker that is not on its bank's disk list by now is not coming, or has no disk.
const MEMORY: Duration = Duration::from_secs(30);
/// A bank is sent so many workers at once.
const BURST: usize = 256;
/// After those, it is sent one in each second for every so many that it has.
const GROWTH: usize = 8;
/// And at least so many in a second. That is also all that it gets while it is strained or crowded.
const LEAST_RATE: usize = 16;
/// So many silent workers, or so many more than another bank has, are no sign of trouble.
const FEW: usize = 16;

#[derive(Default)]
pub(crate) struct Referrals {
    intakes: BTreeMap<BankId, Intake>,
    /// Until then, the bank whose turn it is has no room.
    shut_until: Time,
    has_waiters: bool,
}

#[derive(Default)]
struct Intake {
    /// The workers that were sent there and are not on its disk list yet, oldest first.
    expected: VecDeque<(Time, Option<DiskId>)>,
    /// How many have been sent there lately, as if each were forgotten after its interval.
    recent: usize,
    forgotten_at: Time,
}

impl Referrals {
    /// Forgets those who have arrived at `bank`.
    pub fn handle_disk_list(&mut self, bank: BankId, disk_list: &[(WorkerId, Disk)]) {
        if let Some(intake) = self.intakes.get_mut(&bank) {
            let arrived: BTreeSet<_> = disk_list.iter().map(|(_, disk)| Some(disk.id)).collect();
            intake.expected.retain(|(_, disk)| !arrived.contains(disk));
        }
    }

    /// Whether some have been put off since the last call.
    pub fn take_waiters(&mut self) -> bool {
        std::mem::take(&mut self.has_waiters)
    }

    fn forget(&mut self, disk: Option<DiskId>, now: Time) {
        for intake in self.intakes.values_mut() {
            intake
                .expected
                .retain(|&(at, its)| now <= at + MEMORY && (disk.is_none() || its != disk));
        }
    }
}

impl Intake {
    /// Expects one more, unless that is more than a `burst` and so many in a second. Then it says when to try again.
    fn expect(
        &mut self,
        disk: Option<DiskId>,
        burst: usize,
        rate: usize,
        now: Time,
    ) -> Result<(), Time> {
        let interval = Duration::from_secs(1) / rate as u32;
        while self.recent > 0 && self.forgotten_at + interval <= now {
            (self.recent, self.forgotten_at) = (self.recent - 1, self.forgotten_at + interval);
        }
        if self.recent >= burst {
            return Err(self.forgotten_at + interval);
        } else if self.recent == 0 {
            self.forgotten_at = now;
        }
        self.recent += 1;
        self.expected.push_back((now, disk));
        Ok(())
    }
}

impl Leader {
    /// The bank that the disk was last seen at, unless that is down or crowded, or else the one with the fewest
    /// workers. None if the worker must wait.
    pub fn refer(
        &mut self,
        state: &ServerState,
        disk: Option<DiskId>,
        now: Time,
    ) -> Option<BankId> {
        if now < self.referrals.shut_until {
            self.referrals.has_waiters = true;
            return None;
        }
        self.referrals.forget(disk, now);
        let (bank, intakes) = (&state.bank, &self.referrals.intakes);
        let listed = |id| self.disk_lists.get(&id).map_or(0, Vec::len);
        let workers = |id| listed(id) + intakes.get(&id).map_or(0, |it| it.expected.len());
        // Its workers are about to lose their leases, and each newcomer would take time from them.
        let is_strained = |id| {
            let silent = self.feeds.conditions(id).filter(|it| it.1 == Condition::Silent);
            silent.count() > FEW + listed(id) / 10
        };
        let staying = || bank.directory().ids().filter(|&id| bank.removal(id).is_none());
        let reachable = |id: &BankId| self.peers.get(id).is_none_or(|peer| peer.trades(now));
        let best = staying().filter(reachable).min_by_key(|&id| (is_strained(id), workers(id)));
        let best = best.unwrap_or(bank.id());
        let has_disk = |id: &BankId| {
            self.disk_lists.get(id).into_iter().flatten().any(|(_, known)| Some(known.id) == disk)
        };
        let present = || staying().filter(|&id| !bank.directory().is_away(id));
        let former = present().find(has_disk);
        if let Some(former) = former.filter(|&id| listed(id) <= 2 * workers(best) + FEW) {
            return Some(former);
        }
        // One with far fewer workers may be out of reach for just a moment, as while it starts.
        let is_crowded = present().any(|id| workers(best) > 2 * workers(id) + FEW);
        let (burst, rate) = match is_crowded || is_strained(best) {
            true => (FEW, LEAST_RATE),
            false => (BURST, LEAST_RATE.max(self.feeds.workers(best).unwrap_or(0) / GROWTH)),
        };
        match self.referrals.intakes.entry(best).or_default().expect(disk, burst, rate, now) {
            Ok(()) => Some(best),
            Err(at) => {
                (self.referrals.shut_until, self.referrals.has_waiters) = (at, true);
                None
            }
        }
    }
}
