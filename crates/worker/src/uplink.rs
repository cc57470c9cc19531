//! A worker's end of its link: its identity, and the one commit that is in flight.

use std::time::Duration;

use allback_protocol::dialer::Dialer;
use allback_protocol::link::Time;
use allback_protocol::message::{Caller, Hello, Profile, ToBank};
use allback_protocol::tables::Disk;
use allback_protocol::{BankId, ClusterId, WorkerId};
use bytes::Bytes;

/// After this long without a word from its bank a worker is probably fenced, so it starts no tasks.
/// That only saves wasted work: the bank refuses a fenced worker's commits whatever its clock says.
const LEASE: Duration = Duration::from_millis(2500);
/// The bank is told of deliveries read after this many bytes.
const READ_BYTES: usize = 512 << 10;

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

    pub fn renew_lease(&mut self) {
        self.lease_until =
            self.dialer.heard_at().map_or(self.lease_until, |heard_at| heard_at + LEASE);
    }

    pub fn has_lease(&self, now: Time) -> bool {
        now < self.lease_until
    }

    /// Whether a commit could be sent now.
    pub fn is_ready(&self) -> bool {
        self.in_flight.is_none() && self.dialer.leader().is_some()
    }

    pub fn commit(&mut self, commit: Bytes, now: Time) {
        self.in_flight = Some(commit);
        self.send_in_flight(now);
    }

    fn send_in_flight(&mut self, now: Time) {
        if let Some(commit) = &self.in_flight {
            self.dialer.send(&ToBank::Commit { seq: self.commits + 1, commit }, now);
        }
    }
}
