//! Each leader's part in spreading the leaders: it tells the first bank's `planner` where it could
//! lead instead, and hands over when told to.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::{Address, Time};
use allback_protocol::message::{Hosts, ToBank};
use allback_protocol::status::ReplicaStatus;

use super::ServerState;
use super::peer::Peer;
use super::planner::Planner;

const REPORT_EVERY: Duration = Duration::from_millis(500);
/// A follower is fit to take over once it has been healthy for this long.
const STEADY: Duration = Duration::from_secs(3);
/// A follower that was handed the lead is not handed it again for this long, and for twice as long
/// each time. Otherwise one that cannot keep it would cost its bank a pause every few seconds.
const FIRST_REST: Duration = Duration::from_secs(5);
const MAX_REST: Duration = Duration::from_secs(640);

/// The followers that this replica could hand the lead to. It outlasts a term.
#[derive(Default)]
pub(crate) struct Successors {
    healthy_since: BTreeMap<Address, Time>,
    /// When each was last handed the lead, and for how long it rests after that.
    handed: BTreeMap<Address, (Time, Duration)>,
    chosen: Option<Address>,
    report_at: Time,
}

/// The work of each tick.
pub(crate) fn tend(
    planner: &mut Planner,
    peers: &mut BTreeMap<BankId, Peer>,
    state: &mut ServerState,
    now: Time,
) {
    if let Some(hosts) = state.successors.report(&state.replicas, now) {
        match peers.get_mut(&BankId::FIRST) {
            Some(first) => first.dialer.send(&ToBank::Hosts(hosts), now),
            None => planner.hear(state.bank.id(), hosts, now),
        }
    }
    for (bank, host) in planner.plan(now) {
        if bank == state.bank.id() {
            state.successors.choose(&host, now);
        } else if let Some(peer) = peers.get_mut(&bank) {
            peer.dialer.send(&ToBank::LeadOn(host), now);
        }
    }
}

impl Successors {
    /// Picks the follower on `host`, if it is still fit.
    pub fn choose(&mut self, host: &str, now: Time) {
        let Some(address) = self.fit(now).find(|it| host_of(it) == host).cloned() else { return };
        self.handed.retain(|_, (at, _)| now < *at + 2 * MAX_REST);
        let rest =
            self.handed.get(&address).map_or(FIRST_REST, |(_, rest)| MAX_REST.min(2 * *rest));
        self.handed.insert(address.clone(), (now, rest));
        self.chosen = Some(address);
    }

    pub fn poll(&mut self) -> Option<Address> {
        self.chosen.take()
    }

    /// Only a leader sees how the others are.
    pub fn end_term(&mut self) {
        self.healthy_since.clear();
        self.chosen = None;
    }

    /// What to tell the planner, if that is due.
    fn report(&mut self, replicas: &[ReplicaStatus], now: Time) -> Option<Hosts> {
        let healthy = || replicas.iter().filter(|it| it.voter && it.healthy && !it.leads);
        self.healthy_since.retain(|address, _| healthy().any(|it| it.address == *address));
        if now < self.report_at {
            return None;
        }
        self.report_at = now + REPORT_EVERY;
        healthy().for_each(|it| _ = self.healthy_since.entry(it.address.clone()).or_insert(now));
        let leader = host_of(&replicas.iter().find(|replica| replica.leads)?.address).into();
        Some(Hosts { leader, others: self.fit(now).map(|it| host_of(it).into()).collect() })
    }

    fn fit(&self, now: Time) -> impl Iterator<Item = &Address> {
        let rests = move |it| self.handed.get(it).is_some_and(|&(at, rest)| now < at + rest);
        let steady = self.healthy_since.iter().filter(move |(_, since)| now >= **since + STEADY);
        steady.map(|(address, _)| address).filter(move |address| !rests(*address))
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host)
}

#[test]
fn a_follower_that_never_takes_the_lead_is_offered_it_ever_more_rarely() {
    let replicas = [("a:1", true), ("b:1", false)].map(|(address, leads)| ReplicaStatus {
        address: address.into(),
        domain: String::new(),
        voter: true,
        leads,
        healthy: true,
        ..ReplicaStatus::default()
    });
    let mut successors = Successors::default();
    let offers = (0..3600).map(Duration::from_secs).filter(|&now| {
        successors.report(&replicas, now);
        successors.choose("b", now);
        successors.poll().is_some()
    });
    assert_eq!(offers.count(), 12);
}
