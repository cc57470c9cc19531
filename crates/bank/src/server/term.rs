//! One term as leader: hands each message, applied entry and tick to the part that deals with it.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_catalog::Placer;
use allback_protocol::BankId;
use allback_protocol::commit::Reply;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{Answer, BankInfo, FromBank, Query, ToBank};

use super::ServerState;
use super::leader::{Leader, Rebalancing};
use super::links::Standing;
use super::news::Feeds;
use super::planner::Planner;
use super::proposals::{Proposals, Waiter};
use super::readers::Readers;
use super::tables::SPREADING;
use super::{queries, spread};
use crate::Bank;
use crate::bank::Effect;
use crate::command::Command;

impl Leader {
    /// `listened` counts against the lease of every worker that has not called.
    pub fn new(state: &mut ServerState, roll_call: u64, listened: Duration, now: Time) -> Leader {
        let absence = super::absence::Absence::new(state, now);
        let ServerState { bank, config, random, lineage, .. } = state;
        let mut leader = Leader {
            proposals: Proposals::new(bank),
            workers: Default::default(),
            deliveries_due: Time::MAX,
            peers: Default::default(),
            doubted_roll_call: (roll_call != bank.vouched_roll_call).then_some(roll_call),
            absence,
            balance: Rebalancing::default(),
            feeds: Feeds::new(bank),
            cancellations: Default::default(),
            readers: Readers::default(),
            intake: Default::default(),
            referrals: Default::default(),
            echoes: Default::default(),
            clearances: Default::default(),
            absences: Default::default(),
            pairing: Default::default(),
            counting: Default::default(),
            reports: Default::default(),
            planner: Planner::default(),
            relocate_at: None,
            room: Default::default(),
            homes: Default::default(),
            outgrown: Default::default(),
            stalls: Default::default(),
            hand_over: Default::default(),
            partings: Default::default(),
            lookups: Default::default(),
            reserves: Default::default(),
            duplicate_banks: Default::default(),
            duplicate_disks: Default::default(),
            placer: Placer::new(bank.id, config.settings.copies, random.u64(..), now),
            disk_lists: BTreeMap::new(),
            stale_disk_lists: Default::default(),
            // The last leader may not have lived to tell of one.
            disk_loss_spreads_until: (bank.directory.ids().any(|id| id != bank.id))
                .then_some(now + SPREADING),
        };
        if bank.nonce.is_none() {
            leader
                .proposals
                .push(&Command::Found { nonce: random.u64(..), rules: config.settings.rules });
        }
        if !bank.has_noted(*lineage) {
            // A new bank's lineage is random, but two restores may give the same.
            let random = bank.lineage.map_or(*lineage, |_| random.u64(..));
            leader.proposals.push(&Command::Lineage { lineage: *lineage, random });
        }
        if leader.doubts() {
            leader.proposals.push(&Command::Doubt);
        }
        if state.clock_ahead_ms != 0 {
            leader.proposals.push(&Command::ClockSet { ahead_ms: state.clock_ahead_ms });
        }
        // This comes first, so that a hello which waits here renews its caller's lease.
        for &worker in state.bank.identities.live.keys() {
            leader.workers.entry(worker).or_default().silent_for = listened;
        }
        leader.handle_timeout(state, Some(Duration::ZERO), now);
        leader
    }

    pub fn handle_message(
        &mut self,
        state: &mut ServerState,
        link: LinkId,
        from: Standing,
        message: ToBank,
        now: Time,
    ) {
        match (from, message) {
            (Standing::Worker(worker), message) => {
                self.handle_worker(state, worker, link, message, now)
            }
            (Standing::Bank(bank), message) => self.handle_peer(state, bank, link, message, now),
            (Standing::Reader, ToBank::Query { id, query }) => {
                queries::take(self, state, link, id, query, now)
            }
            (Standing::Reader, ToBank::Withdraw(id)) => self.readers.withdraw(link, id),
            (Standing::Considered, ToBank::Ping) => self.hear_returning(state, link),
            (_, ToBank::Ping) => {}
            _ => state.links.refuse(link, "a message that is not a reader's"),
        }
    }

    /// Tells everyone what the last entry means for them.
    pub fn handle_applied(&mut self, state: &mut ServerState, effects: Vec<Effect>, now: Time) {
        self.drop_removed_peers(state, now);
        self.partings.tend(state, &mut self.proposals, now);
        let mut replies = effects.iter().filter_map(|effect| match effect {
            Effect::Replied(reply) => Some(Some(reply.clone())),
            Effect::ChangedStandIn => Some(None),
            _ => None,
        });
        for waiter in self.proposals.handle_applied(&state.bank, now) {
            match waiter {
                Waiter::Hello(link) => self.admit(state, link, now),
                Waiter::Explain(link, id, it) => self.readers.push(link, id, Query::Explain(it)),
                Waiter::Request(link, id) => {
                    let answer = match replies.next().expect("each request has a reply") {
                        Some(Reply::Refused(refusal)) => Answer::Refused(refusal),
                        Some(reply) => Answer::Reply(reply),
                        None => {
                            self.homes.hold_change(&state.bank, link, id);
                            continue;
                        }
                    };
                    match answer {
                        Answer::Reply(Reply::Job(_)) => {
                            self.homes.hold(&state.bank, link, id, answer, now)
                        }
                        answer => _ = state.links.send(link, &FromBank::Answer { id, answer }),
                    }
                }
                Waiter::Witnessed(link, id) => self.homes.hold(
                    &state.bank,
                    link,
                    id,
                    Answer::Position(state.bank.position),
                    now,
                ),
            }
        }
        self.confirm_names(state, now);
        self.update_peers(state, now);
        let briefings = effects.iter().filter_map(|effect| match *effect {
            Effect::Settings(job) => Some(job),
            _ => None,
        });
        self.workers.brief(state, &Vec::from_iter(briefings));
        self.update_workers(state, now);
        state.links.update_readers(state.bank.revoked());
        self.answer_queries(state, now);
        for effect in effects {
            match effect {
                Effect::Replied(_) | Effect::ChangedStandIn | Effect::Settings(_) => {}
                Effect::Changed(change) => self.placer.handle_applied(&change, &state.bank.catalog),
                Effect::Closed(table, record) => self.placer.handle_closed(table, record, now),
                Effect::Bounds(job) => self.feeds.publish_job(&state.bank, job),
                Effect::Cancelled(accounts) => self.tell_cancelled(state, &accounts, now),
                Effect::Recalled(labels) => self.workers.recall(state, &labels),
            }
        }
        self.serve_placer(state, now);
        self.reserves.handle_applied(&state.bank);
        self.reserves.plan(state, &mut self.workers, &mut self.proposals, now);
        self.balance.is_stale = true;
        self.rebalance(state, now);
    }

    /// `listened` is given once a tick.
    pub fn handle_timeout(
        &mut self,
        state: &mut ServerState,
        listened: Option<Duration>,
        now: Time,
    ) {
        if let Some(listened) = listened {
            self.list_self(state);
            self.intake.handle_tick(listened);
            state.links.waiting().into_iter().for_each(|link| self.consider(state, link, now));
            self.count_leases(state, listened, now);
            self.workers.move_workers(state);
            super::frontier::tend(&mut self.room, state, &mut self.proposals);
            self.counting.tend(state, &mut self.proposals, now);
            self.homes.tend(state, &mut self.proposals, now);
            self.feeds.publish(&state.bank, &self.workers, &state.links, now);
            self.update_disk_lists(&state.bank, now);
            let (disks, known, proposals) = self.duplicate_disks(state);
            disks.fence_duplicates(&known, proposals, now);
            self.tell_ended(state, now);
            self.resolve_doubt(state, now);
            if !self.doubts() {
                let first = self.peers.get(&BankId::FIRST);
                self.absence.tend(&state.bank, first, &mut self.proposals, now);
            }
            self.tend_peers(state, now);
            self.tend_echoes(state, now);
            self.tend_retirements(state, now);
            self.partings.tend(state, &mut self.proposals, now);
            spread::tend(&mut self.planner, &mut self.peers, state, now);
            self.relocate_workers(state, now);
            self.reserves.handle_tick();
            self.mix(state, now);
            self.pairer().handle_tick(state, now);
            self.peers.offer_strays(state, now);
            self.find_vacancy(state, now);
            self.workers.move_large_tasks(state);
            self.move_late_runs(state, now);
            self.outgrown.tend(&state.bank, &mut self.proposals, now);
            self.reports.expire(now);
            self.answer_held_back(state, now);
            self.refer_held(state, now);
            self.clearances.tend(state, &mut self.peers, now);
            self.absences.tend(state, &self.readers, &mut self.proposals, listened);
            self.placer.handle_timeout(&state.bank.catalog, now);
            self.serve_placer(state, now);
            self.balance.is_stale = true;
        }
        if listened.is_some() || now >= self.feeds.poll_timeout() {
            self.tell_news(state, now);
        }
        if now >= self.deliveries_due {
            self.update_workers(state, now);
        }
        self.peers.dial_peers(state, now);
        self.reserves.plan(state, &mut self.workers, &mut self.proposals, now);
        self.rebalance(state, now);
    }

    pub fn poll_timeout(&self, bank: &Bank) -> Time {
        let dialers = self.peers.values().map(|peer| peer.dialer.poll_timeout());
        let others = [
            self.proposals.poll_timeout(bank),
            self.balance.poll_timeout(),
            self.feeds.poll_timeout(),
            self.reserves.poll_timeout(),
        ];
        dialers.chain(others).fold(self.deliveries_due, Time::min)
    }

    /// Tells the other banks and this one's workers what has changed in the feeds.
    fn tell_news(&mut self, state: &mut ServerState, now: Time) {
        self.feeds.begin_round(now);
        for peer in self.peers.values_mut().filter(|peer| peer.dialer.leader().is_some()) {
            if let Some(changes) = self.feeds.for_peer(&mut peer.cursor) {
                peer.dialer.send(&ToBank::Feed(changes), now);
            }
        }
        let (ServerState { bank, links, .. }, trades) = (state, !self.doubts());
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
    fn list_self(&mut self, state: &ServerState) {
        let (bank, replicas) = (&state.bank, state.addresses());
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
