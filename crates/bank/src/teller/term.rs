//! One term as leader: hands each message, applied entry and tick to the part that deals with it.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_catalog::Librarian;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{BankInfo, FromBank, ToBank};

use super::Desk;
use super::lead::{Balance, Lead};
use super::links::Standing;
use super::news::Feeds;
use super::planner::Planner;
use super::proposals::{Proposals, Waiter};
use super::readers::Readers;
use super::spread;
use crate::Bank;
use crate::bank::Effect;
use crate::command::Command;

impl Lead {
    /// `listened` counts against the lease of every worker that has not called.
    pub fn new(desk: &mut Desk, roll_call: u64, listened: Duration, now: Time) -> Lead {
        let Desk { bank, config, random, lineage, .. } = desk;
        let mut lead = Lead {
            proposals: Proposals::new(bank),
            workers: BTreeMap::new(),
            deliveries_due: Time::MAX,
            peers: BTreeMap::new(),
            doubted_roll_call: (roll_call != bank.vouched_roll_call).then_some(roll_call),
            balance: Balance::default(),
            feeds: Feeds::new(bank),
            cancellations: Default::default(),
            readers: Readers::default(),
            reports: Default::default(),
            planner: Planner::default(),
            relocate_at: None,
            frontier: Default::default(),
            stalls: Default::default(),
            lookups: Default::default(),
            namesakes: Default::default(),
            twins: Default::default(),
            librarian: Librarian::new(bank.id, config.settings.copies, random.u64(..), now),
            rosters: BTreeMap::new(),
            stale_rosters: Default::default(),
        };
        if bank.nonce.is_none() {
            lead.proposals
                .push(&Command::Found { nonce: random.u64(..), rules: config.settings.rules });
        }
        if bank.lineage != Some(*lineage) {
            lead.proposals.push(&Command::Lineage(*lineage));
        }
        if lead.doubts() {
            lead.proposals.push(&Command::Doubt);
        }
        lead.handle_timeout(desk, Some(listened), now);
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
            (Standing::Reader, ToBank::Withdraw(id)) => self.readers.withdraw(link, id),
            (_, ToBank::Ping) => {}
            _ => desk.links.refuse(link, "a message that is not a reader's"),
        }
    }

    /// Tells everyone what the last entry means for them.
    pub fn handle_applied(&mut self, desk: &mut Desk, effects: Vec<Effect>, now: Time) {
        self.drop_removed_peers(desk);
        for waiter in self.proposals.handle_applied(&desk.bank, now) {
            match waiter {
                Waiter::Hello(link) => self.admit(desk, link, now),
                Waiter::Query(link, id, query) => self.readers.push(link, id, query),
            }
        }
        self.update_peers(desk, now);
        self.update_workers(desk, now);
        self.answer_queries(desk, now);
        for effect in effects {
            match effect {
                Effect::Changed(change) => {
                    self.librarian.handle_applied(&change, &desk.bank.catalog)
                }
                Effect::Closed(table, record) => self.librarian.handle_closed(table, record, now),
                Effect::Bounds(job) => self.feeds.publish_bounds(&desk.bank, job),
                Effect::Cancelled(accounts) => self.tell_cancelled(desk, &accounts, now),
                Effect::Recalled(labels) => self.recall(desk, &labels),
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
            desk.links.waiting().into_iter().for_each(|link| self.consider(desk, link, now));
            self.count_leases(desk, listened);
            self.move_workers(desk);
            self.frontier.tend(desk, &mut self.proposals);
            self.feeds.publish(&desk.bank, now);
            self.update_rosters(desk.bank.id);
            self.part_twins(desk, now);
            self.tell_ended(desk, now);
            self.resolve_doubt(desk, now);
            self.tend_peers(desk, now);
            spread::tend(&mut self.planner, &mut self.peers, desk, now);
            self.relocate_workers(desk, now);
            self.mix(desk, now);
            self.move_suspects(desk);
            self.reports.expire(now);
            self.answer_held_back(desk, now);
            self.librarian.handle_timeout(&desk.bank.catalog, now);
            self.serve_librarian(desk, now);
            self.balance.is_stale = true;
        }
        if listened.is_some() || now >= self.feeds.poll_timeout() {
            self.tell_news(desk, now);
        }
        if now >= self.deliveries_due {
            self.update_workers(desk, now);
        }
        self.dial_peers(desk, now);
        self.rebalance(desk, now);
    }

    pub fn poll_timeout(&self, bank: &Bank) -> Time {
        let dialers = self.peers.values().map(|peer| peer.dialer.poll_timeout());
        let others = [
            self.proposals.poll_timeout(bank),
            self.balance.poll_timeout(),
            self.feeds.poll_timeout(),
        ];
        dialers.chain(others).fold(self.deliveries_due, Time::min)
    }

    /// Tells the other banks and this one's workers what has changed in the feeds.
    fn tell_news(&mut self, desk: &mut Desk, now: Time) {
        self.feeds.begin_round(now);
        for peer in self.peers.values_mut().filter(|peer| peer.dialer.leader().is_some()) {
            if let Some(changes) = self.feeds.for_peer(&mut peer.cursor) {
                peer.dialer.send(&ToBank::Feed(changes), now);
            }
        }
        let (Desk { bank, links, .. }, trades) = (desk, !self.doubts());
        for (worker, identity) in &bank.identities.live {
            if let Some(line) = self.workers.get_mut(worker).and_then(|it| it.line.as_mut())
                && let Some(follower) = &mut line.follower
                && let Some(news) =
                    self.feeds.for_worker((follower, &identity.profile), bank, trades, now)
            {
                links.send(line.link, &FromBank::News(news));
            }
        }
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
}
