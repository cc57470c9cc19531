//! A worker's end of its link: its identity, and the one commit that is in flight.

use std::time::Duration;

use allback_protocol::dialer::Dialer;
use allback_protocol::link::Time;
use allback_protocol::message::{Caller, Hello, Profile, ToBank};
use allback_protocol::pace::Pace;
use allback_protocol::{BankId, ClusterId, WorkerId};
use bytes::Bytes;

/// After this long without a word from its bank a worker is probably fenced, so it starts no tasks.
/// That only saves wasted work: the bank refuses a fenced worker's commits whatever its clock says.
const LEASE: Duration = Duration::from_millis(2500);
/// Changes that nobody waits for are committed this often, unless the bank asks for less.
const LAZY: Duration = Duration::from_millis(20);
/// After a quiet spell, this much of the pace can be spent at once.
const SAVINGS: Duration = Duration::from_millis(100);
/// The bank is told of deliveries read after this many bytes.
const READ_BYTES: usize = 512 << 10;

/// The bounds on a loan's term, and on what a trip between workers is taken to last.
const TERMS: (Duration, Duration) = (Duration::from_millis(4), Duration::from_millis(250));
const TRIPS: (Duration, Duration) = (Duration::from_micros(100), Duration::from_millis(25));

/// Who waits for a commit.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// Tasks that cannot start without it, here or elsewhere. They lose nothing if commits are `slack` apart.
    Tasks {
        slack: Duration,
    },
    /// A caller in a flush, a put or a request. These are rare, so they have a
    /// pace of their own and seldom wait at all.
    Caller,
    Nobody,
}

pub(crate) struct Uplink {
    pub dialer: Dialer,
    pub id: Option<WorkerId>,
    /// How many deliveries have arrived.
    pub deliveries: u64,
    bank: BankId,
    cluster: Option<ClusterId>,
    profile: Profile,
    /// The highest position that the bank has shown.
    position: u64,
    /// How many commits have been acknowledged.
    commits: u64,
    in_flight: Option<Bytes>,
    committed_at: Time,
    /// One for commits that tasks wait for, and one that only callers may use.
    paces: [Pace; 2],
    interval: Duration,
    /// How long a commit has lately taken until its receipt, and the least that one ever took.
    round: Duration,
    least_round: Option<Duration>,
    read_bytes: usize,
    lease_until: Time,
}

impl Uplink {
    pub fn new(dialer: Dialer, bank: BankId, cluster: Option<ClusterId>, profile: Profile) -> Self {
        Uplink {
            dialer,
            id: None,
            deliveries: 0,
            bank,
            cluster,
            profile,
            position: 0,
            commits: 0,
            in_flight: None,
            committed_at: Time::ZERO,
            paces: Default::default(),
            interval: Duration::ZERO,
            round: Duration::from_millis(2),
            least_round: None,
            read_bytes: 0,
            lease_until: Time::ZERO,
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        let Uplink { bank, cluster, position, commits, deliveries, .. } = *self;
        self.dialer.handle_timeout(now, || {
            let caller = match self.id {
                Some(worker) => {
                    Caller::Returning { worker, nonce: self.profile.nonce, commits, deliveries }
                }
                None => Caller::Joining(self.profile.clone()),
            };
            Hello { cluster, bank, position, caller }
        });
    }

    /// A new link is up. Says whether the identity is new too.
    pub fn handle_welcome(
        &mut self,
        cluster: ClusterId,
        position: u64,
        worker: WorkerId,
        now: Time,
    ) -> bool {
        (self.cluster, self.position, self.read_bytes) =
            (Some(cluster), self.position.max(position), 0);
        self.send_in_flight(now);
        self.id.replace(worker).is_none()
    }

    /// Says whether this is the receipt for the commit in flight.
    pub fn handle_receipt(&mut self, seq: u64, position: u64, pace_us: u32, now: Time) -> bool {
        if seq != self.commits + 1 || self.in_flight.take().is_none() {
            return false;
        }
        (self.commits, self.position) = (seq, self.position.max(position));
        self.interval = Duration::from_micros(pace_us.into());
        let round = now.saturating_sub(self.committed_at).min(TERMS.1);
        self.round = (7 * self.round + round) / 8;
        self.least_round = Some(self.least_round.map_or(round, |least| least.min(round)));
        true
    }

    pub fn handle_read(&mut self, bytes: usize, now: Time) {
        self.read_bytes += bytes;
        if self.read_bytes >= READ_BYTES {
            self.dialer.send(&ToBank::Read(std::mem::take(&mut self.read_bytes) as u32), now);
        }
    }

    pub fn renew_lease(&mut self) {
        self.lease_until =
            self.dialer.heard_at().map_or(self.lease_until, |heard_at| heard_at + LEASE);
    }

    pub fn has_lease(&self, now: Time) -> bool {
        now < self.lease_until
    }

    /// The usual time between commits that nobody waits for.
    pub fn lazy_interval(&self) -> Duration {
        LAZY.max(self.interval)
    }

    /// The term of a loan. A line is passed through the banks once a term, so it must be longer than
    /// that takes, or the log would fall ever further behind.
    pub fn term(&self) -> Duration {
        (2 * (self.interval + 3 * self.round)).clamp(TERMS.0, TERMS.1)
    }

    /// A guess at a trip to another worker. A commit takes four trips, and a sync.
    pub fn trip(&self) -> Duration {
        (self.least_round.unwrap_or_default() / 8).clamp(TRIPS.0, TRIPS.1)
    }

    /// When a commit may be sent.
    pub fn ready_at(&self, urgency: Urgency) -> Time {
        let [tasks, caller] = self.paces.map(|pace| pace.ready_at());
        let lazy = self.committed_at + self.lazy_interval();
        match urgency {
            _ if self.in_flight.is_some() || self.dialer.leader().is_none() => Time::MAX,
            Urgency::Tasks { slack } => tasks.max(self.committed_at + slack).min(lazy),
            Urgency::Caller => tasks.min(caller).min(lazy),
            Urgency::Nobody => lazy,
        }
    }

    pub fn commit(&mut self, commit: Bytes, now: Time) {
        let was_due = now >= self.committed_at + self.lazy_interval();
        (self.in_flight, self.committed_at) = (Some(commit), now);
        // A commit that was due anyway is free, or those would use up the pace of the urgent ones.
        if !was_due {
            let pace = usize::from(self.paces[0].ready_at() > now);
            self.paces[pace].spend(self.interval, SAVINGS, now);
        }
        self.send_in_flight(now);
    }

    fn send_in_flight(&mut self, now: Time) {
        if let Some(commit) = &self.in_flight {
            self.dialer.send(&ToBank::Commit { seq: self.commits + 1, commit }, now);
        }
    }
}
