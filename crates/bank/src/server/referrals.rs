//! Chooses a bank for each worker that asks, and has it wait while none has room.
//!
//! The bank that is up first always has the fewest workers, and would get all that the others were meant for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{Answer, FromBank};
use allback_protocol::tables::{Disk, DiskId};
use allback_protocol::{BankId, WorkerId};

use super::ServerState;
use super::leader::Leader;

/// A referred worker that is not on its bank's disk list by now is not coming, or has no disk.
const MEMORY: Duration = Duration::from_secs(30);
/// No more are sent to a bank while so many of those that it was sent in the last second have yet to arrive.
const MAX_ON_THEIR_WAY: usize = 256;
/// Any bank can serve so many, whatever its share.
const FEW: usize = 64;
/// Beyond their shares the banks get one worker in this time, since a job may need just that one.
const TRICKLE: Duration = Duration::from_millis(250);
/// More than this cannot be a fleet.
const MAX_HELD: usize = 50_000;

#[derive(Default)]
pub(super) struct Referrals {
    /// The workers that were sent to each bank and are not on its disk list yet, oldest first.
    sent: BTreeMap<BankId, VecDeque<(Time, Option<DiskId>)>>,
    /// The queries of those for whom there was no room, oldest first.
    held: VecDeque<(LinkId, u64, Option<DiskId>)>,
    trickle_at: Time,
}

impl Referrals {
    /// Says whether it has taken the query over.
    pub fn hold(&mut self, link: LinkId, id: u64, disk: Option<DiskId>) -> bool {
        let has_room = self.held.len() < MAX_HELD;
        self.held.extend(has_room.then_some((link, id, disk)));
        has_room
    }

    /// Forgets the referrals of those who have arrived at `bank`.
    pub fn handle_disk_list(&mut self, bank: BankId, disk_list: &[(WorkerId, Disk)]) {
        if let Some(sent) = self.sent.get_mut(&bank) {
            let arrived: BTreeSet<_> = disk_list.iter().map(|(_, disk)| Some(disk.id)).collect();
            sent.retain(|(_, disk)| !arrived.contains(disk));
        }
    }
}

impl Leader {
    /// The bank that the disk was last seen at, unless that is down, or else the one with the fewest workers,
    /// if that has room.
    pub fn refer(
        &mut self,
        state: &ServerState,
        disk: Option<DiskId>,
        now: Time,
    ) -> Option<BankId> {
        let directory = &state.bank.directory;
        let stays = |bank: &BankId| directory.removal(*bank).is_none();
        let mut disk_lists =
            self.disk_lists.iter().filter(|(bank, _)| stays(bank) && !directory.is_away(**bank));
        if let Some((&bank, _)) = disk_lists
            .find(|(_, disk_list)| disk_list.iter().any(|(_, known)| Some(known.id) == disk))
        {
            return Some(bank);
        }
        let doubts = self.doubts();
        let Referrals { sent, held, trickle_at } = &mut self.referrals;
        for referred in sent.values_mut() {
            while referred.pop_front_if(|(at, _)| now > *at + MEMORY).is_some() {}
        }
        // After a power loss none trades until all are back, and this bank is no better than the others.
        let is_up = |bank: &BankId| {
            self.peers.get(bank).is_none_or(|it| it.trades(now) || doubts && it.is_heard(now))
        };
        let workers = |bank: &BankId| {
            self.disk_lists.get(bank).map_or(0, Vec::len) + sent.get(bank).map_or(0, VecDeque::len)
        };
        let members = || directory.ids().filter(stays);
        let up = Vec::from_iter(members().filter(is_up));
        let bank = up.iter().copied().min_by_key(workers).unwrap_or(state.bank.id);
        let on_their_way = sent.get(&bank).and_then(|it| it.iter().rev().nth(MAX_ON_THEIR_WAY - 1));
        if on_their_way.is_some_and(|(at, _)| now < *at + Duration::from_secs(1)) {
            return None;
        }
        // Half of the banks may stand in for the rest. But after a power loss those are probably just late.
        let all = up.iter().map(workers).sum::<usize>() + held.len() + 1;
        let most = (if doubts { all } else { 2 * all }).div_ceil(members().count().max(1));
        if workers(&bank) >= most.max(FEW) {
            if now < *trickle_at {
                return None;
            }
            *trickle_at = now + TRICKLE;
        }
        sent.entry(bank).or_default().push_back((now, disk));
        Some(bank)
    }

    /// Once a tick: sends on those for whom there is room by now.
    pub fn refer_held(&mut self, state: &mut ServerState, now: Time) {
        self.referrals.held.retain(|&(link, ..)| state.links.is_open(link));
        while let Some(next @ (link, id, disk)) = self.referrals.held.pop_front() {
            let referred = self.refer(state, disk, now);
            let Some(route) = referred.and_then(|bank| state.bank.directory.get(bank)) else {
                return self.referrals.held.push_front(next);
            };
            let answer = Answer::Banks(vec![route.info.clone()]);
            state.links.send(link, &FromBank::Answer { id, answer });
        }
    }
}
