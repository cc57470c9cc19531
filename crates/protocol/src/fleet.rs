//! Which worker a key maps to, and how to reach it. Banks and workers must agree on both.

use serde::{Deserialize, Serialize};

use crate::link::Address;
use crate::{BankId, WorkerId};

/// Where a worker takes [datagrams](crate::loan::Datagram).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inbox {
    /// Its UDP port. The host is in numbers, so that no sender waits for a name to be looked up.
    pub address: Address,
    /// What datagrams for it are encrypted with. It is drawn anew for each identity, and travels
    /// only on authenticated links.
    pub secret: [u8; 16],
}

/// A live worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its identity.
    pub id: WorkerId,
    /// Where to lend it tasks, if it can borrow.
    pub inbox: Option<Inbox>,
    /// False while it drains, or is silent.
    pub takes_tasks: bool,
    /// False only while it is silent. One that drains still finishes and returns what it has borrowed.
    pub is_present: bool,
    /// The failure domain of its disk, if it keeps tables.
    pub domain: Option<String>,
}

/// A worker, as another can name it. Workers know only those of their own bank by their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Addressee {
    /// This one.
    Worker(WorkerId),
    /// Whoever has this key at that bank.
    Key(BankId, u64),
}

/// What workers say to each other to share out [readers](crate::task::Place::Reader).
///
/// It goes in a datagram if one can get there, and otherwise by way of the banks' leaders.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Deal {
    /// The sender has too many readers, and asks for a `Waiting`.
    Poll {
        /// The sender.
        dealer: WorkerId,
        /// The receiver, as the sender knows it.
        asked: Addressee,
        /// Whether the receiver would have to fetch their table.
        is_new: bool,
    },
    /// How many tasks wait on the sender.
    Waiting {
        /// The sender.
        worker: WorkerId,
        /// As in the poll.
        asked: Addressee,
        /// Beyond those that can start at once.
        tasks: u32,
    },
}

impl Addressee {
    /// The bank that it belongs to.
    pub fn bank(self) -> BankId {
        match self {
            Addressee::Worker(WorkerId { bank, .. }) | Addressee::Key(bank, _) => bank,
        }
    }
}

/// The other bank that a key maps to, if tasks can go there. `banks` is as in [`News`](crate::feed::News).
///
/// A task that `must_leave` its own bank, for want of a second worker there, tries every other.
pub fn bank_for(
    key: u64,
    banks: impl ExactSizeIterator<Item = (BankId, bool)> + Clone,
    must_leave: bool,
) -> Option<BankId> {
    let (first, tries) = (jump(mix(key), banks.len()), if must_leave { banks.len() } else { 1 });
    banks.cycle().skip(first).take(tries).find(|&(_, is_open)| is_open).map(|(bank, _)| bank)
}

/// The bucket that a key maps to within a bank. If that takes no tasks, the next that does has the key.
pub fn bucket_for(key: u64, buckets: usize) -> usize {
    jump(mix(mix(key)), buckets)
}

/// Spreads similar keys far apart (the finaliser of SplitMix64).
pub fn mix(key: u64) -> u64 {
    let key = key.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let key = (key ^ key >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let key = (key ^ key >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    key ^ key >> 31
}

/// Lamping and Veach's jump hash: when a bucket is added, only the keys that it takes over move.
fn jump(mut key: u64, buckets: usize) -> usize {
    let (mut bucket, mut next) = (0, 0);
    while next < buckets as u64 {
        bucket = next;
        key = key.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        next = ((bucket + 1) << 31) / ((key >> 33) + 1);
    }
    bucket as usize
}

impl std::fmt::Debug for Inbox {
    /// Leaves the secret out of logs.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.address)
    }
}
