//! The banks of the cluster. The first bank admits them, and every bank keeps a copy.
//!
//! This is the one place that says which banks are members. A retiring bank is one until it has handed
//! everything over, and a lost bank until it is declared so.

use std::collections::BTreeSet;

use allback_protocol::commit::Refusal;
use allback_protocol::host::Hosts;
use allback_protocol::kind::TaskTypes;
use allback_protocol::link::Address;
use allback_protocol::membership::{MAX_WRITTEN_OFF, Membership, Removal};
use allback_protocol::message::{BankInfo, Lane};
use allback_protocol::size::{Class, Sizes};
use allback_protocol::{AccountId, BankId, fleet};
use serde::{Deserialize, Serialize};

/// One bank's copy of the list of banks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Directory {
    /// The bank that keeps this copy.
    own: BankId,
    /// The members in order of id, this bank included.
    routes: Vec<Route>,
    membership: Membership,
    /// Rises whenever a [`BankInfo`] or the membership changes.
    pub(crate) version: u64,
    /// The banks that have been out of reach for longer than an election takes, in order.
    #[serde(default)]
    pub(crate) away: Vec<BankId>,
    /// Whether this bank has been down, and no other has let it in since.
    #[serde(default)]
    pub(crate) may_be_written_off: bool,
    /// How much of its lease as a home had run out when a leader last said so.
    #[serde(default)]
    pub(crate) lease_spent_ms: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Route {
    pub info: BankInfo,
    /// The addresses of its replicas, present and past.
    pub seats: BTreeSet<Address>,
    /// Whether it is heard from, and tasks may be exchanged with it. Never so for this bank.
    pub reachable: bool,
    /// Whether it ever was.
    #[serde(default)]
    pub was_reachable: bool,
    /// Whether keyed tasks are sent there. Never so for this bank.
    pub open: bool,
    /// Whether they ever were.
    pub has_opened: bool,
    /// Whether it has fallen silent in the midst of much work. Keyed tasks that can run here do so meanwhile.
    #[serde(default)]
    pub lags: bool,
    /// What its workers can run.
    pub types: TaskTypes,
    #[serde(default)]
    pub sizes: Sizes,
    #[serde(default)]
    pub hosts: Hosts,
}

impl Route {
    /// Whether one of its workers can run such tasks.
    pub fn can_run(&self, class @ Class { kind, size, shunned }: Class) -> bool {
        self.types.contains(kind)
            && size.is_none_or(|size| self.sizes.fit(kind, size))
            && (shunned.is_empty() || self.hosts.fit(class))
    }
}

impl Directory {
    pub(crate) fn new(own: BankId) -> Directory {
        let (routes, membership, version, away, may_be_written_off) = Default::default();
        Directory { own, routes, membership, version, away, may_be_written_off, lease_spent_ms: 0 }
    }

    /// The bank that keeps this copy.
    pub fn own(&self) -> BankId {
        self.own
    }

    /// The other members.
    pub fn others(&self) -> impl Iterator<Item = BankId> {
        self.ids().filter(|&bank| bank != self.own)
    }

    /// The other members that are heard from.
    pub fn reachable(&self) -> impl Iterator<Item = BankId> {
        self.routes.iter().filter(|route| route.reachable).map(|route| route.info.id)
    }

    /// Whether this bank is the home of `account`, or has taken over from that.
    pub fn answers_for(&self, account: AccountId) -> bool {
        self.successor(account.home()) == self.own
    }

    /// The banks among which the keys of a job's goals are to be divided.
    pub(crate) fn choose_owners(&self) -> Vec<BankId> {
        // In a cluster's first moments no route is open yet, and this bank would get every key.
        let is_new = |it: &Route| !it.has_opened && (it.reachable || !it.was_reachable);
        let routes = self.routes.iter().filter(|it| it.open || is_new(it));
        // One that has never answered may also be down, or in doubt.
        let others = routes.map(|it| it.info.id).filter(|&it| it != self.own && !self.is_away(it));
        let all = [self.own].into_iter().chain(others);
        let mut owners = Vec::from_iter(all.filter(|&bank| self.removal(bank).is_none()));
        owners.extend(owners.is_empty().then_some(BankId::FIRST));
        owners
    }

    /// What is known of each bank.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// The numbers of the banks that are listed.
    pub fn ids(&self) -> impl Iterator<Item = BankId> {
        self.routes.iter().map(|route| route.info.id)
    }

    /// Each bank, and whether keyed tasks are sent there.
    pub fn openness(&self) -> impl ExactSizeIterator<Item = (BankId, bool)> + Clone {
        self.routes.iter().map(|route| (route.info.id, route.open))
    }

    /// Whether `bank` has long been out of reach.
    pub fn is_away(&self, bank: BankId) -> bool {
        self.away.binary_search(&bank).is_ok()
    }

    /// Who each bank is, and where its replicas are.
    pub fn infos(&self) -> Vec<BankInfo> {
        self.routes.iter().map(|route| route.info.clone()).collect()
    }

    /// The banks that a node asks its way when the first does not answer. With three, one can be down
    /// and another be removed before the node hears anew.
    pub fn guides(&self) -> Vec<BankInfo> {
        let staying = self.routes.iter().filter(|it| self.removal(it.info.id).is_none());
        staying.take(3).map(|route| route.info.clone()).collect()
    }

    /// What is known of `bank`, if it is listed.
    pub fn get(&self, bank: BankId) -> Option<&Route> {
        self.find(bank).ok().map(|index| &self.routes[index])
    }

    /// Whether learning `info` would change anything.
    pub fn is_news(&self, info: &BankInfo) -> bool {
        let newer = |known: &BankInfo| known.nonce == info.nonce && known.version < info.version;
        self.get(info.id).is_none_or(|route| newer(&route.info))
            && !self.removal(info.id).is_some_and(Removal::is_out)
    }

    /// The first bank's decisions about removals.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// How far the removal of `bank` has come, if it has begun.
    pub fn removal(&self, bank: BankId) -> Option<Removal> {
        self.membership.removals.get(&bank).copied()
    }

    /// Whether `bank` has been declared lost, with all that it was home to.
    pub fn is_lost(&self, bank: BankId) -> bool {
        self.removal(bank).is_some_and(Removal::is_loss)
    }

    /// The bank that answers for `bank`: the first once its removal is complete, and else itself.
    pub fn successor(&self, bank: BankId) -> BankId {
        if self.removal(bank).is_some_and(Removal::is_complete) { BankId::FIRST } else { bank }
    }

    /// Whether a new bank may join. Not while a removal waits for a word from every member.
    pub fn admits_banks(&self) -> bool {
        let waits = |stage: &Removal| matches!(stage, Removal::HandingOver | Removal::Recounting);
        !self.membership.removals.values().any(waits)
    }

    /// What the first bank's next decision starts from.
    pub(crate) fn next_membership(&self) -> Membership {
        let (version, banks) = (self.membership.version + 1, self.infos());
        Membership { version, banks, ..self.membership.clone() }
    }

    /// Gives the membership that it replaces.
    pub(crate) fn adopt(&mut self, membership: Membership) -> Membership {
        let is_out = |bank| membership.removals.get(&bank).is_some_and(|stage| stage.is_out());
        self.routes.retain(|route| !is_out(route.info.id));
        self.version += 1;
        std::mem::replace(&mut self.membership, membership)
    }

    /// Says whether the bank was unknown.
    pub(crate) fn learn(&mut self, info: BankInfo) -> bool {
        if !self.is_news(&info) {
            return false;
        }
        self.version += 1;
        let found = self.find(info.id);
        match found {
            Ok(index) => {
                self.routes[index].seats.extend(info.replicas.iter().cloned());
                self.routes[index].info = info;
            }
            Err(index) => self.routes.insert(
                index,
                Route {
                    seats: info.replicas.iter().cloned().collect(),
                    info,
                    lags: false,
                    reachable: false,
                    was_reachable: false,
                    open: false,
                    has_opened: false,
                    types: TaskTypes::default(),
                    sizes: Sizes::default(),
                    hosts: Hosts::default(),
                },
            ),
        }
        found.is_err()
    }

    pub(crate) fn route(&mut self, bank: BankId, reachable: bool, open: bool) {
        if let Ok(index) = self.find(bank) {
            self.routes[index].reachable = reachable;
            self.routes[index].was_reachable |= reachable;
            self.routes[index].open = open;
            self.routes[index].has_opened |= open;
        }
    }

    pub(crate) fn set_lag(&mut self, bank: BankId, lags: bool) {
        if let Ok(index) = self.find(bank) {
            self.routes[index].lags = lags;
        }
    }

    pub(crate) fn set_types(&mut self, bank: BankId, types: TaskTypes) {
        if let Ok(index) = self.find(bank) {
            self.routes[index].types = types;
        }
    }

    pub(crate) fn set_sizes(&mut self, bank: BankId, sizes: Sizes) {
        if let Ok(index) = self.find(bank) {
            self.routes[index].sizes = sizes;
        }
    }

    pub(crate) fn set_hosts(&mut self, bank: BankId, hosts: Hosts) {
        if let Ok(index) = self.find(bank) {
            self.routes[index].hosts = hosts;
        }
    }

    fn find(&self, bank: BankId) -> Result<usize, usize> {
        self.routes.binary_search_by_key(&bank, |route| route.info.id)
    }

    /// How many of those are of workers and replicas, which are told secrets.
    pub fn revoked_nodes(&self) -> usize {
        self.membership.revoked.iter().filter(|it| it.role.is_trusted()).count()
    }

    pub(crate) fn has_room_to_write_off(&self, more: usize) -> Result<(), Refusal> {
        let Membership { written_off, revoked, .. } = self.membership();
        let count = written_off.disks.len() + written_off.tables.len() + revoked.len() + more;
        if count > MAX_WRITTEN_OFF { Err(Refusal::TooMuchWrittenOff) } else { Ok(()) }
    }

    /// The lanes that come in from the other members.
    pub(crate) fn incoming_lanes(&self) -> impl Iterator<Item = (BankId, Lane)> {
        self.others().flat_map(|bank| Lane::ALL.map(|lane| (bank, lane)))
    }

    /// The other bank that a key maps to, if tasks can go there.
    pub(crate) fn bank_for(&self, key: u64, must_leave: bool) -> Option<BankId> {
        fleet::bank_for(key, self.openness(), must_leave)
    }

    /// A bank that hands over sends all to the first, and must be done with the others.
    pub(crate) fn may_send(&self, class: Class, to: BankId) -> bool {
        self.removal(self.own) != Some(Removal::HandingOver)
            && self.get(to).is_some_and(|it| it.open && it.can_run(class))
    }

    /// Rises whenever a [`BankInfo`] or the membership changes.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The banks, in order, that have long been out of reach.
    pub fn away(&self) -> &[BankId] {
        &self.away
    }

    /// Whether the bank has been down, and no other has let it in since.
    pub fn may_be_written_off(&self) -> bool {
        self.may_be_written_off
    }

    /// How much of the bank's lease as a home has run out.
    pub fn lease_spent_ms(&self) -> u64 {
        self.lease_spent_ms
    }
}
