//! The other workers, as far as this one has heard: whom a key maps to, and who is worth lending to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::feed::{Changes, Fact, News, Subject, Version};
use allback_protocol::fleet::{self, Inbox, Member};
use allback_protocol::link::Time;
use allback_protocol::loan::{self, Datagram, Epoch, LoanId};
use allback_protocol::{BankId, WorkerId, codec};
use allback_sched::Prospect;
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

/// A worker that did not answer is lent nothing for this long, and each further time for twice as long.
const SHUN: Duration = Duration::from_secs(2);
const MAX_SHUN: Duration = Duration::from_secs(600);
/// The same for pings, while none is answered.
const PING: Duration = Duration::from_millis(20);
const MAX_PING: Duration = Duration::from_secs(2);
/// How many workers are drawn in search of one that is not known to be busy.
const DRAWS: usize = 4;
/// A worker may run its first tasks before it has heard of the others, and one without an inbox never does.
const UNHEARD_DOMAINS_PER_WORKER: f64 = 0.125;
/// No bank has so many workers.
const MAX_BUCKETS: u32 = 1 << 20;

pub(crate) struct Fleet {
    own_bank: BankId,
    /// Each bank, and whether tasks go there.
    banks: Vec<(BankId, bool)>,
    /// The only banks to whose workers anything may be sent, if not all, and the epoch in which it heard so.
    circle: (Epoch, Option<Vec<BankId>>),
    /// What it [stamps](loan::stamp) its datagrams with.
    stamp: Epoch,
    buckets: BTreeMap<BankId, Buckets>,
    peers: FxHashMap<WorkerId, OtherWorker>,
    /// Every worker, to draw from.
    all: Vec<WorkerId>,
    /// How many failure domains have disks, for each worker that takes tasks.
    domains_per_worker: f64,
    draws: u64,
    /// While no datagram is known to get through: when to ping next, and how long to wait after that.
    doubt: Option<(Time, Duration)>,
    outbox: Vec<(Arc<Inbox>, Bytes)>,
}

#[derive(Default)]
struct Buckets {
    version: Version,
    workers: Vec<Option<WorkerId>>,
}

#[derive(Default)]
struct OtherWorker {
    inbox: Option<Arc<Inbox>>,
    takes_tasks: bool,
    is_present: bool,
    domain: Option<String>,
    busy_until: Time,
    shunned: Shunned,
    /// Its loans up to this serial number are no longer remembered, so a repeat could not be told.
    forgotten: u64,
}

#[derive(Default)]
struct Shunned {
    until: Time,
    span: Duration,
}

impl Fleet {
    pub fn new(own_bank: BankId, seed: u64) -> Fleet {
        let (banks, buckets, peers, all, outbox) = Default::default();
        Fleet {
            own_bank,
            banks,
            circle: (0, None),
            stamp: 0,
            buckets,
            peers,
            all,
            domains_per_worker: UNHEARD_DOMAINS_PER_WORKER,
            draws: seed,
            doubt: Some((Time::ZERO, PING)),
            outbox,
        }
    }

    /// How far it has heard of each bank's workers.
    pub fn versions(&self) -> Vec<(BankId, Version)> {
        self.buckets.iter().map(|(&bank, buckets)| (bank, buckets.version)).collect()
    }

    pub fn handle_news(&mut self, News { banks, changes, epoch, circle, .. }: News) {
        // A deposed leader may not know of a circle that this worker has since promised to keep to.
        if epoch >= self.circle.0 {
            self.circle = (epoch, circle);
        }
        let mut has_changed = false;
        for (bank, changes) in changes {
            has_changed |= self.change_buckets(bank, changes);
        }
        // Bounds may improve fifty times a second, and the fleet may have thousands of workers.
        if !has_changed && banks == self.banks {
            return;
        }
        self.buckets.retain(|bank, _| banks.iter().any(|(member, _)| member == bank));
        self.banks = banks;
        self.all = self.buckets.values().flat_map(|it| &it.workers).flatten().copied().collect();
        if self.peers.len() > self.all.len() {
            let mut old = std::mem::take(&mut self.peers);
            self.peers = self.all.iter().filter_map(|id| old.remove_entry(id)).collect();
        }
        let domains: FxHashSet<_> = self.peers.values().flat_map(|it| &it.domain).collect();
        let takers = self.peers.values().filter(|it| it.takes_tasks).count();
        if takers > 0 {
            self.domains_per_worker = domains.len() as f64 / takers as f64;
        }
    }

    /// This worker may have cleared the epochs before `floor`. In a circle, that tells the banks that
    /// the tables which they open from now on are safe with it.
    pub fn note_floor(&mut self, floor: Epoch) {
        if self.circle.1.is_some() {
            self.stamp = self.stamp.max(floor);
        }
    }

    /// Whether this worker has heard of the datagram's stamp. If so, it passes that stamp on from now on.
    pub fn admit(&mut self, datagram: &[u8]) -> bool {
        let stamp = loan::stamp_of(datagram).filter(|&stamp| stamp <= self.circle.0);
        stamp.inspect(|&stamp| self.stamp = self.stamp.max(stamp)).is_some()
    }

    /// Whether anything may be sent to `bank` or its workers.
    pub fn is_in_circle(&self, bank: BankId) -> bool {
        self.circle.1.as_ref().is_none_or(|banks| banks.contains(&bank))
    }

    /// Versions only rise, so a worker that has gone never comes back as if it were new. If it did,
    /// its old loans could be taken a second time.
    fn change_buckets(&mut self, bank: BankId, changes: Changes) -> bool {
        let Buckets { version, workers } = self.buckets.entry(bank).or_default();
        if changes.version < *version {
            return false;
        }
        let heard = std::mem::replace(version, changes.version);
        let mut has_changed = changes.listing.is_some();
        if has_changed {
            let buckets = (0..).zip(&mut *workers);
            buckets
                .filter(|(n, _)| changes.withdraws(Subject::Bucket(*n)))
                .for_each(|it| *it.1 = None);
        }
        for (_, fact) in changes.facts.into_iter().filter(|(version, _)| *version > heard) {
            let Fact::Bucket(bucket @ ..MAX_BUCKETS, member) = fact else { continue };
            workers.resize(workers.len().max(bucket as usize + 1), None);
            (workers[bucket as usize], has_changed) = (member.as_ref().map(|it| it.id), true);
            if let Some(Member { id, inbox, takes_tasks, is_present, domain }) = member {
                let peer = self.peers.entry(id).or_default();
                (peer.inbox, peer.takes_tasks) = (inbox.map(Arc::new), takes_tasks);
                peer.is_present = is_present;
                peer.domain = domain;
            }
        }
        // The bank does the same, and the number of buckets decides where each key goes.
        while workers.pop_if(|worker| worker.is_none()).is_some() {}
        has_changed
    }

    /// The worker that the banks would give a task with this key, if it is spawned on `me`.
    pub fn worker_for(&self, key: u64, me: WorkerId, is_away: bool) -> Option<WorkerId> {
        let workers = |bank| self.buckets.get(&bank).map(|buckets| &buckets.workers);
        let must_leave = is_away && workers(me.bank)?.len() < 2;
        let bank = fleet::bank_for(key, self.banks.iter().copied(), must_leave);
        let workers = workers(bank.unwrap_or(me.bank))?;
        let (before, after) = workers.split_at(fleet::bucket_for(key, workers.len()));
        let mut in_turn = after.iter().chain(before).flatten().copied();
        in_turn.find(|&worker| self.takes_tasks(worker) && !(is_away && worker == me))
    }

    /// Any worker that is ready for a loan, but for these.
    pub fn draw_ready(&mut self, but: &[WorkerId], now: Time) -> Option<WorkerId> {
        (0..DRAWS).find_map(|_| {
            let worker = self.draw()?;
            (!but.contains(&worker) && self.prospect(worker, now) == Prospect::Ready)
                .then_some(worker)
        })
    }

    pub fn prospect(&self, worker: WorkerId, now: Time) -> Prospect {
        let peer = self.peers.get(&worker).filter(|_| self.trades_with(worker.bank));
        match peer.filter(|peer| peer.takes_tasks && peer.inbox.is_some()) {
            Some(peer) if now < peer.shunned.until => Prospect::Unreachable,
            Some(peer) if now < peer.busy_until => Prospect::Busy,
            Some(_) => Prospect::Ready,
            None => Prospect::Unreachable,
        }
    }

    /// How many workers it knows of, this one included.
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn domains_per_worker(&self) -> f64 {
        self.domains_per_worker
    }

    /// Whether tasks may go to and from that bank's workers. A bank that may have been rolled back
    /// exchanges none with other banks, and so neither do its workers.
    pub fn trades_with(&self, bank: BankId) -> bool {
        bank == self.own_bank || self.banks.contains(&(bank, true)) && self.is_in_circle(bank)
    }

    /// The leader is gone, and the next has yet to say with whom it trades.
    pub fn close_routes(&mut self) {
        self.banks.iter_mut().for_each(|(_, is_open)| *is_open = false);
    }

    pub fn takes_tasks(&self, worker: WorkerId) -> bool {
        self.peers.get(&worker).is_some_and(|peer| peer.takes_tasks)
    }

    /// Its own bank, and every one that it has heard of.
    pub fn banks(&self) -> impl Iterator<Item = BankId> {
        self.banks.iter().map(|&(bank, _)| bank).chain([self.own_bank])
    }

    /// Whether a worker can be expected to return what it has borrowed, as it does while it drains.
    pub fn is_present(&self, worker: WorkerId) -> bool {
        self.peers.get(&worker).is_some_and(|peer| peer.is_present)
    }

    pub fn knows(&self, worker: WorkerId) -> bool {
        self.peers.contains_key(&worker)
    }

    /// Whether datagrams are known to get through. Behind a firewall, each loan would cost a timeout.
    pub fn is_in_reach(&self) -> bool {
        self.doubt.is_none()
    }

    pub fn handle_busy(&mut self, worker: WorkerId, until: Time) {
        self.peers.entry(worker).and_modify(|peer| peer.busy_until = until);
    }

    /// A loan to `worker` was never returned. The fault may be its own, or this worker's.
    pub fn handle_silence(&mut self, worker: WorkerId, now: Time) {
        let peer = self.peers.get_mut(&worker);
        if let Some(peer) = peer.filter(|peer| peer.takes_tasks && peer.shunned.until <= now) {
            let span = (2 * peer.shunned.span).clamp(SHUN, MAX_SHUN);
            peer.shunned = Shunned { until: now + span, span };
            self.doubt.get_or_insert((now, PING));
        }
    }

    pub fn handle_pong(&mut self) {
        self.doubt = None;
    }

    /// Whether a loan that is not remembered can be known never to have come before.
    pub fn is_new(&self, loan: LoanId) -> bool {
        self.peers.get(&loan.lender).is_some_and(|lender| loan.serial > lender.forgotten)
    }

    pub fn forget(&mut self, LoanId { lender, serial }: LoanId) {
        self.peers.entry(lender).and_modify(|peer| peer.forgotten = peer.forgotten.max(serial));
    }

    pub fn handle_timeout(&mut self, me: WorkerId, now: Time) {
        let Some((_, span)) = self.doubt.filter(|_| self.poll_timeout() <= now) else { return };
        self.doubt = Some((now + span, (2 * span).min(MAX_PING)));
        if let Some(worker) = (0..DRAWS).find_map(|_| self.draw().filter(|&worker| worker != me)) {
            self.send(worker, codec::encode(&Datagram::Ping(me)));
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.doubt.filter(|_| self.all.len() > 1).map_or(Time::MAX, |(ping_at, _)| ping_at)
    }

    /// Sends an encoded datagram, if the worker is still there and inside the circle.
    pub fn send(&mut self, to: WorkerId, datagram: Bytes) {
        let inbox = self.peers.get(&to).and_then(|peer| peer.inbox.clone());
        let inbox = inbox.filter(|_| self.is_in_circle(to.bank));
        self.outbox.extend(inbox.map(|inbox| (inbox, loan::stamp(&datagram, self.stamp))));
    }

    pub fn take_datagrams(&mut self) -> Vec<(Arc<Inbox>, Bytes)> {
        std::mem::take(&mut self.outbox)
    }

    fn draw(&mut self) -> Option<WorkerId> {
        self.draws = self.draws.wrapping_add(1);
        self.all.get(fleet::mix(self.draws) as usize % self.all.len().max(1)).copied()
    }
}

/// Timeouts hide these races from the simulator, but no promise may rest on a clock.
#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: WorkerId = WorkerId { bank: BankId::FIRST, serial: 1 };
    const FAR: WorkerId = WorkerId { bank: BankId(1), serial: 0 };

    /// A fleet that has heard of both workers, and of this epoch and circle.
    fn hear(fleet: &mut Fleet, epoch: Epoch, circle: Option<Vec<BankId>>) {
        let changes = [NEAR, FAR].map(|id| {
            let inbox = Some(Inbox { address: id.to_string(), secret: [0; 16] });
            let version = Version { origin: 0, change: 1 };
            let facts = vec![(
                version,
                Fact::Bucket(
                    0,
                    Some(Member { id, inbox, takes_tasks: true, is_present: true, domain: None }),
                ),
            )];
            (id.bank, Changes { version, facts, ..Changes::default() })
        });
        let banks = vec![(NEAR.bank, false), (FAR.bank, true)];
        fleet.handle_news(News { banks, changes: changes.into(), epoch, circle, new_since: None });
    }

    /// The stamp of a datagram to `worker`, if one is sent.
    fn send(fleet: &mut Fleet, worker: WorkerId) -> Option<Epoch> {
        fleet.send(worker, codec::encode(&Datagram::Pong));
        loan::stamp_of(&fleet.take_datagrams().pop()?.1)
    }

    #[test]
    fn nothing_leaves_the_circle_until_news_that_is_no_older_opens_it() {
        let mut fleet = Fleet::new(NEAR.bank, 0);
        hear(&mut fleet, 5, Some(vec![NEAR.bank]));
        hear(&mut fleet, 4, None);
        fleet.note_floor(5);
        assert_eq!([NEAR, FAR].map(|to| send(&mut fleet, to)), [Some(5), None]);
        hear(&mut fleet, 6, None);
        assert!(send(&mut fleet, FAR).is_some());
    }

    #[test]
    fn a_stamp_is_admitted_only_once_its_epoch_is_heard_of_and_is_then_passed_on() {
        let (mut fleet, datagram) = (Fleet::new(NEAR.bank, 0), loan::stamp(&[], 5));
        hear(&mut fleet, 4, None);
        assert!(!fleet.admit(&datagram));
        hear(&mut fleet, 5, Some(vec![NEAR.bank]));
        assert!(fleet.admit(&datagram));
        assert_eq!(send(&mut fleet, NEAR), Some(5));
    }
}
