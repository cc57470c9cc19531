//! One term as leader. All of this is forgotten when the term ends.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_catalog::{Action, Librarian};
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{BankInfo, ToBank};
use allback_protocol::tables::{Disk, FromCatalog, ToCatalog};
use allback_protocol::{BankId, WorkerId};

use super::Desk;
use super::balance::Balance;
use super::links::Standing;
use super::peers::Peer;
use super::proposals::{Proposals, Waiter};
use super::queries::Queries;
use super::workers::Attendance;
use crate::Bank;
use crate::bank::Effect;
use crate::command::Command;

pub(super) struct Lead {
    pub proposals: Proposals,
    pub workers: BTreeMap<WorkerId, Attendance>,
    /// When the first of the deliveries that wait for their pace may go.
    pub deliveries_due: Time,
    pub peers: BTreeMap<BankId, Peer>,
    /// Whether batches are held back, both ways, until the other banks have vouched for this one.
    pub doubts: bool,
    pub balance: Balance,
    pub queries: Queries,
    pub librarian: Librarian,
    /// The disks of every bank's workers, as last heard.
    pub rosters: BTreeMap<BankId, Vec<(WorkerId, Disk)>>,
    /// The version of the identities that this bank's own roster shows.
    pub roster_version: Option<(u32, usize)>,
}

impl Lead {
    pub fn new(desk: &mut Desk, now: Time) -> Lead {
        let Desk { bank, config, random, .. } = desk;
        let mut lead = Lead {
            proposals: Proposals::new(bank),
            workers: BTreeMap::new(),
            deliveries_due: Time::MAX,
            peers: BTreeMap::new(),
            doubts: true,
            balance: Balance::default(),
            queries: Queries::default(),
            librarian: Librarian::new(bank.id, config.settings.copies, random.u64(..), now),
            rosters: BTreeMap::new(),
            roster_version: None,
        };
        if bank.nonce.is_none() {
            lead.proposals
                .push(&Command::Found { nonce: random.u64(..), rules: config.settings.rules });
        }
        lead.begin_doubt(desk);
        lead.handle_timeout(desk, Some(Duration::ZERO), now);
        lead
    }

    pub fn handle_message(
        &mut self,
        desk: &mut Desk,
        link: LinkId,
        from: Standing,
        message: ToBank,
        now: Time,
    ) {
        match (from, message) {
            (Standing::Worker(worker), message) => {
                self.handle_worker(desk, worker, link, message, now)
            }
            (Standing::Bank(bank), message) => self.handle_peer(desk, bank, link, message, now),
            (Standing::Reader, ToBank::Query { id, query }) => {
                self.proposals.wait(Waiter::Query(link, id, query));
            }
            (Standing::Reader, ToBank::Withdraw(id)) => self.queries.withdraw(link, id),
            (_, ToBank::Ping) => {}
            _ => desk.links.close(link),
        }
    }

    /// Tells everyone what the last entry means for them.
    pub fn handle_applied(&mut self, desk: &mut Desk, effects: Vec<Effect>, now: Time) {
        for waiter in self.proposals.handle_applied(&desk.bank, now) {
            match waiter {
                Waiter::Hello(link) => self.admit(desk, link, now),
                Waiter::Query(link, id, query) => self.queries.push(link, id, query),
            }
        }
        self.update_peers(desk, now);
        self.update_workers(desk, now);
        self.answer_queries(desk, now);
        for effect in effects {
            match effect {
                Effect::Changed(change) => {
                    self.librarian.handle_applied(&change, &desk.bank.catalog, now)
                }
                Effect::Closed(table, record) => self.librarian.handle_closed(table, record, now),
            }
        }
        self.serve_librarian(desk, now);
        self.balance.is_stale = true;
        self.rebalance(desk, now);
    }

    /// `listened` is given once a tick.
    pub fn handle_timeout(&mut self, desk: &mut Desk, listened: Option<Duration>, now: Time) {
        if let Some(listened) = listened {
            self.list_self(desk);
            desk.links.waiting().into_iter().for_each(|link| self.consider(desk, link));
            self.count_leases(desk, listened);
            self.update_roster(desk, now);
            self.resolve_doubt(desk, now);
            self.tend_peers(desk, now);
            self.mix(desk, now);
            self.librarian.handle_timeout(&desk.bank.catalog, now);
            self.serve_librarian(desk, now);
            self.balance.is_stale = true;
        }
        if now >= self.deliveries_due {
            self.update_workers(desk, now);
        }
        self.dial_peers(desk, now);
        self.rebalance(desk, now);
    }

    pub fn poll_timeout(&self, bank: &Bank) -> Time {
        let dialers = self.peers.values().map(|peer| peer.dialer.poll_timeout());
        let others = [self.proposals.poll_timeout(bank), self.balance.poll_timeout()];
        dialers.chain(others).fold(self.deliveries_due, Time::min)
    }

    /// Keeps this bank's entry in the directory up to date.
    fn list_self(&mut self, desk: &Desk) {
        let (bank, replicas) = (&desk.bank, desk.addresses());
        let listed = bank.directory.get(bank.id).map(|route| &route.info);
        if let Some(nonce) = bank.nonce
            && !replicas.is_empty()
            && listed.is_none_or(|info| info.replicas != replicas)
        {
            let version = listed.map_or(0, |info| info.version + 1);
            self.proposals.push(&Command::Learn(BankInfo {
                id: bank.id,
                nonce,
                version,
                replicas,
            }));
        }
    }

    fn update_roster(&mut self, desk: &Desk, now: Time) {
        let identities = &desk.bank.identities;
        if self.roster_version.replace(identities.version()) != Some(identities.version()) {
            let disks = identities
                .live
                .iter()
                .filter_map(|(&id, identity)| Some((id, identity.profile.disk.clone()?)));
            let roster: Vec<_> = disks.collect();
            if self.rosters.get(&desk.bank.id) != Some(&roster) {
                self.peers.values_mut().for_each(|peer| peer.has_roster = false);
                self.handle_roster(desk.bank.id, roster, now);
            }
        }
    }

    pub fn handle_roster(&mut self, bank: BankId, roster: Vec<(WorkerId, Disk)>, now: Time) {
        self.librarian.handle_roster(bank, roster.clone(), now);
        self.rosters.insert(bank, roster);
    }

    /// Passes a worker's message on to the catalog of `home`.
    pub fn pass_to_catalog(
        &mut self,
        desk: &mut Desk,
        from: WorkerId,
        home: BankId,
        message: ToCatalog,
        now: Time,
    ) {
        if home == desk.bank.id {
            self.librarian.handle_message(from, message, &desk.bank.catalog, now);
            self.serve_librarian(desk, now);
        } else if let Some(peer) = self.peers.get_mut(&home) {
            peer.dialer.send(&ToBank::FromWorker(from, message), now);
        }
    }

    /// Passes a catalog's message on to a worker of any bank.
    pub fn pass_to_worker(
        &mut self,
        desk: &mut Desk,
        to: WorkerId,
        message: FromCatalog,
        now: Time,
    ) {
        if let Some(attendance) = self.workers.get(&to) {
            attendance.send_from_catalog(&mut desk.links, message);
        } else if let Some(peer) = self.peers.get_mut(&to.bank) {
            peer.dialer.send(&ToBank::ToWorker(to, message), now);
        }
    }

    fn serve_librarian(&mut self, desk: &mut Desk, now: Time) {
        while let Some(action) = self.librarian.poll() {
            match action {
                Action::Send(to, message) => self.pass_to_worker(desk, to, message, now),
                Action::Propose(change) => self.proposals.push(&Command::Catalog(change)),
            }
        }
    }
}
