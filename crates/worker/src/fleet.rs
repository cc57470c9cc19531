//! The other workers of this one's bank, as far as it has heard: whom a key maps to, and who is worth lending to.
//!
//! It has the address and secret of no other bank's worker, so no loan can leave the bank.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::feed::{Changes, Fact, News, Subject, Version};
use allback_protocol::fleet::{self, Addressee, Inbox, Member};
use allback_protocol::link::Time;
use allback_protocol::loan::{Datagram, LoanId};
use allback_protocol::{BankId, WorkerId, codec};
use allback_sched::Prospect;
use bytes::Bytes;
use rustc_hash::FxHashMap;

/// A worker that did not answer is lent nothing for this long, and each further time for twice as long.
const SHUN: Duration = Duration::from_secs(2);
const MAX_SHUN: Duration = Duration::from_secs(600);
/// The same for pings, while none is answered.
const PING: Duration = Duration::from_millis(20);
const MAX_PING: Duration = Duration::from_secs(2);
/// How many workers are drawn in search of one that is not known to be busy.
const DRAWS: usize = 4;
/// Of so many keys for each bank, one is all but sure to map to this one.
const KEYS_PER_BANK: usize = 16;
/// For a worker that has not heard of the others. One without an inbox never does.
const UNHEARD_DOMAINS_PER_WORKER: f64 = 0.125;
/// No bank has so many workers.
const MAX_BUCKETS: u32 = 1 << 20;

pub(crate) struct Fleet {
    own_bank: BankId,
    /// Each bank, and whether tasks go there.
    banks: Vec<(BankId, bool)>,
    versions: BTreeMap<BankId, Version>,
    buckets: Vec<Option<WorkerId>>,
    peers: FxHashMap<WorkerId, OtherWorker>,
    /// Every worker, to draw from.
    all: Vec<WorkerId>,
    /// As in [`News::domains_per_worker`].
    domains_per_worker: Option<f32>,
    draws: u64,
    /// While no datagram is known to get through: when to ping next, and how long to wait after that.
    doubt: Option<(Time, Duration)>,
    outbox: Vec<(Arc<Inbox>, Bytes)>,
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
        let (banks, versions, buckets, peers, all, outbox) = Default::default();
        Fleet {
            own_bank,
            banks,
            versions,
            buckets,
            peers,
            all,
            domains_per_worker: None,
            draws: seed,
            doubt: Some((Time::ZERO, PING)),
            outbox,
        }
    }

    /// How far it has heard of each bank's feed.
    pub fn versions(&self) -> Vec<(BankId, Version)> {
        self.versions.clone().into_iter().collect()
    }

    pub fn handle_news(&mut self, News { banks, changes, domains_per_worker, .. }: News) {
        banks.into_iter().for_each(|banks| self.banks = banks);
        self.domains_per_worker = domains_per_worker.or(self.domains_per_worker);
        let mut has_changed = false;
        for (bank, changes) in changes {
            has_changed |= self.change_buckets(bank, changes);
        }
        // Bounds may improve fifty times a second, and the bank may have hundreds of workers.
        if has_changed {
            self.all = self.buckets.iter().flatten().copied().collect();
            let mut old = std::mem::take(&mut self.peers);
            self.peers = self.all.iter().filter_map(|id| old.remove_entry(id)).collect();
        }
    }

    /// Versions only rise, so a worker that has gone never comes back as if it were new. If it did,
    /// its old loans could be taken a second time.
    fn change_buckets(&mut self, bank: BankId, changes: Changes) -> bool {
        let (version, workers) = (self.versions.entry(bank).or_default(), &mut self.buckets);
        if changes.version < *version {
            return false;
        }
        let heard = std::mem::replace(version, changes.version);
        if bank != self.own_bank {
            return false;
        }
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
    pub fn worker_for(&self, key: u64, me: WorkerId, is_away: bool) -> Option<Addressee> {
        let must_leave = is_away && self.buckets.len() < 2;
        if let Some(bank) = fleet::bank_for(key, self.banks.iter().copied(), must_leave) {
            return Some(Addressee::Key(bank, key));
        }
        let (before, after) = self.buckets.split_at(fleet::bucket_for(key, self.buckets.len()));
        let mut in_turn = after.iter().chain(before).flatten().copied();
        let worker = in_turn.find(|&worker| self.takes_tasks(worker) && !(is_away && worker == me));
        worker.map(Addressee::Worker)
    }

    /// The first of a series from `key` on that maps to this bank, which must have a second worker. Equal keys give equal ones.
    pub fn key_in_bank(&self, key: u64) -> Option<u64> {
        let series = std::iter::successors(Some(key), |&key| Some(fleet::mix(!key)));
        let tries = if self.all.len() < 2 { 0 } else { KEYS_PER_BANK * self.banks.len() };
        series
            .take(tries)
            .find(|&key| fleet::bank_for(key, self.banks.iter().copied(), false).is_none())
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
        match self.peers.get(&worker).filter(|peer| peer.takes_tasks && peer.inbox.is_some()) {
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

    /// The worker that has joined last.
    pub fn newest(&self) -> Option<WorkerId> {
        self.all.iter().copied().max()
    }

    /// To how many other banks tasks go.
    pub fn open_banks(&self) -> usize {
        self.banks.iter().filter(|&&(_, is_open)| is_open).count()
    }

    pub fn domains_per_worker(&self) -> f64 {
        self.domains_per_worker.map_or(UNHEARD_DOMAINS_PER_WORKER, f64::from)
    }

    pub fn has_heard_of_domains(&self) -> bool {
        self.domains_per_worker.is_some()
    }

    /// The leader is gone. Until the next has spoken, keyed tasks stay in this bank, where they need none.
    pub fn close_routes(&mut self) {
        self.banks.iter_mut().for_each(|(_, is_open)| *is_open = false);
    }

    fn takes_tasks(&self, worker: WorkerId) -> bool {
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

    /// Sends an encoded datagram, if the worker is still there.
    pub fn send(&mut self, to: WorkerId, datagram: Bytes) {
        let inbox = self.peers.get(&to).and_then(|peer| peer.inbox.clone());
        self.outbox.extend(inbox.map(|inbox| (inbox, datagram)));
    }

    pub fn take_datagrams(&mut self) -> Vec<(Arc<Inbox>, Bytes)> {
        std::mem::take(&mut self.outbox)
    }

    fn draw(&mut self) -> Option<WorkerId> {
        self.draws = self.draws.wrapping_add(1);
        self.all.get(fleet::mix(self.draws) as usize % self.all.len().max(1)).copied()
    }
}
