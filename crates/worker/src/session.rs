//! A worker's end of its link: its identity, its lease, and the one commit that is in flight.
//!
//! That commit is sent again, under the same number, on every new link until its receipt comes.

use std::time::Duration;

use allback_protocol::dialer::Dialer;
use allback_protocol::link::{Address, LinkCommand, LinkEvent, Time};
use allback_protocol::message::{Caller, FromBank, Hello, Profile, ToBank};
use allback_protocol::tables::Disk;
use allback_protocol::{BankId, ClusterId, TaskId, WorkerId};
use bytes::Bytes;

/// After this long without a word from its bank a worker is probably fenced, so it starts no tasks.
/// That only saves wasted work: the bank refuses a fenced worker's commits whatever its clock says.
const LEASE: Duration = Duration::from_millis(2500);
/// The bank is told of deliveries read after this many bytes.
const READ_BYTES: usize = 512 << 10;

pub(crate) struct Session {
    dialer: Dialer,
    id: Option<WorkerId>,
    /// How many deliveries have arrived.
    deliveries: u64,
    bank: BankId,
    cluster: Option<ClusterId>,
    profile: Profile,
    /// The highest position that the bank has shown.
    position: u64,
    /// How many commits have been acknowledged.
    commits: u64,
    in_flight: Option<Bytes>,
    read_bytes: usize,
    lease_until: Time,
    /// Whether the link is newer than the last commit. After a roll call, only a commit gets it tasks.
    is_link_new: bool,
    /// How many stuck runs this link has been told of.
    told_stuck: u32,
}

impl Session {
    pub fn new(dialer: Dialer, bank: BankId, cluster: Option<ClusterId>, profile: Profile) -> Self {
        Session {
            dialer,
            id: None,
            deliveries: 0,
            bank,
            cluster,
            profile,
            position: 0,
            commits: 0,
            in_flight: None,
            read_bytes: 0,
            lease_until: Time::ZERO,
            is_link_new: false,
            told_stuck: 0,
        }
    }

    /// Its name at its bank, once it has joined.
    pub fn id(&self) -> Option<WorkerId> {
        self.id
    }

    /// Whether it takes part in loans at all.
    pub fn has_inbox(&self) -> bool {
        self.profile.inbox.is_some()
    }

    /// Gives the message in `event`, if it is for the worker. Any word from the leader renews the lease.
    pub fn handle_link<'a>(&mut self, event: &'a LinkEvent, now: Time) -> Option<FromBank<'a>> {
        let message = self.dialer.handle_link(event, now);
        self.lease_until = self.dialer.heard_at().map_or(self.lease_until, |at| at + LEASE);
        message
    }

    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.dialer.poll_link()
    }

    /// Sends a message that may be lost.
    pub fn send(&mut self, message: &ToBank, now: Time) {
        self.dialer.send(message, now);
    }

    /// Tells the bank how many runs are stuck, if that has changed.
    pub fn tell_stuck(&mut self, stuck: u32, now: Time) {
        if std::mem::replace(&mut self.told_stuck, stuck) != stuck {
            self.send(&ToBank::Stuck(stuck), now);
        }
    }

    pub fn replicas(&self) -> Vec<Address> {
        self.dialer.addresses()
    }

    pub fn learn_replicas(&mut self, addresses: &[Address]) {
        self.dialer.learn(addresses);
    }

    /// Whether deliveries that begin with this number are the next ones.
    pub fn expects(&self, first: u64) -> bool {
        first == self.deliveries
    }

    /// Names the next task that is delivered.
    pub fn next_delivery(&mut self) -> TaskId {
        self.deliveries += 1;
        TaskId::delivered(self.deliveries - 1)
    }

    pub fn poll_timeout(&self) -> Time {
        self.dialer.poll_timeout()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        let Session { bank, cluster, position, commits, deliveries, .. } = *self;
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
        (self.is_link_new, self.told_stuck) = (true, 0);
        self.send_in_flight(now);
        self.id.replace(worker).is_none()
    }

    /// Says whether this is the receipt for the commit in flight.
    pub fn handle_receipt(&mut self, seq: u64, position: u64) -> bool {
        if seq != self.commits + 1 || self.in_flight.take().is_none() {
            return false;
        }
        (self.commits, self.position) = (seq, self.position.max(position));
        true
    }

    pub fn handle_read(&mut self, bytes: usize, now: Time) {
        self.read_bytes += bytes;
        if self.read_bytes >= READ_BYTES {
            self.dialer.send(&ToBank::Read(std::mem::take(&mut self.read_bytes) as u32), now);
        }
    }

    /// Where this worker serves table bytes.
    pub fn disk(&self) -> Option<Disk> {
        self.profile.disk.clone()
    }

    pub fn has_leader(&self) -> bool {
        self.dialer.leader().is_some()
    }

    pub fn expect_leader(&mut self, address: &Address, now: Time) {
        self.dialer.expect_leader(address, now);
    }

    pub fn is_answered(&self) -> bool {
        self.dialer.is_answered()
    }

    pub fn is_link_new(&self) -> bool {
        self.is_link_new
    }

    pub fn has_lease(&self, now: Time) -> bool {
        now < self.lease_until
    }

    /// Whether a commit could be sent now.
    pub fn is_ready(&self) -> bool {
        self.in_flight.is_none() && self.has_leader()
    }

    pub fn commit(&mut self, commit: Bytes, now: Time) {
        (self.in_flight, self.is_link_new) = (Some(commit), false);
        self.send_in_flight(now);
    }

    fn send_in_flight(&mut self, now: Time) {
        if let Some(commit) = &self.in_flight {
            self.dialer.send(&ToBank::Commit { seq: self.commits + 1, commit }, now);
        }
    }
}

#[test]
fn a_commit_stays_in_flight_until_its_own_receipt() {
    let (host, disk, inbox, types) = Default::default();
    let profile = Profile {
        nonce: 0,
        host,
        pid: 0,
        slots: 1,
        disk,
        inbox,
        types,
        memory: Default::default(),
    };
    let mut session = Session::new(Dialer::new(&[], 0), BankId::FIRST, None, profile);
    assert!(!session.handle_receipt(1, 0), "none was sent");
    session.commit(Bytes::new(), Time::ZERO);
    assert!(!session.handle_receipt(2, 0) && session.handle_receipt(1, 0));
    session.commit(Bytes::new(), Time::ZERO);
    assert!(!session.handle_receipt(1, 0), "a repeat answers no later commit");
    assert!(session.handle_receipt(2, 0));
}
