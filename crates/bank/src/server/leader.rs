//! All that a leader keeps beside the state. It is forgotten when the term ends.

use std::collections::{BTreeMap, VecDeque};

use allback_catalog::Placer;
use allback_protocol::link::Time;
use allback_protocol::message::{BankInfo, Idleness};
use allback_protocol::pace::Pace;
use allback_protocol::tables::Disk;
use allback_protocol::{BankId, WorkerId};

use super::ServerState;
use super::activity::Reports;
use super::attendance::Workers;
use super::cancellations::RecentCancellations;
use super::duplicate_banks::DuplicateBanks;
use super::duplicate_disks::{DuplicateDisks, KnownWorkers};
use super::lookups::Lookups;
use super::news::Feeds;
use super::outgrown::Outgrown;
use super::pairing::{Pairer, Pairing};
use super::peer::Peers;
use super::planner::Planner;
use super::proposals::Proposals;
use super::readers::Readers;
use super::removals::{HandOverWatch, Partings};
use super::room::RoomWatch;
use super::stalls::Stalls;
use crate::Bank;
use crate::command::Command;

pub(super) struct Leader {
    pub proposals: Proposals,
    pub workers: Workers,
    /// When the first of the deliveries that wait for their pace may go.
    pub deliveries_due: Time,
    pub peers: Peers,
    /// The last roll call, until the other banks have vouched for what this one took from its disks.
    pub doubted_roll_call: Option<u64>,
    pub absence: super::absence::Absence,
    pub balance: Rebalancing,
    pub pairing: Pairing,
    pub reserves: super::reserve::Reserves,
    pub feeds: Feeds,
    pub cancellations: RecentCancellations,
    pub readers: Readers,
    pub intake: super::intake::Intake,
    pub referrals: super::referrals::Referrals,
    pub echoes: super::echoes::Echoes,
    pub clearances: super::clearances::Clearances,
    pub absences: super::deserted::Absences,
    pub counting: super::counting::Counting,
    pub reports: Reports,
    /// Only the first bank's is told anything.
    pub planner: Planner,
    /// While the banks have uneven numbers of workers: when to ask some to move.
    pub relocate_at: Option<Time>,
    pub room: RoomWatch,
    pub homes: super::homes::HomesWatch,
    pub outgrown: Outgrown,
    pub stalls: Stalls,
    pub hand_over: HandOverWatch,
    pub partings: Partings,
    pub lookups: Lookups,
    pub duplicate_disks: DuplicateDisks,
    pub duplicate_banks: DuplicateBanks,
    pub placer: Placer,
    /// The disks of every bank's workers, as last heard.
    pub disk_lists: BTreeMap<BankId, Vec<(WorkerId, Disk)>>,
    /// The other banks whose feeds have changed since, in the order of their turns.
    pub stale_disk_lists: VecDeque<BankId>,
    /// While other banks may still count on a disk that has left this one: until when, at least.
    pub disk_loss_spreads_until: Option<Time>,
}

/// When work may next be moved to where it is needed.
#[derive(Default)]
pub(super) struct Rebalancing {
    /// Whether anything changed since the last look.
    pub is_stale: bool,
    pub pace: Pace,
    /// How busy the cluster was at the last look.
    pub idle: Idleness,
}

impl Rebalancing {
    pub fn poll_timeout(&self) -> Time {
        if self.is_stale { self.pace.ready_at() } else { Time::MAX }
    }
}

impl Leader {
    /// The watch for copied data folders, and all that it needs.
    pub fn duplicate_disks<'a>(
        &'a mut self,
        state: &'a ServerState,
    ) -> (&'a mut DuplicateDisks, KnownWorkers<'a>, &'a mut Proposals) {
        let Leader { duplicate_disks, workers, peers, disk_lists, proposals, .. } = self;
        (duplicate_disks, KnownWorkers { state, workers, peers, disk_lists }, proposals)
    }

    pub fn pairer(&mut self) -> Pairer<'_> {
        let Leader { pairing, workers, peers, proposals, .. } = self;
        Pairer { pairing, workers, peers, proposals }
    }

    /// Whether batches are held back, both ways.
    pub fn doubts(&self) -> bool {
        self.doubted_roll_call.is_some()
    }

    /// Takes word of a bank that has been admitted to the cluster.
    ///
    /// The first bank has admitted them all, so it has been rolled back if this one is strange to it. No
    /// witness need have known of that bank, and it may hold credit that is here again too.
    pub fn hear_of_member(&mut self, bank: &Bank, info: BankInfo) {
        let is_listed = bank.directory.get(info.id).is_some_and(|it| it.info.nonce == info.nonce);
        if bank.id == BankId::FIRST && !is_listed && bank.removal(info.id).is_none() {
            self.halt_for_amnesia(&format!("it forgot that bank {} joined", info.id));
        } else if info.id != bank.id && bank.directory.is_news(&info) {
            self.proposals.push(&Command::Learn(info));
        }
    }

    pub fn halt_for_amnesia(&mut self, proof: &str) {
        let reason = format!("it has lost state that it acknowledged ({proof})");
        self.proposals.push(&Command::Halt(reason));
    }
}

pub(super) fn unknown_batches(bank: BankId) -> String {
    format!("bank {bank} has batches that it does not know of")
}
